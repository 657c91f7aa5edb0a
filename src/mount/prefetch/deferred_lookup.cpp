#include "mount/prefetch/deferred_lookup.h"

#include <sys/stat.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include <fmt/core.h>

#include "base/namespace_limits.h"
#include "client/cache/cache_view.h"
#include "mount/cache/directory_cache.h"
#include "mount/threads/current_call.h"

namespace tetherfs::mount {
namespace {

bool has_frame(std::string_view stack, std::string_view name) {
  return stack.find(name) != std::string_view::npos;
}

// Otherwise the kernel may refuse the mutation by itself, with an error that depends on the lookup.
bool may_change_entries(const Upcall& upcall, ObjectId directory, bool may_replace) {
  const Context context = upcall.get_context();
  const auto permissions = client::CacheView(upcall.get_client().get_cache(), context.credentials)
                               .find_permissions(directory, kAccessWrite | kAccessExecute);
  return permissions && (!may_replace || (permissions->value->mode & S_ISVTX) == 0);
}

// With cached attributes a path can start without an upcall, so the previous LOOKUP may belong to
// an earlier call, and this one be of the source.
Task<bool> may_be_source(const Upcall& upcall, std::string name, std::uintptr_t source_address) {
  MountState& state = upcall.get_state();
  if (state.directory_cache == nullptr || !state.directory_cache->caches_attributes())
    co_return false;
  const SyscallThreadPool::Handle reader = state.syscall_threads.try_acquire();
  if (!reader) co_return true;
  const auto path = std::make_shared<std::optional<std::string>>();
  SyscallThread::Function read_path = [path, source_address, thread = upcall.get_thread()] {
    *path = read_string_argument(thread, source_address);
    return 0;
  };
  co_await reader->run(std::move(read_path));
  co_return !*path || (*path)->ends_with('/') || std::filesystem::path(**path).filename() == name;
}

// Landlock requires the right to remove a replaced file, which only a rename within one directory
// needs for its source too. The thread cannot exit before the reply, so the read cannot block.
bool may_use_landlock(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line == "NoNewPrivs:\t0") return false;
  }
  return true;
}

// The kernel treats two targets specially: a link of the source, and an ancestor of it.
bool follows_lookup_of_unrelated_file(const Upcall& upcall, std::string_view target_name) {
  const std::optional<CallState::Lookup>& source = upcall.get_call().get_source_lookup();
  if (!source || !source->object || source->object->type != ObjectType::kFile ||
      source->object->link_count != 1) {
    return false;
  }
  DentryTable& dentries = upcall.get_state().nodes.get_directories();
  return std::ranges::none_of(dentries.list_path(source->entry.parent), [&](fuse_ino_t node) {
    const Dentry* dentry = dentries.find(node);
    return dentry != nullptr && dentry->entry.name == target_name;
  });
}

}  // namespace

bool is_lookup_of_atomic_open(std::string_view stack) {
  return has_frame(stack, " fuse_lookup_name+") && has_frame(stack, " fuse_atomic_open+");
}

bool is_lookup_under_directory_lock(std::string_view stack) {
  return has_frame(stack, " fuse_lookup_name+") && !has_frame(stack, " __lookup_slow") &&
         !has_frame(stack, " ovl_") &&
         (has_frame(stack, " __lookup_hash+") || has_frame(stack, " lookup_one_qstr_excl"));
}

Task<bool> try_defer_lookup(const Upcall& upcall, const NodeEntry& entry) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  if (entry.name.size() > kMaxNameBytes || state.syscall_threads.contains(thread)) co_return false;
  const SystemCall call = co_await wait_for_system_call(upcall);
  const auto source_address = call.find_source_of_replacing_rename();
  const bool is_rename = source_address && follows_lookup_of_unrelated_file(upcall, entry.name);
  const ObjectId directory = get_directory(upcall, entry);
  // A read-only mount refuses the creation of an absent name without an upcall.
  const bool is_creation = call.is_exclusive_creation() && state.prefetcher.has_creation(directory);
  if ((!is_rename && !is_creation) || !may_change_entries(upcall, directory, is_rename))
    co_return false;
  const std::string stack = read_stack(thread);
  if (!(is_rename ? is_lookup_under_directory_lock(stack) : is_lookup_of_atomic_open(stack)))
    co_return false;
  if (is_rename) {
    if (upcall.get_call().get_other_parent() != 0 && may_use_landlock(thread)) co_return false;
    const bool is_ambiguous = co_await may_be_source(upcall, entry.name, *source_address);
    if (is_ambiguous) co_return false;
  }
  co_return state.prefetcher.record_deferred_lookup({directory, entry.name});
}

}  // namespace tetherfs::mount
