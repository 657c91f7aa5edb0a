#include "vfs/open_retries.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/ids.h"
#include "protocol/saved_state.pb.h"

namespace tetherfs::vfs {
namespace {

using runtime::MonotonicTime;

// A path walk that a lapse has blocked, in an upcall or in the kernel, ends within this time.
constexpr std::chrono::seconds kMaxWalkDuration{3};
constexpr std::chrono::seconds kMinSlowLookupDuration{1};
// A retry may itself be blocked.
constexpr std::chrono::minutes kRetention{30};

}  // namespace

std::optional<MonotonicTime> OpenRetries::start_open(pid_t thread, ObjectId file,
                                                     MonotonicTime arrival_time) {
  if (thread != 0) {
    const auto entry = threads_.entries.find(thread);
    if (entry == threads_.entries.end()) return arrival_time - kMaxWalkDuration;
    if (entry->second.pending_count > 0) return std::nullopt;
    return std::max(entry->second.update_time, arrival_time - kMaxWalkDuration);
  }
  const auto position = files_.entries.find(to_underlying(file));
  if (position == files_.entries.end()) return arrival_time;
  Entry& entry = position->second;
  const std::optional<MonotonicTime> lookup_time = std::exchange(entry.lookup_time, std::nullopt);
  if (entry.pending_count > 0) {
    --entry.pending_count;
    files_.saved.mark_changed(position->first);
    return std::nullopt;
  }
  return arrival_time - entry.update_time < kMaxWalkDuration ? lookup_time.value_or(arrival_time)
                                                             : arrival_time;
}

void OpenRetries::record_lookup(pid_t thread, ObjectId file, MonotonicTime arrival_time,
                                MonotonicTime now) {
  if (thread == 0 && now - arrival_time >= kMinSlowLookupDuration)
    files_.update_entry(to_underlying(file), now).lookup_time = arrival_time;
}

void OpenRetries::record_stale_reply(pid_t thread, ObjectId file, MonotonicTime now) {
  if (thread != 0) {
    threads_.update_entry(thread, now).pending_count = 1;
  } else if (file != ObjectId{}) {
    ++files_.update_entry(to_underlying(file), now).pending_count;
  }
}

void OpenRetries::finish_call(pid_t thread, MonotonicTime now) {
  const auto entry = threads_.entries.find(thread);
  if (entry != threads_.entries.end() && entry->second.pending_count > 0)
    threads_.update_entry(thread, now).pending_count = 0;
}

void OpenRetries::attach_store(runtime::StateStore& store, MonotonicTime now) {
  threads_.attach_store(store, proto::SAVED_THREAD_RETRY, now);
  files_.attach_store(store, proto::SAVED_FILE_RETRY, now);
}

OpenRetries::Entry& OpenRetries::Table::update_entry(std::uint64_t key, MonotonicTime now) {
  if (now >= prune_time) {
    absl::erase_if(entries, [&](const auto& entry) {
      const bool is_expired = now - entry.second.update_time > kRetention;
      if (is_expired) saved.mark_changed(entry.first);
      return is_expired;
    });
    prune_time = now + kRetention;
  }
  saved.mark_changed(key);
  Entry& entry = entries[key];
  entry.update_time = now;
  return entry;
}

void OpenRetries::Table::attach_store(runtime::StateStore& store,
                                      runtime::StateStore::RecordType type, MonotonicTime now) {
  const auto encode = [this](std::uint64_t key, proto::SavedRetry& retry) {
    const auto entry = entries.find(key);
    if (entry != entries.end()) retry.set_pending_count(entry->second.pending_count);
    return retry.pending_count() > 0;
  };
  const auto restore = [this, now](std::uint64_t key, const proto::SavedRetry& retry) {
    entries[key] = {retry.pending_count(), now};
  };
  saved.attach<proto::SavedRetry>(store, type, encode, restore);
}

}  // namespace tetherfs::vfs
