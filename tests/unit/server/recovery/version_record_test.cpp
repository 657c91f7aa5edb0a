#include "server/recovery/version_record.h"

#include <atomic>
#include <chrono>
#include <cstdint>
#include <semaphore>
#include <thread>

#include <gtest/gtest.h>

#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

class VersionRecordTest : public testing::Test {
 protected:
  storage::ScratchDirectory scratch_;
  // Only the device of the data directory matters.
  ServerConfig config_{.path = scratch_.get_path() / "server.toml", .data_directory = "/proc"};
};

TEST_F(VersionRecordTest, PositionIsSyncedBeforeItIsAcknowledgedWithoutAnInterval) {
  config_.version_sync_interval = {};
  std::uint64_t synced_position = 0;
  VersionRecord record(config_, [&](int /*descriptor*/) {
    synced_position = record.read_version().value_or(proto::DiskVersion()).log_position();
    return 0;
  });
  record.start_recording({});
  record.record_position(100);
  EXPECT_EQ(synced_position, 100);
}

TEST_F(VersionRecordTest, PositionIsWrittenDuringABlockedSyncAndSyncedAfterIt) {
  constexpr std::chrono::minutes kTimeout{1};
  const std::thread::id test_thread = std::this_thread::get_id();
  int foreground_sync_count = 0;
  std::counting_semaphore<> sync_started(0);
  std::atomic<bool> is_disk_stalled = true;
  VersionRecord record(config_, [&](int /*descriptor*/) {
    if (std::this_thread::get_id() == test_thread) return ++foreground_sync_count;
    sync_started.release();
    is_disk_stalled.wait(true);
    return 0;
  });
  record.start_recording({});
  EXPECT_EQ(foreground_sync_count, 1);

  record.record_position(100);
  EXPECT_TRUE(sync_started.try_acquire_for(kTimeout));
  record.record_position(200);
  EXPECT_EQ(record.read_version().value_or(proto::DiskVersion()).log_position(), 200);
  EXPECT_EQ(foreground_sync_count, 1);

  is_disk_stalled = false;
  is_disk_stalled.notify_all();
  EXPECT_TRUE(sync_started.try_acquire_for(kTimeout));
}

}  // namespace
}  // namespace tetherfs::server
