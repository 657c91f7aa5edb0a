#include "cli/disk_report.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <optional>

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "base/config_file.h"
#include "base/units.h"
#include "protocol/space.h"

namespace tetherfs::cli {
namespace {

using control::ServerHealth;
using proto::DiskRecord;
using proto::DiskStatus;
using Json = nlohmann::ordered_json;

// The chunk directory within the data directory has no id.
std::string format_disk_id(const DiskRecord& record) {
  return record.id() == 0 ? "-" : format_config_id(record.id());
}

const char* get_state_name(const ServerHealth& server, const DiskStatus& disk) {
  if (disk.record().state() == DiskRecord::FAILED) return "failed";
  if (disk.record().state() == DiskRecord::REMOVED) return "removed";
  if (server.error) return "unknown";
  if (disk.condition() == DiskStatus::DETACHED) return "missing";
  if (disk.condition() != DiskStatus::ONLINE) return "stalled";
  if (disk.record().state() == DiskRecord::REMOVING) return "removing";
  if (disk.is_standby()) return "standby";
  return control::is_full(disk.space()) ? "full" : "active";
}

std::uint64_t get_capacity(const DiskStatus& disk) {
  return disk.has_space() ? disk.space().total_bytes() : disk.record().capacity_bytes();
}

std::string format_duration(std::uint64_t seconds) {
  if (seconds < 120) return fmt::format("{} s", seconds);
  if (seconds < 7200) return fmt::format("{} min", seconds / 60);
  return fmt::format("{} h {} min", seconds / 3600, seconds / 60 % 60);
}

// Assumes the mean rate so far.
std::optional<std::uint64_t> estimate_remaining_seconds(const proto::TransferProgress& progress) {
  if (progress.finished_count() == 0) return std::nullopt;
  const double seconds_per_chunk = static_cast<double>(progress.elapsed_milliseconds()) / 1000 /
                                   static_cast<double>(progress.finished_count());
  return static_cast<std::uint64_t>(
      std::ceil(seconds_per_chunk * static_cast<double>(progress.remaining_count())));
}

bool has_directory_error(const ServerHealth& server, const std::string& path) {
  return std::ranges::any_of(server.status.disk_errors(), [&](const std::string& error) {
    return absl::StrContains(error, path + ":") || absl::StrContains(error, path + "/");
  });
}

void print_transfers(const ServerHealth& server) {
  if (server.status.chunk_repair().remaining_count() > 0) {
    fmt::print("Repairing server {}: {}\n", server.info.id(),
               describe_transfer(server.status.chunk_repair()));
  }
  for (const DiskStatus& disk : server.status.disks()) {
    if (disk.evacuation().remaining_count() == 0) continue;
    fmt::print("Emptying {} of server {}: {}\n", disk.record().path(), server.info.id(),
               describe_transfer(disk.evacuation()));
  }
}

}  // namespace

std::string format_size(std::uint64_t byte_count) {
  constexpr std::array kUnits{"MiB", "GiB", "TiB", "PiB"};
  double size = static_cast<double>(byte_count) / kMebibyte;
  std::size_t unit = 0;
  for (; size >= 1024 && unit + 1 < kUnits.size(); ++unit) size /= 1024;
  return fmt::format("{:.1f} {}", size, kUnits.at(unit));
}

std::vector<DiskStatus> list_disks(const ServerHealth& server) {
  if (!server.error) return {server.status.disks().begin(), server.status.disks().end()};
  std::vector<DiskStatus> disks;
  for (const DiskRecord& record : server.info.disks())
    *disks.emplace_back().mutable_record() = record;
  return disks;
}

std::string describe_transfer(const proto::TransferProgress& progress, std::string_view unit) {
  const std::optional<std::uint64_t> seconds = estimate_remaining_seconds(progress);
  return fmt::format("{} of {} {} done{}", progress.finished_count(),
                     progress.finished_count() + progress.remaining_count(), unit,
                     seconds ? fmt::format(", about {} left", format_duration(*seconds)) : "");
}

std::vector<std::string> describe_disk_problems(const ServerHealth& server) {
  std::vector<std::string> problems;
  for (const DiskStatus& disk : server.status.disks()) {
    const DiskRecord& record = disk.record();
    const std::string name =
        fmt::format("disk {} of server {}{}{}", format_disk_id(record), server.info.id(),
                    record.path().empty() ? "" : " at ", record.path());
    if (record.state() == DiskRecord::REMOVED) continue;
    if (record.state() == DiskRecord::FAILED) {
      problems.push_back(fmt::format("{} has failed ({}); replace it, and run disk remove", name,
                                     record.failure_cause()));
    } else if (disk.condition() == DiskStatus::DETACHED) {
      problems.push_back(fmt::format("{} is missing; {}, or run disk fail", name,
                                     has_directory_error(server, record.path())
                                         ? "correct the error of its path"
                                         : "mount it at a path of chunk_directories"));
    } else if (disk.condition() != DiskStatus::ONLINE) {
      problems.push_back(fmt::format("{} is stalled", name));
    }
  }
  for (const std::string& error : server.status.disk_errors()) {
    problems.push_back(fmt::format("server {}: {}", server.info.id(), error));
  }
  return problems;
}

Json encode_transfer(const proto::TransferProgress& progress) {
  if (progress.remaining_count() == 0) return nullptr;
  const std::optional<std::uint64_t> seconds = estimate_remaining_seconds(progress);
  return {{"finished_chunk_count", progress.finished_count()},
          {"remaining_chunk_count", progress.remaining_count()},
          {"remaining_seconds", seconds ? Json(*seconds) : Json()}};
}

Json encode_disks(const ServerHealth& server) {
  Json disks = Json::array();
  for (const DiskStatus& disk : list_disks(server)) {
    const DiskRecord& record = disk.record();
    disks.push_back({{"id", record.id() == 0 ? Json() : Json(format_disk_id(record))},
                     {"server", server.info.id()},
                     {"path", record.path()},
                     {"state", get_state_name(server, disk)},
                     {"capacity_bytes", get_capacity(disk)},
                     {"used_bytes", disk.has_space() ? Json(disk.space().used_bytes()) : Json()},
                     {"available_bytes", disk.space().available_bytes()},
                     {"evacuation", encode_transfer(disk.evacuation())}});
  }
  return disks;
}

void print_disks(const control::ClusterHealth& health) {
  constexpr const char* kRowFormat = "{:>6}  {:<16}  {:<8}  {:>10}  {:>10}  {:>10}  {}\n";
  fmt::print(kRowFormat, "SERVER", "DISK", "STATE", "SIZE", "USED", "AVAILABLE", "PATH");
  for (const ServerHealth& server : health.servers) {
    for (const DiskStatus& disk : list_disks(server)) {
      fmt::print(kRowFormat, server.info.id(), format_disk_id(disk.record()),
                 get_state_name(server, disk), format_size(get_capacity(disk)),
                 disk.has_space() ? format_size(disk.space().used_bytes()) : "-",
                 disk.has_space() ? format_size(disk.space().available_bytes()) : "-",
                 disk.record().path());
    }
  }
  for (const ServerHealth& server : health.servers) print_transfers(server);
}

bool is_server_full(const ServerHealth& server) {
  return protocol::lacks_writable_disk(server.get_chunk_space())
             ? server.status.disk_space().is_full()
             : server.is_disk_full();
}

}  // namespace tetherfs::cli
