#include "simulation/data_disks.h"

#include <algorithm>
#include <iterator>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "chunk/catalog.h"
#include "chunk/files/chunk_file.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

namespace {

using server::kChunkDirectoryName;

constexpr std::size_t kMaxDiskCount = 8;
constexpr std::size_t kExecutorCount = 4;

// The capacities differ, and so do the shares of the servers. Some disks are half full, so
// files are rebalanced.
proto::Space measure_space(const DataDisks::Disk& disk) {
  proto::Space space;
  space.set_total_bytes((1 + disk.id % 2) << 40);
  space.set_available_bytes(disk.is_full ? 0 : space.total_bytes() >> (disk.id / 2 % 2));
  space.set_volume_id(disk.id);
  return space;
}

bool is_usable(const DataDisks::Disk& disk) { return disk.is_mounted && !disk.is_unplugged; }

}  // namespace

void DataDisks::add_disk() {
  if (disks_.size() < kMaxDiskCount) disks_.emplace_back(random_, random_.generate_bits());
}

std::vector<DataDisks::Disk*> DataDisks::list_healthy_disks() {
  std::vector<Disk*> disks;
  for (Disk& disk : disks_) {
    if (is_usable(disk) && !disk.is_broken && !disk.is_full && !disk.is_leaving) {
      disks.push_back(&disk);
    }
  }
  return disks;
}

bool DataDisks::has_full_disk() const { return std::ranges::any_of(disks_, &Disk::is_full); }

DataDisks::Images DataDisks::capture_images() {
  Images images;
  for (Disk& disk : disks_) images.push_back(disk.files.capture_image());
  return images;
}

void DataDisks::restore_images(const Images& images) {
  for (std::size_t index = 0; index < disks_.size(); ++index)
    disks_[index].files.restore_image(images.at(index));
}

void DataDisks::free_space() {
  for (Disk& disk : disks_) disk.is_full = false;
}

void DataDisks::update_disks(Process& process, server::Server& server) {
  chunk::DiskSet& attachments = server.get_disks();
  for (Disk& disk : disks_) {
    if (disk.is_unplugged) continue;
    const proto::DiskRecord record = attachments.find_record(disk.id).value_or(proto::DiskRecord());
    disk.is_unplugged = record.state() >= proto::DiskRecord::FAILED;
    if (is_usable(disk)) {
      if (attachments.can_attach_disk(disk.id)) attach_disk(process, attachments, disk);
    } else if (disk.is_unplugged || attachments.is_attached(disk.id)) {
      spdlog::info("disk {:016x} leaves {}", disk.id, process.get_address());
      attachments.detach_disk(disk.id);
      const std::vector<std::string> names = disk.files.list_files_below(kChunkDirectoryName);
      if (!names.empty()) hit_probe<"simulator.disk_left_with_chunks">();
      departed_files_.insert(names.begin(), names.end());
    }
  }
  if (!departed_files_.empty()) check_departed_files(server);
}

void DataDisks::attach_disk(Process& process, chunk::DiskSet& disks, Disk& disk) {
  while (disk.executors.size() < kExecutorCount)
    disk.executors.push_back(&process.create_executor());
  disks.attach_disk({.id = disk.id,
                     .path = process.get_address(),
                     .directory = disk.files.open_subdirectory(kChunkDirectoryName),
                     .executors = {.writers = {disk.executors[0], disk.executors[1]},
                                   .readers = {disk.executors[2]},
                                   .background = disk.executors[3]},
                     .measure_space = [&disk] { return measure_space(disk); },
                     .probe_disk = [&disk] { disk.files.sync_directory(); },
                     .initial_space = measure_space(disk),
                     .is_empty = disk.files.list_files_below(kChunkDirectoryName).empty()});
}

void DataDisks::check_departed_files(const server::Server& server) {
  const std::vector<std::string> names = list_chunk_files();
  bool has_checked_all_groups = true;
  for (const proto::ReplicaStatus& status : server.get_replica_statuses()) {
    const GroupId group{status.group()};
    if (!is_chunk_group(group)) continue;
    if (status.is_reconciling_chunks() || status.missing_chunk_count() > 0) {
      has_checked_all_groups = false;
      continue;
    }
    const chunk::Catalog catalog(server.get_store(group));
    for (const chunk::ChunkKey key : catalog.list_replicated({}, status.chunk_count())) {
      const std::string name =
          fmt::format("{}/{}/{}", kChunkDirectoryName, chunk::get_group_directory_name(group),
                      chunk::get_chunk_file_name(key));
      if (!departed_files_.contains(name)) continue;
      if (std::ranges::count(names, name) == 0) {
        throw SeedFailure(
            Outcome::kViolation,
            fmt::format("{} has left with its disk, but its replica reports no missing chunk",
                        name));
      }
      hit_probe<"simulator.departed_chunk_replaced">();
    }
  }
  if (has_checked_all_groups) departed_files_.clear();
}

void DataDisks::record_crash(bool has_lost_power) {
  for (Disk& disk : disks_) {
    disk.executors.clear();
    if (has_lost_power) disk.files.crash();
  }
}

bool DataDisks::has_undetected_failure() const {
  return std::ranges::any_of(disks_,
                             [](const Disk& disk) { return disk.is_broken && !disk.is_unplugged; });
}

SimulatedDisk& DataDisks::get_files(chunk::DiskId id) {
  return id == chunk::kBuiltinDisk ? data_directory_
                                   : std::ranges::find(disks_, id, &Disk::id)->files;
}

bool DataDisks::is_in_use(chunk::DiskId id) const {
  return id == chunk::kBuiltinDisk || is_usable(*std::ranges::find(disks_, id, &Disk::id));
}

std::vector<std::string> DataDisks::list_chunk_files() const {
  std::vector<std::string> names = data_directory_.list_files_below(kChunkDirectoryName);
  for (const Disk& disk : disks_) {
    if (!is_usable(disk)) continue;
    std::ranges::move(disk.files.list_files_below(kChunkDirectoryName), std::back_inserter(names));
  }
  return names;
}

void DataDisks::flip_random_bit(const std::string& name) {
  if (data_directory_.has_file(name)) return data_directory_.flip_random_bit(name);
  for (Disk& disk : disks_) {
    if (is_usable(disk) && disk.files.has_file(name)) return disk.files.flip_random_bit(name);
  }
}

void DataDisks::remove_chunk_files() {
  const auto remove_files = [](SimulatedDisk& files) {
    for (const std::string& name : files.list_files_below(kChunkDirectoryName))
      files.remove_file(name);
  };
  remove_files(data_directory_);
  for (Disk& disk : disks_) {
    if (is_usable(disk)) remove_files(disk.files);
  }
}

}  // namespace tetherfs::simulation
