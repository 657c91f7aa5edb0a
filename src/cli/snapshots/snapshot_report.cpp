#include "cli/snapshots/snapshot_report.h"

#include <algorithm>
#include <ranges>

#include <absl/strings/ascii.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/escape.h"
#include "cli/disk_report.h"
#include "cli/projects/time_argument.h"
#include "protocol/conversions.h"

namespace tetherfs::cli {

namespace {

using proto::TreeSnapshot;

auto list_existing_snapshots(const proto::TreeSnapshotCatalog& catalog) {
  return std::views::filter(catalog.snapshots(), [](const TreeSnapshot& snapshot) {
    return snapshot.state() != TreeSnapshot::DELETING;
  });
}

std::string format_state(const TreeSnapshot& snapshot) {
  return absl::AsciiStrToLower(TreeSnapshot::State_Name(snapshot.state()));
}

std::string format_creation_time(const TreeSnapshot& snapshot) {
  if (snapshot.creation_time() == 0) return "-";
  return absl::FormatTime("%Y-%m-%d %H:%M:%S", absl::FromUnixNanos(snapshot.creation_time()),
                          absl::LocalTimeZone());
}

void print_schedule(const proto::TreeSnapshotSchedule& schedule) {
  fmt::print("Schedule {}: every {}, keeps {}", schedule.name(),
             absl::FormatDuration(absl::Milliseconds(schedule.interval_milliseconds())),
             schedule.keep_count());
  if (!schedule.last_refusal().empty()) fmt::print("; overdue: {}", schedule.last_refusal());
  fmt::print("\n");
}

}  // namespace

void print_snapshots(const proto::TreeSnapshotCatalog& catalog, bool has_usage) {
  std::size_t name_width = 4;
  for (const TreeSnapshot& snapshot : list_existing_snapshots(catalog))
    name_width = std::max(name_width, snapshot.name().size());
  const auto print_row = [&](const auto&... cells) {
    fmt::print("{1:<{0}}  {2:<19}  {3:<8}  {4:>10}  {5:>10}\n", name_width, cells...);
  };
  const auto format_usage = [&](std::uint64_t byte_count) {
    return has_usage ? format_size(byte_count) : "-";
  };
  print_row("NAME", "CREATED", "STATE", "FILE DATA", "METADATA");
  for (const TreeSnapshot& snapshot : list_existing_snapshots(catalog)) {
    print_row(snapshot.name(), format_creation_time(snapshot),
              snapshot.state() == TreeSnapshot::READY && snapshot.pin_time() != 0
                  ? "pinned"
                  : format_state(snapshot),
              format_usage(snapshot.usage().chunk_bytes()),
              format_usage(snapshot.usage().metadata_bytes()));
  }
  for (const proto::TreeSnapshotSchedule& schedule : catalog.schedules()) print_schedule(schedule);
}

void print_snapshots_as_json(const proto::TreeSnapshotCatalog& catalog, bool has_usage) {
  nlohmann::ordered_json items = nlohmann::ordered_json::array();
  for (const TreeSnapshot& snapshot : list_existing_snapshots(catalog)) {
    nlohmann::ordered_json item = {{"name", snapshot.name()}, {"state", format_state(snapshot)}};
    if (snapshot.creation_time() != 0) {
      item["created"] = format_time(protocol::decode_time(snapshot.creation_time()));
      item["max_hold_microseconds"] = snapshot.max_hold_microseconds();
    }
    if (!snapshot.schedule().empty()) item["schedule"] = snapshot.schedule();
    if (snapshot.pin_time() != 0) item["pinned"] = true;
    if (has_usage) {
      item["data_bytes"] = snapshot.usage().chunk_bytes();
      item["metadata_bytes"] = snapshot.usage().metadata_bytes();
    }
    items.push_back(std::move(item));
  }
  fmt::print("{}\n", items.dump(2));
}

std::string describe_unknown_snapshot(std::string_view name) {
  return fmt::format("no snapshot is named \"{}\"; see tetherfs snapshot list", escape_name(name));
}

}  // namespace tetherfs::cli
