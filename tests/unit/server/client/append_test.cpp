// Appends through a descriptor of the mount.
#include <gmock/gmock.h>

#include "base/units.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The mount has appended many lines in a row to "log", whose content must be `expected_content_`.
class AppendTest : public testing::Test {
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

  void append_lines(int line_count) {
    for (; line_count > 0; --line_count) {
      const std::string line = std::to_string(expected_content_.size()) + "\n";
      EXPECT_TRUE(run_task(descriptor_->append({}, line)));
      expected_content_ += line;
    }
  }

  void append_remotely() {
    ASSERT_TRUE(run_task(other_->open_file(file_, std::nullopt)->append({}, "other\n")));
    expected_content_ += "other\n";
  }

  std::string read_file() {
    return run_task(other_->read({}, file_.id, 0, kMebibyte, Via::kHandle)).value().data;
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> other_ = cluster_.create_client();
  RemoteClient mount_{cluster_};
  Attributes file_;
  std::string expected_content_;
  std::unique_ptr<client::ExtendedFile> descriptor_;
};

TEST_F(AppendTest, DisconnectedAppenderLosesNothingAndBlocksNobody) {
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    simulation_.get_network().block_direction(mount_.get_process().get_address(),
                                              SimulatedCluster::get_address(server));
  }
  EXPECT_EQ(read_file(), expected_content_);
  append_remotely();
  EXPECT_TRUE(run_task(other_->rename({}, kRootId, "log", kRootId, "done", RenameMode::kReplace)));
  simulation_.get_network().heal_partitions();
  append_lines(1);
  EXPECT_TRUE(run_task(descriptor_->commit_writes({})));
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendTest, AppendsContinueAtTheSizeOfARemoteTruncation) {
  ASSERT_TRUE(run_task(other_->set_attributes({}, file_.id, {.size = 2}, Via::kHandle)));
  expected_content_.resize(2);
  append_lines(20);
  EXPECT_EQ(read_file(), expected_content_);
}

TEST_F(AppendTest, AppendsFollowALocalWriteAtAnOffset) {
  ASSERT_TRUE(run_task(descriptor_->write_changes({}, 0, "0", "x")));
  ASSERT_TRUE(run_task(descriptor_->write({}, expected_content_.size(), "end")));
  expected_content_.replace(0, 1, "x") += "end";
  append_lines(20);
  EXPECT_EQ(read_file(), expected_content_);
}

}  // namespace
}  // namespace tetherfs::server
