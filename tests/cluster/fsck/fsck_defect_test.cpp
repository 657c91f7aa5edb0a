// `tetherfs fsck` on real servers whose replicated state has a planted defect.
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "cli/options.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/raw_connection.h"
#include "metadata/state/transactions/step.h"

namespace tetherfs::cluster_test {
namespace {

using metadata::EntryTarget;
using metadata::Link;
using metadata::Step;
using testing::UnorderedElementsAreArray;

constexpr std::chrono::seconds kCommandTimeout(30);

// The tree /first/file and /second, with the directories in different partitions.
class FsckDefectTest : public testing::Test {
 protected:
  using Defect = std::pair<std::string, ObjectId>;

  FsckDefectTest() {
    EXPECT_EQ(connection_.send_hello(rpc::Endpoint{ServerId{2}}), "");
    EXPECT_EQ(run_fsck().exit_status, cli::kExitSuccess);
  }

  // Commits `step` alone, as a defective coordinator would. The attempt's home partition does not
  // exist, so no inquiry aborts it.
  proto::StepResult commit_step(const Step& step) {
    proto::AttemptId attempt;
    attempt.set_home(kMaxPartitionCount - 1);
    attempt.set_counter(++attempt_count_);
    proto::Request request;
    request.set_group(to_underlying(get_partition(step.object)));
    *request.mutable_prepare()->mutable_attempt() = attempt;
    encode(step, *request.mutable_prepare()->mutable_step());
    const proto::PrepareReply reply = send_until_success(request).prepare();
    EXPECT_EQ(reply.result().error(), 0);

    *request.mutable_resolve()->mutable_attempt() = attempt;
    request.mutable_resolve()->mutable_decision()->add_intent_indexes(reply.intent_index());
    send_until_success(request);
    return reply.result();
  }

  void move_link(EntryTarget object, const Link& old_link, const Link& new_link) {
    commit_step({object.id, Step::MoveLink{.old_link = old_link, .new_link = new_link}});
  }

  void expect_defects(const std::vector<Defect>& expected_defects) {
    const CommandResult result = run_fsck();
    EXPECT_EQ(result.exit_status, cli::kExitFailure) << result;
    const auto report = nlohmann::json::parse(result.output);
    EXPECT_EQ(report["state"], "inconsistent");
    std::vector<Defect> defects;
    for (const auto& defect : report["defects"]) {
      defects.emplace_back(defect["kind"],
                           ObjectId{std::stoull(defect["object"].get<std::string>())});
    }
    EXPECT_THAT(defects, UnorderedElementsAreArray(expected_defects)) << result;
  }

  const TestCluster cluster_;
  const std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
  const ObjectId first_ = create_top_directory(*client_, "first", 1);
  const ObjectId second_ = create_top_directory(*client_, "second", 2);
  const ObjectId file_ = get_value(client_->create_file(first_, "file")).attributes.id;

 private:
  [[nodiscard]] CommandResult run_fsck() const {
    return run_tetherfs({"fsck", "--config", cluster_.get_admin_config(), "--json"});
  }

  proto::Response send_until_success(const proto::Request& request) {
    proto::Response response;
    EXPECT_TRUE(wait_until([&] {
      response = connection_.send_request(request).value();
      return response.error() == 0;
    })) << "error "
        << response.error();
    return response;
  }

  RawConnection connection_{cluster_, load_key(cluster_, get_server_key_path(cluster_, 2))};
  std::uint64_t attempt_count_ = 0;
};

// A forced recovery leaves this if it loses the removal of an entry by a directory move.
TEST_F(FsckDefectTest, FindsACycleThatIsReachableFromTheRoot) {
  ASSERT_TRUE(client_->rename(kRootId, "first", second_, "first"));
  commit_step({first_, Step::SetEntry{"second", EntryTarget{second_, ObjectType::kDirectory}}});
  expect_defects(
      {{"link_mismatch", second_}, {"aliased_directory", second_}, {"aliased_directory", second_}});
}

// Every entry agrees with its link, so only the walk to the root can find this.
TEST_F(FsckDefectTest, FindsACycle) {
  for (const auto& [name, directory, new_parent] :
       {std::tuple("first", first_, second_), std::tuple("second", second_, first_)}) {
    const EntryTarget target{directory, ObjectType::kDirectory};
    commit_step({kRootId, Step::SetEntry{name, std::nullopt}});
    commit_step({new_parent, Step::SetEntry{name, target}});
    move_link(target, {kRootId, name}, {new_parent, name});
  }
  // A cycle is reported once.
  expect_defects({{"unreachable_directory", first_}});
}

TEST_F(FsckDefectTest, FindsADanglingEntry) {
  const ObjectId absent_file = make_object_id(get_partition(first_), 1000);
  commit_step({second_, Step::SetEntry{"name", EntryTarget{absent_file, ObjectType::kFile}}});
  expect_defects({{"dangling_entry", absent_file}});
}

TEST_F(FsckDefectTest, FindsAWrongParentLink) {
  move_link({file_, ObjectType::kFile}, {first_, "file"}, {second_, "file"});
  // The entry lacks its link, and the link its entry.
  expect_defects({{"link_mismatch", file_}, {"link_mismatch", file_}});
}

TEST_F(FsckDefectTest, CreateOnADanglingEntryFailsAndDoesNotBlockItsDirectory) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  const ObjectId absent_file = make_object_id(get_partition(first_), 1000);
  commit_step({kRootId, Step::SetEntry{"output", EntryTarget{absent_file, ObjectType::kFile}}});

  const TestMount mount(cluster_, "mount");
  EXPECT_THAT(run_command({"touch", mount.get_path() / "output"}, kCommandTimeout),
              has_exit_status(1));
  EXPECT_THAT(run_command({"touch", mount.get_path() / "other"}, kCommandTimeout),
              has_exit_status(0));
}

TEST_F(FsckDefectTest, HalfMovedDirectoryWithARemovedParentIsListed) {
  if (const auto error = find_fuse_error()) GTEST_SKIP() << *error;
  ASSERT_TRUE(client_->remove_directory(kRootId, "second"));
  move_link({first_, ObjectType::kDirectory}, {kRootId, "first"}, {second_, "first"});

  const TestMount mount(cluster_, "mount");
  EXPECT_THAT(run_command({"ls", mount.get_path() / "first"}, kCommandTimeout),
              has_output("file\n"));
}

TEST_F(FsckDefectTest, FindsAWrongLinkCount) {
  const Step creation{
      make_object_id(get_partition(second_), 0),
      Step::CreateObject{.link = {first_, "empty"},
                         .attributes = {.type = ObjectType::kDirectory, .link_count = 3}}};
  const ObjectId id{commit_step(creation).attributes().id()};
  commit_step({first_, Step::SetEntry{"empty", EntryTarget{id, ObjectType::kDirectory}}});
  expect_defects({{"wrong_link_count", id}});
}

}  // namespace
}  // namespace tetherfs::cluster_test
