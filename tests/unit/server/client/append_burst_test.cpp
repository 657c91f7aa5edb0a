// Appends that a mount buffers under an exclusive registration.
#include <gmock/gmock.h>

#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The mount is in a burst of appends to "log", whose content must be `expected_content_`.
class AppendBurstTest : public testing::Test {
 protected:
  void SetUp() override {
    simulation_.run_for(5s);
    file_ = run_task(other_->create_file({}, kRootId, "log", {})).value().attributes;
    descriptor_ = mount_->open_descriptor(file_, {.is_writable = true});
    append_lines(20);
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  // Returns the number of requests that the mount has sent meanwhile.
  std::uint64_t append_lines(int line_count) {
    const std::uint64_t request_count = mount_->get_counters().request_count;
    for (; line_count > 0; --line_count) {
      const std::string line = std::to_string(expected_content_.size()) + "\n";
      EXPECT_TRUE(run_task(descriptor_->append_in_burst({}, line)));
      expected_content_ += line;
    }
    return mount_->get_counters().request_count - request_count;
  }

  void append_remotely() {
    ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->append({}, "other\n")));
    expected_content_ += "other\n";
  }

  void disconnect_mount() {
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                                SimulatedCluster::get_address(server));
    }
  }

  std::string read_file() {
    return run_task(other_->read({}, file_.id, 0, kMebibyte, Via::kHandle)).value().data;
  }

  Result<void> publish_file() {
    return run_task(other_->rename({}, kRootId, "log", kRootId, "done", RenameMode::kReplace));
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  Attributes file_;
  std::string expected_content_;
  std::unique_ptr<client::ExtendedFile> descriptor_;
};

TEST_F(AppendBurstTest, BurstSendsNoRequests) {
  EXPECT_EQ(append_lines(1000), 0);
  ASSERT_TRUE(run_task(descriptor_->commit_writes({})));
  disconnect_mount();
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, EveryQuerySeesTheBufferedAppends) {
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(read_file(), expected_content_);
    append_lines(20);
    EXPECT_EQ(run_task(other_->lookup({}, kRootId, "log")).value().size, expected_content_.size());
    append_lines(20);
    EXPECT_EQ(run_task(other_->read_file({}, kRootId, "log")).value().data, expected_content_);
    append_lines(20);
    EXPECT_EQ(run_task(other_->lookup_entries({}, kRootId, 0, 10)).value().at(0).attributes.size,
              expected_content_.size());
    append_lines(20);
    EXPECT_EQ(run_task(descriptor_->read({}, 0, kMebibyte)), expected_content_);
    append_lines(20);
  }
}

TEST_F(AppendBurstTest, QueryThatDoesNotEndTheBurstGrantsNoAttributes) {
  for (int count = 0; count < 20; ++count) {
    simulation_.run_for(300ms);
    ASSERT_FALSE(run_task(other_->get_xattr({}, file_.id, "user.absent", Via::kHandle)));
    append_lines(1);
  }
  EXPECT_EQ(run_task(other_->get_attributes({}, file_.id, Via::kHandle)).value().size,
            expected_content_.size());
}

TEST_F(AppendBurstTest, AppendOfAnotherClientFollowsTheBufferedOnes) {
  append_remotely();
  append_lines(20);
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, AppendsContinueAtTheSizeOfARemoteTruncation) {
  ASSERT_TRUE(run_task(other_->set_attributes({}, file_.id, {.size = 2}, Via::kHandle)));
  expected_content_.resize(2);
  append_lines(20);
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, AppendsFollowALocalWriteAtAnOffset) {
  ASSERT_TRUE(run_task(descriptor_->write_changes({}, 0, "0", "x")));
  ASSERT_TRUE(run_task(descriptor_->write({}, expected_content_.size(), "end")));
  expected_content_.replace(0, 1, "x") += "end";
  append_lines(20);
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, AnotherRegistrationPreventsABurst) {
  const auto file = other_->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(file->write({}, 0, "x")));
  EXPECT_GE(append_lines(20), 20);
}

TEST_F(AppendBurstTest, BurstEndsWhilePagesKeepTheRegistration) {
  const auto evict = []() -> Task<void> { co_return; };
  const auto mapped = mount_->open_descriptor(
      file_, {.is_writable = true, .cache = {.evict = evict, .is_writable = true}});
  ASSERT_TRUE(run_task(mapped->prepare_page_fill({})));
  EXPECT_EQ(read_file(), expected_content_);
  append_lines(20);
  simulation_.run_for(2s);
  disconnect_mount();
  const auto file = run_task(other_->lookup({.timeout = 1s}, kRootId, "log"));
  ASSERT_TRUE(file);
  EXPECT_TRUE(file->has_writers);
  EXPECT_EQ(file->size, expected_content_.size());
}

TEST_F(AppendBurstTest, AlternatingAppendersCommitEachAppend) {
  for (int count = 0; count < 20; ++count) {
    append_remotely();
    append_lines(3);
  }
  disconnect_mount();
  EXPECT_TRUE(publish_file());
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, BurstSurvivesARestartOfAllServers) {
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    cluster_.stop_server(server);
    cluster_.restart_server(server);
  }
  append_lines(5);
  append_remotely();
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendBurstTest, SilentHolderLosesNothingToQueriesAndAFailedRename) {
  disconnect_mount();
  const std::string stored_content = read_file();
  ASSERT_LT(stored_content.size(), expected_content_.size());
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    cluster_.stop_server(server);
    cluster_.restart_server(server);
  }
  // The new leader does not wait for the holder again.
  EXPECT_EQ(run_task(other_->lookup({.timeout = 5s}, kRootId, "log")).value().size,
            stored_content.size());
  simulation_.get_network().heal_partitions();
  for (const int line_count : {1, 20}) {
    append_lines(line_count);
    EXPECT_EQ(read_file(), expected_content_);
  }
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})));
  EXPECT_TRUE(publish_file());
}

TEST_F(AppendBurstTest, AppendRevokesASilentHolderWhoseLossBlocksPublication) {
  disconnect_mount();
  const std::string stored_content = read_file();
  EXPECT_THAT(expected_content_, testing::StartsWith(stored_content));
  EXPECT_TRUE(publish_file().has_error(Error::kFileAbandoned));
  append_remotely();
  simulation_.get_network().heal_partitions();
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})).has_error(Error::kWriterRevoked));
  EXPECT_EQ(read_file(), stored_content + "other\n");
  EXPECT_TRUE(publish_file().has_error(Error::kWriteLost));
}

}  // namespace
}  // namespace tetherfs::server
