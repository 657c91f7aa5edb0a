// Renames that meet both the unstored writes of a failed job and the output of its rerun.
#include <gtest/gtest.h>

#include "protocol/conversions.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The first job has a lock on "out" and a buffered write to it, and is disconnected.
class RerunPublicationTest : public testing::Test {
 protected:
  void SetUp() override {
    simulation_.run_for(5s);
    output_ = create_file(*rerun_, "out");
    first_file_ = first_job_->open_file(output_, std::nullopt);
    ASSERT_TRUE(simulation_.run_task(first_job_->set_lock(
        {}, output_.id, {}, {.mode = LockMode::kExclusive}, OnLockConflict::kFail)));
    ASSERT_TRUE(simulation_.run_task(first_file_->write({}, 0, "first")));
    disconnect_first_job();
  }

  void disconnect_first_job() {
    for (std::uint32_t id = 1; id <= SimulatedCluster::kInitialServerCount; ++id) {
      simulation_.get_network().block_direction(first_job_.get_process().get_address(),
                                                SimulatedCluster::get_address(id));
    }
  }

  void expire_first_lock() {
    simulation_.run_for(20s);
    ASSERT_FALSE(simulation_.run_task(rerun_->test_lock({}, output_.id, {}, {LockMode::kExclusive}))
                     .value());
  }

  Attributes create_file(Client& client, const std::string& name) {
    return simulation_.run_task(client.create_file({}, kRootId, name, {})).value().attributes;
  }

  template <typename ClientPointer>
  Result<void> rename_file(const ClientPointer& client, const char* source, const char* target) {
    return simulation_.run_task(
        client->rename({}, kRootId, source, kRootId, target, RenameMode::kReplace));
  }

  void change_output(const AttributeChanges& changes) {
    ASSERT_TRUE(
        simulation_.run_task(rerun_->set_attributes({}, output_.id, changes, Via::kHandle)));
  }

  void write_output() {
    const auto file = rerun_->open_file(output_, std::nullopt);
    ASSERT_TRUE(simulation_.run_task(file->append({}, "second")));
  }

  void reconnect_first_job() {
    simulation_.get_network().heal_partitions();
    simulation_.run_for(30s);
  }

  Task<void> publish_output(Client& client, std::optional<Result<void>>& result) {
    result = co_await client.rename({}, kRootId, "out", kRootId, "done", RenameMode::kReplace);
    const auto file = co_await client.lookup({}, kRootId, "done");
    if (file) published_size_ = file->size;
  }

