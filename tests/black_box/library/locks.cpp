// Three scenarios run at once, each with its own clients. In the first, all increment a counter and
// publish a copy of it under a lock. In the second, each holds a lock for several lease periods. In
// the third, a client that is paused past its lease writes under the expired lock.

#include <future>
#include <set>
#include <tuple>
#include <utility>

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "black_box/contact_monitor.h"
#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "tetherfs/client_thread.h"

namespace tetherfs::black_box::library {
namespace {

constexpr LockOwner kOwner{.token = 1};
constexpr LockOwner kOtherOwner{.token = 2};
constexpr std::uint32_t kCounterBytes = 20;
constexpr int kHeldPeriodCount = 2;

Task<Result<void>> lock_file(Client& client, ObjectId file) {
  return client.set_lock(make_unlimited_context(), file, kOwner, {LockMode::kExclusive},
                         OnLockConflict::kWait);
}

Task<Result<void>> unlock_file(Client& client, ObjectId file) {
  return client.set_lock(make_unlimited_context(), file, kOwner, {}, OnLockConflict::kFail);
}

Task<Result<Attributes>> write_text(Client& client, ObjectId file, std::string text) {
  return client.write(make_unlimited_context(), file, 0, std::move(text), Via::kDescriptor);
}

Task<Attributes> create_locked_file(Checker& checker, const std::vector<ObjectId>& directories) {
  return checker.create_file(checker.get_random().choose_element(directories),
                             checker.generate_name(checker.get_directory().components.back().name));
}

// Returns whether the lock was taken.
Task<bool> acquire_lock(Checker& checker, std::size_t client_index, ObjectId file,
                        Transcript& transcript) {
  const WallTime start = get_wall_time();
  const auto result = co_await transcript.record_call(
      client_index, "lock", lock_file(checker.get_client(client_index), file));
  if (!result && result.error() != Error::kLockLost &&
      !checker.is_permitted_failure(result.error(), start)) {
    transcript.report_violation(checker, "only an expired lease may fail a request for a lock");
  }
  co_return result.has_value();
}

class LockedCounter {
 public:
  LockedCounter(Checker& checker, const Attributes& file) : checker_(checker), file_(file) {}

  Task<void> run_worker(std::size_t client_index) {
    Client& client = checker_.get_client(client_index);
    // The file stays open, so taking the lock must drop its cached bytes.
    std::unique_ptr<File> file = client.open_file(file_, std::nullopt);
    while (checker_.is_running()) {
      const WallTime lock_start = get_wall_time();
      if (co_await acquire_lock(checker_, client_index, file_.id, transcript_)) {
        // A File repeats the error of a lost write.
        if (!co_await increment(client_index, *file, lock_start))
          file = client.open_file(file_, std::nullopt);
      }
      std::ignore =
          co_await transcript_.record_call(client_index, "unlock", unlock_file(client, file_.id));
      co_await checker_.wait_think_time();
    }
  }

 private:
  Task<bool> increment(std::size_t client_index, File& file, WallTime lock_start) {
    const WallTime start = get_wall_time();
    const std::uint64_t min_value = acknowledged_value_;
    const auto text = co_await transcript_.record_call(client_index, "read",
                                                       file.read(context_, 0, kCounterBytes));
    if (!text) co_return record_failure(text.error(), start, lock_start);
    std::uint64_t value = 0;
    if ((!text->empty() && !absl::SimpleAtoi(*text, &value)) || value < min_value) {
      transcript_.report_violation(checker_, fmt::format("expected at least {}", min_value));
    }
    ++value;
    const auto stored = co_await transcript_.record_call(
        client_index, fmt::format("write and flush of {}", value), store_value(file, value));
    if (!stored) co_return record_failure(stored.error(), start, lock_start);
    // A holder may see its acknowledgement only after its lock has expired and others have written.
    if (!recent_values_.insert(value).second) {
      transcript_.report_violation(checker_, fmt::format("two holders have written {}", value));
    }
    if (recent_values_.size() > kMaxRecentValueCount) recent_values_.erase(recent_values_.begin());
    acknowledged_value_ = *recent_values_.rbegin();
    checker_.add_count_since("increments", start);
    co_await publish_copy(client_index, value, lock_start);
    co_return true;
  }

  // If the lock expires meanwhile, the rename must fail instead of publishing a partial file.
  Task<void> publish_copy(std::size_t client_index, std::uint64_t value, WallTime lock_start) {
    Client& client = checker_.get_client(client_index);
    const ObjectId directory = checker_.get_directory().get_id();
    const WallTime start = get_wall_time();
    const auto published = co_await transcript_.record_call(
        client_index, fmt::format("publication of {}", value), write_and_rename(client, value));
    if (!published && !checker_.is_permitted_creation_failure(published.error(), start))
      record_failure(published.error(), start, lock_start);
    const auto copy = co_await client.read_file(context_, directory, "copy");
    std::uint64_t copied_value = 0;
    if (copy &&
        (!absl::SimpleAtoi(copy->data, &copied_value) || (published && copied_value < value))) {
      transcript_.report_violation(checker_,
                                   fmt::format("the published copy is \"{}\"", copy->data));
    }
    if (published && copy) checker_.add_count_since("published_copies", start);
  }

  Task<Result<void>> write_and_rename(Client& client, std::uint64_t value) {
    const ObjectId directory = checker_.get_directory().get_id();
    const std::string name = checker_.generate_name("temporary");
    const auto created = co_await client.create_file(context_, directory, name, {});
    if (!created) co_return created.error();
    const std::unique_ptr<File> file = client.open_file(created->attributes, std::nullopt);
    std::ignore = co_await file->write(context_, 0, std::to_string(value));
    co_return co_await client.rename(context_, directory, name, directory, "copy",
                                     RenameMode::kReplace);
  }

