#include "chunk/coding/cluster_disks.h"

#include <algorithm>
#include <utility>

#include "protocol/cluster_map.h"
#include "protocol/server_timeout.h"
#include "runtime/timer.h"

namespace tetherfs::chunk {
namespace {

using proto::DiskRecord;
using proto::DiskStatus;
using proto::ServerInfo;

// Bounds the polls that a shard sends per ServiceOptions::coding_interval.
constexpr int kMaxPollsPerInterval = 20;
// Stands for the size of a disk that reports none.
constexpr std::uint64_t kUnlimitedBytes = std::uint64_t{1} << 40;

// The map lists no built-in disk, and drops a removed one.
DiskRecord::State get_mapped_state(const ServerInfo& server, std::uint64_t disk) {
  if (disk == 0) return DiskRecord::ACTIVE;
  const auto record = std::ranges::find(server.disks(), disk, &DiskRecord::id);
  return record == server.disks().end() ? DiskRecord::REMOVED : record->state();
}

}  // namespace

void ClusterDisks::start_polling() {
  if (task_.get_task_count() == 0) task_.spawn(follow_servers());
}

runtime::Duration ClusterDisks::get_poll_interval() const {
  return options_.coding_interval * std::max(1, map_.servers_size() / kMaxPollsPerInterval);
}

Task<void> ClusterDisks::follow_servers() {
  // The first call may come while the shard is being constructed.
  co_await runtime::sleep_for(loop_, {});
  while (true) {
    for (const ServerInfo& server : map_.servers()) {
      runtime::TaskScope& poll = polls_[ServerId{server.id()}];
      if (poll.get_task_count() == 0) poll.spawn(poll_server(ServerId{server.id()}));
    }
    co_await runtime::sleep_for(loop_, get_poll_interval());
  }
}

Task<void> ClusterDisks::poll_server(ServerId server) {
  while (protocol::find_server(map_, server) != nullptr) {
    auto request = std::make_shared<proto::Request>();
    request->set_group(to_underlying(kFirstChunkGroup));
    request->mutable_get_disks();
    Result<proto::Response> response = co_await call_server_(server, std::move(request));
    const runtime::MonotonicTime now = loop_.get_monotonic_time();
    Report& report = reports_.try_emplace(server, Report{.change_time = now}).first->second;
    if (response) {
      if (!report.reply) report.change_time = now;
      for (const DiskStatus& disk : response->disks().disks()) {
        if (disk.condition() == DiskStatus::ONLINE)
          report.last_online_times[disk.record().id()] = now;
      }
      report.reply = std::move(*response->mutable_disks());
    } else if (response.error() != Error::kOverloaded && report.reply) {
      report = {.change_time = now};
    }
    co_await runtime::sleep_for(loop_, get_poll_interval());
  }
  reports_.erase(server);
}

bool ClusterDisks::has_polled_all_servers() const {
  return std::ranges::all_of(map_.servers(), [&](const ServerInfo& server) {
    return reports_.contains(ServerId{server.id()});
  });
}

DiskCondition ClusterDisks::get_condition(DiskAddress address) const {
  const ServerInfo* server = protocol::find_server(map_, address.server);
  if (server == nullptr) {
    return protocol::is_server_removed(map_, address.server) ? DiskCondition::kGone
                                                             : DiskCondition::kOffline;
  }
  if (get_mapped_state(*server, address.disk) >= DiskRecord::FAILED) return DiskCondition::kGone;
  const auto report = reports_.find(address.server);
  if (report == reports_.end()) return DiskCondition::kOffline;
  const bool is_leaving = server->state() == ServerInfo::REMOVING;
  if (!report->second.reply) {
    // A server whose replicas have no replacement never becomes lost.
    const bool has_timed_out =
        loop_.get_monotonic_time() >=
        report->second.change_time + protocol::get_lost_server_timeout(map_, *server);
    return is_leaving || has_timed_out || server->state() == ServerInfo::LOST
               ? DiskCondition::kMissing
               : DiskCondition::kOffline;
  }
  return std::max(get_reported_condition(report->second, address.disk),
                  is_leaving ? DiskCondition::kLeaving : DiskCondition::kOnline);
}

DiskCondition ClusterDisks::get_reported_condition(const Report& report, std::uint64_t disk) const {
  for (const DiskStatus& status : report.reply->disks()) {
    if (status.record().id() != disk) continue;
    const DiskRecord::State state = status.record().state();
    if (state >= DiskRecord::FAILED) return DiskCondition::kGone;
    if (status.condition() != DiskStatus::ONLINE) break;
    return state == DiskRecord::REMOVING ? DiskCondition::kLeaving : DiskCondition::kOnline;
  }
  const auto online_time = report.last_online_times.find(disk);
  const runtime::MonotonicTime start_time =
      online_time == report.last_online_times.end() ? report.change_time : online_time->second;
  return loop_.get_monotonic_time() < start_time + options_.disk_timeout ? DiskCondition::kOffline
                                                                         : DiskCondition::kMissing;
}

std::optional<std::uint64_t> ClusterDisks::find_inventory_id(ServerId server) const {
  const auto report = reports_.find(server);
  if (report == reports_.end() || !report->second.reply) return std::nullopt;
  return report->second.reply->inventory_id();
}

std::vector<OnlineDisk> ClusterDisks::list_online_disks() const {
  std::vector<OnlineDisk> disks;
  for (const ServerInfo& server : map_.servers()) {
    const auto report = reports_.find(ServerId{server.id()});
    if (report == reports_.end() || !report->second.reply) continue;
    const proto::GetDisksReply& reply = *report->second.reply;
    for (const DiskStatus& status : reply.disks()) {
      const std::uint64_t id = status.record().id();
      const auto state = std::max(status.record().state(), get_mapped_state(server, id));
      if (status.condition() != DiskStatus::ONLINE || state >= DiskRecord::FAILED) continue;
      const proto::Space& space = status.space();
      const bool is_unlimited = space.total_bytes() == 0;
      disks.push_back({.address = {report->first, id},
                       .inventory_id = reply.inventory_id(),
                       .is_writable = server.state() == ServerInfo::ACTIVE &&
                                      state == DiskRecord::ACTIVE && !status.is_standby(),
                       .is_replacement = status.is_replacement(),
                       .total_bytes = is_unlimited ? kUnlimitedBytes : space.total_bytes(),
                       .free_bytes = is_unlimited
                                         ? kUnlimitedBytes
                                         : space.available_bytes() + space.repair_bytes()});
    }
  }
  return disks;
}

}  // namespace tetherfs::chunk
