#include "cluster/cluster_proxy.h"

#include <sys/socket.h>

#include <future>
#include <list>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

#include "cluster/cluster_access.h"
#include "rpc/envelope.h"
#include "runtime/asio_event_loop.h"
#include "runtime/tcp_address.h"
#include "runtime/tcp_listener.h"
#include "runtime/tcp_network.h"
#include "runtime/tcp_stream.h"

namespace tetherfs::cluster_test {
namespace {

constexpr ShardIndex kMaxShardCount = 8;

// Keeps `tetherfs cluster start` from choosing the port of `address`, but lets a listener bind it.
runtime::FileDescriptor reserve_port(const std::string& address) {
  const asio::ip::tcp::endpoint endpoint(asio::ip::address_v4::loopback(),
                                         runtime::parse_tcp_address(address)->port);
  runtime::FileDescriptor descriptor = runtime::create_tcp_socket(endpoint);
  if (bind(descriptor.get(), endpoint.data(), endpoint.size()) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot bind " + address);
  }
  return descriptor;
}

}  // namespace

// The address of one server. Each has its own thread, because the handshakes of all connections
// would take one thread longer than their openers wait.
class ClusterProxy::Port {
 public:
  Port(ClusterProxy& proxy, const TestCluster& cluster, int server);
  ~Port();

  void set_listening(bool is_listening);

 private:
  class Relay;

  void add_outbound_network(const std::shared_ptr<runtime::TlsContext>& key);
  void open_listener();

  ClusterProxy& proxy_;
  int server_;
  std::string address_;
  runtime::FileDescriptor reservation_ = reserve_port(address_);
  runtime::AsioEventLoop loop_;
  std::list<runtime::TcpNetwork> inbound_networks_;  // One per shard.
  // By the role and server id of the opener.
  std::map<std::pair<runtime::Role, ServerId>, runtime::TcpNetwork> outbound_networks_;
  std::optional<runtime::TcpListener> listener_;
  std::list<Relay> relays_;
};

// One inbound connection and its counterpart to the real server.
class ClusterProxy::Port::Relay {
 public:
  Relay(Port& port, std::unique_ptr<runtime::Connection> inbound,
        std::unique_ptr<runtime::Connection> outbound)
      : port_(port),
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
      relay.port_.relays_.remove_if(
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
    return port_.proxy_.is_discarded({.opener = opener_,
                                      .server = port_.server_,
                                      .is_from_opener = &source == &inbound_,
                                      .envelope = envelope});
  }

  Port& port_;
  int opener_ = 0;
  Side inbound_;
  Side outbound_;
};

ClusterProxy::Port::Port(ClusterProxy& proxy, const TestCluster& cluster, int server)
    : proxy_(proxy), server_(server), address_(get_address(cluster, server)) {
  const std::string real_address = "127.0.0.2" + address_.substr(address_.rfind(':'));
  set_config_value(cluster, server, "listen_address", fmt::format("'{}'", real_address));

  add_outbound_network(load_client_key(cluster));
  add_outbound_network(load_key(cluster, cluster.get_directory() / "admin.key"));
  for (int peer = 1; peer <= cluster.get_server_count(); ++peer) {
    add_outbound_network(load_key(cluster, get_server_key_path(cluster, peer)));
  }
  const auto key = load_key(cluster, get_server_key_path(cluster, server));
  for (ShardIndex shard = 0; shard < kMaxShardCount; ++shard) {
    runtime::TcpNetwork& network = inbound_networks_.emplace_back(loop_, key);
    network.set_accept_handler([=, this](std::unique_ptr<runtime::Connection> inbound) {
      const runtime::Principal opener = inbound->get_peer();
      relays_.emplace_back(
          *this, std::move(inbound),
          outbound_networks_.at({opener.role, opener.server}).connect(real_address, shard));
    });
  }
  open_listener();
  loop_.start("proxy");
}

ClusterProxy::Port::~Port() {
  loop_.stop();
  loop_.join();
}

void ClusterProxy::Port::set_listening(bool is_listening) {
  std::packaged_task<void()> task([&] { is_listening ? open_listener() : listener_.reset(); });
  std::future<void> result = task.get_future();
  loop_.post(std::move(task));
  result.get();
}

void ClusterProxy::Port::add_outbound_network(const std::shared_ptr<runtime::TlsContext>& key) {
  const runtime::Principal& principal = key->get_principal();
  outbound_networks_.try_emplace({principal.role, principal.server}, loop_, key);
}

void ClusterProxy::Port::open_listener() {
  if (listener_) return;
  std::vector<runtime::TcpNetwork*> shards;
  for (runtime::TcpNetwork& network : inbound_networks_) shards.push_back(&network);
  // A child that another thread is spawning may still hold the previous listener.
  const bool is_open = wait_until([&] {
    try {
      listener_.emplace(loop_, address_, shards);
      return true;
    } catch (const SetupError&) {
      return false;
    }
  });
  if (!is_open) throw std::runtime_error("cannot listen on " + address_);
}

ClusterProxy::ClusterProxy(const TestCluster& cluster) {
  cluster.stop();
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    ports_.push_back(std::make_unique<Port>(*this, cluster, server));
  }
}

ClusterProxy::~ClusterProxy() = default;

void ClusterProxy::set_listening(int server, bool is_listening) {
  ports_.at(server - 1)->set_listening(is_listening);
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
