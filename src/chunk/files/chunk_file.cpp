#include "chunk/files/chunk_file.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <system_error>
#include <tuple>
#include <utility>

#include <absl/functional/function_ref.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/big_endian.h"
#include "base/content_limits.h"
#include "base/planted_bug.h"
#include "protocol/chunk_checksum.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::chunk {
namespace {

constexpr std::uint64_t kMagic = 0x544653'4348554e4b;  // "TFSCHUNK"
constexpr std::uint64_t kFormatVersion = 1;

// The header is a sequence of big-endian 64-bit words.
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kVersionWord = 1;
constexpr std::size_t kLengthWord = 5;
constexpr std::size_t kIdentityChecksumWord = 6;
constexpr std::size_t kFirstBlockWord = 7;
static_assert((kFirstBlockWord + kMaxChunkBytes / kChunkBlockBytes) * kWordBytes <=
              kChunkHeaderBytes);

std::string get_temporary_name(ChunkKey key) { return get_chunk_file_name(key) + ".tmp"; }
std::string get_marker_name(ChunkKey key) { return get_chunk_file_name(key) + ".damaged"; }

std::uint64_t get_word(std::string_view header, std::size_t index) {
  return read_big_endian(header.substr(index * kWordBytes));
}

// Returns the words before kFirstBlockWord.
std::string encode_identity(const proto::ChunkId& id, std::uint64_t length) {
  std::string identity;
  for (const std::uint64_t word :
       {kMagic, kFormatVersion, std::uint64_t{id.group()}, id.term(), id.counter(), length}) {
    append_big_endian(identity, word);
  }
  append_big_endian(identity, XXH3_64bits(identity.data(), identity.size()));
  return identity;
}

// The seed makes a block of another chunk or offset fail.
std::uint64_t compute_block_checksum(std::string_view header, std::size_t block_index,
                                     std::string_view block) {
  return protocol::compute_data_checksum(block,
                                         get_word(header, kIdentityChecksumWord) + block_index);
}

std::string encode_header(const proto::ChunkId& id, std::string_view data) {
  std::string header = encode_identity(id, data.size());
  for (std::size_t index = 0; index * kChunkBlockBytes < data.size(); ++index) {
    const std::string_view block = data.substr(index * kChunkBlockBytes, kChunkBlockBytes);
    append_big_endian(header, compute_block_checksum(header, index, block));
  }
  header.resize(kChunkHeaderBytes);
  return header;
}

bool is_space_shortage(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

// Returns false if the file system allocates space only now, and has none.
bool try_sync_file(runtime::File& file) {
  try {
    file.sync();
    return true;
  } catch (const std::system_error& error) {
    if (is_space_shortage(error)) return false;
    throw;
  }
}

// Removes the temporary file if `step` fails.
Result<void> try_write_step(runtime::Disk& disk, ChunkKey key, absl::FunctionRef<void()> step) {
  try {
    step();
    return {};
  } catch (const std::system_error& error) {
    remove_temporary_file(disk, key);
    if (is_space_shortage(error)) return Error::kNoSpace;
    spdlog::error("{}", error.what());
    return Error::kUnavailable;
  }
}

bool has_identity(std::string_view header, const proto::ChunkId& id) {
  const std::uint64_t length = get_word(header, kLengthWord);
  return length <= kMaxChunkBytes && header.starts_with(encode_identity(id, length));
}

// Returns nothing unless `file` has the header of chunk `id`.
std::optional<std::string> read_header(runtime::File& file, const proto::ChunkId& id) {
  std::string header(kChunkHeaderBytes, '\0');
  if (file.read_at(0, header) != header.size()) return std::nullopt;
  const std::uint64_t version = get_word(header, kVersionWord);
  if (get_word(header, 0) == kMagic && version > kFormatVersion) {
    throw std::system_error(std::make_error_code(std::errc::not_supported),
                            fmt::format("the chunk has format version {}, but this release "
                                        "supports only version {}",
                                        version, kFormatVersion));
  }
  if (!has_identity(header, id)) return std::nullopt;
  return header;
}

// Returns the bytes from `begin` up to `end` or to the first corrupt block.
std::string read_intact_bytes(runtime::File& file, std::string_view header, std::size_t begin,
                              std::size_t end, CacheMode cache_mode) {
  const std::size_t first_block = begin / kChunkBlockBytes;
  const std::size_t base = first_block * kChunkBlockBytes;
  const std::size_t block_count = (end - base + kChunkBlockBytes - 1) / kChunkBlockBytes;
  std::string data(std::min(block_count * kChunkBlockBytes, get_word(header, kLengthWord) - base),
                   '\0');
  data.resize(cache_mode == CacheMode::kUse
                  ? file.read_at(kChunkHeaderBytes + base, data)
                  : file.read_uncached_at(kChunkHeaderBytes + base, data));

  std::size_t intact_bytes = 0;
  for (std::size_t index = first_block; intact_bytes < data.size(); ++index) {
    const std::string_view block = std::string_view(data).substr(intact_bytes, kChunkBlockBytes);
    if (compute_block_checksum(header, index, block) != get_word(header, kFirstBlockWord + index)) {
      break;
    }
    intact_bytes += block.size();
  }
  data.resize(std::min(intact_bytes, end - base));
  data.erase(0, begin - base);
  return data;
}

Result<ChunkFileRead> read_range(runtime::File& file, const proto::ReadChunkRequest& range,
                                 CacheMode cache_mode) {
  const std::optional<std::string> header = read_header(file, range.chunk());
  if (!header) return ChunkFileRead{.defect = Defect::kCorrupt};
  const std::size_t end = std::size_t{range.offset()} + range.length();
  if (end > get_word(*header, kLengthWord)) return Error::kInvalidArgument;

  ChunkFileRead read;
  read.reply.set_data(read_intact_bytes(file, *header, range.offset(), end, cache_mode));
  read.reply.set_checksum(protocol::compute_data_checksum(read.reply.data()));
  if (read.reply.data().size() < range.length()) read.defect = Defect::kCorrupt;
  return read;
}

bool remove_if_present(runtime::Disk& disk, const std::string& name) {
  if (!disk.has_file(name)) return false;
  disk.remove_file(name);
  return true;
}

// The caller must sync the directory.
Result<void> replace_file(runtime::Disk& disk, ChunkKey key, std::string_view header,
                          std::string_view data) {
  const std::string temporary_name = get_temporary_name(key);
  std::unique_ptr<runtime::File> file;
  const Result<void> status = try_write_step(disk, key, [&] {
    file = disk.open_file(temporary_name);
    file->write_uncached(header, data);
  });
  if (!status) return status;
  if (!is_planted(PlantedBug::kChunkAcknowledgedBeforeSync) && !try_sync_file(*file)) {
    remove_temporary_file(disk, key);
    return Error::kNoSpace;
  }
  return try_write_step(disk, key,
                        [&] { disk.rename_file(temporary_name, get_chunk_file_name(key)); });
}

Result<void> write_partial_file(runtime::Disk& disk, const PartialChunk& chunk) {
  const ChunkKey key = get_key(chunk.id);
  std::string header = encode_header(chunk.id, chunk.data);
  for (const std::size_t index : chunk.missing_block_indexes) {
    header[(kFirstBlockWord + index) * kWordBytes] ^= 1;
  }
  // A restart would count a file without the marker as a complete copy.
  Result<void> status = write_corruption_marker(disk, key);
  if (status) status = replace_file(disk, key, header, chunk.data);
  if (status) disk.sync_directory();
  return status;
}

// Returns false if `read` fails with EIO.
bool try_read_step(absl::FunctionRef<void()> read) {
  try {
    read();
    return true;
  } catch (const std::system_error& error) {
    if (error.code().value() == EIO) return false;
    throw;
  }
}

// The content of a block that is unreadable, or beyond the end of `file`, is unspecified.
std::string read_unverified_data(runtime::File& file, std::size_t length) {
  std::string data(length, '\0');
  if (try_read_step([&] { file.read_uncached_at(kChunkHeaderBytes, data); })) return data;
  for (std::size_t offset = 0; offset < length; offset += kChunkBlockBytes) {
    const auto block = std::span(data).subspan(offset, std::min(kChunkBlockBytes, length - offset));
    try_read_step([&] { file.read_at(kChunkHeaderBytes + offset, block); });
  }
  return data;
}

}  // namespace

std::string get_group_directory_name(GroupId group) { return std::to_string(to_underlying(group)); }

std::string get_chunk_file_name(ChunkKey key) {
  return fmt::format("{}-{}", key.term, key.counter);
}

PartialChunk make_partial_chunk(const proto::ChunkId& id, std::size_t length) {
  PartialChunk chunk{.id = id, .data = std::string(length, '\0')};
  for (std::size_t index = 0; index < chunk.get_block_count(); ++index) {
    chunk.missing_block_indexes.insert(index);
  }
  return chunk;
}

Result<void> write_chunk_file(runtime::Disk& disk, const proto::StoreChunkRequest& chunk) {
  // Verifying afterwards shows that the block checksums are those of the writer's bytes.
  const std::string header = encode_header(chunk.chunk(), chunk.data());
  if (protocol::compute_data_checksum(chunk.data()) != chunk.checksum()) return Error::kCorrupt;

  const ChunkKey key = get_key(chunk.chunk());
  const Result<void> status = replace_file(disk, key, header, chunk.data());
  if (!status) return status;
  remove_if_present(disk, get_marker_name(key));
  disk.sync_directory();
  return {};
}

Result<bool> merge_into_chunk_file(runtime::Disk& disk, const PartialChunk& chunk,
                                   std::uint64_t checksum, MergePolicy policy) {
  Result<PartialChunk> stored = read_intact_blocks(disk, chunk.id);
  if (stored.has_error(Error::kUnavailable)) return Error::kUnavailable;
  PartialChunk merged = stored && stored->data.size() == chunk.data.size()
                            ? std::move(*stored)
                            : make_partial_chunk(chunk.id, chunk.data.size());
  const std::size_t missing_count = merged.missing_block_indexes.size();
  for (std::size_t index = 0; index < chunk.get_block_count(); ++index) {
    if (!chunk.has_block(index)) continue;
    if (merged.has_block(index) && merged.get_block(index) != chunk.get_block(index)) {
      return Error::kCorrupt;
    }
    merged.set_block(index, chunk.get_block(index));
  }

  const bool is_complete = merged.missing_block_indexes.empty();
  Result<void> status;
  if (is_complete) {
    proto::StoreChunkRequest request;
    *request.mutable_chunk() = merged.id;
    request.set_checksum(checksum);
    request.set_data(std::move(merged.data));
    status = write_chunk_file(disk, request);
  } else if (policy == MergePolicy::kRequireComplete) {
    status = Error::kCorrupt;
  } else if (merged.missing_block_indexes.size() < missing_count) {
    status = write_partial_file(disk, merged);
  }
  if (!status) return status.error();
  return is_complete;
}

Result<void> write_corruption_marker(runtime::Disk& disk, ChunkKey key) {
  const Result<void> status =
      try_write_step(disk, key, [&] { std::ignore = disk.open_file(get_marker_name(key)); });
  if (status) disk.sync_directory();
  return status;
}

Result<ChunkFileRead> read_chunk_file(runtime::Disk& disk, const proto::ReadChunkRequest& range,
                                      CacheMode cache_mode) {
  const std::string name = get_chunk_file_name(get_key(range.chunk()));
  try {
    return read_range(*disk.open_for_reading(name), range, cache_mode);
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) return ChunkFileRead{.defect = Defect::kAbsent};
    spdlog::error("{}: {}", disk.get_path(name), error.what());
    if (runtime::is_descriptor_shortage(error.code()) || error.code().value() == ENOMEM) {
      return Error::kUnavailable;
    }
    return ChunkFileRead{.defect = Defect::kCorrupt};
  }
}

