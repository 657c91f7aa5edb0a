#include "mount/root_binding.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <future>
#include <tuple>

#include "mount/mountpoint.h"
#include "mount/reply.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

// No reply has a timeout, so no later call uses these attributes for a permission check.
void answer_setup_upcall(fuse_session& session, const fuse_in_header& request, BoundRoot root) {
  const fuse_attr directory{
      .ino = FUSE_ROOT_ID, .mode = S_IFDIR | S_IXUSR, .nlink = 1, .uid = geteuid()};
  if (request.opcode == FUSE_GETATTR) {
    fuse_attr_out results{.attr = directory};
    write_raw_reply(session, request, /*error=*/0, {&results, sizeof results});
  } else if (request.opcode == FUSE_LOOKUP) {
    fuse_entry_out results{.nodeid = root.node, .generation = root.generation, .attr = directory};
    write_raw_reply(session, request, /*error=*/0, {&results, sizeof results});
  } else {
    write_raw_reply(session, request, EOPNOTSUPP);
  }
}

// Stops the propagation of mounts out of the thread's mount namespace.
bool disable_propagation() {
  const auto set_slave_type = [] {
    return ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0;
  };
  if (set_slave_type()) return true;
  // After chroot(2), "/" may be no mountpoint. setns(2) makes it the root of the namespace.
  const runtime::FileDescriptor root(open("/", O_PATH | O_CLOEXEC));
  const runtime::FileDescriptor mount_namespace(
      open("/proc/thread-self/ns/mnt", O_RDONLY | O_CLOEXEC));
  return setns(mount_namespace.get(), CLONE_NEWNS) == 0 && set_slave_type() &&
         fchdir(root.get()) == 0 && chroot(".") == 0;
}

// Returns a detached mount of `root`. Changes the thread's working directory.
runtime::FileDescriptor clone_root(fuse_session& session, const fs::path& mountpoint,
                                   BoundRoot root) {
  pollfd device{.fd = fuse_session_fd(&session), .events = POLLIN};
  auto has_entered = std::async(std::launch::async, [&mountpoint] {
    // A killed thread that kept the device open would wait for its reply for ever.
    if (unshare(CLONE_FILES) != 0) return false;
    closefrom(0);
    return chdir((mountpoint / kBoundRootPath.substr(1)).c_str()) == 0;
  });
  fuse_buf upcall{};
  while (has_entered.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    if (poll(&device, 1, /*timeout=*/1) > 0 && fuse_session_receive_buf(&session, &upcall) > 0) {
      answer_setup_upcall(session, *static_cast<fuse_in_header*>(upcall.mem), root);
    }
  }
  std::free(upcall.mem);
  if (!has_entered.get()) return {};
  return runtime::FileDescriptor(
      open_tree(AT_FDCWD, "", AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
}

// Attaches the detached mount `tree` beneath a disconnected mount before that is removed, so that
// no call reaches the underlying directory in between. Linux has that flag from 6.5 on.
bool attach_mount(const runtime::FileDescriptor& tree, const fs::path& mountpoint, bool replaces) {
  constexpr unsigned kMoveMountBeneath = 0x200;
  const auto move_tree = [&](unsigned flags) {
    return move_mount(tree.get(), "", AT_FDCWD, mountpoint.c_str(),
                      MOVE_MOUNT_F_EMPTY_PATH | flags) == 0;
  };
  if (!replaces) return move_tree(0);
  const bool is_attached = move_tree(kMoveMountBeneath);
  detach_mount(mountpoint);
  return is_attached || move_tree(0);
}

}  // namespace

bool mount_with_bound_root(fuse_session& session, const fs::path& mountpoint, BoundRoot root,
                           absl::FunctionRef<void()> mount_session) {
  const bool replaces = has_disconnected_mount(mountpoint);
  const auto create_tree = [&]() -> runtime::FileDescriptor {
    if (unshare(CLONE_NEWNS) != 0 || !disable_propagation()) return {};
    // libfuse reads the attributes of the mountpoint.
    while (replaces && has_disconnected_mount(mountpoint)) detach_mount(mountpoint);
    mount_session();
    return clone_root(session, mountpoint, root);
  };
  const runtime::FileDescriptor tree = std::async(std::launch::async, create_tree).get();
  return tree.is_open() && attach_mount(tree, mountpoint, replaces);
}

bool translate_root_node(fuse_session& session, fuse_ino_t root_node, const fuse_buf& upcall) {
  auto* header = static_cast<fuse_in_header*>(upcall.mem);
  // The kernel sends these two for the superblock.
  const bool is_global = header->opcode == FUSE_STATFS || header->opcode == FUSE_SYNCFS;
  if (header->nodeid == root_node) {
    header->nodeid = FUSE_ROOT_ID;
  } else if (header->nodeid == FUSE_ROOT_ID && !is_global) {
    write_raw_reply(session, *header, ESTALE);
    return false;
  }
  if (header->opcode == FUSE_RENAME || header->opcode == FUSE_RENAME2) {
    // fuse_rename2_in starts with the same field.
    auto& target_parent = reinterpret_cast<fuse_rename_in*>(header + 1)->newdir;
    if (target_parent == root_node) target_parent = FUSE_ROOT_ID;
  }
  return true;
}

}  // namespace tetherfs::mount
