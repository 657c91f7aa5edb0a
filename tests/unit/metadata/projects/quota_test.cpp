#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "base/units.h"
#include "control/projects/project_table.h"
#include "metadata/shard_context.h"
#include "metadata/state/content/extent_table.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"
#include "unit/metadata/projects/project_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

// The project has its root in partition 1 and a subdirectory in partition 2.
class QuotaTest : public ProjectTest {
 protected:
  void TearDown() override { EXPECT_EQ(check_tree().defects, std::vector<verify::Defect>()); }

  bool is_refused(const proto::Request& request) {
    return send(request).has_error(Error::kQuotaExceeded);
  }

  bool crosses_quota(const proto::Request& request) {
    return send(request).has_error(Error::kCrossesQuota);
  }

  proto::Request make_attribute_change(ObjectId object, proto::SetAttributesRequest changes) {
    changes.set_object(to_underlying(object));
    proto::Request request = make_mutation(object);
    *request.mutable_mutation()->mutable_set_attributes() = std::move(changes);
    return request;
  }

  const ObjectId root_ = create(make_mkdir(kRootId, "project", 1));
  const ObjectId remote_ = create(make_mkdir(root_, "remote", 2));
  const UsageScope scope_{.project = create_project(root_, "project")};
};

TEST_F(QuotaTest, PipelinedCreationsStopExactlyAtTheLimit) {
  set_quota(scope_, {}, 12);
  std::vector<const Call*> calls;
  calls.reserve(50);
  for (int index = 0; index < 50; ++index)
    calls.push_back(&start(make_create(root_, std::to_string(index))));
  int refusal_count = 0;
  for (const Call* pending : calls)
    refusal_count += wait_for(*pending).has_error(Error::kQuotaExceeded) ? 1 : 0;
  EXPECT_EQ(refusal_count, 40);
  EXPECT_EQ(get_usage(scope_).file_count, 12);
  EXPECT_TRUE(send(make_create(root_, "remote")).has_error(Error::kExists));
  EXPECT_TRUE(send(make_create(kRootId, "outside")));
}

