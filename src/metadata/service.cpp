#include "metadata/service.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/error_table.h"
#include "base/whiteout.h"
#include "base/xattr_names.h"
#include "metadata/apply.h"
#include "metadata/command_window.h"
#include "metadata/leader/leader.h"
#include "metadata/leader/session_expiry.h"
#include "metadata/operations/validation.h"
#include "metadata/paths/path_resolver.h"
#include "metadata/recent_truncations.h"
#include "metadata/row_preloader.h"
#include "metadata/sealing/inner_projects.h"
#include "metadata/sealing/sealed_reads.h"
#include "metadata/state/cell_validation.h"
#include "protocol/acl_setting.h"
#include "protocol/features.h"
#include "protocol/history.h"
#include "protocol/key_scope.h"
#include "rpc/wait_profile.h"
#include "storage/effects.h"
#include "storage/wire_record.h"

namespace tetherfs::metadata {
namespace {

// Each component of a path takes one round.
constexpr int kMaxPreloadRounds = 8;

void finish_response(ShardContext& shard, const proto::Request& request, const Result<void>& status,
                     proto::Response& response) {
  // As in a chroot, a key's root is its own parent.
  if (const std::uint64_t root = request.key_scope().root();
      root != 0 && request.query().get_parent().directory() == root) {
    response.mutable_query()->mutable_get_parent()->set_parent(root);
  }
  response.set_error(encode_status(status));
  if (!status) response.clear_body();
  response.set_time(std::max(response.time(), protocol::encode_time(shard.clock.get_time())));
}

// Checks the requests that name an object and have no credentials. View checks the others.
Result<void> check_key_scope(const PartitionState& state, const proto::Request& request) {
  for (const std::uint64_t id :
       {request.flush_writers().file(), request.get_project().object(),
        request.list_writers().first_file(), request.update_size_lease().file()}) {
    if (id == 0 || !state.is_local(ObjectId{id})) continue;
    const auto object = state.objects.find(ObjectId{id});
    if (object && !protocol::is_in_scope(request.key_scope(), object->project)) {
      return Error::kAccessDenied;
    }
  }
  return {};
}

// An ACL can be removed while they are off.
bool is_refused_xattr_change(const proto::SetXattrRequest& request, const proto::ClusterMap& map) {
  return is_acl_name(request.name()) && !protocol::are_acls_enabled(map) &&
         !request.value().empty();
}

// Returns whether the sender of `mutation` must have a later cluster map than `map`.
bool needs_inactive_feature(const proto::Mutation& mutation, const proto::ClusterMap& map) {
  using protocol::Feature;
  const std::pair<bool, Feature> requirements[] = {
      {mutation.remove().has_required_change_time(), Feature::kConditionalRemoval},
      {!mutation.released_fences().empty(), Feature::kCarriedFenceReleases},
      {mutation.has_guarded_session(), Feature::kFenceTimes},
  };
  return std::ranges::any_of(requirements, [&](const auto& requirement) {
    return requirement.first && !protocol::is_feature_active(map, requirement.second);
  });
}

class PartitionReplica final : public Partition {
 public:
  PartitionReplica(ShardContext& shard, ReadScheduler& forwarded_requests,
                   replication::Replica& replica)
      : shard_(shard),
        forwarded_requests_(forwarded_requests),
        replica_(replica),
        state_(replica.get_group(), replica.get_store(), shard.cluster_map.parameters(),
               shard.entry_history) {}

  ~PartitionReplica() override { stop_leader(); }

  void load() override {
    state_.load();
    recent_changes_.reset(replica_.get_applied_index());
    record_session_expiry();
  }

  void announce_commands(LogIndex first_index,
                         std::span<const std::string_view> commands) override {
    commands_.announce_commands(state_, first_index, commands);
  }

  bool preload_rows(LogIndex index, std::string_view command_bytes) override {
    return metadata::preload_rows(state_,
                                  commands_.get_parser(index).parse_command(index, command_bytes));
  }

