// The servers of the control group return to a backup, and a fourth server keeps its data.
#include <algorithm>
#include <cstdint>
#include <functional>
#include <ranges>
#include <string>
#include <tuple>
#include <vector>

#include <gmock/gmock.h>

#include "base/units.h"
#include "cli/admin_connection.h"
#include "cluster/recovery/restore_fixture.h"
#include "cluster/server/membership_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "rpc/routing/router.h"

namespace tetherfs::cluster_test {
namespace {

constexpr std::uint32_t kPartitionCount = 12;

class PartialRestoreTest : public testing::Test {
 protected:
  PartialRestoreTest() {
    cluster_.wait_until_settled();
    const auto client = create_client(cluster_);
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
      directories_.push_back(create_top_directory(*client, std::to_string(partition), partition));
  }

  void back_up_cluster() {
    for (const nlohmann::json status = get_status(cluster_);
         const auto& group : status.at("groups")) {
      if (group.at("kind") == "control")
        restored_servers_ = group.at("servers").get<std::vector<int>>();
    }
    cluster_.wait_for_resolutions();
    cluster_.stop();
    cluster_.back_up_data(restored_servers_);
    cluster_.start();
    cluster_.wait_until_settled();
  }

  void restore_backup() {
    cluster_.wait_until_settled();
    cluster_.stop();
    cluster_.restore_data(restored_servers_);
    ASSERT_NO_FATAL_FAILURE(cluster_.start_servers({1, 2, 3, 4}));
    cluster_.expect_success({"force-recovery", "--accept-data-loss", "--timeout-seconds=60"});
    cluster_.wait_until_settled();
  }

  [[nodiscard]] std::uint64_t count_chunks() const {
    std::uint64_t chunk_count = 0;
    for (const nlohmann::json status = get_status(cluster_);
         const auto& group : status.at("groups"))
      chunk_count += group.value("chunk_count", 0);
    return chunk_count;
  }

  RestorableCluster cluster_{4,
                             {"--partitions", std::to_string(kPartitionCount),
                              "--orphan-grace-seconds=1", "--cores", "1"}};
  std::vector<int> restored_servers_;
  std::vector<ObjectId> directories_;
};

TEST_F(PartialRestoreTest, IntactPartitionKeepsARetentionThatTheControlGroupHasLost) {
  cluster_.expect_subcommand_success({"project", "create", "/", "all", "--trash-days=0", "--wait"});
  back_up_cluster();
  cluster_.expect_subcommand_success({"project", "set", "all", "--trash-days=30"});
  ASSERT_NO_FATAL_FAILURE(restore_backup());
  // It returns once every partition follows the recovered table.
  cluster_.expect_subcommand_success({"project", "create", "/0", "other"});

  const auto client = create_client(cluster_);
  for (const ObjectId directory : directories_ | std::views::drop(1)) {
    get_value(client->create_file(directory, "file"));
    get_value(client->unlink(directory, "file"));
  }
  EXPECT_FALSE(get_value(client->list_trash({"/"})).entries.empty());
  cluster_.expect_subcommand_success({"project", "set", "all", "--trash-days=0"});
  EXPECT_TRUE(wait_until([&] { return get_value(client->list_trash({"/"})).entries.empty(); }));
}

TEST_F(PartialRestoreTest, RepeatedSealRestoresALostSeal) {
  std::vector<ObjectId> children;
  for (const auto client = create_client(cluster_); const ObjectId top : directories_) {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition) {
      const DirectoryOptions options{.partition = partition};
      children.push_back(
          get_value(client->create_directory(top, std::to_string(partition), options)).id);
    }
  }
  const auto seal_trees = [&] {
    for (std::uint32_t partition = 0; partition < kPartitionCount; ++partition)
      cluster_.expect_subcommand_success({"fs", "seal", "/" + std::to_string(partition)});
  };
  const auto is_sealed = [client = create_client(cluster_)](ObjectId id) {
    return get_value(client->get_attributes(id)).is_sealed;
  };
  back_up_cluster();
  seal_trees();
  ASSERT_NO_FATAL_FAILURE(restore_backup());
  ASSERT_TRUE(std::ranges::any_of(directories_, std::cref(is_sealed)));
  ASSERT_FALSE(std::ranges::all_of(children, std::cref(is_sealed)));
  seal_trees();
  EXPECT_TRUE(std::ranges::all_of(children, std::cref(is_sealed)));
}

TEST_F(PartialRestoreTest, RecoveredControlGroupKeepsALaterTrashPurgePercent) {
  cluster_.expect_success({"configure", "--trash-purge-percent=50"});
  back_up_cluster();
  cluster_.expect_success({"configure", "--trash-purge-percent=100"});
  ASSERT_NO_FATAL_FAILURE(restore_backup());

  proto::Request request;
  request.mutable_get_usage()->set_omits_counters(true);
  request.set_group(to_underlying(kControlGroup));
  cli::AdminConnection connection(client::load_client_config(cluster_.get_admin_config()));
  rpc::Router router(connection.loop, connection.pool,
                     std::make_shared<const proto::ClusterMap>(read_stored_map(cluster_, 1)));
  const proto::Response response = get_value(connection.run_task(
      router.call(request, connection.loop.get_monotonic_time() + kDefaultTimeout)));
  EXPECT_EQ(response.usage().table().trash_eviction_percent(), 100);
}

TEST_F(PartialRestoreTest, ChunksOfLostFilesAreFreedOnceTheRecoveryIsFinal) {
  constexpr std::uint32_t kFilesPerDirectory = 4;
  back_up_cluster();
  auto client = create_client(cluster_);
  for (const ObjectId directory : directories_) {
    for (std::uint32_t index = 0; index < kFilesPerDirectory; ++index) {
      const auto file = get_value(client->create_file(directory, std::to_string(index)));
      get_value(client->write(file.attributes.id, 0, std::string(64 * kKibibyte, 'x')));
    }
  }
  ASSERT_TRUE(wait_until([&] {
    std::uint64_t confirmed_count = 0;
    for (const nlohmann::json status = get_status(cluster_);
         const auto& server : status.at("servers"))
      confirmed_count += server.at("counters").value("chunks_confirmed", 0);
    return confirmed_count >= count_chunks();
  }));
  ASSERT_NO_FATAL_FAILURE(restore_backup());

  client = create_client(cluster_);
  for (const ObjectId directory : directories_) {
    for (std::uint32_t index = 0; index < kFilesPerDirectory; ++index)
      std::ignore = client->unlink(directory, std::to_string(index));
  }
  cluster_.expect_success({"configure", "--fragment-collection=on"});
  EXPECT_TRUE(wait_until([&] { return count_chunks() == 0; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
