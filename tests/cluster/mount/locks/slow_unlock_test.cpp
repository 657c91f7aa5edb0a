// Unlocks whose requests or preceding commits do not reach the servers for a while.
#include <sys/file.h>

#include <atomic>
#include <future>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"

namespace tetherfs::cluster_test {
namespace {

class MountSlowUnlockTest : public ProxiedMountTest {
 protected:
  using ProxiedMountTest::ProxiedMountTest;

  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (!proxy) return;
    proxy->discard_frames([this](const ClusterProxy::Frame& frame) {
      const proto::Request& request = frame.envelope.request();
      if (request.renew_lease().unlocking_object() != 0) has_announcement = true;
      if (request.mutation().has_set_file_lock()) {
        const proto::SetFileLockRequest& change = request.mutation().set_file_lock();
        last_locking_client = change.owner().client();
        if (change.owner().client() == blocked_client) return true;
      }
      if (request.has_renew_lease() && request.renew_lease().client() == blocked_client)
        return true;
      if (request.has_heartbeat() && request.heartbeat().lock_client() == blocked_client)
        return true;
      return is_commit_blocked && !request.mutation().write().extents().empty();
    });
  }

  // Returns the file whose blocked commit delays the unlock.
  FileDescriptor close_lock_before_commit() {
    FileDescriptor data = open_file(a / "data", O_WRONLY | O_CREAT);
    const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
    EXPECT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
    is_commit_blocked = true;
    EXPECT_EQ(write(data.get(), "new", 3), 3);
    return data;
  }

  [[nodiscard]] int try_lock_on_b(int flags = LOCK_NB) const {
    const FileDescriptor lock = open_file(b / "lock", O_RDONLY);
    const int error = get_errno(flock(lock.get(), LOCK_EX | flags));
    EXPECT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
    return error;
  }

  std::atomic<bool> is_commit_blocked = false;
  std::atomic<bool> has_announcement = false;
  std::atomic<std::uint64_t> last_locking_client = 0;
  std::atomic<std::uint64_t> blocked_client = 0;  // Its renewals and lock changes are discarded.
};

TEST_F(MountSlowUnlockTest, NonblockingRequestWaitsForTheLockOfAClosedDescriptor) {
  const FileDescriptor data = close_lock_before_commit();
  EXPECT_TRUE(wait_until([&] { return has_announcement.load(); }));
  auto error = std::async(std::launch::async, [&] { return try_lock_on_b(); });
  EXPECT_EQ(error.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), 0);
  EXPECT_EQ(read_content(b / "data"), "new");
}

TEST_F(MountSlowUnlockTest, NonblockingRequestWaitsLongerThanOneAnnouncementLasts) {
  const FileDescriptor data = close_lock_before_commit();
  EXPECT_TRUE(wait_until([&] { return has_announcement.load(); }));
  auto error = std::async(std::launch::async, [&] { return try_lock_on_b(); });
  EXPECT_EQ(error.wait_for(std::chrono::seconds(7)), std::future_status::timeout);
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), 0);
}

TEST_F(MountSlowUnlockTest, NonblockingRequestWaitsOnlyForTheOwnerThatIsClosed) {
  const auto try_range_lock = [](const FileDescriptor& file) {
    struct flock range{.l_type = F_WRLCK};
    return get_errno(fcntl(file.get(), F_OFD_SETLK, &range));
  };
  const FileDescriptor range_holder = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_range_lock(range_holder), 0);
  const FileDescriptor data = close_lock_before_commit();
  EXPECT_TRUE(wait_until([&] { return has_announcement.load(); }));
  EXPECT_EQ(try_range_lock(open_file(b / "lock", O_RDWR)), EAGAIN);
  auto error = std::async(std::launch::async, [&] { return try_lock_on_b(); });
  EXPECT_EQ(error.wait_for(std::chrono::milliseconds(500)), std::future_status::timeout);
  is_commit_blocked = false;
  EXPECT_EQ(error.get(), 0);
}

class MountUnconfirmedUnlockTest : public MountSlowUnlockTest {
 protected:
  MountUnconfirmedUnlockTest() : MountSlowUnlockTest({"--lock-lease-seconds", "3"}) {}
};

TEST_F(MountUnconfirmedUnlockTest, UnlockBeforeTheExpiryIsKnownDiscardsTheMappedStores) {
  write_text_file(a / "data", "old");
  const FileDescriptor data = open_file(a / "data", O_RDWR);
  const SharedMapping mapping(data, 3);
  const FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_SH)), 0);
  blocked_client = last_locking_client.load();
  const FileDescriptor next_lock = open_file(b / "lock", O_RDONLY);
  EXPECT_EQ(get_errno(flock(next_lock.get(), LOCK_EX)), 0);
  mapping.store("new");
  auto status = std::async(std::launch::async, flock, lock.get(), LOCK_UN);
  // Lets the daemon start the unlock. The result must be the same if it has not.
  status.wait_for(std::chrono::milliseconds(500));
  blocked_client = 0;
  EXPECT_EQ(status.get(), 0);
  EXPECT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(read_content(b / "data"), "old");
  EXPECT_EQ(get_errno(flock(next_lock.get(), LOCK_UN)), 0);
}

}  // namespace
}  // namespace tetherfs::cluster_test
