// A cached read races an append whose caller raises i_size beyond the end of the file.
#include <fcntl.h>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

// The servers refuse size watches, as if the watch had ended. An append after a
// remote truncation then starts at the old i_size.
class AppendBeyondEndTest : public ModelMountTest {
 protected:
  AppendBeyondEndTest() : ModelMountTest(make_options_without_size_watches()) {}
};

// The reader has found the padded page, and is preempted before it reads i_size.
TEST_F(AppendBeyondEndTest, PreemptedReaderGetsNoPaddingAfterARemoteTruncation) {
  constexpr std::uint64_t kTruncatedSize = 10;
  kernel::KernelOptions options{
      .page_size = kPageSize, .readahead_page_count = 1, .max_preemption = 60ms};
  options.preemption_probabilities.at(
      static_cast<std::size_t>(kernel::PreemptionPoint::kSizeCheck)) = 1;
  Host host(simulation_, configuration_, kRootId, /*index=*/0, options);
  Application writer = create_thread(host);
  Application reader = create_thread(host);
  int race_count = 0;
  for (int round = 0; round < 100; ++round) {
    const std::string name = create_file();
    const FilePointer input = run_task(reader.open_file(name, O_RDONLY)).value();
    const FilePointer output = run_task(writer.open_file(name, O_WRONLY | O_APPEND)).value();
    ASSERT_FALSE(input->uses_direct_io);
    ASSERT_TRUE(output->uses_direct_io);
    std::optional<Result<kernel::ReadResult>> read;
    runtime::TaskScope calls;
    calls.spawn(store_result(reader.read_file(*input, 0, kPageSize), read));
    const auto is_page_filled = [&] {
      const kernel::PagePointer page = input->inode->find_page(0);
      return page && page->is_uptodate;
    };
    ASSERT_TRUE(simulation_.run_until(is_page_filled, 10s));
    ASSERT_TRUE(run_task(client_->set_attributes({}, ObjectId{input->inode->node},
                                                 {.size = kTruncatedSize}, Via::kHandle)));
    race_count += !read && input->inode->size == kInitialSize ? 1 : 0;
    ASSERT_TRUE(run_task(writer.write_file(*output, 0, "yyyyy")));
    ASSERT_TRUE(simulation_.run_until([&] { return read.has_value(); }, 10s));
    ASSERT_TRUE(*read);
    const std::string& data = read->value().data;
    ASSERT_GE(data.size(), kTruncatedSize);
    ASSERT_EQ(data.find('\0'), std::string::npos) << "in round " << round;
  }
  EXPECT_GT(race_count, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
