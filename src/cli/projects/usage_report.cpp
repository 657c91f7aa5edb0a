#include "cli/projects/usage_report.h"

#include <algorithm>
#include <array>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "cli/activity/activity_query.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;
using protocol::UsageScope;

struct UsageWithTrash : QuotaUsage {
  std::uint64_t trash_byte_count = 0;
  std::uint64_t trash_file_count = 0;
};
using Row = std::pair<UsageScope, UsageWithTrash>;

std::vector<Row> compute_rows(const proto::GetUsageReply& usage,
                              const std::set<UsageScope>& scopes) {
  std::map<UsageScope, UsageWithTrash> sums;
  for (const proto::Quota& quota : usage.table().quotas()) {
    sums[protocol::decode(quota.scope())] = {protocol::decode(quota)};
  }
  for (const proto::UsageCounter& counter : usage.counters()) {
    for (const UsageScope scope : protocol::decode(counter.scope()).list_quota_scopes()) {
      sums[scope].byte_count += counter.usage().byte_count();
      sums[scope].file_count += counter.usage().file_count();
      sums[scope].trash_byte_count += counter.usage().trash_byte_count();
      sums[scope].trash_file_count += counter.usage().trash_file_count();
    }
  }
  std::vector<Row> rows;
  rows.reserve(scopes.size());
  for (const UsageScope scope : scopes) rows.emplace_back(scope, sums[scope]);
  std::ranges::sort(rows, {},
                    [](const Row& row) { return std::pair(~row.second.byte_count, row.first); });
  return rows;
}

std::string format_bytes(std::uint64_t byte_count) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  auto size = static_cast<double>(byte_count);
  std::size_t unit = 0;
  for (; size >= 1024 && unit + 1 < kUnits.size(); ++unit) size /= 1024;
  return fmt::format("{:.{}f} {}", size, unit == 0 ? 0 : 1, kUnits.at(unit));
}

// No project name has parentheses.
std::string get_project_name(const proto::ProjectTable& table, std::uint64_t id) {
  if (id == 0) return "(none)";
  const auto project = std::ranges::find(table.projects(), id, &proto::Project::id);
  return project != table.projects().end() ? project->name() : fmt::format("(removed:{})", id);
}

Json encode_row(const proto::ProjectTable& table, const Row& row, bool is_json) {
  const auto& [scope, usage] = row;
  const auto encode_bytes = [&](std::uint64_t byte_count) {
    return is_json ? Json(byte_count) : Json(format_bytes(byte_count));
  };
  return {{"project", scope.has_project() ? Json(get_project_name(table, scope.project)) : Json()},
          {"uid", scope.has_uid() ? Json(scope.uid) : Json()},
          {"bytes", encode_bytes(usage.byte_count)},
          {"max_bytes", usage.max_bytes ? encode_bytes(*usage.max_bytes) : Json()},
          {"files", usage.file_count},
          {"max_files", usage.max_files ? Json(*usage.max_files) : Json()},
          {"trash_bytes", encode_bytes(usage.trash_byte_count)},
          {"trash_files", usage.trash_file_count}};
}

}  // namespace

int print_usage(const proto::GetUsageReply& usage, const std::set<UsageScope>& scopes,
                bool is_json) {
  Json rows = Json::array();
  for (const Row& row : compute_rows(usage, scopes)) {
    rows.push_back(encode_row(usage.table(), row, is_json));
  }
  if (is_json) {
    fmt::print("{}\n", rows.dump(2));
  } else {
    print_table(rows);
  }
  const auto warning = describe_missing_usage(usage);
  if (warning) print_error(*warning);
  return warning ? kExitUnavailable : kExitSuccess;
}

}  // namespace tetherfs::cli