  std::any apply(LogIndex index, std::string_view command_bytes) override {
    const proto::PartitionCommand& command =
        commands_.get_parser(index).parse_command(index, command_bytes);
    shard_.clock.observe(protocol::decode_time(command.time()));
    previous_undo_count_ = shard_.entry_history.get_added_count();
    AppliedCommand applied = apply_command(state_, index, command);
    const std::uint64_t recycled_count = state_.objects.take_recycled_count();
    // One replica counts each entry, also if it commits during a change of leader.
    if (recycled_count != 0 && replica_.get_applying_term() == last_led_term_) {
      shard_.counters.numbers_recycled += recycled_count;
    }
    if (command.has_expire_sessions()) record_session_expiry();
    record_truncation(command, applied);
    record_content_change(index, command, applied);
    if (leader_) leader_->on_command_applied(applied);
    commands_.get_parser(index).forget_command();
    return std::move(applied.outcome);
  }

  bool are_effects_valid(std::string_view effects) const override {
    return are_partition_effects_valid(effects);
  }

  storage::CellValidator get_cell_validator() const override { return is_cell_valid; }

  // Undo records also have state in memory.
  bool can_replace_command(std::string_view effects) const override {
    while (!effects.empty()) {
      if (!can_effects_change_row(storage::consume_effect(effects).row)) return false;
    }
    return shard_.entry_history.get_added_count() == previous_undo_count_;
  }

  void on_effects_applied(std::string_view command, std::string_view effects) override {
    shard_.clock.observe(protocol::decode_time(static_cast<std::int64_t>(
        storage::RecordReader(command).read_fixed64(proto::PartitionCommand::kTimeFieldNumber))));
    bool has_header_changed = false;
    while (!effects.empty()) {
      const storage::Effect effect = storage::consume_effect(effects);
      has_header_changed |= effect.row == kHeaderRow;
      if (effect.row.table == kSessionTable && effect.type == storage::Effect::Type::kErase &&
          effect.column == kRecordColumn) {
        record_session_expiry();
      }
      state_.writers.observe_effect(effect);
      record_content_change(effect);
    }
    if (has_header_changed) state_.header.load();
  }

  void on_leadership_gained(Term term) override {
    last_led_term_ = term;
    // After a restart or a snapshot, this process has not applied the commands of the stored times.
    shard_.clock.observe(protocol::decode_time(state_.header->clock_time()));
    state_.extents.get_snapshots() = {};
    leader_ = std::make_shared<Leader>(shard_, replica_, state_, term);
    leader_->get_size_watches().get_announcer().inherit_changes(recent_changes_);
    leader_->start();
  }

  void on_leadership_lost() override { stop_leader(); }

  bool is_hot() const override { return leader_ && leader_->is_hot(); }

  runtime::MonotonicTime end_leases() override {
    return leader_ ? leader_->end_leases() : runtime::MonotonicTime();
  }

  bool hands_over_leases() const override { return leader_ && leader_->hands_over_leases(); }

  std::vector<std::string> make_recovery_commands(
      const proto::ForceRecoveryRequest& request) const override {
    proto::PartitionCommand command;
    command.mutable_recover()->set_format_version(kPartitionFormatVersion);
    command.mutable_recover()->set_defers_lock_erasure(true);
    if (protocol::is_feature_active(shard_.cluster_map, protocol::Feature::kTrashVerification))
      command.mutable_recover()->set_history_id(request.membership().recovery_term());
    // Otherwise the first mutation of the new term selects a serial range.
    if (!protocol::is_feature_active(shard_.cluster_map, protocol::Feature::kHistoryIds)) {
      command.mutable_recover()->set_recovery_epoch(protocol::advance_recovery_epoch(
          state_.header->last_serial() / protocol::kSerialsPerEpoch,
          request.membership().recovery_term()));
    }
    return {command.SerializeAsString()};
  }

