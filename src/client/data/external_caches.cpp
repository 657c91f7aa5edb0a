#include "client/data/external_caches.h"

#include <functional>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "client/notifier.h"
#include "runtime/task_scope.h"

namespace tetherfs::client {
namespace {

using CacheFunction = std::function<Task<void>()>;

// Takes a copy of `function`, whose File may be destroyed meanwhile.
Task<void> run_and_notify(CacheFunction function, Notifier& finished) {
  co_await function();
  finished.notify_all();
}

}  // namespace

ExternalCaches::Position ExternalCaches::add_cache(Entry entry) {
  update_counts(entry, 1);
  entries_.push_front(std::move(entry));
  return entries_.begin();
}

void ExternalCaches::remove_cache(Position position) {
  update_counts(*position, -1);
  entries_.erase(position);
  if (mappable_count_ == 0 || (page_writer_count_ == 0 && !has_pages_))
    has_had_writable_pages_ = false;
}

void ExternalCaches::revoke_caches() {
  for (Entry& entry : entries_) entry.is_revoked = true;
  revoked_count_ += std::exchange(page_writer_count_, 0) + std::exchange(private_writer_count_, 0);
  has_had_writable_pages_ = false;
}

void ExternalCaches::revoke_cache(Position position) {
  update_counts(*position, -1);
  position->is_revoked = true;
  update_counts(*position, 1);
}

bool ExternalCaches::may_be_modified() const {
  return private_writer_count_ > 0 || revoked_count_ > 0 || (page_writer_count_ > 0 && has_pages_);
}

bool ExternalCaches::needs_registration() const {
  return private_writer_count_ > 0 || has_had_writable_pages_;
}

void ExternalCaches::record_fill_request() {
  has_had_writable_pages_ = mappable_count_ > 0;
  ++fill_count_;
}

void ExternalCaches::record_fill() {
  record_fill_request();
  has_pages_ = true;
}

Task<bool> ExternalCaches::run_action(Action action, runtime::MonotonicTime deadline) {
  std::vector<CacheFunction> functions;
  bool includes_page_cache = false;
  for (const Entry& entry : entries_) {
    const ExternalCache& cache = entry.cache;
    if (!cache.is_writable && action != Action::kEvictAll) continue;
    if (entry.is_page_cache && std::exchange(includes_page_cache, true)) continue;
    functions.push_back(action == Action::kWriteBack && cache.write_back ? cache.write_back
                                                                         : cache.evict);
  }
  ++running_action_count_;
  const absl::Cleanup finish_action = [this] { --running_action_count_; };
  const std::uint64_t fill_count = fill_count_;
  Notifier finished(loop_);
  runtime::TaskScope scope;
  for (CacheFunction& function : functions)
    scope.spawn(run_and_notify(std::move(function), finished));
  while (scope.get_task_count() > 0) {
    if (!co_await finished.wait(deadline)) co_return false;
  }
  if (action != Action::kWriteBack && includes_page_cache && fill_count_ == fill_count) {
    has_pages_ = false;
    if (action == Action::kEvictWritable) has_had_writable_pages_ = false;
  }
  co_return true;
}

Task<void> ExternalCaches::refresh_cache() const {
  if (entries_.empty()) co_return;
  // A copy, because its File may be destroyed meanwhile.
  if (const auto refresh = entries_.front().cache.refresh) co_await refresh();
}

void ExternalCaches::record_change(std::optional<std::uint64_t> previous_version,
                                   const Attributes& file) {
  const bool is_current = previous_version && previous_version == content_version_;
  content_version_ = is_current ? std::optional(file.content_version) : std::nullopt;
  for (const Entry& entry : entries_) {
    if (entry.on_change) entry.on_change(previous_version, file);
  }
}

void ExternalCaches::update_counts(const Entry& entry, int difference) {
  if (!entry.cache.is_writable) return;
  if (entry.is_page_cache) mappable_count_ += difference;
  int& writer_count = entry.is_page_cache ? page_writer_count_ : private_writer_count_;
  (entry.is_revoked ? revoked_count_ : writer_count) += difference;
}

}  // namespace tetherfs::client
