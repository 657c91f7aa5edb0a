#include "black_box/disk_faults.h"

#include <stdexcept>
#include <string>

#include "black_box/features.h"

namespace tetherfs::black_box {
namespace {

namespace fs = std::filesystem;

struct DataDisk {
  int index = 0;
  fs::path path;
  std::string id;
};

// Returns an active disk of the target.
DataDisk choose_disk(Fault& fault) {
  DataDisk disk{.index = fault.draw_integer(0, kDataDiskCount - 1)};
  disk.path = get_disk_path(fault.testbed.servers.get_cluster(), fault.get_target(), disk.index);
  const bool is_found = cluster_test::wait_until([&] {
    const std::string output = fault.testbed.admin.run_command({"disk", "list", "--json"}).output;
    if (output.empty()) return false;
    const nlohmann::json report = nlohmann::json::parse(output);
    for (const nlohmann::json& entry : report.at("disks")) {
      if (entry.at("path") == disk.path.string() && entry.at("state") == "active")
        disk.id = entry.at("id");
    }
    return !disk.id.empty();
  });
  if (!is_found) throw ViolationError("availability", disk.path.string() + " is not active");
  return disk;
}

// A removal continues after its command has timed out, and a repetition may then find no disk. So
// one attempt gets all the time, and only refusals are repeated.
void remove_disk(const Fault& fault, const DataDisk& disk) {
  fault.testbed.admin.repeat_until_success({"disk", "remove", disk.id, "--timeout-seconds=70"});
}

void swap_device(const Fault& fault, const DataDisk& disk) {
  fs::remove_all(disk.path);
  add_data_disk(fault.testbed.servers.get_cluster(), fault.get_target(), disk.index);
}

}  // namespace

void fail_and_replace_disk(Fault& fault) {
  const DataDisk disk = choose_disk(fault);
  fault.testbed.admin.repeat_until_success({"disk", "fail", disk.id, "--timeout-seconds=10"});
  swap_device(fault, disk);
  remove_disk(fault, disk);
}

void remove_and_replace_disk(Fault& fault) {
  const DataDisk disk = choose_disk(fault);
  remove_disk(fault, disk);
  swap_device(fault, disk);
}

}  // namespace tetherfs::black_box
