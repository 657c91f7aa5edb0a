#pragma once

#include <cstdint>
#include <vector>

#include "control/topology.h"

namespace tetherfs::control {

// The load of each server in one measure, and the rule for when to balance it.
class LoadTable {
 public:
  // `topology` must outlive the table.
  explicit LoadTable(const Topology& topology)
      : topology_(topology), loads_(topology.get_id_limit()) {}

  [[nodiscard]] double get_load(std::uint32_t server) const { return loads_[server]; }
  void add_load(std::uint32_t server, double weight) { loads_[server] += weight; }
  void transfer_load(std::uint32_t source, std::uint32_t target, double weight) {
    loads_[source] -= weight;
    loads_[target] += weight;
  }

  // Fixes the range in which a load counts as balanced: `tolerance` times the mean, to each side.
  void set_tolerance(double tolerance) {
    const double mean = topology_.compute_mean(loads_);
    min_load_ = mean * (1 - tolerance);
    max_load_ = mean * (1 + tolerance);
  }

  // A transfer for which this holds lowers the sum of the squared loads, so balancing ends. The
  // margin keeps a small change of `weight` from making the reverse transfer worthwhile.
  [[nodiscard]] bool is_transfer_worthwhile(std::uint32_t source, std::uint32_t target,
                                            double weight) const {
    constexpr double kMargin = 1.5;
    return loads_[source] - loads_[target] > kMargin * weight &&
           (loads_[source] > max_load_ || loads_[target] < min_load_);
  }

 private:
  const Topology& topology_;
  std::vector<double> loads_;  // By server id.
  double min_load_ = 0;
  double max_load_ = 0;
};

}  // namespace tetherfs::control
