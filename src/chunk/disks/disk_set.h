#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "chunk/disks/data_disk.h"
#include "chunk/files/chunk_key.h"
#include "protocol/cluster.pb.h"

namespace tetherfs::chunk {

inline constexpr std::size_t kMaxDataDiskCount = 100;

// The pointers are valid as long as their DiskSet.
using DiskList = std::vector<DataDisk*>;

// The disks of one server: which are attached, and the record of each that it has had. Thread-safe,
// and does no I/O.
//
// A chunk is in the directory of its group on any one attached disk. Nothing but the *generation*
// tells the replicas that files have come or gone with a disk: what a replica knows of its files
// holds only for the generation in which it learned that.
class DiskSet {
 public:
  // `registry` is the durable one. The built-in disk is evacuated once a data disk is registered
  // and Feature::kDataDisks is active.
  DiskSet(const ServiceOptions& options, DiskRuntime builtin_disk,
          const proto::DiskRegistry& registry);

  // Registers the disk if it is new. Returns false, without any effect, unless can_attach_disk
  // holds.
  bool attach_disk(DiskRuntime disk);
  // False if the disk is attached, failed or removed, or an earlier attachment still has
  // operations.
  [[nodiscard]] bool can_attach_disk(DiskId id) const;
  // For a disk that was unmounted. It may be attached again.
  void detach_disk(DiskId id);
  // Returns nothing for an unknown disk.
  [[nodiscard]] std::optional<proto::DiskRecord> find_record(DiskId id) const;
  [[nodiscard]] bool is_attached(DiskId id) const;
  // Sets why the configured directory `path` cannot be used. An empty `error` ends the report.
  void set_directory_error(const std::string& path, const std::string& error);
  // Adopts the feature version of `map`, and the states that it has for the disks of `server`.
  void follow_cluster_map(const proto::ClusterMap& map, ServerId server);
  // Call on one thread, once per kDiskTickInterval.
  void tick();

  [[nodiscard]] std::uint64_t get_generation() const { return generation_; }
  // True if a disk that is neither failed nor removed is detached, so an absent file may return.
  [[nodiscard]] bool has_offline_disk() const;
  [[nodiscard]] DiskList list_disks() const;
  // Gives Error::kNotFound if the disk has failed or was removed, and Error::kUnavailable if it is
  // not attached for another reason.
  [[nodiscard]] Result<DataDisk*> find_disk(DiskId id) const;
  // Its threads remain after its removal.
  [[nodiscard]] DataDisk& get_builtin_disk() const { return *builtin_disk_; }
  // Returns the attached disks in the order in which to look for the chunk: first those that are
  // being removed, so that a search cannot miss a file that moves, and then by capacity-weighted
  // rendezvous hashing.
  [[nodiscard]] DiskList rank_disks(GroupId group, ChunkKey key) const;
  // Returns how many operations keep every attached disk busy.
  [[nodiscard]] std::size_t get_pipeline_depth() const;

  // Reports the files that `shard` has moved off a disk with Role::kRemoving, and has yet to move.
  // The disk is removed once each of `shard_count` shards has reported that none remain.
  void record_evacuation(const DataDisk& disk, ShardIndex shard, std::uint32_t shard_count,
                         const proto::TransferProgress& progress);

  // Returns the registry if it differs from the durable one. Pass it to record_stored_registry once
  // it is durable.
  [[nodiscard]] std::optional<proto::DiskRegistry> find_unstored_registry() const;
  void record_stored_registry(proto::DiskRegistry registry);

  void record_builtin_space(proto::Space space) { builtin_disk_->record_space(std::move(space)); }
  // Returns the sum over the writable disks.
  [[nodiscard]] proto::Space get_space() const;
  // Sets `disks` and `disk_errors`. Omits a removed disk unless `map` lists it for `server`.
  void fill_status(const proto::ClusterMap& map, ServerId server, proto::ShardStatus& status) const;

 private:
  struct Entry {
    proto::DiskRecord record;
    DataDisk* disk = nullptr;  // The latest attachment.
    bool has_timed_out = false;
    std::map<ShardIndex, proto::TransferProgress> evacuations;

    [[nodiscard]] bool is_attached() const { return disk != nullptr && !disk->is_detached(); }
    [[nodiscard]] bool is_in_use() const {
      return disk != nullptr && (is_attached() || !disk->is_idle());
    }
  };

  void fail_disk(DataDisk& disk, const std::string& cause);
  // These require `mutex_`.
  DataDisk* create_disk(DiskRuntime runtime);
  [[nodiscard]] bool is_attachable(DiskId id) const;
  void raise_state(Entry& entry, proto::DiskRecord::State state, const std::string& cause);
  void detach_with_files(Entry& entry);
  void update_roles();
  [[nodiscard]] static proto::DiskStatus get_status(const Entry& entry, proto::DiskRecord record);

  const ServiceOptions options_;
  std::atomic<std::uint64_t> generation_ = 0;
  mutable std::mutex mutex_;  // Guards the rest.
  // Operations may refer to any attachment, so none is destroyed.
  std::vector<std::shared_ptr<DataDisk>> attachments_;
  DataDisk* const builtin_disk_;
  std::map<DiskId, Entry> entries_;  // Includes the built-in disk, whose record is not durable.
  proto::DiskRegistry stored_registry_;
  std::map<std::string, std::string> directory_errors_;
  bool has_feature_version_ = false;
};

}  // namespace tetherfs::chunk
