#include "runtime/net/tcp_network.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/transport_limits.h"
#include "base/units.h"
#include "runtime/net/tcp_address.h"
#include "runtime/net/tcp_format.h"
#include "runtime/net/tcp_listener.h"
#include "runtime/tls/tls_session.h"
#include "tetherfs/result.h"
#include "unit/runtime/loop_runner.h"
#include "unit/runtime/test_keys.h"

namespace tetherfs::runtime {
namespace {

using namespace std::chrono_literals;
using asio::ip::tcp;
using testing::ElementsAre;
using testing::HasSubstr;

// One end of a connection, with a record of its callbacks.
struct Peer final : ConnectionHandler {
  explicit Peer(std::unique_ptr<Connection> new_connection, ShardIndex receiving_shard = 0)
      : connection(std::move(new_connection)), shard(receiving_shard) {
    connection->start(*this);
  }

  void on_frame(std::string_view frame) override {
    frames.emplace_back(frame);
    if (after_frame) after_frame();
  }
  void on_partial_frame() override { ++partial_frame_count; }
  void on_close() override { ++close_count; }

  std::unique_ptr<Connection> connection;
  ShardIndex shard;
  std::vector<std::string> frames;
  int partial_frame_count = 0;
  int close_count = 0;
  std::function<void()> after_frame;
};

template <typename T>
void write_object(tcp::socket& socket, const T& object) {
  asio::write(socket, asio::buffer(&object, sizeof object));
}

void write_output(tcp::socket& socket, TlsSession& session) {
  session.consume_output(asio::write(socket, asio::buffer(session.get_output())));
}

template <typename T>
void write_encrypted(tcp::socket& socket, TlsSession& session, const T& object) {
  session.encrypt({reinterpret_cast<const char*>(&object), sizeof object});
  write_output(socket, session);
}

class TcpNetworkTest : public testing::Test {
 protected:
  TcpNetworkTest() {
    for (ShardIndex shard = 0; shard < shards.size(); ++shard) {
      shards[shard].set_accept_handler([this, shard](std::unique_ptr<Connection> connection) {
        accepted.emplace_back(std::move(connection), shard);
      });
    }
    start_listener({});
  }

  void start_listener(ListenerOptions options) {
    listener.emplace(loop, "127.0.0.1:0", std::vector{&shards.front(), &shards.back()}, options);
    address = fmt::format("127.0.0.1:{}", listener->get_port());
  }

  Peer& wait_for_accept(std::size_t index = 0) {
    EXPECT_TRUE(run_until(loop, [&] { return accepted.size() > index; }));
    return accepted.at(index);
  }

  bool wait_for_frames(const Peer& peer, std::size_t frame_count) {
    return run_until(loop, [&] { return peer.frames.size() >= frame_count; });
  }

  bool wait_for_close(const Peer& peer) {
    return run_until(loop, [&] { return peer.close_count == 1; });
  }

  tcp::socket connect_raw_socket(const std::string& source = "127.0.0.1") {
    tcp::socket socket(raw_socket_context, tcp::endpoint(asio::ip::make_address(source), 0));
    socket.connect({asio::ip::address_v4::loopback(), listener->get_port()});
    socket.non_blocking(true);
    return socket;
  }

  // Sends the preamble and the first handshake message.
  std::unique_ptr<TlsSession> send_client_hello(tcp::socket& socket) const {
    auto session =
        std::make_unique<TlsSession>(network.get_tls_context(), TlsSession::Side::kOpener);
    write_object(socket, Preamble());
    session->advance_handshake();
    write_output(socket, *session);
    return session;
  }

  // Also waits for the answer.
  std::unique_ptr<TlsSession> start_handshake(tcp::socket& socket) {
    std::unique_ptr<TlsSession> session = send_client_hello(socket);
    EXPECT_TRUE(run_until(loop, [&] { return socket.available() > 0; }));
    return session;
  }

  static void finish_handshake(tcp::socket& socket, TlsSession& session) {
    const std::span<char> space = session.prepare_input(kMaxHandshakeBytes);
    session.commit_input(socket.read_some(asio::buffer(space.data(), space.size())));
    session.advance_handshake();
    write_output(socket, session);
  }

