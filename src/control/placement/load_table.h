#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "control/placement/topology.h"

namespace tetherfs::control {

// The load of each server in one measure, and the rule for when to balance it.
class LoadTable {
 public:
  // `topology` must outlive the table. `shares` has the positive fraction of the mean load that
  // each server id should get. Without it, all get the same.
  explicit LoadTable(const Topology& topology, std::vector<double> shares = {})
      : topology_(topology), loads_(topology.get_id_limit()), shares_(std::move(shares)) {
    shares_.resize(loads_.size(), 1);
  }

  // Returns the load that `server` would have with `added_weight`, divided by its share.
  [[nodiscard]] double get_load(std::uint32_t server, double added_weight = 0) const {
    return (loads_[server] + added_weight) / shares_[server];
  }
  void add_load(std::uint32_t server, double weight) { loads_[server] += weight; }
  void transfer_load(std::uint32_t source, std::uint32_t target, double weight) {
    loads_[source] -= weight;
    loads_[target] += weight;
  }

  // Fixes the range in which a load counts as balanced: `tolerance` times the mean, to each side.
  void set_tolerance(double tolerance) {
    const double total_share = topology_.compute_mean(shares_);
    const double mean = total_share > 0 ? topology_.compute_mean(loads_) / total_share : 0;
    min_load_ = mean * (1 - tolerance);
    max_load_ = mean * (1 + tolerance);
  }
  [[nodiscard]] double get_max_load() const { return max_load_; }

  // A transfer for which this holds lowers the sum of the squared loads, each divided by its share,
  // so balancing ends. The margin keeps a small change of `weight` from making the reverse transfer
  // worthwhile.
  [[nodiscard]] bool improves_balance(std::uint32_t source, std::uint32_t target,
                                      double weight) const {
    constexpr double kMargin = 1.5;
    const double mean_change = (weight / shares_[source] + weight / shares_[target]) / 2;
    return get_load(source) - get_load(target) > kMargin * mean_change &&
           (get_load(source) > max_load_ || get_load(target) < min_load_);
  }

 private:
  const Topology& topology_;
  // Both by server id.
  std::vector<double> loads_;
  std::vector<double> shares_;
  double min_load_ = 0;
  double max_load_ = 0;
};

}  // namespace tetherfs::control
