#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

#include "client/data/dirty_ranges.h"
#include "client/data/write_services.h"
#include "client/notifier.h"
#include "runtime/task_scope.h"

namespace tetherfs::proto {
class SavedWrite;
}

namespace tetherfs::client {

// Who made a write, and under which locks.
struct WriteSource {
  std::uint64_t descriptor = 0;  // Identifies the File.
  Credentials credentials;
  std::uint64_t lease = 0;     // As in WriteRequest.
  std::uint64_t sequence = 0;  // As in Call.
  // Its caller waits for the commit, and so has not been told of success.
  bool is_synchronous = false;
  // Only for a write that a predecessor of release 0.2.0 has buffered. It is lost unless its range
  // is a hole or beyond the end at the commit.
  bool requires_hole = false;
};

// The uncommitted writes of one client to one file. It is used only on the client's event loop.
//
// Writes collect in an open block. It is sealed when it is full, on request, or a second after its
// first write, which is later if the timers of many files expire. Sealed blocks are uploaded in
// parallel, and the owner commits them in order, so the file always holds a prefix of the blocks.
class WriteBuffer {
 public:
  struct Piece {
    std::uint64_t offset = 0;
    std::string data;
  };

  // Notifies `changed` when a block is uploaded or removed. The references must outlive the buffer.
  WriteBuffer(WriteServices& services, Notifier& changed, ObjectId file)
      : services_(services), changed_(changed), file_(file) {}

  // Contents

  [[nodiscard]] bool is_empty() const { return byte_count_ == 0; }
  // Returns the end of the last buffered byte, or 0.
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }
  [[nodiscard]] bool has_overlap(std::uint64_t offset, std::uint64_t length) const;
  // Returns whether every buffered byte is from File::write of `descriptor`.
  [[nodiscard]] bool has_only_writes_of(std::uint64_t descriptor) const;
  // Returns the buffered bytes within a range, oldest first.
  [[nodiscard]] std::vector<Piece> copy_range(std::uint64_t offset, std::uint64_t length) const;
  // Changes committed attributes to what they will be after the buffered writes.
  void apply_to(Attributes& attributes) const;

  // Writes

  // Returns false while the file or the client has too much buffered.
  [[nodiscard]] bool has_space() const;
  // Returns false at `deadline`.
  Task<bool> wait_for_space(runtime::MonotonicTime deadline);
  // Buffers a prefix of `data` and returns its length. `baseline` is empty, or as in
  // File::write_changes. `record` is null unless a predecessor has saved the write.
  std::size_t write(const WriteSource& source, std::uint64_t offset, std::string_view data,
                    std::string_view baseline, runtime::StateStore::Record* record = nullptr);
  // As FileWriter::restore_write.
  void restore_write(const proto::SavedWrite& saved, std::string_view bytes,
                     runtime::StateStore::Record record);
  void seal();

  // Blocks are numbered in the order of their creation, from 1.

  [[nodiscard]] std::uint64_t get_last_block_number() const;
  // Returns whether the blocks up to `block_number` are committed or discarded.
  [[nodiscard]] bool has_removed(std::uint64_t block_number) const {
    return removed_block_count_ >= block_number;
  }
  [[nodiscard]] std::uint64_t get_removed_block_count() const { return removed_block_count_; }
  [[nodiscard]] bool has_sealed_blocks() const { return !sealed_blocks_.empty(); }

  // Commits

  // Returns whether the upload of the oldest block has ended. The next two require that.
  [[nodiscard]] bool has_batch() const;
  // Returns whether commit_batch would store every buffered byte, in one mutation.
  [[nodiscard]] bool is_last_batch() const;
  // Commits the oldest blocks under their lease, and waits without limit for servers. A failure
  // keeps the blocks. Until it returns, neither this nor discard_blocks may be called.
  Task<Result<FileChange>> commit_batch(WriteTarget target);
  // Empties the buffer, and returns the ranges of the writes that were not synchronous.
  std::vector<WriteBlock::Range> discard_blocks();

 private:
  // The bytes of consecutive writes with WriteSource::requires_hole.
  struct HoleRange {
    [[nodiscard]] bool is_empty() const { return begin == end; }
    // Returns false, and changes nothing, unless `next` continues this range.
    bool try_extend(HoleRange next);

    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  struct SealedBlock {
    WriteBlock block;
    std::string baseline;  // If not empty, only the changes against it are stored.
    WriteSource source;    // Of its first write, which has the lowest sequence.
    HoleRange hole;
    std::optional<Result<void>> upload_status{};
    std::vector<runtime::StateStore::Record> records{};  // Of its writes, if they are saved.
  };

  // Calls `visitor` with the offset and bytes of each buffered part of a range, oldest first.
  void visit_range(std::uint64_t offset, std::uint64_t length,
                   absl::FunctionRef<void(std::uint64_t, std::string_view)> visitor) const;
  [[nodiscard]] runtime::StateStore::Record save_write(const WriteSource& source,
                                                       std::uint64_t offset, std::string_view data,
                                                       std::string_view baseline) const;
  void seal_at_next_slot();
  Task<void> upload(SealedBlock& sealed);
  [[nodiscard]] std::size_t count_batch_blocks() const;
  Task<Result<FileChange>> send_batch(std::size_t block_count, WriteTarget target);
  Task<Result<FileChange>> send_batch_into_hole(std::size_t block_count, WriteTarget target,
                                                HoleRange hole);
  void remove_blocks(std::size_t block_count);

  WriteServices& services_;
  Session& session_ = services_.session;
  Notifier& changed_;
  const ObjectId file_;
  std::size_t& partition_bytes_ = services_.partition_bytes[get_partition(file_)];

  DirtyRanges open_block_;
  std::string open_baseline_;
  WriteSource open_source_;
  HoleRange open_hole_;
  std::vector<runtime::StateStore::Record> open_records_;
  std::size_t open_record_bytes_ = 0;
  runtime::Timer seal_timer_{session_.get_loop()};

  std::deque<SealedBlock> sealed_blocks_;
  std::uint64_t removed_block_count_ = 0;
  std::size_t byte_count_ = 0;
  std::uint64_t end_offset_ = 0;
  Timestamp last_write_time_;
  runtime::TaskScope uploads_;
};

}  // namespace tetherfs::client
