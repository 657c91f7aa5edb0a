#include "client/data/file_table.h"

#include <algorithm>
#include <functional>
#include <map>
#include <tuple>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>

#include "base/planted_bug.h"
#include "client/data/truncation_guard.h"
#include "client/data/writer_requests.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/operations/xattrs.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

using Action = ExternalCaches::Action;
using Release = FileWriter::Release;
using DrainTasks = std::vector<Task<Result<void>>>;

// The release of an unused registration costs a commit, which a run of empty files must not pay.
constexpr std::size_t kMaxUnusedRegistrationCount = 2;
// The openers of a lock file that one outage has blocked all truncate it within this time.
constexpr std::chrono::seconds kConcurrentTruncationAge{3};

Task<void> run_fence(std::shared_ptr<FileState> state) { co_await state->fence.run(); }

Task<Result<void>> acquire_fence(const Call& call, std::shared_ptr<FileState> state) {
  state->fence.add_user();
  const absl::Cleanup finish_use = [&state] { state->fence.remove_user(); };
  co_return co_await state->fence.acquire(call);
}

Task<Result<void>> store_writes(std::shared_ptr<FileState> state, Action action,
                                runtime::MonotonicTime deadline,
                                Release release = Release::kNever) {
  ExternalCaches& caches = state->cache.get_external_caches();
  const bool can_skip_caches = action == Action::kWriteBack && !caches.may_be_modified();
  if (!can_skip_caches && !co_await caches.run_action(action, deadline))
    co_return Error::kUnavailable;
  co_return co_await state->writer.drain(deadline, release);
}

Task<Result<void>> write_back_cache(std::shared_ptr<FileState> state) {
  co_await state->cache.get_external_caches().run_action(Action::kWriteBack, runtime::kNoDeadline);
  co_return {};
}

