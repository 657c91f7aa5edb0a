// A forced recovery of one partition leaves no operation half applied.
#include <sys/stat.h>

#include <array>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>

#include "base/ids.h"
#include "cli/admin_connection.h"
#include "cluster/known_issues/known_issue.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/security/key_commands.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "rpc/routing/router.h"

namespace tetherfs::cluster_test {
namespace {

using testing::MatchesRegex;

// Partition 1, with the directory /restored, returns to a backup. Partition 0 has /intact.
class TreeRepairTest : public testing::Test {
 protected:
  explicit TreeRepairTest(const std::string& orphan_grace_seconds = "300")
      : cluster_(2, {"--partitions", "2", "--replicas", "1", "--orphan-grace-seconds",
                     orphan_grace_seconds}) {}

  void SetUp() override { ASSERT_NE(restored_server_, find_leader(cluster_, 0)); }

  void restart_from_backup() {
    cluster_.kill_server(restored_server_);
    cluster_.restore_data({restored_server_});
    cluster_.start_servers({restored_server_});
  }

  // Returns the output of force-recovery.
  std::string restore_partition() {
    cluster_.wait_for_resolutions();
    restart_from_backup();
    const CommandResult result =
        run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"});
    EXPECT_THAT(result, has_exit_status(0));
    cluster_.expect_success({"fsck"});
    return result.output;
  }

  ObjectId create_file(ObjectId directory, const std::string& name) {
    return get_value(client_->create_file(directory, name, {.content = name})).attributes.id;
  }

  std::string resolve_path(ObjectId object) {
    return client_->resolve_paths({client_->get_handle(object)}).front().value_or("");
  }

  void expect_path(ObjectId object, const std::string& pattern) {
    const std::string path = resolve_path(object);
    ASSERT_THAT(path, MatchesRegex(pattern));
    EXPECT_EQ(get_value(client_->lookup_path(path)).id, object) << path;
  }

  bool has_entry(ObjectId directory, const std::string& name) {
    return !client_->lookup_entry(directory, name).has_error(Error::kNotFound);
  }

  // Most calls fail, because the names are few. Adds the new objects to `objects_`.
  void run_random_operations(int operation_count) {
    const auto choose = [&](const auto& values) { return values[random_() % values.size()]; };
    constexpr std::array kNames = {"a", "b", "c"};
    while (operation_count-- > 0) {
      const ObjectId directory = choose(directories_);
      const std::string name = choose(kNames);
      const ObjectId other_directory = choose(directories_);
      const std::string other_name = choose(kNames);
      switch (const auto kind = random_() % 10) {
        case 0:
          if (const auto file = client_->create_file(directory, name)) {
            objects_.push_back(file->attributes.id);
          }
          break;
        case 1:
          if (const auto created = client_->create_directory(directory, name)) {
            objects_.push_back(directories_.emplace_back(created->id));
          }
          break;
        case 2:
          std::ignore = client_->create_link(choose(objects_), directory, name);
          break;
        case 3:
          if (!client_->unlink(directory, name))
            std::ignore = client_->remove_directory(directory, name);
          break;
        default:
          std::ignore = client_->rename(directory, name, other_directory, other_name,
                                        kind < 6 ? RenameMode::kExchange : RenameMode::kReplace);
      }
    }
  }

  RestorableCluster cluster_;
  int restored_server_ = find_leader(cluster_, 1);
  std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
  ObjectId intact_ = create_top_directory(*client_, "intact", 0);
  ObjectId restored_ = create_top_directory(*client_, "restored", 1);
  std::vector<ObjectId> directories_ = {intact_, restored_};
  std::vector<ObjectId> objects_ = directories_;
  std::mt19937 random_{1};  // NOLINT(cert-msc51-cpp)
};

TEST_F(TreeRepairTest, EachObjectGetsTheNamesOfItsOwnPartition) {
  const ObjectId undone = create_file(restored_, "undone");
  const ObjectId completed = create_file(intact_, "completed");
  const ObjectId linked = create_file(intact_, "linked");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "undone", intact_, "undone"));
  get_value(client_->rename(intact_, "completed", restored_, "completed"));
  get_value(client_->create_link(linked, restored_, "linked"));
  get_value(client_->create_link(create_file(restored_, "lost"), intact_, "dangling"));
  restore_partition();

