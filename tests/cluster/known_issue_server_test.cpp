// Expected failures of the servers: see known_issue.h.
#include <chrono>
#include <string>
#include <thread>

#include <gtest/gtest.h>

#include "cluster/cluster_access.h"
#include "cluster/key_commands.h"
#include "cluster/known_issue.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

TEST(KnownIssueServerTest, IsolatedServerAcceptsARevokedKey) {
  const TestCluster cluster;
  const std::filesystem::path key = issue_key(cluster, "guest.key");
  cluster.kill_server(1);
  require_key_command(cluster, {"revoke", get_key_id(key)});
  cluster.stop();

  const Process server(make_server_command(cluster, 1));
  const auto is_server_up = [](const std::filesystem::path& config) {
    return run_tetherfs({"status", "--json", "--config", config}).output.find("\"up\"") !=
           std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return is_server_up(cluster.get_client_config()); }));
  expect_known_issue(is_server_up(write_config_for_key(cluster, key)),
                     "a server that reaches no peer does not learn of a revocation");
}

TEST(KnownIssueServerTest, FrequentLeaderChangesPostponeOrphanCollection) {
  const TestCluster cluster(1, {"--orphan-grace-seconds=2"});
  const auto client = create_client(cluster);
  const ObjectId file = get_value(client->create_file(kRootId, "file")).attributes.id;
  get_value(client->unlink(kRootId, "file"));

  // One leader would free the orphan within 4 s.
  for (int term_count = 0; term_count < 5; ++term_count) {
    std::this_thread::sleep_for(1s);
    cluster.kill_server(1);
    cluster.start();
  }

  // On a loaded machine one term may last long enough.
  expect_known_race(client->get_attributes(file, Via::kDescriptor).has_value(),
                    "an orphan that nobody has open outlives 2.5 grace periods");
}

}  // namespace
}  // namespace tetherfs::cluster_test