// Unlike run_concurrently, this lets the other tasks finish after a failure.
Task<Result<void>> wait_for_all(runtime::EventLoop& loop, DrainTasks tasks) {
  for (const Result<void>& status : co_await runtime::when_all(loop, std::move(tasks))) {
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace

FileTable::FileTable(Session& session, ContentReader& content, OpenReporter& open_reporter)
    : session_(session),
      open_reporter_(open_reporter),
      inputs_(session.get_loop(), std::bind_front(&FileTable::drain_input, this)),
      poller_(session, std::bind_front(&FileTable::handle_callback, this)),
      services_{session, content, poller_, lost_writes_, inputs_, history_} {}

std::shared_ptr<FileState> FileTable::open(const Attributes& file) {
  if (auto state = find(file.id)) return state;
  const auto start_fence = [this, id = file.id] { scope_.spawn(run_fence(find(id))); };
  const auto start_writer = [this, id = file.id] { scope_.spawn(run_writer(find(id))); };
  const auto remove_state = [this, id = file.id](FileState* state) {
    states_.erase(id);
    services_.saved_files.mark_changed(to_underlying(id));
    std::default_delete<FileState>()(state);
  };
  std::shared_ptr<FileState> state(
      new FileState(open_reporter_, services_, file, start_fence, start_writer), remove_state);
  states_.emplace(file.id, state);
  services_.saved_files.mark_changed(to_underlying(file.id));
  return state;
}

std::shared_ptr<FileState> FileTable::find(ObjectId file) const {
  const auto entry = states_.find(file);
  return entry != states_.end() ? entry->second.lock() : nullptr;
}

Descriptor FileTable::make_descriptor(const FileState& state) {
  return {.id = ++descriptor_count_, .error_count_at_open = state.writer.get_errors().get_count()};
}

void FileTable::merge_attributes(Attributes& attributes, std::uint64_t start_sequence) {
  if (attributes.type != ObjectType::kFile) return;
  history_.apply_to(attributes, start_sequence);
  const auto state = find(attributes.id);
  if (!state) return;
  state->cache.update_attributes(attributes, start_sequence);
  state->writer.get_buffer().apply_to(attributes);
}

bool FileTable::needs_drain_before_merge(const Attributes& attributes) const {
  const auto state = attributes.type == ObjectType::kFile ? find(attributes.id) : nullptr;
  return state && state->writer.may_be_truncated_after_commit(attributes);
}

Task<Result<void>> FileTable::drain(const Call& call, ObjectId file) const {
  const auto state = find(file);
  if (!state) co_return {};
  co_return co_await state->writer.drain(call.deadline);
}

Task<Result<void>> FileTable::drain_all(const Call& call) const {
  DrainTasks tasks;
  for (const auto& [file, state] : running_files_)
    tasks.push_back(
        store_writes(state.lock(), Action::kEvictWritable, call.deadline, Release::kAlways));
  return wait_for_all(session_.get_loop(), std::move(tasks));
}

Task<Result<void>> FileTable::synchronize(const Call& call, ObjectId file) const {
  const auto state = find(file);
  if (!state) co_return {};
  // The external cache refills from this client's, so that must be current first.
  state->cache.invalidate_extents();
  co_return co_await store_writes(state, Action::kEvictAll, call.deadline);
}

Task<void> FileTable::refresh_external_cache(ObjectId file) const {
  if (const auto state = find(file)) co_await state->cache.get_external_caches().refresh_cache();
}

Task<void> FileTable::revalidate_caches() {
  ++revalidation_count_;
  std::vector<Task<void>> revalidations;
  for (const auto& entry : running_files_) {
    auto state = entry.second.lock();
    if (state->cache.get_external_caches().may_be_modified())
      revalidations.push_back(revalidate_cache(std::move(state)));
  }
  if (lock_listener_) revalidations.push_back(lock_listener_());
  co_await runtime::when_all(session_.get_loop(), std::move(revalidations));
}

Task<void> FileTable::revalidate_cache(std::shared_ptr<FileState> state) {
  const Call call;
  const ObjectId id = state->cache.get_attributes().id;
  ExternalCaches& caches = state->cache.get_external_caches();
  const auto file = co_await get_attributes(session_, call, id, Via::kDescriptor);
  if (file && file->content_version == caches.get_content_version()) co_return;
  std::ignore = co_await synchronize(call, id);
  if (file) caches.set_content_version(file->content_version);
}

// Dropping the pages of an unrelated process could discard its direct I/O into them.
Task<void> FileTable::write_back_caches() const {
  DrainTasks tasks;
  for (const auto& entry : running_files_) {
    auto state = entry.second.lock();
    if (state->cache.get_external_caches().may_be_modified())
      tasks.push_back(write_back_cache(std::move(state)));
  }
  std::ignore = co_await wait_for_all(session_.get_loop(), std::move(tasks));
}

Task<void> FileTable::drain_buffers() const {
  const Call call;
  DrainTasks tasks;
  for (const auto& [file, state] : running_files_) {
    if (state.lock()->writer.needs_drain()) tasks.push_back(drain(call, file));
  }
  std::ignore = co_await wait_for_all(session_.get_loop(), std::move(tasks));
}

Task<Result<void>> FileTable::prepare_publication(const Call& call, ObjectId file) {
  if (const auto state = find(file)) {
    auto status = co_await store_writes(state, Action::kWriteBack, call.deadline, Release::kAlways);
    if (status) status = co_await state->writer.wait_until_confirmed(call.deadline);
    if (!status) co_return status;
    // The revoked job still runs. A publication has ended its failure mark if this is a second
    // rerun.
    if (state->writer.get_errors().is_revoked(/*count_at_open=*/0))
      co_return co_await lost_writes_.check_record(call, file);
  }
  co_return co_await lost_writes_.check_publication(call, file);
}

Task<Result<Attributes>> FileTable::prepare_writable_open(Call call, Attributes file,
                                                          WritableOpen options) {
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
    co_return loaded.error();
  Result<Attributes> current = file;
  if (!options.is_created) current = co_await wait_for_writers(call, file);
  if (!current) co_return current;
  const auto state = open(*current);
  auto status = co_await acquire_fence(call, state);
  if (status) status = co_await check_guarded_open(call, *state, start_time, options);
  if (!status) co_return status.error();
  co_return current;
}

Task<Result<void>> FileTable::prepare_truncation(
    Call call, ObjectId file, std::optional<runtime::MonotonicTime> resolution_time) {
  mark_as_mount();
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
    co_return loaded;
  // A predecessor has sent the truncation.
  if (session_.get_operations().has_inherited_result(call.operation_id)) co_return {};
  auto state = find(file);
  if (!state) {
    // The truncation itself reports an error.
    const auto attributes = co_await get_attributes(session_, call, file, Via::kDescriptor);
    if (!attributes || attributes->type != ObjectType::kFile) co_return {};
    state = open(*attributes);
  }
  // A held fence may be that of an open with O_TRUNC, whose revocation must refuse the truncation.
  if (!state->fence.is_held()) {
    if (const auto status = co_await acquire_fence(call, state); !status) co_return status;
  }
  co_return co_await check_guarded_open(call, *state, start_time,
                                        {.resolution_time = resolution_time});
}

Task<void> FileTable::confirm_fence(runtime::MonotonicTime deadline, ObjectId file) const {
  const auto state = find(file);
  if (state && state->fence.is_held())
    std::ignore = co_await state->fence.detect_revocation(deadline);
}

// No fence has covered the lapse, so a rerun may have truncated the file, and renamed it or a
// directory above it. A lookup may also have found a file that the rerun has created in its
// published directory. The retry can still find the rerun's file, and is the last attempt.
Task<Result<void>> FileTable::check_guarded_open(const Call& call, FileState& state,
                                                 runtime::MonotonicTime start_time,
                                                 WritableOpen open) {
  LapseGuard& guard = session_.get_lapse_guard();
  state.fence.add_user();
  const absl::Cleanup finish_use = [&state] { state.fence.remove_user(); };
  const auto lapse = co_await guard.wait_for_lapse(start_time, call.deadline);
  if (!lapse) co_return lapse.error();
  if (!*lapse) co_return {};
  if (is_planted(PlantedBug::kSlowOpenIsRefused)) co_return Error::kWriterRevoked;
  const FileChange& file = state.fence.get_last_reply();
  if (open.resolution_time && *open.resolution_time < (*lapse)->end_time &&
      (!open.is_created || file.truncation_time != Timestamp())) {
    co_return Error::kStale;
  }
  const bool is_concurrent =
      file.attributes.size == 0 &&
      file.truncation_time > session_.estimate_commit_time() - kConcurrentTruncationAge;
  const Timestamp limit =
      guard.exclude_own_truncation(state.cache.get_attributes().id, (*lapse)->truncation_limit);
  if (!is_concurrent && file.truncation_time > limit) co_return Error::kWriterRevoked;
  co_return {};
}

void FileTable::record_incomplete_operand(const Call& call, ObjectId object) {
  if (call.operation_id != 0) incomplete_operands_[call.operation_id].push_back(object);
}

std::vector<ObjectId> FileTable::list_incomplete_operands(std::uint64_t operation_id) const {
  const auto operands = incomplete_operands_.find(operation_id);
  return operands != incomplete_operands_.end() ? operands->second : std::vector<ObjectId>();
}

Task<Result<void>> FileTable::release_fences(const Call& call) const {
  return run_on_fences(&WriterFence::shut_down, call.deadline);
}

void FileTable::revoke_writers() const {
  std::map<ObjectId, std::shared_ptr<FileState>> states;
  for (const auto& [file, state] : states_) states.emplace(file, state.lock());
  for (const auto& [file, state] : states) {
    if (state->fence.has_users()) state->writer.handle_fence_revocation(/*is_local=*/true);
  }
}

Task<Result<void>> FileTable::detect_revocations(runtime::MonotonicTime deadline) const {
  return run_on_fences(&WriterFence::detect_revocation, deadline);
}

Task<Result<void>> FileTable::run_on_fences(FenceAction action,
                                            runtime::MonotonicTime deadline) const {
  // The tasks refer to these states.
  std::map<ObjectId, std::shared_ptr<FileState>> states;
  for (const auto& [file, state] : states_) states.emplace(file, state.lock());
  DrainTasks tasks;
  tasks.reserve(states.size());
  for (const auto& [file, state] : states) tasks.push_back((state->fence.*action)(deadline));
  co_return co_await wait_for_all(session_.get_loop(), std::move(tasks));
}

Task<Result<Attributes>> FileTable::wait_for_writers(Call call, Attributes file) {
  const std::uint64_t start_sequence = get_sequence();
  bool has_waited = false;
  if (const auto state = find(file.id)) {
    has_waited = state->writer.is_unconfirmed();
    Result<void> status;
    // An earlier revocation must fail only the earlier descriptors.
    if (state->fence.get_number() != 0) status = co_await acquire_fence(call, state);
    if (status) status = co_await state->writer.wait_until_confirmed(call.deadline);
    // The new descriptor must not write back the stores of a revoked one.
    if (status && state->cache.get_external_caches().has_revoked_cache())
      status = co_await store_writes(state, Action::kEvictAll, call.deadline);
    if (!status) co_return status.error();
  }
  if (file.has_writers && !is_planted(PlantedBug::kOpenSkipsBarrier)) {
    const auto status = co_await flush_other_writers(session_, poller_, call.deadline, file.id,
                                                     proto::WriterBarrier::OPEN);
    if (!status) co_return status.error();
  } else if (!has_waited) {
    co_return file;
  }
  auto attributes = co_await get_attributes(session_, call, file.id, Via::kDescriptor);
  if (attributes) merge_attributes(*attributes, start_sequence);
  co_return attributes;
}

Task<Result<Attributes>> FileTable::wait_for_unmapped_pages(Call call, ObjectId file) {
  const std::uint64_t start_sequence = get_sequence();
  const auto status = co_await flush_other_writers(session_, poller_, call.deadline, file,
                                                   proto::WriterBarrier::UNMAPPED_PAGES);
  if (!status) co_return status.error();
  auto attributes = co_await get_attributes(session_, call, file, Via::kDescriptor);
  if (attributes) merge_attributes(*attributes, start_sequence);
  co_return attributes;
}

Task<Result<Attributes>> FileTable::mutate(const Call& call, ObjectId file,
                                           Task<Result<FileChange>> mutation) {
  const auto change = co_await apply_change(call, file, std::move(mutation));
  if (!change) co_return change.error();
  co_return change->attributes;
}

Task<Result<FileChange>> FileTable::apply_change(const Call& call, ObjectId file,
                                                 Task<Result<FileChange>> mutation) {
  const LockLeases::Pin lease_pin = get_lock_leases().pin_lease(file);
  if (const auto drained = co_await drain(call, file); !drained) co_return drained.error();
  co_await inputs_.drain_inputs(call.deadline);
  const std::uint64_t start_sequence = get_sequence();
  auto change = co_await mutation;
  const auto state = find(file);
  if (state) state->cache.invalidate_extents();
  if (!change) co_return change.error();
  if (state) {
    state->cache.record_change(*change, start_sequence);
    state->writer.get_buffer().apply_to(change->attributes);
  }
  co_return change;
}

Task<Result<CreateResult>> FileTable::create_file(Call call, ObjectId directory, std::string name,
                                                  CreateOptions options) {
  co_await inputs_.drain_inputs(call.deadline);
  std::optional<proto::WriterUpdate> update;
  if (options.prepares_writes) {
    if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
      co_return loaded.error();
    if (should_register_early(call)) update = poller_.make_registration();
    if (update) update->set_includes_fence(true);
  }
  const CallbackPoller::Confirmation confirmation = poller_.start_confirmation();
  bool is_outcome_known = !update;
  const absl::Cleanup release_if_unknown = [&] {
    // An unnamed file is collected with its registration.
    if (!is_outcome_known && !name.empty())
      scope_.spawn(release_unknown_creation({directory, name}, call.credentials, *update));
  };
  const std::uint64_t start_sequence = get_sequence();
  auto result = co_await client::create_file(session_, call, directory, name, std::move(options),
                                             update ? &*update : nullptr);
  is_outcome_known |= !result.has_error(Error::kOutcomeUnknown);
  if (!result) co_return result;
  merge_attributes(result->attributes, start_sequence);
  if (update && result->created) {
    const auto state = open(result->attributes);
    state->is_new = true;
    state->writer.adopt_registration(*update, {.attributes = result->attributes}, confirmation);
  }
  co_return result;
}

template <typename T, typename Send>
Task<Result<T>> FileTable::change_metadata(const Call& call, ObjectId object, Via via,
                                           Release release, Send send) {
  const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
  const auto state = find(object);
  // The kernel names no descriptor, so the call may be that of any writer on the mount.
  const bool is_fenced = state && via == Via::kDescriptor && state->fence.is_held();
  std::optional<WriterFence::Change> change;
  if (is_fenced) {
    change.emplace(state->fence);
    state->fence.add_user();
  }
  const absl::Cleanup finish_use = [&] {
    if (is_fenced) state->fence.remove_user();
  };
  if (state) {
    if (const auto drained = co_await state->writer.drain(call.deadline, release); !drained)
      co_return drained.error();
  }
  if (!change) {
    const auto send_unfenced = [&](TruncationLimit limit) { return send(nullptr, limit); };
    co_return co_await run_with_truncation_guard<T>(session_, call, object, start_time,
                                                    send_unfenced);
  }
  const proto::WriterFence fence = poller_.make_fence(change->get_fence_number());
  const Result<T> result = co_await send(&fence, std::nullopt);
  if (result.has_error(Error::kWriterRevoked)) state->fence.record_revocation(fence.number());
  co_return result;
}

Task<Result<Attributes>> FileTable::set_attributes(Call call, ObjectId object,
                                                   AttributeChanges changes, Via via) {
  if (!changes.size) {
    const auto send_change = [&](const proto::WriterFence* fence, TruncationLimit limit) {
      return mutate(call, object,
                    client::set_attributes(session_, call, object, changes, via,
                                           {.fence = fence, .truncation_limit = limit}));
    };
    // Copy programs set the mode and the times just before they close the file.
    co_return co_await change_metadata<Attributes>(call, object, via, Release::kAfterWrites,
                                                   send_change);
  }
  const std::uint64_t lease = get_lock_leases().get_write_lease(object);
  const FileWriter::UnbufferedMutation truncation = [&](RerunGuard guard) {
    return resize(
        call, object, changes, via,
        {.lease = lease, .max_truncation_time = guard.max_truncation_time, .fence = guard.fence});
  };
  const auto state = find(object);
  if (!state || (via != Via::kDescriptor && !(is_mount() && state->fence.is_held()))) {
    const auto send_truncation = [&](TruncationLimit limit) {
      return mutate(
          call, object,
          resize(call, object, changes, via, {.lease = lease, .truncation_limit = limit}));
    };
    auto file = co_await run_with_truncation_guard<Attributes>(
        session_, call, object, session_.get_loop().get_monotonic_time(), send_truncation);
    if (changes.size != 0 || !file.has_error(Error::kWriterRevoked)) co_return file;
    // This truncation may have waited for that one, and destroys nothing if the file is still
    // empty.
    file = co_await mutate(
        call, object,
        resize(call, object, changes, via, {.lease = lease, .requires_empty_file = true}));
    if (file.has_error(Error::kWouldBlock)) co_return Error::kWriterRevoked;
    co_return file;
  }
  state->fence.add_user();
  const absl::Cleanup finish_use = [&state] { state->fence.remove_user(); };
  const WriterFence::Change change(state->fence, /*may_await_truncation=*/changes.size == 0);
  if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
    co_return loaded.error();
  co_return co_await mutate(call, object,
                            state->writer.commit_unbuffered(call, change, truncation));
}

Task<Result<void>> FileTable::set_xattr(Call call, ObjectId object, std::string name,
                                        std::optional<std::string> value, XattrCondition condition,
                                        Via via) {
  const auto send_change = [&](const proto::WriterFence* fence, TruncationLimit limit) {
    return client::set_xattr(session_, call, object, name, value, condition, via, fence, limit);
  };
  co_return co_await change_metadata<void>(call, object, via, Release::kNever, send_change);
}

Task<Result<Attributes>> FileTable::truncate_empty_file(Call call, ObjectId file) {
  const FileWriter::UnbufferedMutation truncation =
      [&, lease = get_lock_leases().get_write_lease(file)](RerunGuard guard) {
        return resize(call, file, {.size = 0}, Via::kDescriptor,
                      {.lease = lease, .requires_empty_file = true, .fence = guard.fence});
      };
  const auto state = find(file);
  if (!state) co_return co_await mutate(call, file, truncation({}));
  const WriterFence::Change change(state->fence, /*may_await_truncation=*/true);
  co_return co_await mutate(call, file, state->writer.commit_fenced(change, truncation));
}

Task<Result<FileChange>> FileTable::resize(const Call& call, ObjectId file,
                                           AttributeChanges changes, Via via,
                                           TruncationOptions options) {
  const auto state = find(file);
  const std::uint64_t size = changes.size.value();
  const std::uint64_t error_count = state ? state->writer.get_errors().get_count() : 0;
  std::optional<proto::WriterUpdate> update;
  // Another REGISTER would not check the fence of the descriptors that then use it.
  if (size == 0 && via == Via::kDescriptor && state && state->writable_descriptor_count > 0 &&
      should_register_early(call)) {
    update = state->writer.start_registration();
  }
  // The servers remove this session's failure mark, and do not call it back.
  proto::WriterFence session_only;
  session_only.set_session(poller_.get_marked_session());
  if (options.fence == nullptr && session_only.session() != 0) options.fence = &session_only;
  Result<FileChange> change = Error::kOutcomeUnknown;
  const absl::Cleanup finish_registration = [&] {
    if (update) state->writer.finish_registration(*update, change);
  };
  if (update) options.writer = &*update;
  change = co_await client::set_attributes(session_, call, file, changes, via, options);
  if (change) session_.get_size_leases().finish_truncation(file);
  if (change && size == 0)
    session_.get_lapse_guard().record_own_truncation(file, change->truncation_time);
  if (change && size == 0 && state) {
    state->writer.record_truncation(*change, error_count);
  } else if (change) {
    lost_writes_.record_truncation(file, size);
  }
  co_return change;
}

Task<void> FileTable::run_writer(std::shared_ptr<FileState> state) {
  const ObjectId id = state->cache.get_attributes().id;
  running_files_.emplace(id, state);
  const absl::Cleanup finish_run = [this, id] { running_files_.erase(id); };
  state->fence.add_user();
  co_await state->writer.run();
  state->fence.remove_user();
}

Task<void> FileTable::drain_input(ObjectId file, runtime::MonotonicTime deadline) const {
  const Call call{.deadline = deadline};
  std::ignore = co_await drain(call, file);
}

Task<void> FileTable::handle_callback(proto::WriterCallback callback) const {
  const auto state = find(ObjectId{callback.file()});
  if (!state) co_return;
  const auto priority = session_.prioritize_file(ObjectId{callback.file()});
  if (callback.awaits_changes()) co_return co_await state->fence.wait_for_changes();
  ExternalCaches& caches = state->cache.get_external_caches();
  if (callback.includes_pages() && caches.may_be_modified())
    co_await caches.run_action(Action::kWriteBack, runtime::kNoDeadline);
  co_await state->writer.drain_for_callback();
}

bool FileTable::should_register_early(const Call& call) const {
  // The result would not be of a mutation that has carried this registration.
  if (session_.get_operations().has_inherited_result(call.operation_id)) return false;
  return services_.unused_registration_count < kMaxUnusedRegistrationCount;
}

// Nobody would release the registration, so a revocation would mark the empty file as abandoned.
Task<void> FileTable::release_unknown_creation(EntryOperand entry, Credentials credentials,
                                               proto::WriterUpdate update) {
  co_await session_.wait_for_cancelled_mutations();
  const Call call{.credentials = std::move(credentials)};
  const auto file = co_await lookup_entry(session_, call, entry.directory, entry.name);
  if (!file || file->type != ObjectType::kFile) co_return;
  update.set_action(proto::WriterUpdate::RELEASE);
  update.clear_host();
  std::ignore = co_await send_writer_update(session_, call.credentials, file->id, update);
}

}  // namespace tetherfs::client