  // Returns false.
  bool record_failure(Error error, WallTime start, WallTime lock_start) {
    // The lock request renewed the lease at `lock_start` or later.
    const bool may_have_expired = get_wall_time() - lock_start >= checker_.get_context().lock_lease;
    const bool is_fenced = may_have_expired && error == Error::kLockLost;
    if (!is_fenced && !checker_.is_permitted_failure(error, start)) {
      transcript_.report_violation(checker_, "only a lock whose lease has ended may fail a call");
    }
    checker_.add_count("failed_increments");
    return false;
  }

  Task<Result<void>> store_value(File& file, std::uint64_t value) {
    const auto buffered =
        co_await file.write(context_, 0, fmt::format("{:{}}", value, kCounterBytes));
    co_return buffered ? co_await file.flush(context_) : buffered;
  }

  static constexpr std::size_t kMaxRecentValueCount = 100'000;

  Checker& checker_;
  const Attributes file_;
  const Context context_ = make_unlimited_context();
  std::set<std::uint64_t> recent_values_;
  std::uint64_t acknowledged_value_ = 0;
  Transcript transcript_;
};

// Returns at the end of the hold time, or when the lock has expired.
Task<void> hold_lock(Checker& checker, std::size_t client_index, ObjectId file) {
  Client& client = checker.get_client(client_index);
  const std::chrono::seconds lease = checker.get_context().lock_lease;
  ContactMonitor contact;
  Transcript transcript;
  if (!co_await acquire_lock(checker, client_index, file, transcript)) co_return;
  const WallTime lock_time = get_wall_time();
  while (get_wall_time() - lock_time < kHeldPeriodCount * lease) {
    if (!checker.is_running()) co_return;
    const auto conflict =
        co_await checker.get_client(checker.choose_routing_client())
            .test_lock(make_unlimited_context(), file, kOtherOwner, {LockMode::kShared});
    const WallTime start = get_wall_time();
    const auto written =
        co_await transcript.record_call(client_index, "write", write_text(client, file, "held"));
    contact.record_answer(start);
    if (written.has_error(Error::kLockLost) && contact.may_have_missed(lease)) {
      checker.add_count("expired_without_contact");
      co_return;
    }
    if (!written && !checker.is_permitted_failure(written.error(), start)) {
      transcript.report_violation(checker, "a client in contact must keep its lock");
    } else if (written && (!conflict || !conflict->has_value())) {
      transcript.report_violation(checker, "test_lock did not find the lock before the last write");
    }
    co_await runtime::sleep_for(checker.get_loop(), 100ms);
  }
  checker.add_count_since("held_for_two_periods", lock_time);
}

Task<void> hold_locks(Checker& checker, std::size_t client_index,
                      const std::vector<ObjectId>& directories) {
  const ObjectId file = (co_await create_locked_file(checker, directories)).id;
  while (checker.is_running()) {
    co_await hold_lock(checker, client_index, file);
    std::ignore = co_await unlock_file(checker.get_client(client_index), file);
  }
}

template <typename T>
Task<T> wait_for_future(runtime::EventLoop& loop, std::future<T> future) {
  while (future.wait_for(0s) != std::future_status::ready) co_await runtime::sleep_for(loop, 10ms);
  co_return future.get();
}

Task<void> write_under_expired_lock(Checker& checker, ObjectId file) {
  runtime::EventLoop& loop = checker.get_loop();
  Client& successor = checker.get_client(0);
  Transcript transcript;
  ClientThread holder(checker.get_context().client_config);
  // Its destruction also resumes the holder.
  std::promise<void> resumption;
  if (!co_await wait_for_future(
          loop, holder.submit([file](Client& client) { return lock_file(client, file); }))) {
    co_return;
  }
  // Blocks the holder's event loop, as a pause of its process would.
  auto late_write = holder.submit([file, resumed = resumption.get_future()](Client& client) {
    resumed.wait();
    return write_text(client, file, "late");
  });
  if (co_await acquire_lock(checker, 0, file, transcript)) {
    resumption.set_value();
    const auto written =
        co_await transcript.record_call(kSeparateClient, "write of the paused holder",
                                        wait_for_future(loop, std::move(late_write)));
    if (written) transcript.report_violation(checker, "a write under an expired lock succeeded");
    checker.add_count("fenced_writes");
  }
  std::ignore = co_await unlock_file(successor, file);
}

Task<void> expire_locks(Checker& checker, const std::vector<ObjectId>& directories) {
  const ObjectId file = (co_await create_locked_file(checker, directories)).id;
  while (checker.is_running()) co_await write_under_expired_lock(checker, file);
}

}  // namespace

Task<void> check_locks(Checker& checker) {
  const std::vector<ObjectId> directories =
      co_await checker.create_directories(checker.get_directory(), 8);
  Checker holders = co_await checker.create_isolated_checker("holders");
  Checker successors = co_await checker.create_isolated_checker("successors");
  Checker incrementers = co_await checker.create_isolated_checker("incrementers");
  LockedCounter counter(incrementers, co_await create_locked_file(incrementers, directories));
  std::vector<Task<void>> tasks;
  tasks.push_back(
      incrementers.run_workers([&](std::size_t index) { return counter.run_worker(index); }));
  tasks.push_back(holders.run_workers(
      [&](std::size_t index) { return hold_locks(holders, index, directories); }));
  tasks.push_back(expire_locks(successors, directories));
  co_await runtime::when_all(checker.get_loop(), std::move(tasks));
}

}  // namespace tetherfs::black_box::library
