#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cluster/support/test_cluster.h"
#include "runtime/tls/tls_context.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {

// In place of a server id: the client routes each request itself.
inline constexpr int kAnyServer = 0;

// Returns a client with root credentials that sends every request to `server`.
[[nodiscard]] std::unique_ptr<BlockingClient> create_client(
    const TestCluster& cluster, int server = kAnyServer,
    std::chrono::milliseconds timeout = kDefaultTimeout);

// Throws std::runtime_error for an error.
template <typename T>
T get_value(Result<T> result, std::source_location location = std::source_location::current()) {
  if (!result) {
    throw std::runtime_error(fmt::format("{}:{}: unexpected error: {}", location.file_name(),
                                         location.line(), get_message(result.error())));
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// Returns "success" or the error's message, so that a failed comparison is readable.
template <typename T>
[[nodiscard]] std::string_view describe_result(const Result<T>& result) {
  return result ? "success" : get_message(result.error());
}

// Creates the directory `name` in the root, stored in `partition` modulo the partition count.
ObjectId create_top_directory(BlockingClient& client, const std::string& name,
                              std::uint32_t partition);

// Returns the output of `tetherfs status --json`.
[[nodiscard]] nlohmann::json get_status(const TestCluster& cluster);
// Waits until `partition` has a leader, and returns it.
[[nodiscard]] int find_leader(const TestCluster& cluster, int partition);
// Waits until each group is led by its preferred leader. Another replica can win the first
// election, and hands the group over 3 s later.
void wait_for_preferred_leaders(const TestCluster& cluster);

[[nodiscard]] std::shared_ptr<runtime::TlsContext> load_client_key(const TestCluster& cluster);
[[nodiscard]] std::shared_ptr<runtime::TlsContext> load_key(const TestCluster& cluster,
                                                            const std::filesystem::path& key_path);
[[nodiscard]] std::filesystem::path get_server_key_path(const TestCluster& cluster, int server);

// Returns the command line that runs `server` in the foreground.
[[nodiscard]] Arguments make_server_command(const TestCluster& cluster, int server);

[[nodiscard]] std::string get_address(const TestCluster& cluster, int server);
// Sets `key` in the config file of `server` to the TOML value `value`.
void set_config_value(const TestCluster& cluster, int server, std::string_view key,
                      std::string_view value);

}  // namespace tetherfs::cluster_test
