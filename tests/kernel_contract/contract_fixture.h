#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <future>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "kernel_contract/scripted_daemon.h"

// Each test confirms, on the running kernel, a behavior that src/vfs relies on or guards against,
// and that tests/simulation/kernel reproduces. None runs code of TetherFS.
namespace tetherfs::kernel_contract {

// The result of a system call on another thread, or its negated errno value.
using PendingCall = std::shared_future<long>;

// Returns whether `call` is still running after a delay. Load can only make it true wrongly.
[[nodiscard]] bool is_blocked(const PendingCall& call);
// Returns whether `call` finishes within a long timeout.
[[nodiscard]] bool wait_for_call(const PendingCall& call);

// Holds a reference to one page, as a reader does between its lookup of the page and its copy.
class PageReference {
 public:
  PageReference(int file, off_t offset, std::size_t length);

  // Returns the bytes that the page has now, and drops the reference.
  [[nodiscard]] std::string take_bytes();

 private:
  runtime::FileDescriptor read_end_;
  std::size_t length_;
};

// The file has one and a half pages of 'a', and `file` is an O_RDWR descriptor that uses the cache.
class KernelContractTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  [[nodiscard]] std::filesystem::path get_path(const char* name = "file") const {
    return daemon->get_path() / name;
  }
  // The fixture closes the descriptor and removes the mapping.
  [[nodiscard]] int open_file(int flags, std::uint32_t open_flags = FOPEN_KEEP_CACHE);
  [[nodiscard]] char* map_file();

  PendingCall start_call(std::function<long()> call);
  // Starts `call`, and returns once it has sent an upcall with `opcode`, which is held.
  std::pair<PendingCall, Upcall> start_held_call(fuse_opcode opcode, std::function<long()> call);

  // Each returns -1 on failure.
  [[nodiscard]] long get_kernel_size() const;  // Sends no upcall.
  [[nodiscard]] long get_stat_size() const;
  [[nodiscard]] std::string read_bytes(off_t offset, std::size_t length) const;
  // Reads the first byte of the page, and returns whether that sent no READ.
  [[nodiscard]] bool probe_cached_page(long index) const;

  const long page_size = sysconf(_SC_PAGESIZE);
  const long initial_size = page_size + page_size / 2;
  bool requests_direct_mmap = true;                         // Set it before SetUp.
  ConnectionType connection_type = ConnectionType::kMount;  // The same.
  std::optional<ScriptedDaemon> daemon;
  int file = -1;

 private:
  std::vector<runtime::FileDescriptor> descriptors_;
  std::vector<std::span<char>> mappings_;
  std::vector<PendingCall> calls_;
};

}  // namespace tetherfs::kernel_contract
