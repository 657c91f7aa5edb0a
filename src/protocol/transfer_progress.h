#pragma once

#include <algorithm>

#include "protocol/disk.pb.h"

namespace tetherfs::protocol {

// Adds to `total` the progress of work that runs in parallel with it.
inline void add_progress(const proto::TransferProgress& part, proto::TransferProgress& total) {
  total.set_finished_count(total.finished_count() + part.finished_count());
  total.set_remaining_count(total.remaining_count() + part.remaining_count());
  total.set_elapsed_milliseconds(
      std::max(total.elapsed_milliseconds(), part.elapsed_milliseconds()));
}

}  // namespace tetherfs::protocol
