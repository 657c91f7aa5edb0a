#include "server/data_directory.h"

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/posix_disk.h"
#include "server/disk_state_file.h"
#include "server/message_file.h"
#include "server/quarantine.h"
#include "server/restore_detection.h"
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
    DataDirectory directory = open_directory();
    proto::DiskState state;
    state.set_is_old(!directory.get_old_disk_evidence().empty());
    write_message_file(directory.get_disk(), kDiskStateFileName, state);
    fs::create_directory(directory.get_store_path());
    std::ofstream(directory.get_store_path() / "CURRENT").close();
    std::ofstream(path_ / kLogName) << "frame";
    directory.record_start(directory.get_disk());
    return directory.get_old_disk_evidence();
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

  void expect_refusal(const std::string& message) const {
    EXPECT_THAT([this] { (void)open_directory(); },
                testing::ThrowsMessage<SetupError>(testing::StartsWith(path_.string() + message)));
  }

  storage::ScratchDirectory scratch_;
  fs::path path_ = scratch_.get_path() / "data";
  fs::path backup_path_ = scratch_.get_path() / "server.backup";
};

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
  expect_refusal("/cluster-map: the file is missing or damaged, and so is its backup");
  write_server_backup(backup_path_, make_map(kFileSystem), /*has_started=*/false);
  EXPECT_EQ(start_server(), "the cluster map is missing or damaged");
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

TEST_F(DataDirectoryTest, LogThatWasRestoredInPlaceIsEvidence) {
  start_server();
  fs::last_write_time(path_ / kLogName, fs::file_time_type::clock::now() - std::chrono::seconds(1));
  EXPECT_THAT(start_server(), HasSubstr("copied or restored"));
}

TEST_F(DataDirectoryTest, ChangedOwnersModesAndLinkCountsAreNoEvidence) {
  start_server();
  for (const char* command :
       {"chown -R $(id -u) data", "chmod -R u+rw data", "cp -al data links"}) {
    std::this_thread::sleep_for(std::chrono::milliseconds(300));
    run_shell(command);
    EXPECT_EQ(start_server(), "") << command;
  }
}

TEST_F(DataDirectoryTest, RestoreFromTheSameRunIsEvidenceEvenIfTheOwnerIsSetAfterwards) {
  start_server();
  for (const std::string command :
       {"cp -a copy/. data", "cp -r copy/. data", "rsync -a --delete copy/ data",
        "rsync -a --delete --inplace copy/ data", "tar -c -C copy . | tar -x -C data"}) {
    run_shell("rm -rf copy && touch -d '1 minute ago' data/witness && cp -a data copy");
    std::ofstream(path_ / kLogName, std::ios::app) << "later frame";
    touch_restore_witness(path_);
    run_shell(command + " && chown -R $(id -u) data");
    EXPECT_THAT(start_server(), HasSubstr("copied or restored")) << command;
  }
}

TEST_F(DataDirectoryTest, DamagedIdentityIsEvidenceAndKeepsTheLog) {
  start_server();
  std::fstream(path_ / "identity").seekp(-1, std::ios::end).put('\1');
  EXPECT_THAT(open_directory().get_old_disk_evidence(), HasSubstr("identity file is damaged"));
  EXPECT_TRUE(fs::exists(path_ / kLogName));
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

TEST_F(DataDirectoryTest, RepeatedDamageDuringARecoveryKeepsTheFirstFiles) {
  start_server();
  std::ofstream(path_ / "store" / "first").close();
  for (int count = 0; count < 4; ++count) {
    request_quarantine(path_);
    EXPECT_THAT(start_server(), HasSubstr("damaged"));
  }
  EXPECT_TRUE(fs::exists(path_ / "damaged-1" / "store" / "first"));
  EXPECT_TRUE(fs::exists(path_ / "damaged-2" / kLogName));
}

}  // namespace
}  // namespace tetherfs::server
