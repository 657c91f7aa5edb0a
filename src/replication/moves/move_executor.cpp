#include "replication/moves/move_executor.h"

#include <cstdint>
#include <tuple>
#include <utility>

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "replication/moves/move_plan.h"

namespace tetherfs::replication {
namespace {

// A member that lacks no more chunks than this can fetch them within one pause.
constexpr std::uint64_t kMaxMissingChunks = 16;

}  // namespace

bool MoveExecutor::needs_tick() const {
  return pause_end_time_ ||
         has_unfinished_move(replica_.placement.group, replica_.node.get_log().get_membership());
}

void MoveExecutor::tick(StateMachine& state_machine) {
  report_round_count_ = 0;
  attempt_step(state_machine);
}

void MoveExecutor::complete_replacement(StateMachine& state_machine) {
  const raft::Node& node = replica_.node;
  const proto::GroupPlacement& placement = replica_.placement.group;
  const auto is_change_uncommitted = [&] {
    return node.get_log().get_membership_index() > node.get_commit_index();
  };
  if (placement.move().add_server() == 0 || placement.move().remove_server() == 0 ||
      node.get_log().get_membership().voters_size() == placement.servers_size() ||
      is_change_uncommitted()) {
    return;
  }
  const bool has_chunks = state_machine.get_chunk_status().has_value();
  if (has_chunks) {
    const bool awaits_reports = node.get_confirmed_read_round() < node.get_sent_read_round();
    if (awaits_reports || report_round_count_ == kMaxReportRoundsBetweenTicks) return;
    ++report_round_count_;
  }
  attempt_step(state_machine);
  if (has_chunks || is_change_uncommitted()) replica_.shard.schedule_output(replica_.group);
}

void MoveExecutor::attempt_step(StateMachine& state_machine) {
  const proto::Membership& current = replica_.node.get_log().get_membership();
  if (!has_unfinished_move(replica_.placement.group, current)) return resume_writes(state_machine);
  const bool has_chunks = state_machine.get_chunk_status().has_value();
  // The members report their chunks in the heartbeat responses of that round.
  if (has_chunks) std::ignore = replica_.node.request_read_round();

  const std::optional<proto::Membership> next =
      plan_next_membership(replica_.placement.group, current, replica_.shard.server,
                           [&](ServerId member) { return is_ready(state_machine, member); });
  if (!next) return resume_writes(state_machine);
  if (has_chunks && !are_chunks_replicated(state_machine, *next)) {
    return pause_writes(state_machine);
  }
  if (!replica_.node.propose_membership(*next)) return;
  resume_writes(state_machine);
  ++replica_.shard.counters.membership_changes;
  spdlog::debug("group {} changes to voters [{}] and learners [{}]", to_underlying(replica_.group),
                fmt::join(next->voters(), ", "), fmt::join(next->learners(), ", "));
}

raft::ChunkStatus MoveExecutor::get_chunk_status(const StateMachine& state_machine,
                                                 ServerId member) const {
  const raft::Progress* progress = replica_.node.find_progress(member);
  return progress != nullptr ? progress->chunks
                             : state_machine.get_chunk_status().value_or(raft::ChunkStatus{});
}

bool MoveExecutor::is_ready(const StateMachine& state_machine, ServerId member) const {
  const raft::Node& node = replica_.node;
  const raft::Progress* progress = node.find_progress(member);
  return node.is_in_sync(member) &&
         (progress == nullptr || progress->match_index >= node.get_log().get_membership_index()) &&
         get_chunk_status(state_machine, member).missing_count <= kMaxMissingChunks;
}

// A chunk that is logged after `next` is listed only if it was distributed under `next`.
bool MoveExecutor::are_chunks_replicated(const StateMachine& state_machine,
                                         const proto::Membership& next) const {
  const raft::Log& log = replica_.node.get_log();
  if (absl::c_equal(next.voters(), log.get_membership().voters())) return true;
  const auto is_complete = [&](ServerId member) {
    return get_chunk_status(state_machine, member).complete_index >= log.get_last_index();
  };
  return raft::has_majority(next, is_complete) &&
         absl::c_all_of(next.voters(), [&](std::uint32_t voter) {
           return raft::is_voter(log.get_membership(), ServerId{voter}) ||
                  is_complete(ServerId{voter});
         });
}

// A pause that times out is followed by an equally long period of writes.
void MoveExecutor::pause_writes(StateMachine& state_machine) {
  const runtime::MonotonicTime now = replica_.shard.loop.get_monotonic_time();
  const runtime::Duration max_pause = replica_.shard.options.max_write_pause;
  if (!pause_end_time_ && now >= next_pause_time_) {
    hit_probe<"replication.writes_paused_for_move">();
    pause_end_time_ = now + max_pause;
    state_machine.set_writes_paused(true);
  } else if (pause_end_time_ && now >= *pause_end_time_) {
    hit_probe<"replication.write_pause_timed_out">();
    next_pause_time_ = now + max_pause;
    resume_writes(state_machine);
  }
}

void MoveExecutor::resume_writes(StateMachine& state_machine) {
  if (std::exchange(pause_end_time_, std::nullopt)) state_machine.set_writes_paused(false);
}

}  // namespace tetherfs::replication
