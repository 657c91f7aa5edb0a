#include "mount/tree/rename.h"

#include <absl/cleanup/cleanup.h>

#include "client/cache/cache_view.h"

namespace tetherfs::mount {
namespace {

// The kernel moves the dentry that it looked up, whatever other threads have found since. Returns 0
// unless that is a directory.
fuse_ino_t find_operand_node(const Upcall& upcall, const NodeEntry& entry) {
  const DentryTable& dentries = upcall.get_state().nodes.get_directories();
  return upcall.get_call().find_result(entry).value_or(dentries.find_node(entry).value_or(0));
}

void move_dentry(MountState& state, fuse_ino_t node, const NodeEntry& entry,
                 ObservationId observation) {
  DentryTable& dentries = state.nodes.get_directories();
  const Dentry* dentry = dentries.find(node);
  if (dentry == nullptr) return;
  dentries.attach(node, dentry->object, entry).confirm_entry(observation);
  if (state.entry_timeouts.has_timeout(node)) state.entry_timeouts.record_move(node);
}

// A dentry takes its timeout to its new name. Until that ends, the servers must therefore move the
// same directory, and not one that another client has put in its place.
Task<Result<void>> send_rename(Upcall upcall, fuse_ino_t source_node, client::EntryOperand source,
                               client::EntryOperand target, RenameMode mode) {
  MountState& state = upcall.get_state();
  if (state.entry_timeouts.has_timeout(source_node)) {
    client::EntryOperand cached_source = source;
    cached_source.required_object = state.nodes.get_object(source_node);
    const auto status =
        co_await state.client.rename_entry(upcall.get_context(), cached_source, target, mode);
    if (!status.has_error(Error::kWouldBlock)) co_return status;
    co_await state.entry_timeouts.wait_for_expiry(source_node);
  }
  co_return co_await state.client.rename_entry(upcall.get_context(), source, target, mode);
}

// Returns once the timeout of `node` has ended, or `target` is known to name it at this instant.
// Another client may have changed `target` since the rename, and callers that have passed the
// GETATTR of its parent would use the moved dentry unchecked.
Task<void> validate_target(MountState& state, Context context, fuse_ino_t node, NodeEntry target) {
  const ObjectId directory = state.nodes.get_object(target.parent);
  context.timeout = kMinEntryTimeout;
  std::ignore = co_await state.client.lookup_entry(context, directory, target.name);
  const auto entry = client::CacheView(state.client.get_cache(), context.credentials)
                         .find_entry(directory, target.name);
  if (!entry || entry->value.id != state.nodes.get_object(node)) {
    co_await state.entry_timeouts.wait_for_expiry(node);
  }
}

}  // namespace

Task<Result<void>> rename_and_move_dentries(Upcall upcall, RenameOperand source,
                                            RenameOperand target, RenameMode mode) {
  MountState& state = upcall.get_state();
  EntryTimeouts& timeouts = state.entry_timeouts;
  const fuse_ino_t source_node = find_operand_node(upcall, source.entry);
  const fuse_ino_t target_node = find_operand_node(upcall, target.entry);
  upcall.get_call().finish_call();
  DentryTable& dentries = state.nodes.get_directories();
  // After EINTR or ENOENT the kernel invalidates both entries.
  absl::Cleanup unhash_entries = [&] {
    dentries.unhash_entry(source.entry);
    dentries.unhash_entry(target.entry);
  };
  const auto source_suspension = timeouts.suspend_timeouts(source_node);
  const auto target_suspension = timeouts.suspend_timeouts(target_node);
  if (mode == RenameMode::kExchange) co_await timeouts.wait_for_expiry(target_node);
  const auto status = co_await send_rename(upcall, source_node, std::move(source.operand),
                                           std::move(target.operand), mode);
  if (status && timeouts.has_timeout(source_node)) {
    co_await validate_target(state, upcall.get_context(), source_node, target.entry);
  }
  if (!status && to_entry_error(status.error()) != Error::kNotFound) {
    std::move(unhash_entries).Cancel();
    co_return status;
  }
  std::move(unhash_entries).Invoke();
  timeouts.record_removal(upcall.get_thread(), source.entry);
  timeouts.record_removal(upcall.get_thread(), target.entry);
  // An observation that started during the rename may have seen the old entries.
  const ObservationId observation = dentries.start_observation();
  if (status) move_dentry(state, source_node, target.entry, observation);
  if (status && mode == RenameMode::kExchange)
    move_dentry(state, target_node, source.entry, observation);
  co_return status;
}

}  // namespace tetherfs::mount
