#pragma once

#include <map>
#include <set>

#include "runtime/task_scope.h"
#include "simulation/kernel/connection.h"
#include "vfs/file_system.h"
#include "vfs/open_retries.h"
#include "vfs/pages/page_files.h"

namespace tetherfs::simulation::mounts {

// Passes the requests of a model kernel to the production vfs::FileSystem and client, as src/mount
// does for libfuse. It serves one directory tree, for root, and makes no decision about sizes or
// pages.
class Daemon {
 public:
  // The references must outlive the daemon. A reader of a file that has `min_cached_file_bytes` and
  // no writer uses the page cache on any kernel, as after fcntl(2) has cleared O_DIRECT.
  Daemon(runtime::EventLoop& loop, client::ExtendedClient& client, vfs::Kernel& kernel,
         ObjectId directory, std::uint64_t min_cached_file_bytes)
      : loop_(loop),
        client_(client),
        directory_(directory),
        min_cached_file_bytes_(min_cached_file_bytes),
        file_system_(loop, client, kernel) {
    // The scenarios open so few files that a lock would otherwise rarely confirm their watches.
    if (loop.generate_random() % 4 != 0) file_system_.set_max_queried_inode_count(0);
  }
  Daemon(const Daemon&) = delete;
  Daemon& operator=(const Daemon&) = delete;
  ~Daemon();

  // Call it on the daemon's loop.
  void start_request(kernel::Request request, kernel::ReplyHandler on_reply);

  // For the page connection.
  void enable_pages(vfs::PageKernel& kernel) {
    file_system_.get_pages().enable(kernel, /*min_file_bytes=*/0);
  }
  void start_page_request(kernel::Request request, kernel::ReplyHandler on_reply);
  [[nodiscard]] bool has_descriptors(ObjectId file) const { return open_files_.contains(file); }

 private:
  using Request = kernel::Request;
  using Reply = kernel::Reply;

  Task<void> serve_request(Request request, kernel::ReplyHandler on_reply);
  Task<void> serve_page_request(Request request, kernel::ReplyHandler on_reply);
  Task<Result<Reply>> dispatch_page_request(Request request);
  Task<Result<ObjectId>> resolve_parent(Request& request);
  Task<Result<Reply>> dispatch_request(Request request);
  Task<Result<Reply>> lookup_name(Request request, ObjectId parent);
  Task<Result<Reply>> create_file(Request request, ObjectId parent);
  Task<Result<Reply>> create_directory(Request request, ObjectId parent);
  Task<Result<Reply>> rename_entry(Request request, ObjectId parent);
  Task<Result<Reply>> open_file(Request request);
  Task<Result<Reply>> link_file(Request request);
  Task<Result<Reply>> get_attributes(Request request);
  Task<Result<Reply>> set_attributes(Request request);
  Task<Result<Reply>> read_file(Request request);
  Task<Result<void>> release_file(Request request);
  // For the requests whose reply has only a status.
  Task<Result<void>> execute_command(Request request);
  Task<Result<Reply>> add_descriptor(Request request, Attributes file, bool is_created);
  void forget_node(vfs::NodeId node, std::uint64_t lookup_count);
  [[nodiscard]] vfs::OpenFile* find_descriptor(const Request& request) const;

  runtime::EventLoop& loop_;
  client::ExtendedClient& client_;
  const ObjectId directory_;
  const std::uint64_t min_cached_file_bytes_;
  vfs::FileSystem file_system_;
  vfs::OpenRetries open_retries_;
  std::map<vfs::NodeId, std::uint64_t> lookup_counts_;
  std::map<std::uint64_t, vfs::OpenFile*> descriptors_;
  std::multiset<ObjectId> open_files_;
  std::uint64_t descriptor_count_ = 0;
  runtime::TaskScope requests_;
};

}  // namespace tetherfs::simulation::mounts
