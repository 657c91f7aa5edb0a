#include "client/host_identity.h"

#include <sys/utsname.h>
#include <xxhash.h>

#include <fstream>

#include <fmt/core.h>

namespace tetherfs::client {
namespace {

constexpr std::size_t kMachineIdBytes = 32;

std::string read_first_word(const char* path) {
  std::string word;
  std::ifstream(path) >> word;
  return word;
}

}  // namespace

HostIdentity read_host_identity() {
  HostIdentity host{.boot_id = read_first_word("/proc/sys/kernel/random/boot_id")};
  if (utsname system{}; uname(&system) == 0) host.name = system.nodename;
  // The file of an image that has not booted is empty or says "uninitialized".
  if (const std::string id = read_first_word("/etc/machine-id"); id.size() == kMachineIdBytes) {
    const std::string input = fmt::format("tetherfs {}", id);
    host.id = fmt::format("{:016x}", XXH3_64bits(input.data(), input.size()));
  }
  return host;
}

}  // namespace tetherfs::client
