// Races of cached reads with resizes, on the model of a kernel before Linux 6.6. Each is too short
// for the simulator's random workloads.
#include <fcntl.h>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kTruncatedSize = 10;
constexpr std::uint64_t kAppendedSize = 20;

class CachedReadRaceTest : public ModelMountTest {
 protected:
  using ModelMountTest::ModelMountTest;

  // A cached read below i_size sends no upcall. So once a remote append has returned, no reply may
  // lower i_size below it. The daemon pauses at each instant of the lowering, in steps of 20 us.
  void expect_lowering_keeps_append(bool is_truncation_local) {
    Host host = create_host(0);
    Application thread = create_thread(host);
    int race_count = 0;
    for (Duration delay{};; delay += 20us) {
      const FilePointer file = run_task(thread.open_file(create_file(), O_RDWR)).value();
      const ObjectId id{file->inode->node};
      ASSERT_FALSE(file->uses_direct_io);
      if (!is_truncation_local) {
        // A running daemon would lower i_size before the truncation returns.
        host.get_daemon_process().pause();
        ASSERT_TRUE(
            run_task(client_->set_attributes({}, id, {.size = kTruncatedSize}, Via::kHandle)));
        host.get_daemon_process().resume();
      }
      std::optional<Result<void>> truncation;
      std::optional<Result<std::uint64_t>> size;
      std::optional<Result<Attributes>> append;
      runtime::TaskScope calls;
      calls.spawn(is_truncation_local
                      ? store_result(thread.truncate_file(*file, kTruncatedSize), truncation)
                      : store_result(thread.stat_file(*file), size));
      if (simulation_.run_until([&] { return file->inode->size < kInitialSize; }, delay)) {
        ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 10s));
        break;
      }
      host.get_daemon_process().pause();
      calls.spawn(store_result(
          client_->write({}, id, std::nullopt, std::string(kAppendedSize, 'y'), Via::kHandle),
          append));
      simulation_.run_for(3500ms);  // Outlasts a size watch, but not a size lease.
      host.get_daemon_process().resume();
      bool has_appended_bytes = false;
      bool has_lost_appended_bytes = false;
      ASSERT_TRUE(simulation_.run_until(
          [&] {
            if (append && append->value().size == kTruncatedSize + kAppendedSize) {
              const bool is_covered = file->inode->size >= append->value().size;
              has_lost_appended_bytes |= has_appended_bytes && !is_covered;
              has_appended_bytes |= is_covered;
            }
            return calls.get_task_count() == 0;
          },
          10s));
      ASSERT_FALSE(has_lost_appended_bytes) << "with a pause after " << delay / 1us << " us";
      EXPECT_TRUE(is_truncation_local ? truncation->has_value() : size->has_value());
      race_count += append->value().size == kTruncatedSize + kAppendedSize ? 1 : 0;
    }
    EXPECT_GT(race_count, 0);
  }
};

TEST_F(CachedReadRaceTest, StatAfterARemoteTruncationHidesNoReturnedAppend) {
  expect_lowering_keeps_append(/*is_truncation_local=*/false);
}

TEST_F(CachedReadRaceTest, LocalTruncationHidesNoReturnedAppend) {
  expect_lowering_keeps_append(/*is_truncation_local=*/true);
}

// No pushed size can hide a missing size lease.
class UnwatchedReadRaceTest : public CachedReadRaceTest {
 protected:
  UnwatchedReadRaceTest() : CachedReadRaceTest(make_options_without_size_watches()) {}
};

TEST_F(UnwatchedReadRaceTest, LocalTruncationHidesNoReturnedAppend) {
  expect_lowering_keeps_append(/*is_truncation_local=*/true);
}

