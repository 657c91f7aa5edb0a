// Commands that only a faulty server sends.
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "metadata/operations/steps.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

class MalformedCommandTest : public PartitionTest {};

TEST_F(MalformedCommandTest, CommittedCommandHasNoEffect) {
  const ObjectId file = create(make_create(kRootId, "file"));
  proto::PartitionCommand unknown_mutation;
  *unknown_mutation.mutable_mutate()->mutable_mutation() = make_mutation(kRootId).mutation();
  proto::PartitionCommand unstaged_commit;
  unstaged_commit.mutable_settlement()->add_resolutions()->mutable_staged_commit()->add_steps();
  const std::vector<std::string> commands = {"\xff", "", unknown_mutation.SerializeAsString(),
                                             unstaged_commit.SerializeAsString()};
  FakeReplica& replica = replicas_.front();
  for (const std::string& command : commands) {
    ASSERT_TRUE(simulation_.run_task(replica.propose(replica.get_applying_term(), command)));
  }
  EXPECT_EQ(lookup(kRootId, "file").value(), file);
  EXPECT_TRUE(send(make_remove(kRootId, "file")));
}

TEST_F(MalformedCommandTest, InapplicableStepOfAStagedCommitHasNoEffect) {
  const ObjectId file = create(make_create(kRootId, "file"));
  std::vector<proto::Step> steps(4);
  for (proto::Step& step : steps) step.set_object(to_underlying(file));
  steps[0].set_object(to_underlying(file) + 1);
  steps[0].mutable_add_link();
  steps[1].mutable_remove_link()->mutable_link()->set_name("absent");
  steps[2].mutable_set_entry()->set_target(to_underlying(kRootId));

  EntryHistory history({});
  PartitionState state(kRootPartition, replicas_.front().get_store(), cluster_map_.parameters(),
                       history);
  state.load();
  for (const proto::Step& step : steps) {
    apply_step(state, decode(step), {});
    const Attributes attributes = get_attributes(file).value();
    EXPECT_EQ(attributes.link_count, 1);
    EXPECT_EQ(attributes.size, 0);
  }
}

class KnownIssueForgedRecordTest : public PartitionTest {};

// A replica stores the cells of a snapshot without parsing them, and then loads its state.
TEST_F(KnownIssueForgedRecordTest, MalformedCellOfASnapshotAbortsTheServer) {
  replicas_.front().get_store().put(kHeaderRow, kRecordColumn, "\xff");
  EXPECT_DEATH(partitions_.front()->load(), "a record parses");
}

}  // namespace
}  // namespace tetherfs::metadata
