#include "client/data/file_table.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/logger.h"
#include "base/planted_bug.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// A query would have to be overtaken by commits to this many other files to miss one of them.
constexpr std::size_t kCommitsPerGeneration = 4096;
constexpr std::chrono::seconds kFailurePollInterval{10};
// Outlasts a failover. A longer outage of an input does not stop other files.
constexpr std::chrono::seconds kInputDrainTimeout{2};
constexpr std::chrono::seconds kLossCheckTimeout{2};
// Session::estimate_commit_time lags behind the servers' clocks by the latency of a reply.
constexpr std::chrono::seconds kTimeEstimateMargin{1};

// Returns whether `known` arrived after the start of the request that returned `reply`, and is
// newer.
bool has_overtaken(const CommittedAttributes& known, const Attributes& reply,
                   std::uint64_t start_sequence) {
  return known.sequence > start_sequence && known.attributes.change_time > reply.change_time;
}

bool has_writable_cache(const FileState& state) {
  return std::ranges::any_of(state.external_caches, &ExternalCache::is_writable);
}

bool is_waiting_for(const FileState* state, const FileState* input) {
  while (state != nullptr && state != input) state = state->awaited_input;
  return state != nullptr;
}

// Takes a copy of `cache`, whose File may be destroyed meanwhile.
Task<void> evict(ExternalCache cache, bool keeps_bytes, Notifier& evicted) {
  co_await (keeps_bytes && cache.write_back ? cache.write_back() : cache.evict());
  evicted.notify_all();
}

// Returns whether `file` was truncated to zero after `write_time`, then written, and then changed
// as by a rename. A truncation alone may be the start of a rerun that is still writing.
Task<Result<bool>> check_rewritten(FileTable& files, Attributes file, Timestamp write_time) {
  if (file.size == 0 || file.change_time == file.modification_time) co_return false;
  co_return co_await files.check_truncated(file.id, write_time);
}

}  // namespace

Task<Result<void>> FileTable::synchronize(const Call& call, ObjectId file) {
  // The external cache refills from this client's, so that must be current first.
  if (const auto state = find(file)) ++state->cache_epoch;
  co_return co_await evict_and_drain(call, file, EvictedCaches::kAll);
}

Task<void> FileTable::refresh_external_cache(ObjectId file) const {
  const auto state = find(file);
  if (!state || state->external_caches.empty()) co_return;
  // A copy, because its File may be destroyed meanwhile.
  if (const auto refresh = state->external_caches.front().refresh) co_await refresh();
}

void FileTable::merge_attributes(Attributes& attributes, std::uint64_t start_sequence) {
  if (attributes.type != ObjectType::kFile) return;
  for (const auto* commits : {&new_commits_, &old_commits_}) {
    const auto commit = commits->find(attributes.id);
    if (commit != commits->end() && has_overtaken(commit->second, attributes, start_sequence)) {
      attributes = commit->second.attributes;
    }
  }
  const auto state = find(attributes.id);
  if (!state) return;
  update_attributes(*state, attributes, start_sequence);
  state->buffer.apply_to(attributes);
}

Task<Result<bool>> FileTable::check_truncated(ObjectId file, Timestamp change_time,
                                              runtime::MonotonicTime deadline) {
  if (!session_.is_feature_active(protocol::Feature::kBufferReports)) co_return false;
  // A write without extents changes nothing.
  const Call call{.deadline = deadline};
  const WriteTarget target{.file = file, .max_truncation_time = change_time};
  const auto status = co_await commit_blocks(session_, call, target, {});
  if (!status && status.error() != Error::kWouldBlock) co_return status.error();
  co_return !status;
}

Task<bool> FileTable::check_truncated_after_loss(const FileState& state) {
  const auto is_truncated =
      co_await check_truncated(state.id, state.failure.value().write_time + kTimeEstimateMargin,
                               session_.get_loop().get_monotonic_time() + kLossCheckTimeout);
  co_return is_truncated && *is_truncated;
}

