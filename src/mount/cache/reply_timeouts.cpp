#include "mount/cache/reply_timeouts.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>

#include "client/cache/cache_view.h"
#include "mount/kernel_types.h"
#include "mount/tree/path_check.h"

namespace tetherfs::mount {
namespace {

using Seconds = std::chrono::duration<double>;

// From Linux 6.14 on, evicting an inode voids the timeouts of the lookups in progress.
constexpr unsigned kMinProtocolVersionForLookups = 42;

// Returns whether a cancellation would void the reply to a LOOKUP of `node`. It cannot if that
// reply creates the inode, and the FORGET of a node in the table may still be queued.
bool can_void_lookup(MountState& state, fuse_ino_t node) {
  if (state.protocol_minor_version < kMinProtocolVersionForLookups) return false;
  const struct {
    fuse_out_header header;
    fuse_notify_store_out arguments;
  } empty_store{{.len = sizeof empty_store, .error = FUSE_NOTIFY_STORE}, {.nodeid = node}};
  // EINVAL means that the inode is not a regular file.
  return write(fuse_session_fd(&state.session), &empty_store, sizeof empty_store) >= 0 ||
         errno == EINVAL;
}

Seconds start_timeout(const Upcall& upcall, fuse_ino_t node, const struct stat& attributes) {
  MountState& state = upcall.get_state();
  const std::size_t hash = hash_attributes(attributes);
  const std::uint32_t opcode = upcall.get_header().opcode;
  if (!state.installed_attributes.record_attributes(upcall.get_thread(), node, hash) ||
      (opcode != FUSE_GETATTR && opcode != FUSE_LOOKUP) || NodeTable::is_alias(node) ||
      state.syscall_threads.contains(upcall.get_thread())) {
    return {};
  }
  const ObjectId object{node};
  const auto hit = client::CacheView(state.client.get_cache(), {}).find_attributes(object);
  if (!hit || hash_attributes(to_stat(hit->value)) != hash) return {};
  runtime::MonotonicTime expiry = hit->expiry;
  if (S_ISDIR(attributes.st_mode)) {
    const auto path_expiry = find_path_expiry(state, node);
    if (!path_expiry || !state.entry_timeouts.try_validate_children(node)) return {};
    expiry = std::min(expiry, *path_expiry);
  } else if (state.descriptors.is_open(object)) {
    return {};  // PageCache needs the GETATTRs of an open file.
  }
  if (opcode == FUSE_LOOKUP && !can_void_lookup(state, node)) return {};
  return state.attribute_timeouts.start_timeout(node, expiry);
}

}  // namespace

void add_attribute_timeout(const Upcall& upcall, Reply& reply) {
  MountState& state = upcall.get_state();
  if (!state.attribute_timeouts.is_enabled()) return;
  state.installed_attributes.record_reply(upcall.get_thread());
  state.attribute_timeouts.record_reply(upcall.get_thread());
  const fuse_ino_t node = upcall.get_header().node;
  if (const auto* attributes = std::get_if<Attributes>(&reply)) {
    reply = CacheableReply{*attributes, start_timeout(upcall, node, to_stat(*attributes))};
  } else if (auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    entry->attr_timeout =
        std::max(entry->attr_timeout, start_timeout(upcall, entry->ino, entry->attr).count());
  } else if (const auto* truncated = std::get_if<TruncateReply>(&reply)) {
    start_timeout(upcall, node, to_stat(truncated->file));
  } else if (const auto* created = std::get_if<CreateReply>(&reply)) {
    start_timeout(upcall, created->entry.ino, created->entry.attr);
    state.attribute_timeouts.cancel_timeout(created->entry.attr.st_ino);
  } else if (upcall.get_header().opcode == FUSE_OPEN) {
    state.attribute_timeouts.cancel_timeout(to_underlying(state.nodes.get_object(node)));
  }
}

}  // namespace tetherfs::mount
