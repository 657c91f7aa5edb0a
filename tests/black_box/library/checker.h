#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "black_box/workload.h"
#include "runtime/event_loop.h"
#include "runtime/net/network.h"
#include "simulation/runtime/random.h"
#include "tetherfs/client.h"

namespace tetherfs::black_box::library {

using namespace std::chrono_literals;

// The first clients route their own requests. Each later one is pinned to one server.
inline constexpr std::size_t kRoutingClientCount = 2;

// Returns 0 for a routing client.
[[nodiscard]] constexpr int get_pinned_server(std::size_t client_index) {
  return client_index < kRoutingClientCount
             ? 0
             : static_cast<int>(client_index - kRoutingClientCount) + 1;
}

[[nodiscard]] inline Context make_unlimited_context() { return {.timeout = std::nullopt}; }
// For a call whose server may be down, and for which other clients wait.
[[nodiscard]] inline Context make_short_context() { return {.timeout = 300ms}; }

// What all checkers share. They run on `loop`.
struct Environment {
  const WorkloadContext& context;
  runtime::EventLoop& loop;
  runtime::Network& network;
  runtime::Executor& history_executor;
  simulation::Random random;
  runtime::Duration max_think_time{};
  WorkloadReport report;
  std::function<void()> on_violation;
};

// By client index. An expired lock fails every change of its client, so a scenario that takes locks
// must not share its clients.
using Clients = std::vector<std::shared_ptr<Client>>;

[[nodiscard]] Clients create_clients(const Environment& environment);

struct Directory {
  struct Component {
    std::string name;
    Attributes attributes;  // As of its creation.
  };

  [[nodiscard]] ObjectId get_id() const;
  [[nodiscard]] std::string get_path() const;

  std::vector<Component> components;  // From the root.
};

// The clients, the directory and the report of the checker of one promise.
class Checker {
 public:
  using Worker = std::function<Task<void>(std::size_t client_index)>;

  Checker(Environment& environment, Clients clients, std::string_view promise, Directory directory);

  // Returns a checker of the same promise, with new clients and the new subdirectory `name`.
  Task<Checker> create_isolated_checker(std::string name) const;

  [[nodiscard]] const WorkloadContext& get_context() const { return environment_.context; }
  [[nodiscard]] runtime::EventLoop& get_loop() const { return environment_.loop; }
  [[nodiscard]] runtime::Executor& get_history_executor() const {
    return environment_.history_executor;
  }
  [[nodiscard]] simulation::Random& get_random() const { return environment_.random; }
  [[nodiscard]] const Directory& get_directory() const { return directory_; }
  [[nodiscard]] bool is_running() const { return !get_context().stop.stop_requested(); }

  [[nodiscard]] std::size_t get_client_count() const { return clients_.size(); }
  [[nodiscard]] Client& get_client(std::size_t index) const { return *clients_[index]; }
  [[nodiscard]] std::size_t choose_client() const;
  [[nodiscard]] std::size_t choose_routing_client() const;
  // Returns a routing client that no other checker uses.
  [[nodiscard]] std::unique_ptr<Client> create_client(
      const std::filesystem::path& config_path) const;

  // Runs one worker per client, so that those of the other servers continue while one is down.
  Task<void> run_workers(Worker worker) const;
  // Bounds the load. Returns sooner the fewer checkers run.
  Task<void> wait_think_time() const;

  // Each retries until the directory exists. Without `partition`, it is in a random one.
  Task<Directory> create_directory(Directory parent, std::string name,
                                   std::optional<std::uint32_t> partition = std::nullopt) const;
  // The directories are in consecutive partitions.
  Task<std::vector<ObjectId>> create_directories(Directory parent, std::size_t count) const;
  Task<Attributes> create_file(ObjectId directory, std::string name,
                               std::string content = {}) const;

  // Whether a mutation that was sent at `start` without a timeout may end with `error`, because a
  // wrong clock has expired the client's session.
  [[nodiscard]] bool is_permitted_failure(Error error, WallTime start) const;
  // The creation of an object may also fail while the numbers of its partition are used up.
  [[nodiscard]] bool is_permitted_creation_failure(Error error, WallTime start) const;

  // Returns a name that no other call returns.
  [[nodiscard]] std::string generate_name(std::string_view prefix);

  // Adds to the count "PROMISE.name".
  void add_count(std::string_view name, std::uint64_t count = 1) const;
  // Adds to a count that all checkers share.
  void add_total(std::string_view name, std::uint64_t count) const;
  // Also adds to "PROMISE.name_during_faults" if a fault was in effect since `start`.
  void add_count_since(std::string_view name, WallTime start, std::uint64_t count = 1) const;
  // Ends the workload, though the caller may run until its next suspension. Only the first
  // violation is kept.
  void report_violation(std::string history) const;

 private:
  Environment& environment_;
  Clients clients_;
  std::string promise_;
  Directory directory_;
  std::uint64_t name_count_ = 0;
};

}  // namespace tetherfs::black_box::library
