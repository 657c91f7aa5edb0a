// A backup beside its running cluster: docs/restore-drill.md.
#include <filesystem>
#include <list>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "server/config.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class RestoreDrillTest : public testing::Test {
 protected:
  // Leaves the cluster stopped.
  void create_backup() const {
    cluster_.stop();
    ASSERT_THAT(run_command({"cp", "-a", cluster_.get_directory(), backup_}), has_exit_status(0));
  }

  [[nodiscard]] fs::path get_backup_data(int server) const {
    return backup_ / fmt::format("server-{}", server) / "data";
  }

  // Starts the backup of server 1 with its own key, on another address.
  [[nodiscard]] CommandResult run_copy() const {
    const fs::path config = backup_ / "server-1/server.toml";
    std::string text = read_text_file(config);
    text.replace(text.find("127.0.0.1"), 9, "127.0.0.3");
    write_text_file(backup_ / "server-1/copy.toml", text);
    return run_tetherfs({"server", "--config", backup_ / "server-1/copy.toml"},
                        std::chrono::seconds(30));
  }

  [[nodiscard]] static CommandResult run_restore(const fs::path& directory, Arguments arguments) {
    arguments.insert(arguments.begin(), {"cluster", "restore", directory, "--cores=1"});
    return run_tetherfs(arguments);
  }

  void recover_drill() {
    for (const int server : {1, 2, 3}) {
      const fs::path directory = drill_ / fmt::format("server-{}", server);
      drill_servers_.emplace_back(
          redirect_output(make_tetherfs_command({"server", "--config", directory / "server.toml"}),
                          directory / "server.log"));
      ASSERT_TRUE(wait_until([&] {
        return read_text_file(directory / "server.log").find("is listening") != std::string::npos;
      })) << read_text_file(directory / "server.log");
    }
    for (Arguments command : std::vector<Arguments>{
             {"force-recovery", "--accept-data-loss"}, {"status", "--wait"}, {"fsck"}, {"scrub"}}) {
      command.insert(command.end(), {"--config", drill_ / "admin.toml"});
      ASSERT_THAT(run_tetherfs(command), has_exit_status(0));
    }
  }

  RestorableCluster cluster_{3, {"--partitions=3"}};
  const fs::path backup_ = cluster_.get_scratch_directory() / "backup";
  const fs::path drill_ = cluster_.get_scratch_directory() / "drill";
  std::list<Process> drill_servers_;
};

TEST_F(RestoreDrillTest, CopyDoesNotStartAtAnotherAddress) {
  ASSERT_NO_FATAL_FAILURE(create_backup());
  EXPECT_THAT(run_copy(), has_failure(1, "does not lead to listen_address 127.0.0.3"));
  cluster_.start();
  EXPECT_THAT(run_copy(), has_failure(1, "another process answers at " + get_address(cluster_, 1)));
  cluster_.wait_until_replicated();
}

TEST_F(RestoreDrillTest, RestoredDiskStartsBehindAWildcardAddress) {
  const SavedFiles files(cluster_);
  cluster_.wait_until_replicated();
  cluster_.stop();
  cluster_.back_up_data({1});
  cluster_.restore_data({1});
  const std::string address = get_address(cluster_, 1);
  set_config_value(cluster_, 1, "listen_address",
                   fmt::format("'0.0.0.0{}'", address.substr(address.rfind(':'))));
  cluster_.start();
  cluster_.wait_until_replicated();
  files.expect_intact();
}

TEST_F(RestoreDrillTest, BackupServesBesideItsClusterUnderAnotherIdentity) {
  const fs::path disk = cluster_.get_scratch_directory() / "disk";
  fs::create_directory(disk);
  ASSERT_THAT(run_disk_add(cluster_, 2, {"--allow-shared-file-system", disk}), has_exit_status(0));
  ASSERT_TRUE(wait_until(
      [&] { return run_disk_command(cluster_, {"list"}).output.find(disk) != std::string::npos; }));
  const std::string content(300 * kKibibyte, 'x');
  const auto client = create_client(cluster_);
  const ObjectId directory = create_top_directory(*client, "directory", /*partition=*/1);
  const ObjectId file = get_value(client->create_file(directory, "file")).attributes.id;
  get_value(client->write(file, 0, content));
  cluster_.wait_until_replicated();
  ASSERT_NO_FATAL_FAILURE(create_backup());
  fs::copy(disk, backup_ / "disk", fs::copy_options::recursive);
  cluster_.start();
  get_value(client->create_file(kRootId, "later"));

  const Arguments backups{get_backup_data(1), get_backup_data(2), get_backup_data(3),
                          backup_ / "disk"};
  ASSERT_THAT(run_restore(drill_, {backups.begin(), backups.end() - 1}),
              has_failure(0, "of server 2 is not restored"));
  const CommandResult result = run_restore(drill_, backups);
  ASSERT_THAT(result, has_exit_status(0));
  EXPECT_THAT(result.error_output, testing::Not(testing::HasSubstr("is not restored")));
  // As after an interruption.
  fs::rename(drill_ / "server-3/data/identity", drill_ / "server-3/data/restore-pending");
  ASSERT_THAT(run_restore(drill_, backups), has_exit_status(0));
  EXPECT_EQ(server::load_chunk_directories(drill_ / "server-2/server.toml").size(), 1);
  ASSERT_NO_FATAL_FAILURE(recover_drill());

  BlockingClient drill_client(drill_ / "client.toml", {.timeout = kDefaultTimeout});
  EXPECT_EQ(get_value(drill_client.lookup_path("/directory/file")).id, file);
  EXPECT_EQ(get_value(drill_client.read(file, 0, content.size() + 1)).data, content);
  EXPECT_TRUE(drill_client.lookup_path("/later").has_error(Error::kNotFound));
  EXPECT_FALSE(drill_client.open_handles({client->get_handle(file)}).front());
  get_value(drill_client.unlink(directory, "file"));
  EXPECT_EQ(get_value(client->read(file, 0, content.size())).data, content);
  get_value(client->create_file(directory, "next"));
  cluster_.wait_until_replicated();
}

