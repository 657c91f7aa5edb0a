#pragma once

#include <cstddef>
#include <map>

#include "metadata/operations/changed_items.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::metadata {

// The items that a pending change has recalled from very many clients. Each call of those clients
// misses until the change is applied, which would congest the leader and delay the change. Their
// queries wait here instead, and then get a grant.
class WideRecalls {
 public:
  explicit WideRecalls(runtime::EventLoop& loop) : loop_(loop) {}

  void add_item(LeaseItem item, std::size_t holder_count) {
    items_.try_emplace(item, Item{holder_count, runtime::Notifier(loop_)});
  }
  void remove_item(LeaseItem item) {
    if (auto removed = items_.extract(item)) removed.mapped().removal.notify_all();
  }

  [[nodiscard]] bool is_empty() const { return items_.empty(); }
  [[nodiscard]] bool has_item(LeaseItem item) const { return items_.contains(item); }

  // Requires has_item. The timeout keeps a frozen holder from stalling the others for a whole
  // lease, and limits them to 20,000 queries per second in all. The result must be awaited at once.
  Task<bool> wait_for_removal(LeaseItem item) {
    constexpr std::chrono::microseconds kTimeoutPerHolder{50};
    Item& entry = items_.at(item);
    return entry.removal.wait(loop_.get_monotonic_time() +
                              static_cast<int>(entry.holder_count) * kTimeoutPerHolder);
  }

 private:
  struct Item {
    std::size_t holder_count = 0;
    runtime::Notifier removal;
  };

  runtime::EventLoop& loop_;
  std::map<LeaseItem, Item> items_;
};

}  // namespace tetherfs::metadata