  expect_path(undone, "/restored/undone");
  expect_path(completed, "/restored/completed");
  for (const char* name : {"undone", "completed", "dangling"})
    EXPECT_FALSE(has_entry(intact_, name));
  EXPECT_EQ(get_value(client_->lookup(restored_, "linked")).link_count, 2);
}

TEST_F(TreeRepairTest, ObjectWhoseNameOrDirectoryIsGoneMovesToLostAndFound) {
  const ObjectId old_version = create_file(restored_, "output");
  const ObjectId new_version = create_file(intact_, "temporary");
  const ObjectId child = create_file(intact_, "child");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(intact_, "temporary", restored_, "output"));
  get_value(client_->rename(intact_, "child", create_top_directory(*client_, "lost", 1), "child"));
  restore_partition();

  expect_path(old_version, "/restored/output");
  expect_path(new_version, "/lost\\+found-[0-9]+/[12]-output");
  ASSERT_NO_FATAL_FAILURE(expect_path(child, "/lost\\+found-[0-9]+/[12]-child"));
  const std::string path = resolve_path(child);
  EXPECT_EQ(get_value(client_->lookup_path(path.substr(0, path.rfind('/')))).mode, S_IRWXU);
}

// The records are those of UndoneRenameReturnsTheReplacedFile, but moving the restored file to
// its entry in /intact would be wrong.
TEST_F(TreeRepairTest, ReplacingEntryNeitherPublishesAPartialFileNorRemovesALinkedName) {
  create_file(intact_, "output");
  create_file(intact_, "current");
  const ObjectId partial = create_file(restored_, "temporary");
  const ObjectId linked = create_file(restored_, "linked");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->write(partial, 0, "the complete content"));
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  get_value(client_->create_link(linked, intact_, "link"));
  get_value(client_->rename(intact_, "link", intact_, "current"));
  restore_partition();
  EXPECT_NE(client_->lookup(intact_, "output").value_or(Attributes()).id, partial);
  EXPECT_TRUE(has_entry(restored_, "linked"));
}

TEST_F(TreeRepairTest, CycleMovesToLostAndFound) {
  const ObjectId file = create_file(restored_, "file");
  get_value(client_->rename(kRootId, "restored", intact_, "restored"));
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(intact_, "restored", kRootId, "restored"));
  get_value(client_->rename(kRootId, "intact", restored_, "intact"));
  restore_partition();
  expect_path(file, "/lost\\+found-[0-9]+/1-intact/restored/file");
}

TEST_F(TreeRepairTest, CycleWithAnIncompleteFileLeavesAProjectAtItsQuota) {
  cluster_.expect_subcommand_success({"project", "create", "/", "all", "--wait"});
  cluster_.expect_subcommand_success({"project", "create", "/intact", "lab", "--wait"});
  const ObjectId file = create_file(intact_, "file");
  const ObjectId inner = get_value(client_->create_directory(intact_, "a", {.partition = 0})).id;
  const ObjectId outer = get_value(client_->create_directory(inner, "b", {.partition = 1})).id;
  get_value(client_->rename(intact_, "file", inner, "file"));
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(inner, "b", intact_, "b"));
  get_value(client_->rename(intact_, "a", outer, "a"));
  cluster_.expect_subcommand_success({"quota", "set", "--project", "all", "--files", "1"});
  cluster_.expect_subcommand_success({"quota", "set", "--project", "lab", "--bytes", "10"});
  {
    BlockingFile output = client_->open_file(get_value(client_->get_attributes(file)));
    ASSERT_TRUE(
        wait_until([&] { return !output.write(0, std::string(100, 'x')) || !output.flush(); }));
  }
  ASSERT_FALSE(client_->rename(inner, "file", inner, "published"));
  ASSERT_FALSE(client_->create_file(kRootId, "refused"));
  restore_partition();
  expect_path(file, "/lost\\+found-[0-9]+/.*a/file");
}

