#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/leases/grant_table.h"
#include "runtime/task_scope.h"

namespace tetherfs::server {

// The items that a partition's leader has granted to one relay. Each item that a client of the
// relay may use is either installed here or being recalled from that client, and neither kind is
// released to the leader.
class RelayItems {
 public:
  using LeaseItem = protocol::LeaseItem;

  // `client_grants` are those of the relay's clients. `on_release` runs when the leader may be
  // waiting for take_releases.
  RelayItems(metadata::GrantTable& client_grants, std::function<void()> on_release)
      : client_grants_(client_grants), on_release_(std::move(on_release)) {}

  [[nodiscard]] std::size_t get_item_count() const { return items_.size(); }

  // Returns false while the item is being recalled from clients.
  [[nodiscard]] bool install_grant(const proto::Grant& grant);
  // Identifies the items that are installed now.
  [[nodiscard]] std::uint64_t get_install_number() const { return install_number_; }
  // Returns whether `item` has been installed without a break since `install_number`, and
  // invalidate_replies has not been called for it since.
  [[nodiscard]] bool holds_grant(LeaseItem item, std::uint64_t install_number) const;
  void invalidate_replies(LeaseItem item);
  void invalidate_all_replies() { min_install_number_ = ++install_number_; }
  // Call for each grant to a client. The item must be installed.
  void count_use(LeaseItem item) { ++items_.at(item).use_count; }

  // Recalls `items` from the clients, and schedules the release of each once none may use it.
  void recall_items(std::span<const LeaseItem> items);
  // Recalls all except the `kept_count` most used.
  void recall_rare_items(std::size_t kept_count);

  // Drops `item` unless a client may use it. Returns whether it may then be released.
  [[nodiscard]] bool drop_unused_item(LeaseItem item);
  // It is cancelled if the item is installed before take_releases.
  void schedule_release(LeaseItem item) { releases_.insert(item); }
  [[nodiscard]] bool has_releases() const { return !releases_.empty(); }
  // `lease` must be sent with the relay's present applied_sequence.
  void take_releases(proto::LeaseRequest& lease);

  void list_items(proto::UpdateLeaseRequest& request) const;
  // Recalls each item that has another value or none in `update`. Returns how many remain.
  std::size_t revalidate_items(const proto::LeaseUpdate& update);

 private:
  struct Item {
    std::string value;  // Empty if two grants have differed, as they can between key scopes.
    std::string name;   // Of an entry.
    std::uint64_t install_number = 0;
    std::uint64_t use_count = 0;
  };

  Task<void> release_after_recall(LeaseItem item);

  metadata::GrantTable& client_grants_;
  const std::function<void()> on_release_;
  absl::btree_map<LeaseItem, Item> items_;
  absl::btree_set<LeaseItem> recalled_items_;  // Each has a release_after_recall task.
  absl::btree_set<LeaseItem> releases_;
  std::uint64_t install_number_ = 0;
  std::uint64_t min_install_number_ = 0;
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
