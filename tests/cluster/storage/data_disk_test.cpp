// Data disks fail, stall, fill and are replaced while their server serves.
#include <filesystem>
#include <string>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/bench/bench_process.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ContainsRegex;
using testing::HasSubstr;

TEST_F(DataDiskTest, ChunksLeaveTheDataDirectoryAndFollowCapacity) {
  cluster_.emplace();
  ASSERT_TRUE(write_files(50));
  const pid_t pid = cluster_->get_pid(1);
  const LoopDisk& small_disk = create_disk(128);
  const LoopDisk& large_disk = create_disk(512);
  ASSERT_THAT(run_disk_add(*cluster_, 1, {small_disk.get_path(), large_disk.get_path()}),
              has_exit_status(0));
  ASSERT_TRUE(wait_for_state(small_disk, "active") && wait_for_state(large_disk, "active"));
  ASSERT_TRUE(write_files(450));

  EXPECT_TRUE(wait_for_all_chunks({&small_disk, &large_disk}));
  EXPECT_TRUE(wait_until(
      [&] { return count_chunk_files(cluster_->get_server_directory(1) / "data") == 0; }));
  // A fifth of 500, with a standard deviation of 9, and at most 50 that have moved.
  EXPECT_THAT(small_disk.count_chunk_files(), testing::AllOf(testing::Gt(45), testing::Lt(190)));
  EXPECT_EQ(cluster_->get_pid(1), pid);
  expect_intact_files();
}

TEST_F(DataDiskTest, ChunksMoveOntoAnAddedDisk) {
  cluster_.emplace();
  const LoopDisk& old_disk = add_disk(1, 128);
  ASSERT_TRUE(write_files(200, 256 * kKibibyte));
  const LoopDisk& new_disk = add_disk(1, 128);
  // It ranks first for 100 chunks, with a standard deviation of 7.
  EXPECT_TRUE(wait_until([&] { return new_disk.count_chunk_files() >= 55; }));
  EXPECT_TRUE(wait_for_all_chunks({&old_disk, &new_disk}));
  expect_intact_files();
}

TEST_F(DataDiskTest, PublishIsCorrectThroughADiskLossAndAKill) {
  cluster_.emplace(3, Arguments{"--orphan-grace-seconds=1"});
  const LoopDisk& lost_disk = add_disk(1, 1024);
  const LoopDisk& remaining_disk = add_disk(1, 1024);
  add_disk(2, 1024);
  ASSERT_TRUE(write_files(100));
  const pid_t pid = cluster_->get_pid(1);

  expect_correct_run(
      run_bench(*cluster_, {"publish", "--seconds=6", "--content-bytes=100000"}, [&] {
        lost_disk.fail();
        EXPECT_TRUE(wait_for_state(lost_disk, "failed"));
        cluster_->kill_server(2);
        cluster_->start();
      }));
  EXPECT_EQ(cluster_->get_pid(1), pid);
  EXPECT_TRUE(wait_for_all_chunks({&remaining_disk}));
  expect_intact_files();
}

TEST_F(DataDiskTest, FailedDiskIsRepairedWithProgressAndReplaced) {
  cluster_.emplace();
  set_config_value(*cluster_, 1, "repair_mebibytes_per_second_per_disk", "5");
  cluster_->kill_server(1);
  cluster_->start();
  const LoopDisk& old_disk = add_disk(1);
  const LoopDisk& other_disk = add_disk(1);
  ASSERT_TRUE(write_files(200));
  const std::string old_id = get_id(old_disk);

  old_disk.fail();  // Only the probe can notice that.
  ASSERT_TRUE(wait_for_state(old_disk, "failed"));
  EXPECT_TRUE(wait_until([&] {
    return testing::Value(
        run_disk_command(*cluster_, {"list"}).output,
        ContainsRegex("Repairing server 1: [0-9]+ of [0-9]+ chunks done, about [0-9]+ s left"));
  }));
  EXPECT_TRUE(wait_for_all_chunks({&other_disk}));
  EXPECT_THAT(run_disk_command(*cluster_, {"list"}), has_exit_status(1));

  old_disk.unmount();
  const LoopDisk new_disk(old_disk.get_path(), 256);
  ASSERT_THAT(run_disk_add(*cluster_, 1, {new_disk.get_path()}), has_exit_status(0));
  EXPECT_THAT(run_disk_command(*cluster_, {"remove", old_id}), has_exit_status(0));
  ASSERT_TRUE(wait_for_state(new_disk, "active"));
  EXPECT_NE(get_id(new_disk), old_id);
  ASSERT_TRUE(write_files(50));
  EXPECT_GT(new_disk.count_chunk_files(), 0);
  EXPECT_TRUE(wait_until([&] { return run_disk_command(*cluster_, {"list"}).exit_status == 0; }));
  expect_intact_files();
}

