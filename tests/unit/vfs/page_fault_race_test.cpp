// Page faults that race with truncations, on the model of a kernel before Linux 6.6.
#include <fcntl.h>

#include <array>
#include <deque>
#include <vector>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

class PageFaultRaceTest : public ModelMountTest {
 protected:
  Task<void> load_first_byte(Application thread, const kernel::Mapping& mapping) {
    while (!is_stopped_) {
      const auto bytes = co_await thread.load_bytes(mapping, /*offset=*/0, /*length=*/1);
      ++(bytes && *bytes == "x" ? load_count_ : failure_count_);
      co_await thread.sleep_for(1ms);
    }
  }

  Task<void> resize_file(Application thread, kernel::File& file, std::uint64_t max_size) {
    for (std::uint64_t round = 0; !is_stopped_; ++round) {
      EXPECT_TRUE(co_await thread.truncate_file(file, max_size - (round % 3 * 10)));
      ++truncation_count_;
    }
  }

  bool is_stopped_ = false;
  int load_count_ = 0;
  int failure_count_ = 0;
  int truncation_count_ = 0;
};

// The caller of a local truncation waits for the page of the READ, while the file has grown again.
TEST_F(PageFaultRaceTest, FaultBelowEverySizeSucceedsWhileTwoMountsTruncate) {
  const std::string name = create_file();
  kernel::KernelOptions options{.page_size = kPageSize,
                                .readahead_page_count = 1,
                                .has_direct_mmap = false,
                                .copies_pages_for_write_back = true,
                                .identifies_callers = true,
                                .max_preemption = 10ms};
  options.preemption_probabilities.fill(0.6);
  std::array hosts{Host(simulation_, configuration_, kRootId, 0, options),
                   Host(simulation_, configuration_, kRootId, 1, options)};
  std::deque<kernel::Mapping> mappings;
  std::vector<FilePointer> files;
  runtime::TaskScope calls;
  for (Host& host : hosts) {
    Application thread = create_thread(host);
    files.push_back(run_task(thread.open_file(name, O_RDWR)).value());
    mappings.push_back(run_task(thread.map_file(*files.back())).value());
    calls.spawn(load_first_byte(create_thread(host), mappings.back()));
    calls.spawn(resize_file(thread, *files.back(), kInitialSize - files.size()));
  }
  simulation_.run_for(150s);
  is_stopped_ = true;
  ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 60s));
  EXPECT_EQ(failure_count_, 0);
  EXPECT_GT(load_count_, 0);
  EXPECT_GT(truncation_count_, 100);
}

// The daemon's thread is preempted after it has lowered i_size to 0, and before it drops the pages.
TEST_F(PageFaultRaceTest, LoadFailsAfterATruncationThatRepeatsARemoteOne) {
  kernel::KernelOptions options = make_kernel_options(80ms, /*identifies_callers=*/true);
  options.has_direct_mmap = true;
  options.preemption_probabilities.at(
      static_cast<std::size_t>(kernel::PreemptionPoint::kSizeChanged)) = 1;
  Host host(simulation_, configuration_, kRootId, 0, options);
  Application thread = create_thread(host);
  int race_count = 0;
  for (int round = 0; round < 50; ++round) {
    const FilePointer file = run_task(thread.open_file(create_file(), O_RDWR)).value();
    const kernel::Mapping mapping = run_task(thread.map_file(*file)).value();
    ASSERT_EQ(run_task(thread.load_bytes(mapping, /*offset=*/0, /*length=*/1)).value(), "x");
    ASSERT_TRUE(run_task(
        client_->set_attributes({}, ObjectId{file->inode->node}, {.size = 0}, Via::kHandle)));
    ASSERT_EQ(run_task(thread.stat_file(*file)).value(), 0);
    race_count += file->inode->pages.empty() ? 0 : 1;
    ASSERT_TRUE(run_task(thread.truncate_file(*file, /*size=*/0)));
    const auto bytes = run_task(thread.load_bytes(mapping, /*offset=*/0, /*length=*/1));
    failure_count_ += bytes.has_error(Error::kInvalidArgument) ? 0 : 1;
  }
  EXPECT_GT(race_count, 0);
  EXPECT_EQ(failure_count_, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
