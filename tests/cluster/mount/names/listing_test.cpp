#include <dirent.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "base/request_limits.h"
#include "cluster/mount/support/daemon_pause.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/mount_threads.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using Names = std::vector<std::string>;
using Stream = std::unique_ptr<DIR, decltype(&closedir)>;

constexpr int kThreadCount = 32;
constexpr int kEntryCount = 2 * kMaxPageEntries + 512;

Stream open_stream(const fs::path& directory) { return {opendir(directory.c_str()), closedir}; }

// Returns up to `max_count` names in the order of the stream, without "." and "..".
Names read_names(const Stream& stream, std::size_t max_count = SIZE_MAX) {
  Names names;
  while (names.size() < max_count) {
    errno = 0;
    const dirent* entry = readdir(stream.get());
    EXPECT_EQ(errno, 0);
    if (entry == nullptr) break;
    if (entry->d_name[0] != '.') names.emplace_back(entry->d_name);
  }
  return names;
}

// The root has kEntryCount files. That of index i is named "i-g", and each rename increments g.
class MountListingTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    client = create_client(*cluster);
    run_concurrently(kThreadCount, [&](int thread) {
      for (int index = thread; index < kEntryCount; index += kThreadCount) {
        ASSERT_TRUE(client->create_file(kRootId, get_name(index, 0)));
      }
    });
  }

  static std::string get_name(int index, int generation) {
    return fmt::format("{}-{}", index, generation);
  }

  // Renames every `stride`th file from `first_index` on.
  void rename_files(int first_index, int stride, int generation) const {
    for (int index = first_index; index < kEntryCount; index += stride) {
      ASSERT_TRUE(client->rename(kRootId, get_name(index, generation), kRootId,
                                 get_name(index, generation + 1)));
    }
  }

  static void expect_one_name_per_file(const Names& names) {
    std::vector<int> name_counts(kEntryCount);
    for (const std::string& name : names) ++name_counts.at(std::stoi(name));
    EXPECT_EQ(std::ranges::count(name_counts, 1), kEntryCount);
  }

  void kill_leader() const {
    cluster->kill_server(
        find_leader(*cluster, static_cast<int>(to_underlying(get_partition(kRootId)))));
  }

  std::unique_ptr<BlockingClient> client;
};

TEST_F(MountListingTest, ShowsOneNameOfEachRenameThroughALeaderKill) {
  std::vector<std::jthread> renamers;
  renamers.reserve(kThreadCount);
  for (int thread = 0; thread < kThreadCount; ++thread) {
    renamers.emplace_back([&, thread](const std::stop_token& stop) {
      for (int generation = 0; !stop.stop_requested() && !HasFailure(); ++generation) {
        rename_files(thread, 16 * kThreadCount, generation);
      }
    });
  }
  std::atomic<int> listing_count = 0;
  const std::jthread lister([&](const std::stop_token& stop) {
    for (; !stop.stop_requested() && !HasFailure(); ++listing_count)
      expect_one_name_per_file(read_names(open_stream(b)));
  });
  const auto wait_for_listings = [&] {
    const int expected_count = listing_count + 10;
    EXPECT_TRUE(wait_until([&] { return listing_count >= expected_count || HasFailure(); }));
  };
  wait_for_listings();
  kill_leader();
  wait_for_listings();
}

TEST_F(MountListingTest, ReaderContinuesOnANewLeaderAndAfterARestart) {
  const auto read_rest = [](BlockingDirectoryReader& reader, DirectoryPage page) -> Result<Names> {
    Names names;
    while (true) {
      for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
      if (page.is_last) return names;
      Result<DirectoryPage> next_page = reader.read_page();
      if (!next_page) return next_page.error();
      page = std::move(*next_page);
    }
  };
  const ListingOptions options{.max_page_entries = 1024, .max_read_ahead_bytes = 0};
  BlockingDirectoryReader reader = client->open_directory(kRootId, options);
  BlockingDirectoryReader late_reader = client->open_directory(kRootId, options);
  const DirectoryPage first_page = get_value(reader.read_page());
  const DirectoryPage late_first_page = get_value(late_reader.read_page());
  rename_files(0, 64, 0);
  kill_leader();
  const Names names = get_value(read_rest(reader, first_page));
  expect_one_name_per_file(names);
  EXPECT_THAT(names, testing::Each(testing::EndsWith("-0")));

  cluster->stop();
  cluster->start();
  EXPECT_EQ(get_value(read_rest(late_reader, late_first_page)), names);
}

