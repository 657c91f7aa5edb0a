// Processes that are about to exit while the network delays one of their mutations.
#include <sys/file.h>

#include <atomic>
#include <csignal>
#include <future>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_proxy.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

TEST_F(MountTest, ShutdownKeepsLocksUntilCancelledMutationsHaveExpired) {
  std::atomic<Clock::time_point> rename_time{};
  std::atomic<Clock::time_point> unlock_time{};
  ClusterProxy proxy(*cluster);
  cluster->start();
  write_text_file(b / "old", "content");
  const FileDescriptor lock = open_file(b / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  proxy.discard_frames([&](const ClusterProxy::Frame& frame) {
    const proto::Mutation& mutation = frame.envelope.request().mutation();
    if (mutation.has_rename()) rename_time = Clock::now();
    if (mutation.has_set_file_lock() && unlock_time.load() == Clock::time_point())
      unlock_time = Clock::now();
    return mutation.has_rename();
  });
  const Clock::time_point start_time = Clock::now();
  auto result = std::async(std::launch::async, [&] { return try_rename(b / "old", b / "new"); });
  EXPECT_TRUE(wait_until([&] { return rename_time.load() > start_time; }));
  kill(mount_b->get_pid(), SIGTERM);
  EXPECT_NE(result.get(), 0);
  ASSERT_TRUE(wait_until([&] { return !is_process_running(mount_b->get_pid()); }));
  // A server accepts a mutation for 2 s after its transmission.
  EXPECT_GE(unlock_time.load() - start_time, 2s);
}

// The last commit takes longer than the client's timeout of 30 s, after an earlier one succeeded.
TEST(FsPutTest, WaitsLongerThanItsTimeoutWhileTheFileGrows) {
  constexpr std::uint64_t kFileBytes = 2'000'001;
  const TestCluster cluster(1);
  const std::filesystem::path marker_path = cluster.get_scratch_directory() / "committed";
  std::optional<Clock::time_point> release_time;
  ClusterProxy proxy(cluster);
  cluster.start();
  proxy.discard_frames([&](const ClusterProxy::Frame& frame) {
    const auto& extents = frame.envelope.request().mutation().write().extents();
    if (extents.empty()) return false;
    write_text_file(marker_path, "");
    if (extents.rbegin()->offset() + extents.rbegin()->length() < kFileBytes) return false;
    if (!release_time) release_time = Clock::now() + 31s;
    return Clock::now() < *release_time;
  });
  const char* script =
      R"({ head -c 2000000 /dev/zero; until [ -e "$0" ]; do sleep 0.1; done; echo; } | "$@")";
  EXPECT_THAT(run_command({"sh", "-c", script, marker_path, kTetherfsBinary, "fs", "put", "/file",
                           "--config", cluster.get_client_config()}),
              has_exit_status(0));
  EXPECT_EQ(
      run_tetherfs({"fs", "cat", "/file", "--config", cluster.get_client_config()}).output.size(),
      kFileBytes);
}

}  // namespace
}  // namespace tetherfs::cluster_test