std::shared_ptr<FileState> FileTable::open(const Attributes& file) {
  if (auto state = find(file.id)) return state;
  const auto remove_state = [this](FileState* state) {
    states_.erase(state->id);
    std::default_delete<FileState>()(state);
  };
  std::shared_ptr<FileState> state(
      new FileState{.id = file.id,
                    .committed = {file, ++sequence_},
                    .buffer = {session_, content_, budget_, file.id},
                    .retention = {open_reporter_, file.id},
                    .outage_tracker = OutageTracker(session_.get_loop())},
      remove_state);
  states_.emplace(file.id, state);
  return state;
}

std::shared_ptr<FileState> FileTable::find(ObjectId file) const {
  const auto entry = states_.find(file);
  return entry != states_.end() ? entry->second.lock() : nullptr;
}

FileTable::CacheRegistration FileTable::add_external_cache(FileState& state, ExternalCache cache) {
  state.external_caches.push_front(std::move(cache));
  update_unflushed(state);
  return state.external_caches.begin();
}

void FileTable::remove_external_cache(FileState& state, CacheRegistration registration) {
  state.external_caches.erase(registration);
  update_unflushed(state);
}

void FileTable::record_cache_fill(FileState& state) {
  if (std::exchange(state.cache_fill_number, ++cache_fill_count_) == 0) update_unflushed(state);
}

void FileTable::record_write_back(FileState& state) {
  state.write_back_time = session_.estimate_commit_time() + kTimeEstimateMargin;
}

Task<Result<void>> FileTable::write(const Call& call, std::shared_ptr<FileState> state,
                                    std::shared_ptr<Writer> writer, std::uint64_t offset,
                                    std::string_view data, std::string_view baseline,
                                    std::optional<Timestamp> max_truncation_time) {
  const bool is_write_back =
      has_writable_cache(*state) && (!baseline.empty() || state->eviction_count > 0);
  const auto status = co_await buffer_write(call, state, std::move(writer), offset, data, baseline,
                                            max_truncation_time);
  if (!status && is_write_back && !data.empty()) {
    // From a flush, Error::kUnavailable would mean that the bytes are still buffered.
    record_failure(state->id,
                   status.has_error(Error::kUnavailable) ? Error::kOutcomeUnknown : status.error());
  }
  co_return status;
}

Task<Result<void>> FileTable::buffer_write(const Call& call, std::shared_ptr<FileState> state,
                                           std::shared_ptr<Writer> writer, std::uint64_t offset,
                                           std::string_view data, std::string_view baseline,
                                           std::optional<Timestamp> max_truncation_time) {
  const bool is_write_back = !baseline.empty() || state->eviction_count > 0;
  const std::uint64_t sequence = is_write_back ? fence_.get_write_back_sequence() : call.sequence;
  if (const auto status = co_await fence_.confirm_locks(sequence, call.deadline); !status)
    co_return status;
  // The bytes of an external cache may be older than an unlock request.
  const std::uint64_t lease =
      is_write_back ? lock_leases_.get_lease(state->id) : lock_leases_.get_write_lease(state->id);
  if (lease == kExpiredLease && !is_planted(PlantedBug::kNoLockFence)) co_return Error::kLockLost;
  const LockLeases::Pin lease_pin = lock_leases_.pin_lease(state->id);
  const std::uint64_t failure_count = state->failure_count;
  const bool needs_validation = baseline.empty() && lock_leases_.is_lease_confirmed(state->id);
  const absl::Cleanup record_return = [&state] {
    state->buffer.get_reporter().record_write_return();
  };
  while (!data.empty()) {
    if (!co_await state->buffer.wait_for_space(call.deadline)) co_return Error::kUnavailable;
    // `data` must not be stored behind the gap that discarded writes have left.
    if (state->failure && state->failure_count != failure_count) co_return state->failure->error;
    const std::size_t byte_count = state->buffer.write(writer, call.credentials, lease, sequence,
                                                       offset, data, baseline, max_truncation_time);
    state->write_sequence = ++sequence_;
    buffered_inputs_.erase(state->id);
    if (lease_pin) state->lease_pin = LockLeases::copy_pin(lease_pin);
    state->write_time = session_.estimate_commit_time();
    offset += byte_count;
    data.remove_prefix(byte_count);
    if (!state->is_writing_back) scope_.spawn(write_back(state));
    // A write-back was accepted long before, and is committed at once.
    if (baseline.empty()) {
      state->buffer.report_write(lock_leases_.is_lease_confirmed(state->id));
    } else {
      baseline.remove_prefix(byte_count);
    }
  }
  if (needs_validation || state->buffer.get_reporter().has_unreported_writes())
    co_await wait_for_report(*state, call.deadline);
  co_return {};
}

