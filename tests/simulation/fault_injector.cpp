#include "simulation/fault_injector.h"

#include <ranges>
#include <utility>

#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "simulation/session_frames.h"

namespace tetherfs::simulation {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Simulation& simulation, const Configuration& configuration,
                             Cluster& cluster, MembershipFaults& membership,
                             std::deque<ClientNode>& clients, Workload& workload,
                             ApplicationWorkload& applications, Counters& counters)
    : simulation_(simulation),
      random_(simulation.get_random()),
      network_(simulation.get_network()),
      configuration_(configuration),
      cluster_(cluster),
      membership_(membership),
      clients_(clients),
      workload_(workload),
      applications_(applications),
      counters_(counters),
      enabled_faults_(list_faults()) {
  random_.shuffle_elements(enabled_faults_);
  enabled_faults_.resize(random_.generate_between<std::size_t>(1, enabled_faults_.size()));
}

std::vector<FaultInjector::Fault> FaultInjector::list_faults() {
  const auto bind_own = [this](auto method) { return std::bind_front(method, this); };
  const auto bind_membership = [this](auto method) {
    return std::bind_front(method, &membership_);
  };
  return {
      {"kill", bind_own(&FaultInjector::kill_server)},
      {"power_loss", bind_own(&FaultInjector::cut_power)},
      {"power_loss_during_sync", bind_own(&FaultInjector::cut_power_during_sync)},
      {"power_loss_of_all_servers", bind_own(&FaultInjector::cut_power_of_all_servers)},
      {"power_loss_after_stalled_syncs",
       bind_own(&FaultInjector::cut_power_after_stalling_all_syncs)},
      {"stalled_sync", bind_own(&FaultInjector::stall_sync)},
      {"simultaneous_candidates", bind_own(&FaultInjector::synchronize_candidates)},
      {"stalled_disk", bind_own(&FaultInjector::stall_disk)},
      {"pause", bind_own(&FaultInjector::pause_server)},
      {"slow_disk", bind_own(&FaultInjector::slow_down_disk)},
      {"clock_jump", bind_own(&FaultInjector::jump_server_clock)},
      {"isolation", bind_own(&FaultInjector::isolate_server)},
      {"isolation_with_reset", bind_own(&FaultInjector::reset_and_isolate_server)},
      {"pause_and_isolation", bind_own(&FaultInjector::pause_and_isolate_server)},
      {"read_of_deposed_leader", bind_own(&FaultInjector::read_from_deposed_leader)},
      {"network_split", bind_own(&FaultInjector::split_network)},
      {"one_way_partition", bind_own(&FaultInjector::block_random_directions)},
      {"connection_reset", bind_own(&FaultInjector::reset_connections)},
      {"silent_connection", bind_own(&FaultInjector::silence_connections)},
      {"client", bind_own(&FaultInjector::disturb_client)},
      {"chunk_corruption", bind_membership(&MembershipFaults::corrupt_chunks)},
      {"failed_data_disk", bind_membership(&MembershipFaults::fail_data_disk)},
      {"unmounted_data_disk", bind_membership(&MembershipFaults::unmount_data_disk)},
      {"removed_data_disk", bind_membership(&MembershipFaults::remove_data_disk)},
      {"full_data_disk", bind_membership(&MembershipFaults::fill_data_disk)},
      {"stalled_data_disk", bind_membership(&MembershipFaults::stall_data_disk)},
      {"scrub", [this](ServerNode& /*target*/) { membership_.start_scrubs(); }},
      {"slow_writer", bind_own(&FaultInjector::suspend_writer)},
      {"slow_lock_holder", bind_own(&FaultInjector::suspend_lock_holder)},
      {"silent_cache_holder", bind_own(&FaultInjector::silence_cache_holder)},
      {"lost_recall", bind_own(&FaultInjector::lose_recall)},
      {"kill_of_granting_leader", bind_own(&FaultInjector::kill_granting_leader)},
      {"power_loss_after_parallel_commit",
       bind_own(&FaultInjector::cut_power_after_parallel_commit)},
      {"drain", bind_membership(&MembershipFaults::drain_server)},
      {"removal_of_live_server", bind_membership(&MembershipFaults::remove_live_server)},
      {"removal_of_dead_server", bind_membership(&MembershipFaults::remove_dead_server)},
      {"lost_server", bind_membership(&MembershipFaults::lose_server)},
      {"empty_disk", bind_membership(&MembershipFaults::wipe_disk)},
      {"restored_disk", bind_membership(&MembershipFaults::restore_disk)},
      {"rolled_back_disk", bind_own(&FaultInjector::roll_back_disk)},
      {"added_server", [this](ServerNode& /*target*/) { membership_.add_server(); }},
  };
}

