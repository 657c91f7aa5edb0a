#include "cluster/cluster_proxy.h"

#include <string>
#include <utility>
#include <vector>

#include "cluster/cluster_access.h"
#include "rpc/envelope.h"

namespace tetherfs::cluster_test {
namespace {

constexpr ShardIndex kMaxShardCount = 8;

}  // namespace

// One inbound connection and its counterpart to the real server.
class ClusterProxy::Relay {
 public:
  Relay(ClusterProxy& proxy, int server, std::unique_ptr<runtime::Connection> inbound,
        std::unique_ptr<runtime::Connection> outbound)
      : proxy_(proxy),
        server_(server),
        inbound_(*this, std::move(inbound), outbound_),
        outbound_(*this, std::move(outbound), inbound_) {}

 private:
  struct Side final : runtime::ConnectionHandler {
    Side(Relay& owner, std::unique_ptr<runtime::Connection> own_connection, Side& other_side)
        : relay(owner), connection(std::move(own_connection)), other(other_side) {
      connection->start(*this);
    }

    void on_frame(std::string_view frame) override {
      if (!relay.is_discarded(*this, frame)) other.connection->send(frame);
    }
    void on_close() override {
      relay.proxy_.relays_.remove_if(
          [closed = &relay](const Relay& each) { return &each == closed; });
    }

    Relay& relay;
    std::unique_ptr<runtime::Connection> connection;
    Side& other;
  };

  bool is_discarded(const Side& source, std::string_view frame) {
    proto::Envelope envelope;
    if (!rpc::parse_envelope(frame, envelope)) return false;
    if (envelope.has_hello()) opener_ = static_cast<int>(envelope.hello().sender_server());
    return proxy_.is_discarded({.opener = opener_,
                                .server = server_,
                                .is_from_opener = &source == &inbound_,
                                .envelope = envelope});
  }

  ClusterProxy& proxy_;
  int opener_ = 0;
  int server_;
  Side inbound_;
  Side outbound_;
};

ClusterProxy::ClusterProxy(const TestCluster& cluster) {
  cluster.stop();
  add_outbound_network(load_client_key(cluster));
  add_outbound_network(load_key(cluster, cluster.get_directory() / "admin.key"));
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    const std::string address = get_address(cluster, server);
    const std::string real_address = "127.0.0.2" + address.substr(address.rfind(':'));
    set_config_value(cluster, server, "listen_address", fmt::format("'{}'", real_address));

    const auto key = load_key(cluster, get_server_key_path(cluster, server));
    add_outbound_network(key);
    std::vector<runtime::TcpNetwork*> shards;
    for (ShardIndex shard = 0; shard < kMaxShardCount; ++shard) {
      runtime::TcpNetwork& network = networks_.emplace_back(loop_, key);
      network.set_accept_handler([=, this](std::unique_ptr<runtime::Connection> inbound) {
        const runtime::Principal opener = inbound->get_peer();
        relays_.emplace_back(
            *this, server, std::move(inbound),
            outbound_networks_.at({opener.role, opener.server}).connect(real_address, shard));
      });
      shards.push_back(&network);
    }
    listeners_.emplace_back(loop_, address, std::move(shards));
  }
  loop_.start("proxy");
}

ClusterProxy::~ClusterProxy() {
  loop_.stop();
  loop_.join();
}

void ClusterProxy::add_outbound_network(const std::shared_ptr<runtime::TlsContext>& key) {
  const runtime::Principal& principal = key->get_principal();
  outbound_networks_.try_emplace({principal.role, principal.server}, loop_, key);
}

void ClusterProxy::discard_frames(Filter filter) {
  const std::scoped_lock lock(mutex_);
  filter_ = std::move(filter);
}

void ClusterProxy::isolate_server(int server) {
  discard_frames([server](const Frame& frame) {
    return frame.opener != 0 && (frame.opener == server) != (frame.server == server);
  });
}

void ClusterProxy::heal() { discard_frames(nullptr); }

bool ClusterProxy::is_discarded(const Frame& frame) {
  const std::scoped_lock lock(mutex_);
  return filter_ && filter_(frame);
}

}  // namespace tetherfs::cluster_test
