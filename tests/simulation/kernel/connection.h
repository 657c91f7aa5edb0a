#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "simulation/kernel/thread.h"
#include "tetherfs/result.h"

namespace tetherfs::simulation::kernel {

struct Inode;

enum class Opcode : std::uint8_t {
  kLookup,
  kForget,
  kGetAttributes,
  kSetAttributes,
  kGetCapability,  // GETXATTR of security.capability.
  kCreate,
  kOpen,
  kRead,
  kWrite,
  kAllocate,
  kFlush,
  kSync,
  kRelease,
  kLock,
  kUnlock,
  kLink,
  kRename,
  kUnlink,
  kMakeDirectory,
};

// The fields of all FUSE requests. Each opcode uses those that it has in the protocol.
struct Request {
  Opcode opcode{};
  std::uint64_t node = 0;
  std::int32_t thread = 0;
  bool is_from_daemon = false;
  std::optional<std::uint64_t> descriptor{};
  int flags = 0;  // Of the descriptor, or the mode of fallocate(2).
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // Of a FORGET, the lookup count.
  std::string data{};
  bool has_lock_owner = false;  // Only a direct READ or WRITE has one.
  bool is_write_back = false;
  std::optional<std::uint64_t> new_size{};
  std::optional<std::uint32_t> new_mode{};
  std::string name{};
  std::string new_name{};
};

struct Reply {
  std::uint64_t node = 0;
  std::uint64_t size = 0;
  std::string data{};
  std::uint64_t descriptor = 0;
  bool uses_direct_io = false;
  bool keeps_pages = false;
  bool skips_flush = false;
  int backing_id = 0;  // Not 0 with FOPEN_PASSTHROUGH.
  Duration attribute_timeout{};
};

// Runs when the daemon writes the reply.
using ReplyHandler = std::function<void(Result<Reply>)>;

// fuse_conn and /dev/fuse.
class Connection {
 public:
  // Must call the handler once, and not before it returns.
  using Receiver = std::function<void(Request, ReplyHandler)>;

  // `options` must outlive the connection.
  Connection(const KernelOptions& options, std::string host_name, Receiver receiver)
      : options_(options), host_name_(std::move(host_name)), receiver_(std::move(receiver)) {}

  [[nodiscard]] const KernelOptions& get_options() const { return options_; }
  [[nodiscard]] const std::string& get_host_name() const { return host_name_; }

  // fuse_simple_request.
  Task<Result<Reply>> send(Thread& thread, Request request);
  // fuse_simple_background. `thread` is null for a request that names no caller.
  void send_in_background(const Thread* thread, Request request, ReplyHandler on_reply);
  // Discards later requests. Call it before destroying the model.
  void disconnect() { receiver_ = nullptr; }

  // FUSE_WRITEBACK_CACHE and FUSE_AUTO_INVAL_DATA. Each write(2) on it still writes through.
  void set_page_connection() { is_page_connection_ = true; }
  [[nodiscard]] bool is_page_connection() const { return is_page_connection_; }
  // fuse_conn.backing_files_map.
  [[nodiscard]] std::map<int, std::shared_ptr<Inode>>& get_backing_inodes() {
    return backing_inodes_;
  }

  // fuse_conn.attr_version.
  [[nodiscard]] std::uint64_t get_attribute_version() const { return attribute_version_; }
  [[nodiscard]] std::uint64_t advance_attribute_version() { return ++attribute_version_; }

 private:
  const KernelOptions& options_;
  std::string host_name_;
  Receiver receiver_;
  bool is_page_connection_ = false;
  std::map<int, std::shared_ptr<Inode>> backing_inodes_;
  std::uint64_t attribute_version_ = 1;
  std::uint64_t request_count_ = 0;
};

}  // namespace tetherfs::simulation::kernel
