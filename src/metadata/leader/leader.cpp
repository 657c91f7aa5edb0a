#include "metadata/leader/leader.h"

#include <chrono>
#include <functional>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "base/probe.h"
#include "metadata/leader/extent_compaction.h"
#include "metadata/leader/linearizable_read.h"
#include "metadata/leader/session_expiry.h"
#include "metadata/leader/space_reclamation.h"
#include "metadata/leader/transactions/staging.h"
#include "metadata/operations/queries.h"
#include "metadata/sealing/entry_check.h"
#include "metadata/sessions/session_confirmation.h"
#include "metadata/trash/trash_requests.h"
#include "metadata/writers/report_indexer.h"
#include "metadata/writers/subtree_reads.h"
#include "metadata/writers/writer_administration.h"
#include "protocol/extent.h"
#include "protocol/features.h"
#include "protocol/repairs.h"
#include "protocol/request_cost.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kInitializeRetryDelay = std::chrono::milliseconds(10);
constexpr int kChunkRetentionsPerGracePeriod = 10;
constexpr runtime::Duration kMaxReadAttemptDuration = std::chrono::hours(1);

template <typename Reply>
Result<void> store_reply(Result<Reply> reply, Reply& body) {
  if (!reply) return reply.error();
  body = std::move(*reply);
  return {};
}

template <typename Reply>
Task<Result<void>> store_reply(Task<Result<Reply>> task, Reply& body) {
  co_return store_reply(co_await task, body);
}

Task<Result<void>> run_lock_test(FileLockMonitor& monitor,
                                 const proto::TestFileLockRequest& request, Task<Result<void>> read,
                                 proto::Response& response) {
  proto::TestFileLockReply verdict;
  if (request.waits()) verdict = co_await monitor.wait_for_release(request);
  if (const auto expired = co_await monitor.expire_conflicts(request); !expired) co_return expired;
  if (const auto status = co_await read; !status) co_return status;
  verdict.set_is_unlock_announced(monitor.is_unlock_announced(request));
  response.mutable_query()->mutable_test_file_lock()->MergeFrom(verdict);
  co_return {};
}

Task<Result<void>> return_status(Result<void> status) { co_return status; }

}  // namespace

Leader::Leader(ShardContext& shard, replication::Replica& replica, const PartitionState& state,
               Term term)
    : term_(shard, replica, state, term),
      attempts_(term_),
      participant_(term_),
      orphan_collector_(term_, std::bind_front(&Leader::handle_mutation, this)),
      file_lock_monitor_(term_),
      writer_monitor_(term_),
      subtree_barriers_(term_, writer_monitor_),
      placement_(term_),
      retagger_(term_, std::bind_front(&Leader::handle_mutation, this)),
      usage_reporter_(term_, retagger_, trash_collector_) {}

void Leader::start() {
  term_.spawn(initialize_partition());
  term_.spawn(expire_sessions_periodically(term_));
  term_.spawn(reclaim_space_periodically(term_));
  term_.spawn(compact_extents_periodically(term_));
  term_.spawn(index_reports(term_));
  file_lock_monitor_.start();
  writer_monitor_.start();
  attempts_.start();
  recover_staged_attempts(term_, attempts_);
  participant_.watch_intents();
  orphan_collector_.start();
  retagger_.watch_queue();
  usage_reporter_.start();
  trash_collector_.start();
  snapshots_.watch_deleted_epochs();
}

void Leader::stop() {
  term_.end();
  file_lock_monitor_.stop();
  writer_monitor_.stop();
  subtree_barriers_.stop();
  snapshots_.stop();
}

Task<void> Leader::initialize_partition() {
  proto::PartitionCommand command;
  command.mutable_initialize()->set_format_version(kPartitionFormatVersion);
  // A lost version of the map may have had a partition with this number.
  command.mutable_initialize()->set_recovery_epoch(term_.shard.cluster_map.recovery_epoch());
  while (!term_.state.is_initialized() && !co_await term_.propose(command)) {
    co_await runtime::sleep_for(term_.shard.loop, kInitializeRetryDelay);
  }
}

