#include "mount/threads/refused_renames.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include <fmt/core.h>

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kRefusalDuration{1};
// An expired refusal is kept for this long, because an upcall of its thread may be in progress.
constexpr std::chrono::minutes kRetentionDuration{10};
constexpr std::size_t kMaxRefusalCount = 1024;

// All unidentified callers have the same id, and so count as one process.
bool is_same_process(pid_t thread, pid_t other_thread) {
  return thread == other_thread ||
         access(fmt::format("/proc/{}/task/{}", thread, other_thread).c_str(), F_OK) == 0;
}

}  // namespace

void RefusedRenames::record_refusal(pid_t thread, ObjectId object, const NodeEntry& source,
                                    runtime::MonotonicTime now) {
  if (refusals_.size() == kMaxRefusalCount) refusals_.erase(refusals_.begin());
  refusals_.push_back({thread, object, source, now + kRefusalDuration});
}

void RefusedRenames::record_reply(pid_t thread, runtime::MonotonicTime arrival_time,
                                  runtime::MonotonicTime now) {
  for (Refusal& refusal : refusals_) {
    if (refusal.thread == thread && arrival_time < refusal.expiry_time) {
      refusal.expiry_time =
          std::min(refusal.expiry_time + (now - arrival_time), now + kRefusalDuration);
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