  Task<proto::Response> handle_request(const proto::Request& request) override {
    // The connections of servers have no time slice, and may carry a request of every client at
    // once. Together those would delay the shard's liveness messages.
    if (request.forwarding_server() != 0)
      co_await forwarded_requests_.wait_for_turn(ReadClass::kSmall);
    shard_.clock.observe(protocol::decode_time(request.observed_time()));
    const std::shared_ptr<Leader> leader = leader_;
    proto::Response response;
    if (!leader && request.is_sealed_read() && validate_request(request, state_.partition)) {
      // A follower that is cut off could return the extents from before a compaction for ever.
      const bool may_return_extents = replica_.get_leader().has_value();
      const auto status =
          co_await serve_sealed_read(shard_, state_, request, may_return_extents, response);
      finish_response(shard_, request, status, response);
      co_return response;
    }
    auto status = leader ? validate_request(request, state_.partition) : Error::kNotLeader;
    if (status && needs_inactive_feature(request.mutation(), shard_.cluster_map)) {
      status = Error::kOverloaded;
    }
    if (status && is_refused_xattr_change(request.mutation().set_xattr(), shard_.cluster_map)) {
      status = Error::kUnsupported;
    }
    // SnapshotService loads the rows of a snapshot.
    const int round_count = request.query().tree_snapshot() == 0 ? kMaxPreloadRounds : 0;
    for (int round = 0; status && round < round_count && !metadata::preload_rows(state_, request);
         ++round) {
      const runtime::MonotonicTime start_time = shard_.loop.get_monotonic_time();
      co_await leader->wait_for_prefetches();
      rpc::report_wait(response, "reads of the store",
                       shard_.loop.get_monotonic_time() - start_time);
      if (leader != leader_) status = Error::kNotLeader;
    }
    if (status) {
      status = co_await (request.has_key_scope() ? handle_scoped_request(*leader, request, response)
                                                 : leader->handle_request(request, response));
    }
    // Clients learned these errors in the same release.
    if ((status.has_error(Error::kSealed) || status.has_error(Error::kSealedLinkSource) ||
         status.has_error(Error::kCrossesQuota)) &&
        !request.accepts_quota_error()) {
      status = Error::kNotPermitted;
    }
    const proto::GetAttributesRequest& query = request.query().get_attributes();
    if (status && query.reports_last_truncation() && !query.objects().empty()) {
      truncations_.report_truncation(query.objects(0),
                                     *response.mutable_query()->mutable_get_attributes());
    }
    // Like a lease, the value depends on the rates of clocks.
    if (status.has_error(Error::kOutcomeUnknown) &&
        protocol::are_leases_enabled(shard_.cluster_map)) {
      response.set_session_retention_milliseconds(get_session_retention() /
                                                  std::chrono::milliseconds(1));
    }
    // A client of release 0.3.0 does not know this error.
    if (status.has_error(Error::kHostEvicted) && !request.has_host_epoch())
      status = Error::kNotPermitted;
    if (status.has_error(Error::kQuotaExceeded) && !request.accepts_quota_error()) {
      status = Error::kNoSpace;
    }
    finish_response(shard_, request, status, response);
    co_return response;
  }

  std::uint64_t get_object_count() const override { return state_.header->object_count(); }

  void fill_snapshot_status(proto::ReplicaStatus& status) const override {
    if (state_.epochs.get_count() == 0) return;
    status.set_tree_snapshot_count(state_.epochs.get_snapshot_count());
    *status.mutable_tree_snapshot_usage() = state_.epochs.sum_usage();
  }

 private:
  Task<Result<void>> handle_scoped_request(Leader& leader, const proto::Request& original,
                                           proto::Response& response) {
    auto limited = leader.get_known_projects().limit_key_scope(original);
    if (!limited) co_return limited.error();
    std::optional<proto::Request>& copy = *limited;
    if (original.mutation().remove().is_sealed_tree()) {
      if (!copy) copy = original;
      const auto status = co_await check_inner_projects(shard_, *copy->mutable_mutation());
      if (!status) co_return status;
      if (&leader != leader_.get()) co_return Error::kNotLeader;
    }
    const proto::Request& request = copy ? *copy : original;
    if (const auto status = check_key_scope(state_, request); !status) co_return status;
    co_return co_await leader.handle_request(request, response);
  }

