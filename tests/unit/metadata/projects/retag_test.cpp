#include <string>
#include <tuple>

#include <gmock/gmock.h>

#include "metadata/projects/retag_queue.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"
#include "unit/metadata/projects/project_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;

// The tree is /top/middle/bottom/file, with each directory in another partition.
class RetagTest : public ProjectTest {
 protected:
  void TearDown() override {
    if (!is_tree_corrupted_) EXPECT_EQ(check_tree().defects, std::vector<verify::Defect>());
  }

  // Returns the project once the traversal has reached `object`, which keeps its old project.
  std::uint64_t start_project_and_hold(ObjectId object) {
    is_held_ = [this, object](const proto::Request& request) {
      const proto::Step& step = request.prepare().step();
      const bool is_held =
          step.has_inherit_project() && ObjectId{step.object()} == object &&
          step.inherit_project().old_link().name() == step.inherit_project().new_link().name();
      has_held_retag_ |= is_held;
      return is_held;
    };
    const std::uint64_t project = start_project(top_, "top");
    EXPECT_TRUE(simulation_.run_until([this] { return has_held_retag_; }, 1min));
    return project;
  }

  void finish_retagging() {
    is_held_ = [](const proto::Request& /*request*/) { return false; };
    wait_until_settled();
  }

  const ObjectId top_ = create(make_mkdir(kRootId, "top", 1));
  const ObjectId middle_ = create(make_mkdir(top_, "middle", 2));
  const ObjectId bottom_ = create(make_mkdir(middle_, "bottom", 3));
  const ObjectId file_ = create(make_create(bottom_, "file", "12345"));
  bool has_held_retag_ = false;
  bool is_tree_corrupted_ = false;
};

TEST_F(RetagTest, ExistingTreeJoinsTheProjectAndKeepsItsAttributes) {
  for (int index = 0; index < 200; ++index)
    create(make_create(middle_, std::to_string(index), "x"));
  const auto attributes =
      std::tuple(get_attributes(middle_).value(), get_attributes(file_).value());
  const std::uint64_t project = create_project(top_, "top");
  EXPECT_EQ(get_project(file_), project);
  EXPECT_EQ(get_usage({.project = project}), (Usage{205, 204}));
  EXPECT_EQ(get_usage({.project = 0}), (Usage{0, 1}));
  EXPECT_EQ(std::tuple(get_attributes(middle_).value(), get_attributes(file_).value()), attributes);
}

TEST_F(RetagTest, NewObjectsInheritWithoutARetag) {
  const std::uint64_t project = create_project(top_, "top");
  const std::uint64_t retag_count = get_counter("retags");
  EXPECT_EQ(get_project(create(make_create(middle_, "local"))), project);
  EXPECT_EQ(get_project(create(make_mkdir(middle_, "remote", 0))), project);
  const std::uint64_t parallel_commit_count = get_counter("parallel_commits");
  ASSERT_TRUE(send(make_rename(middle_, "local", bottom_, "published")));
  EXPECT_EQ(get_counter("parallel_commits"), parallel_commit_count + 1);
  EXPECT_EQ(get_counter("retags"), retag_count);
}

TEST_F(RetagTest, NestedProjectIsSeparateUntilItIsRemoved) {
  const std::uint64_t inner = create_project(bottom_, "inner");
  const std::uint64_t outer = create_project(kRootId, "outer");
  ASSERT_TRUE(send(make_rename(middle_, "bottom", top_, "bottom")));
  EXPECT_EQ(get_usage({.project = inner}), (Usage{5, 2}));
  remove_project(inner);
  EXPECT_EQ(get_usage({.project = outer}), (Usage{5, 5}));
  remove_project(outer);
  EXPECT_EQ(get_usage({.project = 0}), (Usage{5, 5}));
}

TEST_F(RetagTest, ExchangeRetagsBothTrees) {
  const ObjectId other = create(make_mkdir(kRootId, "other", 2));
  const ObjectId other_file = create(make_create(other, "file"));
  const std::uint64_t project = create_project(top_, "top");
  ASSERT_TRUE(send(make_rename(top_, "middle", kRootId, "other", RenameMode::kExchange)));
  EXPECT_EQ(std::tuple(get_project(middle_), get_project(other)), std::tuple(0U, project));
  run_for(1s);
  EXPECT_EQ(std::tuple(get_project(file_), get_project(other_file)), std::tuple(0U, project));
}

