#include "simulation/snapshots/snapshot_workload.h"

#include <algorithm>
#include <chrono>

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "client/snapshots/snapshot_requests.h"
#include "simulation/snapshots/diff_check.h"
#include "verify/fsck.h"

namespace tetherfs::simulation {

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSnapshotCount = 5;
constexpr std::size_t kMaxTaskCount = 3;
constexpr int kSequenceCount = 2;
constexpr const char* kProjectName = "sequences";

}  // namespace

SnapshotWorkload::SnapshotWorkload(Testbed& testbed)
    : testbed_(testbed),
      pool_(process_.get_loop(), process_.get_network(),
            {.file_system_id = initial_map_.parameters().file_system_id()}),
      router_(process_.get_loop(), pool_, std::make_shared<proto::ClusterMap>(initial_map_)) {}

void SnapshotWorkload::prepare_trees() {
  const std::optional<ObjectId> parent = testbed_.applications.get_directory();
  // With few object numbers, any creation may fail.
  if (!parent || initial_map_.parameters().object_number_bits() < kDefaultObjectNumberBits) return;
  Random& random = testbed_.random;
  const ObjectId root =
      expect_result(simulation_, "mkdir",
                    reader_.get_client().create_directory({}, *parent, kProjectName, {}))
          ->id;
  const std::uint64_t project =
      ProjectAdmin(simulation_, initial_map_, "admin-sequences")
          .apply_change(make_project_creation(root, kProjectName, random.choose_value({0, 1})));
  project_reader_.emplace(
      simulation_, "project-reader", initial_map_,
      runtime::Principal{
          .squashes_root = random.generate_bool(0.5), .projects = {project}, .root = root});
  for (int index = 0; index < kSequenceCount; ++index) {
    sequences_.emplace_back(testbed_, root, std::to_string(index));
  }
}

std::vector<SnapshotWorkload::Snapshot*> SnapshotWorkload::list_ready_snapshots() {
  std::vector<Snapshot*> snapshots;
  for (Snapshot& snapshot : snapshots_) {
    if (snapshot.record && !snapshot.is_deleted) snapshots.push_back(&snapshot);
  }
  return snapshots;
}

void SnapshotWorkload::start_change() {
  Random& random = testbed_.random;
  for (MutationSequence& sequence : sequences_) sequence.queue_mutations(20);
  std::vector<Snapshot*> snapshots = list_ready_snapshots();
  if (creations_.get_task_count() < (random.generate_bool(0.1) ? 2U : 1U))
    creations_.spawn(create_snapshot());
  if (snapshots.empty()) return;
  if (tasks_.get_task_count() < kMaxTaskCount && random.generate_bool(0.3))
    tasks_.spawn(check_snapshot(*random.choose_element(snapshots)));
  if (snapshots.size() >= kMaxSnapshotCount || random.generate_bool(0.25))
    tasks_.spawn(delete_snapshot(*random.choose_element(snapshots)));
}

Task<void> SnapshotWorkload::create_snapshot() {
  runtime::EventLoop& loop = process_.get_loop();
  co_await runtime::sleep_for(loop, testbed_.random.generate_duration({0ms, 30ms}));
  Snapshot& snapshot = snapshots_.emplace_back();
  for (const MutationSequence& sequence : sequences_) {
    snapshot.sequences.push_back({.first_index = sequence.get_acknowledged_index()});
  }
  const auto reply = co_await client::create_snapshot(
      loop, router_, fmt::format("s{}", snapshots_.size()), runtime::kNoDeadline);
  if (!reply || !reply->refusal().empty()) {
    co_return report_violation(snapshot,
                               fmt::format("its creation failed: {}",
                                           reply ? reply->refusal() : get_message(reply.error())));
  }
  for (std::size_t index = 0; index < sequences_.size(); ++index) {
    snapshot.sequences[index].last_index = sequences_[index].get_started_index();
  }
  snapshot.record = reply->catalog().snapshots(0);
  ++testbed_.counters["check.snapshots_created"];
  if (tasks_.get_task_count() <= kMaxTaskCount) tasks_.spawn(check_snapshot(snapshot));
}

Task<void> SnapshotWorkload::delete_snapshot(Snapshot& snapshot) {
  snapshot.is_deleted = true;
  const auto reply = co_await client::delete_snapshot(router_, *snapshot.record,
                                                      /*is_forced=*/false, runtime::kNoDeadline);
  check(reply && reply->refusal().empty(), "a deletion without a deadline succeeds");
}

Task<void> SnapshotWorkload::check_snapshot(Snapshot& snapshot) {
  co_await run_fsck(snapshot);
  for (std::size_t index = 0; index < sequences_.size(); ++index) {
    co_await check_listing(snapshot, *project_reader_, sequences_[index].get_root(),
                           ListingDetail::kBasic, snapshot.sequences[index].listing);
  }
  co_await check_listing(snapshot, reader_, kRootId, ListingDetail::kFull, snapshot.listing);
  if (const std::vector others = list_ready_snapshots();
      !others.empty() && testbed_.random.generate_bool(0.3)) {
    co_await check_changes(*testbed_.random.choose_element(others), snapshot);
  }
}

