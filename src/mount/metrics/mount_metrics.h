#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "metrics/endpoint.h"
#include "metrics/loop_query.h"
#include "mount/cache/directory_cache_counters.h"
#include "mount/metrics/upcall_recorder.h"
#include "tetherfs/client_counters.h"
#include "vfs/pages/page_files.h"

namespace tetherfs::mount {

struct MountState;

// Serves the metrics of docs/monitoring.md, and makes `state` record its upcalls meanwhile.
class MountMetrics {
 public:
  // Construct and destroy it while the event loop does not run. Throws SetupError.
  MountMetrics(MountState& state, const std::string& address);
  MountMetrics(const MountMetrics&) = delete;
  MountMetrics& operator=(const MountMetrics&) = delete;
  ~MountMetrics();

 private:
  struct Snapshot {
    ClientCounters client;
    std::uint64_t lost_write_count = 0;
    std::size_t pending_upcall_count = 0;
    DirectoryCacheCounters directories{};
    bool has_page_cache = false;
    vfs::PageCounters pages{};
  };

  void collect_metrics(metrics::MetricSet& metrics);

  MountState& state_;
  UpcallRecorder recorder_;
  metrics::LoopQuery<Snapshot> query_;
  metrics::Endpoint endpoint_;
};

}  // namespace tetherfs::mount