TEST_F(RetagTest, RenameDuringTheTraversalDoesNotEscapeIt) {
  const std::uint64_t project = start_project_and_hold(middle_);
  ASSERT_TRUE(send(make_rename(top_, "middle", top_, "renamed")));
  finish_retagging();
  EXPECT_EQ(get_project(file_), project);
}

TEST_F(RetagTest, LinkAndUnlinkDuringTheTraversalDoNotEscapeIt) {
  const std::uint64_t project = start_project_and_hold(bottom_);
  ASSERT_TRUE(send(make_link(file_, top_, "link")));
  ASSERT_TRUE(send(make_remove(bottom_, "file")));
  finish_retagging();
  EXPECT_EQ(get_project(file_), project);
}

TEST_F(RetagTest, FileBelongsToTheProjectOfItsFirstLink) {
  const std::uint64_t project = create_project(top_, "top");
  ASSERT_TRUE(send(make_link(file_, top_, "link")));
  ASSERT_TRUE(send(make_rename(top_, "link", kRootId, "link")));
  EXPECT_EQ(get_usage({.project = project}).byte_count, 5);
  ASSERT_TRUE(send(make_remove(bottom_, "file")));
  EXPECT_EQ(get_usage({.project = 0}).byte_count, 5);
}

TEST_F(RetagTest, NewLeadersContinueTheTraversalAndDoNotReportItsEndEarly) {
  const std::uint64_t project = start_project_and_hold(bottom_);
  for (FakeReplica& replica : replicas_) replica.fail_over();
  aggregator_.emplace(table_);
  EXPECT_FALSE(simulation_.run_until([this] { return is_settled(); }, 20s));
  EXPECT_THAT(get_state().retagging_projects(), ElementsAre(project));
  EXPECT_TRUE(check_tree().is_consistent());
  finish_retagging();
  EXPECT_EQ(get_project(file_), project);
}

TEST_F(RetagTest, DelayedRetagDoesNotInstallAnOutdatedProject) {
  start_project_and_hold(bottom_);
  const std::uint64_t inner = start_project(middle_, "inner");
  while (get_project(middle_) != inner) run_for(10ms);
  finish_retagging();
  EXPECT_EQ(get_project(file_), inner);
}

TEST_F(RetagTest, ProjectWhoseRootIsRemovedDelaysNoChange) {
  const ObjectId directory = create(make_mkdir(kRootId, "empty", 1));
  const std::uint64_t project = create_project(directory, "empty");
  ASSERT_TRUE(send(make_remove(kRootId, "empty", /*is_directory=*/true)));
  create_project(top_, "top");
  EXPECT_EQ(get_usage({.project = project}), Usage());
  EXPECT_EQ(replicas_[1].get_store().count_cells(kProjectRootRow), 1);
}

TEST_F(RetagTest, ClientCannotRetag) {
  proto::Request request = make_mutation(top_);
  request.mutable_mutation()->mutable_retag()->set_object(to_underlying(top_));
  request.mutable_mutation()->mutable_retag()->set_root_project(7);
  EXPECT_TRUE(send(request).has_error(Error::kUnsupported));
}

TEST_F(RetagTest, FsckFindsAWrongProjectAndWrongCounters) {
  create_project(top_, "top");
  is_tree_corrupted_ = true;
  MapRowStore& store = replicas_[3].get_store();
  const storage::RowKey row{kObjectTable, static_cast<std::uint32_t>(to_underlying(file_))};
  auto record = find_record<proto::ObjectRecord>(store, row, kRecordColumn).value();
  record.clear_project();
  put_record(store, row, kRecordColumn, record);
  EXPECT_THAT(check_tree().defects,
              ElementsAre(Field(&verify::Defect::kind, verify::DefectKind::kWrongUsage),
                          Field(&verify::Defect::kind, verify::DefectKind::kWrongProject)));
}

TEST(RetagQueueTest, ItemThatIsQueuedAgainIgnoresEarlierProgress) {
  MapRowStore store;
  RetagQueue queue(store);
  queue.push({1, kRootId}, 10);
  proto::AdvanceRetagsCommand command;
  proto::AdvanceRetagsCommand::Item& progress = *command.add_items();
  progress.set_project(1);
  progress.set_object(to_underlying(kRootId));
  progress.set_queue_index(10);
  progress.set_last_cookie(500);
  queue.advance_items(command);
  EXPECT_EQ(queue.list_items({}, 1).at(0).last_cookie, 500);
  queue.push({1, kRootId}, 11);
  queue.advance_items(command);
  EXPECT_EQ(queue.list_items({}, 1).at(0).last_cookie, 0);
}

}  // namespace
}  // namespace tetherfs::metadata
