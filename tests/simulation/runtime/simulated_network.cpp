#include "simulation/runtime/simulated_network.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "base/check.h"
#include "base/transport_limits.h"
#include "base/units.h"

namespace tetherfs::simulation {

namespace {

// Unread bytes beyond this size count as queued at the sender.
constexpr std::size_t kKernelBufferBytes = 256 * kKibibyte;

}  // namespace

// One end of a connection, with everything that is in flight towards it.
struct SimulatedNetwork::Socket {
  enum class State : std::uint8_t { kAwaitingAccept, kOpen, kClosed };

  void discard_frames() {
    frames.clear();
    unread_bytes = 0;
  }

  std::uint64_t id = 0;
  std::string address;
  ShardIndex shard = 0;
  Socket* peer = nullptr;
  State state = State::kAwaitingAccept;
  NetworkEndpoint* endpoint = nullptr;  // Valid while the socket is open.
  runtime::ConnectionHandler* handler = nullptr;
  bool is_receive_paused = false;
  bool is_silenced = false;

  std::multimap<Duration, std::string> frames;  // By arrival time.
  std::optional<Duration> close_time;
  std::size_t unread_bytes = 0;
  bool is_handshake_sent = false;
  Duration last_send_time{-1};
  Duration last_arrival_time{};  // Of the frames that were not reordered.
  Duration last_scheduled_time{-1};
  Duration received_time{-1};  // Frames up to this arrival time have reached the host.
};

class SimulatedNetwork::SimulatedConnection final : public runtime::Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, SocketPointer socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SimulatedConnection() override { network_.close_socket(socket_); }

  void start(runtime::ConnectionHandler& handler) override {
    socket_->handler = &handler;
    network_.post_delivery(socket_);
  }

  void send_in_place(std::size_t size, runtime::FrameWriter write_frame) override {
    std::string frame(size, '\0');
    write_frame(frame);
    if (socket_->state != Socket::State::kOpen) return;
    network_.send_frame(SimulatedNetwork::get_peer(socket_), frame);
  }

  [[nodiscard]] std::size_t get_queued_bytes() const override {
    return std::max(socket_->peer->unread_bytes, kKernelBufferBytes) - kKernelBufferBytes;
  }

  void set_receive_paused(bool is_paused) override {
    if (std::exchange(socket_->is_receive_paused, is_paused)) network_.post_delivery(socket_);
  }

  [[nodiscard]] runtime::Principal get_peer() const override {
    return network_.get_principal(socket_->peer->address);
  }

  [[nodiscard]] std::string get_refusal() const override { return {}; }

 private:
  SimulatedNetwork& network_;
  SocketPointer socket_;
};

std::unique_ptr<runtime::Connection> NetworkEndpoint::connect(const std::string& address,
                                                              ShardIndex shard) {
  return network_.connect_socket(*this, address, shard);
}

void SimulatedNetwork::block_direction(const std::string& source, const std::string& target) {
  blocked_targets_by_source_[source].insert(target);
}

void SimulatedNetwork::partition_hosts(const std::vector<std::string>& first,
                                       const std::vector<std::string>& second) {
  for (const std::string& first_address : first) {
    for (const std::string& second_address : second) {
      block_direction(first_address, second_address);
      block_direction(second_address, first_address);
    }
  }
}

void SimulatedNetwork::heal_partitions() {
  blocked_targets_by_source_.clear();
  retry_blocked_sockets();
}

void SimulatedNetwork::reset_connections(const std::string& address, double probability) {
  for (const SocketPointer& socket : choose_sockets(address, probability)) reset_connection(socket);
}

void SimulatedNetwork::silence_connections(const std::string& address, double probability) {
  for (const SocketPointer& socket : choose_sockets(address, probability)) {
    socket->is_silenced = socket->peer->is_silenced = true;
  }
}

void SimulatedNetwork::reset_silenced_connections() {
  for (const auto& [id, socket] : open_sockets_) {
    if (socket->is_silenced) reset_connection(socket);
  }
}

void SimulatedNetwork::add_host(const std::string& address,
                                std::vector<NetworkEndpoint*> endpoints) {
  check(hosts_.emplace(address, std::move(endpoints)).second, "two processes have one address");
  if (powered_off_hosts_.erase(address) > 0) retry_blocked_sockets();
}

void SimulatedNetwork::remove_host(const std::string& address, CrashKind kind) {
  hosts_.erase(address);
  if (kind == CrashKind::kPowerLoss) powered_off_hosts_.insert(address);
  for (const SocketPointer& socket : choose_sockets(address, 1)) close_socket(socket);
}

SimulatedNetwork::SocketPointer SimulatedNetwork::get_peer(const SocketPointer& socket) {
  return {socket, socket->peer};
}

