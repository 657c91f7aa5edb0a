#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/net/network.h"
#include "simulation/runtime/scheduler.h"

namespace tetherfs::simulation {

// The first frame in each direction, the handshake, is never lost, duplicated or overtaken.
struct NetworkOptions {
  DurationRange latency{std::chrono::microseconds(50), std::chrono::microseconds(200)};
  double loss_probability = 0;
  double duplication_probability = 0;
  double reordering_probability = 0;
  double refusal_probability = 0;  // Per connection attempt.
  // The additional delay of a reordered frame and of a duplicate.
  DurationRange reordering_delay{Duration(0), std::chrono::milliseconds(20)};
};

enum class CrashKind : std::uint8_t {
  kKill,       // The kernel closes the connections and refuses new ones.
  kPowerLoss,  // Peers receive nothing until a new process has the address.
};

// A frame that NetworkOptions::loss_probability or reordering_probability has struck.
struct FrameFault {
  std::string_view source;
  std::string_view target;
  std::string_view frame;
  Duration delay;  // Duration::max() if the frame is lost.
};

class SimulatedNetwork;

// The network as seen from one event loop of the host at `address`.
class NetworkEndpoint final : public runtime::Network {
 public:
  NetworkEndpoint(SimulatedNetwork& network, runtime::EventLoop& loop, std::string address)
      : network_(network), loop_(loop), address_(std::move(address)) {}

  [[nodiscard]] std::unique_ptr<runtime::Connection> connect(const std::string& address,
                                                             ShardIndex shard) override;
  void set_accept_handler(runtime::AcceptHandler handler) override {
    accept_handler_ = std::move(handler);
  }
  // Simulated hosts have no keys to revoke.
  void add_trust_policy(const runtime::TrustPolicy& /*policy*/) override {}
  [[nodiscard]] runtime::Principal get_principal() const override;

  // As TcpNetwork::set_transfer_network.
  void set_transfer_endpoint(NetworkEndpoint& endpoint) { transfer_endpoint_ = &endpoint; }

 private:
  friend class SimulatedNetwork;

  SimulatedNetwork& network_;
  runtime::EventLoop& loop_;
  std::string address_;
  runtime::AcceptHandler accept_handler_;
  NetworkEndpoint* transfer_endpoint_ = this;
};

// All connections between simulated hosts. Faults are off by default. There is no cryptography: a
// host whose address begins with "server-N" authenticates as server N, one that begins with
// "admin" as an admin, and any other as a client.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  void set_options(const NetworkOptions& options) { options_ = options; }
  // `handler` runs when the frame is sent, unless it is empty.
  void set_frame_fault_handler(std::function<void(const FrameFault&)> handler) {
    frame_fault_handler_ = std::move(handler);
  }
  // Each frame after the handshake is lost if `filter` is not empty and returns true for it.
  void set_loss_filter(std::function<bool(std::string_view frame)> filter) {
    loss_filter_ = std::move(filter);
  }
  [[nodiscard]] std::uint64_t get_sent_bytes() const { return sent_bytes_; }

  // Makes all frames to `address` pass one unbounded FIFO queue at that rate.
  void limit_downlink(const std::string& address, std::uint64_t bytes_per_second) {
    downlinks_[address].bytes_per_second = bytes_per_second;
  }

  // Makes the frames of clients wait for one processor at `address`, and all handshakes for
  // another. The frames of servers have priority, and cost a third because they arrive in batches.
  void limit_processors(const std::string& address, Duration frame_cost, Duration handshake_cost) {
    processors_[address] = {.frame_cost = frame_cost, .handshake_cost = handshake_cost};
  }
  // Counts from limit_processors.
  [[nodiscard]] std::uint64_t get_handshake_count(const std::string& address) const {
    return processors_.at(address).handshake_count;
  }

  // Holds back what `source` sends to `target`. As with TCP, it arrives after heal_partitions.
  void block_direction(const std::string& source, const std::string& target);
  // Blocks both directions between each address of `first` and each address of `second`.
  void partition_hosts(const std::vector<std::string>& first,
                       const std::vector<std::string>& second);
  void heal_partitions();

  // Discards the frames in flight on each connection of `address` with `probability`, and reports
  // the close to both ends.
  void reset_connections(const std::string& address, double probability = 1);
  // Makes each connection of `address`, with `probability`, discard everything from now on without
  // reporting a close.
  void silence_connections(const std::string& address, double probability = 1);
  void reset_silenced_connections();

  // Overrides what the host at `address` authenticates as.
  void set_principal(const std::string& address, const runtime::Principal& principal) {
    principals_[address] = principal;
  }

  // For Process. Inbound connections go to `endpoints`, in shard order, until remove_host.
  void add_host(const std::string& address, std::vector<NetworkEndpoint*> endpoints);
  void remove_host(const std::string& address, CrashKind kind);

 private:
  friend class NetworkEndpoint;
  class SimulatedConnection;
  struct Socket;
  using SocketPointer = std::shared_ptr<Socket>;

  struct Downlink {
    std::uint64_t bytes_per_second = 0;
    Duration idle_time{};  // When its queue becomes empty.
  };

  struct Processors {
    Duration frame_cost{};
    Duration handshake_cost{};
    Duration frame_idle_time{};
    Duration handshake_idle_time{};
    std::uint64_t handshake_count = 0;
  };

  static SocketPointer get_peer(const SocketPointer& socket);

  [[nodiscard]] runtime::Principal get_principal(const std::string& address) const;
  std::unique_ptr<runtime::Connection> connect_socket(NetworkEndpoint& source,
                                                      const std::string& address, ShardIndex shard);
  void open_socket(const SocketPointer& socket, NetworkEndpoint& endpoint);
  void accept_socket(const SocketPointer& socket);
  void close_socket(const SocketPointer& socket);
  void reset_connection(const SocketPointer& socket);
  [[nodiscard]] std::vector<SocketPointer> choose_sockets(const std::string& address,
                                                          double probability);

  void send_frame(const SocketPointer& receiver, std::string_view frame);
  void report_frame_fault(const Socket& receiver, std::string_view frame, Duration delay) const;
  void send_close(const SocketPointer& receiver);
  [[nodiscard]] Duration generate_arrival_time(Socket& receiver);
  [[nodiscard]] Duration add_processing_time(const Socket& receiver, Duration arrival_time);
  void enqueue_frame(const SocketPointer& receiver, Duration arrival_time, std::string_view frame);
  void schedule_arrival(const SocketPointer& receiver, Duration arrival_time);
  void process_arrival(const SocketPointer& receiver);
  void post_delivery(const SocketPointer& receiver);
  void deliver_frames(const SocketPointer& receiver);
  [[nodiscard]] bool is_blocked(const Socket& receiver) const;
  void retry_blocked_sockets();

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::function<void(const FrameFault&)> frame_fault_handler_;
  std::function<bool(std::string_view)> loss_filter_;
  std::uint64_t socket_count_ = 0;
  std::uint64_t sent_bytes_ = 0;
  std::map<std::string, std::vector<NetworkEndpoint*>> hosts_;
  std::map<std::string, runtime::Principal> principals_;
  std::map<std::string, Downlink> downlinks_;
  std::map<std::string, Processors> processors_;
  std::set<std::string> powered_off_hosts_;
  std::map<std::string, std::set<std::string>> blocked_targets_by_source_;
  std::map<std::uint64_t, SocketPointer> open_sockets_;
  std::map<std::uint64_t, SocketPointer> blocked_sockets_;
};

}  // namespace tetherfs::simulation
