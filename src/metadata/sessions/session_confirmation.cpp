#include "metadata/sessions/session_confirmation.h"

#include "metadata/leader/file_lock_monitor.h"
#include "metadata/leader/orphan_collector.h"
#include "metadata/writers/writer_monitor.h"

namespace tetherfs::metadata {

Task<Result<proto::ConfirmSessionsReply>> confirm_sessions(
    SessionServices services, const proto::ConfirmSessionsRequest& request) {
  LeaderTerm& term = services.term;
  if (!term.is_active()) co_return Error::kNotLeader;
  const auto make_address = [&](std::uint64_t connection) {
    return rpc::ClientAddress{ServerId{request.relay_server()}, rpc::ConnectionId{connection}};
  };
  proto::ConfirmSessionsReply reply;
  for (int index = 0; index < request.writer_sessions_size(); ++index) {
    services.writers.record_heartbeat(request.writer_sessions(index),
                                      request.writer_progresses(index),
                                      make_address(request.writer_connections(index)));
  }
  for (const std::uint64_t client : request.lock_clients()) services.locks.renew_lease(client);
  for (int index = 0; index < request.watch_clients_size(); ++index) {
    term.size_watches.record_heartbeat(request.watch_clients(index),
                                       make_address(request.watch_connections(index)));
  }
  for (const std::uint64_t client : request.open_clients()) {
    reply.add_open_statuses(services.orphans.renew_report(client) ? proto::CONFIRMED
                                                                  : proto::UNCONFIRMED);
  }

  if (const auto status = co_await term.wait_for_read_barrier(); !status) co_return status.error();

  reply.set_term(term.get_term());
  reply.set_applied_index(term.get_applied_index());
  for (const std::uint64_t session : request.writer_sessions())
    reply.add_writer_statuses(services.writers.get_status(session));
  for (const std::uint64_t client : request.lock_clients()) {
    reply.add_lock_statuses(services.locks.get_status(client));
    reply.add_lock_leases(term.state.file_locks.get_lease(client));
  }
  term.size_watches.add_statuses(request, reply);
  co_return reply;
}

}  // namespace tetherfs::metadata
