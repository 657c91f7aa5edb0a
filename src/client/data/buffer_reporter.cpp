#include "client/data/buffer_reporter.h"

#include <algorithm>
#include <utility>

#include "client/data/content_writer.h"
#include "client/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

constexpr int kValidationIntervalFactor = 10;  // Times the latency of a query.
constexpr runtime::Duration kMaxValidationInterval = std::chrono::milliseconds(20);

}  // namespace

void BufferReporter::set_base_change_time(Timestamp change_time) {
  base_change_time_ = estimated_write_time_ = change_time;
}

Task<bool> BufferReporter::adopt_earlier_truncation(runtime::MonotonicTime write_time) {
  if (!is_enabled()) co_return false;
  const runtime::MonotonicTime return_time =
      std::clamp(first_return_time_, write_time, write_time + kTimeout);
  proto::Query query;
  proto::GetAttributesRequest& request = *query.mutable_get_attributes();
  request.add_objects(to_underlying(file_));
  request.set_via_descriptor(true);
  request.set_reports_last_truncation(true);
  const Call call;
  const auto reply = co_await session_.send_query(call, get_partition(file_), std::move(query));
  if (!reply) co_return false;
  const auto& truncation = reply->get_attributes().last_truncation();
  const Timestamp change_time = protocol::decode_time(truncation.change_time());
  const std::chrono::milliseconds min_age(truncation.min_age_milliseconds());
  if (change_time <= base_change_time_ ||
      session_.get_loop().get_monotonic_time() - min_age > return_time) {
    co_return false;
  }
  base_change_time_ = change_time;
  co_return true;
}

void BufferReporter::record_write(bool is_lock_confirmed) {
  if (is_lock_confirmed) raise_write_time(session_.estimate_commit_time());
  if (is_pending_ || !is_enabled()) return;
  if (!has_unreported_writes()) {
    return_time_ = session_.get_loop().get_monotonic_time();
    if (is_lock_confirmed) return_time_ += kTimeout;
  }
  ++write_count_;
}

void BufferReporter::raise_write_time(Timestamp write_time) {
  estimated_write_time_ = std::max(estimated_write_time_, write_time);
}

void BufferReporter::record_write_return() {
  first_return_time_ = std::min(first_return_time_, session_.get_loop().get_monotonic_time());
}

Task<void> BufferReporter::validate_report(runtime::MonotonicTime deadline) {
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  if (!is_pending_ || !reported_change_time_ || start_time < next_validation_time_) co_return;
  const Call call{.deadline = deadline};
  const auto file = co_await get_attributes(session_, call, file_, Via::kDescriptor);
  // Without a lease, each write would need a query.
  if (!session_.view_cache(call).find_attributes(file_, /*access_mask=*/0)) {
    const runtime::MonotonicTime now = session_.get_loop().get_monotonic_time();
    next_validation_time_ =
        now + std::min(kValidationIntervalFactor * (now - start_time), kMaxValidationInterval);
  }
  if (!is_pending_ || !reported_change_time_ ||
      (file && file->change_time <= *reported_change_time_))
    co_return;
  is_pending_ = false;
  return_time_ = deadline;
  ++write_count_;
}

Task<bool> BufferReporter::wait_until_reported(runtime::MonotonicTime deadline) {
  const std::uint64_t write_count = write_count_;
  while (reported_write_count_ < write_count) {
    if (co_await reported_.wait(deadline)) continue;
    is_overdue_ = has_unreported_writes();
    co_return false;
  }
  co_return true;
}

const proto::BufferReport* BufferReporter::start_report(State state) {
  report_.set_client(session_.get_client_id());
  report_.set_base_change_time(protocol::encode_time(estimated_write_time_));
  report_.set_state(is_enabled() ? state : proto::BufferReport::EMPTY);
  if (report_.state() != proto::BufferReport::PENDING) is_pending_ = false;
  started_write_count_ = write_count_;
  reported_change_time_.reset();
  return is_enabled() ? &report_ : nullptr;
}

void BufferReporter::finish_report(Timestamp change_time) {
  reported_change_time_ = change_time;
  is_pending_ = report_.state() == proto::BufferReport::PENDING;
  reported_write_count_ = is_pending_ ? write_count_ : started_write_count_;
  is_overdue_ = false;
  reported_.notify_all();
}

Task<void> BufferReporter::send_report(Credentials credentials, State state,
                                       std::function<bool()> can_raise_base_time) {
  const Call call{.credentials = std::move(credentials)};
  const WriteTarget target{.file = file_, .buffer_report = start_report(state)};
  Timestamp change_time = Timestamp::max();
  // A partition that refuses the report also refuses the writes, whose callers get that error.
  for (int attempt = 0; attempt < 2 && target.buffer_report != nullptr; ++attempt) {
    const auto file = co_await commit_blocks(session_, call, target, {});
    if (file) change_time = file->change_time;
    if (!file || state != proto::BufferReport::PENDING ||
        session_.get_loop().get_monotonic_time() >= return_time_) {
      break;
    }
    // The writes have not returned, so they follow whatever has changed the file.
    if (can_raise_base_time()) base_change_time_ = file->change_time;
    if (file->change_time <= protocol::decode_time(report_.base_change_time())) break;
    raise_write_time(file->change_time);
    report_.set_base_change_time(protocol::encode_time(estimated_write_time_));
  }
  finish_report(change_time);
}

bool BufferReporter::is_enabled() const {
  return session_.is_feature_active(protocol::Feature::kBufferReports);
}

}  // namespace tetherfs::client
