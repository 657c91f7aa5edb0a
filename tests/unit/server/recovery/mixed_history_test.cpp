// A backup that is refreshed across a restore holds log segments of two histories.
#include <filesystem>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/disk/posix_disk.h"
#include "server/recovery/quarantine.h"
#include "storage/log/segmented_log.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

// Appends one frame of one sector per term. A segment holds three. Returns the end position.
std::uint64_t append_terms(const fs::path& path, const std::vector<Term>& terms) {
  const auto disk = runtime::open_posix_disk(path);
  storage::SegmentedLog log(*disk, {.segment_bytes = 2560}, terms.front());
  for (const Term term : terms) {
    proto::WalRecords records;
    proto::WalRecord& record = *records.add_records();
    record.set_type(proto::WalRecord::HARD_STATE);
    record.set_term(term);
    log.append_records(records.SerializeAsString());
    log.sync();
  }
  return log.get_end_position();
}

TEST(MixedHistoryTest, SegmentOfAnotherHistoryWithTheSameOffsetIsQuarantined) {
  const storage::ScratchDirectory scratch;
  const fs::path discarded_path = scratch.get_path() / "discarded";
  const fs::path current_path = scratch.get_path() / "current";
  const std::vector<std::string> names = {"wal-000000000001", "wal-000000000002"};
  const std::uint64_t position = append_terms(discarded_path, {1});
  fs::copy(discarded_path, current_path);
  append_terms(discarded_path, {2, 3, 4});
  quarantine_leftover_segments(discarded_path, names, position);
  ASSERT_TRUE(fs::exists(discarded_path / names[1]));

  append_terms(current_path, {12, 13});
  fs::copy_file(discarded_path / names[1], current_path / names[1]);
  quarantine_leftover_segments(current_path, names, position);
  EXPECT_TRUE(fs::exists(current_path / names[0]));
  EXPECT_TRUE(fs::exists(current_path / "damaged-segments" / names[1]));
}

}  // namespace
}  // namespace tetherfs::server
