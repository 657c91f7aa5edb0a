#include "test_group.h"

#include <span>

#include <gtest/gtest.h>

#include "raft/validation.h"

namespace tetherfs::raft {

TestGroup::TestGroup(std::uint32_t voter_count, Options options, std::uint32_t spare_count)
    : options_(options) {
  for (std::uint32_t id = 1; id <= voter_count + spare_count; ++id)
    servers_.push_back(ServerId{id});
  for (const ServerId server : servers_) {
    *machines_[server].durable.base.mutable_membership() =
        make_membership(std::span(servers_).first(voter_count));
  }
  for (const ServerId server : servers_) restart_server(server);
}

void TestGroup::collect_output(ServerId server) {
  Machine& machine = machines_.at(server);
  Node& node = *machine.node;
  Output output = node.take_output();
  if (output.write) store_write(machine, *output.write);
  for (OutboundMessage& outbound : output.messages) {
    EXPECT_TRUE(is_well_formed(outbound.message));
    packets_.push_back({server, outbound.receiver, std::move(outbound.message)});
  }
  for (const ServerId receiver : output.snapshot_receivers) {
    proto::RaftMessage message;
    message.set_term(node.get_term());
    *message.mutable_snapshot_chunk()->mutable_metadata() =
        node.get_log().describe_prefix(node.get_commit_index());
    packets_.push_back({server, receiver, std::move(message)});
  }
  check_safety(server);
  for (const Output::Fetch& fetch : output.fetches) {
    node.on_entries_fetched(fetch, {machine.written.entries.at(fetch.first_index)});
  }
  if (!output.fetches.empty()) collect_output(server);
}

void TestGroup::deliver_packet(Packet packet) {
  if (packet.message.has_snapshot_chunk()) {
    receive_snapshot(packet);
  } else {
    get_node(packet.receiver).receive(packet.sender, std::move(packet.message));
  }
}

bool TestGroup::sync_write(ServerId server) {
  Machine& machine = machines_.at(server);
  if (machine.pending_writes.empty()) return false;
  machine.durable = std::move(machine.pending_writes.front().second);
  machine.node->on_write_durable(machine.pending_writes.front().first);
  machine.pending_writes.pop_front();
  return true;
}

void TestGroup::restart_server(ServerId server) {
  Machine& machine = machines_.at(server);
  machine.pending_writes.clear();
  machine.reads.clear();
  machine.written = machine.durable;
  machine.checked_index = machine.durable.base.index();
  Log log(machine.durable.base);
  for (const auto& [index, entry] : machine.durable.entries) log.append(entry);
  machine.node.emplace(server, options_, machine.durable.hard_state, std::move(log),
                       machine.durable.base.index(), ++restart_count_);
  for (auto& [peer, peer_machine] : machines_) {
    if (peer == server) continue;
    machine.node->set_reachable(peer, true);
    if (peer_machine.node) peer_machine.node->on_peer_restarted(server);
  }
}

void TestGroup::restart_without_last_entry(ServerId server) {
  auto& entries = machines_.at(server).durable.entries;
  entries.erase(std::prev(entries.end()));
  restart_server(server);
}

void TestGroup::compact_log(ServerId server) {
  collect_output(server);
  while (sync_write(server)) collect_output(server);
  Machine& machine = machines_.at(server);
  const LogIndex index = machine.node->get_commit_index();
  set_base(machine.durable, machine.node->get_log().describe_prefix(index), true);
  machine.written = machine.durable;
  machine.node->compact_log(index);
}

void TestGroup::start_read(ServerId server) {
  Node& node = get_node(server);
  if (const Result<ReadRound> round = node.request_read_round()) {
    machines_.at(server).reads.push_back({node.get_term(), *round, get_committed_count()});
  }
}

void TestGroup::set_isolated(ServerId server, bool is_isolated) {
  machines_.at(server).is_isolated = is_isolated;
}

void TestGroup::set_disk_stalled(ServerId server, bool is_stalled) {
  machines_.at(server).is_disk_stalled = is_stalled;
}

std::vector<Packet> TestGroup::run_until_idle() {
  std::vector<Packet> delivered;
  do {
    for (const Packet& packet : std::exchange(packets_, {})) {
      if (machines_.at(packet.sender).is_isolated || machines_.at(packet.receiver).is_isolated) {
        continue;
      }
      delivered.push_back(packet);
      deliver_packet(packet);
    }
    for (const auto& [server, machine] : machines_) {
      collect_output(server);
      while (!machine.is_disk_stalled && sync_write(server)) collect_output(server);
    }
  } while (!packets_.empty());
  return delivered;
}

void TestGroup::run_ticks(int count) {
  for (int tick = 0; tick < count; ++tick) {
    for (const ServerId server : servers_) {
      if (get_node(server).needs_tick()) get_node(server).tick();
    }
    run_until_idle();
  }
}

void TestGroup::run_election(ServerId server) {
  for (const ServerId other : servers_) {
    Node& node = get_node(other);
    if (node.get_leader()) node.suspect_peer(*node.get_leader());
    collect_output(other);
  }
  packets_.clear();
  get_node(server).campaign();
  run_until_idle();
}

void TestGroup::set_base(DiskState& disk, const proto::SnapshotMetadata& base, bool keeps_suffix) {
  disk.base = base;
  disk.entries.erase(disk.entries.begin(),
                     keeps_suffix ? disk.entries.upper_bound(base.index()) : disk.entries.end());
}

void TestGroup::store_write(Machine& machine, const Output::Write& write) {
  DiskState& disk = machine.written;
  if (write.hard_state) disk.hard_state = *write.hard_state;
  if (write.first_index) {
    const Log& log = machine.node->get_log();
    disk.entries.erase(disk.entries.lower_bound(*write.first_index), disk.entries.end());
    for (LogIndex index = *write.first_index; index <= log.get_last_index(); ++index) {
      disk.entries[index] = log.get_entry(index);
    }
  }
  machine.pending_writes.emplace_back(write.id, disk);
}

// The snapshot is durable at once, even if earlier writes of the hard state are not.
void TestGroup::receive_snapshot(const Packet& packet) {
  Machine& machine = machines_.at(packet.receiver);
  const proto::SnapshotMetadata& snapshot = packet.message.snapshot_chunk().metadata();
  if (machine.node->accept_leader(packet.sender, packet.message.term()) &&
      !machine.node->commit_if_present(snapshot)) {
    set_base(machine.durable, snapshot, false);
    set_base(machine.written, snapshot, false);
    for (auto& [write, disk] : machine.pending_writes) set_base(disk, snapshot, false);
    machine.node->restore_snapshot(snapshot);
    machine.checked_index = snapshot.index();
    ++snapshot_count_;
  }
  get_node(packet.sender).on_snapshot_ended(packet.receiver);
}

void TestGroup::check_safety(ServerId server) {
  Machine& machine = machines_.at(server);
  const Node& node = *machine.node;
  if (node.is_leader()) {
    EXPECT_EQ(leaders_.try_emplace(node.get_term(), server).first->second, server)
        << "two leaders in term " << node.get_term();
  }
  while (machine.checked_index < node.get_commit_index()) {
    ++machine.checked_index;
    check_committed_entry(machine.checked_index, node.get_log().get_entry(machine.checked_index));
  }
  std::erase_if(machine.reads, [&](const PendingRead& read) {
    if (read.term != node.get_term()) return true;
    if (read.round > node.get_confirmed_read_round()) return false;
    EXPECT_GE(node.get_commit_index(), read.committed_count) << "stale read";
    return true;
  });
}

void TestGroup::check_committed_entry(LogIndex index, const proto::RaftEntry& entry) {
  if (index > committed_.size()) committed_.push_back(entry.SerializeAsString());
  EXPECT_EQ(committed_.at(index - 1), entry.SerializeAsString()) << "index " << index;
}

}  // namespace tetherfs::raft