// The writer has copied into the last page and locked the next one, but not yet sent its WRITE. The
// reader refills the last page, and keeps it while it sleeps on the next one.
TEST_F(CachedReadRaceTest, ReaderThatSleepsOnTheLockedPageOfAnExtensionGetsNoPadding) {
  Host host = create_host(0, /*max_preemption=*/40ms);
  Application writer = create_thread(host);
  Application reader = create_thread(host);
  const std::string content = std::string(kInitialSize, 'x') + std::string(kPageSize, 'y');
  for (int round = 0; round < 200; ++round) {
    const FilePointer file = run_task(writer.open_file(create_file(), O_RDWR)).value();
    ASSERT_TRUE(run_task(reader.read_file(*file, 0, kInitialSize)));
    std::optional<Result<void>> write;
    runtime::TaskScope calls;
    calls.spawn(
        store_result(writer.write_file(*file, kInitialSize, content.substr(kInitialSize)), write));
    ASSERT_TRUE(simulation_.run_until([&] { return file->inode->find_page(1) != nullptr; }, 10s));
    // As an invalidation does, despite the reference of the writer.
    file->inode->remove_page(*file->inode->find_page(0));
    const std::string data = run_task(reader.splice_file(*file, 0, content.size())).value().data;
    ASSERT_TRUE(simulation_.run_until([&] { return write.has_value(); }, 10s));
    ASSERT_TRUE(*write);
    ASSERT_GE(data.size(), kInitialSize);
    ASSERT_EQ(data, content.substr(0, data.size())) << "in round " << round;
  }
}

// The reader keeps the padded page while it sleeps on the READ of the next one. The daemon can see
// that sleep before the READ arrives.
TEST_F(CachedReadRaceTest, ReaderThatSleepsOnAQueuedReadGetsNoPadding) {
  Host host = create_host(0, /*max_preemption=*/40ms);
  Application reader = create_thread(host);
  const std::string content = std::string(kInitialSize, 'x') + std::string(kAppendedSize, 'y');
  for (int round = 0; round < 500; ++round) {
    const FilePointer file = run_task(reader.open_file(create_file(), O_RDONLY)).value();
    ASSERT_TRUE(run_task(reader.read_file(*file, 0, kInitialSize)));
    // As Kernel::raise_size leaves it if a truncation overtakes that.
    kernel::unlock_page(*file->inode->add_page(1));
    std::optional<Result<kernel::ReadResult>> read;
    runtime::TaskScope calls;
    calls.spawn(store_result(reader.splice_file(*file, 0, 2 * kPageSize), read));
    ASSERT_TRUE(run_task(client_->write({}, ObjectId{file->inode->node}, std::nullopt,
                                        content.substr(kInitialSize), Via::kHandle)));
    ASSERT_TRUE(simulation_.run_until([&] { return read.has_value(); }, 10s));
    const std::string& data = read->value().data;
    ASSERT_GE(data.size(), kInitialSize);
    ASSERT_EQ(data, content.substr(0, data.size())) << "in round " << round;
  }
}

using KnownIssueCachedReadRaceTest = CachedReadRaceTest;

// The kernel accepts no smaller size during the fallocate, which waits for the page of the READ.
TEST_F(KnownIssueCachedReadRaceTest, ReadFailsDuringAFallocateAfterARemoteTruncation) {
  Host host = create_host(0, /*max_preemption=*/2ms);
  Application writer = create_thread(host);
  Application reader = create_thread(host);
  int failure_count = 0;
  for (Duration delay{}; delay < 10ms; delay += 50us) {
    const FilePointer file = run_task(writer.open_file(create_file(), O_RDWR)).value();
    std::optional<Result<void>> allocation;
    std::optional<Result<Attributes>> truncation;
    runtime::TaskScope calls;
    calls.spawn(store_result(
        writer.allocate_range(*file, FALLOC_FL_ZERO_RANGE, kInitialSize - 1, kPageSize),
        allocation));
    simulation_.run_for(delay);
    calls.spawn(store_result(client_->set_attributes({}, ObjectId{file->inode->node},
                                                     {.size = kTruncatedSize}, Via::kHandle),
                             truncation));
    const auto result = run_task(reader.read_file(*file, 0, kTruncatedSize));
    ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 10s));
    ASSERT_TRUE(*allocation && *truncation);
    ASSERT_TRUE(result || result.has_error(Error::kUnavailable));
    failure_count += result ? 0 : 1;
  }
  EXPECT_GT(failure_count, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
