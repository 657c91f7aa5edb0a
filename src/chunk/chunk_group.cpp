#include "chunk/chunk_group.h"

#include <functional>
#include <memory>
#include <utility>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "base/probe.h"
#include "base/request_limits.h"

namespace tetherfs::chunk {

ChunkGroup::ChunkGroup(ShardContext& shard, replication::Replica& replica)
    : shard_(shard),
      replica_(replica),
      catalog_(replica.get_store()),
      files_(shard, replica.get_group(), catalog_),
      // The replicas are at different positions, so a chunk is not due on all at once.
      scrubber_(shard, {.schedule_id = std::uint64_t{to_underlying(replica.get_group())} +
                                       to_underlying(shard.server),
                        .count_items = std::bind_front(&Catalog::get_replicated_count, &catalog_),
                        .list_items = std::bind_front(&Catalog::list_replicated, &catalog_),
                        .scrub_item = std::bind_front(&ChunkGroup::scrub_chunk, this)}),
      leader_(shard, replica, catalog_, files_),
      stripes_(shard, replica, catalog_, files_, leader_),
      read_guard_(shard, replica, catalog_) {}

Task<proto::Response> ChunkGroup::handle_bulk_request(proto::Request& request) {
  proto::Response response;
  if (request.has_admit_chunk()) {
    response.set_error(encode_status(co_await leader_.admit_chunk(request.admit_chunk())));
  } else if (request.has_write_chunk()) {
    auto reference = co_await leader_.write_chunk(*request.mutable_write_chunk());
    if (reference) *response.mutable_write_chunk() = std::move(*reference);
    response.set_error(encode_status(reference));
  } else if (request.has_store_chunk()) {
    response.set_error(encode_status(co_await store_chunk(*request.mutable_store_chunk())));
  } else if (request.has_restore_chunk()) {
    response.set_error(encode_status(co_await restore_chunk(*request.mutable_restore_chunk())));
  } else if (request.has_suspect_fragment()) {
    const proto::SuspectFragmentRequest& suspect = request.suspect_fragment();
    if (replica_.get_leader_term()) {
      stripes_.suspect_fragment(get_key(suspect.stripe()), static_cast<int>(suspect.index()));
    }
  } else if (request.has_offer_chunks()) {
    auto reply = answer_offer(request.offer_chunks());
    if (reply) *response.mutable_offer_chunks() = std::move(*reply);
    response.set_error(encode_status(reply));
  } else {
    auto reply = co_await read_chunk(request.read_chunk(), request.key_scope());
    if (reply) *response.mutable_read_chunk() = std::move(*reply);
    response.set_error(encode_status(reply));
  }
  response.set_leader_hint(to_underlying(replica_.get_leader().value_or(ServerId{})));
  co_return response;
}

Task<proto::Response> ChunkGroup::handle_request(const proto::Request& request) {
  proto::Response response;
  if (request.has_lookup_chunks()) {
    auto reply = co_await lookup_chunks(request.lookup_chunks());
    if (reply) *response.mutable_lookup_chunks() = std::move(*reply);
    response.set_error(encode_status(reply));
  } else if (request.has_retain_chunk()) {
    leader_.retain_chunk(get_key(request.retain_chunk()));
  } else {
    response.set_error(encode_status(co_await leader_.delete_chunks(request.delete_chunks())));
  }
  co_return response;
}

Task<Result<void>> ChunkGroup::store_chunk(proto::StoreChunkRequest& chunk) {
  if (!is_valid(chunk.chunk(), chunk.data().size())) co_return Error::kInvalidArgument;
  co_return co_await files_.store_chunk(
      std::make_shared<const proto::StoreChunkRequest>(std::move(chunk)));
}

// The sender may be a removed server, so it can replace no file of a chunk that is not lost.
Task<Result<void>> ChunkGroup::restore_chunk(proto::RestoreChunkRequest& request) {
  const ChunkKey key = get_key(request.chunk());
  const std::optional<proto::ChunkRecord> record = catalog_.find_chunk(key);
  if (!record || files_.get_offer_state(key) != proto::OfferChunksReply::LOST) {
    co_return Error::kNotFound;
  }
  if (request.data().size() != record->length()) co_return Error::kInvalidArgument;
  const auto& missing_indexes = request.missing_block_indexes();
  if (std::cmp_greater(missing_indexes.size(), kMaxChunkBytes / kChunkBlockBytes)) {
    co_return Error::kInvalidArgument;
  }
  PartialChunk chunk{request.chunk(),
                     std::move(*request.mutable_data()),
                     {missing_indexes.begin(), missing_indexes.end()}};
  const MergePolicy policy =
      request.allows_partial_result() ? MergePolicy::kAllowPartial : MergePolicy::kRequireComplete;
  co_return co_await files_.merge_blocks(std::move(chunk), policy);
}

Result<proto::OfferChunksReply> ChunkGroup::answer_offer(
    const proto::OfferChunksRequest& offer) const {
  if (std::cmp_greater(offer.chunks_size(), kMaxChunkBatch)) return Error::kInvalidArgument;
  proto::OfferChunksReply reply;
  for (const proto::ChunkId& chunk : offer.chunks()) {
    if (GroupId{chunk.group()} != replica_.get_group()) return Error::kInvalidArgument;
    reply.add_states(files_.get_offer_state(get_key(chunk)));
  }
  return reply;
}

// A chunk is immutable, so verified bytes need no barrier. Only their absence needs one.
Task<Result<proto::ReadChunkReply>> ChunkGroup::read_chunk(const proto::ReadChunkRequest& range,
                                                           const proto::KeyScope& scope) {
  if (!is_valid(range.chunk(), range.length())) co_return Error::kInvalidArgument;
  // The reader tries another replica at once.
  if (shard_.is_data_directory_stalled() && !catalog_.prefetch_coded(get_key(range.chunk())))
    co_return Error::kUnavailable;
  const Result<void> status = co_await read_guard_.authorize_read(range, scope);
  if (!status) co_return status.error();
  const ChunkKey key = get_key(range.chunk());
  const std::optional<Catalog::CodedChunk> coded = co_await catalog_.load_coded(key);
  if (coded && std::uint64_t{range.offset()} + range.length() > coded->record.length()) {
    co_return Error::kInvalidArgument;
  }
  Result<proto::ReadChunkReply> reply =
      co_await (coded ? stripes_.get_reader().read_chunk(coded->stripe,
                                                         coded->record.location().offset(), range)
                      : files_.read_chunk(range));
  if (!reply.has_error(Error::kNotFound)) co_return reply;
  const bool is_leader = (co_await replica_.wait_for_read_barrier()).has_value();
  const std::optional<Catalog::CodedChunk> current = co_await catalog_.load_coded(key);
  if (is_leader && !catalog_.is_listed(key)) co_return Error::kChunkExpired;
  if (current &&
      (!coded || coded->stripe.SerializeAsString() != current->stripe.SerializeAsString())) {
    hit_probe<"coding.chunk_moved_during_read">();
    co_return Error::kOverloaded;  // The reader retries.
  }
  // A chunk is not lost while a disk that may have it can return.
  if (!coded && shard_.disks.has_offline_disk()) co_return Error::kUnavailable;
  co_return is_leader ? Error::kCorrupt : Error::kNotFound;
}

Task<Result<proto::LookupChunksReply>> ChunkGroup::lookup_chunks(
    const proto::LookupChunksRequest& request) {
  if (std::cmp_greater(request.chunks_size(), kMaxChunkBatch)) co_return Error::kInvalidArgument;
  if (replica_.get_leader_term()) co_await catalog_.prefetch_chunks(request.chunks());
  if (const auto status = co_await replica_.wait_for_read_barrier(); !status)
    co_return status.error();
  proto::LookupChunksReply reply;
  for (const proto::ChunkId& chunk : request.chunks()) {
    if (GroupId{chunk.group()} != replica_.get_group()) co_return Error::kInvalidArgument;
    if (files_.is_lost(get_key(chunk))) reply.add_lost_indexes(reply.records_size());
    *reply.add_records() = catalog_.find_chunk(get_key(chunk)).value_or(proto::ChunkRecord());
  }
  reply.set_chunk_count(catalog_.get_chunk_count());
  reply.set_byte_count(catalog_.get_byte_count());
  *reply.mutable_stripe_totals() = catalog_.get_stripes().get_totals();
  if (request.has_first_stripe()) list_stripes(get_key(request.first_stripe()), reply);
  co_return reply;
}

void ChunkGroup::list_stripes(ChunkKey first, proto::LookupChunksReply& reply) const {
  constexpr std::size_t kMaxStripeCount = 64;
  const StripeTable& stripes = catalog_.get_stripes();
  std::size_t chunk_count = 0;
  for (const ChunkKey key : stripes.list_stripes(first, kMaxStripeCount)) {
    proto::LookupChunksReply::Stripe& stripe = *reply.add_stripes();
    *stripe.mutable_record() = stripes.find_stripe(key).value_or(proto::StripeRecord());
    // To fsck, a fragment on a missing disk is as unusable as a corrupt one.
    for (proto::FragmentRecord& fragment : *stripe.mutable_record()->mutable_fragments()) {
      const DiskCondition condition = shard_.cluster_disks.get_condition(get_address(fragment));
      if (condition >= DiskCondition::kMissing) fragment.set_is_corrupt(true);
    }
    *stripe.mutable_content() = stripes.get_content(key);
    for (const proto::ChunkReference& chunk : stripe.content().chunks()) {
      *stripe.add_chunks() =
          catalog_.find_chunk(get_key(chunk.id())).value_or(proto::ChunkRecord());
    }
    chunk_count += stripe.chunks_size();
    if (chunk_count >= kMaxChunkBatch) break;
  }
}

Task<ScrubCounts> ChunkGroup::scrub_chunk(ChunkKey key) {
  proto::ReadChunkRequest range;
  *range.mutable_chunk() = make_chunk_id(replica_.get_group(), key);
  range.set_length(catalog_.find_replicated(key).value_or(proto::ChunkRecord()).length());
  const bool is_defective = co_await files_.verify_chunk(range);
  ++shard_.counters.chunks_scrubbed;
  if (is_defective) {
    hit_probe<"chunk.defect_found_by_scrub">();
    ++shard_.counters.chunk_scrub_defects;
  }
  co_return ScrubCounts{.verified_count = 1, .defective_count = is_defective ? 1U : 0U};
}

bool ChunkGroup::is_valid(const proto::ChunkId& chunk, std::size_t length) const {
  return GroupId{chunk.group()} == replica_.get_group() && length > 0 && length <= kMaxChunkBytes;
}

void ChunkGroup::fill_status(proto::ReplicaStatus& status) const {
  status.set_chunk_count(catalog_.get_chunk_count());
  status.set_chunk_bytes(catalog_.get_byte_count());
  status.set_stored_bytes(status.stored_bytes() + catalog_.get_replicated_bytes());
  status.set_missing_chunk_count(files_.get_missing_count());
  status.set_missing_chunk_digest(files_.get_missing_digest());
  status.set_lost_chunk_count(files_.get_lost_count());
  status.set_is_reconciling_chunks(files_.is_reconciling());
  status.set_has_duplicate_chunks(files_.has_duplicates());
  proto::ScrubStatus& scrub = *status.mutable_scrub();
  scrub.set_is_verifying_chunks(scrubber_.is_pass_running());
  scrub.set_verified_chunk_count(scrubber_.get_pass_counts().verified_count);
  scrub.set_defective_chunk_count(scrubber_.get_pass_counts().defective_count);
  stripes_.fill_status(status);
}

void ChunkGroup::on_leadership_gained(Term term) {
  leader_.begin_term(term);
  stripes_.begin_term();
}

void ChunkGroup::on_leadership_lost() {
  stripes_.end_term();
  leader_.end_term();
}

void ChunkGroup::start_chunk_verification() {
  scrubber_.start_pass();
  stripes_.start_scrub();
}

std::optional<raft::ChunkStatus> ChunkGroup::get_chunk_status() const {
  return raft::ChunkStatus{
      .complete_index = files_.holds_all_chunks() ? replica_.get_applied_index() : 0,
      .missing_count = files_.get_missing_count() - files_.get_lost_count()};
}

void ChunkGroup::load() {
  catalog_.load();
  files_.start_reconciliation();
  scrubber_.start_cycle();
  leader_.start_collection_timer();
  stripes_.follow_changes({});
}

std::any ChunkGroup::apply(LogIndex /*index*/, std::string_view command) {
  proto::ChunkCommand decoded;
  if (!decoded.ParseFromArray(command.data(), static_cast<int>(command.size()))) return false;
  const Catalog::Changes changes =
      catalog_.apply(decoded, replica_.get_applied_membership().version());
  files_.follow_changes(changes);
  stripes_.follow_changes(changes);
  return changes.added_chunk.has_value();
}

}  // namespace tetherfs::chunk
