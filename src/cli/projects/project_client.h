#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include <CLI/CLI.hpp>

#include "protocol/rpc.pb.h"

namespace tetherfs::cli {

// The requests of the commands `project`, `quota` and `usage`. Each function throws on a failure.
struct ProjectClient {
  // Adds --config and --timeout-seconds, which set the members.
  void add_options(CLI::App& command, bool needs_admin_key);

  // Returns the table and the progress, without counters.
  [[nodiscard]] proto::GetUsageReply fetch_state() const;
  // Also returns all counters. Waits a few seconds for partitions that have not reported yet.
  [[nodiscard]] proto::GetUsageReply fetch_usage() const;
  // Returns the path of each project's root by project id. A removed root has none.
  [[nodiscard]] std::map<std::uint64_t, std::string> resolve_roots(
      const proto::ProjectTable& table) const;

  // Returns the project `name`, and the path of its root.
  [[nodiscard]] std::pair<proto::Project, std::string> find_project(const std::string& name) const;

  // Returns once every partition follows the change.
  [[nodiscard]] proto::ChangeProjectsReply apply_change(
      const proto::ChangeProjectsRequest& change) const;
  // Has no timeout while every partition reports.
  void wait_for_retagging(std::uint64_t project) const;

  std::filesystem::path config_path;
  double timeout_seconds = 30;
};

// Throws if `table` has no such project.
[[nodiscard]] std::uint64_t get_project_id(const proto::ProjectTable& table,
                                           const std::string& name);

// Returns why the counters of `usage` are incomplete or outdated, if they are.
[[nodiscard]] std::optional<std::string> describe_missing_usage(const proto::GetUsageReply& usage);

}  // namespace tetherfs::cli
