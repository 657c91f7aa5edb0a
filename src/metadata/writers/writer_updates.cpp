#include "metadata/writers/writer_updates.h"

#include <map>
#include <vector>

#include "base/namespace_limits.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/operations/permissions.h"
#include "metadata/writers/fence_index.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

using Fence = proto::WriterFence;
using Update = proto::WriterUpdate;

std::uint64_t get_truncation_version(const Object& file) {
  return protocol::encode_time(file.truncation_time);
}

// Erases the registration, or the mark that its revocation has left. Returns it if it existed.
std::optional<proto::WriterRecord> end_registration(WriterTable& writers, Object& file,
                                                    std::uint64_t session,
                                                    std::uint64_t registration) {
  auto record = writers.find_registration(file, session);
  if (!record || record->registration() != registration) {
    return writers.erase_abandoned_mark(file, session, registration);
  }
  writers.erase_registration(file, session);
  return record;
}

// A rerun may have truncated the file while the session still answered, so the mark has the version
// of the fence. A client without a fence keeps its own record of the revocation.
void put_revocation_mark(WriterTable& writers, const Object& file, std::uint64_t session) {
  const auto fence = writers.find_fence(file, session);
  if (!fence) return;
  writers.put_failure_mark(
      file, session,
      file.is_published ? get_truncation_version(file) : fence->truncation_version());
}

// A truncation to zero that followed the revocation has removed the mark, and replaced the bytes
// that the writer lost. After an acceptance, or the publication of that rerun, it no longer matters
// when those bytes were written. If a forced recovery has lost the writer's truncation, the content
// is older than the writer's.
void report_loss(PartitionState& state, Object& file, const Update& update, bool names_fence) {
  WriterTable& writers = state.writers;
  const auto record = end_registration(writers, file, update.session(), update.registration());
  if (is_planted(PlantedBug::kLossReportIgnored)) return;
  const bool is_superseded =
      update.truncation_version() != get_truncation_version(file) ||
      (update.follows_revocation() && file.is_published && !file.has_declared_dead_writer);
  const bool is_truncation_lost = state.header->recovery_index() != 0 &&
                                  update.truncation_version() > get_truncation_version(file);
  if (record || !is_superseded || is_truncation_lost ||
      is_planted(PlantedBug::kLateLossBlocksRerun)) {
    writers.mark_incomplete(file, record ? record->host() : update.host());
    if (names_fence) writers.put_failure_mark(file, update.session(), get_truncation_version(file));
  } else if (names_fence && !file.is_published) {
    writers.put_failure_mark(file, update.session(), update.truncation_version());
  }
}

// A write that is buffered under the session's registration names no fence, so that ends too.
void revoke_fence(WriterTable& writers, Object& file, std::uint64_t session, std::uint64_t number) {
  const auto fence = writers.find_fence(file, session);
  if (!fence || fence->registration() != number) return;
  put_revocation_mark(writers, file, session);
  writers.erase_fence(file, session);
  if (const auto record = writers.find_registration(file, session)) {
    writers.erase_registration(file, session);
    writers.put_abandoned_mark(file, session, *record);
  }
}

// A holder of a fence may have written and closed its file in the lost entries, and then makes no
// further request. Considers the fences for which predates_recovery equals `is_fence_revoked`.
void mark_fenced_file(PartitionState& state, ObjectId id, bool is_fence_revoked) {
  auto file = state.objects.find(id);
  // The result of a staged attempt must not change, so mark_unlocked_file follows its resolution.
  if (!file || file->type != ObjectType::kFile || file->is_sealed || file->has_lost_write ||
      state.intents.is_locked({id, Lock::Scope::kObject, {}}, std::nullopt)) {
    return;
  }
  bool has_fence = false;
  state.writers.visit_fences(*file, [&](std::uint64_t /*session*/, const auto& fence) {
    has_fence = predates_recovery(state, fence) == is_fence_revoked;
    return !has_fence;
  });
  if (!has_fence) return;
  state.writers.mark_incomplete(*file, {});  // A fence has no host.
  state.writers.put_file(*file);
}

