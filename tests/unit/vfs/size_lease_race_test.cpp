// A lowering of i_size races a remote append, on the model of a kernel before Linux 6.6.
#include <fcntl.h>

#include "unit/vfs/model_mount_fixture.h"

namespace tetherfs::simulation::mounts {
namespace {

using namespace std::chrono_literals;

// The servers refuse size watches, as if the watch had ended. Only the size lease
// then delays the append.
class SizeLeaseRaceTest : public ModelMountTest {
 protected:
  SizeLeaseRaceTest() : ModelMountTest(make_options_without_size_watches()) {}
};

// The daemon's thread that lowers i_size is preempted, and the append starts at each instant.
TEST_F(SizeLeaseRaceTest, PreemptedLoweringHidesNoReturnedAppend) {
  constexpr std::uint64_t kTruncatedSize = 10;
  constexpr std::uint64_t kFinalSize = 30;
  Host host = create_host(0, /*max_preemption=*/10ms);
  Application thread = create_thread(host);
  int lowering_count = 0;
  for (Duration delay{}; delay < 20ms; delay += 200us) {
    const FilePointer file = run_task(thread.open_file(create_file(), O_RDWR)).value();
    const ObjectId id{file->inode->node};
    ASSERT_TRUE(run_task(client_->set_attributes({}, id, {.size = kTruncatedSize}, Via::kHandle)));
    std::optional<Result<std::uint64_t>> size;
    std::optional<Result<Attributes>> append;
    runtime::TaskScope calls;
    calls.spawn(store_result(thread.stat_file(*file), size));
    simulation_.run_for(delay);
    calls.spawn(
        store_result(client_->write({}, id, std::nullopt,
                                    std::string(kFinalSize - kTruncatedSize, 'y'), Via::kHandle),
                     append));
    bool has_covered_append = false;
    bool has_hidden_append = false;
    const auto record_size = [&] {
      const bool is_covered = file->inode->size >= kFinalSize;
      has_hidden_append |= has_covered_append && !is_covered;
      has_covered_append |= append && is_covered;
      return calls.get_task_count() == 0;
    };
    ASSERT_TRUE(simulation_.run_until(record_size, 10s));
    ASSERT_TRUE(*size && *append);
    ASSERT_FALSE(has_hidden_append) << "with an append after " << delay / 1us << " us";
    lowering_count += file->inode->size == kTruncatedSize ? 1 : 0;
  }
  EXPECT_GT(lowering_count, 0);
}

}  // namespace
}  // namespace tetherfs::simulation::mounts
