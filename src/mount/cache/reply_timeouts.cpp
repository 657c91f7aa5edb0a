#include "mount/cache/reply_timeouts.h"

#include <linux/fuse.h>

#include "client/cache/cache_view.h"
#include "mount/kernel_types.h"
#include "mount/tree/path_check.h"

namespace tetherfs::mount {
namespace {

// Returns the end of the leases that cover everything that a GETATTR of `node` checks.
std::optional<runtime::MonotonicTime> find_lease_expiry(MountState& state, fuse_ino_t node,
                                                        const Attributes& directory) {
  const auto hit = client::CacheView(state.client.get_cache(), {}).find_attributes(directory.id);
  if (!hit || hit->value != directory) return std::nullopt;
  const auto path_expiry = find_path_expiry(state, node);
  if (!path_expiry || !state.entry_timeouts.try_validate_children(node)) return std::nullopt;
  return std::min(hit->expiry, *path_expiry);
}

}  // namespace

void add_attribute_timeout(const Upcall& upcall, Reply& reply) {
  MountState& state = upcall.get_state();
  AttributeTimeouts& timeouts = state.attribute_timeouts;
  if (!timeouts.is_enabled()) return;
  const pid_t thread = upcall.get_thread();
  InstalledAttributes& installed = state.installed_attributes;
  installed.record_reply(thread);
  timeouts.record_reply(thread);
  const auto* entry = std::get_if<fuse_entry_param>(&reply);
  if (entry != nullptr && S_ISDIR(entry->attr.st_mode)) {
    std::ignore = installed.record_attributes(thread, entry->ino, hash_attributes(entry->attr));
  }
  const auto* directory = std::get_if<Attributes>(&reply);
  const fuse_ino_t node = upcall.get_header().node;
  if (directory == nullptr || directory->type != ObjectType::kDirectory ||
      !installed.record_attributes(thread, node, hash_attributes(to_stat(*directory))) ||
      upcall.get_header().opcode != FUSE_GETATTR || NodeTable::is_alias(node)) {
    return;
  }
  // The next LOOKUP would end the timeout.
  if (upcall.get_call().is_lookup_result() && !state.entry_timeouts.has_timeout(node) &&
      !timeouts.is_installer(thread)) {
    return;
  }
  if (const auto expiry = find_lease_expiry(state, node, *directory)) {
    reply = CacheableReply{*directory, timeouts.start_timeout(thread, node, *expiry)};
  }
}

}  // namespace tetherfs::mount