TEST_F(DataDiskTest, StalledDiskIsBypassedThenRepairedThenUsedAgain) {
  cluster_.emplace();
  set_config_value(*cluster_, 1, "disk_timeout_seconds", "4");
  cluster_->kill_server(1);
  cluster_->start();
  LoopDisk& stalled_disk = add_disk(1);
  const LoopDisk& other_disk = add_disk(1);
  ASSERT_TRUE(write_files(60));

  stalled_disk.set_frozen(true);
  ASSERT_TRUE(write_files(20));
  ASSERT_TRUE(wait_for_state(stalled_disk, "stalled"));
  ASSERT_TRUE(write_files(20));
  EXPECT_TRUE(wait_until([&] { return get_status(*cluster_)["servers"][0]["leader_count"] > 0; }));
  EXPECT_TRUE(wait_for_all_chunks({&other_disk}));

  stalled_disk.set_frozen(false);
  EXPECT_TRUE(wait_for_state(stalled_disk, "active"));
  EXPECT_TRUE(wait_for_all_chunks({&stalled_disk, &other_disk}));
  expect_intact_files();
}

TEST_F(DataDiskTest, MissingDiskIsReportedAndItsMountPointStaysEmpty) {
  cluster_.emplace();
  const LoopDisk& disk = add_disk(1);
  const LoopDisk& other_disk = add_disk(1);
  ASSERT_TRUE(write_files(40));
  const std::string id = get_id(disk);

  for (const bool is_server_stopped : {false, true}) {
    if (is_server_stopped) cluster_->kill_server(1);
    disk.unmount_lazily();
    cluster_->start();
    EXPECT_TRUE(wait_for_state(disk, "missing"));
    EXPECT_TRUE(wait_for_problem("has no file disk-identity"));
    EXPECT_THAT(run_disk_command(*cluster_, {"remove", id}), has_failure(1, "cannot be read"));
    ASSERT_TRUE(write_files(20));
    EXPECT_TRUE(wait_for_all_chunks({&other_disk}));
    EXPECT_TRUE(fs::is_empty(disk.get_path()));

    disk.mount();
    EXPECT_TRUE(wait_for_state(disk, "active"));
    EXPECT_TRUE(wait_for_all_chunks({&disk, &other_disk}));
  }
  expect_intact_files();
}

TEST_F(DataDiskTest, OnlyCopiesSurviveARemovalAndAFailureThatEnds) {
  cluster_.emplace(1, Arguments{"--replicas=1"});
  const LoopDisk& first_disk = add_disk(1);
  ASSERT_TRUE(write_files(20, 4 * kMebibyte));
  const std::string id = get_id(first_disk);
  EXPECT_THAT(run_disk_command(*cluster_, {"fail", id}), has_failure(1, "may hold the only copy"));
  EXPECT_THAT(run_disk_command(*cluster_, {"remove", id}), has_failure(1, "the last disk"));
  const LoopDisk& small_disk = add_disk(1, 32);
  EXPECT_THAT(run_disk_command(*cluster_, {"remove", id}), has_failure(1, "MiB must move"));

  const LoopDisk& large_disk = add_disk(1);
  Process removal(
      make_tetherfs_command({"disk", "remove", "--config", cluster_->get_admin_config(), id}));
  ASSERT_TRUE(wait_until([&] { return large_disk.count_chunk_files() > 0; }));
  cluster_->kill_server(1);
  cluster_->start();
  EXPECT_THAT(removal.wait_for_exit(), has_exit_status(0));
  EXPECT_EQ(first_disk.count_chunk_files(), 0);
  first_disk.unmount();
  EXPECT_TRUE(wait_for_all_chunks({&small_disk, &large_disk}));
  expect_intact_files();

  large_disk.fail();
  ASSERT_TRUE(wait_for_problem("lost chunks"));
  large_disk.unmount();
  large_disk.mount();
  EXPECT_THAT(run_disk_add(*cluster_, 1, {large_disk.get_path()}).output,
              HasSubstr("with the chunks"));
  cluster_->wait_until_replicated();
  expect_intact_files();
}

