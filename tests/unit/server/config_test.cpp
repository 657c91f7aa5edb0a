#include "server/config.h"

#include <filesystem>
#include <fstream>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tetherfs/result.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

class ServerConfigTest : public testing::Test {
 protected:
  // Writes the required keys on lines 1 to 4, followed by `lines`.
  void write_config(const std::string& lines) const {
    write_server_config(path_, {.file_system = FileSystemId{0xfedcba9876543210},
                                .server = ServerId{3},
                                .listen_address = "127.0.0.1:7700",
                                .data_directory = "data"});
    std::ofstream(path_, std::ios::app) << lines;
  }

  void expect_refusal(const std::string& line, const std::string& message) const {
    write_config(line);
    EXPECT_THAT(
        [this] { (void)load_server_config(path_); },
        testing::ThrowsMessage<SetupError>(testing::StartsWith(path_.string() + ":5: " + message)));
  }

  storage::ScratchDirectory scratch_;
  std::filesystem::path path_ = scratch_.get_path() / "server.toml";
};

TEST_F(ServerConfigTest, RequiredKeysRoundTripWithDataBesideTheFile) {
  write_config("");
  const ServerConfig config = load_server_config(path_);
  EXPECT_EQ(config.file_system, FileSystemId{0xfedcba9876543210});
  EXPECT_EQ(config.server, ServerId{3});
  EXPECT_EQ(config.listen_address, "127.0.0.1:7700");
  EXPECT_EQ(config.data_directory, scratch_.get_path() / "data");
  EXPECT_GE(config.shard_count, 1);
}

TEST_F(ServerConfigTest, CacheBudgetCoversAllShardsAndTheBlockCache) {
  write_config("cores = 3\ncache_mebibytes = 400\nwal_mebibytes = 8");
  const ServerConfig config = load_server_config(path_);
  EXPECT_EQ(3 * config.options.store.cache_bytes + config.rocksdb.block_cache_bytes,
            400 * kMebibyte);
  EXPECT_EQ(config.options.log.budget_bytes, 8 * kMebibyte);
  EXPECT_EQ(config.options.log.segment_bytes, kMebibyte);
}

TEST_F(ServerConfigTest, ChangingTheShardCountKeepsOtherValues) {
  write_config("cores = 2\nlog_level = 'warning'");
  set_configured_shard_count(path_, 5);
  const ServerConfig config = load_server_config(path_);
  EXPECT_EQ(config.shard_count, 5);
  EXPECT_EQ(config.log_level, spdlog::level::warn);
}

TEST_F(ServerConfigTest, WrongValuesAreReportedWithLineAndKey) {
  expect_refusal("core = 2", "core: unknown key");
  expect_refusal("cores = '2'", "cores: expected type integer");
  expect_refusal("cache_mebibytes = 0", "cache_mebibytes: expected a value from 1");
  expect_refusal("log_level = 'loud'", "log_level: expected debug, info, warning or error");
}

}  // namespace
}  // namespace tetherfs::server
