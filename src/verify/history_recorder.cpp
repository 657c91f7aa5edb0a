#include "verify/history_recorder.h"

#include <utility>

namespace tetherfs::verify {

std::size_t HistoryRecorder::record_invocation(std::uint32_t client, Credentials credentials,
                                               Call call, EventIndex opened_at) {
  const std::lock_guard lock(mutex_);
  history_.push_back({.client = client,
                      .credentials = std::move(credentials),
                      .call = std::move(call),
                      .invoked_at = next_event_++,
                      .opened_at = opened_at});
  if (observer_) observer_(history_.back());
  return history_.size() - 1;
}

void HistoryRecorder::record_return(std::size_t index, Result<Reply> result) {
  const std::lock_guard lock(mutex_);
  history_[index].result = std::move(result);
  history_[index].returned_at = next_event_++;
  if (observer_) observer_(history_[index]);
}

void HistoryRecorder::extend_listing(std::size_t index, const DirectoryPage& page) {
  const std::lock_guard lock(mutex_);
  auto& listing = std::get<DirectoryPage>(*history_[index].result);
  listing.entries.insert(listing.entries.end(), page.entries.begin(), page.entries.end());
  listing.is_last = page.is_last;
}

History HistoryRecorder::get_history() const {
  const std::lock_guard lock(mutex_);
  return history_;
}

std::size_t HistoryRecorder::get_operation_count() const {
  const std::lock_guard lock(mutex_);
  return history_.size();
}

EventIndex HistoryRecorder::get_next_event() const {
  const std::lock_guard lock(mutex_);
  return next_event_;
}

}  // namespace tetherfs::verify
