#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "server/server.h"
#include "simulation/configuration.h"
#include "simulation/data_disks.h"
#include "simulation/election_checker.h"
#include "simulation/outcome.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"
#include "simulation/runtime/simulated_key_value_store.h"

namespace tetherfs::simulation {

// A machine that runs the production server. Its disk, store and wall clock outlive crashes.
class ServerNode {
 public:
  struct Image {
    SimulatedDisk::Image files;
    SimulatedKeyValueStore::Contents store_contents;
    std::optional<DataDisks::Images> data_disks{};  // Without them, the data disks stay unchanged.
  };

  // The references must outlive the node. The server is stopped until
  // ensure_running.
  ServerNode(Simulation& simulation, const Configuration& configuration, ServerId id,
             proto::ClusterMap cluster_map, ElectionChecker& elections);
  ~ServerNode();

  [[nodiscard]] ServerId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_address() const { return address_; }
  // Stands for server.backup, and outlives the disk. Its map is the last that the server has
  // stored.
  [[nodiscard]] const proto::ServerBackup& get_backup_file() const { return backup_file_; }
  void set_backup_file(const proto::ServerBackup& backup) { backup_file_ = backup; }
  [[nodiscard]] const proto::ClusterMap& get_backup_map() const {
    return backup_file_.cluster_map();
  }
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] DataDisks& get_data_disks() { return data_disks_; }
  [[nodiscard]] const DataDisks& get_data_disks() const { return data_disks_; }
  // Returns the files on all mounted disks, including temporary files.
  [[nodiscard]] std::vector<std::string> list_chunk_files() const {
    return data_disks_.list_chunk_files();
  }

  // A paused server counts as running.
  [[nodiscard]] bool is_running() const { return process_ && !process_->is_crashed(); }
  // Requires is_running.
  [[nodiscard]] const server::Server& get_server() const { return *server_; }

  // Starts the server, with a random shard count, unless it is running or disabled.
  void ensure_running();
  // Calls DataDisks::update_disks if the server runs.
  void update_data_disks();
  // Returns whether the server runs without that data disk.
  [[nodiscard]] bool has_detached_disk(chunk::DiskId id) {
    return is_running() && !server_->get_disks().is_attached(id);
  }
  // Cuts the power until enable, which starts the server.
  void disable();
  void enable();
  [[nodiscard]] bool is_disabled() const { return is_disabled_; }
  // Returns a block-level snapshot of the disk and the store. Requires is_running.
  [[nodiscard]] Image capture_image() { return {disk_.capture_image(), store_.get_contents()}; }
  // `evidence` becomes ServerRuntime::old_disk_evidence until a start has completed.
  void restart_on_image(const Image& image, std::string evidence);
  // May be called from a callback of the server. A kill keeps the unsynced writes to the disk,
  // which a later power loss may still discard.
  void crash(CrashKind kind);
  void pause() { process_->pause(); }
  // Pauses only the log's executor, which is then usually between a write and its sync.
  void stall_log_after_next_write();
  // Pauses each executor of the log, the store and the chunks with `probability`.
  void stall_executors(double probability);
  // Ends a pause and a stall.
  void resume();
  void set_wall_offset(Duration offset);
  // Returns the error of the wall clock, from jumps and drift together. Requires is_running.
  [[nodiscard]] Duration get_clock_error();
  void set_executor_latency(DurationRange latency);

  // Adds the counters of every run of the server.
  void add_counters(Counters& counters) const;

 private:
  void update_backup_file(const proto::ClusterMap& map);
  void erase_storage();
  void restart_after_rollback();
  void destroy_server();
  void add_current_counters(Counters& counters) const;

  Simulation& simulation_;
  const Configuration& configuration_;
  ElectionChecker& elections_;
  ServerId id_;
  std::string address_;
  proto::ServerBackup backup_file_;
  std::string old_disk_evidence_;
  SimulatedDisk disk_;
  DataDisks data_disks_{simulation_.get_random(), disk_};
  SimulatedKeyValueStore store_;
  Duration wall_offset_{};
  bool has_lost_power_ = false;
  bool is_disabled_ = false;
  bool is_storage_discarded_ = false;
  Counters previous_counters_;
  std::optional<Process> process_;
  std::vector<SimulatedExecutor*> executors_;
  std::optional<server::Server> server_;
};

}  // namespace tetherfs::simulation
