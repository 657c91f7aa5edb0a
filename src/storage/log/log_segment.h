#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "protocol/storage.pb.h"
#include "runtime/disk/disk.h"

namespace tetherfs::storage {

// The bytes [begin, end) of a segment.
struct ByteRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

// One file of the log: a header, a checkpoint and checksummed frames (docs/formats.md). Corruption
// is reported as std::runtime_error with the path and offset.
//
// The caller syncs each frame before it appends the next. A frame therefore proves that all frames
// before it were synced.
class LogSegment {
 public:
  using FrameVisitor = absl::FunctionRef<void(ByteRange frame, proto::WalRecords& records)>;

  // Durably turns the file `name` into a segment without frames. Its old content is kept as
  // preallocated space, and fails every checksum because `salt` is new.
  static void format_file(runtime::Disk& disk, const std::string& name, std::uint64_t salt,
                          const proto::WalCheckpoint& checkpoint);

  // Reads the header and the checkpoint.
  LogSegment(runtime::Disk& disk, const std::string& name);

  [[nodiscard]] const proto::WalCheckpoint& get_checkpoint() const { return checkpoint_; }

  [[nodiscard]] std::uint64_t get_file_bytes() const { return file_bytes_; }

  // The frames that have been replayed or appended.
  [[nodiscard]] ByteRange get_frames() const { return frames_; }

  // The XOR of the body checksums of the frames from replay_tail and append_frame.
  [[nodiscard]] std::uint64_t get_checksum() const { return checksum_; }

  // Returns whether the segment of `next` was started after exactly the valid frames of this file.
  [[nodiscard]] bool is_continued_by(const proto::WalCheckpoint& next) const;

  // Visits the frames of a segment that was complete up to `end_offset`.
  void replay_sealed(std::uint64_t end_offset, FrameVisitor visitor);

  // Visits the frames of the newest segment, makes them durable and discards a torn last frame.
  void replay_tail(FrameVisitor visitor);

  // Visits the frames that make up `range`.
  void read_frames(ByteRange range, FrameVisitor visitor) const;

  // Returns whether a restart would find all of get_frames in `bytes`, the start of the file.
  [[nodiscard]] bool is_content_intact(std::string_view bytes) const;

  // Returns the range that append_frame would give to `body`.
  [[nodiscard]] ByteRange get_next_frame(std::string_view body) const;

  // `body` is not empty. If the file must grow, also writes zeros after the frame, but not beyond
  // `max_file_bytes`: a sync of blocks that already exist commits no file system metadata.
  void append_frame(std::string_view body, std::uint64_t max_file_bytes);

  void sync() { file_->sync(); }

  // Writes a frame with an empty body, which the next frame overwrites. Once it reaches the disk,
  // recovery can tell corruption to the last frame from a torn write. Every frame must have been
  // synced.
  void write_sync_marker();

  // Lets the kernel reuse the memory of all but the last few MiB of frames, which must be synced.
  void drop_cached_frames();

  [[noreturn]] void throw_corruption(std::uint64_t offset, std::string_view cause) const;

 private:
  // Appends zeros to `bytes`, the last write at `offset`, up to the end of a block or of the file.
  void pad_to_block(std::uint64_t offset, std::string& bytes) const;
  [[nodiscard]] std::string read_bytes(ByteRange range) const;
  std::uint64_t visit_valid_frames(std::string_view bytes, std::uint64_t offset,
                                   FrameVisitor visitor) const;

  std::shared_ptr<runtime::File> file_;  // A copy of the segment can read on another thread.
  std::string path_;
  std::uint64_t file_bytes_;
  std::uint64_t salt_ = 0;
  proto::WalCheckpoint checkpoint_;
  ByteRange frames_;
  std::uint64_t checksum_ = 0;
  std::uint64_t uncached_end_offset_ = 0;  // As of the last drop_cached_frames.
};

}  // namespace tetherfs::storage