Task<void> FileTable::wait_for_report(FileState& state, runtime::MonotonicTime deadline) {
  const GroupId partition = get_partition(state.id);
  const auto overdue = find(overdue_reports_[partition]);
  if (overdue && overdue->buffer.get_reporter().is_overdue()) co_return;
  deadline =
      std::min(deadline, session_.get_loop().get_monotonic_time() + BufferReporter::kTimeout);
  if (!co_await state.buffer.wait_until_reported(deadline)) {
    overdue_reports_[partition] = state.id;
  }
}

Task<Result<void>> FileTable::drain(const Call& call, ObjectId file) const {
  const auto state = find(file);
  if (!state) co_return {};
  co_return co_await state->buffer.drain(call.deadline);
}

Task<Result<void>> FileTable::drain_all(const Call& call) {
  std::vector<Task<Result<void>>> tasks;
  for (const ObjectId file : unflushed_) {
    tasks.push_back(evict_and_drain(call, file, EvictedCaches::kWritable));
  }
  for (const Result<void>& status :
       co_await runtime::when_all(session_.get_loop(), std::move(tasks))) {
    if (!status) co_return status;
  }
  co_return {};
}

// Dropping the pages of an unrelated process could discard its direct I/O into them.
Task<void> FileTable::write_back_caches() {
  const Call call;
  std::vector<Task<Result<void>>> write_backs;
  for (const ObjectId file : possibly_dirty_files_)
    write_backs.push_back(evict_and_drain(call, file, EvictedCaches::kNone));
  co_await runtime::when_all(session_.get_loop(), std::move(write_backs));
}

Task<void> FileTable::drain_buffers() const {
  const Call call;
  std::vector<Task<Result<void>>> drains;
  for (const ObjectId file : possibly_dirty_files_) {
    if (const auto state = find(file); state && state->is_writing_back)
      drains.push_back(drain(call, file));
  }
  co_await runtime::when_all(session_.get_loop(), std::move(drains));
}

Task<void> FileTable::revalidate_caches() {
  std::vector<Task<void>> revalidations;
  for (const ObjectId file : possibly_dirty_files_) {
    auto state = find(file);
    if (state && state->cache_fill_number != 0 && has_writable_cache(*state))
      revalidations.push_back(revalidate_cache(std::move(state)));
  }
  co_await runtime::when_all(session_.get_loop(), std::move(revalidations));
}

Task<void> FileTable::revalidate_cache(std::shared_ptr<FileState> state) {
  const Call call;
  const auto file = co_await get_attributes(session_, call, state->id, Via::kDescriptor);
  if (file && file->change_time == state->cache_change_time) co_return;
  std::ignore = co_await synchronize(call, state->id);
  if (file) state->cache_change_time = file->change_time;
}

Task<void> FileTable::drain_inputs(runtime::MonotonicTime deadline, FileState* output) {
  deadline = std::min(deadline, session_.get_loop().get_monotonic_time() + kInputDrainTimeout);
  for (const ObjectId file : std::vector(buffered_inputs_.begin(), buffered_inputs_.end())) {
    const auto input = find(file);
    if (!input || !buffered_inputs_.contains(file)) continue;
    const std::uint64_t write_sequence = input->write_sequence;
    if (output != nullptr && write_sequence >= output->write_sequence) continue;
    // Then `output` has older blocks, which were inputs of `input`.
    if (is_waiting_for(input.get(), output)) continue;
    if (output != nullptr) output->awaited_input = input.get();
    std::ignore = co_await input->buffer.drain(deadline);
    if (output != nullptr) output->awaited_input = nullptr;
    if (input->write_sequence == write_sequence) buffered_inputs_.erase(file);
  }
}