  std::unique_ptr<TlsSession> authenticate_socket(tcp::socket& socket) {
    std::unique_ptr<TlsSession> session = start_handshake(socket);
    finish_handshake(socket, *session);
    return session;
  }

  bool wait_for_close(tcp::socket& socket) {
    return run_until(loop, [&] {
      std::error_code error;
      char byte = 0;
      socket.read_some(asio::buffer(&byte, 1), error);
      return error && error != asio::error::would_block;
    });
  }

  EpollEventLoop loop;
  asio::io_context raw_socket_context;
  TestKeys keys;
  std::shared_ptr<TlsContext> server_key = keys.create_context(kFirstServer);
  TcpNetwork network{loop, keys.create_context()};
  std::array<TcpNetwork, 2> shards{TcpNetwork(loop, server_key), TcpNetwork(loop, server_key)};
  std::deque<Peer> accepted;
  std::optional<TcpListener> listener;
  std::string address;
};

std::set<int> list_inheritable_descriptors() {
  std::set<int> descriptors;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if ((fcntl(descriptor, F_GETFD) & FD_CLOEXEC) == 0) descriptors.insert(descriptor);
  }
  return descriptors;
}

TEST_F(TcpNetworkTest, CarriesFramesOfEverySizeInBothDirections) {
  const std::vector<std::string> frames = {"first", "", std::string(kMaxFrameBytes, 'x'), "last"};
  Peer client(network.connect(address, 0));
  for (const std::string& frame : frames) client.connection->send(frame);
  Peer& server = wait_for_accept();
  for (const std::string& frame : frames) server.connection->send(frame);
  ASSERT_TRUE(wait_for_frames(server, frames.size()) && wait_for_frames(client, frames.size()));
  EXPECT_TRUE(server.frames == frames && client.frames == frames);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_F(TcpNetworkTest, ReportsProgressWithinAFrame) {
  tcp::socket socket = connect_raw_socket();
  const std::unique_ptr<TlsSession> session = authenticate_socket(socket);
  write_encrypted(socket, *session, WireInteger(100));
  const Peer& server = wait_for_accept();
  for (int count = 1; count <= 3; ++count) {
    ASSERT_TRUE(run_until(loop, [&] { return server.partial_frame_count >= count; }));
    write_encrypted(socket, *session, 'x');
  }
  EXPECT_TRUE(server.frames.empty());
}

TEST_F(TcpNetworkTest, ShardIsTakenModuloTheShardCount) {
  const Peer first(network.connect(address, 5));
  EXPECT_EQ(wait_for_accept(0).shard, 1);
  const Peer second(network.connect(address, 2));
  EXPECT_EQ(wait_for_accept(1).shard, 0);
}

TEST_F(TcpNetworkTest, ResolvesHostNames) {
  Peer client(network.connect(fmt::format("localhost:{}", listener->get_port()), 0));
  client.connection->send("frame");
  EXPECT_TRUE(wait_for_frames(wait_for_accept(), 1));
}

TEST_F(TcpNetworkTest, FailureToConnectIsReportedInALaterCallback) {
  listener.reset();
  for (const std::string& target : {address, std::string("address without a port")}) {
    Peer client(network.connect(target, 0));
    client.connection->send("frame");
    EXPECT_EQ(client.close_count, 0);
    EXPECT_TRUE(wait_for_close(client));
  }
}

TEST_F(TcpNetworkTest, WritingToAClosedPeerRaisesNoSignal) {
  Peer client(network.connect(address, 0));
  client.connection->set_receive_paused(true);
  wait_for_accept().connection.reset();
  EXPECT_TRUE(run_until(loop, [&] {
    client.connection->send("frame");
    return client.close_count == 1;
  }));
}

TEST_F(TcpNetworkTest, HandlerMayDestroyItsConnection) {
  Peer client(network.connect(address, 0));
  Peer& server = wait_for_accept();
  server.after_frame = [&] { server.connection.reset(); };
  client.connection->send("first");
  client.connection->send("second");
  ASSERT_TRUE(wait_for_close(client));
  EXPECT_THAT(server.frames, ElementsAre("first"));
  EXPECT_EQ(server.close_count, 0);
}

TEST_F(TcpNetworkTest, PausedReceiverGetsNoFrameAndBlocksTheSender) {
  constexpr std::size_t kLargeFrameCount = 64;
  Peer client(network.connect(address, 0));
  Peer& server = wait_for_accept();
  server.after_frame = [&] { server.connection->set_receive_paused(server.frames.size() == 1); };
  client.connection->send("first");
  client.connection->send("second");
  for (std::size_t index = 0; index < kLargeFrameCount; ++index) {
    client.connection->send(std::string(kMebibyte, 'x'));
  }
  ASSERT_TRUE(wait_for_frames(server, 1));
  run_for(loop, 50ms);
  EXPECT_GT(client.connection->get_queued_bytes(), 0);

  server.connection->set_receive_paused(false);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_TRUE(wait_for_frames(server, 2 + kLargeFrameCount));
}

TEST_F(TcpNetworkTest, PausedReceiverKeepsItsInputWhileAnotherConnectionReads) {
  const std::string content(2 * kMaxRecordBytes, 'a');
  Peer paused_client(network.connect(address, 0));
  Peer& paused = wait_for_accept(0);
  paused.after_frame = [&] { paused.connection->set_receive_paused(paused.frames.size() == 1); };
  paused_client.connection->send("first");
  paused_client.connection->send(content);
  ASSERT_TRUE(wait_for_frames(paused, 1));

  Peer other_client(network.connect(address, 0));
  other_client.connection->send(std::string(2 * content.size(), 'b'));
  ASSERT_TRUE(wait_for_frames(wait_for_accept(1), 1));
  paused.connection->set_receive_paused(false);
  ASSERT_TRUE(wait_for_frames(paused, 2));
  EXPECT_EQ(paused.frames[1], content);
}

TEST_F(TcpNetworkTest, OversizedLengthClosesOnlyItsConnection) {
  Peer client(network.connect(address, 0));
  const Peer& healthy = wait_for_accept(0);
  tcp::socket socket = connect_raw_socket();
  const std::unique_ptr<TlsSession> session = authenticate_socket(socket);
  write_encrypted(socket, *session, WireInteger(kMaxFrameBytes + 1));
  EXPECT_TRUE(wait_for_close(wait_for_accept(1)));
  EXPECT_TRUE(wait_for_close(socket));
  client.connection->send("frame");
  EXPECT_TRUE(wait_for_frames(healthy, 1));
}

TEST_F(TcpNetworkTest, WrongMagicOrVersionIsNotAccepted) {
  for (const Preamble& preamble : {Preamble{.magic = {'G', 'E', 'T', ' '}},
                                   Preamble{.transport_version{kTransportVersion + 1}}}) {
    tcp::socket socket = connect_raw_socket();
    write_object(socket, preamble);
    EXPECT_TRUE(wait_for_close(socket));
  }
  EXPECT_TRUE(accepted.empty());
}

TEST_F(TcpNetworkTest, IncompletePreambleTimesOut) {
  start_listener({.authentication_timeout = 20ms});
  tcp::socket socket = connect_raw_socket();
  write_object(socket, kPreambleMagic);
  EXPECT_TRUE(wait_for_close(socket));
}

TEST_F(TcpNetworkTest, OldestConnectionWithoutPreambleIsEvicted) {
  start_listener({.authentication_timeout = 1h, .max_pending_connections = 1});
  tcp::socket oldest = connect_raw_socket();
  tcp::socket newest = connect_raw_socket();
  EXPECT_TRUE(wait_for_close(oldest));
  authenticate_socket(newest);
  wait_for_accept();
}

TEST_F(TcpNetworkTest, OldestUnfinishedHandshakeIsEvicted) {
  start_listener({.authentication_timeout = 1h, .max_handshakes = 1});
  tcp::socket oldest = connect_raw_socket();
  start_handshake(oldest);
  const Peer client(network.connect(address, 0));
  EXPECT_TRUE(wait_for_close(oldest));
  wait_for_accept();
}

TEST_F(TcpNetworkTest, OversizedHandshakeIsClosedBeforeItIsComplete) {
  start_listener({.authentication_timeout = 1h});
  tcp::socket socket = connect_raw_socket();
  write_object(socket, Preamble());
  // The header of a handshake record of 16 KiB.
  write_object(socket, std::array<char, 5>{22, 3, 1, 0x40, 0});
  write_object(socket, std::array<char, kMaxHandshakeBytes>{});
  EXPECT_TRUE(wait_for_close(socket));
}

TEST_F(TcpNetworkTest, RevocationClosesOnlyTheConnectionsOfThatKey) {
  TcpNetwork other_network(loop, keys.create_context({.squashes_root = true}));
  const Peer revoked(network.connect(address, 0));
  EXPECT_EQ(wait_for_accept(0).connection->get_peer(), Principal());
  Peer other(other_network.connect(address, 0));
  EXPECT_TRUE(wait_for_accept(1).connection->get_peer().squashes_root);

  const KeyId id = load_key_file(network.get_tls_context()->get_key_path()).certificate.get_id();
  shards[0].add_trust_policy({.revoked_keys = {id}});
  EXPECT_TRUE(wait_for_close(revoked));
  const Peer retry(network.connect(address, 0));
  EXPECT_TRUE(wait_for_close(retry));
  EXPECT_THAT(retry.connection->get_refusal(), HasSubstr("has been revoked"));
  other.connection->send("frame");
  EXPECT_TRUE(wait_for_frames(accepted.at(1), 1));
}

TEST_F(TcpNetworkTest, ListenerRecoversFromDescriptorExhaustion) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer's check of virtual calls needs a free descriptor";
#endif
  tcp::socket socket = connect_raw_socket();
  rlimit original{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = original.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  run_for(loop, 50ms);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original), 0);
  authenticate_socket(socket);
  wait_for_accept();
}