  void record_truncation(const proto::PartitionCommand& command, const AppliedCommand& applied) {
    const proto::SetAttributesRequest& changes = command.mutate().mutation().set_attributes();
    if (!changes.has_size() || changes.size() != 0) return;
    const auto* outcome = std::any_cast<MutateOutcome>(&applied.outcome);
    if (outcome != nullptr && outcome->reply && outcome->reply->reply().has_attributes()) {
      truncations_.record_truncation(outcome->reply->reply().attributes());
    }
  }

  void record_content_change(LogIndex index, const proto::PartitionCommand& command,
                             const AppliedCommand& applied) {
    if (command.has_recover()) recent_changes_.reset(index);
    for (const ObjectId orphan : applied.new_orphans) {
      const RecentChanges::Change change{index, orphan, shard_.loop.get_monotonic_time()};
      recent_changes_.add_change(change);
      if (leader_) leader_->get_size_watches().record_orphan(change);
    }
    const auto* outcome = std::any_cast<MutateOutcome>(&applied.outcome);
    if (outcome == nullptr || !outcome->reply) return;
    const proto::Attributes& file = outcome->reply->reply().attributes();
    if (file.type() != to_underlying(ObjectType::kFile)) return;
    const proto::Mutation& mutation = command.mutate().mutation();
    if (mutation.has_create()) {
      if (leader_) leader_->get_size_watches().get_announcer().record_creation(ObjectId{file.id()});
      return;
    }
    const RecentChanges::Change change{index, ObjectId{file.id()},
                                       shard_.loop.get_monotonic_time()};
    recent_changes_.add_change(change);
    if (leader_) leader_->get_size_watches().record_change(change, mutation.id().client());
  }

  // An effect does not show which fields of a record have changed.
  void record_content_change(const storage::Effect& effect) {
    if (effect.row.table != kObjectTable || effect.type != storage::Effect::Type::kPut ||
        effect.column != kRecordColumn) {
      return;
    }
    if (const Object object = state_.objects.parse_object(effect.row.id, effect.value);
        object.type == ObjectType::kFile) {
      recent_changes_.add_change(
          {replica_.get_applied_index() + 1, object.id, shard_.loop.get_monotonic_time()});
    }
  }

  void record_session_expiry() { last_session_expiry_time_ = shard_.loop.get_monotonic_time(); }

  // Returns a time within which no mutation of an expired session has arrived. A leader of feature
  // version 4 expires a session in one pass.
  [[nodiscard]] runtime::Duration get_session_retention() const {
    const runtime::Duration expiry_age =
        shard_.loop.get_monotonic_time() - last_session_expiry_time_;
    if (!state_.header.has_feature(protocol::Feature::kRegisteredWriters)) return expiry_age;
    return expiry_age + get_session_expiry_interval(shard_);
  }

  void stop_leader() {
    if (leader_) std::exchange(leader_, nullptr)->stop();
    state_.extents.get_snapshots() = {};
  }

  ShardContext& shard_;
  ReadScheduler& forwarded_requests_;
  replication::Replica& replica_;
  PartitionState state_;
  CommandWindow commands_;
  RecentTruncations truncations_{shard_.loop};
  RecentChanges recent_changes_;
  std::shared_ptr<Leader> leader_;
  Term last_led_term_ = 0;
  // Or of the load of the state, which may follow any expiry.
  runtime::MonotonicTime last_session_expiry_time_ = shard_.loop.get_monotonic_time();
  std::uint64_t previous_undo_count_ = 0;  // Before the last command.
};

class ShardService final : public Service {
 public:
  ShardService(runtime::EventLoop& loop, rpc::Caller& caller, rpc::ChunkClient& chunk_client,
               rpc::NotificationSender& notification_sender, const proto::ClusterMap& cluster_map,
               const ServiceOptions& options)
      : shard_{loop,
               caller,
               chunk_client,
               notification_sender,
               cluster_map,
               options,
               HybridClock(loop, options.max_clock_skew),
               EntryHistory(options.entry_history),
               {},
               {}} {}

