#pragma once

#include <linux/fuse.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <variant>
#include <vector>

#include "mount/fuse.h"
#include "mount/pages/fuse_page_kernel.h"
#include "mount/pages/page_device.h"
#include "mount/reply.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/epoll_event_loop.h"
#include "vfs/pages/page_files.h"

namespace tetherfs::mount {

struct MountState;

// The second is for a GETATTR: the time by which its timeout must end.
using PageReply = std::variant<Reply, runtime::MonotonicTime>;

// Passes the upcalls of a PageDevice to vfs::PageFiles. It saves none for a successor, which makes
// the kernel send them again.
class PageConnection {
 public:
  // Enables the page inodes of `state`. The references must outlive it.
  PageConnection(runtime::EpollEventLoop& loop, MountState& state, const PageDevice& pages,
                 std::uint64_t min_file_bytes);
  PageConnection(const PageConnection&) = delete;
  PageConnection& operator=(const PageConnection&) = delete;
  ~PageConnection();

  // Call after the recovery of the saved state.
  void start_serving();

 private:
  [[nodiscard]] static fuse_lowlevel_ops make_operations();
  [[nodiscard]] static PageConnection& get_instance(fuse_req_t request);

  void read_upcalls();
  void look_up(fuse_req_t request, const char* name);
  void send_attributes(fuse_req_t request, fuse_ino_t node, std::uint64_t size = 0,
                       runtime::MonotonicTime expiry_time = {});
  void open_file(fuse_req_t request, fuse_ino_t node, int flags);
  // `handler` runs until it returns, or until the caller is killed or the daemon stops.
  void start_upcall(fuse_req_t request, Task<PageReply> handler);
  Task<void> answer_upcall(fuse_req_t request, Task<PageReply> handler);

  Task<PageReply> renew_lease(fuse_ino_t node);
  Task<PageReply> read_file(fuse_ino_t node, std::uint64_t handle, vfs::ReadRequest request);
  Task<PageReply> write_back(fuse_ino_t node, std::uint64_t offset, std::string data);
  Task<PageReply> release_file(fuse_ino_t node, std::uint64_t handle);
  Task<PageReply> sync_file(fuse_ino_t node);

  runtime::EpollEventLoop& loop_;
  MountState& state_;
  vfs::PageFiles& files_;
  const int device_;
  FusePageKernel kernel_;
  const std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_;
  std::vector<fuse_in_header> buffer_;  // The upcall that is being dispatched.
  std::optional<runtime::DescriptorWatcher> watcher_;
};

}  // namespace tetherfs::mount
