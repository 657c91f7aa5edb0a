#include "runtime/net/host_resolver.h"

#include <algorithm>
#include <utility>

#include "base/logger.h"

namespace tetherfs::runtime {
namespace {

constexpr std::size_t kMaxThreadCount = 16;
// A connection attempt starts a lookup if the previous one ended at least this long ago.
constexpr Duration kRefreshInterval = std::chrono::seconds(1);

}  // namespace

void HostResolver::resolve_address(const std::string& address,
                                   const std::shared_ptr<Handler>& handler) {
  const std::optional<TcpAddress> parsed = parse_tcp_address(address);
  if (!parsed) return (*handler)({});
  if (is_numeric_host(parsed->host)) return (*handler)(look_up_address(*parsed).socket_addresses);

  std::shared_ptr<Entry>& entry = entries_[address];
  if (!entry) entry = std::make_shared<Entry>(*parsed);
  if (loop_.get_monotonic_time() >= entry->refresh_time) {
    entry->refresh_time = kNoDeadline;
    queued_lookups_.push_back(entry);
    start_lookups();
  }
  if (!entry->results.empty() || entry->refresh_time != kNoDeadline)
    return (*handler)(entry->results);
  std::erase_if(entry->waiters, [](const auto& waiter) { return waiter.expired(); });
  entry->waiters.push_back(handler);
}

void HostResolver::demote_result(const std::string& address, const SocketAddress& socket_address) {
  const auto entry = entries_.find(address);
  if (entry == entries_.end()) return;
  std::vector<SocketAddress>& results = entry->second->results;
  if (std::erase(results, socket_address) > 0) results.push_back(socket_address);
}

void HostResolver::start_lookups() {
  for (; thread_count_ < kMaxThreadCount && !queued_lookups_.empty(); ++thread_count_) {
    const std::shared_ptr<Entry> entry = std::move(queued_lookups_.front());
    queued_lookups_.pop_front();
    try {
      entry->thread =
          std::jthread([this, address = entry->address, weak_entry = std::weak_ptr(entry)] {
            post_result(weak_entry, look_up_address(address));
          });
    } catch (const std::system_error& error) {
      post_result(entry, {.error = "cannot start a thread: " + error.code().message()});
    }
  }
}

void HostResolver::post_result(std::weak_ptr<Entry> entry, LookupResult result) {
  loop_.post([this, entry = std::move(entry), result = std::move(result)]() mutable {
    // The entries are destroyed with the resolver.
    if (const auto live_entry = entry.lock()) finish_lookup(*live_entry, std::move(result));
  });
}

void HostResolver::finish_lookup(Entry& entry, LookupResult result) {
  entry.thread = {};
  --thread_count_;
  entry.refresh_time = loop_.get_monotonic_time() + kRefreshInterval;
  if (result.error.empty()) {
    // The same results keep the order that demote_result gave them.
    if (!std::ranges::is_permutation(entry.results, result.socket_addresses)) {
      entry.results = std::move(result.socket_addresses);
    }
  } else if (result.error != entry.error) {
    get_logger().warn("cannot resolve {}: {}", entry.address.host, result.error);
  }
  entry.error = std::move(result.error);
  for (const std::weak_ptr<Handler>& waiter : std::exchange(entry.waiters, {})) {
    if (const auto handler = waiter.lock()) (*handler)(entry.results);
  }
  start_lookups();
}

}  // namespace tetherfs::runtime