Task<Result<void>> FileTable::flush_for_publication(const Call& call, ObjectId file) {
  const auto drained = co_await evict_and_drain(call, file, EvictedCaches::kWritable);
  const auto state = find(file);
  if (state && state->failure && !state->failure->is_superseded) co_return state->failure->error;
  if (!drained) co_return drained;
  co_return co_await lock_leases_.confirm_lease(file, call.deadline);
}

Task<Result<Attributes>> FileTable::mutate(const Call& call, ObjectId file,
                                           Task<Result<Attributes>> mutation) {
  const LockLeases::Pin lease_pin = lock_leases_.pin_lease(file);
  if (const auto drained = co_await drain(call, file); !drained) co_return drained.error();
  co_await drain_inputs(call.deadline);
  const std::uint64_t start_sequence = sequence_;
  auto attributes = co_await mutation;
  if (const auto state = find(file)) {
    ++state->cache_epoch;
    if (attributes) {
      update_attributes(*state, *attributes, start_sequence);
      state->buffer.apply_to(*attributes);
    }
  }
  co_return attributes;
}

Task<Result<Attributes>> FileTable::set_attributes(Call call, ObjectId object,
                                                   AttributeChanges changes, Via via) {
  const std::uint64_t lease = lock_leases_.get_write_lease(object);
  const auto state = find(object);
  if (state && !changes.size &&
      session_.is_feature_active(protocol::Feature::kWriteWithAttributes)) {
    const auto drained = co_await state->buffer.drain_with_changes(
        call, make_attribute_request(object, changes, via));
    if (!drained) co_return drained.error();
    if (std::optional<Attributes> attributes = *drained) {
      state->buffer.apply_to(*attributes);
      co_return *attributes;
    }
  }
  if (const auto drained = co_await drain(call, object); !drained) co_return drained.error();
  // A write that is lost from here on may have followed the truncation.
  const std::uint64_t failure_count = state ? state->failure_count : 0;
  auto attributes = co_await mutate(
      call, object, client::set_attributes(session_, call, object, changes, via, lease));
  if (attributes && changes.size == 0 && state && state->failure_count == failure_count) {
    state->failure.reset();
    update_unflushed(*state);
  }
  co_return attributes;
}

Task<Result<void>> FileTable::evict_and_drain(const Call& call, ObjectId file,
                                              EvictedCaches caches) {
  const auto state = find(file);
  if (!state) co_return {};
  ++state->eviction_count;
  absl::Cleanup finish_eviction = [&state] { --state->eviction_count; };
  const std::uint64_t cache_fill_number = state->cache_fill_number;
  const bool evicts_bytes = caches != EvictedCaches::kNone && has_writable_cache(*state);
  Notifier evicted(session_.get_loop());
  runtime::TaskScope evictions;
  const bool keeps_bytes = caches == EvictedCaches::kNone;
  for (const ExternalCache& cache : state->external_caches) {
    if (cache.is_writable || caches == EvictedCaches::kAll)
      evictions.spawn(evict(cache, keeps_bytes, evicted));
    if (cache.is_writable && keeps_bytes) break;  // They share their bytes.
  }
  while (evictions.get_task_count() > 0) {
    if (!co_await evicted.wait(call.deadline)) co_return Error::kUnavailable;
  }
  if (evicts_bytes && state->cache_fill_number == cache_fill_number) {
    state->cache_fill_number = 0;
    update_unflushed(*state);
  }
  std::move(finish_eviction).Invoke();
  if (keeps_bytes) co_return {};
  co_return co_await state->buffer.drain(call.deadline);
}

void FileTable::update_attributes(FileState& state, const Attributes& attributes,
                                  std::uint64_t start_sequence) {
  if (has_overtaken(state.committed, attributes, start_sequence)) return;
  if (attributes.change_time != state.committed.attributes.change_time) ++state.cache_epoch;
  state.committed = {attributes, ++sequence_};
  state.outage_tracker.record_change_time(attributes.change_time);
  if (!fence_.has_unconfirmed_locks()) state.confirmed_attributes = attributes;
}

