#include "mount/cache/cached_operands.h"

#include "mount/threads/current_call.h"

namespace tetherfs::mount {

std::optional<fuse_ino_t> find_cached_operand(const Upcall& upcall, const NodeEntry& entry) {
  if (upcall.get_thread() == kUnknownThread) return std::nullopt;
  return upcall.get_state().entry_cache.find_operand(entry,
                                                     upcall.get_call().get_lookup_end(entry));
}

// The kernel takes the source after the last GETATTR of its walks.
Task<bool> may_be_cached_source(const Upcall& upcall, const NodeEntry& entry, ObjectId directory) {
  const CallState& call = upcall.get_call();
  if (call.get_source_lookup() || !upcall.get_state().entry_cache.was_cached_elsewhere(
                                      directory, entry, call.get_last_confirmation())) {
    co_return false;
  }
  co_return (co_await wait_for_system_call(upcall)).may_be_rename();
}

bool may_have_lost_source(const Upcall& upcall, fuse_ino_t directory) {
  return upcall.get_thread() != kUnknownThread &&
         upcall.get_state().entry_cache.has_lost_entry_since(
             directory, upcall.get_call().get_last_confirmation());
}

Task<Result<void>> confirm_cached_entries(const Upcall& upcall, fuse_ino_t directory,
                                          bool follows_file_lookup) {
  MountState& state = upcall.get_state();
  const auto status = co_await state.entry_cache.confirm_entries(directory);
  if (!status) co_return status;
  const bool has_lost_source = follows_file_lookup && may_have_lost_source(upcall, directory);
  upcall.get_call().record_confirmation(state.nodes.get_directories().start_observation());
  if (!has_lost_source) co_return {};
  // rename(2) is about to give ENOTDIR, although its source may have gone before its target came.
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (!call.may_be_rename()) co_return {};
  upcall.get_call().record_restart();
  bind_saved_state(upcall, call);
  co_return Error::kStale;
}

}  // namespace tetherfs::mount
