// Mounts with --page-cache. Each test checks the counters which show that it was used.
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cli/loopback_ports.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_metrics.h"
#include "cluster/mount/support/shared_mapping.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

constexpr std::size_t kPageBytes = 4096;

// Only the mount `b` has the page cache. Its file has a padded last page.
class MountSharedPagesTest : public MountTest {
 protected:
  static constexpr std::size_t kFileBytes = 32 * kPageBytes + 100;

  MountSharedPagesTest() { server_count = 1; }

  void SetUp() override {
    if (const auto error = find_page_cache_error()) GTEST_SKIP() << *error;
    MountTest::SetUp();
    if (IsSkipped()) return;
    mount_b.reset();
    b = mount_b.emplace(*cluster, "b", Arguments{"--page-cache", "--metrics-address", address})
            .get_path();
    write_text_file(a / "file", content);
    // The registration of the writer ends shortly after its close.
    ASSERT_TRUE(wait_until([this] {
      reader = {};
      reader = open_file(b / "file", O_RDONLY);
      return read_counter("opens_total") > 0;
    }));
    ASSERT_TRUE(compare_bytes(read_content(reader), content));
  }

  void TearDown() override { reader = {}; }

  [[nodiscard]] std::uint64_t read_metric(const std::string& name) const {
    std::map<std::string, std::uint64_t> values;
    EXPECT_TRUE(wait_until([&] { return (values = read_mount_metrics(address)).contains(name); }));
    return values[name];
  }
  [[nodiscard]] std::uint64_t read_counter(const std::string& name) const {
    return read_metric("tetherfs_mount_page_cache_" + name);
  }

  // Returns once the kernel has had a lease on the file since the call.
  void wait_for_lease() const {
    const std::uint64_t lease_count = read_counter("leases_total");
    ASSERT_TRUE(wait_until([&] {
      return !read_content(reader).empty() && read_counter("leases_total") > lease_count;
    }));
    ASSERT_FALSE(read_content(reader).empty());
  }

  void write_bytes(const FileDescriptor& file, std::size_t offset, const std::string& bytes) {
    ASSERT_EQ(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)),
              bytes.size());
    content.resize(std::max(content.size(), offset + bytes.size()));
    content.replace(offset, bytes.size(), bytes);
  }

  void truncate_file(const FileDescriptor& file, std::size_t size) {
    ASSERT_EQ(get_errno(ftruncate(file.get(), static_cast<off_t>(size))), 0);
    content.resize(size);
  }

  // Each change must show at once in `reader`.
  void check_changes(const FileDescriptor& writer) {
    const std::vector<std::function<void()>> changes{
        [&] { write_bytes(writer, 10, "inner page"); },
        [&] { write_bytes(writer, content.size() - 5, "last page"); },
        [&] { write_bytes(writer, content.size(), std::string(3 * kPageBytes, 'g')); },
        [&] { write_bytes(writer, content.size() + 50, "after a hole"); },
        [&] { truncate_file(writer, 20 * kPageBytes + 7); },
        [&] { truncate_file(writer, 25 * kPageBytes); },
        [&] { write_bytes(writer, content.size(), "after a whole page"); }};
    for (std::size_t index = 0; index < changes.size(); ++index) {
      changes[index]();
      ASSERT_TRUE(compare_bytes(read_content(reader), content)) << "change " << index;
    }
  }

  const cli::PortReservation ports{1};
  const std::string address = ports.get_addresses().front();
  std::string content = make_random_bytes(kFileBytes, /*seed=*/1);
  FileDescriptor reader;
};

TEST_F(MountSharedPagesTest, ReadersShareTheFetchedPagesAndSendNoReadUpcall) {
  constexpr std::size_t kInputBytes = 8 * kMebibyte;
  const std::string input = make_random_bytes(kInputBytes, /*seed=*/2);
  write_text_file(a / "input", input);
  const std::uint64_t open_count = read_counter("opens_total");
  ASSERT_TRUE(wait_until([&] {
    return try_open(b / "input", O_RDONLY) == 0 && read_counter("opens_total") > open_count;
  }));
  const std::uint64_t initial_bytes = read_counter("read_bytes_total");
  const std::uint64_t upcall_count = read_metric("tetherfs_mount_upcall_duration_seconds_count");
  run_concurrently(8, [&](int /*index*/) {
    for (int pass = 0; pass < 2; ++pass)
      EXPECT_TRUE(compare_bytes(read_content(b / "input"), input));
  });
  EXPECT_EQ(read_counter("read_bytes_total") - initial_bytes, kInputBytes);
  EXPECT_LE(read_metric("tetherfs_mount_upcall_duration_seconds_count") - upcall_count, 16 * 10);
}

