#include "client/data/file_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <spdlog/spdlog.h>

#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// A query would have to be overtaken by commits to this many other files to miss one of them.
constexpr std::size_t kCommitsPerGeneration = 4096;
constexpr std::chrono::seconds kFailurePollInterval{10};

void keep_newer(Attributes& attributes, const Attributes& candidate) {
  if (candidate.change_time > attributes.change_time) attributes = candidate;
}

// Takes a copy of `cache`, whose File may be destroyed meanwhile.
Task<void> evict(ExternalCache cache, Notifier& evicted) {
  co_await cache.evict();
  evicted.notify_all();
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

void FileTable::merge_attributes(Attributes& attributes) {
  if (attributes.type != ObjectType::kFile) return;
  for (const auto* commits : {&new_commits_, &old_commits_}) {
    const auto commit = commits->find(attributes.id);
    if (commit != commits->end()) keep_newer(attributes, commit->second);
  }
  const auto state = find(attributes.id);
  if (!state) return;
  if (attributes.change_time > state->attributes.change_time) ++state->cache_epoch;
  keep_newer(state->attributes, attributes);
  state->buffer.apply_to(attributes);
}

std::shared_ptr<FileState> FileTable::open(const Attributes& file) {
  if (auto state = find(file.id)) return state;
  const auto remove_state = [this](FileState* state) {
    states_.erase(state->attributes.id);
    std::default_delete<FileState>()(state);
  };
  std::shared_ptr<FileState> state(new FileState{.attributes = file,
                                                 .buffer = {session_, content_, budget_, file.id},
                                                 .retention = {open_reporter_, file.id}},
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

Task<Result<void>> FileTable::write(const Call& call, std::shared_ptr<FileState> state,
                                    std::uint64_t offset, std::string_view data,
                                    std::string_view baseline) {
  const std::uint64_t lease = lock_leases_.get_lease(state->attributes.id);
  if (lease == kExpiredLease) co_return Error::kLockLost;
  const LockLeases::Pin lease_pin = lock_leases_.pin_lease(state->attributes.id);
  while (!data.empty()) {
    if (!co_await state->buffer.wait_for_space(call.deadline)) co_return Error::kUnavailable;
    const std::size_t byte_count =
        state->buffer.write(call.credentials, lease, offset, data, baseline);
    if (lease_pin) state->lease_pin = LockLeases::copy_pin(lease_pin);
    offset += byte_count;
    data.remove_prefix(byte_count);
    if (!baseline.empty()) baseline.remove_prefix(byte_count);
    if (!state->is_writing_back) scope_.spawn(write_back(state));
  }
  co_return {};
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

Task<Result<void>> FileTable::flush_for_publication(const Call& call, ObjectId file) {
  const auto drained = co_await evict_and_drain(call, file, EvictedCaches::kWritable);
  const auto state = find(file);
  if (state && state->failure) co_return state->failure->error;
  co_return drained;
}

Task<Result<Attributes>> FileTable::mutate(const Call& call, ObjectId file,
                                           Task<Result<Attributes>> mutation) {
  const LockLeases::Pin lease_pin = lock_leases_.pin_lease(file);
  if (const auto drained = co_await drain(call, file); !drained) co_return drained.error();
  auto attributes = co_await mutation;
  if (const auto state = find(file)) {
    ++state->cache_epoch;
    if (attributes) {
      keep_newer(state->attributes, *attributes);
      state->buffer.apply_to(*attributes);
    }
  }
  co_return attributes;
}

Task<Result<Attributes>> FileTable::set_attributes(Call call, ObjectId object,
                                                   AttributeChanges changes, Via via) {
  const std::uint64_t lease = lock_leases_.get_lease(object);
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
  auto attributes = co_await mutate(
      call, object, client::set_attributes(session_, call, object, changes, via, lease));
  if (attributes && changes.size == 0) clear_failure(object);
  co_return attributes;
}

void FileTable::clear_failure(ObjectId file) {
  if (const auto state = find(file)) {
    state->failure.reset();
    update_unflushed(*state);
  }
}

Task<Result<void>> FileTable::evict_and_drain(const Call& call, ObjectId file,
                                              EvictedCaches caches) {
  const auto state = find(file);
  if (!state) co_return {};
  Notifier evicted(session_.get_loop());
  runtime::TaskScope evictions;
  for (const ExternalCache& cache : state->external_caches) {
    if (cache.is_writable || caches == EvictedCaches::kAll) evictions.spawn(evict(cache, evicted));
  }
  while (evictions.get_task_count() > 0) {
    if (!co_await evicted.wait(call.deadline)) co_return Error::kUnavailable;
  }
  co_return co_await state->buffer.drain(call.deadline);
}

void FileTable::record_commit(FileState& state, const Attributes& attributes) {
  ++state.cache_epoch;
  keep_newer(state.attributes, attributes);
  if (new_commits_.size() == kCommitsPerGeneration) old_commits_ = std::exchange(new_commits_, {});
  new_commits_[attributes.id] = attributes;
}

void FileTable::record_failure(const std::shared_ptr<FileState>& state, Error error) {
  spdlog::warn("buffered writes to object {} were lost: {}", to_underlying(state->attributes.id),
               get_message(error));
  ++state->cache_epoch;
  state->failure = {.error = error, .sequence = ++failure_count_};
  if (!state->is_watching_failure) scope_.spawn(watch_failure(state));
}

void FileTable::update_unflushed(const FileState& state) {
  if (state.is_writing_back || (state.failure && state.is_watching_failure) ||
      std::ranges::any_of(state.external_caches, &ExternalCache::is_writable)) {
    unflushed_.insert(state.attributes.id);
  } else {
    unflushed_.erase(state.attributes.id);
  }
}

Task<void> FileTable::write_back(std::shared_ptr<FileState> state) {
  state->is_writing_back = true;
  update_unflushed(*state);
  while (!state->buffer.is_empty()) {
    const auto attributes = co_await state->buffer.commit_next_batch();
    if (attributes) {
      record_commit(*state, *attributes);
    } else {
      record_failure(state, attributes.error());
    }
  }
  state->is_writing_back = false;
  state->lease_pin.reset();
  update_unflushed(*state);
}

// Keeps `state` while it has a failure and the file has a name that a rename could publish.
Task<void> FileTable::watch_failure(std::shared_ptr<FileState> state) {
  state->is_watching_failure = true;
  while (state->failure) {
    co_await runtime::sleep_for(session_.get_loop(), kFailurePollInterval);
    const auto file = co_await get_attributes(session_, {}, state->attributes.id, Via::kHandle);
    if (file.has_error(Error::kStale)) break;
  }
  state->is_watching_failure = false;
  update_unflushed(*state);
}

}  // namespace tetherfs::client
