#include "storage/log/log_segment.h"

#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "simulation/runtime/simulated_disk.h"

namespace tetherfs::storage {
namespace {

// The kernel would have to read the rest of that block from the disk.
TEST(LogSegmentTest, WriteToAReusedFileEndsAtABlockBoundary) {
  constexpr std::size_t kBlockBytes = 4 * kKibibyte;
  simulation::Random random(1);
  simulation::SimulatedDisk disk(random);
  const auto file = disk.open_file("segment");
  file->write_at(0, std::string(4 * kBlockBytes, 'o'));
  LogSegment::format_file(disk, "segment", /*salt=*/1, {});
  LogSegment segment(disk, "segment");
  const auto find_old_bytes = [&] {
    std::string content(file->get_size(), '\0');
    content.resize(file->read_at(0, content));
    return content.find("oooooooo");
  };

  segment.append_frame(std::string(kBlockBytes, 'n'), kMebibyte);
  EXPECT_EQ(find_old_bytes(), 2 * kBlockBytes);
  segment.append_frame(std::string(2 * kBlockBytes - segment.get_frames().end - 100, 'n'),
                       kMebibyte);
  ASSERT_EQ(segment.get_frames().end, 2 * kBlockBytes);
  segment.write_sync_marker();
  EXPECT_EQ(find_old_bytes(), 3 * kBlockBytes);
}

}  // namespace
}  // namespace tetherfs::storage
