#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include <absl/container/btree_map.h>

#include "chunk/coding/group_context.h"
#include "runtime/task_scope.h"

namespace tetherfs::chunk {

// Logs the corruption of those of `fragments` that are still listed. They are on one disk.
Task<Result<void>> mark_fragments_corrupt(const GroupContext& group,
                                          std::vector<StripeTable::IndexEntry> fragments);

// Keeps the fragment files of a group equal to its catalog, during one term of its leader.
//
// A file is deleted only if its id is below the watermark and not listed, because it then never
// will be. The candidates are the fragments that this leader has released. Everything else shows in
// a listing of the disk, which follows an election, a restart of its server, a failed deletion, and
// the end of each scrub period. A listed fragment that the disk lacks is marked as corrupt.
//
// A deletion also waits until every voter has the entry that released the file. A forced recovery
// from any one of them thus finds all fragments that its log lists.
class FragmentReconciler {
 public:
  explicit FragmentReconciler(const GroupContext& group);

  // Deletes the file once it is certain not to be listed.
  void release_fragment(const proto::FragmentRecord& fragment);
  // Makes every disk due for a listing. Returns the argument for has_completed_listings.
  std::uint64_t request_listings() { return ++request_count_; }
  // True if each online disk has been reconciled since that request.
  [[nodiscard]] bool has_completed_listings(std::uint64_t request_count) const;

  // Both take the version of the map by which a FragmentWriter chooses its disks.
  void begin_write(std::uint64_t map_version) { write_map_versions_.insert(map_version); }
  void end_write(std::uint64_t map_version) { write_map_versions_.extract(map_version); }
  // Returns the current version if there is no write.
  [[nodiscard]] std::uint64_t get_oldest_write_map_version() const {
    return write_map_versions_.empty() ? group_.shard.cluster_map.version()
                                       : *write_map_versions_.begin();
  }

  // Both take the disk of a fragment whose log entry is proposed.
  void begin_commit(DiskAddress address) { committing_disks_.insert(address); }
  void end_commit(DiskAddress address) { committing_disks_.extract(address); }
  // As CodingStatus.degraded_servers.
  [[nodiscard]] std::set<ServerId> list_degraded_servers() const;

  // As CodingStatus.listed_inventories.
  [[nodiscard]] std::map<ServerId, std::uint64_t> get_listed_inventory_ids() const;
  // Returns how many online disks await a listing or a deletion.
  [[nodiscard]] std::uint32_t count_pending_disks() const;
  // As CodingStatus.retained_fragment_count.
  [[nodiscard]] std::uint64_t count_retained_fragments() const;

 private:
  // A listing is due when any of these changes.
  struct ListingVersion {
    std::uint64_t inventory_id = 0;
    std::uint64_t request_count = 0;
    Term collectable_recovery_term = 0;

    bool operator==(const ListingVersion&) const = default;
  };

  struct DiskState {
    std::optional<ListingVersion> listing_version;
    std::uint64_t listed_inventory_id = 0;  // Of the last listing that has finished.
    // With a log index at which each was no longer listed. That entry may not exist yet.
    absl::btree_map<ChunkKey, LogIndex> released_keys;
    std::uint64_t completed_request_count = 0;
    std::uint64_t retained_count = 0;
    runtime::TaskScope task;
  };

  [[nodiscard]] ListingVersion get_listing_version(const OnlineDisk& disk) const;
  [[nodiscard]] bool is_pending(const OnlineDisk& disk) const;
  Task<void> follow_disks();
  Task<void> reconcile_disk(OnlineDisk disk);
  Task<Result<void>> compare_files(DiskAddress address);
  Task<Result<std::vector<ChunkKey>>> list_files(DiskAddress address, ChunkKey watermark);
  Task<Result<void>> handle_unindexed_file(DiskAddress address, ChunkKey key);
  Task<Result<void>> delete_released_files(DiskAddress address);
  Task<Result<proto::Response>> call_disk_server(DiskAddress address, ChunkKey watermark,
                                                 proto::FragmentRequest operation) const;

  const GroupContext& group_;
  std::uint64_t request_count_ = 0;
  std::size_t active_listing_count_ = 0;
  std::multiset<std::uint64_t> write_map_versions_;
  std::multiset<DiskAddress> committing_disks_;
  std::map<DiskAddress, DiskState> disks_;
  runtime::TaskScope task_;
};

}  // namespace tetherfs::chunk
