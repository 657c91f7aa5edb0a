#include "server/relay/relay_items.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/planted_bug.h"
#include "base/probe.h"

namespace tetherfs::server {
namespace {

// The attributes identify the content, whose extents a compaction may replace.
std::string encode_value(const proto::Grant& grant) {
  if (!grant.has_content()) return grant.SerializeAsString();
  proto::Grant value = grant;
  value.clear_content();
  return value.SerializeAsString();
}

}  // namespace

bool RelayItems::install_grant(const proto::Grant& grant) {
  const LeaseItem item = protocol::decode(grant.item());
  if (recalled_items_.contains(item)) {
    hit_probe<"lease.relay_ignored_grant_during_recall">();
    return false;
  }
  std::string value = encode_value(grant);
  if (const auto installed = items_.find(item); installed == items_.end()) {
    items_[item] = {std::move(value), grant.entry().name(), ++install_number_};
  } else if (installed->second.value != value) {
    installed->second.value.clear();
  }
  return true;
}

bool RelayItems::holds_grant(LeaseItem item, std::uint64_t install_number) const {
  const auto installed = items_.find(item);
  return installed != items_.end() &&
         std::max(installed->second.install_number, min_install_number_) <= install_number;
}

void RelayItems::invalidate_replies(LeaseItem item) {
  if (const auto installed = items_.find(item); installed != items_.end()) {
    installed->second.install_number = ++install_number_;
  }
}

void RelayItems::recall_items(std::span<const LeaseItem> items) {
  if (items.empty()) return;
  for (const LeaseItem item : items) {
    items_.erase(item);
    schedule_release(item);
  }
  for (const LeaseItem item : client_grants_.recall_items(items)) {
    if (is_planted(PlantedBug::kRelayReleasesBeforeClients)) continue;
    releases_.erase(item);
    if (recalled_items_.insert(item).second) tasks_.spawn(release_after_recall(item));
  }
  on_release_();
}

Task<void> RelayItems::release_after_recall(LeaseItem item) {
  hit_probe<"lease.relay_waited_for_clients">();
  co_await client_grants_.wait_for_recall(item);
  recalled_items_.erase(item);
  schedule_release(item);
  on_release_();
}

void RelayItems::recall_rare_items(std::size_t kept_count) {
  if (items_.size() <= kept_count) return;
  std::vector<std::tuple<std::uint64_t, std::uint64_t, LeaseItem>> ranks;
  ranks.reserve(items_.size());
  for (auto& [item, state] : items_) {
    ranks.emplace_back(state.use_count, state.install_number, item);
    state.use_count /= 2;  // Earlier uses count less.
  }
  const auto first_kept = ranks.end() - static_cast<std::ptrdiff_t>(kept_count);
  std::ranges::nth_element(ranks, first_kept);
  std::vector<LeaseItem> rare_items;
  for (const auto& rank : std::span(ranks.begin(), first_kept)) {
    rare_items.push_back(std::get<LeaseItem>(rank));
  }
  recall_items(rare_items);
}

bool RelayItems::drop_unused_item(LeaseItem item) {
  if (recalled_items_.contains(item) || client_grants_.has_holder(item)) return false;
  items_.erase(item);
  return true;
}

void RelayItems::take_releases(proto::LeaseRequest& lease) {
  while (!releases_.empty() &&
         std::cmp_less(lease.released_items_size(), protocol::kMaxReleasedItems)) {
    const LeaseItem item = releases_.extract(releases_.begin()).value();
    if (items_.contains(item) || recalled_items_.contains(item)) continue;
    protocol::encode(item, *lease.add_released_items());
  }
}

void RelayItems::list_items(proto::UpdateLeaseRequest& request) const {
  for (const auto& [item, state] : items_) {
    proto::Grant& grant = *request.add_revalidated_items();
    protocol::encode(item, *grant.mutable_item());
    if (item.is_entry()) grant.mutable_entry()->set_name(state.name);
  }
}

std::size_t RelayItems::revalidate_items(const proto::LeaseUpdate& update) {
  absl::btree_set<LeaseItem> unchanged_items;
  for (const proto::Grant& grant : update.grants()) {
    const auto installed = items_.find(protocol::decode(grant.item()));
    if (installed != items_.end() && (installed->second.value == encode_value(grant) ||
                                      is_planted(PlantedBug::kRevalidationIgnoresValue))) {
      unchanged_items.insert(installed->first);
    }
  }
  std::vector<LeaseItem> changed_items;
  for (const auto& [item, state] : items_) {
    // The version of a listing can repeat after a forced recovery, unlike a change time.
    if (!unchanged_items.contains(item) ||
        (item.part == LeaseItem::kListing && !unchanged_items.contains({item.object}))) {
      hit_probe<"lease.revalidation_recalled_item">();
      changed_items.push_back(item);
    }
  }
  recall_items(changed_items);
  if (!items_.empty()) hit_probe<"lease.revalidation_kept_item">();
  return items_.size();
}

}  // namespace tetherfs::server
