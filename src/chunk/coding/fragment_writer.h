#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chunk/coding/fragment_placement.h"
#include "chunk/coding/fragment_reconciler.h"

namespace tetherfs::chunk {

// Writes fragments of one stripe. The watermark stays below their ids while this object exists.
// Afterwards, each file that no entry has listed is deleted, whatever became of the proposal.
class FragmentWriter {
 public:
  // The references must outlive this object.
  FragmentWriter(const GroupContext& group, FragmentReconciler& reconciler,
                 FragmentPlacement placement, WriteKind kind = WriteKind::kRepair)
      : group_(group), reconciler_(reconciler), placement_(std::move(placement)), kind_(kind) {
    reconciler_.begin_write(map_version_);
  }
  FragmentWriter(const FragmentWriter&) = delete;
  FragmentWriter& operator=(const FragmentWriter&) = delete;
  ~FragmentWriter();

  // Makes `data` durable as fragment `index`, and tries other disks after a failure. Gives
  // Error::kNoSpace if the placement has no disk, and Error::kCorrupt if `data` fails `checksum`.
  Task<Result<proto::FragmentRecord>> store_fragment(int index, std::string data,
                                                     std::uint64_t checksum);
  // Logs `command`, which lists the stored fragments. Gives Error::kUnavailable, without an effect,
  // if one of them may have been lost since its write.
  Task<Result<void>> commit_fragments(proto::ChunkCommand command);

 private:
  struct StoredFragment {
    DiskAddress address;
    std::optional<std::uint64_t> inventory_id;  // Of its server, before the write.
  };

  [[nodiscard]] bool is_present(const StoredFragment& fragment) const;

  const GroupContext& group_;
  FragmentReconciler& reconciler_;
  FragmentPlacement placement_;
  WriteKind kind_;
  std::uint64_t map_version_ = group_.shard.cluster_map.version();
  std::shared_ptr<void> watermark_hold_ = group_.leader.hold_watermark();
  std::vector<proto::FragmentRecord> attempts_;
  std::vector<StoredFragment> stored_fragments_;
};

}  // namespace tetherfs::chunk
