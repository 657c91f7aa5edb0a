// Expected failures of the listener: see known_issue.h.
#include <sys/resource.h>

#include <chrono>
#include <deque>

#include <gtest/gtest.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"
#include "runtime/net/tcp_listener.h"

namespace tetherfs::cluster_test {
namespace {

TEST(KnownIssueHandshakeTest, FloodFromTheSameAddressEvictsAPendingConnection) {
  constexpr rlim_t kDescriptorLimit = 1024;
  const TestCluster cluster(1);
  const rlimit limit{kDescriptorLimit, kDescriptorLimit};
  ASSERT_EQ(prlimit(cluster.get_pid(1), RLIMIT_NOFILE, &limit, nullptr), 0);
  const auto options = runtime::ListenerOptions().clamp_to_descriptor_limit(kDescriptorLimit);

  expect_known_issue_in_any_round(
      "a flood closes a connection before its timeout", [&](const std::string& /*name*/) {
        const auto start_time = std::chrono::steady_clock::now();
        RawConnection client(cluster);
        std::deque<RawConnection> connections;
        while (connections.size() < 2 * options.max_pending_connections)
          connections.emplace_back(cluster);
        client.wait_for_close();
        return std::chrono::steady_clock::now() - start_time < options.authentication_timeout / 2;
      });
  get_value(create_client(cluster)->create_file(kRootId, "file"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