TEST_F(DataDiskTest, ServerWithoutAnActiveDiskIsNotFull) {
  cluster_.emplace();
  const LoopDisk& disk = add_disk(1);
  ASSERT_TRUE(write_files(5));
  disk.fail();
  ASSERT_TRUE(wait_for_problem("server 1 has no active data disk"));
  ASSERT_TRUE(write_files(5));

  const nlohmann::json status = get_status(*cluster_);
  EXPECT_EQ(status["state"], "degraded");
  EXPECT_THAT(status["problems"].dump(), testing::Not(HasSubstr("no space")));
  // The failed disk no longer limits the size, once each server's cached report has expired.
  const auto client = create_client(*cluster_);
  EXPECT_TRUE(wait_until(
      [&] { return get_value(client->get_space_usage()).total_bytes > 256 * kMebibyte; }));
  expect_intact_files();
}

TEST_F(DataDiskTest, RemovalDirectlyAfterAnAdditionUsesTheNewDisk) {
  cluster_.emplace();
  const std::string old_id = get_id(add_disk(1));
  ASSERT_TRUE(write_files(5));
  const LoopDisk& new_disk = create_disk();
  ASSERT_THAT(run_disk_add(*cluster_, 1, {new_disk.get_path()}), has_exit_status(0));
  EXPECT_TRUE(fs::exists(new_disk.get_path() / "chunks"));  // The server creates it.
  EXPECT_THAT(run_disk_command(*cluster_, {"remove", old_id}), has_exit_status(0));
  EXPECT_TRUE(wait_for_all_chunks({&new_disk}));
  expect_intact_files();
}

TEST_F(DataDiskTest, DiskWithACorruptIdentityIsAddedAgainWithItsChunks) {
  cluster_.emplace(1, Arguments{"--replicas=1"});
  const LoopDisk& disk = add_disk(1);
  ASSERT_TRUE(write_files(5));
  const std::string old_id = get_id(disk);
  cluster_->stop();
  write_text_file(disk.get_path() / "disk-identity", "corrupt identity");
  cluster_->start();
  ASSERT_TRUE(wait_for_problem("run disk fail and then disk add"));
  EXPECT_TRUE(wait_for_problem("is missing; correct the error of its path"));
  EXPECT_THAT(run_disk_add(*cluster_, 1, {disk.get_path()}), has_failure(1, "run disk fail"));
  ASSERT_THAT(run_disk_command(*cluster_, {"fail", old_id}), has_exit_status(0));

  const fs::path unknown_path = create_disk().get_path();
  write_text_file(unknown_path / "disk-identity", "corrupt identity");
  EXPECT_THAT(run_disk_add(*cluster_, 1, {unknown_path}), has_failure(1, "is corrupt"));

  EXPECT_THAT(run_disk_add(*cluster_, 1, {disk.get_path()}).output, HasSubstr("with the chunks"));
  EXPECT_THAT(run_disk_command(*cluster_, {"remove", old_id}), has_exit_status(0));
  EXPECT_TRUE(wait_for_all_chunks({&disk}));
  EXPECT_THAT(run_disk_command(*cluster_, {"list"}), has_exit_status(0));
  expect_intact_files();
}

TEST_F(DataDiskTest, AdditionRefusesAForeignDiskWithACorruptIdentity) {
  cluster_.emplace();
  const fs::path own_path = cluster_->get_scratch_directory() / "own";
  const fs::path foreign_path = cluster_->get_scratch_directory() / "foreign";
  for (const auto& [server, path] : {std::pair(1, own_path), std::pair(2, foreign_path)}) {
    fs::create_directory(path);
    ASSERT_THAT(run_disk_add(*cluster_, server, {"--allow-shared-file-system", path}),
                has_exit_status(0));
  }
  ASSERT_TRUE(write_files(5));
  cluster_->stop();
  fs::remove_all(own_path);
  fs::rename(foreign_path, own_path);
  write_text_file(own_path / "disk-identity", "corrupt identity");
  cluster_->start();
  ASSERT_TRUE(wait_for_problem("run disk fail and then disk add"));
  const nlohmann::json disks =
      nlohmann::json::parse(run_disk_command(*cluster_, {"list", "--json"}).output).at("disks");
  const auto entry = std::ranges::find_if(
      disks, [&](const nlohmann::json& disk) { return disk["path"] == own_path.string(); });
  ASSERT_NE(entry, disks.end());
  ASSERT_THAT(run_disk_command(*cluster_, {"fail", entry->at("id")}), has_exit_status(0));

  EXPECT_THAT(run_disk_add(*cluster_, 1, {"--allow-shared-file-system", own_path}),
              has_failure(1, "may hold the chunks of another server"));
  EXPECT_EQ(read_text_file(own_path / "disk-identity"), "corrupt identity");
}

