#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>

#include "metrics/metric_set.h"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace tetherfs::metrics {

// Returns `address` in numeric form. It is HOST:PORT, [IPV6]:PORT, or :PORT or PORT for loopback.
// Throws a SetupError with the cause unless this process can listen there within `timeout`.
// The default covers a daemon that is still exiting when umount returns. Starts no thread.
[[nodiscard]] std::string validate_listen_address(
    const std::string& address, std::chrono::seconds timeout = std::chrono::seconds(4));

// Serves GET /metrics on threads of its own, which inherit the caller's signal mask.
class Endpoint {
 public:
  // Each scrape calls `collect`, one at a time, and adds the process's own metrics. Throws
  // SetupError.
  Endpoint(const std::string& address, std::function<void(MetricSet&)> collect);
  // Waits for the scrapes in progress.
  ~Endpoint();

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace tetherfs::metrics
