#include "unit/metadata/lease_fixture.h"

#include "metadata/apply.h"
#include "metadata/shard_context.h"
#include "metadata/state/partition_state.h"
#include "replication/leadership/lease_timing.h"

namespace tetherfs::metadata {
namespace {

void check_grant(const proto::Grant& grant, const PartitionState& state) {
  const LeaseItem item = protocol::decode(grant.item());
  const Result<Object> object = state.objects.find(item.object);
  if (item.is_entry()) {
    const std::string& name = grant.entry().name();
    const auto target = object ? state.entries.find(item.object, name) : std::nullopt;
    EXPECT_EQ(ObjectId{grant.entry().id()}, target.value_or(EntryTarget()).id) << name;
  } else if (item.part == LeaseItem::kListing) {
    if (object) EXPECT_EQ(grant.entry_version(), object->entry_version);
  } else {
    ASSERT_TRUE(object && !object->is_orphan());
    if (item.part == LeaseItem::kAttributes) {
      EXPECT_EQ(protocol::decode(grant.attributes()), static_cast<const Attributes&>(*object));
    } else {
      EXPECT_EQ(grant.attributes().mode(), object->mode);
      EXPECT_EQ(decode(grant.link()), object->first_link);
    }
  }
}

// An intent may be committed already in its home partition.
void check_no_intent_changes(const proto::Grant& grant, storage::RowStore& store) {
  const LeaseItem item = protocol::decode(grant.item());
  store.scan_row(kIntentRow, {}, [&](std::string_view /*column*/, std::string_view value) {
    const proto::Step step = parse_record<proto::IntentRecord>(value).step();
    if (ObjectId{step.object()} != item.object || step.has_inspect_entry()) return true;
    if (!step.has_set_entry()) {
      EXPECT_GE(item.part, LeaseItem::kListing);
    } else if (item.is_entry()) {
      EXPECT_NE(grant.entry().name(), step.set_entry().name());
    } else {
      EXPECT_EQ(item.part, LeaseItem::kPermissions);
    }
    return true;
  });
}

// Copies of all partitions, to which commits can be applied ahead of their leaders.
class PartitionCopies {
 public:
  PartitionCopies(std::deque<FakeReplica>& replicas,
                  const proto::FileSystemParameters& parameters) {
    for (FakeReplica& replica : replicas) {
      MapRowStore& store = stores_.emplace_back(replica.get_store());
      states_.emplace_back(replica.get_group(), store, parameters, history_).load();
    }
  }

  // Resolves every intent of each attempt whose commit is among `requests`.
  void apply_commits(const std::vector<proto::Request>& requests) {
    for (const proto::Request& request : requests) {
      const proto::ResolveRequest& resolve = request.resolve();
      if (resolve.decision().intent_indexes().empty()) continue;
      const AttemptId attempt = decode(resolve.attempt());
      commit_if_staged(attempt, resolve.decision().commit_time());
      if (!states_[request.group()].intents.contains(attempt)) continue;
      proto::PartitionCommand command;
      *command.mutable_resolve() = resolve;
      std::ignore = apply_command(states_[request.group()], 0, command);
    }
  }

  const std::deque<PartitionState>& get_states() const { return states_; }

 private:
  // Uses the commit entry of the protocol with two rounds, which the leader does not.
  void commit_if_staged(AttemptId attempt, std::int64_t commit_time) {
    PartitionState& home = states_[to_underlying(attempt.home)];
    const IntentTable::Intent* staging_record = home.intents.find_staging_record(attempt);
    if (staging_record == nullptr) return;
    proto::PartitionCommand commit;
    commit.set_time(commit_time);
    *commit.mutable_mutate() =
        parse_record<proto::IntentRecord>(staging_record->record).staging().command();
    commit.mutable_mutate()->clear_staging_priority();
    proto::PartitionCommand fence;
    encode(attempt, *fence.mutable_fence_attempt()->mutable_attempt());
    for (PartitionState& state : states_) {
      commit.mutable_mutate()->mutable_plan()->mutable_prepared_steps()->MergeFrom(
          std::any_cast<proto::FenceAttemptReply>(apply_command(state, 0, fence).outcome)
              .prepared_steps());
    }
    EXPECT_TRUE(std::any_cast<MutateOutcome>(apply_command(home, 0, commit).outcome).commit);
  }

