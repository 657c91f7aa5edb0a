#include "mount/cache/entry_refresher.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <ranges>
#include <utility>

#include "mount/kernel_types.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::mount {

Task<bool> EntryRefresher::cancel_timeout(fuse_ino_t node, NodeEntry entry) {
  const int parent = co_await open_directory(entry.parent);
  if (parent < 0) co_return false;
  Lookup lookup{node, std::move(entry), /*is_forced=*/true};
  const int directory = co_await open_child(parent, std::move(lookup));
  co_return directory >= 0 && lookup_.is_answered;
}

Task<void> EntryRefresher::close_directories() {
  directories_.clear();
  if (open_descriptors_.empty()) co_return;
  const auto close_all = [descriptors = std::exchange(open_descriptors_, {})] {
    for (const int descriptor : descriptors) close(descriptor);
    return 0;
  };
  co_await thread_->run(close_all);
}

Reply EntryRefresher::answer_get_attributes(fuse_ino_t node) {
  if (lookup_.is_forced && !std::exchange(lookup_.is_restarted, true)) return Error::kStale;
  if (const auto attributes = make_discarded_attributes(node)) return *attributes;
  return InterruptedReply{};
}

// After EINTR the kernel keeps its dentry, whichever node that has.
Reply EntryRefresher::answer_lookup(const NodeEntry& entry) {
  DentryTable& dentries = nodes_.get_directories();
  const fuse_ino_t node = lookup_.node;
  if (entry != lookup_.entry || dentries.find_hashed_node(entry) != node ||
      dentries.find(node)->mover != nullptr) {
    return InterruptedReply{};
  }
  const auto attributes = make_discarded_attributes(node);
  if (!attributes) return InterruptedReply{};
  fuse_entry_param reply = to_entry(*attributes, client_.get_handle(attributes->id).file_system);
  reply.ino = node;
  lookup_.is_answered = true;
  nodes_.add_reference(node);
  return reply;
}

Task<int> EntryRefresher::open_directory(fuse_ino_t node) {
  if (!thread_) {
    thread_ = threads_.try_acquire();
    if (!thread_) co_return -1;
    const auto clone_mount = [&threads = threads_] {
      const runtime::FileDescriptor root(threads.open_root());
      return open_tree(root.get(), "", OPEN_TREE_CLONE | AT_EMPTY_PATH);
    };
    root_ = co_await thread_->run(clone_mount);
  }
  int directory = root_;
  const std::vector<fuse_ino_t> path = nodes_.get_directories().list_path(node);
  for (const fuse_ino_t child : std::views::reverse(path)) {
    const Dentry* dentry = nodes_.get_directories().find(child);
    if (directory < 0 || dentry == nullptr || !dentry->is_hashed) co_return -1;
    if (const auto open = directories_.find(child); open != directories_.end()) {
      directory = open->second;
    } else {
      Lookup lookup{child, dentry->entry};
      directory = co_await open_child(directory, std::move(lookup));
    }
  }
  co_return directory;
}

Task<int> EntryRefresher::open_child(int parent, Lookup lookup) {
  lookup_ = std::move(lookup);
  const auto open_name = [parent, name = lookup_.entry.name] {
    return openat(parent, name.c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW);
  };
  const int directory = co_await thread_->run(open_name);
  if (directory >= 0) open_descriptors_.push_back(directories_[lookup_.node] = directory);
  co_return directory;
}

std::optional<Attributes> EntryRefresher::make_discarded_attributes(fuse_ino_t node) {
  const auto cached = permissions_.find_permissions(node);
  if (!cached || fuse_lowlevel_notify_inval_inode(&session_, nodes_.get_kernel_node(node),
                                                  /*off=*/-1, /*len=*/0) != 0) {
    return std::nullopt;
  }
  return Attributes{.id = nodes_.get_object(node),
                    .type = ObjectType::kDirectory,
                    .mode = cached->mode & ALLPERMS,
                    .uid = cached->uid,
                    .gid = cached->gid,
                    .link_count = 2};
}

}  // namespace tetherfs::mount