void FileTable::record_commit(FileState& state, const Attributes& attributes,
                              std::uint64_t start_sequence) {
  ++state.cache_epoch;
  update_attributes(state, attributes, start_sequence);
  if (new_commits_.size() == kCommitsPerGeneration) old_commits_ = std::exchange(new_commits_, {});
  new_commits_[state.id] = {attributes, ++sequence_};
}

void FileTable::record_failure(ObjectId file, Error error, std::optional<Timestamp> write_time) {
  const auto state = find(file);
  if (!state) return;
  get_logger().warn("buffered writes to object {} were lost: {}", to_underlying(file),
                    get_message(error));
  ++failure_count_;
  state->cache_change_time = {};
  ++state->cache_epoch;
  const Timestamp loss_time = std::max({write_time.value_or(session_.estimate_commit_time()),
                                        state->buffer.get_reporter().get_base_change_time(),
                                        state->failure ? state->failure->write_time : Timestamp()});
  state->failure = {.error = error, .sequence = ++state->failure_count, .write_time = loss_time};
  state->buffer.record_loss();
  if (!state->is_writing_back) scope_.spawn(write_back(state));
  if (!state->is_watching_failure) scope_.spawn(watch_failure(state));
  update_unflushed(*state);
}

void FileTable::update_unflushed(const FileState& state) {
  if (state.is_writing_back || (state.failure && state.is_watching_failure) ||
      has_writable_cache(state)) {
    unflushed_.insert(state.id);
  } else {
    unflushed_.erase(state.id);
  }
  if (state.is_writing_back || (state.cache_fill_number != 0 && has_writable_cache(state))) {
    possibly_dirty_files_.insert(state.id);
  } else {
    possibly_dirty_files_.erase(state.id);
  }
}

Task<void> FileTable::write_back(std::shared_ptr<FileState> state) {
  state->is_writing_back = true;
  update_unflushed(*state);
  WriteBuffer& buffer = state->buffer;
  state->base_attributes = state->confirmed_attributes;
  buffer.get_reporter().set_base_change_time(state->base_attributes.change_time);
  buffer.get_reporter().reset_first_return_time();
  while (!buffer.is_empty() || buffer.has_unreported_loss()) {
    if (buffer.has_unreported_loss()) {
      buffer.get_reporter().raise_write_time(state->write_back_time);
      co_await buffer.report_loss(state->failure ? state->failure->write_time : Timestamp());
      continue;
    }
    co_await buffer.wait_for_batch();
    co_await drain_inputs(runtime::kNoDeadline, state.get());
    const std::uint64_t start_sequence = sequence_;
    const auto attributes = co_await buffer.commit_next_batch();
    if (attributes) {
      record_commit(*state, *attributes, start_sequence);
      state->base_attributes = *attributes;
    } else if (attributes.error() == Error::kWouldBlock) {
      record_failure(state->id, Error::kOutcomeUnknown, state->write_time);
    } else {
      record_failure(state->id, attributes.error(), state->write_time);
    }
  }
  buffered_inputs_.erase(state->id);
  state->is_writing_back = false;
  state->lease_pin.reset();
  update_unflushed(*state);
}

// Keeps `state` while it has a failure and the file has a name that a rename could publish.
Task<void> FileTable::watch_failure(std::shared_ptr<FileState> state) {
  state->is_watching_failure = true;
  Timestamp checked_change_time;
  while (state->failure) {
    co_await runtime::sleep_for(session_.get_loop(), kFailurePollInterval);
    const auto file = co_await get_attributes(session_, {}, state->id, Via::kHandle);
    if (file.has_error(Error::kStale)) break;
    if (!file || !state->failure || file->change_time == checked_change_time) continue;
    const std::uint64_t failure_count = state->failure_count;
    const auto is_rewritten = co_await check_rewritten(*this, *file, state->failure->write_time);
    if (!is_rewritten || !state->failure || state->failure_count != failure_count) continue;
    checked_change_time = file->change_time;
    if (*is_rewritten) {
      state->failure->is_superseded = state->failure->is_reported = true;
      break;
    }
  }
  state->is_watching_failure = false;
  update_unflushed(*state);
}

}  // namespace tetherfs::client