TEST_F(TcpNetworkTest, ServersDisplaceClientsAtTheConnectionLimit) {
  const auto budget = std::make_shared<ConnectionBudget>(16);
  TcpNetwork limited(loop, server_key, budget);
  TcpNetwork other_shard(loop, server_key, budget);
  std::deque<Peer> inbound;
  const auto add_inbound = [&](std::unique_ptr<Connection> connection) {
    inbound.emplace_back(std::move(connection));
  };
  limited.set_accept_handler(add_inbound);
  other_shard.set_accept_handler(add_inbound);
  other_shard.set_next_network(limited);
  limited.set_next_network(other_shard);
  const TcpListener limited_listener(loop, "127.0.0.1:0", {&limited, &other_shard});
  address = fmt::format("127.0.0.1:{}", limited_listener.get_port());
  std::deque<Peer> outbound;
  const auto connect_from = [&](TcpNetwork& source) {
    outbound.emplace_back(source.connect(address, &source == &network ? 0 : 1));
    EXPECT_TRUE(run_until(loop, [&] { return inbound.size() == outbound.size(); }));
    return inbound.back().connection->get_refusal();
  };
  for (int index = 0; index < 12; ++index) EXPECT_EQ(connect_from(network), "");
  for (int index = 0; index < 2; ++index)
    EXPECT_THAT(connect_from(network), HasSubstr("beyond 12"));
  EXPECT_TRUE(wait_for_close(Peer(network.connect(address, 0))));
  for (int index = 0; index < 15; ++index) EXPECT_EQ(connect_from(shards[0]), "");
  for (int index = 0; index < 14; ++index) EXPECT_TRUE(wait_for_close(outbound[index]));
  EXPECT_EQ(budget->connection_count, 15);
}