Task<void> SnapshotWorkload::check_changes(const Snapshot& before, const Snapshot& after) {
  const ObjectId top = sequences_.empty() || testbed_.random.generate_bool(0.5)
                           ? kRootId
                           : sequences_.front().get_root();
  client::SnapshotObjectReader objects(reader_.get_loop(),
                                       reader_.get_client().get_snapshot_reader(), std::nullopt);
  const Result<std::string> differences =
      co_await check_diff(objects, {*before.record, top}, {*after.record, top});
  if ((before.is_deleted || after.is_deleted) &&
      (differences.has_error(Error::kStale) || differences.has_error(Error::kSnapshotDamaged))) {
    co_return;
  }
  ++testbed_.counters["check.snapshot_diffs"];
  if (differences && differences->empty()) co_return;
  report_violation(after,
                   fmt::format("its diff from snapshot {}: {}", before.record->id(),
                               differences ? *differences : get_message(differences.error())));
}

Task<void> SnapshotWorkload::check_listing(const Snapshot& snapshot, ClientHost& host,
                                           ObjectId root, ListingDetail detail,
                                           std::optional<TreeListing>& expected) {
  const Result<TreeListing> listing =
      co_await walk_snapshot(host.get_client().get_snapshot_reader(), {snapshot.record->id(), root},
                             detail, testbed_.random.choose_value({1U, 3U, 1000U}));
  if (listing.has_error(Error::kStale) && snapshot.is_deleted) co_return;
  if (!listing) {
    co_return report_violation(snapshot,
                               fmt::format("its walk failed: {}", get_message(listing.error())));
  }
  ++testbed_.counters["check.snapshot_walks"];
  if (!expected) expected = *listing;
  if (*listing == *expected) co_return;
  std::vector<std::string> differences;
  std::ranges::set_symmetric_difference(*listing, *expected, std::back_inserter(differences));
  report_violation(snapshot, fmt::format("it has changed in:\n{}", fmt::join(differences, "\n")));
}

Task<void> SnapshotWorkload::run_fsck(const Snapshot& snapshot) {
  const verify::FsckOptions options{.snapshot = snapshot.record};
  while (!snapshot.is_deleted) {
    if (!co_await router_.fetch_current_map(runtime::kNoDeadline)) continue;
    const verify::FsckReport report = co_await verify::run_fsck(
        process_.get_loop(), router_, *router_.get_cluster_map(), options);
    // Nothing changes, so every object can be judged.
    if (!report.defects.empty() || report.changed_count != 0)
      co_return report_violation(snapshot, "fsck: " + verify::format_report(report));
    if (report.is_consistent()) co_return;
    co_await runtime::sleep_for(process_.get_loop(), 1s);
  }
}

void SnapshotWorkload::report_violation(const Snapshot& snapshot, const std::string& message) {
  const std::string text =
      fmt::format("snapshot {}: {}", snapshot.record ? snapshot.record->id() : 0, message);
  spdlog::error(text);
  if (!violation_) violation_ = text;
}

void SnapshotWorkload::check_results() const {
  if (violation_) throw SeedFailure(Outcome::kViolation, *violation_);
}

void SnapshotWorkload::wait_until_idle() {
  const auto is_idle = [&] {
    return violation_ || (creations_.get_task_count() == 0 && tasks_.get_task_count() == 0 &&
                          std::ranges::all_of(sequences_, &MutationSequence::is_idle));
  };
  if (!simulation_.run_until(is_idle, 120s))
    throw SeedFailure(Outcome::kNoProgress, "the calls of the snapshot workload do not finish");
  check_results();
}

void SnapshotWorkload::check_settled_snapshots() {
  wait_until_idle();
  for (MutationSequence& sequence : sequences_) sequence.remove_tree();
  if (const auto parent = testbed_.applications.get_directory(); parent && !sequences_.empty()) {
    std::ignore = expect_result(simulation_, "rmdir",
                                reader_.get_client().remove_directory({}, *parent, kProjectName));
  }
  for (std::vector snapshots = list_ready_snapshots(); !snapshots.empty();
       snapshots = list_ready_snapshots()) {
    // Orphans are freed, cells are merged and chunks are deleted.
    simulation_.run_for(3 * testbed_.configuration.get_orphan_grace());
    for (Snapshot* snapshot : snapshots) tasks_.spawn(check_snapshot(*snapshot));
    wait_until_idle();
    tasks_.spawn(delete_snapshot(*testbed_.random.choose_element(snapshots)));
    wait_until_idle();
  }
  for (const Snapshot& snapshot : snapshots_) {
    for (std::size_t index = 0; index < sequences_.size(); ++index) {
      const SequenceState& state = snapshot.sequences[index];
      if (state.listing)
        sequences_[index].check_state(*state.listing, state.first_index, state.last_index);
    }
  }
}

}  // namespace tetherfs::simulation
