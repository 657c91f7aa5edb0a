// The members of MembershipFaults that act on data disks.
#include "base/probe.h"
#include "simulation/membership_faults.h"

namespace tetherfs::simulation {

using namespace std::chrono_literals;

// On a server without data disks, the addition starts the evacuation of the data directory.
DataDisks::Disk* MembershipFaults::choose_data_disk(ServerNode& target, bool fills_disk) {
  std::vector<DataDisks::Disk*> disks = target.get_data_disks().list_healthy_disks();
  // A long stall detaches a disk, until update_data_disks follows its end. A server with only full
  // disks left gives Error::kNoSpace, which the workloads treat as a violation.
  if (fills_disk || target.get_data_disks().has_full_disk()) {
    std::erase_if(disks, [&](const DataDisks::Disk* disk) {
      return disk->stall_count > 0 || target.has_detached_disk(disk->id);
    });
  }
  if (disks.size() >= 2) return random_.choose_element(disks);
  target.get_data_disks().add_disk();
  target.update_data_disks();
  return nullptr;
}

// The request may be refused, but the next sync fails in any case.
void MembershipFaults::fail_data_disk(ServerNode& target) {
  DataDisks::Disk* disk = choose_data_disk(target);
  if (disk == nullptr || !can_lose_data(target)) return;
  recovering_node_ = &target;
  disk->is_broken = true;
  disk->files.set_sync_failure(true);
  if (random_.generate_bool(0.5)) return;
  proto::MembershipRequest change;
  change.set_fail_disk(disk->id);
  start_change(change, hit_probe<"simulator.disk_failure_accepted">);
}

void MembershipFaults::unmount_data_disk(ServerNode& target) {
  DataDisks::Disk* disk = choose_data_disk(target);
  if (disk == nullptr || !can_lose_data(target)) return;
  recovering_node_ = &target;
  disk->is_mounted = false;
  target.update_data_disks();
  simulation_.schedule_after(random_.generate_duration({100ms, 3s}),
                             [disk] { disk->is_mounted = true; });
}

void MembershipFaults::remove_data_disk(ServerNode& target) {
  DataDisks::Disk* disk = choose_data_disk(target);
  if (disk == nullptr) return;
  disk->is_leaving = true;
  proto::MembershipRequest change;
  change.set_remove_disk(disk->id);
  start_change(change, hit_probe<"simulator.disk_removal_accepted">);
}

void MembershipFaults::fill_data_disk(ServerNode& target) {
  DataDisks::Disk* disk = choose_data_disk(target, /*fills_disk=*/true);
  if (disk == nullptr) return;
  disk->is_full = true;
  simulation_.schedule_after(random_.generate_duration({500ms, 4s}),
                             [disk] { disk->is_full = false; });
}

// The stall may exceed chunk::ServiceOptions::disk_timeout.
void MembershipFaults::stall_data_disk(ServerNode& target) {
  DataDisks::Disk* disk = choose_data_disk(target);
  if (disk == nullptr) return;
  for (SimulatedExecutor* executor : disk->executors) executor->set_paused(true);
  ++disk->stall_count;
  simulation_.schedule_after(random_.generate_duration({500ms, 5s}), [&target, disk] {
    --disk->stall_count;
    target.resume();
  });
}

}  // namespace tetherfs::simulation
