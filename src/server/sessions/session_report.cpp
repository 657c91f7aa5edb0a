#include "server/sessions/session_report.h"

#include <algorithm>
#include <array>
#include <functional>

#include <absl/algorithm/container.h>

#include "base/planted_bug.h"

namespace tetherfs::server {
namespace {

using PartitionList = google::protobuf::RepeatedField<std::uint32_t>;

std::array<const PartitionList*, 4> get_lists(const proto::SessionHeartbeatRequest& heartbeat) {
  return {&heartbeat.writer_partitions(), &heartbeat.lock_partitions(),
          &heartbeat.watch_partitions(), &heartbeat.open_partitions()};
}

proto::ChangeAnnouncement make_announcement(const proto::ConfirmSessionsReply& reply,
                                            std::uint64_t cursor, bool has_key_scope) {
  proto::ChangeAnnouncement announcement;
  // The files may belong to projects outside the scope of the client's key.
  announcement.set_is_incomplete(cursor < reply.min_cursor() || cursor > reply.applied_index() ||
                                 has_key_scope);
  if (announcement.is_incomplete()) return announcement;
  for (int index = 0; index < reply.announced_files_size(); ++index) {
    if (reply.announced_indexes(index) > cursor)
      announcement.add_files(reply.announced_files(index));
  }
  return announcement;
}

}  // namespace

bool SessionReport::is_valid(const proto::SessionHeartbeatRequest& heartbeat) {
  const auto is_list_valid = [](const PartitionList* list) {
    return absl::c_adjacent_find(*list, std::greater_equal()) == list->end() &&
           (list->empty() || is_partition(GroupId{*list->rbegin()}));
  };
  return std::ranges::all_of(get_lists(heartbeat), is_list_valid) &&
         heartbeat.announcement_cursors_size() == heartbeat.watch_partitions_size();
}

bool SessionReport::is_valid(const proto::ConfirmSessionsRequest& request,
                             const proto::ConfirmSessionsReply& reply) {
  return reply.writer_statuses_size() == request.writer_sessions_size() &&
         reply.lock_statuses_size() == request.lock_clients_size() &&
         reply.lock_leases_size() == request.lock_clients_size() &&
         reply.watch_statuses_size() == request.watch_clients_size() &&
         reply.watch_epochs_size() == request.watch_clients_size() &&
         reply.open_statuses_size() == request.open_clients_size() &&
         reply.announced_indexes_size() == reply.announced_files_size();
}

SessionReport::Rows SessionReport::add_heartbeat(const proto::Request& request) {
  const proto::SessionHeartbeatRequest& heartbeat = request.heartbeat();
  Rows rows;
  for (const std::uint32_t partition : heartbeat.writer_partitions()) {
    proto::ConfirmSessionsRequest& sessions = partitions_[GroupId{partition}].request;
    rows.writers.push_back(sessions.writer_sessions_size());
    sessions.add_writer_sessions(heartbeat.writer_session());
    sessions.add_writer_progresses(heartbeat.writer_progress());
    sessions.add_writer_connections(request.connection_id());
  }
  for (const std::uint32_t partition : heartbeat.lock_partitions()) {
    proto::ConfirmSessionsRequest& sessions = partitions_[GroupId{partition}].request;
    rows.locks.push_back(sessions.lock_clients_size());
    sessions.add_lock_clients(heartbeat.lock_client());
  }
  for (int index = 0; index < heartbeat.watch_partitions_size(); ++index) {
    auto& sessions = partitions_[GroupId{heartbeat.watch_partitions(index)}].request;
    rows.watches.push_back(sessions.watch_clients_size());
    sessions.add_watch_clients(heartbeat.client());
    sessions.add_watch_connections(request.connection_id());
    const std::uint64_t cursor = heartbeat.announcement_cursors(index);
    if (cursor != 0 && !absl::c_linear_search(sessions.announcement_cursors(), cursor))
      sessions.add_announcement_cursors(cursor);
  }
  for (const std::uint32_t partition : heartbeat.open_partitions()) {
    proto::ConfirmSessionsRequest& sessions = partitions_[GroupId{partition}].request;
    rows.open_sets.push_back(sessions.open_clients_size());
    sessions.add_open_clients(heartbeat.client());
  }
  return rows;
}

bool SessionReport::is_answered(const proto::SessionHeartbeatRequest& heartbeat) const {
  return std::ranges::all_of(get_lists(heartbeat), [this](const PartitionList* list) {
    return absl::c_all_of(*list, [this](std::uint32_t partition) {
      return partitions_.at(GroupId{partition}).reply.has_value();
    });
  });
}

const proto::ConfirmSessionsReply* SessionReport::find_reply(std::uint32_t partition) const {
  const auto& reply = partitions_.at(GroupId{partition}).reply;
  return reply && reply->term() != 0 ? &*reply : nullptr;
}

proto::SessionHeartbeatReply SessionReport::make_reply(const proto::Request& request,
                                                       const Rows& rows) const {
  const proto::SessionHeartbeatRequest& heartbeat = request.heartbeat();
  const proto::SessionStatus missing_status =
      is_planted(PlantedBug::kRelayConfirmsAlone) ? proto::CONFIRMED : proto::UNCONFIRMED;
  proto::SessionHeartbeatReply reply;
  for (int index = 0; const int row : rows.writers) {
    const auto* answer = find_reply(heartbeat.writer_partitions(index++));
    reply.add_writer_statuses(answer != nullptr ? answer->writer_statuses(row) : missing_status);
  }
  for (int index = 0; const int row : rows.locks) {
    const auto* answer = find_reply(heartbeat.lock_partitions(index++));
    reply.add_lock_statuses(answer != nullptr ? answer->lock_statuses(row) : missing_status);
    reply.add_lock_leases(answer != nullptr ? answer->lock_leases(row) : 0);
  }
  add_watch_statuses(request, rows, reply);
  for (int index = 0; const int row : rows.open_sets) {
    const auto* answer = find_reply(heartbeat.open_partitions(index++));
    reply.add_open_statuses(answer != nullptr ? answer->open_statuses(row) : missing_status);
  }
  return reply;
}

void SessionReport::add_watch_statuses(const proto::Request& request, const Rows& rows,
                                       proto::SessionHeartbeatReply& reply) const {
  for (int index = 0; const int row : rows.watches) {
    const std::uint32_t partition = request.heartbeat().watch_partitions(index);
    const std::uint64_t cursor = request.heartbeat().announcement_cursors(index++);
    const auto* answer = find_reply(partition);
    reply.add_watch_statuses(answer != nullptr ? answer->watch_statuses(row) : proto::UNCONFIRMED);
    reply.add_watch_terms(answer != nullptr ? answer->term() : 0);
    reply.add_watch_epochs(answer != nullptr ? answer->watch_epochs(row) : 0);
    reply.add_applied_indexes(answer != nullptr ? answer->applied_index() : 0);
    if (answer == nullptr || cursor == 0) continue;
    auto announcement = make_announcement(*answer, cursor, request.has_key_scope());
    if (announcement.is_incomplete() || !announcement.files().empty())
      (*reply.mutable_announcements())[partition] = std::move(announcement);
  }
}

}  // namespace tetherfs::server
