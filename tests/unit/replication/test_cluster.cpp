#include "test_cluster.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include <fmt/format.h>

#include "base/units.h"
#include "protocol/features.h"
#include "protocol/group_placement.h"
#include "replication/leadership/lease_timing.h"
#include "replication/replica_manager.h"

namespace tetherfs::replication {

namespace {

using namespace std::chrono_literals;

constexpr storage::RowKey kDigestRow{.table = 1};
constexpr std::uint8_t kCommandTable = 2;

// Checks each callback against the group's history and the contract of StateMachine.
class RecordingStateMachine final : public StateMachine {
 public:
  RecordingStateMachine(runtime::EventLoop& loop, ServerId server, Replica& replica,
                        GroupHistory& history, std::vector<std::string>& violations)
      : loop_(loop),
        server_(server),
        replica_(replica),
        history_(history),
        violations_(violations) {}

  void load() override {
    expect(!is_leading_, "load during a leadership");
    digest_ = replica_.get_store().get(kDigestRow, "").value_or("");
  }

  bool preload_rows(LogIndex index, std::string_view /*command*/) override {
    if (index == replica_.get_applied_index() + 1) ++history_.preload_count;
    return history_.are_rows_cached;
  }

  std::any apply(LogIndex index, std::string_view command) override {
    digest_ = std::to_string(std::hash<std::string>{}(digest_ + std::string(command)));
    replica_.get_store().put(kDigestRow, "", digest_);
    replica_.get_store().put({kCommandTable, index % 64}, "", std::string(command));
    expect(history_.digests.try_emplace(index, digest_).first->second == digest_,
           fmt::format("divergent state at index {}", index));
    return index;
  }

  void on_leadership_gained(Term term) override {
    expect(!std::exchange(is_leading_, true), "leadership gained twice");
    expect(history_.leaders.try_emplace(term, server_).second, "second leadership of one term");
    for (const auto& [earlier_term, expiry] : history_.lease_expiries) {
      expect(expiry <= std::max(replica_.get_earlier_lease_expiry(), loop_.get_monotonic_time()),
             "an earlier lease is unknown");
    }
  }

  runtime::MonotonicTime end_leases() override {
    return history_.lease_expiries[replica_.get_leader_term().value()];
  }

  void on_leadership_lost() override {
    expect(std::exchange(is_leading_, false), "leadership lost twice");
  }

 private:
  void expect(bool condition, std::string_view violation) {
    if (condition) return;
    violations_.push_back(fmt::format("server {}, group {}: {}", to_underlying(server_),
                                      to_underlying(replica_.get_group()), violation));
  }

  runtime::EventLoop& loop_;
  ServerId server_;
  Replica& replica_;
  GroupHistory& history_;
  std::vector<std::string>& violations_;
  std::string digest_;
  bool is_leading_ = false;
};

proto::ClusterMap make_initial_map(const ClusterOptions& options) {
  proto::ClusterMap map;
  map.set_version(1);
  map.set_feature_version(protocol::kMaxFeatureVersion);
  map.set_are_leases_disabled(!options.are_leases_enabled);
  map.mutable_control_group()->set_group(to_underlying(kControlGroup));
  for (std::uint32_t id = 1; id <= options.server_count; ++id) map.add_servers()->set_id(id);
  for (std::uint32_t group = 0; group < options.group_count; ++group) {
    std::vector<std::uint32_t> servers(options.server_count - options.spare_server_count);
    std::iota(servers.begin(), servers.end(), 1);
    proto::GroupPlacement& placement = *map.add_partitions();
    placement = protocol::make_placement(GroupId{group}, servers);
    placement.mutable_servers()->SwapElements(0, static_cast<int>(group % servers.size()));
  }
  return map;
}

}  // namespace

// Keeps the state in Machine::state, which is durable at once.
class TestCluster::StateOwner final : public DiskStateOwner {
 public:
  StateOwner(TestCluster& cluster, ServerId server, simulation::Process& process,
             const storage::WriteAheadLog& log)
      : cluster_(cluster),
        server_(server),
        process_(process),
        state_(cluster.get_machine(server).state) {
    begin_boot(state_, process.get_loop().generate_random(), log);
    boot_state_ = state_;
  }

  [[nodiscard]] const proto::DiskState& get_boot_state() const override { return boot_state_; }

  void record_peer_version(ServerId peer, const proto::DiskVersion& version) override {
    proto::DiskVersion& stored = (*state_.mutable_peer_versions())[to_underlying(peer)];
    if (!is_rolled_back(version, stored)) stored = version;
  }