TEST_F(TreeRepairTest, ObjectsGetTheProjectThatTheRestoredPartitionHasLost) {
  const ObjectId moved = create_top_directory(*client_, "moved", 0);
  create_file(get_value(client_->create_directory(moved, "a", {.partition = 1})).id, "file");
  cluster_.expect_subcommand_success({"project", "create", "/intact", "lab", "--wait"});
  const auto config =
      write_config_for_key(cluster_, issue_key(cluster_, "lab.key", {"--project", "lab"}));
  const auto can_read_file = [&] {
    return run_tetherfs({"fs", "cat", "--config", config, "/moved/a/file"}).output == "file";
  };
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(kRootId, "moved", intact_, "moved"));
  ASSERT_TRUE(wait_until(can_read_file));
  cluster_.expect_subcommand_success({"project", "create", "/intact", "lab", "--wait"});
  restore_partition();
  EXPECT_TRUE(wait_until(can_read_file));
}

TEST_F(TreeRepairTest, CycleThatClientsChangeIsRepaired) {
  // The depth makes the confirmation outlast the retry delay of the clients.
  ObjectId parent = restored_;
  for (int depth = 0; depth < 500; ++depth) {
    parent = get_value(client_->create_directory(parent, "d")).id;
  }
  get_value(client_->rename(kRootId, "restored", intact_, "restored"));
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(intact_, "restored", kRootId, "restored"));
  get_value(client_->rename(kRootId, "intact", parent, "intact"));
  cluster_.wait_for_resolutions();
  std::jthread writer([this](const std::stop_token& stop_token) {
    const auto client = create_client(cluster_);
    while (!stop_token.stop_requested()) {
      std::ignore = client->create_file(intact_, "file");
      std::ignore = client->unlink(intact_, "file");
    }
  });
  restart_from_backup();
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  writer = {};
  cluster_.expect_success({"fsck"});
  expect_path(intact_, "/lost\\+found-.+");
}

TEST_F(TreeRepairTest, EveryObjectThatSurvivesRandomOperationsHasAPath) {
  std::vector<ObjectId> survivors;
  const auto add_survivors = [&](GroupId partition) {
    for (const ObjectId object : objects_) {
      if (get_partition(object) == partition && client_->get_attributes(object)) {
        survivors.push_back(object);
      }
    }
  };
  for (const std::uint32_t index : {0, 1, 2, 3}) {
    directories_.push_back(create_top_directory(*client_, std::to_string(index), index));
  }
  run_random_operations(300);
  cluster_.back_up_running_server(restored_server_);
  add_survivors(GroupId{1});
  run_random_operations(600);
  add_survivors(GroupId{0});
  restore_partition();
  ASSERT_GT(survivors.size(), 20);
  for (const ObjectId object : survivors) expect_path(object, "/.+");
}

TEST_F(TreeRepairTest, ConsistentTreeUnderLoadIsNotChanged) {
  {
    std::vector<std::jthread> threads;
    for (int index = 0; index < 8; ++index) {
      const std::string name = std::to_string(index);
      create_file(intact_, name);
      threads.emplace_back([this, name](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          ASSERT_EQ(describe_result(client_->rename(intact_, name, restored_, name)), "success");
          ASSERT_EQ(describe_result(client_->rename(restored_, name, intact_, name)), "success");
        }
      });
    }
    for (int round = 0; round < 20; ++round) {
      EXPECT_THAT(run_admin_command(cluster_, {"force-recovery", "--accept-data-loss"}),
                  has_output("No group needs a forced recovery.\n"));
    }
  }
  EXPECT_EQ(get_value(client_->get_attributes(kRootId)).size, 2);
  cluster_.expect_success({"fsck"});
}

