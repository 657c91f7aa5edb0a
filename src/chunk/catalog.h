#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "chunk/coding/stripe_table.h"
#include "chunk/files/chunk_key.h"
#include "protocol/chunk.pb.h"
#include "storage/row_store.h"

namespace tetherfs::chunk {

[[nodiscard]] proto::ChunkCommand::ReplaceFragment make_fragment_replacement(
    const proto::StripeRecord& stripe, int index, const proto::FragmentRecord& new_fragment);

// The replicated state of a chunk group: the chunks that it lists. Each is either *replicated*,
// with a file on every replica, or *coded*, in exactly one stripe. docs/formats.md has the layout.
class Catalog {
 public:
  // What a command changed.
  struct Changes {
    std::optional<ChunkKey> added_chunk;
    std::vector<ChunkKey> released_chunks;                  // They are no longer replicated.
    std::vector<proto::FragmentRecord> released_fragments;  // They may no longer be listed.
  };

  struct CodedChunk {
    proto::ChunkRecord record;
    proto::StripeRecord stripe;
  };

  explicit Catalog(storage::RowStore& store) : store_(store) {}

  // A storage::CellValidator.
  [[nodiscard]] static bool is_cell_valid(storage::RowKey row, std::string_view column,
                                          std::string_view value);

  // Throws SetupError for a newer format.
  void load();
  Changes apply(const proto::ChunkCommand& command, std::uint64_t membership_version);

  [[nodiscard]] std::optional<proto::ChunkRecord> find_chunk(ChunkKey key) const;
  // Afterwards, find_chunk is unlikely to block the loop for any of `chunks`.
  Task<void> prefetch_chunks(
      const google::protobuf::RepeatedPtrField<proto::ChunkId>& chunks) const;
  [[nodiscard]] std::optional<proto::ChunkRecord> find_replicated(ChunkKey key) const;
  [[nodiscard]] std::optional<proto::ChunkRecord> find_coded(ChunkKey key) const;
  // Loads the records in the background. Returns nothing unless the chunk is coded.
  Task<std::optional<CodedChunk>> load_coded(ChunkKey key) const;
  // Returns whether load_coded would not read the disk. Otherwise it starts the read.
  [[nodiscard]] bool prefetch_coded(ChunkKey key) const;
  [[nodiscard]] bool is_listed(ChunkKey key) const { return find_chunk(key).has_value(); }
  [[nodiscard]] bool is_replicated(ChunkKey key) const;
  [[nodiscard]] bool is_unconfirmed(ChunkKey key) const;
  [[nodiscard]] Term get_swept_recovery_term() const { return header_.swept_recovery_term(); }
  // A chunk below the watermark that is not listed never will be. That holds at every applied
  // index, however far behind the replica is.
  [[nodiscard]] ChunkKey get_watermark() const { return get_key(header_.watermark()); }
  [[nodiscard]] std::uint64_t get_replicated_count() const { return header_.chunk_count(); }
  [[nodiscard]] std::uint64_t get_replicated_bytes() const { return header_.byte_count(); }
  [[nodiscard]] std::uint64_t get_chunk_count() const {
    return get_replicated_count() + stripes_.get_totals().chunk_count();
  }
  [[nodiscard]] std::uint64_t get_byte_count() const {
    return get_replicated_bytes() + stripes_.get_totals().live_bytes();
  }
  [[nodiscard]] const StripeTable& get_stripes() const { return stripes_; }

  // Both return up to `max_count` chunks from `first` on, in ascending order.
  [[nodiscard]] std::vector<ChunkKey> list_replicated(ChunkKey first, std::size_t max_count) const;
  // A chunk is unconfirmed until the leader has learned that its owner references it.
  [[nodiscard]] std::vector<ChunkKey> list_unconfirmed(ChunkKey first, std::size_t max_count) const;
  [[nodiscard]] std::vector<ChunkKey> list_chunks(ChunkKey first, std::size_t max_count) const;

 private:
  void add_chunk(ChunkKey key, const proto::ChunkRecord& record);
  // Removes the chunk from its table and its stripe. Returns nothing if it is not listed.
  std::optional<proto::ChunkRecord> extract_chunk(ChunkKey key, Changes& changes);
  void add_stripe(const proto::ChunkCommand::AddStripe& command, Changes& changes);
  void replace_fragment(const proto::ChunkCommand::ReplaceFragment& command, Changes& changes);

  storage::RowStore& store_;
  proto::ChunkGroupHeader header_;
  StripeTable stripes_{store_};
};

}  // namespace tetherfs::chunk
