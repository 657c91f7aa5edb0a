#include "storage/log/write_ahead_log.h"

#include <stdexcept>
#include <utility>

#include "base/planted_bug.h"
#include "storage/log/segmented_log.h"
#include "tetherfs/result.h"

namespace tetherfs::storage {
namespace {

// Batches from distant leaders arrive later in a commit interval than those of this server.
constexpr int kSyncsPerInterval = 2;
// The first sync starts after the reciprocal of this of an interval.
constexpr int kIntervalPerSyncOffset = 5;

}  // namespace

WriteAheadLog::WriteAheadLog(runtime::Disk& disk, runtime::Executor& executor,
                             const LogOptions& options, std::uint64_t random_seed,
                             runtime::Executor* read_executor,
                             std::function<void(std::uint64_t)> on_position_durable)
    : executor_(executor),
      read_executor_(read_executor != nullptr ? *read_executor : executor),
      backlog_bytes_(options.backlog_bytes),
      on_position_durable_(std::move(on_position_durable)) {
  try {
    log_ = std::make_unique<SegmentedLog>(disk, options, random_seed);
    recovered_logs_ = log_->read_all_logs();
  } catch (const std::runtime_error& error) {
    throw SetupError(error.what());
  }
  durable_position_ = log_->get_end_position();
  if (on_position_durable_) on_position_durable_(durable_position_);
  compaction_requests_ = log_->get_compaction_requests();
}

WriteAheadLog::~WriteAheadLog() = default;

std::vector<GroupId> WriteAheadLog::list_recovered_groups() const {
  const std::scoped_lock lock(mutex_);
  std::vector<GroupId> groups;
  groups.reserve(recovered_logs_.size());
  for (const auto& [group, log] : recovered_logs_) groups.push_back(group);
  return groups;
}

HardState WriteAheadLog::get_recovered_hard_state(GroupId group) const {
  const std::scoped_lock lock(mutex_);
  return recovered_logs_.at(group).hard_state;
}

RecoveredLog WriteAheadLog::take_recovered_log(GroupId group) {
  const std::scoped_lock lock(mutex_);
  auto node = recovered_logs_.extract(group);
  return node ? std::move(node.mapped()) : RecoveredLog{};
}

void WriteAheadLog::write_batch(const LogBatch& batch, runtime::EventLoop& loop,
                                runtime::Callback on_durable) {
  unsynced_bytes_ += batch.get_byte_count();
  std::unique_lock lock(mutex_);
  next_commit_.records.append(batch.get_encoded_records());
  next_commit_.waiters.push_back({&loop, std::move(on_durable)});
  if (std::exchange(is_committing_, true)) return;
  lock.unlock();
  executor_.post([this] { write_commit(); });
}

bool WriteAheadLog::is_backlogged() const { return unsynced_bytes_ >= backlog_bytes_; }

runtime::Future<std::vector<LogEntry>> WriteAheadLog::read_entries(runtime::EventLoop& loop,
                                                                   GroupId group,
                                                                   LogIndex first_index,
                                                                   LogIndex last_index,
                                                                   std::size_t max_bytes) {
  const runtime::Promise<std::vector<LogEntry>> promise(loop);
  auto on_read = [&loop, result = promise](std::vector<LogEntry> entries) mutable {
    loop.post([result = std::move(result), entries = std::move(entries)]() mutable {
      result.set_value(std::move(entries));
    });
  };
  executor_.post([this, request = ReadRequest{group, first_index, last_index, max_bytes,
                                              std::move(on_read)}]() mutable {
    reads_.push_back(std::move(request));
    if (reads_.size() == 1) start_next_read();
  });
  return promise.get_future();
}

void WriteAheadLog::start_next_read() {
  ReadRequest& next = reads_.front();
  LogRead log_read = log_->start_read(next.group, next.first_index, next.last_index);
  read_executor_.post([this, read = std::move(log_read), request = std::move(next)]() mutable {
    request.on_read(read.read_entries(request.max_bytes));
    executor_.post([this] {
      log_->finish_read();
      reads_.pop_front();
      if (!reads_.empty()) start_next_read();
    });
  });
}

std::vector<CompactionRequest> WriteAheadLog::get_compaction_requests() const {
  const std::scoped_lock lock(mutex_);
  return compaction_requests_;
}

// An idle log does not grow, so the request waits for the next commit.
void WriteAheadLog::request_relocation(GroupId group, LogIndex base_index) {
  const std::scoped_lock lock(mutex_);
  next_commit_.relocations[group] = base_index;
}

bool WriteAheadLog::request_verification(runtime::MonotonicTime now,
                                         runtime::Duration min_interval) {
  {
    const std::scoped_lock lock(mutex_);
    // Another thread may have passed a later time.
    now = std::max(now, last_verification_time_);
    if (now < last_verification_time_ + min_interval) return false;
    // Otherwise passes that outlast `min_interval` would follow each other without a pause.
    if (min_interval > runtime::Duration() && is_verifying()) return false;
    last_verification_time_ = now;
  }
  if (verification_request_count_++ == 0) {
    executor_.post([this] { verify_segments_below(UINT64_MAX, verification_request_count_); });
  }
  return true;
}

void WriteAheadLog::verify_segments_below(std::uint64_t end_number, std::size_t request_count) {
  if (std::optional<SegmentVerification> verification = log_->start_verification(end_number)) {
    continue_verification(std::move(*verification), request_count);
  } else if (const std::size_t later_count = verification_request_count_ -= request_count) {
    executor_.post([this, later_count] { verify_segments_below(UINT64_MAX, later_count); });
  }
}

void WriteAheadLog::continue_verification(SegmentVerification verification,
                                          std::size_t request_count) {
  read_executor_.post([this, verification = std::move(verification), request_count]() mutable {
    const std::optional<bool> is_intact = verification.read_next_part();
    if (!is_intact) return continue_verification(std::move(verification), request_count);
    executor_.post([this, number = verification.number, is_corrupt = !*is_intact, request_count] {
      if (is_corrupt) {
        const std::uint64_t position = log_->get_end_position();
        log_->retire_corrupt_segment(number);
        if (on_position_durable_ && log_->get_end_position() != position) {
          on_position_durable_(log_->get_end_position());
        }
        publish_state();
      }
      verify_segments_below(number, request_count);
    });
  });
}

void WriteAheadLog::write_commit() {
  if (const runtime::Duration interval = commit_interval_; interval > runtime::Duration()) {
    executor_.sleep_until_phase(interval / kSyncsPerInterval, interval / kIntervalPerSyncOffset);
  }
  {
    const std::scoped_lock lock(mutex_);
    std::swap(current_commit_, next_commit_);
  }
  if (current_commit_.waiters.empty()) {
    ++empty_commit_count_;
    return continue_committing();
  }
  empty_commit_count_ = 0;
  // The copies come first, because the other records may replace or discard those entries.
  const LogBatch copies = log_->copy_old_entries(std::exchange(current_commit_.relocations, {}));
  unsynced_bytes_ += copies.get_byte_count();
  current_commit_.records.insert(0, copies.get_encoded_records());
  if (!current_commit_.records.empty()) log_->append_records(current_commit_.records);
  if (is_planted(PlantedBug::kAcknowledgeBeforeSync)) notify_waiters();
  executor_.post([this] { sync_commit(); });
}

void WriteAheadLog::sync_commit() {
  if (!current_commit_.records.empty()) {
    log_->sync();
    ++sync_count_;
    if (on_position_durable_) on_position_durable_(log_->get_end_position());
  }
  durable_position_ = log_->get_end_position();
  unsynced_bytes_ -= current_commit_.records.size();
  current_commit_.records.clear();
  notify_waiters();

  log_->release_segments();
  publish_state();
  continue_committing();
}

void WriteAheadLog::publish_state() {
  has_corrupt_segment_ = log_->has_corrupt_segment();
  std::vector<CompactionRequest> requests = log_->get_compaction_requests();
  can_retain_entries_ = !has_corrupt_segment_ && log_->can_retain_entries();
  is_disk_full_ = log_->is_disk_full();
  const std::scoped_lock lock(mutex_);
  compaction_requests_.swap(requests);
}

void WriteAheadLog::continue_committing() {
  // Sleeping until the next sync at once saves the wake-up by its first batch.
  const bool expects_batch =
      commit_interval_.load() > runtime::Duration() && empty_commit_count_ < kSyncsPerInterval;
  std::unique_lock lock(mutex_);
  const bool has_next_commit = is_committing_ = expects_batch || !next_commit_.waiters.empty();
  const bool has_next_frame = expects_batch || !next_commit_.records.empty();
  lock.unlock();
  // The next frame proves this sync as well as a marker does.
  if (!has_next_frame) log_->write_sync_marker();
  if (has_next_commit) executor_.post([this] { write_commit(); });
}

void WriteAheadLog::notify_waiters() {
  for (Waiter& waiter : current_commit_.waiters) waiter.loop->post(std::move(waiter.on_durable));
  current_commit_.waiters.clear();
}

}  // namespace tetherfs::storage
