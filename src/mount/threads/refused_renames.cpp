#include "mount/threads/refused_renames.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <span>
#include <utility>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kRefusalDuration{1};
// An expired refusal is kept for this long, because an upcall of its thread may be in progress.
constexpr std::chrono::minutes kRetentionDuration{10};
constexpr std::size_t kMaxRefusalCount = 1024;
// Covers the start of a successor. The first reply to the thread reduces it to kRefusalDuration.
constexpr std::chrono::seconds kInheritedRefusalDuration{5};

// The name of the source follows it. The record's key is the thread.
struct SavedRefusal {
  runtime::MonotonicTime expiry_time;
  ObjectId object{};
  std::uint64_t parent = 0;
};

// All unidentified callers have the same id, and so count as one process.
bool is_same_process(pid_t thread, pid_t other_thread) {
  return thread == other_thread ||
         access(fmt::format("/proc/{}/task/{}", thread, other_thread).c_str(), F_OK) == 0;
}

}  // namespace

void RefusedRenames::attach_store(runtime::StateStore& store,
                                  runtime::MonotonicTime last_contact_time,
                                  runtime::MonotonicTime now) {
  store_ = &store;
  for (runtime::StateStore::Record& record : store.take_records(kRecordType)) {
    SavedRefusal saved;
    std::memcpy(&saved, record.get_bytes().data(), sizeof saved);
    const std::span<const char> name = record.get_bytes().subspan(sizeof saved);
    if (saved.expiry_time > last_contact_time) saved.expiry_time = now + kInheritedRefusalDuration;
    const auto thread = static_cast<pid_t>(record.get_key());
    refusals_.push_back({thread,
                         saved.object,
                         {saved.parent, {name.begin(), name.end()}},
                         saved.expiry_time,
                         std::move(record)});
    save_refusal(refusals_.back());
  }
  std::ranges::sort(refusals_, {}, &Refusal::expiry_time);
}

void RefusedRenames::save_refusal(Refusal& refusal) {
  if (store_ == nullptr) return;
  const SavedRefusal saved{refusal.expiry_time, refusal.object, refusal.source.parent};
  if (!refusal.record) {
    refusal.record =
        store_->add_record(kRecordType, refusal.thread, sizeof saved + refusal.source.name.size());
    std::ranges::copy(refusal.source.name,
                      refusal.record->get_bytes().subspan(sizeof saved).begin());
  }
  std::memcpy(refusal.record->get_bytes().data(), &saved, sizeof saved);
}

void RefusedRenames::record_refusal(pid_t thread, ObjectId object, const NodeEntry& source,
                                    runtime::MonotonicTime now) {
  if (refusals_.size() == kMaxRefusalCount) refusals_.erase(refusals_.begin());
  refusals_.push_back({thread, object, source, now + kRefusalDuration});
  save_refusal(refusals_.back());
}

void RefusedRenames::record_reply(pid_t thread, runtime::MonotonicTime arrival_time,
                                  runtime::MonotonicTime now) {
  for (Refusal& refusal : refusals_) {
    if (refusal.thread == thread && arrival_time < refusal.expiry_time) {
      refusal.expiry_time =
          std::min(refusal.expiry_time + (now - arrival_time), now + kRefusalDuration);
      save_refusal(refusal);
    }
  }
  std::erase_if(refusals_, [now](const Refusal& refusal) {
    return now - refusal.expiry_time > kRetentionDuration;
  });
}

void RefusedRenames::remove_source(const NodeEntry& source) {
  std::erase_if(refusals_, [&source](const Refusal& refusal) { return refusal.source == source; });
}

void RefusedRenames::record_lookup(ObjectId object, std::string_view name) {
  std::erase_if(refusals_, [&](const Refusal& refusal) {
    return refusal.object == object && refusal.source.name != name;
  });
}

void RefusedRenames::remove_object(ObjectId object) {
  std::erase_if(refusals_, [object](const Refusal& refusal) { return refusal.object == object; });
}

bool RefusedRenames::is_open_refused(pid_t thread, ObjectId object,
                                     runtime::MonotonicTime arrival_time) const {
  return std::ranges::any_of(refusals_, [&](const Refusal& refusal) {
    return refusal.object == object && arrival_time < refusal.expiry_time &&
           is_same_process(thread, refusal.thread);
  });
}

}  // namespace tetherfs::mount
