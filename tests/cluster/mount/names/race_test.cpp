#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <thread>
#include <tuple>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr int kRoundCount = 200;

class MountRaceTest : public MountTest {
 protected:
  // Calls `function` with the path of each mount at once, and returns both results.
  std::array<int, 2> run_on_both(const std::function<int(const fs::path&)>& function) const {
    std::array<int, 2> results{};
    run_concurrently(2, [&](int index) { results.at(index) = function(index == 0 ? a : b); });
    return results;
  }

  // Both mounts rename one object to the same name. Each round shifts the start of one of them, so
  // that the other's rename commits at every point between its lookups.
  void expect_one_claim_per_round(const std::function<void(const fs::path&)>& create_job) const {
    for (int round = 0; round < kRoundCount; ++round) {
      create_job(a / "job");
      const auto results = run_on_both([&](const fs::path& root) {
        if (root == b) usleep(round * 10);
        return try_rename(root / "job", root / "claimed");
      });
      ASSERT_THAT(results, UnorderedElementsAre(0, ENOENT)) << "round " << round;
      // In every other round, b has a cached entry for the target name.
      ASSERT_TRUE(round % 2 == 0 || try_stat(b / "claimed") == 0);
      ASSERT_TRUE(fs::remove(a / "claimed"));
    }
  }
};

