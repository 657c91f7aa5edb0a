#include "storage/log/log_segment.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <utility>

#include <fmt/format.h>

#include "base/big_endian.h"
#include "base/corruption.h"
#include "base/planted_bug.h"
#include "base/probe.h"
#include "base/units.h"

namespace tetherfs::storage {
namespace {

constexpr std::string_view kMagic = "TetherWL";
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::size_t kVersionOffset = 8;
constexpr std::size_t kSaltOffset = 16;

// Frames start on sector boundaries, so a torn write never touches a synced frame.
constexpr std::size_t kSectorBytes = 512;
constexpr std::uint64_t kCheckpointOffset = kSectorBytes;

// A frame header is the body's length, the body's checksum and a checksum of those two.
constexpr std::size_t kBodyChecksumOffset = 8;
constexpr std::size_t kHeaderChecksumOffset = 16;
constexpr std::size_t kFrameHeaderBytes = 24;

// A file doubles within these bounds. The upper one limits the delay of the commit that grows it.
constexpr std::uint64_t kMinGrowthBytes = 64 * kKibibyte;
constexpr std::uint64_t kMaxGrowthBytes = 512 * kKibibyte;

// A write that ends inside an uncached block of the file system first reads that block.
constexpr std::uint64_t kBlockBytes = 4 * kKibibyte;
// The next commit waits while the kernel frees this many bytes of its page cache.
constexpr std::uint64_t kCacheDropBytes = 4 * kMebibyte;

std::uint64_t get_frame_bytes(std::uint64_t body_bytes) {
  return (kFrameHeaderBytes + body_bytes + kSectorBytes - 1) / kSectorBytes * kSectorBytes;
}

// Valid only at one offset of one use of one file. Clients cannot learn the salt, so a payload
// cannot imitate a frame either.
std::uint64_t compute_checksum(std::string_view data, std::uint64_t salt, std::uint64_t offset) {
  return XXH3_64bits_withSeed(data.data(), data.size(), salt + offset);
}

std::string encode_file_header(std::uint64_t salt) {
  std::string header(kMagic);
  append_big_endian(header, kFormatVersion);
  append_big_endian(header, salt);
  return header;
}

std::string encode_frame(std::string_view body, std::uint64_t salt, std::uint64_t offset) {
  std::string frame;
  frame.reserve(get_frame_bytes(body.size()) + kBlockBytes);
  append_big_endian(frame, body.size());
  append_big_endian(frame, compute_checksum(body, salt, offset));
  append_big_endian(frame, compute_checksum(frame, salt, offset));
  frame.append(body);
  frame.resize(get_frame_bytes(body.size()));
  return frame;
}

// Returns the body length if `bytes`, read at `offset`, start with a valid frame header.
std::optional<std::uint64_t> decode_header(std::string_view bytes, std::uint64_t salt,
                                           std::uint64_t offset) {
  if (bytes.size() < kFrameHeaderBytes ||
      read_big_endian(bytes.substr(kHeaderChecksumOffset)) !=
          compute_checksum(bytes.substr(0, kHeaderChecksumOffset), salt, offset)) {
    return std::nullopt;
  }
  return read_big_endian(bytes);
}

std::uint64_t read_body_checksum(std::string_view bytes, std::size_t frame_offset) {
  return read_big_endian(bytes.substr(frame_offset + kBodyChecksumOffset));
}

// Returns the body if `bytes`, read at `offset`, start with a valid frame.
std::optional<std::string_view> decode_frame(std::string_view bytes, std::uint64_t salt,
                                             std::uint64_t offset) {
  const std::optional<std::uint64_t> body_bytes = decode_header(bytes, salt, offset);
  if (!body_bytes || *body_bytes > bytes.size() || get_frame_bytes(*body_bytes) > bytes.size()) {
    return std::nullopt;
  }
  const std::string_view body = bytes.substr(kFrameHeaderBytes, *body_bytes);
  if (read_body_checksum(bytes, 0) != compute_checksum(body, salt, offset)) {
    return std::nullopt;
  }
  return body;
}

bool parse_body(std::string_view body, google::protobuf::MessageLite& message) {
  return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

}  // namespace

void LogSegment::format_file(runtime::Disk& disk, const std::string& name, std::uint64_t salt,
                             const proto::WalCheckpoint& checkpoint) {
  std::string bytes = encode_file_header(salt);
  bytes.resize(kCheckpointOffset);
  bytes += encode_frame(checkpoint.SerializeAsString(), salt, kCheckpointOffset);

  const std::unique_ptr<runtime::File> file = disk.open_file(name);
  file->write_at(0, bytes);
  file->sync();
}

LogSegment::LogSegment(runtime::Disk& disk, const std::string& name)
    : file_(disk.open_file(name)), path_(disk.get_path(name)), file_bytes_(file_->get_size()) {
  const std::string header = read_bytes({0, kCheckpointOffset + kFrameHeaderBytes});
  if (header.size() < kCheckpointOffset || !header.starts_with(kMagic)) {
    throw_corruption(0, "the file does not start with a segment header");
  }
  const std::string_view fields = header;
  const std::uint64_t version = read_big_endian(fields.substr(kVersionOffset));
  if (version != kFormatVersion) {
    // The header has no checksum, and the data directory has already passed its version check.
    report_corruption(fmt::format("{}: log format version {} is not supported (expected {})", path_,
                                  version, kFormatVersion));
  }
  salt_ = read_big_endian(fields.substr(kSaltOffset));

  const std::optional<std::uint64_t> body_bytes =
      decode_header(fields.substr(kCheckpointOffset), salt_, kCheckpointOffset);
  frames_.begin = frames_.end = kCheckpointOffset + get_frame_bytes(body_bytes.value_or(0));
  const std::string frame = read_bytes({kCheckpointOffset, frames_.begin});
  const std::optional<std::string_view> body = decode_frame(frame, salt_, kCheckpointOffset);
  if (!body || !parse_body(*body, checkpoint_)) {
    throw_corruption(kCheckpointOffset, "the checkpoint fails its checksum");
  }
}

bool LogSegment::is_continued_by(const proto::WalCheckpoint& next) const {
  if (next.segment_number() != checkpoint_.segment_number() + 1) return false;
  const std::string bytes = read_bytes({frames_.begin, file_bytes_});
  std::uint64_t checksum = 0;
  const std::uint64_t end_offset =
      visit_valid_frames(bytes, frames_.begin, [&](ByteRange frame, proto::WalRecords&) {
        checksum ^= read_body_checksum(bytes, frame.begin - frames_.begin);
      });
  return end_offset == next.previous_segment_end() &&
         (next.previous_segment_checksum() == 0 || next.previous_segment_checksum() == checksum);
}

void LogSegment::replay_sealed(std::uint64_t end_offset, FrameVisitor visitor) {
  if (end_offset < frames_.begin)
    throw_corruption(end_offset, "the next segment is of another log");
  frames_.end = end_offset;
  read_frames(frames_, visitor);
}

void LogSegment::replay_tail(FrameVisitor visitor) {
  const std::string bytes = read_bytes({frames_.begin, file_bytes_});
  std::uint64_t last_frame_offset = frames_.begin;
  frames_.end =
      visit_valid_frames(bytes, frames_.begin, [&](ByteRange frame, proto::WalRecords& records) {
        last_frame_offset = frame.begin;
        checksum_ ^= read_body_checksum(bytes, frame.begin - frames_.begin);
        visitor(frame, records);
      });

  for (std::uint64_t offset = frames_.end + kSectorBytes; offset < file_bytes_;
       offset += kSectorBytes) {
    if (decode_header(std::string_view(bytes).substr(offset - frames_.begin), salt_, offset) &&
        !is_planted(PlantedBug::kLogEndsAtCorruption)) {
      throw_corruption(frames_.end,
                       fmt::format("a frame fails its checksum, and the frame at offset "
                                   "{} proves that it was synced",
                                   offset));
    }
  }

  if (decode_header(std::string_view(bytes).substr(frames_.end - frames_.begin), salt_, frames_.end)
          .value_or(0) > 0)
    hit_probe<"storage.torn_frame_discarded">();
  // After a failed sync, Linux keeps the pages readable but no longer writes them back.
  std::string tail =
      bytes.substr(last_frame_offset - frames_.begin, frames_.end - last_frame_offset);
  // The sectors of a later write could otherwise complete a torn frame whose header survived.
  tail.append(kSectorBytes, '\0');
  file_->write_at(last_frame_offset, tail);
  file_->sync();
  write_sync_marker();
}

void LogSegment::write_sync_marker() {
  std::string bytes = encode_frame({}, salt_, frames_.end);
  pad_to_block(frames_.end, bytes);
  file_->write_at(frames_.end, bytes);
}

void LogSegment::pad_to_block(std::uint64_t offset, std::string& bytes) const {
  const std::uint64_t end_offset = offset + bytes.size();
  if (end_offset >= file_bytes_) return;
  bytes.resize(std::min(end_offset + -end_offset % kBlockBytes, file_bytes_) - offset);
}

void LogSegment::drop_cached_frames() {
  const std::uint64_t end_offset = frames_.end - frames_.end % kCacheDropBytes;
  if (std::exchange(uncached_end_offset_, end_offset) < end_offset)
    file_->drop_cached_bytes(end_offset);
}

void LogSegment::read_frames(ByteRange range, FrameVisitor visitor) const {
  const std::uint64_t valid_end = visit_valid_frames(read_bytes(range), range.begin, visitor);
  if (valid_end != range.end) throw_corruption(valid_end, "a synced frame fails its checksum");
}

bool LogSegment::is_content_intact(std::string_view bytes) const {
  if (bytes.size() < frames_.end || !bytes.starts_with(encode_file_header(salt_))) return false;
  for (std::uint64_t offset = kCheckpointOffset; offset < frames_.end;) {
    const std::optional<std::string_view> body = decode_frame(bytes.substr(offset), salt_, offset);
    if (!body || body->empty()) return false;
    offset += get_frame_bytes(body->size());
  }
  return true;
}

ByteRange LogSegment::get_next_frame(std::string_view body) const {
  return {frames_.end, frames_.end + get_frame_bytes(body.size())};
}

void LogSegment::append_frame(std::string_view body, std::uint64_t max_file_bytes) {
  const ByteRange range = get_next_frame(body);
  std::string bytes = encode_frame(body, salt_, range.begin);
  if (range.end > file_bytes_) {
    const std::uint64_t growth = std::clamp(file_bytes_, kMinGrowthBytes, kMaxGrowthBytes);
    file_bytes_ = std::max(range.end, std::min(range.end + growth, max_file_bytes));
    bytes.resize(file_bytes_ - range.begin);
  }
  pad_to_block(range.begin, bytes);
  file_->write_at(range.begin, bytes);
  frames_.end = range.end;
  checksum_ ^= read_body_checksum(bytes, 0);
}

// The result is shorter than `range` if the file is.
std::string LogSegment::read_bytes(ByteRange range) const {
  const std::uint64_t end = std::max(range.begin, std::min(range.end, file_bytes_));
  std::string bytes(end - range.begin, '\0');
  bytes.resize(file_->read_at(range.begin, bytes));
  return bytes;
}

// Returns the offset after the last valid frame of `bytes`, which were read at `offset`.
std::uint64_t LogSegment::visit_valid_frames(std::string_view bytes, std::uint64_t offset,
                                             FrameVisitor visitor) const {
  proto::WalRecords records;
  while (const std::optional<std::string_view> body = decode_frame(bytes, salt_, offset)) {
    if (body->empty()) break;  // A sync marker.
    if (!parse_body(*body, records)) throw_corruption(offset, "a frame holds malformed records");
    const std::uint64_t frame_bytes = get_frame_bytes(body->size());
    visitor({offset, offset + frame_bytes}, records);
    bytes.remove_prefix(frame_bytes);
    offset += frame_bytes;
  }
  return offset;
}

void LogSegment::throw_corruption(std::uint64_t offset, std::string_view cause) const {
  report_corruption(fmt::format("{}: the log is corrupt at offset {}: {}", path_, offset, cause));
}

}  // namespace tetherfs::storage
