#include "client/data/write_barrier.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include "client/operations/listings.h"
#include "client/operations/lookups.h"
#include "client/operations/queries.h"
#include "client/run_concurrently.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

using LostWrites = absl::btree_map<ObjectId, Error>;

// After this many changes of a moved entry during one rename, all files are flushed instead.
constexpr int kMaxConditionalAttempts = 8;
// After this many replacements of an operand, a rename ignores the writes that were reported later.
// A name that is replaced more often than its writer commits always has unstored writes.
constexpr int kMaxBarrierRestartCount = 3;
constexpr runtime::Duration kPendingWriteTimeout = std::chrono::seconds(10);
// Overdue writes fail at once for this long after a failure. No outage within it makes any overdue.
constexpr runtime::Duration kFailurePeriod = std::chrono::seconds(5);
constexpr runtime::Duration kMinPollInterval = std::chrono::milliseconds(2);
constexpr runtime::Duration kMaxPollInterval = std::chrono::milliseconds(200);

// Returns the error of a file below `root` that is in `lost_writes`. The search goes down and not
// up from each file, because it then finds every hard link.
Task<Result<void>> find_lost_write(Session& session, const Call& call, ObjectId root,
                                   const LostWrites& lost_writes) {
  std::vector<ObjectId> directories{root};
  // Listings of different instants can form a cycle.
  absl::flat_hash_set<ObjectId> listed_directories;
  while (!directories.empty()) {
    const ObjectId directory = directories.back();
    directories.pop_back();
    if (!listed_directories.insert(directory).second) continue;
    // The caller may rename a directory that it may not list.
    Context root_context{.timeout = std::nullopt};
    if (call.deadline != runtime::kNoDeadline) {
      const runtime::MonotonicTime now = session.get_loop().get_monotonic_time();
      if (now >= call.deadline) co_return Error::kUnavailable;
      root_context.timeout = std::chrono::ceil<std::chrono::milliseconds>(call.deadline - now);
    }
    ListingOptions options;
    auto reader = open_directory(session, root_context, directory, options);
    for (bool is_listed_as_owner = false;;) {
      const auto page = co_await reader->read_page();
      if (page.has_error(Error::kStale)) break;
      // The search needs only the entries that exist throughout.
      if (page.has_error(Error::kSnapshotLost)) {
        reader = open_directory(session, root_context, directory, options);
        continue;
      }
      // The key may squash root.
      if (page.has_error(Error::kAccessDenied) && !std::exchange(is_listed_as_owner, true)) {
        const auto attributes = co_await get_attributes(session, call, directory, Via::kHandle);
        if (attributes.has_error(Error::kStale)) break;
        if (!attributes) co_return attributes.error();
        root_context.credentials = {.uid = attributes->uid, .gid = attributes->gid};
        reader = open_directory(session, root_context, directory, options);
        continue;
      }
      if (!page) co_return page.error();
      for (const DirectoryEntry& entry : page->entries) {
        options.after_cookie = entry.cookie;
        if (entry.type == ObjectType::kDirectory) directories.push_back(entry.id);
        const auto lost_write = lost_writes.find(entry.id);
        if (lost_write != lost_writes.end()) co_return lost_write->second;
      }
      if (page->is_last) break;
    }
  }
  co_return {};
}

Task<Result<LostWrites>> flush_all_files(Session& session, FileTable& files, const Call& call) {
  const std::vector<ObjectId> unflushed_files(files.get_unflushed_files().begin(),
                                              files.get_unflushed_files().end());
  std::vector<Task<Result<void>>> flushes;
  flushes.reserve(unflushed_files.size());
  for (const ObjectId file : unflushed_files) {
    flushes.push_back(files.flush_for_publication(call, file));
  }
  const auto results = co_await runtime::when_all(session.get_loop(), std::move(flushes));
  LostWrites lost_writes;
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index].has_error(Error::kUnavailable)) co_return Error::kUnavailable;
    if (!results[index]) lost_writes.emplace(unflushed_files[index], results[index].error());
  }
  co_return lost_writes;
}