void Leader::on_command_applied(const AppliedCommand& applied) {
  for (const AttemptId attempt : applied.resolved_attempts)
    term_.resolution_queue.on_resolved(attempt);
  for (const Lock& lock : applied.released_locks) term_.wait_queue.notify_released(lock);
  for (const ObjectId file : applied.unlocked_files) file_lock_monitor_.notify_changed(file);
  for (const auto& ended : applied.ended_registrations)
    writer_monitor_.on_registration_ended(ended);
  participant_.watch_intents();
  retagger_.watch_queue();
  snapshots_.watch_deleted_epochs();
}

Task<Result<void>> Leader::handle_request(const proto::Request& request,
                                          proto::Response& response) {
  if (!term_.state.is_initialized()) return return_status(Error::kUnavailable);
  placement_.count_request();
  if (request.sender_time() != 0) {
    term_.skip_policy.observe_remote_time(protocol::decode_time(request.sender_time()),
                                          term_.shard.clock.get_wall_time());
  }
  for (const proto::LeaseRequest& lease : request.leases()) {
    if (GroupId{lease.partition()} != term_.state.partition) continue;
    return handle_with_lease(lease, request, response);
  }
  return dispatch_request(request, response);
}

Task<Result<void>> Leader::handle_with_lease(const proto::LeaseRequest& lease,
                                             const proto::Request& request,
                                             proto::Response& response) {
  const runtime::MonotonicTime arrival_time = term_.shard.loop.get_monotonic_time();
  term_.leases.apply_request(lease);
  Result<void> status;
  if (request.has_update_lease()) {
    Counters& counters = term_.shard.counters;
    ++(lease.is_relay()       ? counters.relay_updates
       : lease.renews_lease() ? counters.lease_renewals
                              : counters.recall_acknowledgements);
    // The barrier ensures a recent proof of leadership, from which the lease counts.
    if (lease.renews_lease()) status = co_await term_.wait_for_read_barrier();
  } else {
    status = co_await dispatch_request(request, response);
  }
  // Grants cover the values in a query's reply, so nothing may suspend between its read and this.
  if (status) term_.leases.add_update(lease, request, arrival_time, response);
  if (!status || !request.has_start_watch()) co_return status;
  // A watch would tell the client that it gains nothing from a relay.
  const ObjectId file{response.query().lookup().attributes().id()};
  if (!response.lease().uses_relays() || !term_.leases.is_shared_file(file))
    term_.size_watches.start_watch(request, response);
  co_return status;
}

