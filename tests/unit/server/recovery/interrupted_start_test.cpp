#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "server/data_directory.h"
#include "server/disk_state_file.h"
#include "server/message_file.h"
#include "server/space/guarded_disk.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

struct SimulatedKill {};

// Starts on the intact directory `path`. Returns false if that needs more than `operation_count`
// disk operations, and was killed there.
bool try_start_server(const fs::path& path, int operation_count) {
  DataDirectory directory(path, path.parent_path() / "server.backup", FileSystemId{}, ServerId{1});
  EXPECT_EQ(directory.get_old_disk_evidence(), "");
  const auto guard = [&](std::uint64_t /*byte_count*/, DiskOperation operation) {
    if (operation_count-- == 0) throw SimulatedKill();
    operation();
  };
  try {
    directory.record_start(*make_guarded_disk(directory.get_disk(), guard, guard));
  } catch (const SimulatedKill&) {
    return false;
  }
  return true;
}

TEST(InterruptedStartTest, ChangeOfModeAfterAKillAtAnyStepIsNoEvidence) {
  const storage::ScratchDirectory scratch;
  const fs::path path = scratch.get_path() / "data";
  format_data_directory(path, ServerId{1}, {});
  fs::create_directory(path / "store");
  std::ofstream(path / "store" / "CURRENT").close();
  std::ofstream(path / "wal-000000000001").close();
  std::ofstream(path / kDiskStateFileName).close();
  ASSERT_TRUE(try_start_server(path, 1000));

  int operation_count = 0;
  for (; !try_start_server(path, operation_count); ++operation_count) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // Change times are coarse.
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      fs::permissions(entry, fs::perms::owner_all);
    }
  }
  EXPECT_GT(operation_count, 8);
}

}  // namespace
}  // namespace tetherfs::server
