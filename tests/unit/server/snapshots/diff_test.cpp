#include <chrono>
#include <string>
#include <vector>

#include <fmt/core.h>

#include "simulation/snapshots/diff_check.h"
#include "unit/server/snapshots/snapshot_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using client::TreeChange;
using Kind = TreeChange::Kind;
using proto::TreeSnapshot;
using testing::ElementsAre;

class SnapshotDiffTest : public TreeSnapshotTest {
 protected:
  std::vector<TreeChange> list_changes(const TreeSnapshot& before, const TreeSnapshot& after,
                                       ObjectId top) {
    read_count_ = 0;
    return client::list_changes(
        run(client::compare_trees(objects_, {before, top}, {after, top}, read_count_)).value());
  }
  std::string check_diff(const TreeSnapshot& before, const TreeSnapshot& after,
                         const std::string& path) {
    const auto find_tree = [&](const TreeSnapshot& snapshot) {
      return client::SnapshotTree{
          snapshot, run(objects_.lookup_path({snapshot.id(), kRootId}, path)).value()};
    };
    return run(simulation::check_diff(objects_, find_tree(before), find_tree(after))).value();
  }
  void rename_entry(ObjectId directory, const std::string& name, ObjectId new_directory,
                    const std::string& new_name) {
    ASSERT_TRUE(run(client_.rename({}, directory, name, new_directory, new_name, {})));
  }

  // Many of these fail, because the operands are random.
  void make_random_change() {
    simulation::Random& random = simulation_.get_random();
    const ObjectId directory = random.choose_element(directories_);
    const ObjectId other = random.choose_element(directories_);
    const std::string name = random.choose_value({"a", "b", "c"});
    const std::string other_name = random.choose_value({"a", "b", "c"});
    const auto entry = run(client_.lookup({}, directory, name));
    if (!entry) {
      if (random.generate_bool(0.5)) {
        std::ignore = run(client_.create_file({}, directory, name, {}));
      } else if (const auto created = run(client_.create_directory(
                     {}, directory, name, {.partition = random.choose_value({0U, 1U, 2U})}))) {
        directories_.push_back(created->id);
      }
      return;
    }
    switch (random.choose_value({0, 0, 1, 2, 2, 3, 4, 5})) {
      case 0:
        std::ignore = run(client_.rename({}, directory, name, other, other_name, {}));
        break;
      case 1:
        std::ignore = run(client_.create_link({}, entry->id, other, other_name));
        break;
      case 2:
        std::ignore = run(client_.unlink({}, directory, name));
        std::ignore = run(client_.remove_directory({}, directory, name));
        break;
      case 3:
        std::ignore = run(client_.write({}, entry->id, 0, make_content(4), Via::kHandle));
        break;
      case 4:
        std::ignore = run(client_.set_attributes(
            {}, entry->id, {.mode = random.choose_value({0700U, 0755U})}, Via::kHandle));
        break;
      default:
        std::ignore =
            run(client_.set_xattr({}, entry->id, "user.tag", other_name, {}, Via::kHandle));
    }
  }

  client::SnapshotObjectReader objects_{host_.get_loop(), reader_, std::nullopt};
  std::vector<ObjectId> directories_{kRootId, lab_, run_};
  std::uint64_t read_count_ = 0;
};

TEST_F(SnapshotDiffTest, MovedDirectoryIsOneChangeAndUnchangedObjectsAreNotRead) {
  for (int index = 0; index < 300; ++index) create_file(run_, std::to_string(index), "old");
  const TreeSnapshot before = create_snapshot("before");
  write_file(run(client_.lookup({}, run_, "7")).value().id, "new");
  ASSERT_TRUE(run(client_.unlink({}, run_, "8")));
  create_file(run_, "output.tmp", "new");
  rename_entry(run_, "output.tmp", run_, "output");
  rename_entry(lab_, "run", lab_, "done");
  const TreeSnapshot after = create_snapshot("after");
  EXPECT_THAT(
      list_changes(before, after, lab_),
      ElementsAre(TreeChange{"/done", Kind::kMoved, "/run"}, TreeChange{"/done/7", Kind::kModified},
                  TreeChange{"/done/output", Kind::kAdded}, TreeChange{"/run/8", Kind::kRemoved}));
  EXPECT_EQ(read_count_, 5);
}

TEST_F(SnapshotDiffTest, DiffEqualsTwoWalksForAnyPairAndPathAlsoAfterDeletions) {
  std::vector<TreeSnapshot> snapshots;
  for (int index = 0; index < 6; ++index) {
    for (int count = 0; count < 150; ++count) make_random_change();
    snapshots.push_back(create_snapshot(std::to_string(index)));
  }
  for (const int deleted_index : {2, 0}) {
    ASSERT_EQ(delete_snapshot(snapshots[deleted_index]), "");
    snapshots.erase(snapshots.begin() + deleted_index);
    for (const TreeSnapshot& before : snapshots) {
      for (const TreeSnapshot& after : snapshots) {
        for (const char* path : {"/", "/lab", "/lab/run"})
          ASSERT_EQ(check_diff(before, after, path), "") << before.name() << after.name() << path;
      }
    }
    wait_for_collection();
  }
}

TEST_F(SnapshotDiffTest, ChangesAndLinksSpanSeveralPages) {
  const TreeSnapshot empty = create_snapshot("empty");
  const ObjectId file = create_file(run_, "file", "content");
  for (int index = 0; index < 1100; ++index) {
    ASSERT_TRUE(run(client_.create_link({}, file, run_, fmt::format("link{}", index))));
    if (index % 3 == 0) create_file(run_, std::to_string(index), "content");
  }
  const TreeSnapshot full = create_snapshot("full");
  EXPECT_EQ(list_changes(empty, full, run_).size(), 1 + 1100 + 367);
  EXPECT_EQ(check_diff(full, empty, "/"), "");
}

TEST_F(SnapshotDiffTest, ReplacedTopIsRemovedAndAdded) {
  create_file(run_, "kept", "content");
  create_file(run_, "lost", "content");
  const TreeSnapshot before = create_snapshot("before");
  rename_entry(lab_, "run", kRootId, "old");
  const TreeSnapshot absent = create_snapshot("absent");
  rename_entry(run_, "kept", create_directory(lab_, "run", 0), "kept");
  const TreeSnapshot after = create_snapshot("after");
  EXPECT_EQ(check_diff(before, absent, "/lab/run"), "");
  EXPECT_EQ(check_diff(before, after, "/lab/run"), "");
}

TEST_F(SnapshotDiffTest, ObjectsOfAPartitionThatIsAddedLaterAreFound) {
  const TreeSnapshot before = create_snapshot("before");
  cluster_.add_server();
  simulation_.run_for(30s);
  ASSERT_GT(cluster_.get_map().partitions_size(), before.partition_count());
  create_file(create_directory(run_, "new", before.partition_count()), "file", "content");
  const TreeSnapshot after = create_snapshot("after");
  EXPECT_THAT(list_changes(before, after, run_),
              ElementsAre(TreeChange{"/new", Kind::kAdded}, TreeChange{"/new/file", Kind::kAdded}));
  EXPECT_EQ(check_diff(after, before, "/"), "");
}

}  // namespace
}  // namespace tetherfs::server
