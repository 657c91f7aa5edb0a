#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "raft/node.h"

namespace tetherfs::raft {

struct Packet {
  ServerId sender;
  ServerId receiver;
  proto::RaftMessage message;
};

// Nodes with a model of their disks and network, in which nothing happens until a test says so.
// Whenever it collects output, it checks Raft's safety properties and fails the test.
class TestGroup {
 public:
  // Servers 1 to `voter_count` are the voters; the spare servers after them are no members.
  explicit TestGroup(std::uint32_t voter_count, Options options = {},
                     std::uint32_t spare_count = 0);

  [[nodiscard]] const std::vector<ServerId>& get_servers() const { return servers_; }
  [[nodiscard]] Node& get_node(ServerId server) { return *machines_.at(server).node; }
  [[nodiscard]] std::deque<Packet>& get_packets() { return packets_; }
  [[nodiscard]] LogIndex get_committed_count() const { return committed_.size(); }
  [[nodiscard]] std::uint64_t get_snapshot_count() const { return snapshot_count_; }

  // Single steps.
  void collect_output(ServerId server);
  void deliver_packet(Packet packet);
  // Makes the oldest pending write durable. Returns false if there is none.
  bool sync_write(ServerId server);
  // Loses the pending writes.
  void restart_server(ServerId server);
  // Restarts `server` without its last durable entry, as after corruption to the end of its log.
  void restart_without_last_entry(ServerId server);
  void compact_log(ServerId server);
  void start_read(ServerId server);

  // Drops the packets of an isolated server, without telling any node.
  void set_isolated(ServerId server, bool is_isolated);
  void set_disk_stalled(ServerId server, bool is_stalled);

  // Delivers packets and syncs writes until none remain. Returns the delivered packets.
  std::vector<Packet> run_until_idle();
  void run_ticks(int count);
  // Has all nodes abandon their leader, and `server` campaign.
  void run_election(ServerId server);

 private:
  struct DiskState {
    HardState hard_state;
    proto::SnapshotMetadata base;
    std::map<LogIndex, proto::RaftEntry> entries;
  };

  struct PendingRead {
    Term term;
    ReadRound round;
    LogIndex committed_count;
  };

  struct Machine {
    std::optional<Node> node;
    DiskState durable;
    DiskState written;
    std::deque<std::pair<WriteId, DiskState>> pending_writes;
    std::vector<PendingRead> reads;
    LogIndex checked_index = 0;
    bool is_isolated = false;
    bool is_disk_stalled = false;
  };

  static void set_base(DiskState& disk, const proto::SnapshotMetadata& base, bool keeps_suffix);
  static void store_write(Machine& machine, const Output::Write& write);
  void receive_snapshot(const Packet& packet);
  void check_safety(ServerId server);
  void check_committed_entry(LogIndex index, const proto::RaftEntry& entry);

  Options options_;
  std::vector<ServerId> servers_;
  std::map<ServerId, Machine> machines_;
  std::deque<Packet> packets_;
  std::uint64_t restart_count_ = 0;
  std::uint64_t snapshot_count_ = 0;
  std::map<Term, ServerId> leaders_;
  std::vector<std::string> committed_;  // Serialized entries, from index 1.
};

}  // namespace tetherfs::raft
