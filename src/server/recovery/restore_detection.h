// Local evidence that the files of a data directory were copied or restored. A change of their
// owner or mode is no evidence, although it sets their change times as a restore does.
//
// The *stamp* is a file that each start creates. A copy of the directory, or a restore from before
// that start, gives it another inode number or birth time.
//
// The *witness* reveals a restore from the same run. The server appends each durable position of
// the log to it, so a restore has to do one of these:
//
// - Skip it, which leaves a position beyond the end of the restored log.
// - Truncate it, which frees the blocks that are allocated beyond its end. No tool copies those.
// - Write it again in place, which fills the hole at its start.
// - Replace it, or overwrite it with an earlier witness. Its header then names another inode.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <string>

#include <absl/functional/function_ref.h>

#include "protocol/cluster.pb.h"
#include "runtime/disk/disk.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::server {

inline constexpr std::array kStampFileNames{"stamp-1", "stamp-2"};

// Creates a new stamp and describes it in `identity`. The caller stores `identity` and then removes
// the previous stamp.
void create_stamp(runtime::Disk& disk, proto::DataDirectoryIdentity& identity);

// Installs the witness of a start that ended just after it stored `identity`. Call this before the
// next two functions.
void finish_interrupted_start(runtime::Disk& disk, const proto::DataDirectoryIdentity& identity);

// True if the stamp or the witness was replaced or rewritten. `newest_log_name` names the newest
// log segment.
[[nodiscard]] bool is_copied_or_restored(runtime::Disk& disk,
                                         const proto::DataDirectoryIdentity& identity,
                                         const std::string& newest_log_name);

// Returns a position that the log has reached since the start that `identity` describes, or 0.
[[nodiscard]] std::uint64_t read_witnessed_log_position(
    runtime::Disk& disk, const proto::DataDirectoryIdentity& identity);

// Maintains the witness. It ignores errors in writing positions, because a witness that is behind
// is no evidence.
class WitnessWriter {
 public:
  // Replaces the witness by one for `stamp`. `store_identity` must store the identity that
  // describes `stamp`. It runs while both witnesses exist, so that the stored identity always has
  // one.
  void start_witness(runtime::Disk& disk, const proto::FileIdentity& stamp,
                     absl::FunctionRef<void()> store_identity);
  // Call after `position` is durable and before that is acknowledged. It is thread-safe, and may
  // precede start_witness.
  void append_position(std::uint64_t position);
  // Call periodically. Repeats the last position, so that the witness differs from its copies even
  // if a power loss discards its end. Replaces a witness that is large.
  void refresh_witness(runtime::Disk& disk);

 private:
  void replace_witness(runtime::Disk& disk, absl::FunctionRef<void()> before_rename);

  std::int64_t stamp_change_time_ = 0;
  bool has_blocks_beyond_end_ = false;

  std::mutex mutex_;  // Guards the remaining members.
  runtime::FileDescriptor file_;
  std::size_t file_bytes_ = 0;
  std::uint64_t position_ = 0;
};

}  // namespace tetherfs::server
