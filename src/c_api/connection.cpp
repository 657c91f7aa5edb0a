#include "c_api/connection.h"

#include <chrono>
#include <fstream>
#include <string>

#include "client/process_credentials.h"

namespace tetherfs::c_api {
namespace {

constexpr unsigned kFileTypeShift = 12;

// umask(2) can read the mask only by changing it, which would affect other threads.
std::uint32_t read_umask() {
  constexpr std::string_view kLabel = "Umask:";
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kLabel)) return std::stoul(line.substr(kLabel.size()), nullptr, 8);
  }
  throw SetupError("/proc/self/status: cannot read the umask");
}

}  // namespace

TetherfsAttributes Connection::convert_attributes(const Attributes& attributes) const {
  TetherfsAttributes result{
      .id = static_cast<std::uint64_t>(attributes.id),
      .size = attributes.size,
      .allocated_bytes = attributes.allocated_bytes,
      .modification_time_ns = attributes.modification_time.time_since_epoch().count(),
      .change_time_ns = attributes.change_time.time_since_epoch().count(),
      .mode = static_cast<std::uint32_t>(attributes.type) << kFileTypeShift | attributes.mode,
      .uid = attributes.uid,
      .gid = attributes.gid,
      .link_count = attributes.link_count};
  encode_handle(get_client().get_handle(attributes.id))
      .copy(result.handle, sizeof result.handle - 1);
  return result;
}

extern "C" {

int tetherfs_open_client(const char* config_path, std::int64_t timeout_ms,
                         TetherfsClient** client) try {
  constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);
  Context context{.credentials = client::get_process_credentials(), .timeout = std::nullopt};
  if (timeout_ms >= 0 && timeout_ms < kMaxTimeout.count()) context.timeout.emplace(timeout_ms);
  *client = new TetherfsClient{
      std::make_shared<Connection>(config_path, std::move(context), read_umask())};
  return 0;
} catch (const std::exception& error) {
  return report_error(EINVAL, error.what());
}

int tetherfs_reopen_client(const TetherfsClient* original, TetherfsClient** client) try {
  *client = new TetherfsClient{original->connection->open_copy()};
  return 0;
} catch (const std::exception& error) {
  return report_error(EINVAL, error.what());
}

void tetherfs_close_client(TetherfsClient* client) { free_object(client); }
}

}  // namespace tetherfs::c_api
