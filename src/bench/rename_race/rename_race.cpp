#include "bench/rename_race/rename_race.h"

#include <cerrno>
#include <random>
#include <utility>
#include <vector>

#include "bench/checks.h"
#include "bench/measurement.h"
#include "bench/rename_race/race_tree.h"
#include "bench/rename_race/ring_scheduler.h"
#include "bench/rename_race/starvation_detector.h"

namespace tetherfs::bench {
namespace {

constexpr std::string_view kLeafMove = "move_leaf";
constexpr std::string_view kHotParentMove = "move_hot_parent";
constexpr std::string_view kCycleRefusal = "refused_einval";
constexpr std::string_view kMissingSource = "refused_enoent";

// What the clients share, across threads.
struct Race {
  explicit Race(const WorkloadOptions& workload_options)
      : options(workload_options),
        tree(options.client_count, options.file_count),
        scheduler(options.derive_seed({})),
        leaf_positions(options.client_count),
        starvation(options.client_count) {}

  WorkloadOptions options;
  RaceTree tree;
  RingScheduler scheduler;
  // Each client writes its own element, which is empty while the outcome of its move is unknown.
  std::vector<std::optional<Position>> leaf_positions;
  StarvationDetector starvation;
};

MoveOutcome get_outcome(const Answer<void>& answer) {
  if (answer) return MoveOutcome::kMoved;
  if (answer.error().error_number == EINVAL) return MoveOutcome::kCycleRefused;
  if (answer.error().error_number == ENOENT) return MoveOutcome::kSourceMissing;
  return MoveOutcome::kUnknown;
}

class RaceClient final : public WorkloadClient {
 public:
  RaceClient(Race& race, ClientContext& context)
      : race_(race),
        context_(context),
        leaf_(RaceTree::get_leaf(context.index)),
        leaf_position_(race.leaf_positions[context.index]),
        random_(race.options.derive_seed({context.index})) {
    leaf_position_ = RaceTree::get_initial_position(leaf_);
  }

  // Connects to the leader of each hot parent, so that no rename includes a TLS handshake.
  Task<void> prepare() override {
    for (std::size_t index = 0; index < kHotParentCount; ++index) {
      const Location location{&race_.tree.get_hot_parent(index), "absent"};
      expect_not_found(location, co_await context_.backend->get_status(location));
    }
  }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    outcome_ = MoveOutcome::kMoved;
    if (const std::optional<Move> move = race_.scheduler.start_move()) {
      return {.name = kHotParentMove,
              .task = move_hot_parent(*move),
              .is_mutation = true,
              .rename = get_traits(move->member, move->source, move->target)};
    }
    const Position source = *std::exchange(leaf_position_, std::nullopt);
    const Position target{
        .parent = (source.parent + 1 + random_() % (kHotParentCount - 1)) % kHotParentCount,
        .serial = source.serial + 1};
    return {.name = kLeafMove,
            .task = move_leaf(source, target),
            .is_mutation = true,
            .rename = get_traits(leaf_, source, target)};
  }

  void classify_operation(Operation& operation) const override {
    if (outcome_ == MoveOutcome::kMoved) return;
    operation.name = outcome_ == MoveOutcome::kCycleRefused ? kCycleRefusal : kMissingSource;
    operation.rename.reset();
  }

 private:
  // RingScheduler::check_histories decides later whether the outcome was right.
  Task<void> move_hot_parent(Move move) {
    const Answer<void> answer = co_await rename_directory(move.member, move.source, move.target);
    outcome_ = move.outcome = get_outcome(answer);
    race_.scheduler.finish_move(move);
    if (outcome_ == MoveOutcome::kUnknown) {
      expect_success(race_.tree.get_location(move.member, move.source), answer);
    }
  }

  Task<void> move_leaf(Position source, Position target) {
    const Answer<void> answer = co_await rename_directory(leaf_, source, target);
    expect_success(race_.tree.get_location(leaf_, source), answer);
    leaf_position_ = target;
  }

  Task<Answer<void>> rename_directory(std::size_t movable, Position source, Position target) {
    const Location source_location = race_.tree.get_location(movable, source);
    const Location target_location = race_.tree.get_location(movable, target);
    const auto start = race_.starvation.start_rename(context_.loop.get_monotonic_time());
    Answer<void> answer = co_await context_.backend->rename(source_location, target_location);
    race_.starvation.finish_rename(start, context_.loop.get_monotonic_time());
    co_return answer;
  }

  [[nodiscard]] RenameTraits get_traits(std::size_t movable, const Position& source,
                                        const Position& target) const {
    const RaceTree& tree = race_.tree;
    return {.is_cross_directory = source.parent != target.parent,
            .is_cross_partition =
                spans_partitions({tree.get_id(movable), tree.get_hot_parent(source.parent).id,
                                  tree.get_hot_parent(target.parent).id}),
            .moves_directory = true};
  }

  Race& race_;
  ClientContext& context_;
  std::size_t leaf_;
  std::optional<Position>& leaf_position_;
  std::mt19937_64 random_;
  MoveOutcome outcome_ = MoveOutcome::kMoved;  // Of the last operation.
};

class RenameRaceWorkload final : public Workload {
 public:
  explicit RenameRaceWorkload(const WorkloadOptions& options) : race_(options) {}

  void preload(ClientPool& pool, const Directory& root) override { race_.tree.preload(pool, root); }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    return std::make_unique<RaceClient>(race_, context);
  }

  void verify(Measurement& measurement) override {
    add_figures(measurement);
    for (std::string& description : race_.scheduler.check_histories()) {
      measurement.add_violation(std::move(description));
    }
    if (auto description = race_.starvation.describe_violation()) {
      measurement.add_violation(std::move(*description));
    }
    if (!race_.starvation.has_enough_answers()) {
      measurement.add_warning("too few renames finished to detect starvation: raise --seconds");
    }
    std::vector<std::optional<Position>> positions;
    positions.reserve(RaceTree::get_leaf(race_.leaf_positions.size()));
    for (std::size_t member = 0; member < kFirstAnchor; ++member) {
      positions.push_back(race_.scheduler.get_position(member));
    }
    positions.insert(positions.end(), race_.leaf_positions.begin(), race_.leaf_positions.end());
    race_.tree.verify(measurement, positions);
  }

 private:
  void add_figures(Measurement& measurement) const {
    measurement.add_figure("renames_succeeded",
                           measurement.get_operation_count(kLeafMove) +
                               measurement.get_operation_count(kHotParentMove));
    measurement.add_figure("renames_einval", measurement.get_operation_count(kCycleRefusal));
    measurement.add_figure("renames_enoent", measurement.get_operation_count(kMissingSource));
    measurement.add_figure("renames_starved", race_.starvation.get_starved_count());
    measurement.add_figure("hot_parent_moves", measurement.get_operation_count(kHotParentMove));
    measurement.add_figure("opposing_pairs", race_.scheduler.get_pair_count());
    measurement.add_figure("longer_rings", race_.scheduler.get_longer_ring_count());
    const ClusterUsage usage = measurement.sample_usage();
    for (const char* name : {"transaction_restarts", "lock_waits"}) {
      measurement.add_figure(name, usage.get_counter(name));
    }
  }

  Race race_;
};

}  // namespace

std::unique_ptr<Workload> create_rename_race_workload(const WorkloadOptions& options) {
  return std::make_unique<RenameRaceWorkload>(options);
}

}  // namespace tetherfs::bench
