#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "chunk/coding/cluster_disks.h"
#include "protocol/stripe.h"

namespace tetherfs::chunk {

// Chooses disks for the fragments of one stripe: on distinct servers, with at most `parity_count`
// in a failure domain, and otherwise spread evenly over the domains. Those limits hold whichever of
// the choices are committed, because a fragment counts both where it is and where it is to go.
class FragmentPlacement {
 public:
  // A fragment of `stripe` with the server 0 has no location yet. Keeps no reference.
  FragmentPlacement(const proto::ClusterMap& map, std::vector<OnlineDisk> disks,
                    const proto::StripeRecord& stripe);

  // Draws a disk for fragment `index` in proportion to free space, in place of any earlier choice.
  // No disk is returned twice.
  std::optional<DiskAddress> choose_disk(int index, std::uint64_t random_value);
  // Returns a fragment for which choose_disk finds a failure domain with fewer of the others.
  std::optional<int> find_excess_fragment();
  // Returns how many other fragments are in the failure domain of `server`.
  [[nodiscard]] std::uint32_t count_domain_peers(int index, ServerId server) const;

 private:
  struct Location {
    ServerId current_server{};
    ServerId chosen_server{};
  };

  [[nodiscard]] bool has_other_fragment(int index, ServerId server) const;

  std::vector<OnlineDisk> disks_;
  std::map<ServerId, std::size_t> domain_indexes_;
  std::vector<Location> locations_;
  std::uint32_t parity_count_;
};

[[nodiscard]] bool can_store_fragment(const proto::ClusterMap& map, const OnlineDisk& disk,
                                      const proto::StripeRecord& stripe);

}  // namespace tetherfs::chunk
