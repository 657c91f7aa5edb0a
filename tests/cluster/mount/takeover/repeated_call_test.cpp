// A successor repeats the calls that its predecessor has not answered.

#include <linux/fuse.h>
#include <sys/file.h>
#include <sys/mount.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>

#include <gmock/gmock.h>

#include "client/config.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/failpoints.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/run_as.h"
#include "tetherfs/acl.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class TakeoverRepeatedCallTest : public MountNameTest {
 protected:
  TakeoverRepeatedCallTest() { pid_namespace = PidNamespace::kShared; }

  void SetUp() override {
    MountNameTest::SetUp();
    if (IsSkipped()) return;
    trigger_path_ = cluster->get_scratch_directory() / "trigger";
    setenv("STOP_BEFORE_REPLY_TRIGGER", trigger_path_.c_str(), /*replace=*/1);
    remount_a_with_preload("stop_before_reply");
  }

  // Returns the result of `call`. Just before the reply to its upcall with `opcode`, runs `change`
  // and kills the daemon.
  int run_with_kill(
      fuse_opcode opcode, const std::function<int()>& call,
      const std::function<void()>& change = [] {}) {
    write_text_file(trigger_path_, std::to_string(opcode));
    auto result = std::async(std::launch::async, call);
    wait_for_trigger();
    change();
    mount_a->restart_daemon();
    return result.get();
  }

  // Links a/source to a/target. Runs each of `changes` in one of the kernel's attempts, between the
  // lookup of the source and the LINK. With `kills_daemon`, kills it just before the last of those
  // LINKs is answered.
  int link_during_changes(const std::vector<std::function<void()>>& changes, bool kills_daemon,
                          bool has_capabilities = true) {
    if (!fs::is_symlink(b / "self")) fs::create_directory_symlink(".", b / "self");
    write_text_file(trigger_path_, std::to_string(FUSE_READLINK));
    auto result = std::async(std::launch::async, [&] {
      if (!has_capabilities) drop_capabilities();
      return try_link(a / "source", a / "self/target");
    });
    for (const std::function<void()>& change : changes) {
      wait_for_trigger();
      change();
      const bool is_last = &change == &changes.back();
      if (!is_last || kills_daemon)
        write_text_file(trigger_path_, std::to_string(is_last ? FUSE_LINK : FUSE_READLINK));
      kill(mount_a->get_pid(), SIGCONT);
    }
    if (kills_daemon) {
      wait_for_trigger();
      mount_a->restart_daemon();
    }
    return result.get();
  }

  void replace_source(uid_t owner) const {
    write_text_file(b / "replacement", "content");
    fs::permissions(b / "replacement", fs::perms::owner_all);
    EXPECT_EQ(get_errno(chown((b / "replacement").c_str(), owner, owner)), 0);
    fs::rename(b / "replacement", b / "source");
  }

 private:
  void wait_for_trigger() const {
    EXPECT_TRUE(wait_until([&] {
      return !fs::exists(trigger_path_) &&
             has_thread_with(mount_a->get_pid(), "status", "State:\tT");
    }));
  }

  fs::path trigger_path_;
};

TEST_F(TakeoverRepeatedCallTest, LargeHolePunchAppliesOnce) {
  constexpr off_t kLength = off_t{4} << 30;
  const FileDescriptor file = open_file(a / "f", O_RDWR | O_CREAT | O_SYNC);
  for (const off_t offset : {off_t{0}, kLength - 4096})
    ASSERT_EQ(pwrite(file.get(), "old", 3, offset), 3);
  const auto client = create_client(*cluster);
  const ObjectId id = get_value(client->lookup_path("/f")).id;
  const auto punch_hole = [&] {
    return get_errno(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kLength));
  };
  EXPECT_EQ(run_with_kill(FUSE_FALLOCATE, punch_hole,
                          [&] { EXPECT_TRUE(client->write(id, 8192, "new")); }),
            0);
  EXPECT_EQ(get_value(client->read(id, 8192, 3)).data, "new");
  EXPECT_EQ(get_value(client->read(id, kLength - 4096, 3)).data, std::string(3, '\0'));
}

TEST_F(TakeoverRepeatedCallTest, FsyncReportsALostWrite) {
  remount_a_with_preload("stop_before_reply:" + select_failpoint(kNoTimedSeal));
  {
    write_text_file(a / "f", "old");
    const SharedMapping mapping(open_file(a / "f", O_RDWR), 3);
    const FileDescriptor writer = open_registered_writer(a / "f");
    ASSERT_EQ(try_write(writer, "lost"), 0);
    const auto pause = pause_daemon(mount_a->get_pid());
    ASSERT_EQ(try_open(b / "f", O_WRONLY), 0);  // Revokes the writer.
  }
  const FileDescriptor file = open_file(a / "f", O_RDONLY);
  EXPECT_EQ(run_with_kill(FUSE_FSYNC, [&] { return get_errno(fsync(file.get())); }), EIO);
  EXPECT_EQ(get_errno(fsync(file.get())), 0);
}

