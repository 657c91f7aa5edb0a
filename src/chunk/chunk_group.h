#pragma once

#include <any>
#include <string_view>

#include "chunk/catalog.h"
#include "chunk/coding/stripe_manager.h"
#include "chunk/files/local_files.h"
#include "chunk/leader.h"
#include "chunk/read_guard.h"
#include "chunk/repair/scrubber.h"
#include "chunk/shard_context.h"
#include "protocol/rpc.pb.h"
#include "replication/replica.h"

namespace tetherfs::chunk {

// One replica of a chunk group: its state machine, its files, and its request handling.
class ChunkGroup final : public replication::StateMachine {
 public:
  // The references must outlive the group.
  ChunkGroup(ShardContext& shard, replication::Replica& replica);

  // Requests are untrusted, and must outlive the Tasks.

  // Answers an admit_chunk, write_chunk, store_chunk, read_chunk, offer_chunks, restore_chunk or
  // suspect_fragment request, and takes its data.
  Task<proto::Response> handle_bulk_request(proto::Request& request);
  // Answers a delete_chunks or lookup_chunks request.
  Task<proto::Response> handle_request(const proto::Request& request);

  [[nodiscard]] LocalFiles& get_files() { return files_; }

  // Sets the fields that describe chunks.
  void fill_status(proto::ReplicaStatus& status) const;

  void load() override;
  [[nodiscard]] storage::CellValidator get_cell_validator() const override {
    return Catalog::is_cell_valid;
  }
  std::any apply(LogIndex index, std::string_view command) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  [[nodiscard]] std::optional<raft::ChunkStatus> get_chunk_status() const override;
  void set_writes_paused(bool is_paused) override { leader_.set_writes_paused(is_paused); }
  void start_chunk_verification() override;

 private:
  Task<Result<void>> store_chunk(proto::StoreChunkRequest& chunk);
  Task<Result<void>> restore_chunk(proto::RestoreChunkRequest& request);
  [[nodiscard]] Result<proto::OfferChunksReply> answer_offer(
      const proto::OfferChunksRequest& offer) const;
  Task<Result<proto::ReadChunkReply>> read_chunk(const proto::ReadChunkRequest& range,
                                                 const proto::KeyScope& scope);
  Task<Result<proto::LookupChunksReply>> lookup_chunks(const proto::LookupChunksRequest& request);
  void list_stripes(ChunkKey first, proto::LookupChunksReply& reply) const;
  Task<ScrubCounts> scrub_chunk(ChunkKey key);
  [[nodiscard]] bool is_valid(const proto::ChunkId& chunk, std::size_t length) const;

  ShardContext& shard_;
  replication::Replica& replica_;
  Catalog catalog_;
  LocalFiles files_;
  Scrubber scrubber_;
  Leader leader_;
  StripeManager stripes_;
  ReadGuard read_guard_;
};

}  // namespace tetherfs::chunk
