// A client with static storage duration is destroyed after later exit handlers have run.
#include <cstdlib>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

std::optional<BlockingClient> static_client;
std::optional<BlockingFile> static_file;

[[noreturn]] void write_and_exit(const TestCluster& cluster, const std::string& content) {
  BlockingClient& client = static_client.emplace(cluster.get_client_config());
  static_file.emplace(client.open_file(get_value(client.create_file(kRootId, "file")).attributes));
  std::exit(static_file->write(0, content) ? EXIT_SUCCESS : EXIT_FAILURE);
}

TEST(StaticClientTest, FileIsStoredOnANewConnectionDuringExit) {
  const TestCluster cluster;
  const std::string content(100'000, 'x');
  EXPECT_EXIT(write_and_exit(cluster, content), testing::ExitedWithCode(EXIT_SUCCESS), "");
  EXPECT_TRUE(get_value(create_client(cluster)->read_file(kRootId, "file")).data == content);
}

}  // namespace
}  // namespace tetherfs::cluster_test