Result<PartialChunk> read_intact_blocks(runtime::Disk& disk, const proto::ChunkId& id) {
  try {
    const auto file = disk.open_for_reading(get_chunk_file_name(get_key(id)));
    std::string header(kChunkHeaderBytes, '\0');
    try_read_step([&] { file->read_at(0, header); });
    const std::uint64_t length = has_identity(header, id) ? get_word(header, kLengthWord) : 0;
    const PartialChunk unverified{.data = read_unverified_data(*file, length)};
    PartialChunk chunk = make_partial_chunk(id, length);
    for (std::size_t index = 0; index < chunk.get_block_count(); ++index) {
      const std::string_view block = unverified.get_block(index);
      if (compute_block_checksum(header, index, block) == get_word(header, kFirstBlockWord + index))
        chunk.set_block(index, block);
    }
    return chunk;
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOENT) return Error::kNotFound;
    spdlog::error("{}", error.what());
    return Error::kUnavailable;
  }
}

bool has_chunk_file(runtime::Disk& disk, ChunkKey key) {
  return disk.has_file(get_chunk_file_name(key));
}

bool has_corruption_marker(runtime::Disk& disk, ChunkKey key) {
  return disk.has_file(get_marker_name(key));
}

ChunkFileList list_chunk_files(runtime::Disk& disk) {
  ChunkFileList list;
  for (const std::string& name : disk.list_files()) {
    const std::pair<std::string, std::string> numbers = absl::StrSplit(name, absl::ByAnyChar("-."));
    ChunkKey key;
    if (!absl::SimpleAtoi(numbers.first, &key.term) ||
        !absl::SimpleAtoi(numbers.second, &key.counter)) {
      continue;
    }
    if (name == get_chunk_file_name(key)) list.chunks.push_back(key);
    if (name == get_temporary_name(key)) list.temporary_files.push_back(key);
    if (name == get_marker_name(key)) list.corruption_markers.push_back(key);
  }
  std::ranges::sort(list.chunks);
  return list;
}

bool remove_chunk_file(runtime::Disk& disk, ChunkKey key) {
  remove_if_present(disk, get_marker_name(key));
  return remove_if_present(disk, get_chunk_file_name(key));
}

void remove_temporary_file(runtime::Disk& disk, ChunkKey key) {
  remove_if_present(disk, get_temporary_name(key));
}

}  // namespace tetherfs::chunk
