#include "client/recovery/recovery.h"

#include <tuple>
#include <utility>

#include "client/data/file_table.h"
#include "client/data/writer_requests.h"
#include "client/locks/lock_manager.h"
#include "client/open_reporter.h"
#include "client/session.h"
#include "client/sessions/lapse_guard.h"
#include "protocol/conversions.h"
#include "protocol/saved_state.pb.h"
#include "runtime/state/saved_table.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// Heartbeats need a map, also while no job makes a call.
Task<void> load_cluster_map(Session& session) {
  std::ignore = co_await session.load_cluster_map(runtime::kNoDeadline);
}

}  // namespace

void Recovery::attach_store(runtime::StateStore& store,
                            std::function<bool(std::uint64_t)> is_running) {
  store_ = &store;
  proto::SavedClient identity;
  identity.set_client_id(session_.get_client_id());
  identity.set_writer_session(session_.get_loop().generate_random() | 1);
  for (const auto& record : store.take_records(proto::SAVED_CLIENT))
    identity = runtime::parse_saved_message<proto::SavedClient>(record.get_bytes());
  identity_ = runtime::save_message(store, proto::SAVED_CLIENT, /*key=*/0, identity);

  session_.set_identity(identity.client_id(), store.get_first_number());
  session_.get_host_epoch().restore(identity);
  session_.get_lapse_guard().attach_store(store);
  files_.get_poller().set_identity(identity.writer_session(), store.get_first_number());
  session_.get_operations().attach_store(store, std::move(is_running));
  first_fence_sequence_ = session_.get_lock_fence().allocate_sequence();
  locks_.attach_store(store);

  std::vector<SeedServer> servers;
  for (const auto& [id, address] : identity.server_addresses())
    servers.push_back({ServerId{id}, address});
  session_.add_seed_servers(std::move(servers));
  session_.set_map_handler([this, identity](const rpc::SharedClusterMap& map) mutable {
    session_.get_host_epoch().encode(identity);
    identity.clear_server_addresses();
    for (const proto::ServerInfo& server : map->servers())
      (*identity.mutable_server_addresses())[server.id()] = server.address();
    identity_ = runtime::save_message(*store_, proto::SAVED_CLIENT, /*key=*/0, identity);
  });

  // `recover` may wait for one partition for longer than the others keep their orphans.
  for (const auto& record : store.peek_records(proto::SAVED_DESCRIPTOR)) {
    const auto saved = runtime::parse_saved_message<proto::SavedDescriptor>(record.get_bytes());
    open_reporter_.retain(open_objects_.emplace_back(ObjectId{saved.object()}));
  }
  open_reporter_.report_at_once();
  std::set<GroupId> partitions;
  for (const auto& record : store.peek_records(proto::SAVED_FILE)) {
    const auto saved = runtime::parse_saved_message<proto::SavedFile>(record.get_bytes());
    if (saved.registration_state() != proto::SavedFile::ABSENT ||
        saved.fence_state() != proto::SavedFile::ABSENT) {
      partitions.insert(get_partition(ObjectId{record.get_key()}));
    }
  }
  files_.get_poller().suspend_callbacks(std::move(partitions));
}

Task<void> Recovery::recover() {
  std::vector<Task<void>> resends;
  for (auto& inherited : session_.get_operations().get_inherited_mutations()) {
    if (inherited.precedes_restore()) resends.push_back(session_.resend_mutation(inherited));
  }
  if (!resends.empty()) co_await runtime::when_all(session_.get_loop(), std::move(resends));
  // These two steps are one transaction: no write that a removed mutation has stored remains.
  restored_files_ = files_.attach_store(*store_);
  for (const auto& state : restored_files_)
    restored_registrations_.insert(state->writer.get_registration_number());
  session_.get_operations().finish_recovery();
}

void Recovery::finish_recovery() {
  for (const auto& state : std::exchange(restored_files_, {})) state->writer.resume();
  session_.get_host_epoch().repeat_notification(first_fence_sequence_);
  files_.get_poller().resume_callbacks();
  locks_.resume_changes();
  session_.get_lapse_guard().save_periodically(*store_);
  scope_.spawn(load_cluster_map(session_));
  for (const ObjectId object : std::exchange(open_objects_, {})) open_reporter_.release(object);
  open_reporter_.report_at_once();
}

Task<void> Recovery::recover_operation(std::uint64_t operation_id) {
  session_.get_operations().start_repetition(operation_id, first_fence_sequence_);
  for (auto* inherited : session_.get_operations().list_unresolved_mutations(operation_id)) {
    co_await session_.resend_mutation(*inherited);
    proto::WriterUpdate update = inherited->get_writer_update();
    if (update.registration() == 0 || !inherited->result || inherited->result->has_existing())
      continue;
    // Unless the predecessor has recorded the registration, no FileWriter would release it.
    const ObjectId file{inherited->result->attributes().id()};
    if (restored_registrations_.contains(update.registration())) continue;
    update.set_action(proto::WriterUpdate::RELEASE);
    update.clear_host();
    std::ignore = co_await send_writer_update(
        session_, protocol::decode(inherited->mutation.credentials()), file, update);
  }
}

void Recovery::record_sync_report(std::uint64_t lost_write_count) {
  files_.get_lost_writes().record_sync_report(lost_write_count);
  store_->commit();
}

void Recovery::finish_operation(std::uint64_t operation_id) {
  session_.finish_operation(operation_id);
}

bool Recovery::has_inherited_result(std::uint64_t operation_id) const {
  return session_.get_operations().find_applied_mutation(operation_id) != nullptr;
}

std::uint64_t Recovery::get_written_byte_count(std::uint64_t operation_id) const {
  return session_.get_operations().get_written_byte_count(operation_id);
}

bool Recovery::has_locks(ObjectId file) const {
  return session_.get_lock_leases().get_lease(file) != 0;
}

}  // namespace tetherfs::client