TEST_F(RestoreDrillTest, AnotherBackupIsRefusedBeforeAnythingIsCopied) {
  ASSERT_NO_FATAL_FAILURE(create_backup());
  cluster_.start();
  get_value(create_client(cluster_)->create_file(kRootId, "later"));
  cluster_.wait_until_replicated();
  cluster_.stop();
  // The first command has the newest cluster map.
  ASSERT_THAT(run_restore(drill_, {cluster_.get_data_path(1), get_backup_data(2)}),
              has_exit_status(0));
  const auto is_refused = has_failure(1, "already holds a restore that differs from");
  EXPECT_THAT(run_restore(drill_, {get_backup_data(3), get_backup_data(1)}), is_refused);
  EXPECT_FALSE(fs::exists(drill_ / "server-3/data/identity"));

  const fs::path file = get_backup_data(3) / "file";
  write_text_file(file, "old");
  ASSERT_THAT(run_restore(drill_, {get_backup_data(3)}), has_exit_status(0));
  write_text_file(file, "new");
  EXPECT_THAT(run_restore(drill_, {get_backup_data(3)}), is_refused);
  fs::remove(file);
  EXPECT_THAT(run_restore(drill_, {get_backup_data(3)}), is_refused);
  write_text_file(file, "old");
  EXPECT_THAT(run_restore(drill_, {get_backup_data(3)}), has_exit_status(0));
}

TEST_F(RestoreDrillTest, EachMachineRestoresItsOwnBackupAndWrongInputIsRefused) {
  EXPECT_THAT(run_restore(drill_, {cluster_.get_data_path(1)}),
              has_failure(1, "a server is using"));
  cluster_.wait_until_replicated();
  ASSERT_NO_FATAL_FAILURE(create_backup());
  EXPECT_THAT(run_restore(drill_, {backup_}),
              has_failure(1, "expected the copy of a data directory"));
  EXPECT_THAT(run_restore(cluster_.get_directory(), {get_backup_data(1)}),
              has_failure(1, "is no restore of this file system"));
  EXPECT_THAT(run_restore(get_backup_data(1) / "inner", {get_backup_data(1)}),
              has_failure(1, "is inside the backup"));
  EXPECT_THAT(run_restore(drill_, {get_backup_data(1), "--address=127.0.0.1:1"}),
              has_failure(1, "--address is given 1 times; expected 3"));
  ASSERT_THAT(run_restore(drill_, {get_backup_data(1), get_backup_data(3), "--address=127.0.0.1:1",
                                   "--address=127.0.0.1:2", "--address=127.0.0.1:3"}),
              has_exit_status(0));

  const fs::path machine = cluster_.get_scratch_directory() / "machine";
  fs::create_directories(machine);
  fs::rename(drill_ / "server-2", machine / "server-2");
  fs::create_directory(machine / "server-2/data");
  write_text_file(machine / "server-2/data/other", "");
  EXPECT_THAT(run_restore(machine, {get_backup_data(2)}),
              has_failure(1, "the directory is not empty"));
  fs::remove(machine / "server-2/data/other");
  ASSERT_THAT(run_restore(machine, {get_backup_data(2)}), has_exit_status(0));
  EXPECT_TRUE(fs::exists(machine / "server-2/data/identity"));
  const server::ServerConfig config = server::load_server_config(machine / "server-2/server.toml");
  EXPECT_EQ(config.listen_address, "127.0.0.1:2");
  EXPECT_EQ(config.file_system,
            server::load_server_config(drill_ / "server-1/server.toml").file_system);
}

}  // namespace
}  // namespace tetherfs::cluster_test
