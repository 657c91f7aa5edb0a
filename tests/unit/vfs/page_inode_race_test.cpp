// Truncations that race with the readers of a page inode, on the model of the kernel.
#include <fcntl.h>

#include <array>
#include <vector>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

class PageInodeRaceTest : public ModelMountTest {
 protected:
  PageInodeRaceTest() : ModelMountTest(make_options_without_size_watches()) {}

  Host create_page_host(std::size_t index, Duration max_preemption = {}) {
    kernel::KernelOptions options{.page_size = kPageSize,
                                  .readahead_page_count = 1,
                                  .has_page_connection = true,
                                  .max_preemption = max_preemption};
    if (max_preemption > Duration{}) options.preemption_probabilities.fill(0.5);
    return {simulation_, configuration_, kRootId, index, options};
  }

  Task<void> read_randomly(Application thread, kernel::File& file, std::uint64_t max_offset) {
    for (std::uint64_t round = 0; !is_stopped_; ++round) {
      co_await thread.advise_dont_need(file);
      const auto result = co_await thread.splice_file(file, round * 37 % max_offset, /*length=*/1);
      // The kernel repeats a read-ahead that has failed after the daemon's timeout.
      ++(result && thread.get_last_call_duration() < 1s ? read_count_ : failure_count_);
      co_await thread.sleep_for(200us);
    }
  }

  // Each cycle lowers the size in several steps.
  Task<void> truncate_repeatedly(Application thread, kernel::File& file,
                                 std::uint64_t max_size) const {
    for (std::uint64_t round = 0; !is_stopped_; ++round) {
      EXPECT_TRUE(co_await thread.truncate_file(file, max_size - round % 6 * 50));
      co_await thread.sleep_for(std::chrono::milliseconds(round % 6 == 0 ? 300 : round % 23));
    }
  }

  void check_reads_during_truncations(bool has_local_writer) {
    constexpr std::uint64_t kMaxSize = 300;
    const std::string name = create_file();
    std::array hosts{create_page_host(0, 5ms), create_page_host(1)};
    const FilePointer reader = run_task(create_thread(hosts[0]).open_file(name, O_RDONLY)).value();
    ASSERT_TRUE(reader->reads_backing_file());
    std::vector<FilePointer> writers;
    runtime::TaskScope calls;
    for (std::size_t index = has_local_writer ? 0 : 1; index < hosts.size(); ++index) {
      Application thread = create_thread(hosts.at(index));
      writers.push_back(run_task(thread.open_file(name, O_WRONLY)).value());
      calls.spawn(truncate_repeatedly(thread, *writers.back(), kMaxSize - index));
    }
    calls.spawn(follow_size(create_thread(hosts[0]), *reader));
    for (int count = 0; count < 3; ++count)
      calls.spawn(read_randomly(create_thread(hosts[0]), *reader, kMaxSize));
    simulation_.run_for(60s);
    is_stopped_ = true;
    ASSERT_TRUE(simulation_.run_until([&] { return calls.get_task_count() == 0; }, 60s));
    EXPECT_EQ(failure_count_, 0);
    EXPECT_GT(read_count_, 100);
  }

 private:
  Task<void> follow_size(Application thread, kernel::File& file) const {
    while (!is_stopped_) {
      EXPECT_TRUE(co_await thread.stat_file(file));
      co_await thread.sleep_for(1ms);
    }
  }

  bool is_stopped_ = false;
  int read_count_ = 0;
  int failure_count_ = 0;
};

TEST_F(PageInodeRaceTest, ReadsSucceedDuringConsecutiveRemoteTruncations) {
  check_reads_during_truncations(/*has_local_writer=*/false);
}

TEST_F(PageInodeRaceTest, ReadsSucceedWhileTwoMountsTruncate) {
  check_reads_during_truncations(/*has_local_writer=*/true);
}

// The page is filled after the append, while the page inode still has the earlier size.
TEST_F(PageInodeRaceTest, MappingShowsNoByteOfATruncatedAppend) {
  constexpr std::uint64_t kFinalSize = kInitialSize + 10;
  const std::string name = create_file();
  Host host = create_page_host(0);
  Application thread = create_thread(host);
  const FilePointer file = run_task(thread.open_file(name, O_RDONLY)).value();
  const kernel::Mapping mapping = run_task(thread.map_file(*file)).value();
  const ObjectId id{file->inode->node};
  ASSERT_TRUE(run_task(client_->write({}, id, kInitialSize, std::string(20, 'y'), Via::kHandle)));
  ASSERT_EQ(run_task(thread.load_bytes(mapping, /*offset=*/0, /*length=*/1)).value(), "x");
  ASSERT_EQ(file->backing_file->inode->size, kInitialSize);
  ASSERT_TRUE(run_task(client_->set_attributes({}, id, {.size = kFinalSize}, Via::kHandle)));
  ASSERT_TRUE(run_task(thread.open_file(name, O_RDONLY)));
  EXPECT_EQ(run_task(thread.load_bytes(mapping, kFinalSize - 1, /*length=*/2)).value(),
            std::string("y\0", 2));
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