  void record_own_version() const override {}

  void handle_rollback(ServerId /*peer*/, const proto::DiskVersion& seen) override {
    replication::mark_disk_old(state_, process_.get_loop().get_wall_time(), seen.epoch());
    is_restarting_ = true;
    cluster_.schedule_restart(server_);
  }

  void record_shard_recovered() {
    if (++recovered_count_ == process_.get_loop_count() && !is_restarting_)
      state_.set_is_old(false);
  }

 private:
  TestCluster& cluster_;
  ServerId server_;
  simulation::Process& process_;
  proto::DiskState& state_;
  proto::DiskState boot_state_;
  std::uint32_t recovered_count_ = 0;
  bool is_restarting_ = false;
};

class TestCluster::Shard final : public rpc::InboundHandler, private ReplicaOwner {
 public:
  Shard(TestCluster& cluster, simulation::Process& process, rpc::Endpoint endpoint,
        storage::WriteAheadLog& log, storage::StoreWriter& writer, ServerLiveness& liveness,
        CommitPolicy& commit_policy, SnapshotLimiters& limiters, StateOwner& state_owner)
      : loop_(process.get_loop(endpoint.shard)),
        pool_(loop_, process.get_network(endpoint.shard), {.endpoint = endpoint}),
        transport_(pool_, rpc_server_),
        store_(loop_, writer, cluster.options_.store),
        host_(loop_, endpoint, process.get_loop_count(), log, store_, transport_, liveness,
              commit_policy, limiters, state_owner, cluster.options_.replication,
              [this, &cluster, endpoint](Replica& replica) {
                return std::make_unique<RecordingStateMachine>(
                    loop_, endpoint.server, replica, cluster.histories_[replica.get_group()],
                    cluster.violations_);
              }),
        manager_(host_, *this, cluster.get_machine(endpoint.server).map),
        rpc_server_(loop_, process.get_network(endpoint.shard),
                    {.endpoint = endpoint, .shard_count = process.get_loop_count()}, *this) {
    for (const ServerId server : cluster.servers_) pool_.set_address(server, get_address(server));
    pool_.set_peer_batch_handler(std::bind_front(&Shard::handle_peer_batch, this));
    pool_.set_close_handler(std::bind_front(&ReplicaHost::on_connection_closed, &host_));
    if (state_owner.get_boot_state().is_old()) {
      recovery_.spawn(
          recover(cluster.get_machine(endpoint.server).map, cluster.map_.version(), state_owner));
    }
  }

  Task<proto::Response> handle_request(proto::Request& /*request*/) override { co_return {}; }

  bool handle_peer_batch(rpc::Endpoint sender, std::string_view payload) override {
    const bool is_well_formed = host_.deliver_batch(sender, payload);
    check(is_well_formed, "a host sends well-formed batches");
    return is_well_formed;
  }

  ReplicaHost& get_host() { return host_; }
  ReplicaManager& get_manager() { return manager_; }

 private:
  Task<void> recover(const proto::ClusterMap& stored_map, std::uint64_t current_version,
                     StateOwner& state_owner) {
    while (stored_map.version() < current_version) co_await runtime::sleep_for(loop_, 10ms);
    co_await manager_.finish_recovery();
    state_owner.record_shard_recovered();
  }

  // Only proposals and barriers use a replica, and they end when it closes.
  Task<void> release_state_machine(GroupId /*group*/) override {
    co_await runtime::sleep_for(loop_, 1ms);
  }
  void release_files(GroupId /*group*/) override {}

  runtime::EventLoop& loop_;
  rpc::ConnectionPool pool_;
  PoolTransport transport_;
  storage::ShardStore store_;
  ReplicaHost host_;
  ReplicaManager manager_;
  runtime::TaskScope recovery_;
  rpc::RpcServer rpc_server_;
};

struct TestCluster::Instance {
  Instance(TestCluster& cluster, ServerId server, std::uint32_t shard_count)
      : process(cluster.simulation_, get_address(server), {.loop_count = shard_count}),
        log_executor(process.create_executor()),
        log(cluster.get_machine(server).disk, monitored_log_executor, cluster.options_.log,
            process.get_loop().generate_random()),
        store_executor(process.create_executor()),
        writer(cluster.get_machine(server).store, monitored_store_executor,
               process.create_executor()),
        commit_policy(cluster.options_.replication.commits),
        limiters(cluster.options_.replication),
        state_owner(cluster, server, process, log) {
    for (ShardIndex shard = 0; shard < shard_count; ++shard) {
      shards.emplace_back(cluster, process, rpc::Endpoint{server, shard}, log, writer, liveness,
                          commit_policy, limiters, state_owner);
      DiskMonitor& monitor = shards.back().get_host().get_context().disk_monitor;
      monitor.watch_executor(DiskRole::kLog, monitored_log_executor);
      monitor.watch_executor(DiskRole::kStore, monitored_store_executor);
    }
  }

