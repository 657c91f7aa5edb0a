// Cached reads that race with a local truncation and a remote append, on the model of a kernel
// before Linux 6.6.
#include <fcntl.h>

#include <optional>
#include <string>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

class ReadBehindTruncationTest : public ModelMountTest {
 protected:
  static kernel::KernelOptions make_options() {
    kernel::KernelOptions options{.page_size = kPageSize,
                                  .readahead_page_count = 1,
                                  .has_direct_mmap = false,
                                  .copies_pages_for_write_back = true,
                                  .identifies_callers = false,
                                  .max_preemption = 40ms};
    for (const auto point : {kernel::PreemptionPoint::kRequest, kernel::PreemptionPoint::kWakeup})
      options.preemption_probabilities.at(static_cast<std::size_t>(point)) = 1;
    return options;
  }

  // The reader is preempted with its page locked, and the truncation's caller waits for that page.
  void run_races(Host& host) {
    Application reader = create_thread(host);
    Application writer = create_thread(host);
    const Application opener = create_thread(host);
    int race_count = 0;
    for (int round = 0; round < 300; ++round) {
      const std::string name = create_file();
      const FilePointer input = run_task(reader.open_file(name, O_RDONLY)).value();
      const FilePointer output = run_task(writer.open_file(name, O_WRONLY)).value();
      runtime::TaskScope calls;
      calls.spawn(read_first_page(reader, *input));
      ASSERT_TRUE(simulation_.run_until([&] { return !input->inode->pages.empty(); }, 60s));
      calls.spawn(truncate_to_zero(writer, *output));
      ASSERT_TRUE(simulation_.run_until([&] { return input->inode->size == 0; }, 60s));
      simulation_.run_for(100us);
      race_count += calls.get_task_count() == 2 ? 1 : 0;
      // The append waits for the size lease of the truncation. An open ends that lease, and so does
      // the page wait of an identified caller.
      if (!writer.is_identified()) calls.spawn(open_file(opener, name));
      calls.spawn(append_pages(ObjectId{input->inode->node}));
      ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 60s));
    }
    EXPECT_GT(race_count, 0);
  }

  int failure_count_ = 0;

 private:
  Task<void> read_first_page(Application thread, kernel::File& file) {
    const auto result = co_await thread.read_file(file, /*offset=*/0, kPageSize);
    EXPECT_TRUE(result || result.has_error(Error::kUnavailable));
    failure_count_ += result ? 0 : 1;
  }

  static Task<void> truncate_to_zero(Application thread, kernel::File& file) {
    EXPECT_TRUE(co_await thread.truncate_file(file, /*size=*/0));
  }

  static Task<void> open_file(Application thread, std::string name) {
    EXPECT_TRUE(co_await thread.open_file(std::move(name), O_RDONLY));
  }

  Task<void> append_pages(ObjectId file) {
    EXPECT_TRUE(co_await client_->write({}, file, std::nullopt, std::string(2 * kPageSize, 'y'),
                                        Via::kHandle));
  }
};

TEST_F(ReadBehindTruncationTest, FirstReadAfterALockOfAnotherFileSucceeds) {
  Host host(simulation_, configuration_, kRootId, 0, make_options());
  Application thread = create_thread(host);
  const FilePointer locked_file = run_task(thread.open_file(create_file(), O_RDWR)).value();
  ASSERT_TRUE(run_task(thread.lock_file(*locked_file)));
  ASSERT_TRUE(run_task(thread.unlock_file(*locked_file)));
  run_races(host);
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(ReadBehindTruncationTest, ReadSucceedsAfterThePageWaitHasEndedTheSizeLease) {
  kernel::KernelOptions options = make_options();
  options.identifies_callers = true;
  Host host(simulation_, configuration_, kRootId, 0, options);
  run_races(host);
  EXPECT_EQ(failure_count_, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