// Waits for every unflushed file, wherever it is, because another client may move it below
// `directory` before the rename commits. A lost write never ends, so it counts only if it is there.
Task<Result<void>> flush_directory(Session& session, FileTable& files, const Call& call,
                                   ObjectId directory) {
  const auto lost_writes = co_await flush_all_files(session, files, call);
  if (!lost_writes) co_return lost_writes.error();
  if (lost_writes->empty()) co_return {};
  co_return co_await find_lost_write(session, call, directory, *lost_writes);
}

// Flushes only the files in `directory`, and returns the change time at which it had those. Returns
// nothing if it has subdirectories, whose entries no condition of a rename covers, or many entries.
Task<Result<std::optional<Timestamp>>> flush_leaf_directory(Session& session, FileTable& files,
                                                            const Call& call, ObjectId directory) {
  const std::optional<Timestamp> no_time;
  if (!session.is_feature_active(protocol::Feature::kConditionalWrite)) co_return no_time;
  const auto attributes = co_await get_attributes(session, call, directory, Via::kHandle);
  if (!attributes || attributes->link_count != 2 || attributes->size > kMaxPageEntries) {
    co_return no_time;
  }
  const auto page = co_await read_directory(session, call, directory, 0, kMaxPageEntries);
  if (!page || !page->is_last) co_return no_time;
  std::vector<Task<Result<void>>> flushes;
  for (const DirectoryEntry& entry : page->entries) {
    if (files.get_unflushed_files().contains(entry.id)) {
      flushes.push_back(files.flush_for_publication(call, entry.id));
    }
  }
  const auto flushed = co_await run_concurrently(session.get_loop(), std::move(flushes));
  if (!flushed) co_return flushed.error();
  co_return std::optional(attributes->change_time);
}

// Sets `moved.expected_object` to the object that was flushed. With `may_expect_change_time`, it
// may set `moved.expected_change_time` instead of flushing unrelated files.
Task<Result<void>> flush_entry(Session& session, FileTable& files, const Call& call,
                               RenamedEntry& moved, bool may_expect_change_time) {
  moved.expected_change_time.reset();
  moved.expected_object.reset();
  if (files.get_unflushed_files().empty()) co_return {};
  const auto entry = co_await lookup_entry(session, call, moved.directory, moved.name);
  // No object has the id 0, so the rename expects that the entry is still absent.
  if (entry.has_error(Error::kNotFound)) {
    moved.expected_object = ObjectId{};
    co_return {};
  }
  if (!entry) co_return entry.error();
  moved.expected_object = entry->id;
  if (entry->type != ObjectType::kDirectory) {
    co_return co_await files.flush_for_publication(call, entry->id);
  }
  if (files.get_unflushed_files().empty()) co_return {};
  if (may_expect_change_time) {
    const auto change_time = co_await flush_leaf_directory(session, files, call, entry->id);
    if (!change_time) co_return change_time.error();
    moved.expected_change_time = *change_time;
    if (moved.expected_change_time) co_return {};
  }
  co_return co_await flush_directory(session, files, call, entry->id);
}

// Waits for other clients' buffered writes between the attempts of one rename or link.
class WriteBarrier {
 public:
  WriteBarrier(Session& session, FileTable& files) : session_(session), files_(files) {}

  template <typename T>
  [[nodiscard]] static bool is_blocked(const Result<T>& result) {
    return result.has_error(Error::kWritesPending) || result.has_error(Error::kWritesOverdue);
  }

  // See RenameRequest.write_barrier_time.
  [[nodiscard]] Timestamp get_time() const { return time_; }
  [[nodiscard]] bool has_time() const { return time_ != Timestamp::max(); }

  // A commit after the change time of `operand` shows that its client is still storing writes.
  void add_operand(const Result<Attributes>& operand) {
    operands_.push_back(operand ? operand->id : ObjectId{});
    if (!operand || operand->type != ObjectType::kFile) return;
    time_ = has_time() ? std::max(time_, operand->change_time) : operand->change_time;
  }

  // The time applies only to the objects of add_operand. Makes the rename conditional on them, or
  // clears the time if an entry is known to name another.
  void require_operands(RenamedEntry& source, RenamedEntry& target) {
    if (restart_count_ >= kMaxBarrierRestartCount) return;
    const std::array entries{&source, &target};
    for (std::size_t index = 0; index < operands_.size(); ++index) {
      std::optional<ObjectId>& expected_object = entries.at(index)->expected_object;
      if (!expected_object) expected_object = operands_[index];
      if (expected_object != operands_[index]) return clear_operands();
    }
  }