void FaultInjector::inject_fault() {
  const Fault& fault = random_.choose_element(enabled_faults_);
  ServerNode& target = choose_target();
  spdlog::info("fault {} with target {}", fault.name, target.get_address());
  ++counters_[fmt::format("fault.{}", fault.name)];
  fault.inject(target);
}

void FaultInjector::enable_frame_faults() {
  network_.set_options(configuration_.network);
  if (notification_loss_probability_ == 0) return;
  network_.set_loss_filter([this](std::string_view frame) {
    if (!is_session_notification(frame) || !random_.generate_bool(notification_loss_probability_))
      return false;
    hit_probe<"simulator.session_notification_lost">();
    return true;
  });
}

void FaultInjector::heal_all_faults() {
  spdlog::info("all faults end");
  ++heal_count_;
  network_.set_options({.latency = configuration_.network.latency});
  network_.set_loss_filter(nullptr);
  network_.heal_partitions();
  for (ServerNode& node : cluster_.get_nodes()) {
    node.get_disk().schedule_power_loss(0, nullptr);
    node.ensure_running();
    node.resume();
    node.get_data_disks().free_space();
    node.set_wall_offset(0s);
    node.set_executor_latency(configuration_.process.executor_latency);
  }
  for (ClientNode& client : clients_) {
    client.get_process().resume();
    client.get_process().get_clock().set_wall_offset(0s);
  }
}

void FaultInjector::kill_server(ServerNode& target) { crash_and_restart(target, CrashKind::kKill); }

void FaultInjector::cut_power(ServerNode& target) {
  crash_and_restart(target, CrashKind::kPowerLoss);
}

// After a kill, the interrupted sync may be one of the recovery.
void FaultInjector::cut_power_during_sync(ServerNode& target) {
  if (random_.generate_bool(0.3)) kill_server(target);
  target.get_disk().schedule_power_loss(random_.generate_below(4), [this, &target] {
    spdlog::info("{} loses power during a sync", target.get_address());
    cut_power(target);
  });
}

void FaultInjector::cut_power_of_all_servers(ServerNode& /*target*/) {
  for (ServerNode& node : cluster_.get_nodes()) cut_power(node);
}

// The stall leaves time for an acknowledgement that did not wait for its sync to reach the client.
void FaultInjector::cut_power_after_stalling_all_syncs(ServerNode& target) {
  for (ServerNode& node : cluster_.get_nodes()) node.stall_log_after_next_write();
  simulation_.run_for(random_.generate_duration({10ms, 60ms}));
  cut_power_of_all_servers(target);
}

void FaultInjector::stall_sync(ServerNode& target) {
  target.stall_log_after_next_write();
  schedule_recovery("stalled sync of " + target.get_address(), [&target] { target.resume(); });
}

// A pre-vote waits for the pending syncs, so all survivors receive theirs when the stall ends.
void FaultInjector::synchronize_candidates(ServerNode& target) {
  for (ServerNode& node : cluster_.get_nodes()) node.stall_log_after_next_write();
  simulation_.run_for(30ms);
  kill_server(target);
  schedule_recovery("stall of all syncs", 200ms, [this] {
    for (ServerNode& node : cluster_.get_nodes()) node.resume();
  });
}

// Lasts long enough for the server to give up its leaderships. If a power loss ends a stall of the
// log alone, the store is ahead of the log by whole terms.
void FaultInjector::stall_disk(ServerNode& target) {
  target.stall_executors(random_.choose_value({0.3, 1.0}));
  const bool ends_in_power_loss = random_.generate_bool(0.3);
  schedule_recovery("disk stall of " + target.get_address(), random_.generate_duration({1s, 6s}),
                    [this, &target, ends_in_power_loss, heal_count = heal_count_] {
                      if (ends_in_power_loss && heal_count == heal_count_) return cut_power(target);
                      target.resume();
                    });
}

void FaultInjector::pause_server(ServerNode& target) {
  target.pause();
  schedule_recovery("pause of " + target.get_address(), [&target] { target.resume(); });
}

void FaultInjector::slow_down_disk(ServerNode& target) {
  target.set_executor_latency({5ms, random_.choose_value<Duration>({30ms, 400ms})});
  schedule_recovery("slow disk of " + target.get_address(), [this, &target] {
    target.set_executor_latency(configuration_.process.executor_latency);
  });
}

