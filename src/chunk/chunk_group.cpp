#include "chunk/chunk_group.h"

#include <memory>
#include <utility>

#include "base/error_table.h"

namespace tetherfs::chunk {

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
  } else if (request.has_offer_chunks()) {
    auto reply = answer_offer(request.offer_chunks());
    if (reply) *response.mutable_offer_chunks() = std::move(*reply);
    response.set_error(encode_status(reply));
  } else {
    auto reply = co_await read_chunk(request.read_chunk());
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
Task<Result<proto::ReadChunkReply>> ChunkGroup::read_chunk(const proto::ReadChunkRequest& range) {
  if (!is_valid(range.chunk(), range.length())) co_return Error::kInvalidArgument;
  if (range.is_root_squashed()) {
    const Result<void> status = co_await squashed_reads_.authorize_read(get_key(range.chunk()));
    if (!status) co_return status.error();
  }
  Result<proto::ReadChunkReply> reply = co_await files_.read_chunk(range);
  if (!reply.has_error(Error::kNotFound)) co_return reply;
  const bool is_leader = (co_await replica_.wait_for_read_barrier()).has_value();
  if (is_leader && !catalog_.is_listed(get_key(range.chunk()))) co_return Error::kChunkExpired;
  // A chunk is not lost while a disk that may have it can return.
  if (shard_.disks.has_offline_disk()) co_return Error::kUnavailable;
  co_return is_leader ? Error::kCorrupt : Error::kNotFound;
}

Task<Result<proto::LookupChunksReply>> ChunkGroup::lookup_chunks(
    const proto::LookupChunksRequest& request) {
  if (std::cmp_greater(request.chunks_size(), kMaxChunkBatch)) co_return Error::kInvalidArgument;
  if (const auto status = co_await replica_.wait_for_read_barrier(); !status)
    co_return status.error();
  proto::LookupChunksReply reply;
  for (const proto::ChunkId& chunk : request.chunks()) {
    if (GroupId{chunk.group()} != replica_.get_group()) co_return Error::kInvalidArgument;
    *reply.add_records() = catalog_.find_chunk(get_key(chunk)).value_or(proto::ChunkRecord());
  }
  reply.set_chunk_count(catalog_.get_chunk_count());
  reply.set_byte_count(catalog_.get_byte_count());
  co_return reply;
}

bool ChunkGroup::is_valid(const proto::ChunkId& chunk, std::size_t length) const {
  return GroupId{chunk.group()} == replica_.get_group() && length > 0 && length <= kMaxChunkBytes;
}

void ChunkGroup::fill_status(proto::ReplicaStatus& status) const {
  status.set_chunk_count(catalog_.get_chunk_count());
  status.set_chunk_bytes(catalog_.get_byte_count());
  status.set_stored_bytes(status.stored_bytes() + catalog_.get_byte_count());
  status.set_missing_chunk_count(files_.get_missing_count());
  status.set_lost_chunk_count(files_.get_lost_count());
  status.set_is_reconciling_chunks(files_.is_reconciling());
  scrubber_.fill_status(*status.mutable_scrub());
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
}

std::any ChunkGroup::apply(LogIndex /*index*/, std::string_view command) {
  proto::ChunkCommand decoded;
  if (!decoded.ParseFromArray(command.data(), static_cast<int>(command.size()))) return false;
  const Catalog::Changes changes =
      catalog_.apply(decoded, replica_.get_applied_membership().version());
  files_.follow_changes(changes);
  return changes.added_chunk.has_value();
}

}  // namespace tetherfs::chunk
