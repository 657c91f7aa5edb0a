#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "runtime/descriptor_watcher.h"
#include "runtime/net/tcp_network.h"
#include "runtime/timer.h"

namespace tetherfs::runtime {

class AdmissionQueue;

// The bounds on connections that have not authenticated. Above a count the oldest of the source
// address with the most is closed, so idle connections cannot keep a new one out.
struct ListenerOptions {
  Duration authentication_timeout = std::chrono::seconds(5);
  // Connections whose TLS handshake has not begun. Each holds about 3 KiB.
  std::size_t max_pending_connections = 4096;
  // Connections within the TLS handshake.
  std::size_t max_handshakes = 1024;

  [[nodiscard]] ListenerOptions clamp_to_descriptor_limit(std::size_t descriptor_limit) const;
};

// A server's only port. Authenticates each connection, with I/O on `loop`, which may also be a
// shard's loop, and passes it to the shard that its preamble names. Destroy it on `loop`, or after
// `loop` has finished.
class TcpListener {
 public:
  // Binds `address` and listens. Port 0 selects a free port. Throws SetupError with the address and
  // the cause. shards[i] is the network of shard i, and must outlive the loops' last callbacks.
  // The shards share one TlsContext.
  TcpListener(EpollEventLoop& loop, const std::string& address, std::vector<TcpNetwork*> shards,
              ListenerOptions options = {});
  TcpListener(const TcpListener&) = delete;
  TcpListener& operator=(const TcpListener&) = delete;
  ~TcpListener();

  [[nodiscard]] std::uint16_t get_port() const { return port_; }

 private:
  void accept_connections();
  void retry_later(int error_number);

  FileDescriptor socket_;
  std::uint16_t port_;
  DescriptorWatcher watcher_;
  Timer retry_timer_;
  std::shared_ptr<AdmissionQueue> admission_queue_;
  bool is_failure_logged_ = false;
};

}  // namespace tetherfs::runtime