void FaultInjector::jump_server_clock(ServerNode& target) {
  const Duration offset = generate_clock_offset();
  applications_.record_server_clock_offset(offset);
  target.set_wall_offset(offset);
}

// Clients still reach the server, so a deposed leader gets the chance to serve a stale read.
void FaultInjector::isolate_server(ServerNode& target) {
  network_.partition_hosts({target.get_address()}, list_other_servers(target));
  schedule_network_recovery();
}

// The followers elect a successor at once, while the leader's lease lasts and clients reach it.
void FaultInjector::reset_and_isolate_server(ServerNode& target) {
  for (ClientNode& client : clients_) client.queue_scenarios(30);
  network_.reset_connections(target.get_address(), 1.0);
  simulation_.run_for(configuration_.network.latency.max);
  isolate_server(target);
}

// A leader that resumes behind a partition still believes that it leads. New clients try it first,
// after its successor has acknowledged changes.
void FaultInjector::pause_and_isolate_server(ServerNode& target) {
  network_.partition_hosts({target.get_address()}, list_other_servers(target));
  target.pause();
  for (ClientNode& client : clients_) client.queue_scenarios(30);
  simulation_.run_for(random_.generate_duration({500ms, 1s}));
  target.resume();
  for (ClientNode& client : clients_) {
    if (client.is_idle()) client.restart();
    client.queue_scenarios(5);
  }
  schedule_network_recovery();
}

// The readers reach only the paused leader. Their lookups start after its successor has created the
// name, and are waiting when it resumes, before it can notice that it has no majority.
void FaultInjector::read_from_deposed_leader(ServerNode& target) {
  ServerNode* root_leader = cluster_.find_leader(kRootPartition);
  ServerNode& leader = root_leader != nullptr ? *root_leader : target;
  const std::vector<std::string> other_servers = list_other_servers(leader);
  network_.partition_hosts({leader.get_address()}, other_servers);
  leader.pause();
  const EntryHint entry = generate_polled_entry();
  start_creation(clients_.front(), entry);
  simulation_.run_for(1500ms);
  for (ClientNode& reader : clients_ | std::views::drop(1)) {
    network_.partition_hosts({reader.get_process().get_address()}, other_servers);
    if (reader.is_idle()) reader.restart();
    start_polling(reader, entry);
  }
  simulation_.run_for(random_.generate_duration({1ms, 20ms}));
  leader.resume();
  schedule_network_recovery();
}

void FaultInjector::split_network(ServerNode& target) {
  std::vector<std::string> target_side{target.get_address()};
  std::vector<std::string> other_side;
  for (const std::string& address : list_other_hosts(target)) {
    (random_.generate_bool(0.35) ? target_side : other_side).push_back(address);
  }
  spdlog::info("{} are cut off from the other hosts", target_side);
  network_.partition_hosts(target_side, other_side);
  schedule_network_recovery();
}

void FaultInjector::block_random_directions(ServerNode& target) {
  const bool is_outbound = random_.generate_bool(0.5);
  const double probability = random_.choose_value({0.4, 1.0});
  for (const std::string& address : list_other_hosts(target)) {
    if (!random_.generate_bool(probability)) continue;
    const std::string& sender = is_outbound ? target.get_address() : address;
    const std::string& receiver = is_outbound ? address : target.get_address();
    spdlog::info("{} cannot send to {}", sender, receiver);
    network_.block_direction(sender, receiver);
  }
  schedule_network_recovery();
}

void FaultInjector::reset_connections(ServerNode& target) {
  network_.reset_connections(target.get_address(), random_.choose_value({0.3, 1.0}));
}

void FaultInjector::silence_connections(ServerNode& target) {
  network_.silence_connections(target.get_address(), random_.choose_value({0.3, 1.0}));
}

void FaultInjector::disturb_client(ServerNode& /*target*/) {
  ClientNode& client = random_.choose_element(clients_);
  switch (random_.generate_below(3)) {
    case 0:
      return client.restart();
    case 1:
      return client.get_process().get_clock().set_wall_offset(generate_clock_offset());
    default:
      client.get_process().pause();
      return schedule_recovery("pause of " + client.get_process().get_address(),
                               [&client] { client.get_process().resume(); });
  }
}

