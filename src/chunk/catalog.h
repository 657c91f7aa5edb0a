#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "chunk/files/chunk_key.h"
#include "protocol/chunk.pb.h"
#include "storage/row_store.h"

namespace tetherfs::chunk {

// The replicated state of a chunk group: the chunks that it lists. docs/formats.md has the layout.
class Catalog {
 public:
  // What a command changed.
  struct Changes {
    std::optional<ChunkKey> added_chunk;
    std::vector<ChunkKey> deleted_chunks;
  };

  explicit Catalog(storage::RowStore& store) : store_(store) {}

  // A storage::CellValidator.
  [[nodiscard]] static bool is_cell_valid(storage::RowKey row, std::string_view column,
                                          std::string_view value);

  // Throws SetupError for a newer format.
  void load();
  Changes apply(const proto::ChunkCommand& command, std::uint64_t membership_version);

  [[nodiscard]] std::optional<proto::ChunkRecord> find_chunk(ChunkKey key) const;
  [[nodiscard]] bool is_listed(ChunkKey key) const;
  // A chunk below the watermark that is not listed never will be. That holds at every applied
  // index, however far behind the replica is.
  [[nodiscard]] ChunkKey get_watermark() const { return get_key(header_.watermark()); }
  [[nodiscard]] std::uint64_t get_chunk_count() const { return header_.chunk_count(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return header_.byte_count(); }

  // Both return up to `max_count` chunks from `first` on, in ascending order.
  [[nodiscard]] std::vector<ChunkKey> list_chunks(ChunkKey first, std::size_t max_count) const;
  // A chunk is unconfirmed until the leader has learned that its owner references it.
  [[nodiscard]] std::vector<ChunkKey> list_unconfirmed(ChunkKey first, std::size_t max_count) const;

 private:
  void add_chunk(ChunkKey key, const proto::ChunkRecord& record);
  // Returns false if the chunk is not listed.
  bool delete_chunk(ChunkKey key);
  [[nodiscard]] std::vector<ChunkKey> list_table(std::uint8_t table, ChunkKey first,
                                                 std::size_t max_count) const;

  storage::RowStore& store_;
  proto::ChunkGroupHeader header_;
};

}  // namespace tetherfs::chunk
