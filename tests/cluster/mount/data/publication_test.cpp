// Renames and links on the mount `b` of files that have unstored writes on `a`.
#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

class MountPublicationTest : public ProxiedMountTest {
 protected:
  MountPublicationTest() { server_count = 1; }
};

TEST_F(MountPublicationTest, RepeatedlyReplacedSourceIsPublishedWithItsWrites) {
  proxy->discard_frames([](const ClusterProxy::Frame& frame) {
    return !frame.envelope.request().mutation().write().extents().empty();
  });
  std::vector<FileDescriptor> files;
  const auto replace_source = [&] {
    files.push_back(open_file(a / "next", O_WRONLY | O_CREAT));
    EXPECT_EQ(try_rename(a / "next", a / "out.tmp"), 0);
    EXPECT_EQ(try_write(files.back(), "result"), 0);
  };
  replace_source();
  auto error = std::async(std::launch::async, [&] { return try_rename(b / "out.tmp", b / "out"); });
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(error.wait_for(300ms), std::future_status::timeout);
    kill(mount_b->get_pid(), SIGSTOP);
    std::this_thread::sleep_for(1200ms);  // Ends the attempt that waits at the leader.
    replace_source();
    kill(mount_b->get_pid(), SIGCONT);
  }
  proxy->heal();
  ASSERT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(b / "out"), "result");
}

TEST_F(MountPublicationTest, LinksDoNotWaitForTheTimerOfAnotherMountsBuffer) {
  const FileDescriptor file = open_file(a / "log", O_WRONLY | O_CREAT);
  const auto start_time = std::chrono::steady_clock::now();
  for (std::size_t count = 1; count <= 20; ++count) {
    ASSERT_EQ(try_write(file, "x"), 0);
    std::filesystem::create_hard_link(b / "log", b / std::to_string(count));
    ASSERT_EQ(read_content(b / "log"), std::string(count, 'x'));
  }
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 10s);
}

TEST_F(MountPublicationTest, ReadOnlyOpenSeesTheReturnedWritesOfAnotherMount) {
  const FileDescriptor file = open_file(a / "live", O_WRONLY | O_CREAT);
  for (std::size_t count = 1; count <= 20; ++count) {
    ASSERT_EQ(try_write(file, "x"), 0);
    ASSERT_EQ(read_content(b / "live"), std::string(count, 'x'));
  }
}

TEST_F(MountPublicationTest, WriteDirectlyAfterARemoteTruncationIsPublished) {
  ASSERT_THAT(run_admin_command(*cluster, {"configure", "--leases", "off"}), has_exit_status(0));
  const auto client = create_client(*cluster);
  for (int round = 0; round < 5; ++round) {
    const FileDescriptor file = open_file(a / "out.tmp", O_WRONLY | O_CREAT);
    const ObjectId id = get_value(client->lookup(kRootId, "out.tmp")).id;
    ASSERT_EQ(try_write(file, "first draft"), 0);
    get_value(client->set_attributes(id, {.size = 0}));
    ASSERT_EQ(pwrite(file.get(), "result", 6, 0), 6);
    ASSERT_EQ(try_rename(b / "out.tmp", b / "out"), 0);
    EXPECT_EQ(read_content(b / "out"), "result");
  }
}

TEST_F(MountPublicationTest, DirectoryIsPublishedWithTheBuffersAndPagesOfAnotherMount) {
  std::filesystem::create_directories(a / "run/nested");
  const FileDescriptor file = open_file(a / "run/nested/buffered", O_WRONLY | O_CREAT);
  write_text_file(a / "run/mapped", "empty");
  const SharedMapping mapping(open_file(a / "run/mapped", O_RDWR), 5);
  mapping.store("store");
  ASSERT_EQ(try_write(file, "result"), 0);
  ASSERT_EQ(try_rename(b / "run", b / "done"), 0);
  EXPECT_EQ(read_content(b / "done/nested/buffered"), "result");
  EXPECT_EQ(read_content(b / "done/mapped"), "store");
}

TEST_F(MountPublicationTest, PublicationWaitsForThreeMutations) {
  const auto mutation_count = std::make_shared<std::atomic<int>>();
  write_text_file(a / "out", "old");
  proxy->discard_frames([mutation_count](const ClusterProxy::Frame& frame) {
    const proto::Request& request = frame.envelope.request();
    const bool is_background =
        request.mutation().write().fence().action() == proto::WriterFence::RELEASE;
    if (request.has_mutation() && !request.may_be_applied() && !is_background) ++*mutation_count;
    return false;
  });
  const auto job = run_command(
      {"bash", "-c", R"(cd "$1" && echo result > out.tmp && sync out.tmp && mv out.tmp out)", "job",
       a});
  ASSERT_THAT(job, has_exit_status(0));
  EXPECT_EQ(read_content(b / "out"), "result\n");
  // mv tries RENAME_NOREPLACE first, which the kernel refuses by itself.
  EXPECT_EQ(*mutation_count, 3);
}

}  // namespace
}  // namespace tetherfs::cluster_test