Task<Result<void>> Leader::dispatch_request(const proto::Request& request,
                                            proto::Response& response) {
  switch (request.body_case()) {
    case proto::Request::kMutation:
      if (request.mutation().has_seal()) return handle_seal(request, response);
      return handle_mutation(request, response);
    case proto::Request::kQuery:
      if (request.query().tree_snapshot() != 0)
        return snapshots_.handle_query(request, *response.mutable_query());
      if (!request.query().has_list_trash()) return handle_query(request, response);
      trash_collector_.hold_entries(request.query());
      return serve_trash_listing(term_, request.query(), response);
    case proto::Request::kReportOpen:
      return handle_report_open(request.report_open(), response);
    case proto::Request::kScan:
      return scans_.handle_scan(request.scan(), *response.mutable_scan());
    case proto::Request::kPrepare:
      if (request.requires_writer_barrier() &&
          is_flush_required(term_.state, request.prepare().step())) {
        return return_status(Error::kFlushRequired);
      }
      return handle_prepare(request, response);
    case proto::Request::kResolve:
      return participant_.handle_resolve(request.resolve());
    case proto::Request::kFenceAttempt:
      return store_reply(participant_.handle_fence(request.fence_attempt()),
                         *response.mutable_fence_attempt());
    case proto::Request::kInquire:
      return store_reply(attempts_.handle_inquire(request.inquire()), *response.mutable_inquire());
    case proto::Request::kReadLinks:
      return handle_read_links(request.read_links(), response);
    case proto::Request::kReadSubtree:
    case proto::Request::kListWrittenFiles:
      return handle_subtree_search(request, response);
    case proto::Request::kGetProject:
      return usage_reporter_.handle_get_project(request.get_project(), *response.mutable_project());
    case proto::Request::kGetLoad:
      return handle_get_load(response);
    case proto::Request::kRenewLease:
      return store_reply(file_lock_monitor_.handle_renewal(request.renew_lease()),
                         *response.mutable_renew_lease());
    case proto::Request::kUpdateSizeLease:
      return handle_size_lease(request, response);
    case proto::Request::kWatchSizes:
      return handle_size_watch(request, response);
    case proto::Request::kPollWriterCallbacks:
      return store_reply(writer_monitor_.handle_poll(request),
                         *response.mutable_poll_writer_callbacks());
    case proto::Request::kConfirmSessions:
      return store_reply(
          confirm_sessions({term_, writer_monitor_, file_lock_monitor_, orphan_collector_},
                           request.confirm_sessions()),
          *response.mutable_confirm_sessions());
    case proto::Request::kFlushWriters:
      return subtree_barriers_.handle_flush(request.flush_writers());
    case proto::Request::kListWriters:
      return store_reply(list_writers(term_, writer_monitor_, request.list_writers()),
                         *response.mutable_list_writers());
    case proto::Request::kApplyHostTable:
      return host_table_.handle_request(request.apply_host_table());
    case proto::Request::kDeclareHostDead:
      return store_reply(declare_host_dead(term_, writer_monitor_, request.declare_host_dead()),
                         *response.mutable_declare_host_dead());
    case proto::Request::kEpoch:
      return snapshots_.handle_epoch_request(request.epoch(), *response.mutable_epoch());
    case proto::Request::kListChangedObjects:
    case proto::Request::kReadSnapshotObjects:
      return snapshots_.handle_comparison(request, response);
    case proto::Request::kFenceChunks:
      return handle_fence_chunks(request.fence_chunks(), response);
    default:
      return return_status(Error::kUnsupported);
  }
}