TEST_F(TcpNetworkTest, NoSocketIsInheritedByChildProcesses) {
  const std::set<int> expected = list_inheritable_descriptors();
  start_listener({});
  const Peer client(network.connect(address, 0));
  wait_for_accept();
  EXPECT_THAT(list_inheritable_descriptors(), testing::IsSubsetOf(expected));
}

TEST_F(TcpNetworkTest, PortIsReusableAtOnceAfterARestart) {
  const Peer client(network.connect(address, 0));
  wait_for_accept().connection.reset();
  ASSERT_TRUE(wait_for_close(client));
  listener.reset();
  EXPECT_NO_THROW(listener.emplace(loop, address, std::vector{&network}));
}

TEST_F(TcpNetworkTest, UnusableAddressIsNamedWithTheCause) {
  const auto listen_on = [&](const std::string& target) {
    return [this, target] { const TcpListener other(loop, target, {&network}); };
  };
  EXPECT_THAT(listen_on(address),
              testing::ThrowsMessage<SetupError>(HasSubstr(address + ": Address already in use")));
  EXPECT_THAT(listen_on("127.0.0.1"), testing::ThrowsMessage<SetupError>(HasSubstr("host:port")));
}

TEST(TcpAddressTest, SplitsHostAndPort) {
  EXPECT_EQ(parse_tcp_address("[::1]:7000")->host, "::1");
  EXPECT_EQ(parse_tcp_address("server:65535")->port, 65535);
  for (const char* malformed : {"", "server", "server:", ":1", "server:65536", "server:1x"}) {
    EXPECT_FALSE(parse_tcp_address(malformed)) << malformed;
  }
}

