#include "mount/cache/start_directories.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace tetherfs::mount {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr pid_t kThread = 100;
// The kernel has cached the entries of the root's child 2, of its children 3 and 4, and of 5 in 3.
constexpr fuse_ino_t kLastNode = 6;

SystemCall make_call(long number, int flags = 0) {
  return parse_system_call(fmt::format(
      "{} 0xffffff9c 0x1000 {:#x} 0x0 0x0 0x0 0x7ffc00000000 0x7f0000000001\n", number, flags));
}

class StartDirectoriesTest : public testing::Test {
 protected:
  void walk_through(const SystemCall& call, std::initializer_list<fuse_ino_t> nodes) {
    const std::map<fuse_ino_t, std::vector<fuse_ino_t>> children{{1, {2}}, {2, {3, 4}}, {3, {5}}};
    const std::map<fuse_ino_t, fuse_ino_t> parents{{1, 0}, {2, 1}, {3, 2}, {4, 2}, {5, 3}, {6, 3}};
    for (const fuse_ino_t node : nodes) {
      StartDirectories::Step step{++last_upcall_, node, parents.at(node)};
      if (children.contains(node)) step.children = children.at(node);
      starts->record_step(kThread, call, step,
                          [this](fuse_ino_t other) { return other == origin; });
    }
  }

  [[nodiscard]] std::vector<fuse_ino_t> list_starts() const {
    std::vector<fuse_ino_t> nodes;
    for (fuse_ino_t node = 2; node <= kLastNode; ++node) {
      if (starts->contains(node)) nodes.push_back(node);
    }
    return nodes;
  }

  void run_scan(const StartDirectories::WorkingDirectoryScan& scan) {
    starts->start_scan();
    starts->finish_scan(scan);
  }

  const SystemCall chdir_call = make_call(SYS_chdir);
  const SystemCall path_open = make_call(SYS_openat, O_PATH);
  const SystemCall stat_call = make_call(SYS_newfstatat);
  std::optional<StartDirectories> starts{std::in_place};
  fuse_ino_t origin = 0;

 private:
  std::uint64_t last_upcall_ = 0;
};

TEST_F(StartDirectoriesTest, OnlyKnownCallsRetainNoDirectory) {
  for (const long number : {SYS_chdir, SYS_fchdir, SYS_chroot, SYS_mount, SYS_open_tree,
                            SYS_pivot_root, SYS_openat2, SYS_io_uring_enter}) {
    EXPECT_TRUE(make_call(number).may_retain_directory()) << number;
  }
  EXPECT_TRUE(path_open.may_retain_directory());
  EXPECT_TRUE(SystemCall().may_retain_directory());
  for (const long number : {SYS_openat, SYS_statx, SYS_renameat2, SYS_unlinkat, SYS_mkdirat,
                            SYS_execve, SYS_lgetxattr, SYS_getdents64}) {
    EXPECT_FALSE(make_call(number).may_retain_directory()) << number;
  }
}

TEST_F(StartDirectoriesTest, ChdirRetainsOnlyItsLastDirectory) {
  walk_through(chdir_call, {1, 2, 3});
  EXPECT_THAT(list_starts(), ElementsAre(2, 3, 5));
  walk_through(stat_call, {1});
  EXPECT_THAT(list_starts(), ElementsAre(3));
}

TEST_F(StartDirectoriesTest, ChdirInALoopRetainsEachDirectory) {
  walk_through(chdir_call, {1, 2, 3});
  origin = 3;
  walk_through(chdir_call, {3, 5});
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(3, 5));
}

TEST_F(StartDirectoriesTest, PathOpenRetainsEachDirectoryThatNeedsNoFurtherUpcall) {
  walk_through(path_open, {1, 2, 3});
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(2, 3, 5));
}

TEST_F(StartDirectoriesTest, PathOpenThatEndsWithALookupRetainsOnlyItsResultAndThatParent) {
  walk_through(path_open, {1, 2, 4});
  starts->record_lookup(kThread, /*directory=*/0);
  walk_through(path_open, {1, 2, 3});
  starts->record_lookup(kThread, /*directory=*/6);
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(3, 6));
}

TEST_F(StartDirectoriesTest, PathOpenFromTheResultOfAnEqualCallIsANewWalk) {
  walk_through(path_open, {1, 2});
  origin = 3;
  walk_through(path_open, {3});
  starts->record_lookup(kThread, /*directory=*/0);
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(2, 3, 4));
}

TEST_F(StartDirectoriesTest, EachStepOfAnUnknownCallMayBeItsLast) {
  walk_through(SystemCall(), {1, 2, 3});
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(2, 3, 4, 5));
}

TEST_F(StartDirectoriesTest, WorkingDirectoryIsRemovedAfterTwoLaterScansWithoutIt) {
  starts->start_scan();
  walk_through(chdir_call, {1, 2, 3});
  starts->finish_walk(kThread);
  starts->finish_scan({});
  run_scan({});
  run_scan({{3, kThread + 1}});
  EXPECT_EQ(starts->find_working_thread(3), kThread + 1);
  run_scan({});
  EXPECT_THAT(list_starts(), ElementsAre(3));
  run_scan({});
  EXPECT_THAT(list_starts(), IsEmpty());
}

TEST_F(StartDirectoriesTest, SuccessorContinuesAWalkAndKeepsThePermanentDirectories) {
  const runtime::FileDescriptor file = runtime::create_memory_file("state");
  std::optional<runtime::StateStore> store(std::in_place, runtime::FileDescriptor(dup(file.get())));
  EXPECT_FALSE(starts->attach_store(*store));
  starts->set_complete(true);
  starts->add_permanent_directory(6);
  walk_through(chdir_call, {1, 2});
  store->commit();

  starts.emplace();
  store.emplace(runtime::FileDescriptor(dup(file.get())));
  EXPECT_TRUE(starts->attach_store(*store));
  EXPECT_THAT(list_starts(), ElementsAre(2, 3, 4, 6));
  walk_through(chdir_call, {4});
  starts->finish_walk(kThread);
  EXPECT_THAT(list_starts(), ElementsAre(4, 6));
  run_scan({});
  run_scan({});
  EXPECT_THAT(list_starts(), ElementsAre(6));
  starts.reset();
}

}  // namespace
}  // namespace tetherfs::mount
