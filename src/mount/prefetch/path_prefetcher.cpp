#include "mount/prefetch/path_prefetcher.h"

#include <algorithm>
#include <chrono>
#include <memory>
#include <utility>

#include <absl/hash/hash.h>

#include "client/cache/cache_view.h"
#include "mount/cache/system_call.h"
#include "mount/threads/thread_progress.h"
#include "runtime/timer.h"

namespace tetherfs::mount {
namespace {

// The read takes the caller's mmap lock, whose holder may wait for this LOOKUP.
constexpr std::chrono::milliseconds kReadTimeout{50};
constexpr std::size_t kMaxReadCount = 16;
constexpr std::size_t kMaxSkipCount = 32;
constexpr std::chrono::seconds kPrefetchTimeout{1};

Task<void> read_path(SyscallThreadPool::Handle reader, pid_t thread, std::uintptr_t address,
                     runtime::Promise<std::string> result) {
  const auto path = std::make_shared<std::string>();
  SyscallThread::Function function = [=] {
    *path = read_string_argument(thread, address).value_or("");
    return 0;
  };
  co_await reader->run(std::move(function));
  result.set_value(*path);
}

}  // namespace

std::optional<std::string> find_path_suffix(std::string_view path, std::string_view name) {
  const std::size_t offset = ('/' + std::string(path)).find('/' + std::string(name) + '/');
  if (offset == std::string::npos ||
      path.find_first_not_of('/', offset + name.size()) == std::string_view::npos) {
    return std::nullopt;
  }
  return std::string(path.substr(offset));
}

bool PathPrefetcher::needs_prefetch(const Credentials& caller, ObjectId directory,
                                    std::string_view name) {
  client::MetadataCache& cache = client_.get_cache();
  if (!cache.is_enabled()) return false;
  const auto target = cache.find_held_entry(directory, name);
  if (!target) return get_last_directory_slot(directory) != directory;
  if (target->type != ObjectType::kDirectory ||
      client::CacheView(cache, caller).find_attributes(target->id)) {
    return false;
  }
  if (remaining_skip_count_ == 0) return true;
  --remaining_skip_count_;
  return false;
}

Task<void> PathPrefetcher::prefetch_path(runtime::EventLoop& loop, SyscallThreadPool& threads,
                                         pid_t thread, Credentials caller,
                                         client::EntryOperand entry) {
  if (threads.contains(thread) || reads_.get_task_count() >= kMaxReadCount) co_return;
  const std::string path = co_await read_query_path(loop, threads, thread);
  std::optional<std::string> suffix = find_path_suffix(path, entry.name);
  if (!suffix) {
    if (!client_.get_cache().find_held_entry(entry.directory, entry.name))
      get_last_directory_slot(entry.directory) = entry.directory;
    co_return;
  }
  Context context{.credentials = std::move(caller), .timeout = kPrefetchTimeout};
  const bool has_missed =
      co_await client_.prefetch_path(std::move(context), entry.directory, std::move(*suffix));
  if (has_missed) get_last_directory_slot(entry.directory) = {};
  useless_count_ = has_missed ? 0 : std::min(useless_count_ + 1, 2 * kMaxSkipCount);
  remaining_skip_count_ = useless_count_ / 2;
}

Task<std::string> PathPrefetcher::read_query_path(runtime::EventLoop& loop,
                                                  SyscallThreadPool& threads, pid_t thread) {
  const SystemCall call = co_await wait_for_system_call(loop, thread);
  const std::uintptr_t address = call.find_query_path().value_or(0);
  SyscallThreadPool::Handle reader = address != 0 ? threads.try_acquire() : nullptr;
  if (!reader) co_return std::string();
  const runtime::Promise<std::string> result(loop);
  runtime::Timer timeout(loop);
  timeout.start_after(kReadTimeout, [result] { result.set_value({}); });
  reads_.spawn(read_path(std::move(reader), thread, address, result));
  co_return co_await result.get_future();
}

ObjectId& PathPrefetcher::get_last_directory_slot(ObjectId directory) {
  return last_directories_[absl::HashOf(directory) % kLastDirectoryCount];
}

}  // namespace tetherfs::mount
