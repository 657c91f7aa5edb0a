// A server whose memory is restored continues its boot at a log position that its peers saw it
// pass.
#include <gmock/gmock.h>

#include "cluster/recovery/restore_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/raw_connection.h"

namespace tetherfs::cluster_test {
namespace {

// Sends `version` to server 1 as that of server 2. Returns the one that server 1 has recorded.
proto::DiskVersion exchange_version(const TestCluster& cluster, const proto::DiskVersion& version) {
  RawConnection connection(cluster, load_key(cluster, get_server_key_path(cluster, 2)));
  EXPECT_EQ(connection.send_hello(rpc::Endpoint{ServerId{2}}), "");
  proto::Request request;
  request.mutable_exchange_state()->mutable_server()->set_id(2);
  *request.mutable_exchange_state()->mutable_sender_version() = version;
  return connection.send_request(request).value().server_state().receiver_version();
}

// The paused process is the snapshot, and the test sends the last message of the lost history.
TEST(RestoredMemoryTest, PeerThatSawALaterLogPositionMakesTheServerRecover) {
  const RestorableCluster cluster;
  const ObjectId file =
      get_value(create_client(cluster)->create_file(kRootId, "file")).attributes.id;
  proto::DiskVersion version;
  ASSERT_TRUE(wait_until([&] {
    version = exchange_version(cluster, {});
    return version.boot_id() != 0;
  }));
  const auto has_logged = [&](const char* text) {
    return cluster.read_log(2).find(text) != std::string::npos;
  };
  cluster.pause_server(2);
  EXPECT_FALSE(has_logged("may lack acknowledged data"));
  version.set_log_position(version.log_position() + (1 << 30));
  EXPECT_EQ(exchange_version(cluster, version).log_position(), version.log_position());
  cluster.resume_server(2);

  ASSERT_TRUE(wait_until([&] { return has_logged("may lack acknowledged data: server 1"); }));
  ASSERT_TRUE(wait_until([&] { return has_logged("recovered: every replica has caught up"); }));
  cluster.wait_until_replicated();
  cluster.kill_server(1);
  EXPECT_EQ(get_value(create_client(cluster, 2)->lookup(kRootId, "file")).id, file);
}

}  // namespace
}  // namespace tetherfs::cluster_test
