#include "metrics/metric_set.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace tetherfs::metrics {

using prometheus::MetricType;

void MetricSet::add_histogram(const std::string& name, const char* help,
                              const runtime::LatencyHistogram::Totals& totals,
                              const Labels& labels) {
  const auto& bounds = runtime::LatencyHistogram::kUpperBoundMicroseconds;
  prometheus::ClientMetric::Histogram histogram{.sample_sum = totals.seconds};
  for (std::size_t index = 0; index < totals.bucket_counts.size(); ++index) {
    histogram.sample_count += totals.bucket_counts[index];
    histogram.bucket.push_back({.cumulative_count = histogram.sample_count,
                                .upper_bound = index < bounds.size()
                                                   ? static_cast<double>(bounds[index]) / 1e6
                                                   : std::numeric_limits<double>::infinity()});
  }
  if (histogram.sample_count == 0) return;
  get_metric(name, help, MetricType::Histogram, labels).histogram = std::move(histogram);
}

std::vector<prometheus::MetricFamily> MetricSet::take_families() {
  std::vector<prometheus::MetricFamily> families;
  for (auto& [name, family] : std::exchange(families_, {})) families.push_back(std::move(family));
  return families;
}

prometheus::ClientMetric& MetricSet::get_metric(const std::string& name, const char* help,
                                                MetricType type, const Labels& labels) {
  auto& metrics = families_.try_emplace(name, prometheus::MetricFamily{name, help, type, {}})
                      .first->second.metric;
  const auto metric = std::ranges::find(metrics, labels, &prometheus::ClientMetric::label);
  return metric != metrics.end() ? *metric
                                 : metrics.emplace_back(prometheus::ClientMetric{.label = labels});
}

}  // namespace tetherfs::metrics
