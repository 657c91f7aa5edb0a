#include "metadata/writers/mutation_barrier.h"

#include "base/planted_bug.h"
#include "metadata/operations/mutations.h"
#include "metadata/writers/buffer_reports.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

using Barrier = proto::WriterBarrier;

// The sender of an older rename must itself compare Mutation.max_truncation_time with the files.
constexpr std::chrono::seconds kMaxDirectoryRenameAge{3};

bool has_host(const proto::Mutation& mutation) {
  return mutation.rename().has_host() || mutation.link().has_host();
}

}  // namespace

LogIndex MutationBarrier::get_barrier_index() const {
  if (!is_publication() || is_planted(PlantedBug::kNoLocalWriterBarrier)) return 0;
  return term_.get_applied_index();
}

Barrier MutationBarrier::make_barrier(Barrier::Purpose purpose) const {
  Barrier barrier;
  barrier.set_client(mutation_.id().client());
  barrier.set_sequence(mutation_.id().sequence());
  barrier.set_purpose(purpose);
  barrier.set_skipped_session(mutation_.set_attributes().writer().session());
  *barrier.mutable_host() =
      mutation_.has_link() ? mutation_.link().host() : mutation_.rename().host();
  barrier.set_ignores_reports(is_publication() && !has_host(mutation_));
  return barrier;
}

ObjectId MutationBarrier::get_operand() const {
  if (mutation_.set_attributes().has_size() && !is_planted(PlantedBug::kNoTruncationBarrier)) {
    return ObjectId{mutation_.set_attributes().object()};
  }
  return ObjectId{mutation_.accept_file().object()};
}

Result<void> MutationBarrier::authorize_operand() const {
  const auto read_operand = [this](View& view) {
    if (mutation_.has_accept_file()) return authorize_accept_file(mutation_.accept_file(), view);
    if (!mutation_.has_write()) return authorize_set_attributes(mutation_.set_attributes(), view);
    const proto::WriteRequest& write = mutation_.write();
    return view.read_file(ObjectId{write.object()}, get_via(write), kAccessWrite);
  };
  View view(term_.state, mutation_.credentials(), std::nullopt);
  const Result<Object> operand = read_operand(view);
  view.ignore_intents();
  if (operand || (operand.has_error(Error::kConflict) && read_operand(view))) return {};
  return operand.error();
}

bool MutationBarrier::has_unflushed_operand() const {
  const ObjectId file = get_operand();
  if (file == ObjectId{} || !term_.is_active() || term_.state.sessions.find_reply(mutation_.id()))
    return false;
  if (term_.state.writers.get_indexed_files().contains(file)) return true;
  if (!truncates_to_zero()) return false;
  const auto object = term_.state.objects.find(file);
  return object && term_.state.writers.count_fences(*object, /*max_count=*/1) != 0;
}

Task<Result<void>> MutationBarrier::flush_operand() {
  const ObjectId file = get_operand();
  if (truncates_to_zero()) {
    co_return co_await monitor_.flush_before_truncation(
        file, make_barrier(Barrier::TRUNCATION), mutation_.set_attributes().fence().session());
  }
  // The barrier of an open revokes the silent writers.
  co_return co_await monitor_.flush_file(
      file, make_barrier(mutation_.has_accept_file() ? Barrier::OPEN : Barrier::TRUNCATION));
}

Task<Result<void>> MutationBarrier::flush_object(EntryTarget object,
                                                 runtime::MonotonicTime deadline) {
  Barrier barrier = make_barrier(Barrier::PUBLICATION);
  if (!object.is_directory())
    co_return co_await monitor_.flush_any_file(object.id, std::move(barrier), deadline);
  const auto status = co_await subtrees_.flush_directory(object.id, std::move(barrier));
  // An earlier refusal would move the rest of the barrier's wait behind the sender's comparison.
  if (status && mutation_.has_max_truncation_time() &&
      protocol::decode_time(mutation_.max_truncation_time()) <
          term_.shard.clock.get_time() - kMaxDirectoryRenameAge) {
    co_return Error::kWriterRevoked;
  }
  co_return status;
}

Result<void> MutationBarrier::convert_verdict(Result<void> verdict) const {
  if (verdict || has_host(mutation_)) return verdict;
  const bool knows_lost_writes =
      mutation_.rename().has_write_barrier_time() || mutation_.link().has_write_barrier_time();
  return knows_lost_writes ? Error::kWriteLost : Error::kCorrupt;
}

bool is_flush_required(const PartitionState& state, const proto::Step& step) {
  const auto file = state.objects.find(ObjectId{step.object()});
  if (!file) return false;
  const bool ignores_reports = step.move_link().write_barrier_time() == kBeforeAllReports ||
                               step.add_link().write_barrier_time() == kBeforeAllReports;
  return file->registration_count != 0 || file->abandoned_count != 0 ||
         state.writers.has_failure_marks(*file) ||
         (ignores_reports && !file->pending_writers.empty());
}

}  // namespace tetherfs::metadata