TEST_F(QuotaTest, OnlyNewlyAllocatedBytesCount) {
  set_quota(scope_, 100, {});
  const ObjectId file = create(make_create(root_, "file"));
  ASSERT_TRUE(send(make_write(file, 1'000'000, 60)));
  const auto attributes = get_attributes(file).value();
  EXPECT_TRUE(is_refused(make_write(file, 0, 41)));
  EXPECT_TRUE(is_refused(make_create(root_, "other", std::string(41, 'x'))));
  EXPECT_EQ(get_attributes(file).value(), attributes);

  proto::Request overlapping = make_write(file, 999'980, 60);
  *overlapping.mutable_mutation()->mutable_write()->add_extents() =
      make_write(file, 999'990, 90).mutation().write().extents(0);
  EXPECT_TRUE(send(overlapping));
  EXPECT_EQ(get_usage(scope_).byte_count, 100);
}

TEST_F(QuotaTest, ChangesWithoutGrowthSucceedOverTheLimit) {
  const ObjectId file = create(make_create(root_, "file", "123456"));
  set_quota(scope_, 0, 0);
  EXPECT_TRUE(send(make_write(file, 1, 5)));
  EXPECT_TRUE(send(make_link(file, root_, "link")));
  EXPECT_TRUE(send(make_rename(root_, "file", remote_, "file")));
  proto::SetAttributesRequest truncation;
  truncation.set_size(2);
  EXPECT_TRUE(send(make_attribute_change(file, truncation)));
  EXPECT_EQ(get_usage(scope_).byte_count, 2);
  EXPECT_TRUE(send(make_remove(root_, "link")));
  EXPECT_TRUE(send(make_rename(remote_, "file", kRootId, "file")));
  EXPECT_EQ(get_usage(scope_), (Usage{0, 2}));
}

TEST_F(QuotaTest, RenameAndLinkIntoAFullProjectChangeNothing) {
  set_quota(scope_, 4, {});
  const ObjectId directory = create(make_mkdir(kRootId, "directory", 3));
  const ObjectId file = create(make_create(directory, "file", "12345"));
  const ObjectId target = create(make_create(root_, "target", "1234"));
  run_for(kPropagationTime);
  EXPECT_TRUE(is_refused(make_rename(directory, "file", root_, "target")));
  EXPECT_TRUE(is_refused(make_rename(root_, "target", directory, "file", RenameMode::kExchange)));
  EXPECT_TRUE(crosses_quota(make_link(file, root_, "link")));
  EXPECT_TRUE(crosses_quota(make_rename(kRootId, "directory", root_, "directory")));
  EXPECT_EQ(lookup(root_, "target"), target);
  EXPECT_EQ(resolve_path(file), "/directory/file");
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_F(QuotaTest, UsageEntersAProjectOnlyIfItIsChargedAtOnce) {
  const ObjectId directory = create(make_mkdir(kRootId, "directory", 3));
  const ObjectId file = create(make_create(directory, "first", "12345"));
  ASSERT_TRUE(send(make_link(file, kRootId, "second")));
  for (const UsageScope scope : {scope_, UsageScope{scope_.project, 7}}) {
    set_quota(scope, 100, {});
    EXPECT_TRUE(crosses_quota(make_link(file, root_, "link")));
    EXPECT_TRUE(crosses_quota(make_rename(directory, "first", root_, "link")));
    EXPECT_TRUE(crosses_quota(make_rename(kRootId, "second", root_, "link")));
    EXPECT_TRUE(crosses_quota(make_rename(kRootId, "directory", root_, "directory")));
    EXPECT_TRUE(
        crosses_quota(make_rename(root_, "remote", kRootId, "directory", RenameMode::kExchange)));
    set_quota(scope, {}, {});
  }
  set_quota(scope_, 100, {});
  ASSERT_TRUE(send(make_remove(directory, "first")));
  EXPECT_TRUE(send(make_rename(kRootId, "second", root_, "file")));
  EXPECT_TRUE(send(make_rename(kRootId, "directory", root_, "empty")));
  EXPECT_EQ(get_usage(scope_), (Usage{5, 4}));
}

TEST_F(QuotaTest, FileCannotLeaveAProjectInWhichItKeepsALink) {
  set_quota(scope_, 100, {});
  const ObjectId file = create(make_create(remote_, "first"));
  ASSERT_TRUE(send(make_link(file, root_, "second")));
  EXPECT_TRUE(crosses_quota(make_rename(remote_, "first", kRootId, "outside")));
  EXPECT_TRUE(crosses_quota(make_rename(root_, "remote", kRootId, "outside")));
  EXPECT_TRUE(crosses_quota(make_link(file, kRootId, "outside")));
  accepts_quota_error_ = false;
  EXPECT_TRUE(send(make_link(file, kRootId, "outside")).has_error(Error::kNotPermitted));
}

TEST_F(QuotaTest, ProjectRootsAndProjectsWithoutAQuotaHaveNoBoundary) {
  set_quota(scope_, 100, {});
  set_quota({.uid = 0}, 100, {});
  const ObjectId unlimited = create(make_mkdir(kRootId, "unlimited", 3));
  create_project(unlimited, "unlimited");
  const ObjectId file = create(make_create(create(make_mkdir(kRootId, "tree", 2)), "file"));
  EXPECT_TRUE(send(make_link(file, unlimited, "link")));
  EXPECT_TRUE(send(make_rename(kRootId, "tree", unlimited, "tree")));
  EXPECT_TRUE(send(make_rename(kRootId, "unlimited", root_, "unlimited")));
}

TEST_F(QuotaTest, UserQuotaCoversAllProjectsAndFollowsTheOwner) {
  for (const ObjectId directory : {kRootId, root_}) ASSERT_TRUE(send(make_chmod(directory, 0777)));
  set_quota({.uid = 7}, {}, 2);
  set_quota({scope_.project, 7}, {}, 1);
  caller_.set_uid(7);
  const ObjectId file = create(make_create(root_, "first"));
  EXPECT_TRUE(is_refused(make_create(root_, "second")));
  run_for(kPropagationTime);
  EXPECT_TRUE(send(make_create(kRootId, "second")));
  EXPECT_TRUE(is_refused(make_create(kRootId, "third")));

  caller_.set_uid(0);
  proto::SetAttributesRequest owner_change;
  owner_change.set_uid(8);
  ASSERT_TRUE(send(make_attribute_change(file, owner_change)));
  run_for(kPropagationTime);
  EXPECT_EQ(get_usage({.uid = 8}).file_count, 1);
  caller_.set_uid(7);
  EXPECT_TRUE(send(make_create(kRootId, "third")));
}

TEST_F(QuotaTest, RemovalFreesTheQuotaAtOnceButAWriteChargesTheOrphanAgain) {
  set_quota(scope_, 10, {});
  const ObjectId orphan = create(make_create(root_, "orphan", "123456"));
  ASSERT_TRUE(send(make_remove(root_, "orphan")));
  ASSERT_TRUE(send(make_create(root_, "file", "12345")));
  EXPECT_TRUE(is_refused(make_write(orphan, 6, 1)));
  ASSERT_TRUE(send(make_remove(root_, "file")));
  EXPECT_TRUE(send(make_write(orphan, 6, 4)));
  EXPECT_TRUE(is_refused(make_write(orphan, 10, 1)));
  run_for(3 * kOrphanGrace);
  EXPECT_EQ(get_usage(scope_), (Usage{0, 2}));
}

TEST_F(QuotaTest, WrittenOrphanStopsCountingWithItsLastFence) {
  set_quota(scope_, 10, {});
  const ObjectId orphan = create(make_create(root_, "orphan", "123456"));
  const ObjectId file = create(make_create(root_, "file"));
  const auto send_fence_action = [&](proto::WriterFence::Action action, std::uint64_t session) {
    proto::Request request = make_mutation(orphan);
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(orphan));
    write.set_via_descriptor(true);
    write.mutable_fence()->set_action(action);
    write.mutable_fence()->set_session(session);
    write.mutable_fence()->set_number(1);
    ASSERT_TRUE(send(request));
  };
  for (const std::uint64_t session : {1, 2})
    send_fence_action(proto::WriterFence::ACQUIRE, session);
  ASSERT_TRUE(send(make_remove(root_, "orphan")));
  ASSERT_TRUE(send(make_write(orphan, 6, 1)));
  for (const std::uint64_t session : {1, 2}) {
    EXPECT_TRUE(is_refused(make_write(file, 0, 10)));
    send_fence_action(proto::WriterFence::RELEASE, session);
  }
  EXPECT_TRUE(send(make_write(file, 0, 10)));
}

// A file that filled the quota was just truncated, and has extents that are not erased yet.
class TruncationQuotaTest : public QuotaTest {
 protected:
  static constexpr std::uint32_t kExtentCount = 4 * kMaxTrimmedCells;

  void SetUp() override {
    set_quota(scope_, kExtentCount, {});
    ASSERT_TRUE(send(make_write(outside_file_, 0, kExtentCount)));
    const ObjectId old_file = create(make_create(root_, "old"));
    for (std::uint64_t index = 0; index < kExtentCount; ++index)
      ASSERT_TRUE(send(make_write(old_file, index * kMebibyte, 1)));
    proto::Request truncation = make_chmod(old_file, 0644);
    truncation.mutable_mutation()->mutable_set_attributes()->set_size(0);
    ASSERT_GT(send(truncation).value().mutation().attributes().allocated_bytes(), 0);
  }

  const ObjectId new_file_ = create(make_create(root_, "new"));
  const ObjectId outside_ = create(make_mkdir(kRootId, "outside", 1));
  const ObjectId outside_file_ = create(make_create(outside_, "file"));
};

TEST_F(TruncationQuotaTest, TruncationOfManyExtentsFreesTheQuotaAtOnce) {
  EXPECT_TRUE(send(make_write(new_file_, 0, kExtentCount)));
  EXPECT_TRUE(is_refused(make_write(new_file_, kExtentCount, 1)));
}

TEST_F(TruncationQuotaTest, CreationWithContentUsesTheFreedBytes) {
  proto::Request creation = make_create(root_, "created");
  creation.mutable_mutation()->mutable_create()->set_content(std::string(kExtentCount, 'x'));
  EXPECT_TRUE(send(creation));
}

using KnownIssueTruncationQuotaTest = TruncationQuotaTest;

TEST_F(KnownIssueTruncationQuotaTest, MoveIsRefusedUntilTheExtentsAreErased) {
  EXPECT_TRUE(is_refused(make_rename(outside_, "file", root_, "file")))
      << "the known issue is gone: replace this test and its documentation";
  run_for(5s);
  EXPECT_TRUE(send(make_rename(outside_, "file", root_, "file")));
}

TEST_F(QuotaTest, NewLeaderNeedsNoControlGroupForAKnownProjectWithoutTrash) {
  aggregator_.reset();
  replicas_[3].fail_over();
  const Call& creation = start(make_mkdir(root_, "directory", 3));
  run_for(kPropagationTime);
  EXPECT_TRUE(creation.has_value() && *creation);
  aggregator_.emplace(table_);
}

// The new control leader gets the report of partition 3 300 ms before that of the full partition.
TEST_F(QuotaTest, PartitionLearnsTheTotalsSoonAfterANewControlLeaderHasThem) {
  const ObjectId directory = create(make_mkdir(root_, "directory", 3));
  set_quota(scope_, 4, {});
  aggregator_.reset();
  create(make_create(root_, "file", "1234"));
  int report_count = 0;
  is_held_ = [&](const proto::Request& request) {
    if (!request.has_report_usage()) return false;
    report_count += request.report_usage().partition() == 3 ? 1 : 0;
    return request.report_usage().partition() != 3;
  };
  aggregator_.emplace(table_);
  ASSERT_TRUE(simulation_.run_until([&] { return report_count > 0; }, 5s));
  run_for(300ms);
  is_held_ = [](const proto::Request&) { return false; };
  replicas_[to_underlying(get_partition(root_))].fail_over();  // Its leader then reports at once.
  run_for(400ms);
  EXPECT_TRUE(is_refused(make_create(directory, "other", "5")));
}

// Partition 3 is in the state of one that was just added.
TEST_F(QuotaTest, PartitionTakesItsFirstObjectOfAProjectOnlyAfterItsFirstReport) {
  is_held_ = [](const proto::Request& request) {
    return request.has_report_usage() && request.report_usage().partition() == 3;
  };
  replicas_[3].fail_over();
  const ObjectId new_root = create(make_mkdir(kRootId, "new", 1));
  const UsageScope scope{.project = start_project(new_root, "new")};
  proto::ChangeProjectsRequest change;
  *change.mutable_set_quota()->mutable_quota()->mutable_scope() = protocol::encode(scope);
  change.mutable_set_quota()->mutable_quota()->set_max_bytes(2);
  ASSERT_EQ(control::apply_project_change(change, table_).refusal(), "");
  run_for(kPropagationTime);
  const Call& creation = start(make_mkdir(new_root, "directory", 3));
  run_for(kPropagationTime);
  EXPECT_FALSE(creation.has_value());

  is_held_ = [](const proto::Request&) { return false; };
  const ObjectId directory{wait_for(creation).value().mutation().attributes().id()};
  EXPECT_TRUE(is_refused(make_create(directory, "file", "123")));
}

TEST_F(QuotaTest, OrphanThatStaysOpenIsChargedAgain) {
  proto::Request report = make_request(get_partition(root_));
  report.mutable_report_open()->add_objects(
      to_underlying(create(make_create(root_, "file", "123"))));
  ASSERT_TRUE(send(make_remove(root_, "file")));
  for (int report_count = 0; report_count < 9; ++report_count) {
    ASSERT_TRUE(send(report));
    run_for(kOrphanGrace / 3);
  }
  EXPECT_EQ(get_usage(scope_), (Usage{3, 3}));
}

TEST_F(QuotaTest, NewLeaderEnforcesTheLastTotalsWithoutTheControlGroup) {
  set_quota(scope_, 10, {});
  create(make_create(root_, "file", "123456"));
  run_for(kPropagationTime);
  aggregator_.reset();
  for (FakeReplica& replica : replicas_) replica.fail_over();
  run_for(1min);
  // Each partition can use the remainder once.
  for (const ObjectId directory : {root_, remote_}) {
    EXPECT_TRUE(is_refused(make_create(directory, "large", "12345")));
    EXPECT_TRUE(send(make_create(directory, "remainder", "1234")));
    EXPECT_TRUE(is_refused(make_create(directory, "small", "1")));
  }
}

TEST_F(QuotaTest, IncompleteTotalsOfANewControlLeaderFreeNoQuota) {
  set_quota(scope_, 10, {});
  create(make_create(remote_, "file", "123456"));
  run_for(kPropagationTime);
  is_held_ = [](const proto::Request& request) { return request.report_usage().partition() == 2; };
  aggregator_.emplace(table_);
  run_for(10s);
  EXPECT_THAT(get_state().uncounted_partitions(), testing::ElementsAre(2));
  EXPECT_TRUE(is_refused(make_create(root_, "file", "12345")));

  ASSERT_TRUE(send(make_remove(remote_, "file")));
  ASSERT_TRUE(send(make_remove(root_, "remote", /*is_directory=*/true)));
  is_held_ = [](const proto::Request& /*request*/) { return false; };
  run_for(2 * kPropagationTime);
  EXPECT_TRUE(send(make_create(root_, "file", "12345")));
}

TEST_F(QuotaTest, RemoteDirectoryIsRefusedIfEitherPartitionIsAtTheLimit) {
  set_quota(scope_, {}, 3);
  create(make_create(root_, "file"));
  EXPECT_TRUE(is_refused(make_mkdir(remote_, "directory", 1)));
  EXPECT_TRUE(is_refused(make_mkdir(root_, "directory", 3)));
  set_quota(scope_, {}, {});
  EXPECT_TRUE(send(make_mkdir(root_, "directory", 3)));
  EXPECT_EQ(replicas_[3].get_store().count_cells(kQuotaRow), 0);
}

TEST_F(QuotaTest, ClientOfAnEarlierReleaseGetsNoSpace) {
  set_quota(scope_, {}, 2);
  accepts_quota_error_ = false;
  EXPECT_TRUE(send(make_create(root_, "file")).has_error(Error::kNoSpace));
}

TEST_F(QuotaTest, IdlePartitionLogsNothing) {
  set_quota(scope_, 10, 10);
  run_for(kPropagationTime);
  const LogIndex applied_index = replicas_[1].get_applied_index();
  run_for(1min);
  EXPECT_EQ(replicas_[1].get_applied_index(), applied_index);
}

TEST_F(QuotaTest, ObjectsOfAnEarlierReleaseAreCountedOnceWhileTheyChange) {
  constexpr int kFileCount = 6000;
  std::vector<ObjectId> files;
  files.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index)
    files.push_back(create(make_create(remote_, std::to_string(index), "x")));
  MapRowStore& store = replicas_[2].get_store();
  auto header = find_record<proto::PartitionHeader>(store, kHeaderRow, kRecordColumn).value();
  header.clear_first_uncounted_number();
  put_record(store, kHeaderRow, kRecordColumn, header);
  store.erase(kUsageRow, make_column({scope_.project, 0}));
  replicas_[2].fail_over();

  for (int index = 0; index < 10; ++index) {
    start(make_write(files[index], 1, 1));
    start(make_remove(remote_, std::to_string(kFileCount / 2 + index)));
    ASSERT_TRUE(send(make_write(files[kFileCount - 1 - index], 1, 1)));
    if (index == 3) replicas_[2].fail_over();
  }
  run_for(kPropagationTime);
  EXPECT_EQ(get_usage(scope_), (Usage{kFileCount + 20 - 10, kFileCount + 2 - 10}));
}

}  // namespace
}  // namespace tetherfs::metadata
