// Another client changes a name between the kernel's lookup and the mutation that follows it.
#include <unistd.h>

#include <atomic>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr int kRoundCount = 60;

class MountOperandRaceTest : public MountTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  MountOperandRaceTest() { pid_namespace = GetParam(); }

  // Calls `remove_first` while another client keeps exchanging the directories `first` and
  // `second`.
  void expect_remaining_directory_is_usable(const std::function<int()>& remove_first) const {
    const auto client = create_client(*cluster);
    for (int round = 0; round < kRoundCount; ++round) {
      fs::create_directory(a / "first");
      fs::create_directory(a / "second");
      const FileDescriptor first = open_file(a / "first", O_RDONLY);
      const FileDescriptor second = open_file(a / "second", O_RDONLY);
      {
        const std::jthread exchanger([&](const std::stop_token& stop) {
          while (!stop.stop_requested() &&
                 client->rename(kRootId, "first", kRootId, "second", RenameMode::kExchange)) {
          }
        });
        ASSERT_EQ(remove_first(), 0) << "round " << round;
      }
      for (const std::string& name : list_names(a)) {
        ASSERT_EQ(try_open(a / name / "output", O_CREAT), 0) << "round " << round;
        ASSERT_EQ(fs::remove_all(a / name), 2);
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(PidNamespaces, MountOperandRaceTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

TEST_P(MountOperandRaceTest, RmdirLeavesAnExchangedDirectoryUsable) {
  expect_remaining_directory_is_usable([&] { return get_errno(rmdir((a / "first").c_str())); });
}

TEST_P(MountOperandRaceTest, ReplacingRenameLeavesAnExchangedDirectoryUsable) {
  expect_remaining_directory_is_usable([&] {
    fs::create_directory(a / "new");
    return try_rename(a / "new", a / "first");
  });
}

TEST_P(MountOperandRaceTest, ConcurrentRenamesOntoOneFileNameAllSucceed) {
  run_concurrently(4, [&](int index) {
    const fs::path& root = index % 2 == 0 ? a : b;
    for (int round = 0; round < kRoundCount; ++round) {
      write_text_file(root / std::to_string(index), "");
      ASSERT_EQ(try_rename(root / std::to_string(index), root / "result"), 0);
    }
  });
}

// The kernel repeats a call once. For a further replacement, the daemon needs a thread id.
TEST_P(MountOperandRaceTest, LinkOfAReplacedNameIsStaleOnlyWithoutAThreadId) {
  const auto client = create_client(*cluster);
  get_value(client->create_file(kRootId, "source"));
  std::atomic<int> started_count = 0;
  std::atomic<int> finished_count = 0;
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_TRUE(client->create_file(kRootId, "new"));
      ++started_count;
      ASSERT_TRUE(client->rename(kRootId, "new", kRootId, "source"));
      ++finished_count;
    }
  });
  // The daemon cannot tell concurrent callers apart from another PID namespace.
  const std::jthread reader([&](const std::stop_token& stop) {
    while (pid_namespace == PidNamespace::kShared && !stop.stop_requested()) {
      const FileDescriptor file = open_file(a / "source", O_RDONLY);
      struct stat status{};
      for (int count = 0; count < 10; ++count) ASSERT_EQ(get_errno(fstat(file.get(), &status)), 0);
    }
  });
  for (int round = 0; round < 4 * kRoundCount; ++round) {
    const fs::path target = a / std::to_string(round);
    const int earlier_count = finished_count;
    const int error = get_errno(link((a / "source").c_str(), target.c_str()));
    const bool may_be_stale =
        pid_namespace == PidNamespace::kOwn && started_count - earlier_count >= 2;
    ASSERT_THAT(error, testing::AnyOf(0, may_be_stale ? ESTALE : 0)) << "round " << round;
    ASSERT_EQ(try_stat(target), error == 0 ? 0 : ENOENT) << "round " << round;
  }
}

TEST_P(MountOperandRaceTest, LinkOfADescriptorNeverLinksTheFileThatReplacedIt) {
  write_text_file(a / "source", "old");
  write_text_file(a / "new", "new");
  const FileDescriptor file = open_file(a / "source", O_RDONLY);
  ASSERT_EQ(try_rename(b / "new", b / "source"), 0);
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  EXPECT_EQ(get_errno(linkat(AT_FDCWD, path.c_str(), AT_FDCWD, (a / "target").c_str(),
                             AT_SYMLINK_FOLLOW)),
            ENOENT);
}

}  // namespace
}  // namespace tetherfs::cluster_test