// Each test covers directories of temporary files, in a mount namespace of its own.
class MountSpillDirectoryTest : public MountListingTest {
 protected:
  void SetUp() override {
    MountListingTest::SetUp();
    if (IsSkipped()) return;
    if (geteuid() != 0 || a.string().starts_with("/var/"))
      GTEST_SKIP() << "covering /var requires root, and a scratch directory outside it";
    ASSERT_EQ(get_errno(unshare(CLONE_NEWNS)), 0);
    ASSERT_EQ(get_errno(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr)), 0);
  }

  // The unread pages exceed the daemon's 384 MiB, so it writes them to temporary files.
  void list_slowly(const std::filesystem::path& mount_path) {
    constexpr int kStreamCount = 260;
    const ObjectId directory = get_value(client->create_directory(kRootId, "long")).id;
    run_concurrently(kThreadCount, [&](int thread) {
      for (int index = thread; index < kEntryCount; index += kThreadCount)
        ASSERT_TRUE(client->create_file(directory, fmt::format("{:0255}", index)));
    });
    std::vector<Stream> streams;
    while (streams.size() < kStreamCount)
      ASSERT_EQ(read_names(streams.emplace_back(open_stream(mount_path / "long")), 1).size(), 1);
    EXPECT_EQ(read_names(streams.back()).size(), kEntryCount - 1);
  }
};

TEST_F(MountSpillDirectoryTest, MountOnTheDirectoryOfTemporaryFilesServesSlowReaders) {
  const TestMount covering_mount(*cluster, "covering");
  const auto cover = create_bind_mount(covering_mount.get_path(), "/var/tmp");
  list_slowly("/var/tmp");
}

TEST_F(MountSpillDirectoryTest, SlowReadersDoNotWaitForAnotherMount) {
  const TestMount listed_mount(*cluster, "listed");
  const TestMount paused_mount(*cluster, "paused", {}, PidNamespace::kShared);
  const auto cover = create_bind_mount(paused_mount.get_path(), "/var");
  std::future<void> listing;
  const auto pause = pause_daemon(paused_mount.get_pid());
  listing = std::async(std::launch::async, [&] { list_slowly(listed_mount.get_path()); });
  const auto is_finished = [&] {
    return listing.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  };
  EXPECT_TRUE(wait_until(is_finished, std::chrono::seconds(90)));
}

TEST_F(MountListingTest, SeekdirShowsTheSameSnapshotOrFails) {
  const Stream stream = open_stream(b);
  read_names(stream, 10);
  const long position = telldir(stream.get());
  const Names expected_names = read_names(stream);
  rename_files(0, 64, 0);
  seekdir(stream.get(), position);
  EXPECT_EQ(read_names(stream), expected_names);

  cluster->stop();
  cluster->start();
  seekdir(stream.get(), position);
  errno = 0;
  if (readdir(stream.get()) == nullptr) {
    EXPECT_EQ(errno, EIO);
  } else {
    EXPECT_EQ(read_names(stream), Names(expected_names.begin() + 1, expected_names.end()));
  }
  rewinddir(stream.get());
  EXPECT_THAT(read_names(stream), testing::Contains(get_name(0, 1)));
}

TEST_F(MountListingTest, SlowReaderKeepsItsSnapshotUntilItRewinds) {
  const Stream stream = open_stream(b);
  Names names = read_names(stream, 10);
  const long position = telldir(stream.get());
  const Names next_names = read_names(stream, 2000);
  rename_files(0, 64, 0);
  seekdir(stream.get(), position);
  EXPECT_EQ(read_names(stream, 2000), next_names);
  names.insert(names.end(), next_names.begin(), next_names.end());
  std::ranges::move(read_names(stream), std::back_inserter(names));
  expect_one_name_per_file(names);
  EXPECT_THAT(names, testing::Each(testing::EndsWith("-0")));

  rewinddir(stream.get());
  EXPECT_THAT(read_names(stream), testing::Contains(get_name(0, 1)));
}

// Returns the size that the kernel has stored, without an upcall.
}  // namespace
}  // namespace tetherfs::cluster_test
