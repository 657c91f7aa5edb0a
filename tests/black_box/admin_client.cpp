#include "black_box/admin_client.h"

#include <fmt/ranges.h>

namespace tetherfs::black_box {
namespace {

using cluster_test::CommandResult;

// Below cluster_test::kDefaultTimeout, so that the command reports what it waited for.
constexpr const char* kTimeoutOption = "--timeout-seconds=80";

}  // namespace

CommandResult AdminClient::run_command(cluster_test::Arguments arguments) const {
  arguments.insert(arguments.begin(), binary_);
  arguments.insert(arguments.end(), {"--config", config_path_});
  return cluster_test::run_command(arguments);
}

void AdminClient::repeat_until_success(const cluster_test::Arguments& arguments) const {
  // The last attempt may begin just before 70 s.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(80);
  CommandResult result;
  const bool has_succeeded = cluster_test::wait_until(
      [&] {
        result = run_command(arguments);
        return result.exit_status == 0;
      },
      std::chrono::seconds(70));
  if (!has_succeeded || std::chrono::steady_clock::now() > deadline) {
    throw ViolationError("availability",
                         fmt::format("{} did not succeed in time: {}", fmt::join(arguments, " "),
                                     result.error_output));
  }
}

nlohmann::json AdminClient::get_status() const {
  const CommandResult result = run_command({"status", "--json"});
  if (result.output.empty()) throw std::runtime_error("status failed: " + result.error_output);
  return nlohmann::json::parse(result.output);
}

std::map<int, std::uint64_t> AdminClient::get_counter_values(const std::string& name) const {
  const CommandResult result = run_command({"status", "--json"});
  if (result.output.empty()) return {};
  const nlohmann::json status = nlohmann::json::parse(result.output);
  const nlohmann::json::json_pointer pointer("/counters/" + name);
  std::map<int, std::uint64_t> values;
  for (const nlohmann::json& server : status.value("servers", nlohmann::json::array())) {
    if (server.contains(pointer)) values.emplace(server.at("id"), server.at(pointer));
  }
  return values;
}

void AdminClient::wait_until_healthy() const {
  const CommandResult result = run_command({"status", "--wait", kTimeoutOption});
  if (result.exit_status == 0) return;
  throw ViolationError("availability",
                       "the cluster is not healthy although no fault is in effect\n" +
                           run_command({"status"}).output + result.error_output);
}

void AdminClient::run_fsck() const {
  const CommandResult result = run_command({"fsck", kTimeoutOption});
  if (result.exit_status != 0) throw ViolationError("fsck", result.output + result.error_output);
}

}  // namespace tetherfs::black_box