// Only a reachable peer that has seen the later state detects a rollback without local evidence, so
// no other fault is active from the snapshot until the detection.
void FaultInjector::roll_back_disk(ServerNode& target) {
  if (!membership_.can_lose_data(target)) return;
  heal_all_faults();
  network_.reset_silenced_connections();
  const ServerNode::Image image = target.capture_image();
  for (ClientNode& client : clients_) client.queue_scenarios(30);
  simulation_.run_for(random_.generate_duration({1s, 2s}));
  membership_.roll_back_disk(target, image);
  simulation_.run_for(500ms);
  enable_frame_faults();
}

// Strikes between the upload of a chunk and its commit, and lasts until the chunk may be collected.
void FaultInjector::suspend_writer(ServerNode& /*target*/) {
  ClientNode& writer = random_.choose_element(clients_);
  const auto count_chunk_files = [this] {
    std::size_t file_count = 0;
    for (const ServerNode& node : cluster_.get_nodes())
      file_count += node.list_chunk_files().size();
    return file_count;
  };
  const std::size_t file_count = count_chunk_files();
  writer.start_background_task(
      [this, &writer] { return workload_.write_chunk(writer.get_session()); });
  if (!simulation_.run_until([&] { return count_chunk_files() > file_count; }, 50ms)) return;
  hit_probe<"simulator.writer_suspended">();
  const Duration grace = configuration_.get_orphan_grace();
  suspend_client(writer, random_.generate_duration({grace, 3 * grace}));
}

// Strikes between the holder's read of the counter and its write, while the others wait for the
// lock.
void FaultInjector::suspend_lock_holder(ServerNode& /*target*/) {
  if (!applications_.get_directory()) return;
  const auto start_increment = [this](ClientNode& client) {
    client.start_background_task([this, &client] {
      return applications_.increment_counter(client.get_unrecorded_session(), 1ms);
    });
  };
  ClientNode& holder = random_.choose_element(clients_);
  start_increment(holder);
  const Client& client = holder.get_unrecorded_session().client;
  if (!simulation_.run_until([&] { return applications_.is_lock_holder(client); }, 300ms)) return;
  hit_probe<"simulator.lock_holder_suspended">();
  const Duration lease = configuration_.get_lock_lease();
  if (random_.generate_bool(0.25)) {
    holder.restart();
  } else {
    suspend_client(holder, random_.generate_duration({lease / 2, 3 * lease}));
  }
  for (ClientNode& other : clients_) {
    if (&other != &holder) start_increment(other);
  }
}

// One client keeps reading an entry, and cannot receive the recall for another client's change. It
// may be frozen with a reply in flight, and the server that granted the entry may fail.
void FaultInjector::silence_cache_holder(ServerNode& target) {
  const std::vector<EntryHint> entries = workload_.get_hints().list_entries(std::nullopt);
  if (entries.empty()) return;
  const EntryHint entry = random_.choose_element(entries);
  const std::size_t index = random_.generate_below(clients_.size());
  ClientNode& reader = clients_[index];
  ClientNode& writer = clients_[(index + 1) % clients_.size()];
  start_polling(reader, entry);
  simulation_.run_for(random_.choose_value<Duration>({100us, 300us, 50ms}));
  const bool is_frozen = random_.generate_bool(0.6);
  if (is_frozen) reader.get_process().pause();
  simulation_.run_for(20ms);
  isolate_client(reader, 1s);
  if (random_.generate_bool(0.3)) kill_server(target);
  writer.start_background_task(
      [this, &writer, entry] { return workload_.change_entry(writer.get_session(), entry); });
  simulation_.run_for(random_.generate_duration({400ms, 700ms}));
  if (is_frozen) reader.get_process().resume();
}

// The reader misses the notification, and goes on renewing its lease after the change.
void FaultInjector::lose_recall(ServerNode& /*target*/) {
  const EntryHint entry = generate_polled_entry();
  ClientNode& reader = clients_.back();
  ClientNode& writer = clients_.front();
  start_polling(reader, entry);
  simulation_.run_for(450ms);
  isolate_client(reader, 30ms);
  start_creation(writer, entry);
  simulation_.run_for(25ms);
  network_.reset_connections(reader.get_process().get_address());
  simulation_.run_for(25ms);
  start_polling(reader, entry);
  simulation_.run_for(500ms);
}

// The readers use the rest of their leases while the next leader receives the creation of their
// name.
void FaultInjector::kill_granting_leader(ServerNode& target) {
  const EntryHint entry = generate_polled_entry();
  const auto readers = clients_ | std::views::drop(1);
  for (ClientNode& reader : readers) start_polling(reader, entry);
  simulation_.run_for(30ms);
  for (ClientNode& reader : readers) isolate_client(reader, 500ms);
  ServerNode* leader = cluster_.find_leader(kRootPartition);
  kill_server(leader != nullptr ? *leader : target);
  start_creation(clients_.front(), entry);
  simulation_.run_for(400ms);
}

