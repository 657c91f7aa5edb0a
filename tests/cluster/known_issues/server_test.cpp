// Expected failures of the servers: see known_issue.h.
#include <string>

#include <gtest/gtest.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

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

}  // namespace
}  // namespace tetherfs::cluster_test
