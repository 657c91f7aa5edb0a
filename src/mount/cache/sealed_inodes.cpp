#include "mount/cache/sealed_inodes.h"

#include <chrono>
#include <vector>

#include "client/cache/cache_view.h"
#include "mount/kernel_types.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// Bounds how long the kernel answers after the revocation of the key or the removal of the tree.
constexpr double kTimeoutSeconds = 1;
constexpr std::chrono::seconds kRecoveryPollInterval{1};
// Far below the default orphan grace period, before whose end no object is freed.
constexpr std::chrono::seconds kRemovalPollInterval{10};

}  // namespace

void SealedInodes::record_root(bool is_sealed) {
  if (is_caching_enabled_) return;
  is_caching_enabled_ = is_sealed;
  if (!is_sealed) return;
  nodes_.get_directories().enable_entry_timeouts();
  client_.get_cache().accept_sealed_grants();
  watcher_.spawn(watch_for_recovery());
  watcher_.spawn(watch_for_removal());
}

void SealedInodes::add_entry_timeout(fuse_entry_param& reply) {
  reply.entry_timeout = kTimeoutSeconds;
}

Reply SealedInodes::make_absence_reply() { return AbsenceReply{kTimeoutSeconds}; }

// A file's GETATTR gets no timeout, because a handle can open a file outside the mounted tree.
void SealedInodes::add_timeout(fuse_ino_t node, Reply& reply) const {
  if (!is_caching_enabled()) return;
  if (auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    if (entry->entry_timeout == kTimeoutSeconds &&
        (S_ISDIR(entry->attr.st_mode) || has_final_attributes(entry->attr))) {
      entry->attr_timeout = kTimeoutSeconds;
    }
  } else if (const auto* object = std::get_if<Attributes>(&reply)) {
    if (object->is_sealed && nodes_.is_connected_directory(node))
      reply = CachedAttributesReply{*object, kTimeoutSeconds};
  }
}

// Another link may be removed with another tree. The rules for mutable files may have replaced the
// size or the link count. Servers grant no attributes while st_blocks includes truncated extents.
bool SealedInodes::has_final_attributes(const struct stat& file) const {
  const Credentials root;
  const auto hit =
      client::CacheView(client_.get_cache(), root).find_attributes(ObjectId{file.st_ino});
  if (!hit || hit->value.link_count != 1) return false;
  const struct stat granted = to_stat(hit->value);
  return file.st_size == granted.st_size && file.st_nlink == granted.st_nlink &&
         file.st_blocks == granted.st_blocks;
}

Task<void> SealedInodes::watch_for_recovery() {
  for (std::uint64_t version = client_.get_recovery_version();;) {
    co_await runtime::sleep_for(loop_, kRecoveryPollInterval);
    if (version == client_.get_recovery_version()) continue;
    version = client_.get_recovery_version();
    client_.get_cache().drop_sealed_grants();
  }
}

Task<void> SealedInodes::watch_for_removal() {
  const std::vector handles{client_.get_handle(nodes_.get_root_object())};
  const Context context{.timeout = kRemovalPollInterval};
  for (bool is_removed = false; !is_removed;) {
    co_await runtime::sleep_for(loop_, kRemovalPollInterval);
    const auto paths = co_await client_.resolve_paths(context, handles);
    is_removed = paths.front().has_error(Error::kStale);
  }
  client_.get_cache().refuse_sealed_grants();
}

}  // namespace tetherfs::mount