// The name is new, because those of the workload change too often to be granted.
EntryHint FaultInjector::generate_polled_entry() {
  return {.key = {kRootId, fmt::format("polled-{}", random_.generate_below(1000))}};
}

void FaultInjector::start_creation(ClientNode& writer, const EntryHint& entry) {
  writer.start_background_task(
      [this, &writer, entry] { return workload_.create_file(writer.get_session(), entry.key); });
}

// The participants may then resolve a commit that the home partition has not recorded.
void FaultInjector::cut_power_after_parallel_commit(ServerNode& target) {
  const auto count_commits = [&target] {
    Counters counters;
    target.add_counters(counters);
    return counters["server.parallel_commits"];
  };
  const auto commit_count = count_commits();
  for (int poll_count = 0; poll_count < 500 && count_commits() == commit_count; ++poll_count) {
    simulation_.run_for(1ms);
  }
  cut_power(target);
}

void FaultInjector::start_polling(ClientNode& reader, const EntryHint& entry) {
  reader.start_background_task(
      [this, &reader, entry] { return workload_.poll_entry(reader.get_session(), entry); });
}

void FaultInjector::suspend_client(ClientNode& client, Duration duration) {
  const std::string& address = client.get_process().get_address();
  if (random_.generate_bool(0.6)) {
    client.get_process().pause();
    return schedule_recovery("pause of " + address, duration,
                             [&client] { client.get_process().resume(); });
  }
  isolate_client(client, duration);
}

void FaultInjector::isolate_client(ClientNode& client, Duration duration) {
  const std::string& address = client.get_process().get_address();
  std::vector<std::string> servers;
  for (const ServerNode& node : cluster_.get_nodes()) servers.push_back(node.get_address());
  network_.partition_hosts({address}, servers);
  schedule_recovery("isolation of " + address, duration, [this] { network_.heal_partitions(); });
}

void FaultInjector::crash_and_restart(ServerNode& target, CrashKind kind) {
  target.crash(kind);
  schedule_recovery("outage of " + target.get_address(), [&target] { target.ensure_running(); });
}

// Recoveries are idempotent, so one that runs after heal_all_faults has no effect.
void FaultInjector::schedule_recovery(std::string description, Callback recover) {
  const auto max_duration = random_.choose_value<Duration>({20ms, 300ms, 1s, 1s, 3s});
  schedule_recovery(std::move(description),
                    random_.generate_duration({max_duration / 4, max_duration}),
                    std::move(recover));
}

void FaultInjector::schedule_recovery(std::string description, Duration delay, Callback recover) {
  simulation_.schedule_after(
      delay, [description = std::move(description), recover = std::move(recover)]() mutable {
        spdlog::info("the {} ends", description);
        recover();
      });
}

void FaultInjector::schedule_network_recovery() {
  schedule_recovery("network partition", [this] { network_.heal_partitions(); });
}

ServerNode& FaultInjector::choose_target() {
  const std::uint32_t partition_count = cluster_.get_newest_map().partitions_size();
  const GroupId partition{random_.generate_below(partition_count)};
  ServerNode* leader = cluster_.find_leader(partition);
  if (leader != nullptr && random_.generate_bool(0.7)) return *leader;
  return random_.choose_element(cluster_.get_nodes());
}

Duration FaultInjector::generate_clock_offset() {
  const auto limit = random_.choose_value<Duration>({50ms, 5s, 50s, 3h});
  const Duration offset = random_.generate_duration({-limit, limit});
  spdlog::info("the wall clock offset becomes {}",
               duration_cast<std::chrono::milliseconds>(offset));
  return offset;
}

std::vector<std::string> FaultInjector::list_other_servers(const ServerNode& target) {
  std::vector<std::string> addresses;
  for (const ServerNode& node : cluster_.get_nodes()) {
    if (&node != &target) addresses.push_back(node.get_address());
  }
  return addresses;
}

std::vector<std::string> FaultInjector::list_other_hosts(const ServerNode& target) {
  std::vector<std::string> addresses = list_other_servers(target);
  for (ClientNode& client : clients_) addresses.push_back(client.get_process().get_address());
  return addresses;
}

}  // namespace tetherfs::simulation
