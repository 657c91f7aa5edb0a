// Commands that only a faulty server sends.
#include <memory>
#include <sstream>
#include <string>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include "metadata/apply.h"
#include "metadata/operations/steps.h"
#include "metadata/state/tables.h"
#include "protocol/partition.pb.h"
#include "storage/effects.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

using testing::HasSubstr;

class MalformedCommandTest : public PartitionTest {
 protected:
  MalformedCommandTest() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "", std::make_shared<spdlog::sinks::ostream_sink_mt>(log_output_)));
  }
  void TearDown() override { spdlog::set_default_logger(previous_logger_); }

  std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
  std::ostringstream log_output_;
};

TEST_F(MalformedCommandTest, CommittedCommandHasNoEffect) {
  const ObjectId file = create(make_create(kRootId, "file"));
  proto::PartitionCommand unknown_mutation;
  *unknown_mutation.mutable_mutate()->mutable_mutation() = make_mutation(kRootId).mutation();
  proto::PartitionCommand unstaged_commit;
  unstaged_commit.mutable_resolution_batch()
      ->add_resolutions()
      ->mutable_staged_commit()
      ->add_steps();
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

TEST_F(MalformedCommandTest, DecisionWithAnEmptyLinkNameDoesNotAbort) {
  const ObjectId file = create(make_create(kRootId, "file"));
  proto::Step step;
  step.set_object(to_underlying(file));
  step.mutable_add_link()->mutable_link()->set_directory(to_underlying(kRootId));
  EntryHistory history({});
  PartitionState state(kRootPartition, replicas_.front().get_store(), cluster_map_.parameters(),
                       history);
  state.load();
  apply_step(state, decode(step), {});

  EXPECT_TRUE(send(make_remove(kRootId, "file")));
  EXPECT_EQ(get_attributes(file).value().link_count, 1);
  EXPECT_THAT(log_output_.str(), HasSubstr("has link count 1 but no stored link"));
}

TEST_F(MalformedCommandTest, AbsentOrphanAndAllocatedRootIdAreLogged) {
  EntryHistory history({});
  PartitionState state(kRootPartition, replicas_.front().get_store(), cluster_map_.parameters(),
                       history);
  state.load();
  state.trims.delete_object(ObjectId{12345}, 1);
  EXPECT_THAT(log_output_.str(), HasSubstr("[error] the queued orphan 12345 has no record"));

  state.header.update([](proto::PartitionHeader& header) { header.clear_format_version(); });
  proto::PartitionCommand command;
  command.mutable_initialize()->set_format_version(kPartitionFormatVersion);
  std::ignore = apply_command(state, 7, command);
  EXPECT_THAT(log_output_.str(), HasSubstr("[error] log entry 7 cannot create the root"));
}

TEST_F(MalformedCommandTest, EffectsWithAMalformedCellAreInvalid) {
  const auto is_put_valid = [&](storage::RowKey row, std::string_view column,
                                std::string_view value) {
    std::string effects;
    storage::append_effect(effects, {storage::Effect::Type::kPut, row, column, value});
    return partitions_.front()->are_effects_valid(effects);
  };
  const storage::RowKey root_row{kObjectTable, 1};
  const std::string record(replicas_.front().get_store().get(root_row, kRecordColumn).value());
  EXPECT_TRUE(is_put_valid(root_row, kRecordColumn, record));
  EXPECT_FALSE(is_put_valid(root_row, kRecordColumn, record.substr(0, record.size() - 1)));
  EXPECT_FALSE(is_put_valid(root_row, kRecordColumn, record + record));
  for (const std::string_view prefix : {kEntryPrefix, kExtentPrefix, kChunkUsePrefix}) {
    EXPECT_FALSE(is_put_valid(root_row, prefix, ""));
    EXPECT_FALSE(is_put_valid(root_row, std::string(prefix) + make_column({1, 1, 1}), "\xff"));
  }
  EXPECT_FALSE(is_put_valid(root_row, std::string(2000, 'a'), ""));
  EXPECT_FALSE(is_put_valid({kSessionTable, 1}, kRecordColumn, "\xff"));
  EXPECT_FALSE(is_put_valid(kOrphanRow, "short", ""));
  EXPECT_FALSE(is_put_valid(kIntentRow, make_column({1}), ""));  // It has state in memory.
}

}  // namespace
}  // namespace tetherfs::metadata
