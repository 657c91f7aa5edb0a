#include <string>

#include "mount/operations.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

// The kernel looks up "." to resolve a file handle, and ".." to reconnect a directory to the root.
Task<Reply> lookup_by_handle(Upcall upcall, fuse_ino_t node, bool is_parent) {
  Client& client = upcall.get_client();
  const Context context = upcall.get_context_without_groups();
  // The kernel asks only for a node that it does not hold, and an alias ends with its inode.
  if (!is_parent && NodeTable::is_alias(node)) co_return Error::kStale;
  ObjectId object = upcall.get_state().nodes.get_object(node);
  if (is_parent) {
    const auto parent = co_await client.get_parent(context, object);
    if (!parent) co_return parent.error();
    object = *parent;
  }
  const auto attributes = co_await client.get_attributes(context, object, Via::kHandle);
  if (!attributes) co_return attributes.error();
  co_return upcall.make_entry(*attributes);
}

// Never returns the node of a rename's source for its target, nor one that the kernel cannot move
// to `entry` during a rename. See NodeTable and DirectoryLocations.
fuse_ino_t choose_node(const Upcall& upcall, const NodeEntry& entry, ObjectId object) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  const std::optional<fuse_ino_t> existing_node = state.nodes.find_node(entry, object);
  fuse_ino_t node = existing_node ? *existing_node : state.nodes.add_alias(object);
  // A pin makes other entries aliases for all callers. It is needless for a thread with an id,
  // because only its next lookup can be the target.
  if (thread == kUnknownThread || !existing_node) state.nodes.pin_node(node, entry);
  if (thread == kUnknownThread) return node;
  if (node == state.threads.start_lookup(thread, get_directory(upcall, entry), entry.name) ||
      (state.nodes.get_directories().has_other_parent(node, entry.parent) && is_renaming(thread))) {
    node = state.nodes.add_alias(object);
  }
  state.threads.record_lookup(thread, object, node);
  return node;
}

Task<Reply> lookup(Upcall upcall, NodeEntry entry) {
  if (entry.name == "." || entry.name == "..") {
    co_return co_await lookup_by_handle(upcall, entry.parent, entry.name == "..");
  }
  const auto attributes = co_await upcall.get_client().lookup(
      upcall.get_context(), get_directory(upcall, entry), entry.name);
  const bool needs_alias =
      upcall.get_state().operands.record_lookup(upcall.get_thread(), entry, attributes);
  if (!attributes) co_return to_entry_error(attributes.error());
  const fuse_ino_t node = needs_alias ? upcall.get_state().nodes.add_alias(attributes->id)
                                      : choose_node(upcall, entry, attributes->id);
  if (attributes->type == ObjectType::kDirectory) {
    upcall.get_state().nodes.get_directories().set_entry(node, {entry.parent, entry.name});
  }
  co_return upcall.make_entry(*attributes, node);
}

}  // namespace

void add_lookup_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, lookup, NodeEntry{parent, name});
  };
  operations.forget = [](fuse_req_t request, fuse_ino_t node, std::uint64_t count) {
    MountState& state = Upcall(request).get_state();
    state.nodes.remove_references(node, count);
    if (!state.nodes.contains(node)) state.permissions.remove_node(node);
    fuse_reply_none(request);
  };
}

}  // namespace tetherfs::mount