  EntryHistory history_{{}};
  std::deque<MapRowStore> stores_;
  std::deque<PartitionState> states_;
};

}  // namespace

void LeaseHolder::apply_update(const proto::LeaseUpdate& update, runtime::MonotonicTime send_time) {
  Session& session = sessions[GroupId{update.partition()}];
  const std::pair session_id(update.session().term(), update.session().number());
  if (session_id > session.id) session = {.id = session_id};
  if (session_id < session.id || session.is_closed) return;
  if (update.closes_session()) session = {.id = session_id, .is_closed = true};
  if (session.is_closed || update.base_sequence() > session.applied_sequence) return;
  if (update.sequence() > session.applied_sequence) {
    for (const proto::Recall& recall : update.recalls()) {
      if (recall.sequence() <= session.applied_sequence) continue;
      session.grants.erase(protocol::decode(recall.item()));
    }
    for (const auto& grant : update.grants())
      session.grants[protocol::decode(grant.item())] = grant;
    session.applied_sequence = update.sequence();
  }
  session.expiry =
      std::max(session.expiry, send_time + std::chrono::microseconds(update.lease_microseconds()));
}

proto::LeaseRequest& LeaseHolder::add_lease_request(GroupId partition, proto::Request& request) {
  for (proto::LeaseRequest& lease : *request.mutable_leases()) {
    if (GroupId{lease.partition()} == partition) return lease;
  }
  const Session& session = sessions[partition];
  request.set_connection_id(id);
  proto::LeaseRequest& lease = *request.add_leases();
  lease.set_client(id);
  lease.set_partition(to_underlying(partition));
  lease.mutable_session()->set_term(session.id.first);
  lease.mutable_session()->set_number(session.id.second);
  lease.set_applied_sequence(session.applied_sequence);
  lease.set_closes_session(session.is_closed);
  return lease;
}

LeaseTest::LeaseTest() {
  on_notification_ = [this](rpc::ConnectionId connection, const std::string& payload) {
    holder_tasks_.spawn(deliver_notification(holders_.at(to_underlying(connection) - 1),
                                             parse_record<proto::LeaseUpdate>(payload)));
  };
}

Task<void> LeaseTest::deliver_notification(LeaseHolder& holder, proto::LeaseUpdate update) {
  ++holder.notification_count;
  co_await runtime::sleep_for(process_.get_loop(), FakeReplica::kRoundTrip);
  if (holder.is_frozen) co_return;
  holder.apply_update(update, {});
  proto::Request request = make_renewal(GroupId{update.partition()});
  holder.add_lease_request(GroupId{update.partition()}, request);
  co_await run_call(holder, std::move(request), holder_calls_.emplace_back());
}

Task<void> LeaseTest::run_call(LeaseHolder& holder, proto::Request request, Call& pending) {
  const runtime::MonotonicTime send_time = get_time();
  const Reply reply = co_await call(std::move(request), runtime::kNoDeadline);
  // Other responses and notifications may overtake this one.
  co_await runtime::sleep_for(process_.get_loop(),
                              process_.get_loop().generate_random() % 3 * FakeReplica::kRoundTrip);
  if (reply && reply->has_lease()) holder.apply_update(reply->lease(), send_time);
  pending = reply;
}

const Call& LeaseTest::start_as(LeaseHolder& holder, proto::Request request,
                                const std::vector<LeaseItem>& released_items) {
  proto::LeaseRequest& lease = holder.add_lease_request(GroupId{request.group()}, request);
  lease.set_renews_lease(true);
  lease.set_accepts_grants(true);
  for (const LeaseItem item : released_items) {
    const GroupId partition = get_partition(item.object);
    holder.sessions[partition].grants.erase(item);
    protocol::encode(item, *holder.add_lease_request(partition, request).add_released_items());
  }
  Call& pending = holder_calls_.emplace_back();
  holder_tasks_.spawn(run_call(holder, std::move(request), pending));
  return pending;
}

runtime::Duration LeaseTest::measure_latency(proto::Request request) {
  const runtime::MonotonicTime start_time = get_time();
  EXPECT_TRUE(send(std::move(request)));
  return get_time() - start_time;
}

void LeaseTest::fail_over(std::size_t partition) {
  replicas_[partition].earlier_lease_expiry = get_time() + replication::kMaxLeaseDuration;
  replicas_[partition].fail_over();
}

proto::Request LeaseTest::make_walk(ObjectId directory, const std::vector<std::string>& path) {
  proto::Request request = make_lookup(directory, path.front());
  proto::LookupRequest& walk = *request.mutable_query()->mutable_lookup();
  walk.mutable_further_names()->Add(path.begin() + 1, path.end());
  walk.set_detail(proto::LookupRequest::ATTRIBUTES);
  walk.set_reports_absence(true);
  return request;
}

proto::Request LeaseTest::make_stat(ObjectId object) {
  proto::Request request = make_query(object);
  request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(object));
  request.mutable_query()->mutable_get_attributes()->set_via_descriptor(true);
  return request;
}

proto::Request LeaseTest::make_renewal(GroupId partition) {
  proto::Request request = make_request(partition);
  request.mutable_update_lease();
  return request;
}

LeaseItem LeaseTest::make_entry_item(ObjectId directory, const std::string& name) {
  return {directory, protocol::compute_cookie(name, 0)};
}

int LeaseTest::check_usable_grants() {
  int grant_count = 0;
  PartitionCopies partitions(replicas_, cluster_map_.parameters());
  partitions.apply_commits(delivered_requests_);
  for (const PartitionState& state : partitions.get_states()) {
    for (LeaseHolder& holder : holders_) {
      const LeaseHolder::Session& session = holder.sessions[state.partition];
      if (session.expiry <= get_time()) continue;
      for (const auto& [item, grant] : session.grants) {
        check_grant(grant, state);
        check_no_intent_changes(grant, state.store);
      }
      grant_count += static_cast<int>(session.grants.size());
    }
  }
  return grant_count;
}

}  // namespace tetherfs::metadata