TEST_F(DataDiskTest, DataDiskAndDataDirectoryAreNotInterchangeable) {
  cluster_.emplace();
  const fs::path disk_path = directory_.get_path() / "disk";
  fs::create_directory(disk_path);
  ASSERT_THAT(run_disk_add(*cluster_, 2, {"--allow-shared-file-system", disk_path}),
              has_exit_status(0));
  ASSERT_TRUE(write_files(5));
  cluster_->stop();
  EXPECT_THAT(
      run_disk_add(*cluster_, 1,
                   {"--allow-shared-file-system", cluster_->get_server_directory(3) / "data"}),
      has_failure(1, "not empty"));

  const fs::path data_path = cluster_->get_server_directory(1) / "data";
  fs::remove_all(data_path);
  fs::create_directory_symlink(disk_path, data_path);
  EXPECT_THAT(run_command(make_server_command(*cluster_, 1), std::chrono::seconds(30)),
              has_failure(1, "the directory is a data disk"));
  EXPECT_FALSE(fs::exists(disk_path / "identity"));
}

TEST_F(DataDiskTest, WritesKeepThreeCopiesUntilOneServerIsFull) {
  cluster_.emplace(3, Arguments{"--orphan-grace-seconds=1"});
  const LoopDisk& small_disk = add_disk(1, 64);
  const LoopDisk& large_disk = add_disk(1, 192);
  ASSERT_TRUE(write_files(1000, kMebibyte).has_error(Error::kNoSpace));

  EXPECT_TRUE(wait_for_all_chunks({&small_disk, &large_disk}));
  EXPECT_EQ(get_status(*cluster_)["state"], "full");
  const auto capacity =
      fs::space(small_disk.get_path()).capacity + fs::space(large_disk.get_path()).capacity;
  EXPECT_GT(files_.size() * kMebibyte, capacity * 85 / 100);
  expect_intact_files();

  const auto client = create_client(*cluster_);
  for (int name = 1; name <= 20; ++name) get_value(client->unlink(kRootId, std::to_string(name)));
  EXPECT_TRUE(wait_until([&] { return write_files(5, kMebibyte).has_value(); }));
}

TEST_F(DataDiskTest, AdditionRefusesUnsuitableDirectoriesAndChangesNothing) {
  cluster_.emplace();
  const fs::path own_path = add_disk(1).get_path();
  const fs::path foreign_path = add_disk(2).get_path();
  const fs::path new_path = create_disk().get_path();
  const fs::path clone_path = create_disk().get_path();
  const fs::path used_path = create_disk().get_path();
  const fs::path unmounted_path = cluster_->get_scratch_directory() / "unmounted";
  fs::copy_file(own_path / "disk-identity", clone_path / "disk-identity");
  write_text_file(used_path / "notes", "");
  fs::create_directory(unmounted_path);
  fs::create_directory_symlink(new_path, directory_.get_path() / "link");
  const fs::path config_path = cluster_->get_server_directory(1) / "server.toml";
  const std::string config = read_text_file(config_path);

  for (const auto& [path, cause] : std::map<fs::path, std::string>{
           {own_path, "it is already disk"},
           {own_path / "lost+found", "or is inside"},
           {foreign_path, "the disk belongs to server 2"},
           {clone_path, "the disk is a duplicate of disk"},
           {new_path, "given twice"},
           {directory_.get_path() / "link", "the directory is, or is inside"},
           {used_path, "not empty"},
           {unmounted_path, "on the same file system as"},
           {directory_.get_path() / "absent", "the directory is missing"}}) {
    EXPECT_THAT(run_disk_add(*cluster_, 1, {new_path, path}), has_failure(1, cause));
  }
  EXPECT_EQ(read_text_file(config_path), config);
  EXPECT_FALSE(fs::exists(new_path / "disk-identity"));

  // A running server refuses them too.
  set_config_value(*cluster_, 1, "chunk_directories",
                   fmt::format("['{}', '{}', '{}']", own_path.string(), foreign_path.string(),
                               clone_path.string()));
  EXPECT_TRUE(wait_for_problem("the disk belongs to server 2"));
  EXPECT_TRUE(wait_for_problem("the disk is a duplicate of disk"));
  ASSERT_TRUE(write_files(20));
  EXPECT_FALSE(fs::exists(clone_path / "chunks"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