TEST_F(TreeRepairTest, UndoneRenameReturnsTheReplacedFile) {
  const ObjectId old_version = create_file(intact_, "output");
  const ObjectId new_version = create_file(restored_, "temporary");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  EXPECT_THAT(restore_partition(), testing::HasSubstr("Undid the replacement of /intact/output\n"));
  expect_path(new_version, "/restored/temporary");
  expect_path(old_version, "/intact/output");
}

TEST_F(TreeRepairTest, ReplacedFileStaysDeletedIfOnlyALaterMoveIsLost) {
  const ObjectId old_version = create_file(restored_, "output");
  const ObjectId new_version = create_file(intact_, "temporary");
  get_value(client_->rename(intact_, "temporary", restored_, "output"));
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "output", intact_, "claimed"));
  restore_partition();
  expect_path(new_version, "/intact/claimed");
  EXPECT_FALSE(has_entry(restored_, "output"));
  EXPECT_EQ(resolve_path(old_version), "");
}

TEST_F(TreeRepairTest, StatusAndPlanReportAnUnfinishedRepair) {
  // The first step of a recovery, as a command leaves it that is then killed.
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_change_membership()->mutable_start_history()->add_chain(std::uint64_t{1} << 50);
  cli::AdminConnection connection(client::load_client_config(cluster_.get_admin_config()));
  rpc::Router router(connection.loop, connection.pool,
                     std::make_shared<const proto::ClusterMap>(read_stored_map(cluster_, 1)));
  ASSERT_TRUE(connection.run_task(
      router.call(request, connection.loop.get_monotonic_time() + kDefaultTimeout)));
  ASSERT_TRUE(wait_until([&] { return read_stored_map(cluster_, 1).awaits_tree_repair(); }));
  EXPECT_THAT(run_admin_command(cluster_, {"force-recovery"}),
              has_failure(1, "has not repaired the tree"));
  const CommandResult status = run_admin_command(cluster_, {"status"});
  EXPECT_EQ(status.exit_status, 1);
  EXPECT_THAT(status.output, testing::HasSubstr("Finish the forced recovery"));
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  cluster_.wait_until_replicated();
}

class KnownIssueTreeRepairTest : public TreeRepairTest {
 protected:
  KnownIssueTreeRepairTest() : TreeRepairTest(/*orphan_grace_seconds=*/"1") {}
};

TEST_F(KnownIssueTreeRepairTest, UndoneRenameLeavesNoEntryIfTheReplacedFileWasFreed) {
  const ObjectId old_version = create_file(intact_, "output");
  create_file(restored_, "temporary");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  ASSERT_TRUE(wait_until([&] {
    return client_->get_attributes(old_version, Via::kDescriptor).has_error(Error::kStale);
  }));
  EXPECT_THAT(restore_partition(), testing::HasSubstr("/intact/output"));
  expect_known_issue(!has_entry(intact_, "output"), "the name has neither version of the file");
}

TEST_F(TreeRepairTest, UndoneRenameReturnsAReplacedFileThatHasAnotherLink) {
  const ObjectId old_version = create_file(intact_, "output");
  get_value(client_->create_link(old_version, intact_, "archive"));
  create_file(restored_, "temporary");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  EXPECT_THAT(restore_partition(), testing::HasSubstr("Undid the replacement of /intact/output\n"));
  for (const char* name : {"output", "archive"})
    EXPECT_EQ(get_value(client_->lookup(intact_, name)).id, old_version) << name;
}