Task<Result<void>> Leader::handle_mutation(const proto::Request& request,
                                           proto::Response& response) {
  const proto::Mutation& mutation = request.mutation();
  // A retry that ran beside its original would compete with it for the same locks.
  const std::pair key(mutation.id().client(), mutation.id().sequence());
  std::optional<Coordinator> coordinator;
  if (const auto [running, is_new] = running_mutations_.emplace(key, &coordinator); !is_new) {
    hit_probe<"session.retry_during_original">();
    // A validation of ancestors may outlast every forwarded call. The retry of a write may have a
    // condition that the original lacks.
    std::optional<Coordinator>& original = *running->second;
    if (original && mutation.has_rename()) original->extend_expiry(request);
    co_return Error::kInterrupted;
  }
  const absl::Cleanup end_mutation = [&] { running_mutations_.erase(key); };

  if (request.host_key() != 0 && !host_table_.is_table_logged()) {
    if (const auto logged = co_await host_table_.log_table(); !logged) co_return logged;
    if (!term_.is_active()) co_return Error::kNotLeader;
  }
  ++term_.shard.counters.mutations;
  term_.idle_clients.erase(mutation.id().client());
  if (mutation.has_set_file_lock() || mutation.write().lease() != 0) {
    file_lock_monitor_.renew_lease(mutation.id().client());
  }
  if (mutation.has_set_file_lock()) {
    file_lock_monitor_.clear_announcement(mutation.set_file_lock());
    const auto expired = co_await file_lock_monitor_.expire_conflicts(mutation.set_file_lock());
    if (!expired) co_return expired;
  }
  if (placement_.needs_load_samples(mutation)) co_await placement_.sample_next_partitions();
  const Priority priority = priorities_.get_priority(mutation.id(), term_.shard.make_priority());
  const runtime::MonotonicTime deadline = term_.shard.make_deadline();
  writer_monitor_.record_mutation(request);
  coordinator.emplace(term_, attempts_, writer_monitor_, subtree_barriers_, request, priority,
                      placement_.choose_partition(mutation));
  auto record = co_await coordinator->run();
  coordinator->get_profile().add_to_report(response);
  // A session's heartbeats name the partition only after this reply, however long the commit has
  // taken.
  writer_monitor_.record_mutation(request);
  if (!record) {
    priorities_.expect_retry(mutation.id(), priority);
    if (record.has_error(Error::kUnavailable)) {
      coordinator.reset();  // Releases its claims.
      co_await term_.shard.partition_monitor.wait_for_recovery(deadline);
    }
    co_return record.error();
  }
  priorities_.forget_mutation(mutation.id());

  const auto status = decode_status(record->error());
  if (status.has_error(Error::kChunkExpired)) {
    hit_probe<"metadata.write_of_collected_chunk">();
    ++term_.shard.counters.writes_of_collected_chunks;
  }
  // A client whose estimate of time is behind the horizon would be refused again.
  if (status.has_error(Error::kOutcomeUnknown)) {
    response.set_time(term_.state.header->session_horizon());
  }
  term_.shard.clock.observe(protocol::decode_time(record->reply().attributes().change_time()));
  if (const std::size_t inline_bytes = protocol::count_inline_bytes(mutation.write().extents());
      status && inline_bytes > kMaxInlineBytes) {
    hit_probe<"metadata.large_inline_write">();
    term_.inline_backlog_bytes += inline_bytes;
  }
  response.set_prefers_inline_writes(term_.inline_backlog_bytes <
                                     term_.shard.options.max_inline_backlog_bytes);
  *response.mutable_mutation() = std::move(*record->mutable_reply());
  if (status && term_.size_watches.has_watchers()) {
    coordinator.reset();  // Releases its claims.
    co_await term_.size_watches.notify_watchers(request, response.mutation());
  }
  co_return status;
}

Task<Result<void>> Leader::handle_seal(proto::Request request, proto::Response& response) {
  const auto checked = co_await check_sealed_entries(term_, *request.mutable_mutation());
  if (!checked) co_return checked;
  if (!term_.is_active()) co_return Error::kNotLeader;
  co_return co_await handle_mutation(request, response);
}

Task<Result<void>> Leader::handle_prepare(const proto::Request& request,
                                          proto::Response& response) {
  rpc::WaitProfile profile(term_.shard.loop);
  auto reply = co_await participant_.handle_prepare(
      request.prepare(), rpc::decode_deadline(request.expiry_milliseconds()), profile);
  profile.add_to_report(response);
  co_return store_reply(std::move(reply), *response.mutable_prepare());
}

Task<Result<void>> Leader::handle_query(const proto::Request& request, proto::Response& response) {
  const proto::Query& query = request.query();
  Counters& counters = term_.shard.counters;
  ++counters.queries;
  counters.name_lookups += query.has_lookup() ? 1 : 0;
  counters.handle_lookups += query.get_attributes().objects().size();
  if (query.read().starts_snapshot()) {
    // The time is not extended, so that steady readers cannot keep the space.
    term_.chunk_retention_times.try_emplace(
        ObjectId{query.read().object()},
        term_.shard.loop.get_monotonic_time() +
            term_.shard.get_orphan_grace_period() / kChunkRetentionsPerGracePeriod +
            2 * std::min<runtime::Duration>(
                    std::chrono::milliseconds(query.read().attempt_milliseconds()),
                    kMaxReadAttemptDuration));
  }
  auto read = read_linearizably(
      term_,
      {.caller = query.credentials(),
       .read_class = protocol::is_bulk_query(query) ? ReadClass::kBulk : ReadClass::kSmall,
       .age = std::chrono::milliseconds(request.age_milliseconds()),
       .response = &response},
      [&](View& view) { return run_query(query, view, *response.mutable_query()); });
  if (!query.has_test_file_lock()) return read;
  return run_lock_test(file_lock_monitor_, query.test_file_lock(), std::move(read), response);
}