  std::unique_ptr<Partition> create_partition(replication::Replica& replica) override {
    return std::make_unique<PartitionReplica>(shard_, forwarded_requests_, replica);
  }

  Task<proto::Response> resolve_paths(const proto::Request& request) override {
    auto reply =
        co_await metadata::resolve_paths(shard_, request.resolve_paths(), request.key_scope());
    proto::Response response;
    if (reply) *response.mutable_resolve_paths() = std::move(*reply);
    finish_response(shard_, request, reply ? Result<void>() : reply.error(), response);
    co_return response;
  }

  ShardContext& get_context() override { return shard_; }

  Timestamp get_time() override { return shard_.clock.get_time(); }
  void set_clock_correction(runtime::Duration correction) override {
    shard_.clock.set_correction(correction);
  }
  void set_latest_peer_time(Timestamp time) override { shard_.clock.set_latest_peer_time(time); }

  std::map<std::string, std::uint64_t> get_counters() const override {
    const Counters& counters = shard_.counters;
    return {{"mutations", counters.mutations},
            {"queries", counters.queries},
            {"snapshot_queries", counters.snapshot_queries},
            {"name_lookups", counters.name_lookups},
            {"handle_lookups", counters.handle_lookups},
            {"parent_link_reads", counters.parent_link_reads},
            {"cross_partition_commits", counters.cross_partition_commits},
            {"parallel_commits", counters.parallel_commits},
            {"transaction_restarts", counters.transaction_restarts},
            {"cycles_refused", counters.cycles_refused},
            {"lock_waits", counters.lock_waits},
            {"lock_waiters_examined", counters.lock_waiters_examined},
            {"intent_inquiries", counters.intent_inquiries},
            {"orphans_collected", counters.orphans_collected},
            {"retags", counters.retags},
            {"trash_entries_expired", counters.trash_entries_expired},
            {"trash_entries_evicted", counters.trash_entries_evicted},
            {"numbers_recycled", counters.numbers_recycled},
            {"sessions_expired", counters.sessions_expired},
            {"leases_expired", counters.leases_expired},
            {"writes_of_collected_chunks", counters.writes_of_collected_chunks},
            {"windows_compacted", counters.windows_compacted},
            {"lease_sessions_opened", counters.lease_sessions_opened},
            {"lease_renewals", counters.lease_renewals},
            {"relay_updates", counters.relay_updates},
            {"grants_issued", counters.grants_issued},
            {"grants_withheld", counters.grants_withheld},
            {"grants_recalled", counters.grants_recalled},
            {"grants_evicted", counters.grants_evicted},
            {"recall_notifications", counters.recall_notifications},
            {"recall_acknowledgements", counters.recall_acknowledgements},
            {"recall_waits", counters.recall_waits},
            {"recall_timeouts", counters.recall_timeouts},
            {"writer_callbacks", counters.writer_callbacks},
            {"writer_scans", counters.writer_scans},
            {"writers_revoked", counters.writers_revoked},
            {"chunks_released", counters.chunks_released}};
  }

 private:
  ShardContext shard_;
  ReadScheduler forwarded_requests_{shard_.loop};
};

}  // namespace

std::unique_ptr<Service> create_service(runtime::EventLoop& loop, rpc::Caller& caller,
                                        rpc::ChunkClient& chunk_client,
                                        rpc::NotificationSender& notification_sender,
                                        const proto::ClusterMap& cluster_map,
                                        const ServiceOptions& options) {
  return std::make_unique<ShardService>(loop, caller, chunk_client, notification_sender,
                                        cluster_map, options);
}

}  // namespace tetherfs::metadata
