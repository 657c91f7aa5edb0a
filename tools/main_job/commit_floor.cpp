// The least work that a replicated commit needs, as the limit for the main job on the same machines
// and at the same load. A server appends each request to its log and to those of two followers, and
// answers once two of the three have synced. It has no TLS, state machine or elections.
// Published ratios depend on this work, so do not change it.
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <deque>
#include <iostream>
#include <map>
#include <thread>
#include <vector>

#include "floor_protocol.h"

namespace tetherfs::main_job {
namespace {

constexpr off_t kLogBytes = 64 << 20;
constexpr int kListenBacklog = 4096;

// A circular log, which another thread writes and syncs.
class Log {
 public:
  explicit Log(const std::string& path) : file_(open(path.c_str(), O_WRONLY | O_CREAT, 0644)) {
    check_call(write(file_, std::vector<char>(kLogBytes).data(), kLogBytes) == kLogBytes &&
                   fsync(file_) == 0,
               "write " + path);
    std::thread(&Log::run_sync_loop, this).detach();
  }

  // Becomes readable after each sync.
  [[nodiscard]] int get_event_descriptor() const { return event_descriptor_; }
  [[nodiscard]] std::uint64_t get_durable_count() const { return durable_count_; }
  void set_appended_count(std::uint64_t count) {
    if (appended_count_.exchange(count) != count) appended_count_.notify_one();
  }

 private:
  void run_sync_loop() {
    const std::vector<char> bytes(1 << 20, 1);
    for (off_t offset = 0;;) {
      appended_count_.wait(durable_count_);
      const std::uint64_t count = appended_count_;
      const auto size = static_cast<off_t>(
          std::min(bytes.size(), (count - durable_count_) * sizeof(FloorMessage)));
      if (offset + size > kLogBytes) offset = 0;
      check_call(pwrite(file_, bytes.data(), size, offset) >= 0 && fdatasync(file_) == 0, "sync");
      offset += size;
      durable_count_ = count;
      eventfd_write(event_descriptor_, 1);
    }
  }

  const int file_;
  const int event_descriptor_ = eventfd(0, 0);
  std::atomic<std::uint64_t> appended_count_ = 0;
  std::atomic<std::uint64_t> durable_count_ = 0;
};

int listen_on_port(int port) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int is_enabled = 1;
  const sockaddr_in address{AF_INET, htons(static_cast<std::uint16_t>(port)), {INADDR_ANY}, {}};
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  check_call(bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
                 listen(listener, kListenBacklog) == 0,
             "listen on port " + std::to_string(port));
  return listener;
}

class FloorServer {
 public:
  FloorServer(const std::string& log_path, int port, const std::array<std::string, 2>& followers)
      : log_(log_path),
        listener_(listen_on_port(port)),
        followers_{connect_to_floor(followers[0]), connect_to_floor(followers[1])} {
    for (const int descriptor :
         {listener_, log_.get_event_descriptor(), followers_[0], followers_[1]}) {
      watch_descriptor(descriptor);
    }
  }

  void run_iteration() {
    std::array<epoll_event, 256> events;
    for (int count = epoll_wait(epoll_, events.data(), events.size(), -1); count-- > 0;)
      read_descriptor(events[count].data.fd);
    log_.set_appended_count(log_count_);
    for (; !leader_replies_.empty() && is_durable(leader_replies_.front());
         leader_replies_.pop_front()) {
      queue_reply(leader_replies_.front());
    }
    for (; !client_replies_.empty() && is_committed(client_replies_.front());
         client_replies_.pop_front()) {
      queue_reply(client_replies_.front());
    }
    for (const auto& [socket, output] : outputs_) send(socket, output.data(), output.size(), 0);
    outputs_.clear();
  }

 private:
  struct PendingReply {
    int socket;
    std::uint64_t log_count;
    std::uint64_t index;
  };

  void watch_descriptor(int descriptor) const {
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event);
  }

  void read_descriptor(int descriptor) {
    if (descriptor == listener_) {
      watch_descriptor(accept(listener_, nullptr, nullptr));
      return;
    }
    const ssize_t size = read(descriptor, buffer_.data(), buffer_.size());
    if (descriptor == log_.get_event_descriptor()) return;
    if (size <= 0) {
      close(descriptor);
      return;
    }
    std::string& input = inputs_[descriptor].append(buffer_.data(), size);
    for (FloorMessage message; input.size() >= FloorMessage::kHeaderBytes;
         input.erase(0, message.get_size())) {
      input.copy(reinterpret_cast<char*>(&message), FloorMessage::kHeaderBytes);
      if (input.size() < message.get_size()) break;
      handle_message(descriptor, message);
    }
  }

  void handle_message(int socket, const FloorMessage& message) {
    switch (message.kind) {
      case FloorMessage::kReply:
        match_indexes_[socket] = message.index;
        break;
      case FloorMessage::kAppend:
        leader_replies_.push_back({socket, ++log_count_, message.index});
        break;
      case FloorMessage::kRequest:
        client_replies_.push_back({socket, ++log_count_, ++last_index_});
        for (const int follower : followers_)
          queue_message(follower, {FloorMessage::kAppend, last_index_});
    }
  }

  [[nodiscard]] bool is_durable(const PendingReply& reply) const {
    return reply.log_count <= log_.get_durable_count();
  }
  [[nodiscard]] bool is_committed(const PendingReply& reply) {
    const auto follower_count = std::ranges::count_if(
        followers_, [&](int follower) { return match_indexes_[follower] >= reply.index; });
    return follower_count >= (is_durable(reply) ? 1 : 2);
  }

  void queue_reply(const PendingReply& reply) {
    queue_message(reply.socket, {FloorMessage::kReply, reply.index});
  }
  void queue_message(int socket, const FloorMessage& message) {
    outputs_[socket].append(reinterpret_cast<const char*>(&message), message.get_size());
  }

  Log log_;
  const int listener_;
  const std::array<int, 2> followers_;
  const int epoll_ = epoll_create1(0);
  std::vector<char> buffer_ = std::vector<char>(1 << 18);
  std::map<int, std::string> inputs_;
  std::map<int, std::string> outputs_;
  std::map<int, std::uint64_t> match_indexes_;
  std::deque<PendingReply> client_replies_;
  std::deque<PendingReply> leader_replies_;
  std::uint64_t last_index_ = 0;
  std::uint64_t log_count_ = 0;
};

}  // namespace
}  // namespace tetherfs::main_job

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) {
    std::cerr << "usage: tetherfs_commit_floor LOG_FILE PORT HOST:PORT HOST:PORT\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  tetherfs::main_job::FloorServer server(arguments[1], std::stoi(arguments[2]),
                                         {arguments[3], arguments[4]});
  for (;;) server.run_iteration();
} catch (const std::exception& error) {
  std::cerr << "tetherfs_commit_floor: " << error.what() << '\n';
  return 1;
}
