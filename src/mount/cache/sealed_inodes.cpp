#include "mount/cache/sealed_inodes.h"

#include <tuple>

#include "client/cache/metadata_cache.h"
#include "mount/kernel_types.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

constexpr double kTimeoutSeconds = 3600;
constexpr std::chrono::seconds kRecoveryPollInterval{1};

}  // namespace

SealedInodes::SealedInodes(runtime::EventLoop& loop, fuse_session& session,
                           client::ExtendedClient& client, const NodeTable& nodes,
                           WorkerPool& workers)
    : loop_(loop), session_(session), client_(client), nodes_(nodes), workers_(workers) {}

void SealedInodes::record_directory(fuse_ino_t node, const Attributes& directory) {
  if (is_enabled_ && directory.is_sealed) add_inode(node, directory, node == FUSE_ROOT_ID);
}

// Another link may be in a directory that is not sealed, or that is removed by itself.
void SealedInodes::record_entry(const NodeEntry& entry, const Attributes& object,
                                fuse_entry_param& reply) {
  if (!object.is_sealed) return;
  reply.entry_timeout = kTimeoutSeconds;
  if (object.type == ObjectType::kDirectory) reply.attr = to_stat(object);
  if (entry.parent == FUSE_ROOT_ID || !is_interior(entry.parent))
    top_entries_.emplace(entry.parent, entry.name);
  add_inode(reply.ino, object, object.type == ObjectType::kDirectory || object.link_count == 1);
}

Reply SealedInodes::make_absence_reply() { return AbsenceReply{kTimeoutSeconds}; }

void SealedInodes::add_timeout(fuse_ino_t node, Reply& reply) const {
  if (inodes_.empty()) return;
  if (auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    if (entry->entry_timeout == kTimeoutSeconds &&
        is_final(entry->ino, entry->attr.st_size, entry->attr.st_nlink))
      entry->attr_timeout = kTimeoutSeconds;
  } else if (const auto* object = std::get_if<Attributes>(&reply)) {
    if (object->is_sealed && is_final(node, object->size, object->link_count))
      reply = CachedAttributesReply{*object, kTimeoutSeconds};
  }
}

void SealedInodes::remove_node(fuse_ino_t node) {
  if (inodes_.erase(node) == 0) return;
  auto entry = top_entries_.lower_bound({node, ""});
  while (entry != top_entries_.end() && entry->first == node) entry = top_entries_.erase(entry);
}

void SealedInodes::add_inode(fuse_ino_t node, const Attributes& object, bool is_interior) {
  if (watcher_.get_task_count() == 0) watcher_.spawn(watch_for_recovery());
  Inode& inode = inodes_[node];
  // The timeout would also keep an ACL that the kernel has read before the seal.
  if (has_acls_ && is_interior && !inode.is_interior) {
    fuse_lowlevel_notify_inval_inode(&session_, nodes_.get_kernel_node(node), /*off=*/-1,
                                     /*len=*/0);
  }
  if (is_interior || !inode.is_interior) inode = {is_interior, object.size, object.link_count};
}

bool SealedInodes::is_final(fuse_ino_t node, std::uint64_t size, std::uint64_t link_count) const {
  return is_interior(node) && inodes_.at(node).size == size &&
         inodes_.at(node).link_count == link_count;
}

Task<void> SealedInodes::watch_for_recovery() {
  client_.get_cache().accept_sealed_grants();
  for (std::uint64_t version = client_.get_recovery_version();;) {
    co_await runtime::sleep_for(loop_, kRecoveryPollInterval);
    if (version == client_.get_recovery_version()) continue;
    version = client_.get_recovery_version();
    invalidate_inodes();
  }
}

// The kernel drops the unused dentries below an invalidated one.
void SealedInodes::invalidate_inodes() {
  client_.get_cache().drop_sealed_grants();
  for (const auto& [node, inode] : std::exchange(inodes_, {})) {
    fuse_lowlevel_notify_inval_inode(&session_, nodes_.get_kernel_node(node), /*off=*/-1,
                                     /*len=*/0);
  }
  for (const auto& [parent, name] : std::exchange(top_entries_, {})) {
    std::ignore =
        workers_.start([&session = session_, node = nodes_.get_kernel_node(parent), name] {
          return fuse_lowlevel_notify_inval_entry(&session, node, name.c_str(), name.size());
        });
  }
}

}  // namespace tetherfs::mount