TEST_F(TakeoverRepeatedCallTest, ExchangeKeepsInnerMounts) {
  const std::array paths{a / "staging/release", a / "public/release"};
  for (const fs::path& path : paths) {
    fs::create_directories(path / "scratch");
    ASSERT_EQ(get_errno(mount("none", (path / "scratch").c_str(), "tmpfs", 0, nullptr)), 0);
    write_text_file(path / "scratch/data", path.string());
  }
  EXPECT_EQ(
      run_with_kill(FUSE_RENAME2, [&] { return try_rename(paths[0], paths[1], RENAME_EXCHANGE); }),
      0);
  // The poll of directory paths runs every second.
  const auto has_lost_mount = [&] {
    return read_content(paths[0] / "scratch/data") != paths[1].string() ||
           read_content(paths[1] / "scratch/data") != paths[0].string();
  };
  EXPECT_FALSE(wait_until(has_lost_mount, std::chrono::seconds(4)));
  for (const fs::path& path : paths) umount2((path / "scratch").c_str(), MNT_DETACH);
}

TEST_F(TakeoverRepeatedCallTest, LinkSucceedsDespiteALaterChown) {
  write_text_file(a / "source", "content");
  ASSERT_EQ(get_errno(chown((a / "source").c_str(), 1001, 1001)), 0);
  fs::permissions(a, fs::perms::all);
  const auto link_as_owner = [&] {
    int error = 0;
    run_as({.uid = 1001, .gid = 1001}, [&] { error = try_link(a / "source", a / "target"); });
    return error;
  };
  const auto change_owner = [&] {
    EXPECT_EQ(get_errno(chown((b / "target").c_str(), 1000, 1000)), 0);
  };
  EXPECT_EQ(run_with_kill(FUSE_LINK, link_as_owner, change_owner), 0);
}

// The kernel has read the mode 0640, whose group bits are the mask, before it asks for the ACL.
TEST_F(TakeoverRepeatedCallTest, CheckOfARemovedAclUsesTheNewMode) {
  const auto set_acl = [&](const Acl& entries) {
    const std::string acl = encode_acl(entries);
    EXPECT_EQ(setxattr((b / "f").c_str(), "system.posix_acl_access", acl.data(), acl.size(), 0), 0);
  };
  using enum AclTag;
  write_text_file(b / "f", "content");
  set_acl({{kOwner, 0, 6}, {kUser, 1001, 4}, {kOwningGroup}, {kMask, 0, 4}, {kOther}});
  const FileDescriptor file = open_file(a / "f", O_PATH);
  const auto open_as_user = [&] {
    int error = 0;
    run_as({.uid = 1001, .gid = 1001},
           [&] { error = try_open(fmt::format("/proc/thread-self/fd/{}", file.get()), O_RDONLY); });
    return error;
  };
  const auto remove_acl = [&] { set_acl({{kOwner, 0, 6}, {kOwningGroup, 0, 4}, {kOther, 0, 4}}); };
  EXPECT_EQ(run_with_kill(FUSE_GETXATTR, open_as_user, remove_acl), 0);
}

// The file is so large that no read-ahead caches its first page.
TEST_F(TakeoverRepeatedCallTest, DaemonSurvivesItsOwnCachedRead) {
  constexpr std::size_t kFileBytes = std::size_t{256} << 20;
  remount_a_with_preload("no_direct_io");
  write_text_file(b / "f", "");
  fs::resize_file(b / "f", kFileBytes);
  const FileDescriptor file = open_file(a / "f", O_RDWR);
  const SharedMapping mapping(file, kFileBytes);
  const FileDescriptor lock = open_file(a / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  mapping.store("kept", kFileBytes - 4);
  EXPECT_EQ(get_errno(flock(lock.get(), LOCK_UN)), 0);
  const auto client = create_client(*cluster);
  const ObjectId id = get_value(client->lookup_path("/f")).id;
  EXPECT_EQ(get_value(client->read(id, kFileBytes - 4, 4)).data, "kept");
  EXPECT_TRUE(is_process_running(mount_a->get_pid()));
}

TEST_F(TakeoverRepeatedCallTest, RefusedLinkIsRepeatedByTheKernel) {
  replace_source(0);
  EXPECT_EQ(link_during_changes({[&] { replace_source(0); }}, /*kills_daemon=*/true), 0);
  EXPECT_TRUE(fs::equivalent(b / "source", b / "target"));
}

TEST_F(TakeoverRepeatedCallTest, LinkOfAReplacementWithAnotherFileTypeSucceeds) {
  const auto replace_with_file = [&] { replace_source(0); };
  const auto replace_with_symlink = [&] {
    fs::create_symlink("absent", b / "replacement");
    fs::rename(b / "replacement", b / "source");
  };
  replace_with_file();
  EXPECT_EQ(link_during_changes({replace_with_file, replace_with_symlink}, /*kills_daemon=*/true),
            0);
  EXPECT_TRUE(fs::is_symlink(a / "target"));
}

using MountLinkReplacementTest = TakeoverRepeatedCallTest;

TEST_F(MountLinkReplacementTest, RootNeedsItsCapabilitiesForAnotherUsersFile) {
  const bool are_links_protected = read_text_file("/proc/sys/fs/protected_hardlinks") != "0\n";
  const std::vector<std::function<void()>> changes{[&] { replace_source(0); },
                                                   [&] { replace_source(1002); }};
  replace_source(0);
  EXPECT_EQ(link_during_changes(changes, /*kills_daemon=*/false, /*has_capabilities=*/false),
            are_links_protected ? ESTALE : 0);
  EXPECT_EQ(fs::remove(b / "target"), !are_links_protected);
  replace_source(0);
  EXPECT_EQ(link_during_changes(changes, /*kills_daemon=*/false), 0);
  EXPECT_TRUE(fs::equivalent(b / "source", b / "target"));
}

// Only the mount `a` is the client host 0 of the proxy.
class TakeoverOutageTest : public ProxiedMountTest {
 protected:
  TakeoverOutageTest()
      : ProxiedMountTest({"--lock-lease-seconds", "3", "--orphan-grace-seconds", "3"}) {
    pid_namespace = PidNamespace::kShared;
    server_count = 1;
  }

  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (IsSkipped()) return;
    mount_a.reset();
    mount_a.emplace(*cluster, "a", Arguments{"--config", proxy->add_client_host()}, pid_namespace);
  }
};

