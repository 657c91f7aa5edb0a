#include "cluster/support/cluster_proxy.h"

#include <sys/socket.h>

#include <deque>
#include <future>
#include <list>
#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "client/config.h"
#include "cluster/support/cluster_access.h"
#include "rpc/envelope.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_address.h"
#include "runtime/net/tcp_listener.h"
#include "runtime/net/tcp_network.h"
#include "runtime/net/tcp_socket.h"
#include "runtime/timer.h"

namespace tetherfs::cluster_test {
namespace {

constexpr ShardIndex kMaxShardCount = 8;

std::string replace_ip_address(const std::string& address, const std::string& ip_address) {
  return ip_address + address.substr(address.rfind(':'));
}

// Returns the address at which the client host `host_index` reaches the server at `address`.
std::string get_address_for_host(const std::string& address,
                                 std::optional<std::size_t> host_index) {
  return host_index ? replace_ip_address(address, fmt::format("127.0.1.{}", *host_index + 1))
                    : address;
}

}  // namespace

// The address of one server. Each has its own thread, because the handshakes of all connections
// would take one thread longer than their openers wait.
class ClusterProxy::Port {
 public:
  Port(ClusterProxy& proxy, const TestCluster& cluster, int server,
       std::optional<std::size_t> host_index = std::nullopt);
  ~Port();

  [[nodiscard]] int get_server() const { return server_; }
  void set_listening(bool is_listening);

 private:
  class Relay;

  void add_outbound_network(const std::shared_ptr<runtime::TlsContext>& key);
  void open_listener();

  ClusterProxy& proxy_;
  int server_;
  std::optional<std::size_t> host_index_;
  std::string address_;
  // Keeps `tetherfs cluster start` from choosing the port, but lets a listener bind it.
  runtime::FileDescriptor reservation_ = runtime::bind_tcp_socket(address_);
  runtime::EpollEventLoop loop_;
  std::list<runtime::TcpNetwork> inbound_networks_;  // One per shard.
  std::list<runtime::TcpNetwork> transfer_networks_;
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
        : relay(owner),
          connection(std::move(own_connection)),
          other(other_side),
          timer(owner.port_.loop_) {
      connection->start(*this);
    }

    void on_frame(std::string_view frame) override { relay.relay_frame(*this, frame); }
    void on_close() override {
      relay.port_.relays_.remove_if(
          [closed = &relay](const Relay& each) { return &each == closed; });
    }

    void forward_frame(std::string_view frame, runtime::Duration delay) {
      if (delay == runtime::Duration() && delayed_frames.empty())
        return other.connection->send(frame);
      delayed_frames.emplace_back(relay.port_.loop_.get_monotonic_time() + delay, frame);
      if (!timer.is_pending()) start_timer();
    }
    void start_timer() {
      timer.start_at(delayed_frames.front().first, [this] {
        other.connection->send(delayed_frames.front().second);
        delayed_frames.pop_front();
        if (!delayed_frames.empty()) start_timer();
      });
    }

    Relay& relay;
    std::unique_ptr<runtime::Connection> connection;
    Side& other;
    std::deque<std::pair<runtime::MonotonicTime, std::string>> delayed_frames;
    runtime::Timer timer;
  };

  void relay_frame(Side& source, std::string_view frame) {
    proto::Envelope envelope;
    if (!rpc::parse_envelope(frame, envelope)) return source.forward_frame(frame, {});
    if (envelope.has_hello()) opener_ = static_cast<int>(envelope.hello().sender_server());
    const auto delay = port_.proxy_.get_delay({.opener = opener_,
                                               .server = port_.server_,
                                               .is_from_opener = &source == &inbound_,
                                               .envelope = envelope,
                                               .host_index = port_.host_index_});
    if (!delay) return;
    if (!port_.host_index_ || !envelope.response().has_cluster_map()) {
      return source.forward_frame(frame, *delay);
    }
    for (auto& server : *envelope.mutable_response()->mutable_cluster_map()->mutable_servers()) {
      server.set_address(get_address_for_host(server.address(), port_.host_index_));
    }
    source.forward_frame(envelope.SerializeAsString(), *delay);
  }

  Port& port_;
  int opener_ = 0;
  Side inbound_;
  Side outbound_;
};

ClusterProxy::Port::Port(ClusterProxy& proxy, const TestCluster& cluster, int server,
                         std::optional<std::size_t> host_index)
    : proxy_(proxy),
      server_(server),
      host_index_(host_index),
      address_(get_address_for_host(get_address(cluster, server), host_index)) {
  const std::string real_address = replace_ip_address(address_, "127.0.0.2");
  set_config_value(cluster, server, "listen_address", fmt::format("'{}'", real_address));

  add_outbound_network(load_client_key(cluster));
  add_outbound_network(load_key(cluster, cluster.get_directory() / "admin.key"));
  for (int peer = 1; peer <= cluster.get_server_count(); ++peer) {
    add_outbound_network(load_key(cluster, get_server_key_path(cluster, peer)));
  }
  const auto key = load_key(cluster, get_server_key_path(cluster, server));
  const auto relay_to_shard = [&](runtime::TcpNetwork& network, ShardIndex shard) {
    network.set_accept_handler([=, this](std::unique_ptr<runtime::Connection> inbound) {
      const runtime::Principal opener = inbound->get_peer();
      relays_.emplace_back(
          *this, std::move(inbound),
          outbound_networks_.at({opener.role, opener.server}).connect(real_address, shard));
    });
  };
  static_assert(runtime::kFirstTransferShard % kMaxShardCount == 0);
  for (ShardIndex shard = 0; shard < kMaxShardCount; ++shard) {
    relay_to_shard(inbound_networks_.emplace_back(loop_, key), shard);
    relay_to_shard(transfer_networks_.emplace_back(loop_, key),
                   runtime::kFirstTransferShard + shard);
    inbound_networks_.back().set_transfer_network(transfer_networks_.back());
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

ClusterProxy::ClusterProxy(const TestCluster& cluster) : cluster_(cluster) {
  cluster.stop();
  for (int server = 1; server <= cluster.get_server_count(); ++server) {
    ports_.push_back(std::make_unique<Port>(*this, cluster, server));
  }
}

ClusterProxy::~ClusterProxy() = default;

void ClusterProxy::set_listening(int server, bool is_listening) {
  for (const std::unique_ptr<Port>& port : ports_) {
    if (port->get_server() == server) port->set_listening(is_listening);
  }
}

std::filesystem::path ClusterProxy::add_client_host() {
  const std::size_t host_index = host_count_++;
  for (int server = 1; server <= cluster_.get_server_count(); ++server) {
    ports_.push_back(std::make_unique<Port>(*this, cluster_, server, host_index));
  }
  client::ClientConfig config = client::load_client_config(cluster_.get_client_config());
  for (client::SeedServer& server : config.servers) {
    server.address = get_address_for_host(server.address, host_index);
  }
  std::filesystem::path path =
      cluster_.get_scratch_directory() / fmt::format("host-{}.toml", host_index);
  client::write_client_config(path, config);
  return path;
}

void ClusterProxy::delay_frames(DelayFunction get_delay) {
  const std::scoped_lock lock(mutex_);
  get_delay_ = std::move(get_delay);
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

std::optional<std::chrono::nanoseconds> ClusterProxy::get_delay(const Frame& frame) {
  const std::scoped_lock lock(mutex_);
  if (filter_ && filter_(frame)) return std::nullopt;
  return get_delay_ ? get_delay_(frame) : std::chrono::nanoseconds();
}

}  // namespace tetherfs::cluster_test
