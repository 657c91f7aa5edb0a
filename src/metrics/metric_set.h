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
  template <typename Number>
  void add_counter(const std::string& name, const char* help, Number value,
                   const Labels& labels = {}) {
    get_metric(name, help, prometheus::MetricType::Counter, labels).counter.value +=
        static_cast<double>(value);
  }
  template <typename Number>
  void add_gauge(const std::string& name, const char* help, Number value,
                 const Labels& labels = {}) {
    get_metric(name, help, prometheus::MetricType::Gauge, labels).gauge.value +=
        static_cast<double>(value);
  }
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
