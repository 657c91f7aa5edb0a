#include "storage/snapshot/snapshot_writer.h"

#include <string>
#include <utility>
#include <variant>

#include "base/probe.h"
#include "storage/background.h"

namespace tetherfs::storage {

struct SnapshotWriter::Progress {
  // Passes each cell to `add_value`, up to the first invalid one. Returns false if there is one.
  bool decode_chunk(const SnapshotChunk& chunk, const CellValidator& is_cell_valid,
                    absl::FunctionRef<void(std::string_view, std::string_view)> add_value) {
    std::string key = keys.get_first_key();
    return chunk.visit_cells([&](CellKey cell, std::string_view value) {
      replace_cell_key(key, cell);
      if (key <= last_key || !is_cell_valid(cell.row, cell.column, value)) return false;
      add_value(key, value);
      cell_bytes += key.size() + value.size();
      last_key.swap(key);
      return true;
    });
  }

  const KeySpace keys;
  std::string last_key = keys.get_first_key();  // No cell has that key.
  std::uint64_t cell_bytes = 0;
  std::unique_ptr<TableBuilder> table{};
};

SnapshotWriter::SnapshotWriter(runtime::EventLoop& loop, StoreWriter& writer, KeySpace keys,
                               std::size_t table_bytes)
    : loop_(loop),
      writer_(writer),
      table_bytes_(table_bytes),
      progress_(std::make_shared<Progress>(keys)) {}

// Closing an unfinished table writes its buffer, which waits for space on a full disk.
SnapshotWriter::~SnapshotWriter() {
  writer_.get_snapshot_executor().post([progress = std::move(progress_)] {});
}

KeySpace SnapshotWriter::get_keys() const { return progress_->keys; }

std::uint64_t SnapshotWriter::get_cell_bytes() const { return progress_->cell_bytes; }

Task<Result<void>> SnapshotWriter::write_chunk(SnapshotChunk chunk, CellValidator is_cell_valid) {
  const bool is_only_chunk = ++chunk_count_ == 1 && chunk.is_last;
  Task<bool> write = is_only_chunk ? write_batch(std::move(chunk), std::move(is_cell_valid))
                                   : extend_table(std::move(chunk), std::move(is_cell_valid));
  if (!co_await write) co_return Error::kInvalidArgument;
  co_return {};
}

Task<bool> SnapshotWriter::write_batch(SnapshotChunk chunk, CellValidator is_cell_valid) {
  const auto is_valid = std::make_shared<bool>(false);
  co_await writer_.write_batch(
      loop_, [is_valid, progress = progress_, chunk = std::move(chunk),
              is_cell_valid = std::move(is_cell_valid)](BatchWriter batch) {
        *is_valid = progress->decode_chunk(chunk, is_cell_valid, [&](auto key, auto value) {
          batch(Mutation::Type::kPut, key, value);
        });
      });
  co_return *is_valid;
}

Task<bool> SnapshotWriter::extend_table(SnapshotChunk chunk, CellValidator is_cell_valid) {
  if (chunk_count_ == 1) reservation_sync_.emplace(writer_.sync(loop_));
  const bool is_last = chunk.is_last;
  const bool is_valid = co_await run_in_background(
      writer_.get_snapshot_executor(), loop_,
      [&store = writer_.get_store(), progress = progress_, chunk = std::move(chunk),
       is_cell_valid = std::move(is_cell_valid)] {
        return progress->decode_chunk(chunk, is_cell_valid, [&](auto key, auto value) {
          if (!progress->table) progress->table = store.create_table();
          progress->table->add_value(key, value);
        });
      });
  if (is_valid && progress_->table &&
      (is_last || progress_->cell_bytes - ingested_bytes_ >= table_bytes_)) {
    co_await ingest_table();
  }
  co_return is_valid;
}

Task<void> SnapshotWriter::ingest_table() {
  co_await run_in_background(writer_.get_snapshot_executor(), loop_, [progress = progress_] {
    progress->table->finish();
    return std::monostate();
  });
  // After a crash that kept the table and lost the reservation, the generation would be reused.
  if (auto sync = std::exchange(reservation_sync_, std::nullopt)) co_await *sync;
  co_await run_in_background(writer_.get_write_executor(), loop_, [progress = progress_] {
    std::exchange(progress->table, nullptr)->ingest();
    return std::monostate();
  });
  hit_probe<"storage.table_ingested">();
  ingested_bytes_ = progress_->cell_bytes;
}

}  // namespace tetherfs::storage
