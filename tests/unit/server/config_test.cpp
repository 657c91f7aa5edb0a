#include "server/config.h"

#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "runtime/threads/processor_load.h"
#include "server/memory_budget.h"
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

  // `path` is relative to `scratch_`.
  void write_file(const std::filesystem::path& path, const char* content) const {
    std::filesystem::create_directories(scratch_.get_path() / path.parent_path());
    std::ofstream(scratch_.get_path() / path) << content;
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

TEST_F(ServerConfigTest, MemoryBudgetCoversEveryCacheAndBuffer) {
  write_config("cores = 3\ncache_mebibytes = 400\nwal_mebibytes = 8");
  const ServerConfig config = load_server_config(path_);
  const ServerOptions& options = config.options;
  const std::size_t shard_bytes =
      options.store.cache_bytes + options.metadata.entry_history.max_bytes +
      64 * options.metadata.max_grant_count + 16 * options.replication.cached_entry_bytes;
  const std::size_t total_bytes = 3 * shard_bytes + config.rocksdb.block_cache_bytes +
                                  storage::kMaxMemtableCount * config.rocksdb.memtable_bytes +
                                  2 * options.store.flush_bytes;
  EXPECT_LE(total_bytes, 350 * kMebibyte);
  EXPECT_GE(total_bytes, 349 * kMebibyte);
  EXPECT_EQ(config.options.log.budget_bytes, 8 * kMebibyte);
  EXPECT_EQ(config.options.log.segment_bytes, kMebibyte);
}

TEST_F(ServerConfigTest, MemoryLimitIsTheLowestOfTheControlGroups) {
  const std::filesystem::path root = scratch_.get_path();
  EXPECT_GT(get_memory_limit(root), 100 * kMebibyte);
  write_file("proc/self/cgroup", "4:memory:/old\n0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/memory.max", "max\n");
  write_file("sys/fs/cgroup/slice/memory.max", "5000\n");
  EXPECT_EQ(get_memory_limit(root), 5000);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(get_memory_limit(root), 4000);
}

TEST_F(ServerConfigTest, ProcessorCountFollowsTheLowestQuotaOfTheControlGroups) {
  const std::filesystem::path root = scratch_.get_path();
  const std::uint32_t affinity_count = runtime::count_usable_processors(root);
  write_file("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/old\n0::/slice/service\n");
  write_file("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  write_file("sys/fs/cgroup/cpu/old/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu/old/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(runtime::count_usable_processors(root), affinity_count);
  write_file("sys/fs/cgroup/slice/cpu.max", "150000 100000\n");
  EXPECT_EQ(runtime::count_usable_processors(root), std::min(affinity_count, 2U));
  write_file("sys/fs/cgroup/cpu/old/cpu.cfs_quota_us", "10000\n");
  EXPECT_EQ(runtime::count_usable_processors(root), 1);
}

TEST_F(ServerConfigTest, DefaultShardCountFollowsTheAffinityMask) {
  write_config("");
  const std::jthread pinned_thread([this] {
    cpu_set_t mask{};
    CPU_SET(sched_getcpu(), &mask);
    ASSERT_EQ(sched_setaffinity(0, sizeof mask, &mask), 0);
    EXPECT_EQ(load_server_config(path_).shard_count, 1);
  });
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
