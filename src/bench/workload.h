#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/content_limits.h"
#include "bench/backends/backend.h"
#include "bench/backends/client_pool.h"
#include "rpc/routing/router.h"

namespace tetherfs::bench {

struct RenameTraits {
  bool is_cross_directory = false;
  // The directories, the moved object and the replaced object are not all in one partition.
  // Meaningful only on TetherFS.
  bool is_cross_partition = false;
  bool moves_directory = false;
  bool replaces_target = false;
};

// One application call and the check of its answer.
struct Operation {
  std::string_view name;  // A string literal. The report counts operations by it.
  Task<void> task;        // Throws Violation.
  // After a violation in a mutation the expected state is unknown, so the client stops.
  bool is_mutation = false;
  std::optional<RenameTraits> rename = std::nullopt;
  std::uint64_t byte_count = 0;  // File data that counts toward a bandwidth.
};

// The generator and the expected state of one client. It has one operation in flight.
class WorkloadClient {
 public:
  virtual ~WorkloadClient() = default;

  // Runs once on each client before the measurement. Throws Violation.
  virtual Task<void> prepare() = 0;
  // The caller awaits the result before it calls again. `elapsed` is the time since the start of
  // the measurement.
  virtual Operation generate_operation(runtime::Duration elapsed) = 0;
  // Runs after the operation's task has succeeded. Changes what depends on the answer.
  virtual void classify_operation(Operation& /*operation*/) const {}
  // Returns whether generate_operation has nothing left.
  [[nodiscard]] virtual bool is_finished() const { return false; }
  // Returns an operation that is measured after the client's last one, however its schedule ended.
  virtual std::optional<Operation> generate_final_operation() { return std::nullopt; }
};

using WorkloadClients = std::vector<std::unique_ptr<WorkloadClient>>;

class Measurement;

// The state that the clients of one run share.
class Workload {
 public:
  virtual ~Workload() = default;

  // Builds the tree in the empty directory `root`. Throws SetupError.
  virtual void preload(ClientPool& pool, const Directory& root) = 0;
  // Called after preload. The workload and `context` outlive the result.
  [[nodiscard]] virtual std::unique_ptr<WorkloadClient> create_client(ClientContext& context) = 0;
  // Runs the measured phases. The default is `clients` on the schedule.
  virtual void measure(Measurement& measurement, const WorkloadClients& clients);
  // Checks the final state and adds the workload's own figures. Its calls are not measured.
  virtual void verify(Measurement& /*measurement*/) {}
  // Runs after the measurement, with the location of `root`. Throws Violation.
  virtual Task<void> clean_up(Backend& /*backend*/, const Location& /*root*/) { co_return; }
};

inline constexpr std::size_t kDefaultClientCount = 64;

struct WorkloadOptions {
  std::size_t client_count = kDefaultClientCount;
  std::size_t file_count = 100'000;
  std::size_t open_file_count = 0;           // Per client of `mix`.
  std::optional<std::size_t> content_bytes;  // Empty selects the workload's default.
  std::uint64_t seed = 0;
  // For mix: the files per second that its clients create in the root, which is on every path.
  double ancestor_rate = 0;
  // For mix: a name in the root. If set, all runs with this name read one shared directory.
  std::optional<std::string> shared_directory_name;
  runtime::Duration idle_duration{};  // For cold-start.
  // Makes a server fail. Throws SetupError. May be empty.
  std::function<void()> inject_fault;
  // The placement map at the start of the run. Set if the workload needs the library.
  rpc::SharedClusterMap cluster_map;

  // Clients form projects of at most 50 consecutive indexes.
  [[nodiscard]] std::size_t get_project_count() const;
  [[nodiscard]] std::size_t get_project(std::size_t client_index) const;
  // Returns a seed for the stream of random numbers that `keys` identify.
  [[nodiscard]] std::uint64_t derive_seed(std::initializer_list<std::uint64_t> keys) const;
};

struct WorkloadType {
  std::string_view name;
  std::unique_ptr<Workload> (*create)(const WorkloadOptions& options);
  std::size_t default_client_count = kDefaultClientCount;
  std::size_t max_content_bytes = kMaxReadFileBytes;
  // Operations in flight over all clients, if that is more than one per client.
  std::size_t default_concurrency = 0;
  bool needs_library = false;
  bool needs_server_figures = false;
  bool injects_fault = false;
};

// Returns every registered workload.
[[nodiscard]] std::span<const WorkloadType> get_workload_types();

// Returns whether `ids` belong to more than one partition.
[[nodiscard]] bool spans_partitions(std::initializer_list<ObjectId> ids);

}  // namespace tetherfs::bench