TEST_F(TcpNetworkTest, ConnectionsOfOneAddressEvictNoneOfAnother) {
  start_listener(
      {.authentication_timeout = 1min, .max_pending_connections = 4, .max_handshakes = 4});
  tcp::socket socket = connect_raw_socket();
  std::deque<tcp::socket> other_sockets;
  while (other_sockets.size() < 8) other_sockets.push_back(connect_raw_socket("127.0.0.2"));
  ASSERT_TRUE(wait_for_close(other_sockets.front()));
  const std::unique_ptr<TlsSession> session = start_handshake(socket);
  while (other_sockets.size() < 16)
    start_handshake(other_sockets.emplace_back(connect_raw_socket("127.0.0.2")));
  finish_handshake(socket, *session);
  wait_for_accept();
}

TEST_F(TcpNetworkTest, StartedHandshakePrecedesNewOnesOfManyAddresses) {
  constexpr std::size_t kSocketCount = 200;
  start_listener({.authentication_timeout = 1min});
  tcp::socket client = connect_raw_socket();
  const std::unique_ptr<TlsSession> session = start_handshake(client);
  std::deque<tcp::socket> sockets;
  while (sockets.size() < kSocketCount) {
    send_client_hello(sockets.emplace_back(
        connect_raw_socket(fmt::format("127.0.1.{}", kSocketCount - sockets.size()))));
  }
  const auto count_answers = [&] {
    return std::ranges::count_if(sockets,
                                 [](const tcp::socket& socket) { return socket.available() > 0; });
  };
  ASSERT_TRUE(run_until(loop, [&] { return count_answers() > 0; }));
  finish_handshake(client, *session);
  wait_for_accept();
  EXPECT_LT(count_answers(), kSocketCount / 4);
}

TEST_F(TcpNetworkTest, HandshakeDoesNotWaitForAllNewerOnesOfAnotherAddress) {
  start_listener({.authentication_timeout = 1min});
  std::deque<tcp::socket> sockets;
  constexpr std::size_t kSocketCount = 200;
  constexpr std::size_t kClientIndex = 10;
  while (sockets.size() < kSocketCount) {
    send_client_hello(sockets.emplace_back(
        connect_raw_socket(sockets.size() == kClientIndex ? "127.0.0.1" : "127.0.0.2")));
  }
  ASSERT_TRUE(run_until(loop, [&] { return sockets[kClientIndex].available() > 0; }));
  EXPECT_LT(std::ranges::count_if(sockets,
                                  [](const tcp::socket& socket) { return socket.available() > 0; }),
            kSocketCount / 2);
}

}  // namespace
}  // namespace tetherfs::runtime
