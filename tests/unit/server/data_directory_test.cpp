#include "server/data_directory.h"

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/disk/posix_disk.h"
#include "server/disk_state_file.h"
#include "server/message_file.h"
#include "server/recovery/quarantine.h"
#include "tetherfs/result.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr FileSystemId kFileSystem{0xabc};
constexpr ServerId kServer{2};
constexpr const char* kLogName = "wal-000000000001";

proto::ClusterMap make_map(FileSystemId file_system) {
  proto::ClusterMap map;
  map.set_version(7);
  map.mutable_parameters()->set_file_system_id(to_underlying(file_system));
  return map;
}

class DataDirectoryTest : public testing::Test {
 protected:
  DataDirectoryTest() { format_data_directory(path_, kServer, make_map(kFileSystem)); }

  [[nodiscard]] DataDirectory open_directory() const {
    return {path_, backup_path_, kFileSystem, kServer};
  }

  // Writes the files that a server's start does, and returns the evidence that it found.
  std::string start_server() {
    DataDirectory& directory =
        running_directory_.emplace(path_, backup_path_, kFileSystem, kServer);
    proto::DiskState state;
    state.set_is_old(!directory.get_old_disk_evidence().empty());
    write_message_file(directory.get_disk(), kDiskStateFileName, state);
    fs::create_directory(directory.get_store_path());
    std::ofstream(directory.get_store_path() / "CURRENT").close();
    std::ofstream(path_ / kLogName) << "frame";
    directory.record_start(directory.get_disk());
    return directory.get_old_disk_evidence();
  }

  void append_frame(std::uint64_t end_position) {
    std::ofstream(path_ / kLogName, std::ios::app) << "later frame";
    running_directory_->record_log_position(end_position);
  }

  void replace_by_copy() {
    const fs::path copy_path = scratch_.get_path() / "copy";
    fs::copy(path_, copy_path, fs::copy_options::recursive);
    fs::remove_all(path_);
    fs::rename(copy_path, path_);
  }

  // Runs `command` in the parent of the data directory.
  void run_shell(const std::string& command) const {
    // NOLINTNEXTLINE(bugprone-command-processor)
    ASSERT_EQ(std::system(("cd " + scratch_.get_path().string() + " && " + command).c_str()), 0);
  }

  void write_chunk_file() const {
    fs::create_directories(path_ / "chunks" / "7");
    std::ofstream(path_ / "chunks" / "7" / "1-1") << "chunk";
  }

  void expect_refusal(const std::string& message) const {
    EXPECT_THAT([this] { (void)open_directory(); },
                testing::ThrowsMessage<SetupError>(testing::StartsWith(path_.string() + message)));
  }

  storage::ScratchDirectory scratch_;
  fs::path path_ = scratch_.get_path() / "data";
  fs::path backup_path_ = scratch_.get_path() / "server.backup";
  std::optional<DataDirectory> running_directory_;
};

