// All clients run the simulator's conflict-dense scenarios on one small tree per round.

#include <deque>
#include <memory>
#include <utility>

#include "black_box/library/promises.h"
#include "black_box/library/round.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
#include "simulation/workload.h"

namespace tetherfs::black_box::library {
namespace {

// More workers on one tree would make the search exponential, so load comes from several trees.
constexpr std::size_t kSequenceCount = 4;
constexpr std::size_t kOperationsPerRound = 600;
// Each one widens the search, so a round that has this many uses no more timeouts.
constexpr std::size_t kMaxUnknownOutcomesPerRound = 6;

simulation::Configuration generate_configuration(Checker& checker, const Directory& root) {
  simulation::Random& random = checker.get_random();
  simulation::Configuration configuration{
      .workload = {.name_count = random.generate_between(2U, 5U),
                   .max_directory_count = random.generate_between(3U, 7U),
                   .max_entry_count = random.generate_between(8U, 20U),
                   .unprivileged_probability = random.choose_value({0.0, 0.0, 0.2}),
                   .short_timeout_probability = random.choose_value({0.0, 0.1, 0.5}),
                   .large_content_probability = 0.05,
                   .root_id = root.get_id(),
                   .root_path = root.get_path()}};
  configuration.cluster_map.mutable_parameters()->set_object_number_bits(
      checker.get_context().object_number_bits);
  return configuration;
}

struct ConflictRound {
  ConflictRound(Checker& owner, std::unique_ptr<Round> started)
      : checker(owner),
        round(std::move(started)),
        workload(checker.get_random(), generate_configuration(checker, round->get_directory())) {}

  Checker& checker;
  std::unique_ptr<Round> round;
  simulation::Workload workload;
  std::size_t worker_count = 0;
};

// An expired lock fences every call of its client. A history therefore explains its errors only if
// no other one uses its clients meanwhile.
class CheckerPool {
 public:
  explicit CheckerPool(Checker& parent) : parent_(parent) {}

  Task<Checker*> acquire_checker() {
    if (idle_checkers_.empty()) {
      Checker checker = co_await parent_.create_isolated_checker(parent_.generate_name("clients"));
      co_return &checkers_.emplace_back(std::move(checker));
    }
    Checker* checker = idle_checkers_.back();
    idle_checkers_.pop_back();
    co_return checker;
  }
  void release_checker(Checker& checker) { idle_checkers_.push_back(&checker); }

 private:
  Checker& parent_;
  std::deque<Checker> checkers_;
  std::vector<Checker*> idle_checkers_;
};

// A round does not wait for the calls that a fault blocks: the other workers go on to the next one,
// and the last worker to leave a round finishes it.
class RoundSequence {
 public:
  explicit RoundSequence(Checker& checker) : checker_(checker) {}

  Task<void> run_worker(std::size_t client_index) {
    while (checker_.is_running()) {
      const std::shared_ptr<ConflictRound> current = co_await get_current_round();
      ++current->worker_count;
      co_await run_scenarios(*current, client_index);
      if (current_ == current) current_.reset();
      if (--current->worker_count > 0) continue;
      co_await current->round->finish();
      pool_.release_checker(current->checker);
    }
  }

 private:
  Task<std::shared_ptr<ConflictRound>> get_current_round() {
    while (!current_ && is_starting_) co_await runtime::sleep_for(checker_.get_loop(), 1ms);
    if (current_) co_return current_;
    is_starting_ = true;
    co_await checker_.wait_think_time();
    Checker& checker = *co_await pool_.acquire_checker();
    current_ = std::make_shared<ConflictRound>(checker, co_await Round::start(checker));
    is_starting_ = false;
    co_return current_;
  }

  Task<void> run_scenarios(ConflictRound& current, std::size_t client_index) {
    Round& round = *current.round;
    while (checker_.is_running() && round.get_operation_count() < kOperationsPerRound) {
      if (round.get_unknown_outcome_count() >= kMaxUnknownOutcomesPerRound) {
        current.workload.disable_timeouts();
      }
      co_await current.workload.run_scenario({checker_.get_loop(), round.get_client(client_index)});
    }
  }

  Checker& checker_;
  CheckerPool pool_{checker_};
  std::shared_ptr<ConflictRound> current_;
  bool is_starting_ = false;
};

Task<void> run_sequence(Checker& checker) {
  RoundSequence rounds(checker);
  co_await checker.run_workers([&](std::size_t index) { return rounds.run_worker(index); });
}

}  // namespace

Task<void> check_linearizability(Checker& checker) {
  std::vector<Task<void>> sequences;
  sequences.reserve(kSequenceCount);
  for (std::size_t index = 0; index < kSequenceCount; ++index)
    sequences.push_back(run_sequence(checker));
  return runtime::when_all(checker.get_loop(), std::move(sequences));
}

}  // namespace tetherfs::black_box::library
