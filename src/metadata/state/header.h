#pragma once

#include <fmt/core.h>

#include "metadata/state/tables.h"
#include "protocol/features.h"
#include "protocol/partition.pb.h"

namespace tetherfs::metadata {

// The partition's counters, mirrored in memory.
class Header {
 public:
  explicit Header(storage::RowStore& store) : store_(store) {}

  void load() {
    record_ = find_record<proto::PartitionHeader>(store_, kHeaderRow, kRecordColumn)
                  .value_or(proto::PartitionHeader());
    require_supported_format();
  }

  [[nodiscard]] const proto::PartitionHeader* operator->() const { return &record_; }

  [[nodiscard]] const proto::PartitionHeader& operator*() const { return record_; }

  // Depends only on the log, so applying a command may use it.
  [[nodiscard]] bool has_feature(protocol::Feature feature) const {
    return record_.feature_version() >= static_cast<std::uint32_t>(feature);
  }

  // Returns TrashRecord.directory_version. Other partitions keep the records of removals that a
  // forced recovery has lost here. Each history id exceeds the earlier ones by 2^43 or more.
  [[nodiscard]] std::uint64_t get_directory_version(std::uint64_t entry_version) const {
    return has_feature(protocol::Feature::kTrashVerification) ? record_.history_id() + entry_version
                                                              : 0;
  }

  void update(absl::FunctionRef<void(proto::PartitionHeader&)> change) {
    change(record_);
    require_supported_format();
    put_record(store_, kHeaderRow, kRecordColumn, record_);
  }

  // Rounds `time` up, so that a busy partition rarely writes the header for it.
  void set_clock_time(std::int64_t time) {
    constexpr std::int64_t kRoundingMask = (1 << 22) - 1;  // About 4 ms.
    time |= kRoundingMask;
    if (time == record_.clock_time() || !has_feature(protocol::Feature::kStoredClock)) return;
    update([time](proto::PartitionHeader& header) { header.set_clock_time(time); });
  }

 private:
  void require_supported_format() const {
    if (record_.format_version() <= kPartitionFormatVersion) return;
    abort_process(fmt::format("partition format version {} is newer than the supported version {}",
                              record_.format_version(), kPartitionFormatVersion));
  }

  storage::RowStore& store_;
  proto::PartitionHeader record_;
};

}  // namespace tetherfs::metadata
