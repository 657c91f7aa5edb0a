#include "bench/workload.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/content_limits.h"
#include "base/ids.h"
#include "bench/cold_start/cold_start.h"
#include "bench/create/create.h"
#include "bench/handle_storm/handle_storm.h"
#include "bench/hot_directory/hot_directory.h"
#include "bench/identity_reuse/identity_reuse.h"
#include "bench/lock_handoff/lock_handoff.h"
#include "bench/measurement.h"
#include "bench/mix/mix.h"
#include "bench/overload/overload.h"
#include "bench/publish/publish.h"
#include "bench/recall/recall.h"
#include "bench/rename_only/rename_only.h"
#include "bench/rename_over/rename_over.h"
#include "bench/rename_race/rename_race.h"
#include "bench/stream/stream.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kClientsPerProject = 50;

constexpr auto kWorkloadTypes = std::to_array<WorkloadType>({
    {"mix", create_mix_workload},
    {"cold-start", create_cold_start_workload, 1000},
    {"publish", create_publish_workload},
    {"stream", create_stream_workload, 4, kMaxFileBytes},
    {.name = "create", .create = create_file_creation_workload, .needs_library = true},
    {.name = "rename-race",
     .create = create_rename_race_workload,
     .default_client_count = 200,
     .default_concurrency = 2000,
     .needs_library = true,
     .needs_server_figures = true},
    {.name = "handle-storm",
     .create = create_handle_storm_workload,
     .default_client_count = 200,
     .needs_library = true,
     .needs_server_figures = true,
     .injects_fault = true},
    {.name = "identity-reuse",
     .create = create_identity_reuse_workload,
     .needs_library = true,
     .needs_server_figures = true},
    {.name = "hot-directory", .create = create_hot_directory_workload, .needs_library = true},
    {.name = "recall",
     .create = create_recall_workload,
     .needs_library = true,
     .needs_server_figures = true},
    {.name = "rename-files", .create = create_file_rename_workload, .needs_library = true},
    {.name = "rename-directories",
     .create = create_directory_rename_workload,
     .needs_library = true},
    {.name = "rename-over",
     .create = create_rename_over_workload,
     .needs_library = true,
     .needs_server_figures = true},
    {.name = "lock-handoff", .create = create_lock_handoff_workload, .needs_library = true},
    {.name = "overload", .create = create_overload_workload, .needs_library = true},
});

}  // namespace

void Workload::measure(Measurement& measurement, const WorkloadClients& clients) {
  measurement.run_on_schedule(clients);
}

std::size_t WorkloadOptions::get_project_count() const {
  return (client_count + kClientsPerProject - 1) / kClientsPerProject;
}

std::size_t WorkloadOptions::get_project(std::size_t client_index) const {
  return client_index * get_project_count() / client_count;
}

std::uint64_t WorkloadOptions::derive_seed(std::initializer_list<std::uint64_t> keys) const {
  return XXH3_64bits_withSeed(keys.begin(), keys.size() * sizeof(std::uint64_t), seed);
}

std::span<const WorkloadType> get_workload_types() { return kWorkloadTypes; }

bool spans_partitions(std::initializer_list<ObjectId> ids) {
  return std::ranges::adjacent_find(ids, std::not_equal_to{}, get_partition) != ids.end();
}

}  // namespace tetherfs::bench