class MountRenameRaceTest : public MountRaceTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  MountRenameRaceTest() { pid_namespace = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(PidNamespaces, MountRenameRaceTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

TEST_P(MountRenameRaceTest, ExactlyOneMountClaimsAFileByRename) {
  expect_one_claim_per_round([](const fs::path& path) { write_text_file(path, ""); });
}

TEST_P(MountRenameRaceTest, ExactlyOneMountClaimsADirectoryByRename) {
  expect_one_claim_per_round([](const fs::path& path) { fs::create_directory(path); });
}

// Each mount's lookups interleave with those of its other threads.
TEST_P(MountRenameRaceTest, ExactlyOneOfManyThreadsClaimsAJobWhileOthersPollIt) {
  for (int round = 0; round < kRoundCount; ++round) {
    write_text_file(a / "job", "");
    std::atomic<int> claim_count = 0;
    run_concurrently(8, [&](int thread) {
      const fs::path& root = thread % 2 == 0 ? a : b;
      if (root == b) usleep(round * 10);
      if (thread < 4) {
        const int result = try_rename(root / "job", root / "claimed");
        EXPECT_THAT(result, AnyOf(0, ENOENT));
        if (result == 0) ++claim_count;
        return;
      }
      for (const char* name : {"job", "claimed", "job", "claimed"}) {
        EXPECT_THAT(try_stat(root / name), AnyOf(0, ENOENT));
      }
    });
    ASSERT_EQ(claim_count, 1) << "round " << round;
  }
}

// The target of such a rename exists only after its source has left, so it is never in the way.
TEST_F(MountRaceTest, DirectoriesThatMoveIntoEachOtherAreNeverReportedAsNotEmpty) {
  const std::array names{"x", "y"};
  for (const char* name : names) fs::create_directory(a / name);
  const auto open_directories = [](const fs::path& root) {
    return std::array{open_file(root / "x", O_RDONLY), open_file(root / "y", O_RDONLY),
                      open_file(root, O_RDONLY)};
  };
  const std::array descriptors{open_directories(a), open_directories(b)};
  const auto client = create_client(*cluster);
  const std::array ids{ObjectId{get_stat(a / "x").st_ino}, ObjectId{get_stat(a / "y").st_ino}};
  const auto move_to_root = [&](int mount_index, int index) {
    const auto& directories = descriptors.at(mount_index);
    return get_errno(renameat(directories.at(1 - index).get(), names.at(index),
                              directories.back().get(), names.at(index)));
  };
  // Almost every racing rename fails with ENOENT, so these check that the same call can succeed.
  for (const int index : {0, 1}) {
    ASSERT_TRUE(client->rename(kRootId, names.at(index), ids.at(1 - index), names.at(index)));
    ASSERT_EQ(move_to_root(/*mount_index=*/index, index), 0);
  }
  const std::jthread mover = start_loop([&] {
    for (const int index : {0, 1}) {
      std::ignore = client->rename(kRootId, names.at(index), ids.at(1 - index), names.at(index));
      std::ignore = client->rename(ids.at(1 - index), names.at(index), kRootId, names.at(index));
    }
  });
  run_concurrently(8, [&](int thread) {
    for (int round = 0; round < kRoundCount / 2; ++round) {
      EXPECT_NE(move_to_root(thread % 2, thread / 2 % 2), ENOTEMPTY);
    }
  });
}

TEST_P(MountRenameRaceTest, EveryConcurrentExchangeTakesEffect) {
  write_text_file(a / "x", "x");
  write_text_file(a / "y", "y");
  for (int round = 0; round < kRoundCount; ++round) {
    const auto results = run_on_both([&](const fs::path& root) {
      if (root == b) usleep(round * 10);
      return try_rename(root / "x", root / "y", RENAME_EXCHANGE);
    });
    ASSERT_THAT(results, ElementsAre(0, 0));
    ASSERT_EQ(read_content(b / "x") + read_content(b / "y"), "xy") << "round " << round;
  }
}

TEST_P(MountRenameRaceTest, EveryNameOfAFileHasOneInodeNumberAndSeesLocalWrites) {
  write_text_file(a / "first", "old");
  const FileDescriptor first = open_file(b / "first", O_RDONLY);
  const ino_t inode = get_stat(b / "first").st_ino;
  ASSERT_EQ(try_rename(a / "first", a / "second"), 0);
  fs::create_hard_link(a / "second", a / "third");
  const FileDescriptor second = open_file(b / "second", O_RDONLY);
  EXPECT_EQ(read_content(first) + read_content(second), "oldold");
  EXPECT_EQ(try_write(open_file(b / "third", O_WRONLY), "new"), 0);
  EXPECT_EQ(read_content(first) + read_content(second), "newnew");
  EXPECT_EQ(try_rename(b / "second", b / "third"), 0);
  EXPECT_EQ(get_stat(b / "second").st_ino, inode);
  EXPECT_EQ(get_stat(b / "third").st_ino, inode);
}

TEST_P(MountRenameRaceTest, DirectoryDescriptorKeepsItsPathAfterLocalAndRemoteRenames) {
  fs::create_directory(b / "first");
  const FileDescriptor old_descriptor = open_file(b / "first", O_RDONLY);
  ASSERT_EQ(try_rename(a / "first", a / "second"), 0);
  const FileDescriptor descriptor = open_file(b / "second", O_RDONLY);
  ASSERT_EQ(try_rename(b / "second", b / "third"), 0);
  write_text_file(b / "third/f", "");
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get())), b / "third");
  EXPECT_EQ(get_errno(faccessat(old_descriptor.get(), "f", F_OK, 0)), 0);
}

TEST_F(MountRaceTest, ReaderOfAReplacedNameGetsOneWholeVersion) {
  const auto make_version = [](int version) {
    return std::string(9000 + version % 26 * 100, static_cast<char>('a' + version % 26));
  };
  fs::create_directory(a / "staging");
  write_text_file(a / "f", make_version(0));
  std::atomic<int> writer_count = 2;
  run_concurrently(6, [&](int index) {
    if (index < 2) {
      const fs::path temporary = index == 0 ? a / "temporary" : a / "staging/temporary";
      for (int version = 1; version <= kRoundCount; ++version) {
        write_text_file(temporary, make_version(version));
        EXPECT_EQ(try_rename(temporary, a / "f"), 0);
      }
      --writer_count;
    }
    while (writer_count > 0) {
      const fs::path path = (index % 2 == 0 ? a : b) / "f";
      ASSERT_EQ(try_stat(path), 0);
      const std::string content = read_content(path);
      ASSERT_TRUE(!content.empty() && content == make_version(content.front() - 'a'))
          << content.substr(0, 40);
    }
  });
}

