#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <stdexcept>
#include <string>
#include <utility>

#include <nlohmann/json.hpp>

#include "cluster/support/process.h"

namespace tetherfs::black_box {

// A broken promise that the test detects outside the workloads.
struct ViolationError : std::runtime_error {
  ViolationError(std::string promise_name, const std::string& message)
      : std::runtime_error(message), promise(std::move(promise_name)) {}

  std::string promise;
};

// Runs the administrative commands of `tetherfs` against one cluster. Thread-safe.
class AdminClient {
 public:
  AdminClient(std::filesystem::path binary, std::filesystem::path config_path)
      : binary_(std::move(binary)), config_path_(std::move(config_path)) {}

  // `arguments` begins with the name of the command.
  cluster_test::CommandResult run_command(cluster_test::Arguments arguments) const;
  // Repeats a command that a fault may refuse or delay. Throws ViolationError after 80 s.
  void repeat_until_success(const cluster_test::Arguments& arguments) const;

  // Returns the output of `status --json`. Throws std::runtime_error if there is none.
  [[nodiscard]] nlohmann::json get_status() const;
  // Returns the counter `name` of each server that answers, by server id.
  [[nodiscard]] std::map<int, std::uint64_t> get_counter_values(const std::string& name) const;
  // Returns when every group is fully replicated and no replica moves. Throws ViolationError after
  // a timeout.
  void wait_until_healthy() const;
  // Throws ViolationError unless `fsck` succeeds.
  void run_fsck() const;

 private:
  std::filesystem::path binary_;
  std::filesystem::path config_path_;
};

}  // namespace tetherfs::black_box