runtime::Principal NetworkEndpoint::get_principal() const {
  return network_.get_principal(address_);
}

runtime::Principal SimulatedNetwork::get_principal(const std::string& address) const {
  constexpr std::string_view kServerPrefix = "server-";
  if (const auto entry = principals_.find(address); entry != principals_.end())
    return entry->second;
  if (address.starts_with("admin")) return {.role = runtime::Role::kAdmin};
  if (!address.starts_with(kServerPrefix)) return {};
  std::uint32_t server = 0;
  std::from_chars(address.data() + kServerPrefix.size(), address.data() + address.size(), server);
  return {.role = runtime::Role::kServer, .server = ServerId{server}};
}

std::unique_ptr<runtime::Connection> SimulatedNetwork::connect_socket(NetworkEndpoint& source,
                                                                      const std::string& address,
                                                                      ShardIndex shard) {
  const auto sockets = std::make_shared<std::array<Socket, 2>>();
  auto& [local, remote] = *sockets;
  local = {.id = ++socket_count_, .address = source.address_, .peer = &remote};
  remote = {.id = ++socket_count_, .address = address, .shard = shard, .peer = &local};
  const SocketPointer socket(sockets, &local);
  open_socket(socket, source);
  schedule_arrival(get_peer(socket), generate_arrival_time(remote));
  return std::make_unique<SimulatedConnection>(*this, socket);
}

void SimulatedNetwork::open_socket(const SocketPointer& socket, NetworkEndpoint& endpoint) {
  socket->state = Socket::State::kOpen;
  socket->endpoint = &endpoint;
  open_sockets_.emplace(socket->id, socket);
}

void SimulatedNetwork::accept_socket(const SocketPointer& socket) {
  const auto host = hosts_.find(socket->address);
  if (host == hosts_.end() || scheduler_.get_random().generate_bool(options_.refusal_probability)) {
    close_socket(socket);
    return;
  }
  NetworkEndpoint& shard = *host->second[socket->shard % host->second.size()];
  NetworkEndpoint& endpoint =
      socket->shard >= runtime::kFirstTransferShard ? *shard.transfer_endpoint_ : shard;
  open_socket(socket, endpoint);
  endpoint.loop_.post([this, socket, &endpoint] {
    auto connection = std::make_unique<SimulatedConnection>(*this, socket);
    if (endpoint.accept_handler_) endpoint.accept_handler_(std::move(connection));
  });
}

void SimulatedNetwork::close_socket(const SocketPointer& socket) {
  if (std::exchange(socket->state, Socket::State::kClosed) == Socket::State::kClosed) return;
  socket->discard_frames();
  open_sockets_.erase(socket->id);
  if (!powered_off_hosts_.contains(socket->address)) send_close(get_peer(socket));
}

void SimulatedNetwork::reset_connection(const SocketPointer& socket) {
  for (const SocketPointer& end : {socket, get_peer(socket)}) {
    end->discard_frames();
    end->is_silenced = false;
    end->close_time.reset();
    send_close(end);
  }
}

std::vector<SimulatedNetwork::SocketPointer> SimulatedNetwork::choose_sockets(
    const std::string& address, double probability) {
  std::vector<SocketPointer> sockets;
  for (const auto& [id, socket] : open_sockets_) {
    if (socket->address == address && scheduler_.get_random().generate_bool(probability)) {
      sockets.push_back(socket);
    }
  }
  return sockets;
}

void SimulatedNetwork::send_frame(const SocketPointer& receiver, std::string_view frame) {
  scheduler_.add_to_trace_hash(frame);
  sent_bytes_ += frame.size();
  if (receiver->close_time) return;
  Random& random = scheduler_.get_random();
  Duration arrival_time = generate_arrival_time(*receiver);
  if (processors_.contains(receiver->address))
    arrival_time = receiver->last_arrival_time = add_processing_time(*receiver, arrival_time);
  if (const auto found = downlinks_.find(receiver->address); found != downlinks_.end()) {
    Downlink& link = found->second;
    link.idle_time = std::max(link.idle_time, arrival_time) +
                     Duration(frame.size() * std::nano::den / link.bytes_per_second);
    arrival_time = receiver->last_arrival_time = link.idle_time;
  }
  if (std::exchange(receiver->is_handshake_sent, true)) {
    if (random.generate_bool(options_.loss_probability) || (loss_filter_ && loss_filter_(frame)))
      return report_frame_fault(*receiver, frame, Duration::max());
    if (random.generate_bool(options_.duplication_probability)) {
      const Duration delay = random.generate_duration(options_.reordering_delay);
      enqueue_frame(receiver, arrival_time + delay, frame);
    }
    if (random.generate_bool(options_.reordering_probability)) {
      const Duration delay = random.generate_duration(options_.reordering_delay);
      report_frame_fault(*receiver, frame, delay);
      arrival_time += delay;
    }
  }
  enqueue_frame(receiver, arrival_time, frame);
}

