#pragma once

#include <linux/fuse.h>

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <cstring>
#include <deque>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::kernel_contract {

struct Upcall {
  template <typename Arguments>
  [[nodiscard]] Arguments get_arguments() const {
    Arguments arguments{};
    std::memcpy(&arguments, payload.data(), std::min(sizeof arguments, payload.size()));
    return arguments;
  }

  fuse_in_header header{};
  std::string payload;
};

enum class ConnectionType : std::uint8_t {
  kMount,
  kPassthroughMount,
  kPages,  // The options of the page connection. Its file has S_ISUID.
};

// A FUSE daemon on a thread of the test, with the mount options of TetherFS and none of its rules.
// It serves one regular file, under every name that does not start with "absent", and lets the test
// delay or fail single upcalls. Thread-safe.
class ScriptedDaemon {
 public:
  // Mounts a temporary directory, which requires root. Throws std::system_error on failure.
  explicit ScriptedDaemon(bool requests_direct_mmap, ConnectionType type = ConnectionType::kMount);
  ScriptedDaemon(const ScriptedDaemon&) = delete;
  ScriptedDaemon& operator=(const ScriptedDaemon&) = delete;
  ~ScriptedDaemon();

  // Fails every pending and later call.
  void abort_connection();

  [[nodiscard]] const std::filesystem::path& get_path() const { return mountpoint_; }
  [[nodiscard]] bool has_direct_mmap() const;

  // Changes the file without telling the kernel, as another client does.
  void set_content(std::string content);
  [[nodiscard]] std::string get_content() const;
  // Sets the FOPEN flags of later OPEN and CREATE replies. The default is FOPEN_KEEP_CACHE.
  void set_open_flags(std::uint32_t flags);

  // Sets the timeout of later GETATTR replies. The default is 0.
  void set_attribute_timeout(std::chrono::seconds timeout);
  // FUSE_DEV_IOC_BACKING_OPEN. Later replies with FOPEN_PASSTHROUGH name `file`. Returns false if
  // the kernel lacks passthrough.
  [[nodiscard]] bool set_backing_file(int file);
  // FUSE_NOTIFY_RESEND.
  void request_resend();

  // Makes the next upcall of the file with `opcode` wait for send_reply or send_error.
  void hold_next_upcall(fuse_opcode opcode);
  // Returns the oldest held upcall. Throws std::runtime_error after a timeout.
  [[nodiscard]] Upcall take_held_upcall();
  // Executes `upcall` on the current content.
  void send_reply(const Upcall& upcall);
  void send_error(const Upcall& upcall, int error);
  // Returns the upcalls of the file with `opcode` that have arrived.
  [[nodiscard]] std::vector<Upcall> list_upcalls(fuse_opcode opcode) const;

  // FUSE_NOTIFY_INVAL_INODE.
  void invalidate_inode(std::int64_t offset, std::int64_t length);
  // FUSE_NOTIFY_STORE of one byte at `offset`, from an address that the kernel cannot read.
  void store_unreadable_byte(std::uint64_t offset);
  // FUSE_NOTIFY_RETRIEVE of one byte. Returns whether the kernel sends it.
  [[nodiscard]] bool retrieve_byte(std::uint64_t offset);

 private:
  void receive_upcalls();
  // Requires the mutex. Returns nothing for an unsupported upcall.
  [[nodiscard]] std::optional<std::string> execute_upcall(const Upcall& upcall);
  [[nodiscard]] std::string negotiate_features(const fuse_init_in& offer);
  [[nodiscard]] fuse_attr get_attributes(std::uint64_t node) const;
  void write_message(std::uint64_t unique, int error, const std::string& payload);

  const bool requests_direct_mmap_;
  const ConnectionType type_;
  const cluster_test::TemporaryDirectory directory_;
  const std::filesystem::path mountpoint_ = directory_.get_path() / "mount";
  runtime::FileDescriptor device_;
  std::optional<cluster_test::Process> watchdog_;

  mutable std::mutex mutex_;
  std::condition_variable upcall_held_;
  bool has_direct_mmap_ = false;
  std::string content_;
  std::uint32_t open_flags_ = FOPEN_KEEP_CACHE;
  std::uint32_t backing_id_ = 0;
  std::chrono::seconds attribute_timeout_{};
  std::map<std::uint32_t, int> hold_counts_;  // By opcode.
  std::deque<Upcall> held_upcalls_;
  std::vector<Upcall> upcalls_;
  std::thread receiver_;
};

}  // namespace tetherfs::kernel_contract
