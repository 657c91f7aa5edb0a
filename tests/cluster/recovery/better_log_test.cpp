// A recovery from an old log deletes nothing that a repeated one with a better log needs.
#include <filesystem>
#include <string>
#include <vector>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/storage/data_disk_fixture.h"
#include "cluster/storage/loop_disk.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kFileBytes = 64 * kKibibyte;
constexpr int kFileCount = 12;

// Each of the two servers has one partition and half of the chunk groups, whose files are on a data
// disk that no restore changes.
class BetterLogTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const int server : {1, 2}) {
      fs::create_directory(get_disk_path(server));
      ASSERT_THAT(
          run_disk_add(cluster_, server, {"--allow-shared-file-system", get_disk_path(server)}),
          has_exit_status(0));
    }
    cluster_.wait_until_settled();
  }

  [[nodiscard]] fs::path get_disk_path(int server) const {
    return cluster_.get_scratch_directory() / ("disk-" + std::to_string(server));
  }

  [[nodiscard]] std::size_t count_files() const {
    return count_chunk_files(get_disk_path(1)) + count_chunk_files(get_disk_path(2));
  }

  [[nodiscard]] std::uint64_t sum_counter(const char* name) const {
    std::uint64_t sum = 0;
    for (const nlohmann::json status = get_status(cluster_);
         const auto& server : status.at("servers"))
      sum += server.at("counters").value(name, 0);
    return sum;
  }

  void write_files(ObjectId directory) {
    const auto client = create_client(cluster_);
    for (int index = 0; index < kFileCount; ++index) {
      const auto file = get_value(client->create_file(directory, std::to_string(files_.size())));
      get_value(client->write(files_.emplace_back(file.attributes.id), 0, content_));
    }
  }

  void recover_from_backup() {
    cluster_.restore_data({server_});
    cluster_.start_servers({1, 2});
    cluster_.expect_success({"force-recovery", "--accept-data-loss"});
  }

  // Loses the files with a recovery of server_, and returns once the collectors have run. Leaves
  // the better log in the backup.
  void lose_files() {
    cluster_.back_up_running_server(server_);
    const fs::path better_path = cluster_.get_scratch_directory() / "better";
    write_files(directory_);
    cluster_.stop();
    ASSERT_THAT(run_command({"cp", "-a", cluster_.get_data_path(server_), better_path}),
                has_exit_status(0));
    recover_from_backup();
    fs::remove_all(cluster_.get_copy_path(server_));
    fs::rename(better_path, cluster_.get_copy_path(server_));

    const std::uint64_t confirmed_count = sum_counter("chunks_confirmed");
    write_files(kRootId);
    ASSERT_TRUE(wait_until(
        [&] { return sum_counter("chunks_confirmed") >= confirmed_count + kFileCount; }));
    const auto client = create_client(cluster_);
    for (; files_.size() > kFileCount; files_.pop_back())
      get_value(client->unlink(kRootId, std::to_string(files_.size() - 1)));
  }

  RestorableCluster cluster_{2, {"--partitions=2", "--replicas=1", "--orphan-grace-seconds=2"}};
  int server_ = find_leader(cluster_, 1);
  ObjectId directory_ = create_top_directory(*create_client(cluster_), "lost", 1);
  std::string content_ = std::string(kFileBytes, 'x');
  std::vector<ObjectId> files_;
};

TEST_F(BetterLogTest, RepeatedRecoveryFindsEveryChunk) {
  ASSERT_NO_FATAL_FAILURE(lose_files());
  cluster_.stop();
  recover_from_backup();
  const auto client = create_client(cluster_);
  for (const ObjectId file : files_)
    EXPECT_EQ(describe_result(client->read(file, 0, kFileBytes)), "success");
}

TEST_F(BetterLogTest, RetainedChunksAreDeletedOnceTheRecoveryIsFinal) {
  ASSERT_NO_FATAL_FAILURE(lose_files());
  EXPECT_GE(count_files(), kFileCount);
  cluster_.expect_success({"configure", "--fragment-collection=on"});
  EXPECT_TRUE(wait_until([&] { return count_files() == 0; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