void mark_fenced_files(PartitionState& state) {
  std::vector<ObjectId> ids;
  state.store.scan_row(kFenceIndexRow, {},
                       [&](std::string_view column, std::string_view /*value*/) {
                         ids.push_back(ObjectId{read_big_endian(column)});
                         return true;
                       });
  for (const ObjectId id : ids) mark_fenced_file(state, id, /*is_fence_revoked=*/false);
}

}  // namespace

Result<void> check_writer_update(const PartitionState& state, const Object& file,
                                 const Update& update, bool changes_content) {
  const auto record = state.writers.find_registration(file, update.session());
  if (update.action() == Update::REGISTER) {
    if (record && record->registration() > update.registration()) return Error::kWriterRevoked;
    if (!record && file.registration_count + file.abandoned_count >= kMaxWritersPerFile) {
      return Error::kTooManyWriters;
    }
    return {};
  }
  if (record && record->registration() == update.registration()) return {};
  if (!changes_content && update.action() != Update::KEEP) return {};
  if (is_planted(PlantedBug::kRevokedWriterCommits)) return {};
  return Error::kWriterRevoked;
}

void apply_writer_update(const LocalMutation& mutation, Object& file, const Update& update,
                         bool names_fence) {
  WriterTable& writers = mutation.state.writers;
  if (update.action() == Update::REGISTER) {
    proto::WriterRecord record;
    record.set_registration(update.registration());
    record.set_index(mutation.point.index);
    *record.mutable_host() = update.host();
    writers.put_registration(file, update.session(), std::move(record));
  } else if (update.action() == Update::RELEASE) {
    end_registration(writers, file, update.session(), update.registration());
  } else if (update.action() == Update::REPORT_LOSS) {
    report_loss(mutation.state, file, update, names_fence);
  }
  if (update.includes_fence()) {
    Fence fence;
    fence.set_action(update.action() == Update::REGISTER ? Fence::ACQUIRE : Fence::RELEASE);
    fence.set_session(update.session());
    fence.set_number(update.registration());
    if (check_writer_fence(mutation.state, file, fence)) apply_writer_fence(mutation, file, fence);
  }
  if (update.exclusivity() != Update::UNCHANGED) {
    file.is_exclusivity_suspended = false;
    file.has_exclusive_writer =
        update.exclusivity() == Update::ACQUIRE &&
        !mutation.state.header.has_feature(protocol::Feature::kUnbufferedAppends) &&
        file.registration_count == 1;
  }
}

Result<void> check_writer_fence(const PartitionState& state, const Object& file,
                                const Fence& fence) {
  if (fence.number() == 0) return {};
  const auto record = state.writers.find_fence(file, fence.session());
  const bool is_held =
      record && record->registration() == fence.number() && !predates_recovery(state, *record);
  if (fence.action() == Fence::CHECK && !is_held && !is_planted(PlantedBug::kRevokedFencePasses))
    return Error::kWriterRevoked;
  // The holder has made no change since the revocation, and needs it to explain its failure mark.
  if (fence.action() == Fence::RELEASE && !record &&
      is_superseded_writer(state, file, fence.session()))
    return Error::kWriterRevoked;
  if (fence.action() == Fence::ACQUIRE && !record &&
      state.writers.count_fences(file) == kMaxWritersPerFile)
    return Error::kTooManyWriters;
  return {};
}

