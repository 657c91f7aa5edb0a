#include "metrics/endpoint.h"

#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <ctime>
#include <fstream>
#include <mutex>
#include <thread>
#include <utility>

#include <fmt/core.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>

#include "runtime/file_descriptor.h"
#include "runtime/net/tcp_address.h"
#include "tetherfs/result.h"

namespace tetherfs::metrics {
namespace {

// Returns an errno, or 0.
int try_bind(const runtime::SocketAddress& address) {
  const runtime::FileDescriptor probe(
      socket(address.get_data()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  const bool is_bound =
      probe.is_open() &&
      setsockopt(probe.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0 &&
      bind(probe.get(), address.get_data(), address.get_size()) == 0;
  return is_bound ? 0 : errno;
}

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(std::function<void(MetricSet&)> collect) : collect_(std::move(collect)) {}

  std::vector<prometheus::MetricFamily> Collect() const override {
    const std::scoped_lock lock(mutex_);
    MetricSet metrics;
    collect_(metrics);
    double page_count = 0;
    double resident_page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count >> resident_page_count;
    metrics.add_gauge("process_resident_memory_bytes", "Resident memory.",
                      resident_page_count * getpagesize());
    metrics.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                        static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    metrics.add_gauge("process_start_time_seconds", "When the process began to serve metrics.",
                      static_cast<double>(start_time_));
    return metrics.take_families();
  }

 private:
  mutable std::mutex mutex_;
  std::function<void(MetricSet&)> collect_;
  std::time_t start_time_ = std::time(nullptr);
};

}  // namespace

// The HTTP library reports no cause, and resolves names in its own way.
std::string validate_listen_address(const std::string& address, std::chrono::seconds timeout) {
  const bool has_host = address.find(':') != std::string::npos && address.rfind(':') > 0;
  const auto parsed = runtime::parse_tcp_address(
      has_host ? address : (address.starts_with(':') ? "127.0.0.1" : "127.0.0.1:") + address);
  if (!parsed || parsed->port == 0) {
    throw SetupError(fmt::format(
        R"(expected HOST:PORT or :PORT with a port from 1 to 65535, got "{}")", address));
  }
  const runtime::LookupResult lookup = runtime::look_up_address(*parsed);
  if (lookup.socket_addresses.empty()) {
    throw SetupError(fmt::format("cannot resolve {}: {}", parsed->host, lookup.error));
  }
  // "localhost" should be reachable as 127.0.0.1.
  const runtime::SocketAddress& chosen = *std::ranges::min_element(
      lookup.socket_addresses, {},
      [](const runtime::SocketAddress& item) { return item.get_data()->sa_family != AF_INET; });
  const int family = chosen.get_data()->sa_family;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (const int error = try_bind(chosen)) {
    if (error != EADDRINUSE || std::chrono::steady_clock::now() >= deadline) {
      throw SetupError(fmt::format("cannot listen on {}: {}", address, std::strerror(error)));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(chosen.get_data(), chosen.get_size(), host.data(), host.size(), nullptr, 0,
              NI_NUMERICHOST);
  return family == AF_INET ? fmt::format("{}:{}", host.data(), parsed->port)
                           : fmt::format("[{}]:{}", host.data(), parsed->port);
}

Endpoint::Endpoint(const std::string& address, std::function<void(MetricSet&)> collect)
    : collector_(std::make_shared<Collector>(std::move(collect))) {
  // A silent connection holds a thread until the timeout.
  const std::vector<std::string> options{"listening_ports",    validate_listen_address(address),
                                         "num_threads",        "4",
                                         "request_timeout_ms", "5000"};
  try {
    exposer_ = std::make_unique<prometheus::Exposer>(options);
  } catch (const std::runtime_error& error) {
    throw SetupError(fmt::format("cannot listen on {}: {}", address, error.what()));
  }
  exposer_->RegisterCollectable(collector_);
}

Endpoint::~Endpoint() = default;

}  // namespace tetherfs::metrics