  Task<void> replace_output_repeatedly() {
    for (std::unique_ptr<File> previous_file;;) {
      const auto created = co_await rerun_->create_file({}, kRootId, "new", {});
      auto file = rerun_->open_file(created.value().attributes, std::nullopt);
      EXPECT_TRUE(
          co_await rerun_->rename({}, kRootId, "new", kRootId, "out", RenameMode::kReplace));
      EXPECT_TRUE(co_await file->write({}, 0, "header"));
      previous_file = std::move(file);
      co_await runtime::sleep_for(cluster_.get_client_loop(), 500ms);
    }
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> rerun_ = cluster_.create_client();
  RemoteClient first_job_{cluster_};
  Attributes output_;
  std::unique_ptr<File> first_file_;
  std::optional<std::uint64_t> published_size_;
};

TEST_F(RerunPublicationTest, LostWriteBlocksItsClientUntilTheRerunHasPublishedTheFile) {
  expire_first_lock();
  change_output({.size = 0});
  write_output();
  reconnect_first_job();
  std::ignore = simulation_.run_task(first_job_->release_all_locks({}));
  EXPECT_TRUE(rename_file(first_job_, "out", "done").has_error(Error::kLockLost));

  ASSERT_TRUE(rename_file(rerun_, "out", "done"));
  EXPECT_TRUE(rename_file(first_job_, "done", "archived"));
  EXPECT_TRUE(simulation_.run_task(first_file_->flush({})).has_error(Error::kWriterRevoked));
}

TEST_F(RerunPublicationTest, LostWriteKeepsBlockingTheOutputOfAnUnfinishedRerun) {
  expire_first_lock();
  change_output({.size = 0});
  change_output({.mode = 0600});
  reconnect_first_job();
  std::ignore = simulation_.run_task(first_job_->release_all_locks({}));
  EXPECT_TRUE(rename_file(first_job_, "out", "done").has_error(Error::kLockLost));
  write_output();
  simulation_.run_for(30s);
  EXPECT_TRUE(rename_file(first_job_, "out", "done").has_error(Error::kLockLost));
}

TEST_F(RerunPublicationTest, AcceptedOutputOfARerunCanBePublishedByTheFirstJob) {
  change_output({.size = 0});
  write_output();
  reconnect_first_job();
  ASSERT_FALSE(rename_file(first_job_, "out", "done"));
  proto::Request request;
  proto::Mutation& mutation = *request.mutable_mutation();
  mutation.mutable_id()->set_client(1);
  mutation.mutable_id()->set_sequence(1);
  mutation.mutable_id()->set_first_send_time(
      protocol::encode_time(cluster_.get_client_loop().get_wall_time()));
  mutation.mutable_accept_file()->set_object(to_underlying(output_.id));
  ASSERT_TRUE(cluster_.call_leader(get_partition(output_.id), request));
  EXPECT_TRUE(rename_file(first_job_, "out", "done"));
}

TEST_F(RerunPublicationTest, WaitingRenameAlsoWaitsForTheFileThatReplacesItsSource) {
  const std::unique_ptr<Client> publisher = cluster_.create_client();
  std::optional<Result<void>> result;
  runtime::TaskScope scope;
  scope.spawn(publish_output(*publisher, result));
  simulation_.run_for(2s);
  ASSERT_FALSE(result);

  const auto file = rerun_->open_file(create_file(*rerun_, "new"), std::nullopt);
  ASSERT_TRUE(rename_file(rerun_, "new", "out"));
  ASSERT_TRUE(simulation_.run_task(file->write({}, 0, "second")));
  ASSERT_TRUE(simulation_.run_task(rerun_->lookup({}, kRootId, "out")));
  simulation_.run_for(3s);
  EXPECT_TRUE(result && *result);
  EXPECT_EQ(published_size_, 6);
}

TEST_F(RerunPublicationTest, RenameOfARepeatedlyReplacedSourceSucceeds) {
  const std::unique_ptr<Client> publisher = cluster_.create_client();
  runtime::TaskScope scope;
  scope.spawn(replace_output_repeatedly());
  simulation_.run_for(10s);
  EXPECT_TRUE(rename_file(publisher, "out", "done"));
}

TEST_F(RerunPublicationTest, ChmodByAnUnfinishedRerunDoesNotLetTheFirstJobPublishIt) {
  change_output({.size = 0});
  write_output();
  change_output({.mode = 0600});
  reconnect_first_job();
  std::ignore = simulation_.run_task(first_job_->release_all_locks({}));
  EXPECT_TRUE(rename_file(first_job_, "out", "done").has_error(Error::kWriterRevoked));
  EXPECT_TRUE(rename_file(rerun_, "out", "done"));
}

TEST_F(RerunPublicationTest, WritesOfTheFirstJobAroundTheTruncationDoNotBlockTheRerun) {
  reconnect_first_job();
  output_ = create_file(*rerun_, "unlocked");
  const auto file = first_job_->open_file(output_, std::nullopt);
  ASSERT_TRUE(simulation_.run_task(file->write({}, 0, std::string(900'000, 'x'))));
  disconnect_first_job();
  ASSERT_TRUE(simulation_.run_task(file->write({}, 0, "first")));
  change_output({.size = 0});
  write_output();
  EXPECT_FALSE(simulation_.run_task(file->write({}, 5, "later")));
  simulation_.get_network().heal_partitions();
  EXPECT_TRUE(simulation_.run_task(file->write({}, 5, "later")).has_error(Error::kWriterRevoked));
  EXPECT_EQ(simulation_.run_task(rerun_->lookup({}, kRootId, "unlocked")).value().size, 6);
  EXPECT_TRUE(rename_file(rerun_, "unlocked", "done"));
}

}  // namespace
}  // namespace tetherfs::server
