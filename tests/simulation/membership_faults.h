#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "simulation/cluster.h"
#include "simulation/nodes/admin_node.h"
#include "simulation/nodes/client_node.h"

namespace tetherfs::simulation {

// Changes the set of servers and destroys stored data, as far as the documented guarantees allow:
// at most one server lacks its data at a time, and at most one copy of a chunk is destroyed.
// Bits of fragments flip on only one server, so a stripe lacks at most two.
// A fault that would exceed those limits has no effect.
class MembershipFaults {
 public:
  // The references must outlive the object.
  MembershipFaults(Simulation& simulation, const Configuration& configuration, Cluster& cluster,
                   std::deque<ClientNode>& clients, Counters& counters);

  void drain_server(ServerNode& target);
  void add_server();
  void remove_live_server(ServerNode& target);
  void remove_dead_server(ServerNode& target);
  // Keeps `target` stopped until its replicas are replaced, or for at most 12 seconds.
  void lose_server(ServerNode& target);
  // Empties the disk of `target`, or flips bits of its write-ahead log.
  void wipe_disk(ServerNode& target);
  // Restarts `target` on its image of capture_images, with ServerRuntime::old_disk_evidence.
  void restore_disk(ServerNode& target);
  // Restarts `target` on `image` without evidence. A peer that has seen a later state must be
  // reachable. Throws SeedFailure if the rollback loses a state that a peer has seen, and no peer
  // reports it.
  void roll_back_disk(ServerNode& target, const ServerNode::Image& image);
  void corrupt_chunks(ServerNode& target);
  // These change one data disk of `target`. They add a disk instead if no other would remain
  // usable.
  void fail_data_disk(ServerNode& target);
  void unmount_data_disk(ServerNode& target);
  void remove_data_disk(ServerNode& target);
  void fill_data_disk(ServerNode& target);
  void stall_data_disk(ServerNode& target);
  // Checks the fragments. Sometimes also changes the code, or crashes a server while a stripe is
  // being written.
  void disturb_coding();
  // Requests a scrub of every group.
  void start_scrubs();

  [[nodiscard]] bool can_lose_data(const ServerNode& target);
  [[nodiscard]] bool has_corrupt_chunks() const { return !corrupt_chunk_files_.empty(); }
  // Replaces the image of each running server with a small probability.
  void capture_images();
  // Acts as an operator: stops removed servers, restarts the clients that are pinned to them, and
  // restarts a lost server that is due.
  void update_servers();
  // From now on update_servers undrains every server, and keeps a dead server stopped only if it
  // is being removed.
  void end_faults() { are_faults_ended_ = true; }
  [[nodiscard]] bool is_idle() const { return admin_.is_idle() && dead_node_ == nullptr; }

 private:
  void start_change(const proto::MembershipRequest& change, void (*on_accepted)());
  void start_undrain(ServerId server);
  void start_removal(const ServerNode& target);
  void stop_until_replaced(ServerNode& target);
  void leave_only_outdated_peers(const ServerNode& target);
  void stop_server(std::uint32_t id, Duration duration);
  [[nodiscard]] DataDisks::Disk* choose_data_disk(ServerNode& target, bool fills_disk = false);
  void corrupt_log(ServerNode& target);
  // Requires can_lose_data.
  void replace_disk(ServerNode& target, const ServerNode::Image& image, std::string evidence,
                    const std::string& counter_name);
  void update_dead_server(const proto::ClusterMap& map);
  [[nodiscard]] bool can_remove(const ServerNode& target) const;
  [[nodiscard]] bool has_spare_server() const;
  [[nodiscard]] bool is_data_missing() const {
    return dead_node_ != nullptr || recovering_node_ != nullptr;
  }

  Simulation& simulation_;
  Random& random_;
  const Configuration& configuration_;
  Cluster& cluster_;
  std::deque<ClientNode>& clients_;
  Counters& counters_;
  AdminNode admin_;
  std::map<ServerId, ServerNode::Image> images_;
  std::map<std::string, ServerId> corrupt_chunk_files_;
  ServerId fragment_corruption_server_{};
  std::set<ServerId> replaced_servers_;  // They have lost files of their data directories.
  std::set<ServerId> removal_targets_;
  std::set<ServerId> removed_servers_;
  ServerNode* dead_node_ = nullptr;
  Duration dead_node_restart_time_{};
  ServerNode* recovering_node_ = nullptr;
  bool is_adding_server_ = false;
  bool are_faults_ended_ = false;
};

}  // namespace tetherfs::simulation
