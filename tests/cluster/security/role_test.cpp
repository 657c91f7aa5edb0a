// What the holder of each kind of key, or of none, can do on a real server.
#include <sys/resource.h>

#include <filesystem>
#include <list>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/security/key_commands.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/concurrent_load.h"
#include "cluster/support/raw_connection.h"
#include "rpc/authorization.h"
#include "runtime/net/tcp_format.h"
#include "runtime/net/tcp_listener.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(RoleTest, ClientAndAdminKeysCannotVoteOrReplicate) {
  const TestCluster cluster(1);
  for (const char* name : {"client.key", "admin.key"}) {
    const auto key = load_key(cluster, cluster.get_directory() / name);
    EXPECT_THAT(RawConnection(cluster, key).send_hello(rpc::Endpoint{ServerId{2}}),
                HasSubstr("states server id 2, but has a"));

    RawConnection connection(cluster, key);
    ASSERT_EQ(connection.send_hello(), "");
    proto::Request request;
    request.mutable_store_chunk();
    EXPECT_EQ(connection.send_request(request).value().error(),
              to_underlying(Error::kNotPermitted));
    // Votes and log entries travel only in peer batches. A server may send an empty one.
    proto::Envelope envelope;
    envelope.set_peer_batch("");
    connection.send_bytes(make_frame(envelope.SerializeAsString()));
    EXPECT_FALSE(connection.send_request(request));
  }
}

TEST(RoleTest, ServerKeyCannotStateAnotherServerId) {
  const TestCluster cluster(1);
  const auto key =
      load_key(cluster, issue_key(cluster, "2.key", {"--role", "server", "--server", "2"}));
  EXPECT_EQ(RawConnection(cluster, key).send_hello(rpc::Endpoint{ServerId{2}}), "");
  EXPECT_THAT(RawConnection(cluster, key).send_hello(rpc::Endpoint{ServerId{3}}),
              HasSubstr("states server id 3, but has the key of server 2"));
}

TEST(RoleTest, ClientKeyCannotAdminister) {
  const TestCluster cluster(1);
  const std::string admin_key_id = get_key_id(cluster.get_directory() / "admin.key");
  EXPECT_THAT(
      run_tetherfs({"key", "revoke", admin_key_id, "--config", cluster.get_client_config()}),
      has_failure(1, "needs an admin key"));
  EXPECT_THAT(run_tetherfs({"key", "rotate-authority", "--config", cluster.get_client_config()}),
              has_failure(1, "needs an admin key"));
  RawConnection connection(cluster, load_client_key(cluster));
  ASSERT_EQ(connection.send_hello(), "");
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_change_membership();
  EXPECT_EQ(connection.send_request(request).value().error(), to_underlying(Error::kNotPermitted));
  EXPECT_THAT(run_tetherfs({"drain", "1", "--config", cluster.get_client_config()}),
              has_failure(1, "admin key"));
  EXPECT_THAT(run_key_command(cluster, {"list"}).output, testing::Not(HasSubstr("revoked")));
}

TEST(RoleTest, ClientRefusesAListenerWithAClientKey) {
  const TestCluster cluster(1);
  cluster.stop();
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network(loop, load_client_key(cluster));
  const runtime::TcpListener listener(loop, get_address(cluster, 1), {&network});
  loop.start("listener");
  EXPECT_THAT(run_tetherfs({"handle", "get", "/", "--config", cluster.get_client_config()}),
              has_failure(1, "the peer has a client key"));
  loop.stop();
  loop.join();
}

// The parameter is the server that receives the requests. One of the three leads the root.
class RootSquashTest : public testing::TestWithParam<int> {};

TEST_P(RootSquashTest, RootHasTheRightsOfNobody) {
  const TestCluster cluster;
  const fs::path config =
      write_config_for_key(cluster, issue_key(cluster, "squashed.key", {"--root-squash"}));
  const auto root = create_client(cluster);
  const ObjectId shared = get_value(root->create_directory(kRootId, "shared", {.mode = 0777})).id;
  const ObjectId secret =
      get_value(root->create_file(shared, "secret", {.mode = 0660})).attributes.id;
  const ClientOptions options{.pinned_server = GetParam()};

  for (const Credentials& credentials :
       {Credentials{}, Credentials{.uid = 7, .gid = 0},
        Credentials{.uid = 7, .gid = 7, .supplementary_groups = {0}}}) {
    BlockingClient client(config, {.credentials = credentials, .timeout = kDefaultTimeout},
                          options);
    for (const Via via : {Via::kHandle, Via::kDescriptor}) {
      EXPECT_TRUE(client.read(secret, 0, 1, via).has_error(Error::kAccessDenied));
      EXPECT_TRUE(client.write(secret, 0, "text", via).has_error(Error::kAccessDenied));
      EXPECT_TRUE(
          client.set_attributes(secret, {.mode = 0666}, via).has_error(Error::kNotPermitted));
    }
  }
  BlockingClient client(config, {.timeout = kDefaultTimeout}, options);
  const Attributes created = get_value(client.create_file(shared, "own")).attributes;
  EXPECT_EQ(created.uid, rpc::kNobodyId);
  EXPECT_EQ(created.gid, rpc::kNobodyId);
  get_value(client.write(created.id, 0, "text", Via::kDescriptor));
  EXPECT_THAT(run_tetherfs({"fsck", "--config", config}), has_failure(1, "does not squash root"));
  EXPECT_THAT(run_tetherfs({"force-recovery", "--accept-data-loss", "--config", config}),
              has_failure(1, "needs an admin key"));
}

INSTANTIATE_TEST_SUITE_P(EachServer, RootSquashTest, testing::Values(1, 2, 3));

std::size_t count_descriptors(pid_t pid) {
  return std::ranges::distance(fs::directory_iterator(fmt::format("/proc/{}/fd", pid)));
}

TEST(UnauthenticatedConnectionTest, AreBoundedInNumberAndTimeAndLockNobodyOut) {
  constexpr runtime::ListenerOptions kLimits;
  constexpr std::size_t kExcessCount = 200;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);

  const TestCluster cluster(1);
  const std::size_t initial_count = count_descriptors(cluster.get_pid(1));
  const auto key = load_client_key(cluster);
  runtime::TlsSession session(key, runtime::TlsSession::Side::kOpener);
  session.append_output(get_bytes(runtime::Preamble{}));
  session.advance_handshake();

  // Each connection stops after the first message of the handshake, or before the preamble.
  std::list<RawConnection> connections;
  for (std::size_t index = 0; index < kLimits.max_handshakes + kExcessCount; ++index) {
    connections.emplace_back(cluster).send_bytes(session.get_output());
  }
  for (std::size_t index = 0; index < kLimits.max_pending_connections + kExcessCount; ++index) {
    connections.emplace_back(cluster);
  }
  get_value(create_client(cluster)->get_attributes(kRootId));
  EXPECT_LT(count_descriptors(cluster.get_pid(1)),
            initial_count + connections.size() - kExcessCount);
  for (RawConnection& connection : connections) connection.wait_for_close();
}

}  // namespace
}  // namespace tetherfs::cluster_test