TEST_F(MountRaceTest, ExactlyOneOfTwoCrossingMovesSucceeds) {
  for (int round = 0; round < kRoundCount / 4; ++round) {
    const std::string top = std::to_string(round);
    fs::create_directories(a / top / "a/c");
    fs::create_directories(a / top / "b/d/e");
    const auto results = run_on_both([&](const fs::path& root) {
      return root == a ? try_rename(a / top / "a", a / top / "b/d/e/a")
                       : try_rename(b / top / "b/d", b / top / "a/c/d");
    });
    ASSERT_THAT(results, UnorderedElementsAre(0, AnyOf(EINVAL, ENOENT)));
    ASSERT_EQ(std::distance(fs::recursive_directory_iterator(b / top), {}), 5);
  }
}

TEST_F(MountRaceTest, EitherRemovalOrCreationInsideSucceeds) {
  for (int round = 0; round < kRoundCount; ++round) {
    const std::string name = std::to_string(round);
    fs::create_directory(a / name);
    const auto results = run_on_both([&](const fs::path& root) {
      if (root == b) return try_open(b / name / "f", O_WRONLY | O_CREAT);
      usleep(round * 5);
      return get_errno(rmdir((a / name).c_str()));
    });
    ASSERT_THAT(results, AnyOf(ElementsAre(0, ENOENT), ElementsAre(ENOTEMPTY, 0)));
  }
}

TEST_F(MountRaceTest, ConcurrentCreatesOpenOneFileUnlessExclusive) {
  for (int round = 0; round < kRoundCount / 2; ++round) {
    const std::string shared = fmt::format("shared-{}", round);
    const auto append_results = run_on_both([&](const fs::path& root) {
      return try_write(open_file(root / shared, O_WRONLY | O_CREAT | O_APPEND), "x");
    });
    ASSERT_THAT(append_results, ElementsAre(0, 0));
    ASSERT_EQ(read_content(b / shared), "xx");
    const auto exclusive_results = run_on_both([&](const fs::path& root) {
      return try_open(root / fmt::format("exclusive-{}", round), O_CREAT | O_EXCL);
    });
    ASSERT_THAT(exclusive_results, UnorderedElementsAre(0, EEXIST));
  }
}

TEST_F(MountRaceTest, CreateOpensAFifoThatAnotherMountHasJustMade) {
  for (int round = 0; round < 100; ++round) {
    const std::string name = std::to_string(round);
    run_concurrently(2, [&](int index) {
      if (index == 0) {
        EXPECT_THAT(get_errno(mkfifo((a / name).c_str(), 0644)), testing::AnyOf(0, EEXIST));
      } else {
        EXPECT_EQ(try_open(b / name, O_RDWR | O_CREAT), 0);
      }
    });
  }
}

TEST_F(MountRaceTest, ListingShowsExactlyOneNameOfARename) {
  constexpr std::size_t kEntryCount = 300;
  for (std::size_t index = 0; index < kEntryCount; ++index) {
    write_text_file(a / fmt::format("{:0200}", index), "");
  }
  std::atomic<bool> is_finished = false;
  run_concurrently(2, [&](int thread) {
    while (thread == 1 && !is_finished) ASSERT_EQ(list_names(b).size(), kEntryCount);
    for (std::size_t index = 0; thread == 0 && index < kEntryCount; ++index) {
      EXPECT_EQ(try_rename(a / fmt::format("{:0200}", index), a / fmt::format("{:x>200}", index)),
                0);
    }
    is_finished = true;
  });
}

}  // namespace
}  // namespace tetherfs::cluster_test
