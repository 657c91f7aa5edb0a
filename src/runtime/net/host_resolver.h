#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "runtime/event_loop.h"
#include "runtime/net/tcp_address.h"

namespace tetherfs::runtime {

// Resolves "host:port" addresses for one event loop, on threads of its own.
//
// A lookup may take longer than any connection attempt, so it outlives its requester and its result
// is kept. An old result is used at once while a lookup replaces it, and survives a failed lookup.
class HostResolver {
 public:
  // `socket_addresses` is empty if the address is malformed or unknown.
  using Handler = absl::AnyInvocable<void(std::vector<SocketAddress> socket_addresses)>;

  explicit HostResolver(EventLoop& loop) : loop_(loop) {}
  // Waits for the lookups in progress.
  ~HostResolver() = default;

  // May run `handler` before returning. It never runs once `handler` has expired.
  void resolve_address(const std::string& address, const std::shared_ptr<Handler>& handler);
  // Moves `socket_address`, which did not answer, to the end of the results for `address`.
  void demote_result(const std::string& address, const SocketAddress& socket_address);

 private:
  struct Entry {
    TcpAddress address;
    std::vector<SocketAddress> results;
    std::string error;                                  // Of the latest lookup.
    MonotonicTime refresh_time = MonotonicTime::min();  // kNoDeadline during a lookup.
    std::vector<std::weak_ptr<Handler>> waiters;
    std::jthread thread;
  };

  void start_lookups();
  void post_result(std::weak_ptr<Entry> entry, LookupResult result);
  void finish_lookup(Entry& entry, LookupResult result);

  EventLoop& loop_;
  std::map<std::string, std::shared_ptr<Entry>> entries_;  // One per address of a server.
  std::deque<std::shared_ptr<Entry>> queued_lookups_;
  std::size_t thread_count_ = 0;
};

}  // namespace tetherfs::runtime