void SimulatedNetwork::report_frame_fault(const Socket& receiver, std::string_view frame,
                                          Duration delay) const {
  if (frame_fault_handler_)
    frame_fault_handler_({receiver.peer->address, receiver.address, frame, delay});
}

void SimulatedNetwork::send_close(const SocketPointer& receiver) {
  if (receiver->close_time) return;
  receiver->close_time = generate_arrival_time(*receiver);
  schedule_arrival(receiver, *receiver->close_time);
}

// Frames that are sent at the same instant arrive together.
Duration SimulatedNetwork::generate_arrival_time(Socket& receiver) {
  const Duration now = scheduler_.get_time();
  if (std::exchange(receiver.last_send_time, now) != now) {
    const Duration latency = scheduler_.get_random().generate_duration(options_.latency);
    receiver.last_arrival_time = std::max(receiver.last_arrival_time, now + latency);
  }
  return receiver.last_arrival_time;
}

Duration SimulatedNetwork::add_processing_time(const Socket& receiver, Duration arrival_time) {
  Processors& processors = processors_.at(receiver.address);
  const auto occupy = [this](Duration& idle_time, Duration cost) {
    return idle_time = std::max(idle_time, scheduler_.get_time()) + cost;
  };
  if (!receiver.is_handshake_sent) {
    ++processors.handshake_count;
    return std::max(arrival_time,
                    occupy(processors.handshake_idle_time, processors.handshake_cost));
  }
  if (get_principal(receiver.peer->address).role == runtime::Role::kServer) {
    occupy(processors.frame_idle_time, processors.frame_cost / 3);
    return arrival_time;
  }
  return std::max(arrival_time, occupy(processors.frame_idle_time, processors.frame_cost));
}

void SimulatedNetwork::enqueue_frame(const SocketPointer& receiver, Duration arrival_time,
                                     std::string_view frame) {
  receiver->frames.emplace(arrival_time, frame);
  receiver->unread_bytes += frame.size();
  schedule_arrival(receiver, arrival_time);
}

void SimulatedNetwork::schedule_arrival(const SocketPointer& receiver, Duration arrival_time) {
  const bool is_scheduled =
      std::exchange(receiver->last_scheduled_time, arrival_time) == arrival_time;
  if (is_scheduled && arrival_time > scheduler_.get_time()) return;
  scheduler_.schedule_at(arrival_time, [this, receiver] { process_arrival(receiver); });
}

void SimulatedNetwork::process_arrival(const SocketPointer& receiver) {
  if (receiver->is_silenced) return;
  if (is_blocked(*receiver)) {
    blocked_sockets_.emplace(receiver->id, receiver);
    return;
  }
  receiver->received_time = scheduler_.get_time();
  switch (receiver->state) {
    case Socket::State::kAwaitingAccept:
      return accept_socket(receiver);
    case Socket::State::kOpen:
      return post_delivery(receiver);
    case Socket::State::kClosed:
      receiver->discard_frames();
      return send_close(get_peer(receiver));
  }
}

void SimulatedNetwork::post_delivery(const SocketPointer& receiver) {
  if (receiver->state != Socket::State::kOpen) return;
  receiver->endpoint->loop_.post([this, receiver] { deliver_frames(receiver); });
}

void SimulatedNetwork::deliver_frames(const SocketPointer& receiver) {
  Socket& socket = *receiver;
  while (socket.state == Socket::State::kOpen && socket.handler != nullptr &&
         !socket.is_receive_paused) {
    const bool has_frame =
        !socket.frames.empty() && socket.frames.begin()->first <= socket.received_time;
    if (!has_frame && !(socket.close_time && *socket.close_time <= socket.received_time)) return;
    if (!has_frame || socket.frames.begin()->second.size() > kMaxFrameBytes) {
      close_socket(receiver);
      socket.handler->on_close();
      return;
    }
    const auto frame = socket.frames.extract(socket.frames.begin());
    socket.unread_bytes -= frame.mapped().size();
    socket.handler->on_frame(frame.mapped());
  }
}

bool SimulatedNetwork::is_blocked(const Socket& receiver) const {
  const auto targets = blocked_targets_by_source_.find(receiver.peer->address);
  return powered_off_hosts_.contains(receiver.address) ||
         (targets != blocked_targets_by_source_.end() &&
          targets->second.contains(receiver.address));
}

void SimulatedNetwork::retry_blocked_sockets() {
  for (const auto& [id, socket] : std::exchange(blocked_sockets_, {})) {
    schedule_arrival(socket, generate_arrival_time(*socket));
  }
}

}  // namespace tetherfs::simulation