TEST_F(DataDirectoryTest, NextStartReadsTheLastRunTime) {
  EXPECT_EQ(open_directory().read_last_run_time(), std::nullopt);
  const Timestamp time(std::chrono::seconds(1'800'000'000));
  open_directory().record_run_time(time);
  EXPECT_EQ(open_directory().read_last_run_time(), time);
  std::ofstream(path_ / "lock") << "not a number of nanoseconds";
  EXPECT_EQ(open_directory().read_last_run_time(), std::nullopt);
}

TEST_F(DataDirectoryTest, OpensRepeatedlyWithTheFormattedMap) {
  EXPECT_EQ(open_directory().get_cluster_map().version(), 7);
  EXPECT_EQ(open_directory().get_cluster_map().version(), 7);
}

TEST_F(DataDirectoryTest, IsNeverFormattedTwice) {
  EXPECT_THROW(format_data_directory(path_, kServer, make_map(FileSystemId{1})), SetupError);
  EXPECT_NO_THROW((void)open_directory());
}

TEST_F(DataDirectoryTest, InterruptedFormatIsEvidenceAndCanBeRepeated) {
  fs::rename(path_ / "identity", path_ / "identity.tmp");
  EXPECT_THAT(open_directory().get_old_disk_evidence(), HasSubstr("missing or empty"));
  format_data_directory(path_, kServer, make_map(kFileSystem));
  EXPECT_EQ(open_directory().get_old_disk_evidence(), "");
}

TEST_F(DataDirectoryTest, MissingMapIsRefusedWithoutABackupAndIsEvidenceWithOne) {
  fs::remove(path_ / kClusterMapFileName);
  expect_refusal("/cluster-map: the file is missing or corrupt, and so is its backup");
  write_server_backup(backup_path_, make_map(kFileSystem), /*has_started=*/false);
  EXPECT_EQ(start_server(), "the cluster map is missing or corrupt");
}

TEST_F(DataDirectoryTest, NewerFormatIsRefused) {
  proto::DataDirectoryIdentity identity;
  identity.set_format_version(kDataDirectoryFormatVersion + 1);
  write_message_file(*runtime::open_posix_disk(path_), kIdentityFileName, identity);
  expect_refusal("/identity: the data directory has format version 2");
}

TEST_F(DataDirectoryTest, ForeignMapIsRefused) {
  write_message_file(*runtime::open_posix_disk(path_), kClusterMapFileName,
                     make_map(FileSystemId{1}));
  expect_refusal("/cluster-map: the cluster map belongs to another file system");
}

TEST_F(DataDirectoryTest, CopyIsEvidenceOnlyAfterTheFirstStart) {
  replace_by_copy();
  EXPECT_EQ(start_server(), "");
  EXPECT_EQ(start_server(), "");
  replace_by_copy();
  EXPECT_THAT(start_server(), HasSubstr("copied or restored"));
  EXPECT_EQ(start_server(), "");
}

TEST_F(DataDirectoryTest, FreshFormatIsEvidenceIfTheServerHasStartedBefore) {
  write_server_backup(backup_path_, make_map(kFileSystem), /*has_started=*/true);
  EXPECT_THAT(start_server(), HasSubstr("before the server's first start"));
}

// Release 0.1.0 has no witness.
TEST_F(DataDirectoryTest, LogThatWasRestoredInPlaceIsEvidenceWithoutAWitness) {
  start_server();
  fs::remove(path_ / "witness");
  ASSERT_EQ(open_directory().get_old_disk_evidence(), "");
  fs::last_write_time(path_ / kLogName, fs::file_time_type::clock::now() - std::chrono::seconds(1));
  EXPECT_THAT(start_server(), HasSubstr("copied or restored"));
}

TEST_F(DataDirectoryTest, RestoreThatSkipsTheWitnessLeavesTheLastLogPosition) {
  start_server();
  run_shell("cp -a data copy");
  append_frame(512);
  run_shell("cp -a copy/wal-* data");
  EXPECT_EQ(open_directory().read_min_log_position(), 512);
  start_server();
  EXPECT_EQ(open_directory().read_min_log_position(), 0);
}

// Some tools write in place, and truncate only a file that is too long.
TEST_F(DataDirectoryTest, RestoreThatAvoidsTruncationIsEvidence) {
  for (const int commit_count : {1, 10'000}) {
    start_server();
    for (int index = 0; index < commit_count; ++index) running_directory_->record_log_position(1);
    run_shell("rm -rf copy && cp -a data copy");
    append_frame(512);
    running_directory_->refresh_witness();
    EXPECT_EQ(open_directory().get_old_disk_evidence(), "");
    run_shell(
        "dd if=copy/witness of=data/witness conv=notrunc status=none && "
        "{ cmp -s copy/witness data/witness || truncate -r copy/witness data/witness; }");
    EXPECT_THAT(start_server(), HasSubstr("copied or restored")) << commit_count;
  }
}

// After a power loss, the witness may be shorter than its copy.
TEST_F(DataDirectoryTest, RestoreThatExtendsTheWitnessIsEvidence) {
  start_server();
  run_shell("{ cat data/witness && tail -c 8 data/witness; } > copy");
  EXPECT_EQ(open_directory().get_old_disk_evidence(), "");
  run_shell("dd if=copy of=data/witness conv=notrunc status=none");
  EXPECT_THAT(start_server(), HasSubstr("copied or restored"));
}

TEST_F(DataDirectoryTest, UnusedMountPointCannotBeMarkedOld) {
  EXPECT_THROW(mark_data_directory_old(path_), SetupError);
  fs::remove_all(path_);
  fs::create_directory(path_);
  EXPECT_THROW(mark_data_directory_old(path_), SetupError);
}

TEST_F(DataDirectoryTest, NewerMapIsEvidenceOnlyInTheServersOwnBackup) {
  start_server();
  proto::ClusterMap newer_map = make_map(kFileSystem);
  newer_map.set_version(8);
  write_server_backup(backup_path_, newer_map, /*has_started=*/true, ServerId{3});
  EXPECT_EQ(start_server(), "");
  write_server_backup(backup_path_, newer_map, /*has_started=*/true, kServer);
  EXPECT_THAT(start_server(), HasSubstr("its backup has version 8"));
}

TEST_F(DataDirectoryTest, ChangedOwnersModesAndLinkCountsAreNoEvidence) {
  start_server();
  for (const char* command : {"chown -R $(id -u) data", "chmod -R u+rw data", "cp -al data links",
                              "chmod g+r data/wal-*", "touch -d yesterday data/*"}) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    run_shell(command);
    EXPECT_EQ(start_server(), "") << command;
  }
}

TEST_F(DataDirectoryTest, RestoreFromTheSameRunIsEvidenceEvenIfTheOwnerIsSetAfterwards) {
  start_server();
  for (const std::string command :
       {"cp -a copy/. data", "cp -r copy/. data", "rsync -a --delete copy/ data",
        "rsync -a --delete --inplace copy/ data", "tar -c -C copy . | tar -x -C data",
        "rsync -rc --delete copy/ data", "rsync -ac --delete --inplace copy/ data"}) {
    run_shell("rm -rf copy && touch -d '1 minute ago' data/witness && cp -a data copy");
    append_frame(512);
    run_shell(command + " && chown -R $(id -u) data");
    EXPECT_THAT(start_server(), HasSubstr("copied or restored")) << command;
  }
}

TEST_F(DataDirectoryTest, CorruptIdentityIsEvidenceAndKeepsTheLog) {
  start_server();
  std::fstream(path_ / "identity").seekp(-1, std::ios::end).put('\1');
  EXPECT_THAT(open_directory().get_old_disk_evidence(), HasSubstr("identity file is corrupt"));
  EXPECT_TRUE(fs::exists(path_ / kLogName));
}

TEST_F(DataDirectoryTest, DataDiskIsRefusedAndLeftUnchanged) {
  write_server_backup(backup_path_, make_map(kFileSystem), /*has_started=*/true);
  for (const std::string name : {"disk-identity", "owner-0000000000000abc-3"}) {
    fs::remove_all(path_);
    fs::create_directory(path_);
    std::ofstream(path_ / name).close();
    expect_refusal(": the directory is a data disk, because it has the file " + name);
    fs::remove(path_ / name);
    EXPECT_TRUE(fs::is_empty(path_));
  }
}

// An earlier release may have started on the disk, whose owner still uses it.
TEST_F(DataDirectoryTest, DataDiskIsRefusedEvenWithAnIdentity) {
  start_server();
  std::ofstream(path_ / "disk-identity").close();
  expect_refusal(": the directory is a data disk");
}

TEST_F(DataDirectoryTest, StampIdentifiesTheOwnerIfTheIdentityIsCorrupt) {
  for (const char* stamp_name : {"stamp-1", "stamp-2"}) {
    start_server();
    write_chunk_file();
    fs::copy_file(path_ / "identity", scratch_.get_path() / "identity");
    std::ofstream(path_ / "identity") << "corrupt identity";
    EXPECT_THAT([this] { DataDirectory(path_, backup_path_, kFileSystem, ServerId{3}); },
                testing::ThrowsMessage<SetupError>(HasSubstr(
                    stamp_name + std::string(": the data directory belongs to server 2"))));
    EXPECT_THAT([this] { DataDirectory(path_, backup_path_, FileSystemId{1}, kServer); },
                testing::ThrowsMessage<SetupError>(HasSubstr("belongs to another cluster")));
    EXPECT_THAT(open_directory().get_old_disk_evidence(), HasSubstr("identity file is corrupt"));
    fs::rename(scratch_.get_path() / "identity", path_ / "identity");
  }
}

TEST_F(DataDirectoryTest, ChunksOfAnUnknownOwnerAreRefusedUntilTheyAreMovedAway) {
  start_server();
  write_chunk_file();
  run_shell("echo corrupt | tee data/identity > data/stamp-1");
  expect_refusal(": the directory has chunk files but no intact identity or stamp");
  run_shell("rm data/identity data/stamp-1");
  expect_refusal(": the directory has chunk files but no intact identity or stamp");

  run_shell("mv data/chunks saved-chunks && mkdir -p data/chunks/7");
  EXPECT_THAT(start_server(), HasSubstr("missing or empty"));
  run_shell("cp -a saved-chunks/. data/chunks");
  EXPECT_EQ(start_server(), "");
}

TEST_F(DataDirectoryTest, LostDirectoryStartsOnlyWithABackup) {
  fs::remove_all(path_);
  expect_refusal(": the data directory is missing, and so is its backup");
  write_server_backup(backup_path_, make_map(kFileSystem), /*has_started=*/false);
  EXPECT_THAT(start_server(), HasSubstr("missing or empty"));
  EXPECT_EQ(open_directory().get_cluster_map().version(), 7);
}

TEST_F(DataDirectoryTest, SpareSegmentDoesNotCountAsALog) {
  start_server();
  fs::rename(path_ / kLogName, path_ / "wal-spare-000000000001");
  EXPECT_EQ(start_server(), "the write-ahead log is missing");
  EXPECT_TRUE(fs::exists(path_ / "damaged-1" / "store"));
}

TEST_F(DataDirectoryTest, RepeatedCorruptionDuringARecoveryKeepsTheFirstFiles) {
  start_server();
  std::ofstream(path_ / "store" / "first").close();
  for (int count = 0; count < 4; ++count) {
    request_quarantine(path_);
    EXPECT_THAT(start_server(), HasSubstr("corrupt"));
  }
  EXPECT_TRUE(fs::exists(path_ / "damaged-1" / "store" / "first"));
  EXPECT_TRUE(fs::exists(path_ / "damaged-2" / kLogName));
}

}  // namespace
}  // namespace tetherfs::server