TEST_F(MountSharedPagesTest, SecondMappingKeepsThePages) {
  const std::uint64_t initial_bytes = read_counter("read_bytes_total");
  for (int count = 0; count < 2; ++count) {
    const FileDescriptor file = open_file(b / "file", O_RDONLY);
    void* const mapping = mmap(nullptr, kFileBytes, PROT_READ, MAP_SHARED, file.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    EXPECT_TRUE(compare_bytes({static_cast<char*>(mapping), kFileBytes}, content));
    munmap(mapping, kFileBytes);
  }
  EXPECT_EQ(initial_bytes, kFileBytes);
  EXPECT_EQ(read_counter("read_bytes_total"), initial_bytes);
}

TEST_F(MountSharedPagesTest, ReaderSeesEachRemoteChange) {
  wait_for_lease();
  check_changes(open_file(a / "file", O_WRONLY | O_DSYNC));
  EXPECT_GE(read_counter("updates_total"), 7);
}

TEST_F(MountSharedPagesTest, ReaderSeesEachBufferedLocalChange) {
  wait_for_lease();
  check_changes(open_file(b / "file", O_WRONLY));
  check_changes(open_file(b / "file", O_RDWR));
  ASSERT_EQ(try_write(open_file(b / "file", O_WRONLY | O_APPEND), "line"), 0);
  EXPECT_TRUE(compare_bytes(read_content(reader), content + "line"));
  EXPECT_TRUE(compare_bytes(read_content(a / "file"), content + "line"));
  EXPECT_GE(read_counter("updates_total"), 15);
}

TEST_F(MountSharedPagesTest, ReadWithAStoppedDaemonWaitsInsteadOfReturningOldBytes) {
  const FileDescriptor writer = open_file(a / "file", O_WRONLY | O_DSYNC);
  wait_for_lease();
  std::future<std::string> read;
  {
    const auto pause = pause_daemon(mount_b->get_pid());
    write_bytes(writer, 0, "new bytes");
    read = std::async(std::launch::async, [this] { return read_content(reader); });
    EXPECT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
  }
  EXPECT_TRUE(compare_bytes(read.get(), content));
}

TEST_F(MountSharedPagesTest, ReadersOfAGrowingFileGetNoPadding) {
  const FileDescriptor log = open_file(a / "file", O_WRONLY | O_APPEND);
  std::atomic<std::size_t> acknowledged_size = kFileBytes;
  const auto read_tail = [&] {
    const std::size_t size = acknowledged_size;
    std::string bytes(8 * kPageBytes, '?');
    const ssize_t count = pread(reader.get(), bytes.data(), bytes.size(), kFileBytes);
    ASSERT_GE(count, size - kFileBytes);
    ASSERT_EQ(bytes.substr(0, count), std::string(count, 'x'));
    std::this_thread::yield();
  };
  {
    const std::array readers{start_loop(read_tail), start_loop(read_tail)};
    for (int count = 0; count < 100; ++count) {
      ASSERT_EQ(try_write(log, std::string(130, 'x')), 0);
      acknowledged_size += 130;
      read_tail();  // Two appends would otherwise share an update while the lease has lapsed.
    }
  }
  EXPECT_GE(read_counter("updates_total"), 100);
}

TEST_F(MountSharedPagesTest, StoresAfterTheCloseKeepRemoteBytesAndAreStored) {
  const FileDescriptor remote = open_file(a / "file", O_WRONLY | O_DSYNC);
  {
    const SharedMapping mapping(open_file(b / "file", O_RDWR), kFileBytes);
    mapping.store("first", 0);
    mapping.store("last", kFileBytes - 4);
    content.replace(0, 5, "first").replace(kFileBytes - 4, 4, "last");
    EXPECT_TRUE(compare_bytes(read_content(reader), content));
    write_bytes(remote, 100, "remote");
    write_bytes(remote, kFileBytes, "appended");
    EXPECT_TRUE(compare_bytes(read_content(reader), content));
    reader = {};
    mapping.store("again", 200);
    content.replace(200, 5, "again");
    EXPECT_EQ(mapping.sync(), 0);
    EXPECT_TRUE(compare_bytes(read_content(a / "file"), content));
  }
  EXPECT_EQ(try_rename(b / "file", b / "published"), 0);
  EXPECT_GE(read_counter("opens_total"), 2);
}

TEST_F(MountSharedPagesTest, RemoteRenameStoresTheModifiedPages) {
  const SharedMapping mapping(open_file(b / "file", O_RDWR), kFileBytes);
  mapping.store("store", kPageBytes);
  ASSERT_EQ(try_rename(a / "file", a / "published"), 0);
  mount_b->kill_daemon();
  EXPECT_TRUE(
      compare_bytes(read_content(a / "published"), content.replace(kPageBytes, 5, "store")));
}

TEST_F(MountSharedPagesTest, SyncfsStoresTheModifiedPages) {
  // The mapping's own descriptor is closed before the store.
  const SharedMapping mapping(open_file(b / "file", O_RDWR), kFileBytes);
  const FileDescriptor remote = open_file(a / "file", O_RDONLY);
  mapping.store("store", kPageBytes);
  ASSERT_EQ(get_errno(syncfs(reader.get())), 0);
  mount_b->kill_daemon();
  EXPECT_TRUE(compare_bytes(read_content(remote), content.replace(kPageBytes, 5, "store")));
}

TEST_F(MountSharedPagesTest, RevokedMappingDoesNotWriteThroughALaterDescriptor) {
  std::array<char, 256> host{};
  ASSERT_EQ(get_errno(gethostname(host.data(), host.size() - 1)), 0);
  const auto run_host_command = [&](const std::string& command) {
    return run_tetherfs({"host", command, host.data(), "--config", cluster->get_admin_config()});
  };
  FileDescriptor revoked_file = open_file(b / "file", O_RDWR);
  {
    const SharedMapping mapping(revoked_file, kFileBytes);
    ASSERT_THAT(run_host_command("evict"), has_exit_status(0));
    ASSERT_TRUE(wait_until([&] { return get_errno(fsync(revoked_file.get())) == EIO; }));
    revoked_file = {};
    ASSERT_THAT(run_host_command("readmit"), has_exit_status(0));
    // The eviction has also revoked the session of the mount `a`, which is on the same host.
    mount_a.reset();
    a = mount_a.emplace(*cluster, "rerun").get_path();
    content = make_random_bytes(kFileBytes, /*seed=*/2);
    write_text_file(a / "file", content);

    const FileDescriptor later_file = open_file(b / "file", O_RDWR);
    mapping.store("stale", kPageBytes);
    EXPECT_EQ(mapping.sync(), EIO);
  }
  EXPECT_TRUE(compare_bytes(read_content(a / "file"), content));
}

TEST_F(MountSharedPagesTest, DescriptorsAndMappingsSurviveTakeovers) {
  const FileDescriptor remote = open_file(a / "file", O_WRONLY | O_DSYNC);
  const SharedMapping mapping(open_file(b / "file", O_RDWR), kFileBytes);
  for (const std::size_t round : {0, 1}) {
    mapping.store("store", round * kPageBytes);
    content.replace(round * kPageBytes, 5, "store");
    std::future<std::string> read;
    if (round == 0) {
      auto pause = pause_daemon(mount_b->get_pid());
      write_bytes(remote, content.size(), "appended");
      read = std::async(std::launch::async, [this] { return read_content(reader); });
      EXPECT_TRUE(wait_until([] { return is_waiting_for_daemon(getpid()); }));
      std::move(pause).Cancel();
      mount_b->restart_daemon();
      EXPECT_TRUE(compare_bytes(read.get(), content));
    } else {
      mount_b->replace_daemon(*cluster);
    }
    write_bytes(remote, round * kPageBytes + 100, "remote");
    EXPECT_TRUE(compare_bytes(read_content(reader), content));
    EXPECT_EQ(mapping.sync(), 0);
    EXPECT_TRUE(compare_bytes(read_content(a / "file"), content));
    EXPECT_TRUE(compare_bytes(read_content(b / "file"), content));
    EXPECT_GE(read_counter("opens_total"), 1);
  }
}

TEST_F(MountSharedPagesTest, ProgramsAndSmallFilesDoNotUseIt) {
  write_text_file(b / "small", "content");
  std::filesystem::copy_file("/bin/sh", b / "sh");
  const std::uint64_t open_count = read_counter("opens_total");
  EXPECT_EQ(read_content(b / "small"), "content");
  const FileDescriptor program = open_file(b / "sh", O_RDONLY);
  EXPECT_THAT(run_command({b / "sh", "-c", "echo started"}), has_output("started\n"));
  EXPECT_EQ(read_counter("opens_total"), open_count);
}

TEST_F(MountSharedPagesTest, DataFileWithAnExecuteBitUsesIt) {
  std::filesystem::permissions(a / "file", std::filesystem::perms::all);
  reader = {};
  std::filesystem::copy_file(a / "file", a / "copy");
  const std::uint64_t open_count = read_counter("opens_total");
  EXPECT_TRUE(wait_until([&] {
    return read_content(b / "copy") == content && read_counter("opens_total") > open_count;
  }));
}

TEST_F(MountSharedPagesTest, ReaderSeesTheWritesThatFollowedTheLastClose) {
  const FileDescriptor writer = open_file(b / "file", O_WRONLY);
  wait_for_lease();
  const auto read_release_count = [this] {
    return read_mount_counters(address, "tetherfs_mount_upcall_duration_seconds_count")["release"];
  };
  const std::uint64_t release_count = read_release_count();
  reader = {};
  ASSERT_TRUE(wait_until([&] { return read_release_count() > release_count; }));
  // Once the daemon has the RELEASE, a write updates no page.
  ASSERT_TRUE(wait_until([&] {
    const std::uint64_t update_count = read_counter("updates_total");
    write_bytes(writer, content.size(), "extension");
    return read_counter("updates_total") == update_count;
  }));
  write_bytes(writer, 0, "overwrite");
  EXPECT_TRUE(compare_bytes(read_content(b / "file"), content));
}

TEST_F(MountSharedPagesTest, LogNamesThePathOfReads) {
  reader = {};
  EXPECT_THAT(mount_b->stop_daemon(), testing::HasSubstr("from 65536 bytes on use the page cache"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
