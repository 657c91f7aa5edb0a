#include "chunk/coding/fragment_placement.h"

#include <algorithm>
#include <utility>

#include "chunk/files/chunk_file.h"
#include "protocol/cluster_map.h"

namespace tetherfs::chunk {

bool can_store_fragment(const proto::ClusterMap& map, const OnlineDisk& disk,
                        const proto::StripeRecord& stripe) {
  return disk.is_writable && protocol::is_active(map, disk.address.server) &&
         disk.free_bytes >= kChunkHeaderBytes + stripe.fragment_length();
}

FragmentPlacement::FragmentPlacement(const proto::ClusterMap& map, std::vector<OnlineDisk> disks,
                                     const proto::StripeRecord& stripe)
    : disks_(std::move(disks)), parity_count_(stripe.code().parity_count()) {
  std::erase_if(disks_,
                [&](const OnlineDisk& disk) { return !can_store_fragment(map, disk, stripe); });
  std::map<protocol::FailureDomain, std::size_t> indexes;
  for (const proto::ServerInfo& server : map.servers()) {
    const protocol::FailureDomain domain = protocol::get_failure_domain(map, server.id());
    domain_indexes_[ServerId{server.id()}] =
        indexes.try_emplace(domain, indexes.size()).first->second;
  }
  for (const proto::FragmentRecord& fragment : stripe.fragments()) {
    locations_.push_back({.current_server = ServerId{fragment.server()}});
  }
}

std::optional<DiskAddress> FragmentPlacement::choose_disk(int index, std::uint64_t random_value) {
  locations_[index].chosen_server = {};
  std::map<ServerId, std::uint32_t> peer_counts;
  std::uint32_t min_peer_count = parity_count_;
  for (const OnlineDisk& disk : disks_) {
    const ServerId server = disk.address.server;
    if (peer_counts.contains(server)) continue;
    peer_counts[server] =
        has_other_fragment(index, server) ? parity_count_ : count_domain_peers(index, server);
    min_peer_count = std::min(min_peer_count, peer_counts[server]);
  }
  const auto get_weight = [&](const OnlineDisk& disk) {
    return peer_counts[disk.address.server] == min_peer_count ? disk.free_bytes : 0;
  };
  std::uint64_t total_weight = 0;
  for (const OnlineDisk& disk : disks_) total_weight += get_weight(disk);
  if (min_peer_count == parity_count_ || total_weight == 0) return std::nullopt;

  auto disk = disks_.begin();
  for (std::uint64_t offset = random_value % total_weight; offset >= get_weight(*disk); ++disk) {
    offset -= get_weight(*disk);
  }
  const DiskAddress address = disk->address;
  disks_.erase(disk);
  locations_[index].chosen_server = address.server;
  return address;
}

std::optional<int> FragmentPlacement::find_excess_fragment() {
  std::pair<std::uint32_t, int> maximum;
  for (int index = 0; index < std::ssize(locations_); ++index) {
    maximum =
        std::max(maximum, {count_domain_peers(index, locations_[index].current_server), index});
  }
  const auto [peer_count, index] = maximum;
  const std::optional<DiskAddress> target = choose_disk(index, 0);
  if (!target || count_domain_peers(index, target->server) >= peer_count) return std::nullopt;
  return index;
}

bool FragmentPlacement::has_other_fragment(int index, ServerId server) const {
  return std::ranges::any_of(locations_, [&](const Location& other) {
    return &other != &locations_[index] &&
           (other.current_server == server || other.chosen_server == server);
  });
}

std::uint32_t FragmentPlacement::count_domain_peers(int index, ServerId server) const {
  if (!domain_indexes_.contains(server)) return 0;
  const auto is_in_domain = [&, domain_index = domain_indexes_.at(server)](ServerId other) {
    const auto entry = domain_indexes_.find(other);
    return entry != domain_indexes_.end() && entry->second == domain_index;
  };
  return std::ranges::count_if(locations_, [&](const Location& other) {
    return &other != &locations_[index] &&
           (is_in_domain(other.current_server) || is_in_domain(other.chosen_server));
  });
}

}  // namespace tetherfs::chunk
