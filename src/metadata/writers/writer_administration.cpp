#include "metadata/writers/writer_administration.h"

#include <vector>

#include "base/namespace_limits.h"
#include "metadata/writers/buffer_reports.h"
#include "metadata/writers/writer_updates.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

using Writer = proto::ListWritersReply::Writer;

constexpr std::size_t kMaxPageFileCount = 64;
constexpr std::uint64_t kMaxPageWriterCount = kMaxWritersPerFile;
constexpr int kMaxListedWritersPerState = 4;

// Visits one page of the indexed files from `first_file` on. Returns the next file's id, or 0.
std::uint64_t visit_page(const PartitionState& state, std::uint64_t first_file,
                         absl::FunctionRef<void(const Object&)> visitor) {
  const auto& files = state.writers.get_indexed_files();
  std::size_t file_count = 0;
  std::uint64_t writer_count = 0;
  for (auto id = files.lower_bound(ObjectId{first_file}); id != files.end(); ++id) {
    if (++file_count > kMaxPageFileCount || writer_count >= kMaxPageWriterCount) {
      return to_underlying(*id);
    }
    if (const auto file = state.objects.find(*id)) {
      writer_count += file->registration_count + file->abandoned_count;
      visitor(*file);
    }
  }
  return 0;
}

void add_file(const WriterTable& writers, const SessionActivity& activity, const Object& file,
              proto::ListWritersReply& reply) {
  if (file.is_orphan() || !file.has_writer_state()) return;
  auto& item = *reply.add_files();
  item.set_id(to_underlying(file.id));
  const auto add_writer = [&](Writer::State state, const proto::WriterHost* host) {
    if (std::ranges::count(item.writers(), state, &Writer::state) < kMaxListedWritersPerState) {
      Writer& writer = *item.add_writers();
      writer.set_state(state);
      if (host != nullptr) *writer.mutable_host() = *host;
    }
    return true;
  };
  if (file.has_lost_write) {
    const proto::WriterHost host = writers.find_loss_host(file);
    add_writer(Writer::LOST, &host);
  }
  writers.visit_abandoned_marks(file, [&](std::uint64_t /*session*/, const auto& mark) {
    return add_writer(Writer::ABANDONED, &mark.host());
  });
  writers.visit_registrations(file, [&](std::uint64_t session, const auto& record) {
    return add_writer(activity.is_silent(session) ? Writer::SILENT : Writer::REGISTERED,
                      &record.host());
  });
  for (const PendingReport& report : list_pending_reports(file)) {
    add_writer(activity.is_silent(report.client) ? Writer::OVERDUE : Writer::REGISTERED, nullptr);
  }
}

bool has_live_fence(const PartitionState& state, const SessionActivity& activity,
                    const Object& file) {
  bool is_found = false;
  state.writers.visit_fences(file, [&](std::uint64_t session, const auto& fence) {
    is_found = !activity.is_silent(session) && !predates_recovery(state, fence);
    return !is_found;
  });
  return is_found;
}

}  // namespace

Task<Result<proto::ListWritersReply>> list_writers(LeaderTerm& term, const WriterMonitor& monitor,
                                                   const proto::ListWritersRequest& request) {
  if (const auto status = co_await term.wait_to_read(ReadClass::kBulk); !status) {
    co_return status.error();
  }
  const PartitionState& state = term.state;
  proto::ListWritersReply reply;
  const auto add_to_reply = [&](const Object& file) {
    add_file(state.writers, monitor.get_activity(), file, reply);
  };
  if (request.is_single_file()) {
    if (const auto file = state.objects.find(ObjectId{request.first_file()})) {
      add_to_reply(*file);
      reply.set_has_live_fence(has_live_fence(state, monitor.get_activity(), *file));
    }
    reply.set_applied_index(term.get_applied_index());
    co_return reply;
  }
  if (!state.writers.is_index_complete()) co_return Error::kOverloaded;
  reply.set_next_file(visit_page(state, request.first_file(), add_to_reply));
  co_return reply;
}

Task<Result<proto::DeclareHostDeadReply>> declare_host_dead(
    LeaderTerm& term, WriterMonitor& monitor, const proto::DeclareHostDeadRequest& request) {
  if (const auto status = co_await term.wait_to_read(ReadClass::kBulk); !status) {
    co_return status.error();
  }
  proto::DeclareHostDeadReply reply;
  std::vector<Task<Result<void>>> revocations;
  bool is_undetermined = false;
  reply.set_next_file(visit_page(term.state, request.first_file(), [&](const Object& file) {
    proto::RevokeWritersCommand revocation;
    revocation.set_file(to_underlying(file.id));
    revocation.set_is_host_dead(true);
    const auto add_writer = [&](std::uint64_t session, const auto& record, bool is_live) {
      if (record.host().name() != request.host() && record.host().id() != request.host()) {
        return true;
      }
      if (is_live) {
        is_undetermined |= monitor.get_activity().is_undetermined(session);
        reply.set_live_count(reply.live_count() + 1);
      } else {
        reply.set_removed_count(reply.removed_count() + 1);
        auto& writer = *revocation.add_writers();
        writer.set_session(session);
        writer.set_registration(record.registration());
      }
      return true;
    };
    term.state.writers.visit_abandoned_marks(file, [&](std::uint64_t session, const auto& mark) {
      return add_writer(session, mark, /*is_live=*/false);
    });
    term.state.writers.visit_registrations(file, [&](std::uint64_t session, const auto& record) {
      return add_writer(session, record, !monitor.get_activity().is_silent(session));
    });
    if (!revocation.writers().empty()) {
      revocations.push_back(monitor.propose_revocation(std::move(revocation)));
    }
  }));
  // The client repeats the request until a new leader can tell.
  if (is_undetermined) co_return Error::kOverloaded;
  for (const auto& status : co_await runtime::when_all(term.shard.loop, std::move(revocations))) {
    if (!status) co_return status.error();
  }
  co_return reply;
}

}  // namespace tetherfs::metadata
