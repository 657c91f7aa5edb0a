#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <memory>
#include <utility>

namespace tetherfs::runtime {

// Counts the outbound and the authenticated inbound connections of a process, so that they leave
// descriptors for its files. Clients get three quarters. Beyond that, the connections of servers
// and admins displace those of clients. Thread-safe.
struct ConnectionBudget {
  std::atomic<std::size_t> max_connections = std::numeric_limits<std::uint32_t>::max();
  std::atomic<std::size_t> connection_count = 0;

  [[nodiscard]] std::size_t get_client_limit() const { return max_connections * 3 / 4; }
};

// One connection's share of a ConnectionBudget.
class ConnectionPermit {
 public:
  enum class Decision : std::uint8_t {
    kAdmit,
    kDisplaceClient,  // Admit it, and close a client's connection.
    kReportRefusal,   // Keep it only to tell the client the cause.
    kClose,
  };

  ConnectionPermit(std::shared_ptr<ConnectionBudget> budget, bool is_client)
      : budget_(std::move(budget)),
        decision_(make_decision(++budget_->connection_count, is_client)) {}
  ConnectionPermit(ConnectionPermit&&) noexcept = default;
  ~ConnectionPermit() { release(); }

  [[nodiscard]] Decision get_decision() const { return decision_; }

  // Call when the socket has been closed.
  void release() {
    if (budget_) --std::exchange(budget_, nullptr)->connection_count;
  }

 private:
  [[nodiscard]] Decision make_decision(std::size_t connection_count, bool is_client) const {
    const std::size_t limit = budget_->max_connections;
    if (connection_count <= (is_client ? budget_->get_client_limit() : limit * 15 / 16)) {
      return Decision::kAdmit;
    }
    if (is_client)
      return connection_count <= limit * 7 / 8 ? Decision::kReportRefusal : Decision::kClose;
    return connection_count <= limit ? Decision::kDisplaceClient : Decision::kClose;
  }

  std::shared_ptr<ConnectionBudget> budget_;
  Decision decision_;
};

}  // namespace tetherfs::runtime