void apply_writer_fence(const LocalMutation& mutation, Object& file, const Fence& fence) {
  if (fence.action() == Fence::CHECK) return;
  WriterTable& writers = mutation.state.writers;
  const auto earlier = writers.find_fence(file, fence.session());
  if (earlier && earlier->registration() > fence.number()) return;
  if (fence.action() == Fence::ACQUIRE) {
    proto::WriterRecord record;
    record.set_registration(fence.number());
    record.set_index(mutation.point.index);
    record.set_truncation_version(earlier ? earlier->truncation_version()
                                          : get_truncation_version(file));
    if (mutation.state.header.has_feature(protocol::Feature::kFenceTimes)) {
      // A confirmation repeats the number.
      record.set_acquisition_time(earlier && earlier->registration() == fence.number()
                                      ? earlier->acquisition_time()
                                      : protocol::encode_time(mutation.point.time));
    }
    // put_fence would keep its index.
    if (earlier && predates_recovery(mutation.state, *earlier))
      writers.erase_fence(file, fence.session());
    writers.put_fence(file, fence.session(), std::move(record));
  } else if (earlier) {
    writers.erase_fence(file, fence.session());
  }
}

// A removed file stops counting with its last writer, which may have stored bytes from before the
// removal. If a reader still has it open, the reports of open files charge it again.
bool end_charge_of_orphan(const PartitionState& state, Object& file) {
  if (!file.is_orphan_in_use || file.is_linkable_orphan() || file.registration_count != 0 ||
      !state.header.has_feature(protocol::Feature::kPromptQuotaRelease) ||
      state.writers.count_fences(file, /*max_count=*/1) != 0) {
    return false;
  }
  file.is_orphan_in_use = false;
  return true;
}

void apply_fence_releases(PartitionState& state, const proto::Mutation& mutation) {
  for (const proto::FenceRelease& release : mutation.released_fences()) {
    auto file = state.objects.find(ObjectId{release.file()});
    const auto fence = file ? state.writers.find_fence(*file, release.session()) : std::nullopt;
    if (!fence || fence->registration() > release.number()) continue;
    hit_probe<"metadata.fence_release_carried">();
    state.writers.erase_fence(*file, release.session());
    if (!state.intents.is_locked({file->id, Lock::Scope::kObject, {}}, std::nullopt) &&
        end_charge_of_orphan(state, *file)) {
      state.writers.put_file(*file);
    }
  }
}

void record_own_truncation(WriterTable& writers, const Object& file, std::uint64_t session) {
  writers.erase_failure_mark(file, session);
  auto fence = session != 0 ? writers.find_fence(file, session) : std::nullopt;
  if (!fence) return;
  fence->set_truncation_version(get_truncation_version(file));
  writers.put_fence(file, session, std::move(*fence));
}

bool is_superseded_writer(const PartitionState& state, const Object& file, std::uint64_t session) {
  if (is_planted(PlantedBug::kFailedJobPublishesRerun)) return false;
  const auto mark = state.writers.find_failure_mark(file, session);
  return mark && mark->truncation_version() != get_truncation_version(file);
}

std::optional<ObjectId> find_exclusive_operand(const PartitionState& state,
                                               const proto::Mutation& mutation) {
  const bool is_write = mutation.has_write();
  if (!is_write && !mutation.has_set_attributes()) return std::nullopt;
  if (mutation.write().fence().action() != Fence::CHECK) return std::nullopt;
  const Update& update = is_write ? mutation.write().writer() : mutation.set_attributes().writer();
  // Such an update is from the holder, or cannot change the content.
  if (update.session() != 0 && update.action() != Update::REGISTER) return std::nullopt;
  const ObjectId id{is_write ? mutation.write().object() : mutation.set_attributes().object()};
  if (!state.writers.get_indexed_files().contains(id)) return std::nullopt;
  const auto file = state.objects.find(id);
  if (!file || !file->has_exclusive_writer ||
      state.writers.find_registration(*file, update.session()))
    return std::nullopt;
  return id;
}

