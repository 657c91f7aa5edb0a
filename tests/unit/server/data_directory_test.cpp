#include "server/data_directory.h"

#include <filesystem>
#include <fstream>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/posix_disk.h"
#include "server/message_file.h"
#include "tetherfs/result.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

namespace fs = std::filesystem;

constexpr FileSystemId kFileSystem{0xabc};
constexpr ServerId kServer{2};

proto::ClusterMap make_map(FileSystemId file_system) {
  proto::ClusterMap map;
  map.set_version(7);
  map.mutable_parameters()->set_file_system_id(to_underlying(file_system));
  return map;
}

class DataDirectoryTest : public testing::Test {
 protected:
  DataDirectoryTest() { format_data_directory(path_, kServer, make_map(kFileSystem)); }

  [[nodiscard]] DataDirectory open_directory() const { return {path_, kFileSystem, kServer}; }

  void expect_refusal(const std::string& message) const {
    EXPECT_THAT([this] { (void)open_directory(); },
                testing::ThrowsMessage<SetupError>(testing::StartsWith(path_.string() + message)));
  }

  storage::ScratchDirectory scratch_;
  fs::path path_ = scratch_.get_path() / "data";
};

TEST_F(DataDirectoryTest, OpensRepeatedlyWithTheFormattedMap) {
  EXPECT_EQ(open_directory().get_cluster_map().version(), 7);
  EXPECT_EQ(open_directory().get_cluster_map().version(), 7);
}

TEST_F(DataDirectoryTest, IsNeverFormattedTwice) {
  EXPECT_THROW(format_data_directory(path_, kServer, make_map(FileSystemId{1})), SetupError);
  EXPECT_NO_THROW((void)open_directory());
}

TEST_F(DataDirectoryTest, InterruptedFormatIsRefusedAndCanBeRepeated) {
  fs::rename(path_ / "identity", path_ / "identity.tmp");
  expect_refusal(": the data directory is missing, empty or not formatted");
  format_data_directory(path_, kServer, make_map(kFileSystem));
  EXPECT_NO_THROW((void)open_directory());
}

TEST_F(DataDirectoryTest, NewerFormatIsRefused) {
  proto::DataDirectoryIdentity identity;
  identity.set_format_version(kDataDirectoryFormatVersion + 1);
  write_message_file(*runtime::open_posix_disk(path_), kIdentityFileName, identity);
  expect_refusal("/identity: the data directory has format version 2");
}

TEST_F(DataDirectoryTest, DamagedOrTruncatedIdentityIsRefused) {
  std::fstream(path_ / "identity").seekp(-1, std::ios::end).put('\1');
  expect_refusal("/identity: the file is damaged");
  fs::resize_file(path_ / "identity", 0);
  expect_refusal("/identity: the file is damaged");
}

TEST_F(DataDirectoryTest, ForeignOrMissingMapIsRefused) {
  write_message_file(*runtime::open_posix_disk(path_), kClusterMapFileName,
                     make_map(FileSystemId{1}));
  expect_refusal("/cluster-map: the cluster map belongs to another file system");
  fs::remove(path_ / kClusterMapFileName);
  expect_refusal("/cluster-map: the file is missing");
}

TEST_F(DataDirectoryTest, SpareSegmentDoesNotCountAsALog) {
  open_directory().record_storage_created();
  std::ofstream(path_ / "wal-spare-000000000001").close();
  expect_refusal(": the write-ahead log is missing");
}

}  // namespace
}  // namespace tetherfs::server
