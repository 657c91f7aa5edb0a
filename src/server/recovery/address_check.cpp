#include "server/recovery/address_check.h"

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <list>
#include <string>
#include <thread>
#include <utility>

#include <fmt/core.h>

#include "protocol/cluster_map.h"
#include "rpc/connections/handshake.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_listener.h"
#include "runtime/net/tcp_network.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

constexpr std::chrono::seconds kProbeTimeout{2};
constexpr std::chrono::milliseconds kRetryDelay{200};
constexpr int kMaxAttemptCount = 5;  // For a possible copy.

enum class Receiver : std::uint8_t { kNone, kSelf, kOtherProcess };

// Keeps the first frame of a connection.
class FrameReceiver final : public runtime::ConnectionHandler {
 public:
  explicit FrameReceiver(std::unique_ptr<runtime::Connection> connection)
      : connection_(std::move(connection)) {
    connection_->start(*this);
  }

  void send_frame(std::string_view frame) { connection_->send(frame); }
  [[nodiscard]] const std::string& get_frame() const { return frame_; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  void on_frame(std::string_view frame) override {
    if (frame_.empty()) frame_ = frame;
  }
  void on_close() override { is_closed_ = true; }

  std::unique_ptr<runtime::Connection> connection_;
  std::string frame_;
  bool is_closed_ = false;
};

// Sends a unique Hello to `address`, while a listener that never answers has the server's socket.
Receiver probe_address(const ServerConfig& config, const std::string& address,
                       const std::shared_ptr<runtime::TlsContext>& key) {
  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network(loop, key);
  std::list<FrameReceiver> accepted;
  network.set_accept_handler([&](std::unique_ptr<runtime::Connection> connection) {
    accepted.emplace_back(std::move(connection));
  });
  const runtime::TcpListener listener(loop, config.listen_address, {&network});

  proto::Envelope envelope = rpc::make_hello(
      {to_underlying(config.file_system), rpc::Endpoint{config.server}}, config.server);
  envelope.mutable_hello()->mutable_client()->set_program(std::to_string(loop.generate_random()));
  const std::string hello = envelope.SerializeAsString();
  FrameReceiver probe(network.connect(address, /*shard=*/0));
  probe.send_frame(hello);

  const runtime::MonotonicTime deadline = loop.get_monotonic_time() + kProbeTimeout;
  while (!probe.is_closed() && loop.get_monotonic_time() < deadline) {
    loop.run_iteration(deadline);
    if (!probe.get_frame().empty()) return Receiver::kOtherProcess;
    if (std::ranges::count(accepted, hello, &FrameReceiver::get_frame) != 0) return Receiver::kSelf;
  }
  return Receiver::kNone;
}

}  // namespace

void validate_own_address(const ServerConfig& config, const proto::ClusterMap& map,
                          const std::shared_ptr<runtime::TlsContext>& key, bool may_be_copy) {
  const proto::ServerInfo* info = protocol::find_server(map, config.server);
  // Only one process can listen on an address.
  if (info == nullptr || info->address() == config.listen_address) return;
  Receiver receiver = Receiver::kNone;
  try {
    receiver = probe_address(config, info->address(), key);
    for (int attempt = 1; receiver == Receiver::kNone && may_be_copy && attempt < kMaxAttemptCount;
         ++attempt) {
      std::this_thread::sleep_for(kRetryDelay);
      receiver = probe_address(config, info->address(), key);
    }
  } catch (const SetupError& error) {
    throw SetupError(fmt::format("{}: {}", config.path.string(), error.what()));
  }
  if (receiver == Receiver::kSelf || (receiver == Receiver::kNone && !may_be_copy)) return;
  throw SetupError(fmt::format(
      "{}: refusing to start a copy of server {}, which would disrupt its cluster: {} {}, the "
      "address of that server{}. To run a backup at other addresses, use tetherfs cluster restore",
      config.path.string(), to_underlying(config.server),
      receiver == Receiver::kOtherProcess ? "another process answers at"
                                          : "the data directory is empty, old or copied, and",
      info->address(),
      receiver == Receiver::kOtherProcess
          ? ""
          : fmt::format(", does not lead to listen_address {}", config.listen_address)));
}

}  // namespace tetherfs::server