void add_writer_reply(const PartitionState& state, const Object& file,
                      std::uint64_t previous_content_version, proto::MutationReply& reply) {
  if (!state.header.has_feature(protocol::Feature::kRegisteredWriters)) return;
  proto::WriterUpdateReply& writer = *reply.mutable_writer();
  writer.set_previous_content_version(previous_content_version);
  writer.set_truncation_version(get_truncation_version(file));
  writer.set_is_published(file.is_published);
  writer.set_has_exclusive_writer(file.has_exclusive_writer);
  writer.set_has_failure_marks(state.header.has_feature(protocol::Feature::kWriterFences));
}

Result<Object> authorize_accept_file(const proto::AcceptFileRequest& request, View& view) {
  auto file = view.read_file(ObjectId{request.object()}, Via::kHandle, 0);
  if (!file) return file.error();
  const proto::Credentials& caller = view.get_caller();
  if (!is_owner_or_root(caller, *file) && !has_access(caller, *file, kAccessWrite)) {
    return Error::kAccessDenied;
  }
  return file;
}

MutationResult apply_accept_file(const proto::AcceptFileRequest& request,
                                 const LocalMutation& mutation) {
  auto file = authorize_accept_file(request, mutation.execution);
  if (!file) return file.error();
  mutation.state.writers.clear_marks(*file);
  mutation.state.writers.clear_failure_marks(*file);
  file->is_published = true;
  mutation.state.writers.put_file(*file);
  return make_attributes_reply(*file);
}

bool apply_revocation(PartitionState& state, const proto::RevokeWritersCommand& command) {
  auto file = state.objects.find(ObjectId{command.file()});
  if (!file) return true;
  if (state.intents.is_locked({file->id, Lock::Scope::kObject, {}}, std::nullopt)) return false;
  for (const auto& writer : command.writers()) {
    if (command.revokes_fences()) {
      revoke_fence(state.writers, *file, writer.session(), writer.registration());
      continue;
    }
    if (command.suspends_exclusivity()) {
      const auto holder = state.writers.find_registration(*file, writer.session());
      if (holder && holder->registration() == writer.registration())
        file->is_exclusivity_suspended = file->has_exclusive_writer;
      continue;
    }
    const auto record =
        end_registration(state.writers, *file, writer.session(), writer.registration());
    file->has_declared_dead_writer |= record && command.is_host_dead();
    if (record && !command.is_host_dead() && !is_planted(PlantedBug::kNoAbandonedMark)) {
      state.writers.put_abandoned_mark(*file, writer.session(), *record);
      put_revocation_mark(state.writers, *file, writer.session());
    }
    if (command.is_host_dead()) state.writers.erase_failure_mark(*file, writer.session());
  }
  state.writers.put_file(*file);
  return true;
}

void revoke_all_writers(PartitionState& state, LogIndex index) {
  if (!state.header.has_feature(protocol::Feature::kWriterFences)) return;
  mark_fenced_files(state);
  state.header.update([&](proto::PartitionHeader& header) { header.set_recovery_index(index); });
  WriterTable& writers = state.writers;
  for (const auto ids = writers.get_indexed_files(); const ObjectId id : ids) {
    auto file = state.objects.find(id);
    if (!file || file->registration_count == 0) continue;
    std::map<std::uint64_t, proto::WriterHost> hosts;
    writers.visit_registrations(*file, [&](std::uint64_t session, const auto& record) {
      hosts.emplace(session, record.host());
      return true;
    });
    for (const auto& [session, host] : hosts) {
      writers.erase_registration(*file, session);
      // The result of a staged attempt must not change.
      if (!state.intents.is_locked({id, Lock::Scope::kObject, {}}, std::nullopt))
        writers.mark_incomplete(*file, host);
    }
    writers.put_file(*file);
  }
}

void mark_unlocked_file(PartitionState& state, ObjectId id) {
  mark_fenced_file(state, id, /*is_fence_revoked=*/true);
}

bool predates_recovery(const PartitionState& state, const proto::WriterRecord& fence) {
  return fence.index() < state.header->recovery_index();
}

}  // namespace tetherfs::metadata