  ~Instance() { process.crash(); }

  simulation::Process process;
  simulation::SimulatedExecutor& log_executor;
  runtime::MonitoredExecutor monitored_log_executor{log_executor};
  storage::WriteAheadLog log;
  simulation::SimulatedExecutor& store_executor;
  runtime::MonitoredExecutor monitored_store_executor{store_executor};
  storage::StoreWriter writer;
  ServerLiveness liveness;
  CommitPolicy commit_policy;
  SnapshotLimiters limiters;
  StateOwner state_owner;
  std::deque<Shard> shards;
  runtime::TaskScope operations;
};

ClusterOptions make_tiny_options() {
  return {.are_leases_enabled = true,
          .replication = {.raft = {.max_append_bytes = 300,
                                   .max_inflight_bytes = 1000,
                                   .max_inflight_entries = 6,
                                   .max_uncommitted_bytes = 2000,
                                   .max_apply_lag_entries = 20,
                                   .max_deferred_entries = 4},
                          .preferred_leader_delay = 500ms,
                          .cached_entry_bytes = 1,
                          .retained_entry_count = 8,
                          .max_compaction_delay = 1s,
                          .absent_member_retention = 0s,
                          .max_apply_batch = 3,
                          .snapshot_chunk_bytes = 200},
          .log = {.segment_bytes = 4 * kKibibyte, .budget_bytes = 8 * kKibibyte},
          .store = {.cache_bytes = 1000,
                    .dirty_bytes = 2000,
                    .flush_bytes = 500,
                    .sync_interval = 20ms,
                    .checkpoint_entry_count = 32,
                    .snapshot_table_bytes = 400}};
}

TestCluster::Machine::Machine(simulation::Random& random) : disk(random) {}

TestCluster::TestCluster(const ClusterOptions& options)
    : options_(options), simulation_(options.seed) {
  for (std::uint32_t id = 1; id <= options.server_count; ++id) {
    servers_.push_back(ServerId{id});
    machines_.emplace_back(simulation_.get_random());
  }
  map_ = make_initial_map(options);
  for (const ServerId server : servers_) {
    get_machine(server).map = map_;
    start_server(server);
  }
}

TestCluster::~TestCluster() = default;

std::string TestCluster::get_address(ServerId server) {
  return fmt::format("server-{}:7000", to_underlying(server));
}

void TestCluster::start_server(ServerId server, std::uint32_t shard_count) {
  get_machine(server).instance = std::make_unique<Instance>(*this, server, shard_count);
}

void TestCluster::schedule_restart(ServerId server) {
  const std::uint64_t boot_id = get_machine(server).state.version().boot_id();
  simulation_.schedule_after(1ms, [this, server, boot_id] {
    if (!is_running(server) || get_machine(server).state.version().boot_id() != boot_id) return;
    crash_server(server);
    start_server(server);
  });
}

DiskImage TestCluster::capture_disk(ServerId server) {
  Machine& machine = get_machine(server);
  DiskImage image{machine.disk.capture_image(), machine.store, machine.map, machine.state};
  image.store.crash(simulation_.get_random().generate_bits());
  return image;
}

DiskImage TestCluster::make_empty_disk() const { return {.map = make_initial_map(options_)}; }

void TestCluster::restore_disk(ServerId server, const DiskImage& image) {
  Machine& machine = get_machine(server);
  machine.disk.restore_image(image.files);
  machine.store = image.store;
  machine.map = image.map;
  machine.state = image.state;
}

// The clock stands still, so after a wipe the peers have to correct the epoch.
void TestCluster::mark_disk_old(ServerId server) {
  replication::mark_disk_old(get_machine(server).state, Timestamp());
}

std::size_t TestCluster::count_old_disks() const {
  return std::ranges::count_if(machines_,
                               [](const Machine& machine) { return machine.state.is_old(); });
}

std::size_t TestCluster::count_old_disks_after(ServerId restored_server, const DiskImage& image) {
  const auto get_state = [&](ServerId server) -> const proto::DiskState& {
    return server == restored_server ? image.state : get_machine(server).state;
  };
  return std::ranges::count_if(servers_, [&](ServerId server) {
    const auto reports_rollback = [&](ServerId peer) {
      const auto& versions = get_state(peer).peer_versions();
      const auto seen = versions.find(to_underlying(server));
      return seen != versions.end() && is_rolled_back(get_state(server).version(), seen->second);
    };
    return server == restored_server || get_state(server).is_old() ||
           std::ranges::any_of(servers_, reports_rollback);
  });
}

void TestCluster::deliver_map(ServerId server, const proto::ClusterMap& map) {
  Machine& machine = get_machine(server);
  if (map.version() <= machine.map.version()) return;
  machine.map = map;
  if (machine.instance == nullptr) return;
  for (Shard& shard : machine.instance->shards) shard.get_manager().follow_cluster_map();
}

void TestCluster::deliver_map_to_all() {
  for (const ServerId server : servers_) deliver_map(server, map_);
}

proto::GroupPlacement& TestCluster::get_placement(GroupId group) {
  return *map_.mutable_partitions(static_cast<int>(to_underlying(group)));
}

void TestCluster::start_move(GroupId group, ServerId add_server, ServerId remove_server) {
  map_.set_version(map_.version() + 1);
  proto::GroupMove move;
  move.set_version(map_.version());
  move.set_add_server(to_underlying(add_server));
  move.set_remove_server(to_underlying(remove_server));
  protocol::start_move(get_placement(group), move);
}

bool TestCluster::is_move_complete(GroupId group) {
  return std::ranges::any_of(servers_, [&](ServerId server) {
    return has_replica(server, group) &&
           protocol::is_move_complete(get_placement(group),
                                      get_replica(server, group).get_status());
  });
}

void TestCluster::finish_move(GroupId group) {
  map_.set_version(map_.version() + 1);
  protocol::finish_move(get_placement(group));
}

void TestCluster::follow_forced_recovery(GroupId group, const proto::Membership& membership) {
  map_.set_version(map_.version() + 1);
  protocol::follow_forced_recovery(get_placement(group), membership, map_.version());
}

void TestCluster::set_server_state(ServerId server, proto::ServerInfo::State state) {
  map_.set_version(map_.version() + 1);
  map_.mutable_servers(static_cast<int>(to_underlying(server)) - 1)->set_state(state);
}

bool TestCluster::has_replica(ServerId server, GroupId group) {
  return is_running(server) && get_host(server, group).find_replica(group) != nullptr;
}

bool TestCluster::has_cells(ServerId server, GroupId group) {
  bool is_found = false;
  get_machine(server).store.scan(
      storage::KeySpace{group, 1}.get_first_key(),
      storage::KeySpace{GroupId{to_underlying(group) + 1}}.get_first_key(),
      [&](std::string_view /*key*/, std::string_view /*value*/) { return !(is_found = true); });
  return is_found;
}

void TestCluster::crash_server(ServerId server, simulation::CrashKind kind) {
  Machine& machine = get_machine(server);
  machine.instance->process.crash(kind);
  machine.instance.reset();
  if (kind == simulation::CrashKind::kPowerLoss) machine.disk.crash();
  machine.store.crash(simulation_.get_random().generate_bits());
}

void TestCluster::isolate_server(ServerId server) {
  for (const ServerId other : servers_) {
    if (other != server) get_network().partition_hosts({get_address(server)}, {get_address(other)});
  }
}

bool TestCluster::is_running(ServerId server) const {
  return machines_[to_underlying(server) - 1].instance != nullptr;
}

simulation::Process& TestCluster::get_process(ServerId server) {
  return get_machine(server).instance->process;
}

simulation::SimulatedExecutor& TestCluster::get_log_executor(ServerId server) {
  return get_machine(server).instance->log_executor;
}

simulation::SimulatedExecutor& TestCluster::get_store_executor(ServerId server) {
  return get_machine(server).instance->store_executor;
}

CommitPolicy& TestCluster::get_commit_policy(ServerId server) {
  return get_machine(server).instance->commit_policy;
}

ReplicaHost& TestCluster::get_host(ServerId server, GroupId group) {
  std::deque<Shard>& shards = get_machine(server).instance->shards;
  return shards[get_shard(group, shards.size())].get_host();
}

GroupReplica& TestCluster::get_replica(ServerId server, GroupId group) {
  return *get_host(server, group).find_replica(group);
}

std::optional<ServerId> TestCluster::find_leader(GroupId group) {
  const std::map<Term, ServerId>& leaders = histories_[group].leaders;
  if (leaders.empty()) return std::nullopt;
  const auto [term, server] = *leaders.rbegin();
  if (!has_replica(server, group) || get_replica(server, group).get_leader_term() != term) {
    return std::nullopt;
  }
  return server;
}

std::uint64_t TestCluster::sum_counter(std::uint64_t Counters::* counter) {
  std::uint64_t sum = 0;
  for (Machine& machine : machines_) {
    if (machine.instance == nullptr) continue;
    for (Shard& shard : machine.instance->shards) sum += shard.get_host().get_counters().*counter;
  }
  return sum;
}

bool TestCluster::has_converged() {
  return std::ranges::all_of(histories_, [&](const auto& element) {
    const GroupId group = element.first;
    const std::optional<ServerId> leader = find_leader(group);
    if (!leader) return false;
    GroupReplica& expected = get_replica(*leader, group);
    const auto& members = get_placement(group).servers();
    if (expected.get_status().in_sync_servers_size() != members.size()) return false;
    return std::ranges::all_of(members, [&](std::uint32_t id) {
      const ServerId server{id};
      if (!has_replica(server, group)) return false;
      GroupReplica& replica = get_replica(server, group);
      return replica.get_leader() == leader &&
             replica.get_applied_index() == expected.get_status().last_index() &&
             replica.get_store().compute_digest() == expected.get_store().compute_digest();
    });
  });
}

void TestCluster::start_proposal(ServerId server, GroupId group,
                                 std::optional<Result<void>>* result) {
  get_machine(server).instance->operations.spawn(run_proposal(get_replica(server, group), result));
}

void TestCluster::start_barrier(ServerId server, GroupId group,
                                std::optional<Result<void>>* result) {
  get_machine(server).instance->operations.spawn(run_barrier(get_replica(server, group), result));
}

bool TestCluster::wait_until(absl::FunctionRef<bool()> condition, runtime::Duration timeout) {
  return simulation_.run_until(condition, timeout);
}

bool TestCluster::commit_commands(int count, GroupId group) {
  constexpr int kMaxFailures = 100;
  for (int failure_count = 0; count > 0 && failure_count < kMaxFailures;) {
    if (!wait_until([&] { return find_leader(group).has_value(); })) return false;
    std::optional<Result<void>> result;
    start_proposal(*find_leader(group), group, &result);
    check(wait_until([&] { return result.has_value(); }), "a proposal completes");
    if (result->has_value()) {
      --count;
    } else {
      ++failure_count;
      simulation_.run_for(10ms);
    }
  }
  return count == 0;
}

TestCluster::Machine& TestCluster::get_machine(ServerId server) {
  return machines_[to_underlying(server) - 1];
}

Task<void> TestCluster::run_proposal(Replica& replica, std::optional<Result<void>>* result) {
  GroupHistory& history = histories_[replica.get_group()];
  const LogIndex previous_index = history.acknowledged_index;
  const Result<std::any> applied = co_await replica.propose(
      replica.get_leader_term().value_or(0), fmt::format("command {}", ++command_count_));
  if (applied) {
    const auto index = std::any_cast<LogIndex>(*applied);
    if (index <= previous_index) violations_.emplace_back("an acknowledged index was reused");
    history.acknowledged_index = std::max(history.acknowledged_index, index);
  }
  if (result != nullptr) *result = applied ? Result<void>() : applied.error();
}

Task<void> TestCluster::run_barrier(Replica& replica, std::optional<Result<void>>* result) {
  const LogIndex acknowledged_index = histories_[replica.get_group()].acknowledged_index;
  const Result<void> barrier = co_await replica.wait_for_read_barrier();
  if (barrier && replica.get_applied_index() < acknowledged_index) {
    violations_.emplace_back("a barrier passed without an acknowledged command");
  }
  if (const std::optional<Term> term = barrier ? replica.get_leader_term() : std::nullopt) {
    runtime::MonotonicTime& expiry = histories_[replica.get_group()].lease_expiries[*term];
    expiry = std::max(expiry, replica.get_leadership_proof_time() + kMaxLeaseDuration);
  }
  if (result != nullptr) *result = barrier;
}

}  // namespace tetherfs::replication