TEST_F(TreeRepairTest, UndoneRenamesReturnEveryNameOfAFileWhoseLastLinkWasRemoved) {
  const ObjectId old_version = create_file(intact_, "archive");
  for (const char* name : {"first", "second"}) {
    get_value(client_->create_link(old_version, intact_, name));
    create_file(restored_, name);
  }
  cluster_.back_up_running_server(restored_server_);
  for (const char* name : {"first", "second"})
    get_value(client_->rename(restored_, name, intact_, name));
  get_value(client_->unlink(intact_, "archive"));
  restore_partition();
  for (const char* name : {"first", "second"})
    EXPECT_EQ(get_value(client_->lookup(intact_, name)).id, old_version) << name;
  EXPECT_FALSE(has_entry(intact_, "archive"));
}

TEST_F(TreeRepairTest, UndoneRenameReturnsTheReplacedFileIfTheCreationIsLostToo) {
  const ObjectId old_version = create_file(intact_, "output");
  cluster_.back_up_running_server(restored_server_);
  create_file(restored_, "temporary");
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  restore_partition();
  expect_path(old_version, "/intact/output");
}

class FreedReplacementTest : public TreeRepairTest {
 protected:
  FreedReplacementTest() : TreeRepairTest(/*orphan_grace_seconds=*/"1") {}
};

TEST_F(FreedReplacementTest, ReplacedLinkKeepsItsFileThroughAnOutage) {
  const ObjectId old_version = create_file(intact_, "output");
  get_value(client_->create_link(old_version, intact_, "archive"));
  create_file(restored_, "temporary");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "temporary", intact_, "output"));
  cluster_.wait_for_resolutions();
  cluster_.kill_server(restored_server_);
  get_value(client_->unlink(intact_, "archive"));
  // The collector frees files in the order of their removal.
  const ObjectId later_file = create_file(intact_, "later");
  get_value(client_->unlink(intact_, "later"));
  ASSERT_TRUE(wait_until([&] {
    return client_->get_attributes(later_file, Via::kDescriptor).has_error(Error::kStale);
  }));
  cluster_.restore_data({restored_server_});
  cluster_.start_servers({restored_server_});
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  expect_path(old_version, "/intact/output");
}

// Both partitions return to backups. That of the directory lacks only the removal of the new file.
TEST_F(FreedReplacementTest, ReplacedFileDoesNotGetItsName) {
  const int intact_server = find_leader(cluster_, 0);
  const ObjectId old_version = create_file(restored_, "output");
  const ObjectId new_version = create_file(intact_, "temporary");
  {
    const auto reader = client_->open_file(get_value(client_->get_attributes(old_version)));
    get_value(client_->rename(intact_, "temporary", restored_, "output"));
    cluster_.back_up_running_server(restored_server_);
  }
  get_value(client_->unlink(restored_, "output"));
  ASSERT_TRUE(wait_until([&] {
    return client_->get_attributes(new_version, Via::kDescriptor).has_error(Error::kStale);
  }));
  cluster_.back_up_running_server(intact_server);
  cluster_.stop();
  cluster_.restore_data({intact_server, restored_server_});
  cluster_.start_servers({intact_server, restored_server_});
  cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  cluster_.expect_success({"fsck"});
  EXPECT_FALSE(has_entry(restored_, "output"));
  expect_path(old_version, "/lost\\+found-[0-9]+/1-output");
}

TEST_F(TreeRepairTest, ReplacedFileWhoseNameWasReusedMovesToLostAndFound) {
  const ObjectId old_version = create_file(intact_, "output");
  create_file(restored_, "first");
  create_file(restored_, "second");
  cluster_.back_up_running_server(restored_server_);
  get_value(client_->rename(restored_, "first", intact_, "output"));
  get_value(client_->unlink(intact_, "output"));
  get_value(client_->rename(restored_, "second", intact_, "output"));
  EXPECT_THAT(restore_partition(),
              testing::HasSubstr("Undid the rename, link or creation of /intact/output\n"));
  EXPECT_FALSE(has_entry(intact_, "output"));
  expect_path(old_version, "/lost\\+found-[0-9]+/1-output");
}

}  // namespace
}  // namespace tetherfs::cluster_test