Task<Result<void>> Leader::handle_read_links(const proto::ReadLinksRequest& request,
                                             proto::Response& response) {
  ReadOptions options{.caller = proto::Credentials::default_instance(),
                      .priority = decode(request.priority())};
  if (request.has_attempt()) options.attempt = decode(request.attempt());
  auto read = read_linearizably(term_, options, [&](View& view) {
    return read_links(request, view, *response.mutable_read_links());
  });
  const auto status = co_await read;
  term_.shard.counters.parent_link_reads += response.read_links().items().size();
  co_return status;
}

Task<Result<void>> Leader::handle_subtree_search(const proto::Request& request,
                                                 proto::Response& response) {
  if (const auto status = co_await term_.wait_to_read(ReadClass::kBulk); !status) co_return status;
  if (request.has_list_written_files()) {
    co_return store_reply(list_written_files(request.list_written_files(), term_.state),
                          *response.mutable_list_written_files());
  }
  *response.mutable_read_subtree() = read_subtree(request.read_subtree(), term_.state);
  // The intents of a finished operation would otherwise wait for the next command.
  if (response.read_subtree().is_changing()) term_.resolution_queue.flush();
  co_return {};
}

Task<Result<void>> Leader::handle_report_open(const proto::ReportOpenRequest& request,
                                              proto::Response& response) {
  const auto reply = co_await orphan_collector_.handle_report(request);
  if (!reply) co_return reply.error();
  *response.mutable_report_open() = *reply;
  // The client must report again if a later leader already exists.
  co_return co_await term_.wait_for_read_barrier();
}

Task<Result<void>> Leader::handle_fence_chunks(const proto::FenceChunksRequest& request,
                                               proto::Response& response) {
  proto::PartitionCommand command;
  *command.mutable_fence_chunks() = request;
  auto applied = co_await term_.propose(command);
  if (!applied) co_return applied.error();
  *response.mutable_fence_chunks() = std::any_cast<proto::FenceChunksReply>(std::move(*applied));
  co_return {};
}

Task<Result<void>> Leader::handle_size_lease(const proto::Request& request,
                                             proto::Response& response) {
  if (request.update_size_lease().is_release()) {
    term_.size_leases.release_lease(request);
    co_return {};
  }
  const runtime::EventLoop& loop = term_.shard.loop;
  const runtime::MonotonicTime arrival_time = loop.get_monotonic_time();
  SizeLeases::Admission admission(term_.size_leases, request);
  if (const auto status = co_await admission.wait_until_ready(); !status) co_return status;
  if (const auto status = co_await term_.wait_for_read_barrier(); !status) co_return status;
  response.set_size_lease_microseconds(
      encode_lease_duration(loop.get_monotonic_time() + SizeLeases::kDuration, arrival_time));
  co_return {};
}

Task<Result<void>> Leader::handle_size_watch(const proto::Request& request,
                                             proto::Response& response) {
  if (!request.watch_sizes().waits()) {
    if (const auto status = co_await term_.wait_for_read_barrier(); !status) co_return status;
  }
  co_return co_await store_reply(term_.size_watches.handle_poll(request),
                                 *response.mutable_watch_sizes());
}

Task<Result<void>> Leader::handle_get_load(proto::Response& response) {
  *response.mutable_get_load() = placement_.measure_load();
  co_return {};
}

}  // namespace tetherfs::metadata
