#include "client/data/publication.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>
#include <vector>

#include "base/namespace_limits.h"
#include "client/data/output_fences.h"
#include "client/data/truncated_files.h"
#include "client/data/truncation_guard.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"

namespace tetherfs::client {
namespace {

constexpr std::chrono::seconds kRevocationCheckTimeout{1};
// A source that keeps changing must not starve its rename.
constexpr int kMaxConditionalRenameCount = 2;
constexpr int kMaxRenameAttemptCount = 3;

bool is_refused_as_incomplete(Error error) {
  return error == Error::kWriteLost || error == Error::kFileAbandoned ||
         error == Error::kWritesPending || error == Error::kWriterRevoked ||
         error == Error::kHostEvicted;
}

// A predecessor has made the checks, and the names may since have passed to other objects.
bool is_already_published(Session& session, const Call& call) {
  return session.get_operations().find_applied_mutation(call.operation_id) != nullptr;
}

// The rename itself reports an entry that is invalid.
Task<Result<std::vector<DirectoryEntry>>> find_moved_objects(Session& session, const Call& call,
                                                             const EntryOperand& source,
                                                             const EntryOperand& target,
                                                             RenameMode mode) {
  std::vector entries{source};
  if (mode == RenameMode::kExchange) entries.push_back(target);
  std::vector<DirectoryEntry> objects;
  for (const EntryOperand& operand : entries) {
    const auto entry = co_await lookup_entry(session, call, operand.directory, operand.name);
    if (entry.has_error(Error::kUnavailable)) co_return entry.error();
    if (entry) objects.push_back(*entry);
  }
  co_return objects;
}

// A request can arrive after its process has been killed, and the job has been run again. Only a
// mount delays that exit. So a library's rename requires the source that it has seen, and only a
// caller that is alive repeats it.
Task<Result<void>> rename_current_source(Session& session, FileTable& files, const Call& call,
                                         const EntryOperand& source, const EntryOperand& target,
                                         RenameMode mode, OutputFences& fences,
                                         TruncationLimit limit) {
  const std::uint64_t publisher_session = files.get_poller().get_marked_session();
  for (int count = 0;
       files.is_library_job() && !target.required_object && count < kMaxConditionalRenameCount;
       ++count) {
    const auto object = co_await lookup(session, call, source.directory, source.name);
    if (object.has_error(Error::kUnavailable)) co_return object.error();
    RenameConditions conditions{.publisher_session = publisher_session,
                                .expected_source = object ? object->id : ObjectId{},
                                .truncation_limit = limit};
    if (object && object->type == ObjectType::kFile)
      conditions.source_change_time = object->change_time;
    if (object && object->type == ObjectType::kDirectory) {
      if (const auto status = co_await fences.acquire_for_directory(call, object->id); !status)
        co_return status;
    }
    const auto status = co_await rename(session, call, source, target, mode, conditions);
    if (!status.has_error(Error::kWouldBlock)) co_return status;
  }
  co_return co_await rename(session, call, source, target, mode,
                            {.publisher_session = publisher_session, .truncation_limit = limit});
}

// Makes the checks of the guard that the servers cannot make. Returns the limit for the request, or
// none if that moves a directory.
Task<Result<TruncationLimit>> check_moved_objects(Session& session, FileTable& files,
                                                  const Call& call, const EntryOperand& source,
                                                  const EntryOperand& target, RenameMode mode,
                                                  Timestamp limit) {
  const auto objects = co_await find_moved_objects(session, call, source, target, mode);
  if (!objects) co_return objects.error();
  TruncationLimit request_limit = limit;
  for (const DirectoryEntry& object : *objects) {
    if (object.type == ObjectType::kDirectory) request_limit.reset();
    if (request_limit)
      request_limit = session.get_lapse_guard().exclude_own_truncation(object.id, *request_limit);
    if (object.type != ObjectType::kDirectory && objects->size() == 1) continue;
    const auto status = co_await check_truncations(session, files, call, object.id, limit);
    if (!status) co_return status.error();
  }
  co_return request_limit;
}

// As run_with_truncation_guard. The servers apply no limit below a directory, and refuse its rename
// if the limit is old. Under the guard, the client therefore makes that check itself. Its request
// has the start of the check as its limit, so a wait in either causes another check. The last
// request has no limit, because a rename whose check or barrier is always slow must not starve.
Task<Result<void>> send_guarded_rename(Session& session, FileTable& files, const Call& call,
                                       const EntryOperand& source, const EntryOperand& target,
                                       RenameMode mode, OutputFences& fences,
                                       runtime::MonotonicTime start_time) {
  if (const auto loaded = co_await session.load_cluster_map(call.deadline); !loaded)
    co_return loaded;
  LapseGuard& guard = session.get_lapse_guard();
  Result<std::optional<LapseGuard::Lapse>> lapse = guard.find_lapse(start_time);
  for (int attempt = 1;; ++attempt) {
    const bool is_last = attempt == kMaxRenameAttemptCount;
    TruncationLimit limit = is_last ? TruncationLimit() : guard.get_provisional_limit();
    if (*lapse && !is_already_published(session, call)) {
      const auto file_limit = co_await check_moved_objects(session, files, call, source, target,
                                                           mode, (*lapse)->truncation_limit);
      if (!file_limit) co_return file_limit.error();
      // Its refusal is not final either, because a directory may have replaced the file.
      if (*file_limit) limit = *file_limit;
    }
    const auto status =
        co_await rename_current_source(session, files, call, source, target, mode, fences, limit);
    if (is_last || !status.has_error(Error::kWriterRevoked)) co_return status;
    lapse = co_await guard.wait_for_lapse(start_time, call.deadline);
    if (!lapse) co_return lapse.error();
  }
}

// The removal itself reports an entry that is invalid.
Task<Result<ObjectId>> find_removed_file(Session& session, const Call& call,
                                         const EntryOperand& entry) {
  const auto file = co_await lookup_entry(session, call, entry.directory, entry.name);
  if (file.has_error(Error::kUnavailable)) co_return file.error();
  co_return file ? file->id : ObjectId{};
}

}  // namespace

Task<Result<void>> publish_by_rename(Session& session, FileTable& files, Call call,
                                     EntryOperand source, EntryOperand target, RenameMode mode) {
  // The steps before the rename's own check wait for servers.
  if (std::max(source.name.size(), target.name.size()) > kMaxNameBytes)
    co_return Error::kNameTooLong;
  const runtime::MonotonicTime start_time = session.get_loop().get_monotonic_time();
  // The C API sets the id only for its start time. Session shortens the lifetime of a rename
  // without one.
  if (!files.is_mount()) call.operation_id = 0;
  LostWrites& lost_writes = files.get_lost_writes();
  if ((files.has_running_writer() || !lost_writes.is_empty()) &&
      !is_already_published(session, call)) {
    const auto objects = co_await find_moved_objects(session, call, source, target, mode);
    if (!objects) co_return objects.error();
    for (const DirectoryEntry& object : *objects) {
      const auto status = co_await (object.type == ObjectType::kDirectory
                                        ? lost_writes.check_directory_publication(call, object.id)
                                        : files.prepare_publication(call, object.id));
      if (status) continue;
      files.record_incomplete_operand(call, object.id);
      co_return status;
    }
  }
  OutputFences fences(session, files);
  const auto status =
      co_await send_guarded_rename(session, files, call, source, target, mode, fences, start_time);
  co_await fences.release_all();
  if (!status && files.is_mount() && is_refused_as_incomplete(status.error())) {
    if (const auto objects = co_await find_moved_objects(session, call, source, target, mode)) {
      for (const DirectoryEntry& object : *objects)
        files.record_incomplete_operand(call, object.id);
    }
  }
  if (!status.has_error(Error::kWriteLost)) co_return status;
  // The cause may be the failure mark of an idle writer.
  std::ignore = co_await files.detect_revocations(
      std::min(call.deadline, session.get_loop().get_monotonic_time() + kRevocationCheckTimeout));
  if (lost_writes.is_empty()) co_return status;
  Error error = status.error();
  if (const auto objects = co_await find_moved_objects(session, call, source, target, mode)) {
    for (const DirectoryEntry& object : *objects) {
      if (object.type == ObjectType::kDirectory && error == Error::kWriteLost) {
        error = co_await lost_writes.explain_directory_error(call, object.id);
      } else {
        error = lost_writes.explain_error(object.id, error);
      }
    }
  }
  co_return error;
}

Task<Result<Attributes>> publish_by_link(Session& session, FileTable& files, Call call,
                                         ObjectId object, EntryOperand entry) {
  const runtime::MonotonicTime start_time = session.get_loop().get_monotonic_time();
  if (!is_already_published(session, call)) {
    if (const auto status = co_await files.prepare_publication(call, object); !status)
      co_return status.error();
  }
  OutputFences fences(session, files);
  if (const auto status = co_await fences.acquire_for_file(call, object); !status)
    co_return status.error();
  const auto linked = co_await run_with_truncation_guard<Attributes>(
      session, call, object, start_time, [&](TruncationLimit limit) {
        return create_link(session, call, object, entry.directory, entry.name,
                           files.get_poller().get_marked_session(), limit);
      });
  co_await fences.release_all();
  if (!linked) co_return files.get_lost_writes().explain_error(object, linked.error());
  co_return linked;
}

Task<Result<ObjectId>> unlink_file(Session& session, Call call, EntryOperand entry) {
  if (entry.name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  co_return co_await run_with_truncation_guard<ObjectId>(
      session, call, [&] { return find_removed_file(session, call, entry); },
      session.get_loop().get_monotonic_time(),
      [&](TruncationLimit limit) { return remove_file_entry(session, call, entry, limit); });
}

Task<Result<void>> accept_file(Session& session, FileTable& files, Call call, ObjectId file) {
  const runtime::MonotonicTime start_time = session.get_loop().get_monotonic_time();
  if (const auto loaded = co_await session.load_cluster_map(call.deadline); !loaded)
    co_return loaded;
  // The leader revokes silent writers before it checks the permissions.
  auto attributes = co_await get_attributes(session, call, file, Via::kHandle);
  if (attributes && (attributes->uid != call.credentials.uid || call.credentials.uid == 0))
    attributes = co_await get_attributes(session, call, file, Via::kHandle, kAccessWrite);
  if (!attributes) co_return attributes.error();
  if (const auto drained = co_await files.drain(call, file); !drained) co_return drained;
  // The servers apply no TruncationLimit to this mutation.
  const auto lapse = co_await session.get_lapse_guard().wait_for_lapse(start_time, call.deadline);
  if (!lapse) co_return lapse.error();
  if (*lapse && !is_already_published(session, call)) {
    const auto status =
        co_await check_truncations(session, files, call, file, (*lapse)->truncation_limit);
    if (!status) co_return status;
  }
  proto::Mutation mutation;
  mutation.mutable_accept_file()->set_object(to_underlying(file));
  const auto accepted = co_await mutate_object(session, call, file, std::move(mutation));
  if (!accepted) co_return accepted.error();
  co_return {};
}

}  // namespace tetherfs::client
