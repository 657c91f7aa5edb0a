#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <utility>

#include "metadata/state/object.h"
#include "protocol/content.pb.h"

namespace tetherfs::metadata {

// Earlier versions of the files that clients are reading in several pages, so that all pages of a
// read can show one version. They are in the leader's memory only, and never affect a command.
// Beyond a fixed count or size the oldest is dropped, and its readers start again.
class ExtentSnapshots {
 public:
  // By end offset, each extent cell that has changed since the snapshot, as it was then.
  using PreviousCells = std::map<std::uint64_t, std::optional<proto::Extent>>;

  // Keeps the current version of `file` within [begin_offset, end_offset) for one more reader.
  void retain_snapshot(const Object& file, std::uint64_t begin_offset, std::uint64_t end_offset);
  void release_snapshot(ObjectId file, Timestamp change_time);
  // Returns null unless that version is kept for all of [begin_offset, end_offset).
  [[nodiscard]] const PreviousCells* find_snapshot(ObjectId file, Timestamp change_time,
                                                   std::uint64_t begin_offset,
                                                   std::uint64_t end_offset) const;

  // Call for each `extent` that is stored or, with `is_erased`, erased.
  void record_change(ObjectId file, const proto::Extent& extent, bool is_erased);

 private:
  struct Snapshot {
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
    std::uint64_t sequence = 0;  // Orders the snapshots by their creation.
    std::size_t reader_count = 0;
    std::size_t byte_count = 0;
    PreviousCells cells;
  };
  using Snapshots = std::map<std::pair<ObjectId, Timestamp>, Snapshot>;

  void erase_snapshot(Snapshots::iterator snapshot);
  void enforce_limits();

  Snapshots snapshots_;
  std::uint64_t last_sequence_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace tetherfs::metadata
