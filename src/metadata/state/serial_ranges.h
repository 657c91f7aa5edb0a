// A partition issues serials in ascending order within a *range*, and each term starts a range at a
// random unused serial. The store lists the used part of each earlier range, so one history never
// repeats a serial. journal/serial-ranges.md gives the probability that two histories share one.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "protocol/partition.pb.h"
#include "storage/row_store.h"

namespace tetherfs::metadata {

[[nodiscard]] inline std::uint64_t get_range_last_serial(const proto::PartitionHeader& header) {
  return header.range_seed() == 0 ? kMaxSerial : header.range_last_serial();
}

// Returns whether the log of `store` has issued or skipped `serial`.
[[nodiscard]] bool is_serial_used(storage::RowStore& store, const proto::PartitionHeader& header,
                                  std::uint64_t serial);

// Ends the range of `header`, and starts one at the first unused serial from `first_serial` on, in
// cyclic order. The new range is empty if every serial is used.
void start_serial_range(storage::RowStore& store, proto::PartitionHeader& header,
                        std::uint64_t first_serial);

}  // namespace tetherfs::metadata
