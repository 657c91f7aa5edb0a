// The known issues that need a long preemption, on the model of a kernel before Linux 6.6.
#include <fcntl.h>

#include <algorithm>
#include <initializer_list>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;
using kernel::PreemptionPoint;

constexpr int kRoundCount = 100;
constexpr std::uint64_t kTruncatedSize = 10;

class KnownIssuePreemptedThreadTest : public ModelMountTest {
 protected:
  // Each thread, also of the daemon, is preempted at each of `points` for up to `max_preemption`.
  Host create_preempting_host(std::initializer_list<PreemptionPoint> points,
                              Duration max_preemption, bool identifies_callers) {
    kernel::KernelOptions options = make_kernel_options(max_preemption, identifies_callers);
    for (const PreemptionPoint point : points)
      options.preemption_probabilities.at(static_cast<std::size_t>(point)) = 1;
    return {simulation_, configuration_, kRootId, /*index=*/0, options};
  }

  // Returns the descriptor of a new file whose page is cached.
  FilePointer open_cached_file(Application& thread, int flags) {
    const FilePointer file = run_task(thread.open_file(create_file(), flags)).value();
    EXPECT_TRUE(run_task(thread.read_file(*file, 0, kInitialSize)));
    return file;
  }

  // Runs `change_file` once a splice(2) of the first page has started, and returns its result.
  Result<kernel::ReadResult> read_during(Application& reader, kernel::File& file,
                                         const std::function<void()>& change_file) {
    std::optional<Result<kernel::ReadResult>> read;
    runtime::TaskScope calls;
    calls.spawn(store_result(reader.splice_file(file, 0, kPageSize), read));
    change_file();
    EXPECT_TRUE(simulation_.run_until([&] { return read.has_value(); }, 60s));
    return read.value();
  }

  void append_remotely(const kernel::File& file, std::size_t byte_count) {
    EXPECT_TRUE(run_task(client_->write({}, ObjectId{file.inode->node}, std::nullopt,
                                        std::string(byte_count, 'y'), Via::kHandle)));
  }
};

// See journal/limit-cached-zeros.md.
TEST_F(KnownIssuePreemptedThreadTest, UnidentifiedReaderGetsZerosAfterATruncationAndAnAppend) {
  Host host = create_preempting_host({PreemptionPoint::kSizeCheck}, /*max_preemption=*/2s,
                                     /*identifies_callers=*/false);
  Application reader = create_thread(host);
  int zero_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    const FilePointer file = open_cached_file(reader, O_RDONLY);
    const auto result = read_during(reader, *file, [&] {
      EXPECT_TRUE(run_task(
          client_->set_attributes({}, ObjectId{file->inode->node}, {.size = 0}, Via::kHandle)));
      append_remotely(*file, kPageSize);
    });
    zero_count += static_cast<int>(std::ranges::count(result.value().data, '\0'));
  }
  EXPECT_GT(zero_count, 0);
}

// See journal/bugs/truncation-zeroes-page-of-reader.md.
TEST_F(KnownIssuePreemptedThreadTest, ReaderGetsZerosIfATruncationOvertakesTheEviction) {
  Host host = create_preempting_host({PreemptionPoint::kCopy, PreemptionPoint::kWakeup},
                                     /*max_preemption=*/2s, /*identifies_callers=*/true);
  Application reader = create_thread(host);
  Application writer = create_thread(host);
  int zero_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    const FilePointer file = open_cached_file(reader, O_RDWR);
    const auto result = read_during(
        reader, *file, [&] { EXPECT_TRUE(run_task(writer.truncate_file(*file, kTruncatedSize))); });
    zero_count += static_cast<int>(std::ranges::count(result.value().data, '\0'));
  }
  EXPECT_GT(zero_count, 0);
}

// See journal/bugs/calls-stop-at-old-size.md.
TEST_F(KnownIssuePreemptedThreadTest, RemoteAppendWaitsForAPreemptedReader) {
  Host host = create_preempting_host({PreemptionPoint::kSizeCheck}, /*max_preemption=*/2s,
                                     /*identifies_callers=*/true);
  Application reader = create_thread(host);
  const auto measure_append = [&](const kernel::File& file) {
    const Duration start_time = simulation_.get_time();
    append_remotely(file, /*byte_count=*/1);
    return simulation_.get_time() - start_time;
  };
  Duration max_duration{};
  for (int round = 0; round < kRoundCount; ++round) {
    ASSERT_LT(measure_append(*open_cached_file(reader, O_RDONLY)), 400ms);
    const FilePointer file = open_cached_file(reader, O_RDONLY);
    const auto result = read_during(
        reader, *file, [&] { max_duration = std::max(max_duration, measure_append(*file)); });
    ASSERT_EQ(std::ranges::count(result.value().data, '\0'), 0);
  }
  EXPECT_GE(max_duration, 400ms);
}

// See journal/bugs/cached-reads-of-changing-files.md.
TEST_F(KnownIssuePreemptedThreadTest, ReadFailsAfterAnUnidentifiedChmodAndARemoteAppend) {
  Host host = create_preempting_host({PreemptionPoint::kReply}, /*max_preemption=*/2s,
                                     /*identifies_callers=*/false);
  Application thread = create_thread(host);
  Application reader = create_thread(host);
  Application writer = create_thread(host);
  int failure_count = 0;
  for (int round = 0; round < kRoundCount; ++round) {
    const FilePointer file = run_task(thread.open_file(create_file(), O_RDWR)).value();
    std::optional<Result<void>> mode_change;
    std::optional<Result<void>> write;
    runtime::TaskScope calls;
    calls.spawn(store_result(thread.change_mode(*file, 0600), mode_change));
    calls.spawn(store_result(writer.write_file(*file, 0, "z"), write));
    simulation_.run_for(20ms);
    append_remotely(*file, /*byte_count=*/1);
    const auto result = run_task(reader.read_file(*file, 0, kPageSize));
    ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 60s));
    ASSERT_TRUE(*mode_change && *write);
    ASSERT_TRUE(result || result.has_error(Error::kUnavailable));
    failure_count += result ? 0 : 1;
  }
  EXPECT_GT(failure_count, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