  void clear_operands() {
    if (has_time()) ++restart_count_;
    operands_.clear();
    time_ = Timestamp::max();
  }

  // Returns false at the timeout, which excludes the attempts, because an outage delays writers
  // too.
  Task<bool> wait_for_retry(Error error, runtime::MonotonicTime deadline) {
    const runtime::MonotonicTime now = loop_.get_monotonic_time();
    const bool follows_failure =
        error == Error::kWritesOverdue && now < files_.get_barrier_failure_time() + kFailurePeriod;
    const runtime::Duration interval =
        std::clamp(wait_duration_, kMinPollInterval, kMaxPollInterval);
    wait_duration_ += interval;
    if (follows_failure || wait_duration_ > kPendingWriteTimeout) {
      files_.set_barrier_failure_time(now);
      co_return false;
    }
    if (now + 2 * interval > deadline) co_return false;
    co_await runtime::sleep_for(loop_, interval);
    co_return true;
  }

 private:
  Session& session_;
  runtime::EventLoop& loop_ = session_.get_loop();
  FileTable& files_;
  Timestamp time_ = Timestamp::max();
  std::vector<ObjectId> operands_;
  int restart_count_ = 0;
  runtime::Duration wait_duration_{};
};

Task<Result<void>> try_rename(Session& session, FileTable& files, const Call& call,
                              RenamedEntry source, RenamedEntry target, RenameMode mode,
                              WriteBarrier& barrier) {
  for (int attempt = 0;; ++attempt) {
    if (attempt >= kMaxConditionalAttempts) {
      const auto lost_writes = co_await flush_all_files(session, files, call);
      if (!lost_writes) co_return lost_writes.error();
      if (lost_writes->empty()) {
        source.expected_object = target.expected_object = std::nullopt;
        co_return co_await rename(session, call, source, target, mode, Timestamp::max());
      }
    }
    const bool is_first_attempt = attempt == 0;
    auto status = co_await flush_entry(session, files, call, source, is_first_attempt);
    if (status && mode == RenameMode::kExchange) {
      status = co_await flush_entry(session, files, call, target, /*may_expect_change_time=*/false);
    }
    if (!status) co_return status;
    barrier.require_operands(source, target);
    status = co_await rename(session, call, source, target, mode, barrier.get_time());
    if (!status.has_error(Error::kWouldBlock)) co_return status;
    if (source.expected_change_time) continue;
    if (target.required_object && !barrier.has_time()) co_return status;
    barrier.clear_operands();
  }
}

}  // namespace

Task<Result<void>> flush_and_rename(Session& session, FileTable& files, Call call,
                                    RenamedEntry source, RenamedEntry target, RenameMode mode) {
  for (WriteBarrier barrier(session, files);;) {
    const auto status = co_await try_rename(session, files, call, source, target, mode, barrier);
    if (!WriteBarrier::is_blocked(status)) co_return status;
    if (!barrier.has_time()) {
      barrier.clear_operands();
      barrier.add_operand(co_await lookup(session, call, source.directory, source.name));
      if (mode == RenameMode::kExchange) {
        barrier.add_operand(co_await lookup(session, call, target.directory, target.name));
      }
    }
    if (!co_await barrier.wait_for_retry(status.error(), call.deadline))
      co_return Error::kWritesPending;
  }
}

Task<Result<Attributes>> flush_and_link(Session& session, FileTable& files, Call call,
                                        ObjectId object, EntryOperand entry) {
  for (WriteBarrier barrier(session, files);;) {
    const auto flushed = co_await files.flush_for_publication(call, object);
    if (!flushed) co_return flushed.error();
    const auto linked = co_await create_link(session, call, object, entry.directory, entry.name,
                                             barrier.get_time());
    if (!WriteBarrier::is_blocked(linked)) co_return linked;
    if (!barrier.has_time())
      barrier.add_operand(co_await get_attributes(session, call, object, Via::kHandle));
    if (!co_await barrier.wait_for_retry(linked.error(), call.deadline))
      co_return Error::kWritesPending;
  }
}

}  // namespace tetherfs::client
