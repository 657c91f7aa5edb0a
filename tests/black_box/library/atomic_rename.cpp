// One client moves an entry between partitions while others read both names, both listings and the
// object's path. Then clients make directory moves that together would form a cycle.

#include <tuple>
#include <utility>

#include "base/request_limits.h"
#include "black_box/library/promises.h"
#include "black_box/library/round.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kDirectoryCount = 4;
constexpr int kTrialsPerRound = 8;
constexpr int kObserverCount = 3;
// After this many reads an observer slows down, because a fault blocks the rename.
constexpr int kFastReadCount = 12;
constexpr const char* kMovedName = "moved";

class RenameRound {
 public:
  RenameRound(Checker& checker, Round& round, std::size_t client_index)
      : checker_(checker), round_(round), client_(round.get_client(client_index)) {}

  Task<void> run_trials() {
    directories_ = co_await round_.create_directories(kDirectoryCount);
    if (directories_.size() < kDirectoryCount) co_return;
    if (!co_await create_moved_object()) co_return;
    for (int trial = 0; trial < kTrialsPerRound && checker_.is_running(); ++trial) {
      co_await observe_move(directories_[trial % kDirectoryCount],
                            directories_[(trial + 1) % kDirectoryCount]);
      co_await move_directories_in_ring();
      co_await checker_.wait_think_time();
    }
  }

 private:
  Task<bool> create_moved_object() {
    const auto created =
        checker_.get_random().generate_bool(0.5)
            ? co_await client_.create_directory(context_, directories_[0], kMovedName, {})
            : co_await client_.create_symlink(context_, directories_[0], kMovedName, "target");
    if (created) moved_object_ = created->id;
    co_return created.has_value();
  }

  Task<void> observe_move(ObjectId source, ObjectId target) {
    const WallTime start = get_wall_time();
    is_moving_ = true;
    std::vector<Task<void>> tasks;
    tasks.push_back(move_object(source, target));
    for (int index = 0; index < kObserverCount; ++index) tasks.push_back(observe(source, target));
    co_await runtime::when_all(checker_.get_loop(), std::move(tasks));
    checker_.add_count_since("observed_renames", start);
  }

  Task<void> move_object(ObjectId source, ObjectId target) {
    std::ignore = co_await client_.rename(context_, source, kMovedName, target, kMovedName,
                                          RenameMode::kNoReplace);
    is_moving_ = false;
  }

  // The last two reads start after the acknowledgement, when participants may not know the outcome.
  Task<void> observe(ObjectId source, ObjectId target) {
    Client& client = round_.get_client(checker_.choose_client());
    for (int count = 0; is_moving_; ++count) {
      if (count >= kFastReadCount) co_await runtime::sleep_for(checker_.get_loop(), 100ms);
      if (!co_await read_location(client, count % 2 == 0 ? source : target)) co_return;
    }
    if (co_await read_location(client, target)) co_await read_location(client, source);
  }

  // Returns false if the server does not answer.
  Task<bool> read_location(Client& client, ObjectId directory) {
    const Context context = make_short_context();
    switch (checker_.get_random().generate_below(5)) {
      case 0: {
        const std::vector<Handle> handles{client.get_handle(moved_object_)};
        co_return !(co_await client.resolve_paths(context, handles))[0].has_error(
            Error::kUnavailable);
      }
      case 1:
      case 2:
        co_return !(co_await client.read_directory(context, directory, 0, kMaxPageEntries))
            .has_error(Error::kUnavailable);
      default:
        co_return !(co_await client.lookup_entry(context, directory, kMovedName))
            .has_error(Error::kUnavailable);
    }
  }

  // Moves each of the first directories below the next at once, then moves them back.
  Task<void> move_directories_in_ring() {
    const WallTime start = get_wall_time();
    const ObjectId root = round_.get_directory().get_id();
    const std::size_t count = checker_.get_random().generate_between(2UL, kDirectoryCount);
    const auto get_name = [](std::size_t index) { return "d" + std::to_string(index); };
    std::vector<Task<Result<void>>> moves;
    for (std::size_t index = 0; index < count; ++index) {
      Client& client = index == 0 ? client_ : round_.get_client(index % kRoutingClientCount);
      moves.push_back(client.rename(context_, root, get_name(index),
                                    directories_[(index + 1) % count], get_name(index),
                                    RenameMode::kNoReplace));
    }
    const auto results = co_await runtime::when_all(checker_.get_loop(), std::move(moves));
    checker_.add_count_since("rings", start);
    for (std::size_t index = 0; index < count; ++index) {
      if (!results[index]) continue;
      std::ignore =
          co_await client_.rename(context_, directories_[(index + 1) % count], get_name(index),
                                  root, get_name(index), RenameMode::kNoReplace);
    }
  }

  Checker& checker_;
  Round& round_;
  Client& client_;
  const Context context_ = make_unlimited_context();
  std::vector<ObjectId> directories_;
  ObjectId moved_object_{};
  bool is_moving_ = false;
};

Task<void> run_rounds(Checker& checker, std::size_t client_index) {
  while (checker.is_running()) {
    const std::unique_ptr<Round> round = co_await Round::start(checker);
    co_await RenameRound(checker, *round, client_index).run_trials();
    co_await round->finish();
  }
}

}  // namespace

Task<void> check_atomic_rename(Checker& checker) {
  return checker.run_workers([&](std::size_t index) { return run_rounds(checker, index); });
}

}  // namespace tetherfs::black_box::library