TEST_F(TakeoverOutageTest, WriteStaysBehindALockThatHasExpiredAndWasClosed) {
  write_text_file(a / "data", "initial");
  FileDescriptor lock = open_file(a / "lock", O_RDONLY | O_CREAT);
  const FileDescriptor data = open_file(a / "data", O_WRONLY);
  ASSERT_EQ(get_errno(flock(lock.get(), LOCK_EX)), 0);
  proxy->discard_frames([](const ClusterProxy::Frame& frame) { return frame.host_index == 0; });
  auto write = std::async(std::launch::async, [&] {
    const int error = get_errno(pwrite(data.get(), "expired", 7, 0));
    return error != 0 ? error : get_errno(fsync(data.get()));
  });
  const FileDescriptor next_lock = open_file(b / "lock", O_RDONLY);
  EXPECT_EQ(get_errno(flock(next_lock.get(), LOCK_EX)), 0);
  EXPECT_EQ(try_write(open_file(b / "data", O_WRONLY), "current"), 0);
  lock = {};
  // The daemon reads this upcall after the RELEASE.
  EXPECT_EQ(get_errno(fgetxattr(data.get(), "system.absent", nullptr, 0)), EOPNOTSUPP);
  mount_a->restart_daemon();
  proxy->heal();
  EXPECT_EQ(write.get(), EIO);
  EXPECT_EQ(read_content(b / "data"), "current");
}

TEST_F(TakeoverOutageTest, OpenFilesAreReportedWhileACommitIsUnanswered) {
  const FileDescriptor orphan = open_file(a / "orphan", O_RDWR | O_CREAT | O_SYNC);
  ASSERT_EQ(try_write(orphan, "content"), 0);
  write_text_file(a / "log", "old");
  const FileDescriptor log = open_registered_writer(a / "log");
  const auto client = create_client(*cluster);
  const ObjectId unused = get_value(client->create_file(kRootId, "unused")).attributes.id;
  fs::remove(a / "orphan");
  std::atomic<bool> has_commit = false;
  proxy->discard_frames([&](const ClusterProxy::Frame& frame) {
    if (frame.envelope.request().mutation().write().extents().empty()) return false;
    has_commit = true;
    return true;
  });
  ASSERT_EQ(try_write(log, "new"), 0);
  EXPECT_TRUE(wait_until([&] { return has_commit.load(); }));
  mount_a->restart_daemon();
  // An orphan that nobody reports is freed in the meantime.
  get_value(client->unlink(kRootId, "unused"));
  EXPECT_TRUE(wait_until([&] { return !client->get_attributes(unused, Via::kDescriptor); }));
  std::this_thread::sleep_for(std::chrono::seconds(9));
  proxy->heal();
  EXPECT_EQ(read_content(orphan), "content");
}

class TakeoverSeedTest : public MountTest {};

TEST_F(TakeoverSeedTest, SuccessorKnowsServersThatTheConfigFileLacks) {
  const fs::path path = cluster->get_directory() / "one_server.toml";
  client::ClientConfig config = client::load_client_config(cluster->get_client_config());
  config.servers.resize(1);
  client::write_client_config(path, config);
  TestMount mount(*cluster, "c", {"--config", path}, PidNamespace::kShared);
  const FileDescriptor file = open_file(mount.get_path() / "f", O_WRONLY | O_CREAT);
  cluster->kill_server(1);
  mount.restart_daemon();
  auto write = std::async(std::launch::async, [&] {
    return try_write(file, "content") == 0 && fsync(file.get()) == 0;
  });
  EXPECT_EQ(write.wait_for(kDefaultTimeout), std::future_status::ready);
  cluster->start();
  EXPECT_TRUE(write.get());
}

}  // namespace
}  // namespace tetherfs::cluster_test
