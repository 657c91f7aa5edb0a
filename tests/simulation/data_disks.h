#pragma once

#include <cstdint>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include "server/server.h"
#include "simulation/runtime/process.h"
#include "simulation/runtime/simulated_disk.h"

namespace tetherfs::simulation {

// The disks on which one machine keeps chunks. It attaches them as server::DiskAttacher does, and
// unplugs each that the server has declared failed or removed.
class DataDisks {
 public:
  struct Disk {
    Disk(Random& random, chunk::DiskId disk_id) : id(disk_id), files(random) {}

    chunk::DiskId id;
    SimulatedDisk files;
    std::vector<SimulatedExecutor*> executors;  // Of the running process, once it has attached it.
    bool is_mounted = true;
    bool is_unplugged = false;
    bool is_broken = false;
    bool is_full = false;
    bool is_leaving = false;  // Its removal was requested.
    int stall_count = 0;      // The stalls in progress.
  };

  // Both must outlive this object.
  DataDisks(Random& random, SimulatedDisk& data_directory)
      : random_(random), data_directory_(data_directory) {}

  // Has no effect at the limit on the number of disks.
  void add_disk();
  // Returns the disks that take chunks and have no fault.
  [[nodiscard]] std::vector<Disk*> list_healthy_disks();
  [[nodiscard]] bool has_full_disk() const;
  void free_space();

  using Images = std::vector<SimulatedDisk::Image>;
  [[nodiscard]] Images capture_images();
  // The server must have crashed, and no disk may have been added since the capture of `images`.
  void restore_images(const Images& images);

  // Attaches and detaches the disks of a running server. Throws SeedFailure if one of its replicas
  // claims to have every chunk but lacks one that has left with a disk.
  void update_disks(Process& process, server::Server& server);
  void record_crash(bool has_lost_power);
  // True if the server uses a disk whose files are about to be lost.
  [[nodiscard]] bool has_undetected_failure() const;

  // Both also take chunk::kBuiltinDisk.
  [[nodiscard]] SimulatedDisk& get_files(chunk::DiskId id);
  [[nodiscard]] bool is_in_use(chunk::DiskId id) const;

  // These cover the data directory and the mounted disks. A name may appear once for each.
  [[nodiscard]] std::vector<std::string> list_chunk_files() const;
  void flip_random_bit(const std::string& name);
  void remove_chunk_files();

 private:
  static void attach_disk(Process& process, chunk::DiskSet& disks, Disk& disk);
  void check_departed_files(const server::Server& server);

  Random& random_;
  SimulatedDisk& data_directory_;
  std::deque<Disk> disks_;
  std::set<std::string> departed_files_;  // Those that no check has covered yet.
};

}  // namespace tetherfs::simulation
