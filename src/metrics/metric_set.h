#pragma once

#include <map>
#include <string>
#include <vector>

#include <prometheus/metric_family.h>

#include "runtime/latency_histogram.h"

namespace tetherfs::metrics {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// The values of one scrape. Values with the same name and labels are added up.
class MetricSet {
 public:
  void add_counter(const std::string& name, const char* help, double value,
                   const Labels& labels = {});
  void add_gauge(const std::string& name, const char* help, double value,
                 const Labels& labels = {});
  // Omits an empty histogram. Call once per name and labels.
  void add_histogram(const std::string& name, const char* help,
                     const runtime::LatencyHistogram::Totals& totals, const Labels& labels);

  [[nodiscard]] std::vector<prometheus::MetricFamily> take_families();

 private:
  prometheus::ClientMetric& get_metric(const std::string& name, const char* help,
                                       prometheus::MetricType type, const Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace tetherfs::metrics
