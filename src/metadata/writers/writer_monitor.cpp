#include "metadata/writers/writer_monitor.h"

#include <functional>
#include <vector>

#include <spdlog/spdlog.h>

#include "base/escape.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/leases/pending_change.h"
#include "metadata/writers/writer_updates.h"
#include "rpc/client_address.h"

namespace tetherfs::metadata {
namespace {

using Barrier = proto::WriterBarrier;

// A barrier that is not continued for this long begins again. So does one that finds no free entry.
constexpr Tick kBarrierLifetime = to_ticks(std::chrono::seconds(10));
constexpr std::size_t kMaxBarrierCount = 65536;
// For the first barrier of a truncation to zero. It doubles with each repetition, so that slow
// holders cannot starve the truncation.
constexpr runtime::Duration kMaxFenceBarrierDuration = std::chrono::milliseconds(100);

bool has_other_fence(const WriterTable& writers, const Object& file, std::uint64_t own_session) {
  bool is_found = false;
  writers.visit_fences(file, [&](std::uint64_t session, const auto& /*fence*/) {
    is_found = session != own_session;
    return !is_found;
  });
  return is_found;
}

bool has_asynchronous_unmap(const WriterTable& writers, const Object& file,
                            const Barrier& barrier) {
  bool is_found = false;
  writers.visit_registrations(file, [&](std::uint64_t session, const auto& record) {
    is_found = session != barrier.skipped_session() && record.host().has_asynchronous_unmap();
    return !is_found;
  });
  return is_found;
}

std::vector<std::uint64_t> list_sessions(const WriterTable& writers, const Object& file) {
  std::vector<std::uint64_t> sessions;
  writers.visit_registrations(file, [&](std::uint64_t session, const auto& /*record*/) {
    sessions.push_back(session);
    return true;
  });
  return sessions;
}

}  // namespace

WriterMonitor::WriterMonitor(LeaderTerm& term)
    : term_(term),
      rounds_(term.shard.loop, term.get_term(),
              std::bind_front(&WriterMonitor::send_callback, this)) {}

Task<void> WriterMonitor::advance_ticks() {
  while (true) {
    co_await runtime::sleep_for(term_.shard.loop, kTickInterval);
    activity_.advance_tick();
    const Tick min_use_tick = activity_.get_tick() - kBarrierLifetime;
    rounds_.expire_rounds(min_use_tick);
    absl::erase_if(starts_,
                   [&](const auto& entry) { return entry.second.use_tick < min_use_tick; });
  }
}

void WriterMonitor::record_mutation(const proto::Request& request) {
  const proto::Mutation& mutation = request.mutation();
  for (const std::uint64_t session :
       {mutation.create().writer().session(), mutation.set_attributes().writer().session(),
        mutation.write().writer().session(), mutation.write().fence().session(),
        mutation.set_attributes().fence().session(), mutation.set_xattr().fence().session()}) {
    if (session != 0) activity_.record_message(session, rpc::get_client_address(request));
  }
}

proto::SessionStatus WriterMonitor::get_status(std::uint64_t session) const {
  return rounds_.has_callback(session) && !is_planted(PlantedBug::kConfirmationPassesCallback)
             ? proto::NEEDS_POLL
             : proto::CONFIRMED;
}

void WriterMonitor::send_callback(std::uint64_t session, proto::WriterCallback callback) const {
  const rpc::ClientAddress address = activity_.get_address(session);
  if (address.connection == rpc::ConnectionId{}) return;
  proto::SessionNotification notification;
  notification.set_partition(to_underlying(term_.state.partition));
  *notification.add_callbacks() = std::move(callback);
  term_.shard.notification_sender.send_notification(address, notification.SerializeAsString());
}

Task<Result<proto::PollWriterCallbacksReply>> WriterMonitor::handle_poll(
    const proto::Request& request) {
  if (!term_.is_active()) co_return Error::kNotLeader;
  const proto::PollWriterCallbacksRequest& poll = request.poll_writer_callbacks();
  activity_.record_progress(poll.session(), poll.progress(), rpc::get_client_address(request));
  auto reply = co_await rounds_.handle_poll(poll);
  if (poll.skips_wait()) {
    const auto status = co_await term_.wait_for_read_barrier();
    if (!status) co_return status.error();
  }
  if (!term_.is_active()) co_return Error::kNotLeader;
  // An outage may have begun at any time while the poll was held.
  activity_.record_message(poll.session());
  co_return reply;
}

Task<Result<void>> WriterMonitor::handle_flush(const proto::FlushWritersRequest& request) {
  if (const auto status = co_await term_.wait_for_read_barrier(); !status) co_return status;
  if (request.barrier().purpose() == Barrier::OPEN && is_planted(PlantedBug::kNoOpenBarrier)) {
    co_return {};
  }
  co_return co_await flush_file(ObjectId{request.file()}, request.barrier());
}

Task<Result<void>> WriterMonitor::flush_any_file(ObjectId id, Barrier barrier,
                                                 runtime::MonotonicTime deadline) {
  if (!term_.is_active()) co_return Error::kNotLeader;
  if (term_.state.is_local(id)) co_return co_await flush_file(id, std::move(barrier));
  proto::Request request = make_request(get_partition(id));
  request.mutable_flush_writers()->set_file(to_underlying(id));
  *request.mutable_flush_writers()->mutable_barrier() = std::move(barrier);
  const auto response = co_await term_.shard.caller.call(std::move(request), deadline);
  if (!response) co_return response.error();
  co_return {};
}

Task<Result<void>> WriterMonitor::flush_file(ObjectId id, Barrier barrier,
                                             runtime::MonotonicTime deadline) {
  runtime::EventLoop& loop = term_.shard.loop;
  deadline = std::min(deadline, loop.get_monotonic_time() + kMaxBarrierWait);
  const BarrierId barrier_id{barrier.client(), barrier.sequence(), id, false};
  std::optional<BarrierStart> start;
  while (term_.is_active()) {
    const auto file = term_.state.objects.find(id);
    if (!file || !term_.state.writers.needs_barrier(*file)) co_return {};
    if (!start) start = find_start(barrier_id);
    CallbackRounds::Round* round = advance_rounds(*file, barrier, *start);
    if (round == nullptr) co_return check_file(*file, barrier);
    if (barrier.purpose() == Barrier::PUBLICATION && has_timed_out_session(*round))
      co_return file->has_lost_write ? Error::kWriteLost : Error::kFileAbandoned;
    if (barrier.purpose() == Barrier::OPEN || barrier.purpose() == Barrier::TRUNCATION)
      handle_timeouts(*file, *round, OnTimeout::kRevoke);
    store_start(barrier_id, *start);
    if (loop.get_monotonic_time() >= deadline) co_return Error::kOverloaded;
    co_await round->changed.wait(deadline);
  }
  co_return Error::kNotLeader;
}

// An acknowledgement shows only that its holder was connected when it was sent. An outage may since
// have blocked a new change, so a barrier that has taken long is repeated.
Task<Result<void>> WriterMonitor::flush_before_truncation(ObjectId id, Barrier barrier,
                                                          std::uint64_t truncating_session) {
  runtime::EventLoop& loop = term_.shard.loop;
  const runtime::MonotonicTime deadline = loop.get_monotonic_time() + kMaxBarrierWait;
  const BarrierId fence_barrier_id{barrier.client(), barrier.sequence(), id, true};
  for (int repetition_count = 0; term_.is_active();) {
    auto file = term_.state.objects.find(id);
    if (!file) co_return {};
    BarrierStart start = find_start(fence_barrier_id);
    start.repetition_count = std::max(start.repetition_count, repetition_count);
    store_start(fence_barrier_id, start);
    // The changes that the holders finish may enter their buffers, so the other barrier follows.
    auto status = co_await await_fence_holders(id, truncating_session, start, deadline);
    if (status) status = co_await flush_file(id, barrier, deadline);
    if (!status) co_return status;
    if (!term_.is_active()) break;
    starts_.erase(fence_barrier_id);
    file = term_.state.objects.find(id);
    if (!file || !has_other_fence(term_.state.writers, *file, truncating_session) ||
        loop.get_monotonic_time() - start.time <=
            kMaxFenceBarrierDuration * (std::int64_t{1} << start.repetition_count)) {
      co_return {};
    }
    hit_probe<"metadata.fence_barrier_repeated">();
    starts_.erase({barrier.client(), barrier.sequence(), id, false});
    repetition_count = start.repetition_count + 1;
  }
  co_return Error::kNotLeader;
}

Task<Result<void>> WriterMonitor::await_fence_holders(ObjectId id, std::uint64_t truncating_session,
                                                      BarrierStart start,
                                                      runtime::MonotonicTime deadline) {
  while (term_.is_active()) {
    const auto file = term_.state.objects.find(id);
    if (!file || is_planted(PlantedBug::kNoFenceCallback)) co_return {};
    CallbackRounds::Round* round = advance_fence_round(*file, truncating_session, start);
    if (round == nullptr) co_return {};
    handle_timeouts(*file, *round, OnTimeout::kRevokeFence);
    if (term_.shard.loop.get_monotonic_time() >= deadline) co_return Error::kOverloaded;
    co_await round->changed.wait(deadline);
  }
  co_return Error::kNotLeader;
}

Task<Result<void>> WriterMonitor::revoke_exclusive_writer(ObjectId id) {
  const auto file = term_.state.objects.find(id);
  if (!file) co_return {};
  proto::RevokeWritersCommand revocation;
  revocation.set_file(to_underlying(id));
  term_.state.writers.visit_registrations(*file, [&](std::uint64_t session, const auto& record) {
    auto& writer = *revocation.add_writers();
    writer.set_session(session);
    writer.set_registration(record.registration());
    return true;
  });
  spdlog::warn("revoking the writer of file {}, which is from release 0.2.0", to_underlying(id));
  co_return co_await propose_revocation(std::move(revocation));
}

WriterMonitor::BarrierStart WriterMonitor::find_start(const BarrierId& id) const {
  if (const auto start = starts_.find(id); start != starts_.end()) return start->second;
  return {.index = term_.get_applied_index(),
          .round_number = rounds_.get_last_number(),
          .time = term_.shard.loop.get_monotonic_time()};
}

void WriterMonitor::store_start(const BarrierId& id, BarrierStart start) {
  start.use_tick = activity_.get_tick();
  if (starts_.size() < kMaxBarrierCount || starts_.contains(id)) starts_[id] = start;
}

CallbackRounds::Round* WriterMonitor::advance_rounds(const Object& file, const Barrier& barrier,
                                                     const BarrierStart& start) {
  const WriterTable& writers = term_.state.writers;
  if (!writers.has_registration_since(file, start.index, barrier.skipped_session())) return nullptr;
  const bool is_reader = barrier.purpose() == Barrier::UNMAPPED_PAGES;
  const bool includes_pages = is_reader ? has_asynchronous_unmap(writers, file, barrier)
                                        : barrier.purpose() != Barrier::TRUNCATION;
  // A round that a silent or stalled writer kept running would hide the later writes of the others.
  absl::btree_set<std::uint64_t> stalled_sessions;
  const auto is_skipped = [&](std::uint64_t session) {
    return is_reader && (activity_.is_silent(session) || stalled_sessions.contains(session));
  };
  for (CallbackRounds::Key key{
           .file = file.id, .includes_pages = includes_pages, .is_for_readers = is_reader};
       ; ++key.stalled_round_count) {
    CallbackRounds::Round& round = rounds_.use_round(key, activity_.get_tick());
    if (is_reader) {
      for (const auto sessions = round.remaining_sessions; const std::uint64_t session : sessions) {
        if (is_skipped(session)) rounds_.skip_session(round, session);
      }
    }
    if (round.finished_number >
        (is_planted(PlantedBug::kEarlierCallbackEndsBarrier) ? 0 : start.round_number)) {
      return nullptr;
    }
    if (!round.is_running()) {
      std::vector<std::uint64_t> sessions = list_sessions(writers, file);
      std::erase_if(sessions, is_skipped);
      rounds_.start_round(key, sessions, activity_.get_tick());
      term_.shard.counters.writer_callbacks += sessions.size();
    }
    const auto is_stalled = [&](std::uint64_t session) {
      return activity_.is_stalled(session, round.start_tick);
    };
    if (!is_reader || !std::ranges::all_of(round.remaining_sessions, is_stalled)) return &round;
    if (round.number > start.round_number) return nullptr;
    stalled_sessions.insert(round.remaining_sessions.begin(), round.remaining_sessions.end());
  }
}

CallbackRounds::Round* WriterMonitor::advance_fence_round(const Object& file,
                                                          std::uint64_t truncating_session,
                                                          const BarrierStart& start) {
  std::vector<std::uint64_t> sessions;
  bool has_earlier_fence = false;
  term_.state.writers.visit_fences(file, [&](std::uint64_t session, const auto& fence) {
    if (session == truncating_session) return true;
    sessions.push_back(session);
    has_earlier_fence |= fence.index() <= start.index;
    return true;
  });
  if (!has_earlier_fence) return nullptr;
  const CallbackRounds::Key key{.file = file.id, .truncating_session = truncating_session};
  CallbackRounds::Round& round = rounds_.use_round(key, activity_.get_tick());
  if (!round.is_running()) {
    if (round.finished_number > start.round_number) return nullptr;
    hit_probe<"metadata.fence_holder_called_back">();
    rounds_.start_round(key, sessions, activity_.get_tick());
    term_.shard.counters.writer_callbacks += sessions.size();
  }
  return &round;
}

bool WriterMonitor::check_timeouts(std::uint64_t session, const CallbackRounds::Round& round) {
  return activity_.record_conflict(session) || activity_.is_stalled(session, round.start_tick);
}

bool WriterMonitor::has_timed_out_session(const CallbackRounds::Round& round) {
  return std::ranges::any_of(round.remaining_sessions,
                             [&](std::uint64_t session) { return check_timeouts(session, round); });
}

void WriterMonitor::handle_timeouts(const Object& file, CallbackRounds::Round& round,
                                    OnTimeout action) {
  const Tick tick = activity_.get_tick();
  if (std::exchange(round.timeout_check_tick, tick) == tick) return;
  std::vector<std::uint64_t> sessions;
  for (const std::uint64_t session : round.remaining_sessions) {
    if (check_timeouts(session, round)) sessions.push_back(session);
  }
  start_revocation(file, sessions, action);
}

void WriterMonitor::start_revocation(const Object& file, std::span<const std::uint64_t> sessions,
                                     OnTimeout action) {
  if (revoking_files_.contains(file.id)) return;
  proto::RevokeWritersCommand revocation;
  revocation.set_file(to_underlying(file.id));
  revocation.set_revokes_fences(action == OnTimeout::kRevokeFence);
  const WriterTable& writers = term_.state.writers;
  for (const std::uint64_t session : sessions) {
    const auto registration = writers.find_registration(file, session);
    const auto record =
        revocation.revokes_fences() ? writers.find_fence(file, session) : registration;
    if (!record) continue;
    auto& writer = *revocation.add_writers();
    writer.set_session(session);
    writer.set_registration(record->registration());
    spdlog::warn("revoking the writer of file {} {}: {}", to_underlying(file.id),
                 registration
                     ? fmt::format("on host \"{}\"", escape_name(registration->host().name()))
                     : "that holds no bytes",
                 activity_.is_silent(session) ? "it has been silent for 10 s"
                                              : "its callback makes no progress");
  }
  if (revocation.writers().empty()) return;
  revoking_files_.insert(file.id);
  term_.spawn(run_revocation(std::move(revocation)));
}

// After a failure, the next check of the timeouts proposes it again.
Task<void> WriterMonitor::run_revocation(proto::RevokeWritersCommand revocation) {
  if (co_await propose_revocation(revocation)) {
    term_.shard.counters.writers_revoked += revocation.writers().size();
  }
  revoking_files_.erase(ObjectId{revocation.file()});
}

Task<Result<void>> WriterMonitor::propose_revocation(proto::RevokeWritersCommand revocation) {
  PendingChange change(term_.leases);
  change.begin_recall(
      [&] { return LeaseItems{LeaseItem{ObjectId{revocation.file()}, LeaseItem::kAttributes}}; });
  if (const auto status = co_await change.wait_until_ready(); !status) co_return status;
  proto::PartitionCommand command;
  *command.mutable_revoke_writers() = std::move(revocation);
  const auto applied = co_await term_.propose(command);
  if (!applied) co_return applied.error();
  if (!std::any_cast<bool>(*applied)) co_return Error::kOverloaded;
  co_return {};
}

Result<void> WriterMonitor::check_file(const Object& file, const Barrier& barrier) const {
  if (barrier.purpose() != Barrier::PUBLICATION) return {};
  if (file.has_lost_write) return Error::kWriteLost;
  if (file.abandoned_count != 0) return Error::kFileAbandoned;
  if (is_superseded_writer(term_.state, file, barrier.host().publisher_session()))
    return Error::kWriteLost;
  // Data of feature version 4 may list writers that have never stored their bytes.
  if (!barrier.ignores_reports() && !file.pending_writers.empty()) return Error::kWritesPending;
  return {};
}

}  // namespace tetherfs::metadata
