#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "rpc/connections/connection_pool.h"
#include "rpc/routing/router.h"
#include "rpc/rpc_server.h"
#include "runtime/task_scope.h"
#include "runtime/threads/notifier.h"
#include "server/sessions/session_report.h"
#include "server/sessions/tick_history.h"

namespace tetherfs::server {

// Carries the heartbeats of a server's clients to the leaders of their partitions, and the
// confirmations back. A leader thereby gets 2.5 requests a second from each server, whatever the
// number of clients. A relay keeps nothing between two reports, so any can replace another.
// docs/sessions.md describes the protocol.
class HeartbeatRelay {
 public:
  // The references must outlive the relay. `handler` answers the requests of this shard.
  HeartbeatRelay(runtime::EventLoop& loop, rpc::ConnectionPool& pool, rpc::Router& router,
                 rpc::InboundHandler& handler, ServerId server,
                 std::optional<runtime::MonotonicTime> last_run_time)
      : loop_(loop),
        pool_(pool),
        router_(router),
        handler_(handler),
        server_(server),
        ticks_(loop, last_run_time) {}

  // Returns the one shard of a server that handles heartbeats. Shard 0 has the root's partition.
  [[nodiscard]] static ShardIndex get_shard(std::uint32_t shard_count) { return shard_count - 1; }

  // Answers a heartbeat request after the next report. `request` must outlive the Task.
  Task<proto::Response> handle_heartbeat(const proto::Request& request);
  // Answers a report_sessions request, with the replies that arrive within a short timeout.
  Task<proto::Response> handle_report(proto::ReportSessionsRequest report);

  [[nodiscard]] std::uint64_t get_heartbeat_count() const { return heartbeat_count_; }

 private:
  struct Round {
    SessionReport report{};
    runtime::Notifier changed;
    runtime::MonotonicTime start_time = runtime::kNoDeadline;
    bool is_finished = false;  // Each partition has a reply, or the timeout has passed.
  };
  struct Confirmations {
    proto::ReportSessionsReply reply{};
    int remaining_count = 0;
    runtime::Notifier finished;
  };

  void schedule_round(bool is_urgent);
  Task<void> run_round(std::shared_ptr<Round> round);
  Task<void> report_to_server(std::shared_ptr<Round> round, ServerId server,
                              std::vector<GroupId> partitions);
  Task<void> report_to_leader(std::shared_ptr<Round> round, GroupId partition);
  Task<void> confirm_sessions(proto::Request request, std::shared_ptr<Confirmations> confirmations,
                              int index);

  runtime::EventLoop& loop_;
  rpc::ConnectionPool& pool_;
  rpc::Router& router_;
  rpc::InboundHandler& handler_;
  const ServerId server_;
  TickHistory ticks_;
  std::uint64_t heartbeat_count_ = 0;
  std::shared_ptr<Round> next_round_;  // Null while no heartbeat waits for one.
  runtime::MonotonicTime min_start_time_{};
  runtime::MonotonicTime min_urgent_start_time_{};
  runtime::Timer round_timer_{loop_};
  runtime::TaskScope tasks_;
};

}  // namespace tetherfs::server
