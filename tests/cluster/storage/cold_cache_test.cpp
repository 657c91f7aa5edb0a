#include <cstdint>
#include <string>
#include <vector>

#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

std::uint64_t sum_counter(const TestCluster& cluster, const std::string& name) {
  const nlohmann::json status = get_status(cluster);
  std::uint64_t sum = 0;
  for (const auto& server : status["servers"])
    sum += server["counters"].at(name).get<std::uint64_t>();
  return sum;
}

TEST(ColdCacheTest, RequestsAndFollowersReadUncachedRowsOffTheEventLoop) {
  constexpr std::size_t kFileCount = 200;
  const TestCluster cluster(3, {"--partitions", "1", "--cores", "1"});
  cluster.stop();
  for (const int server : {1, 2, 3}) set_config_value(cluster, server, "cache_mebibytes", "1");
  cluster.start();

  // Together the files are eight times the size of the cache.
  const auto client = create_client(cluster);
  const std::string content(kMaxInlineBytes, 'x');
  std::vector<ObjectId> directories;
  std::vector<Handle> handles;
  for (std::size_t index = 0; index < kFileCount; ++index) {
    directories.push_back(get_value(client->create_directory(kRootId, std::to_string(index))).id);
    const CreateResult file =
        get_value(client->create_file(directories.back(), "file", {.content = content}));
    handles.push_back(client->get_handle(file.attributes.id));
  }

  const std::uint64_t blocking_count = sum_counter(cluster, "store_blocking_loads");
  const std::uint64_t background_count = sum_counter(cluster, "store_background_loads");
  const auto reader = create_client(cluster);
  for (const auto& attributes : reader->open_handles(handles)) {
    EXPECT_EQ(get_value(attributes).size, content.size());
  }
  for (const ObjectId directory : directories) {
    EXPECT_TRUE(get_value(reader->read_file(directory, "file")).data == content);
  }
  for (const ObjectId directory : directories)
    get_value(reader->rename(directory, "file", directory, "new"));
  EXPECT_GT(sum_counter(cluster, "store_background_loads") - background_count, 3 * kFileCount);
  EXPECT_LT(sum_counter(cluster, "store_blocking_loads") - blocking_count, kFileCount / 4);
}

}  // namespace
}  // namespace tetherfs::cluster_test
