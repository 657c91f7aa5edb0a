#include "client/data/content_reader.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/limits.h"
#include "base/probe.h"
#include "client/operations/lookups.h"
#include "client/operations/queries.h"
#include "client/run_concurrently.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::client {
namespace {

using protocol::clip_page;
using protocol::get_end_offset;

// Compaction replaces chunks without changing the file, but not again and again. After this many
// attempts at one version, its extents reference a chunk that no longer exists.
constexpr int kMaxAttemptsPerVersion = 8;

Task<Result<proto::ReadReply>> lookup_whole_file(Session& session, const Call& call,
                                                 ObjectId directory, const std::string& name) {
  auto page = co_await lookup_content(session, call, directory, name);
  if (page && page->attributes().size() > kMaxReadFileBytes) co_return Error::kFileTooLarge;
  co_return page;
}

}  // namespace

template <typename Function>
Task<Result<FileContent>> ContentReader::read_latest_version(const Call& call, std::uint64_t offset,
                                                             std::uint64_t length,
                                                             Function read_first_page) {
  Timestamp version;
  for (int attempt = 0; attempt < kMaxAttemptsPerVersion; ++attempt) {
    const Result<proto::ReadReply> page = co_await read_first_page();
    if (!page) co_return page.error();
    const Attributes attributes = protocol::decode(page->attributes());
    auto data = co_await read_version(call, *page, offset, length);
    if (data) co_return FileContent{.attributes = attributes, .data = std::move(*data)};
    if (data.error() != Error::kChunkExpired) co_return data.error();
    hit_probe<"client.read_restarted">();
    if (std::exchange(version, attributes.change_time) != attributes.change_time) attempt = 0;
  }
  co_return Error::kCorrupt;
}

Task<Result<FileContent>> ContentReader::read(const Call& call, ObjectId file, std::uint64_t offset,
                                              std::uint32_t length, Via via) {
  return read_latest_version(call, offset, length, [=, this, &call] {
    return read_extents(session_, call, file, offset, length, via);
  });
}

Task<Result<FileContent>> ContentReader::read_file(const Call& call, ObjectId directory,
                                                   const std::string& name) {
  return read_latest_version(call, 0, kMaxReadFileBytes, [=, this, &call, &name] {
    return lookup_whole_file(session_, call, directory, name);
  });
}

Task<Result<std::optional<std::uint64_t>>> ContentReader::seek(const Call& call, ObjectId file,
                                                               std::uint64_t offset,
                                                               SeekTarget target) {
  for (std::uint64_t position = offset;;) {
    const auto page = co_await read_page(call, file, position, kMaxFileBytes);
    if (!page) co_return page.error();
    if (offset >= page->attributes().size()) co_return std::nullopt;
    const auto& extents = page->content().extents();
    if (target == SeekTarget::kData) {
      co_return extents.empty() ? std::nullopt : std::optional(extents[0].offset());
    }
    for (const proto::Extent& extent : extents) {
      if (extent.offset() > position) co_return position;
      position = get_end_offset(extent);
    }
    if (position != page->content().end_offset() || position == page->attributes().size()) {
      co_return position;
    }
  }
}

Task<Result<ChunkFingerprint>> ContentReader::read_chunk_fingerprint(Call call, ObjectId file) {
  for (ChunkFingerprint result;;) {
    const auto page = co_await read_page(call, file, result.end_offset, kMaxFileBytes);
    if (!page) co_return page.error();
    const Timestamp change_time = protocol::decode_time(page->attributes().change_time());
    if (result.end_offset > 0 && change_time != result.change_time) co_return Error::kWouldBlock;
    result.change_time = change_time;
    for (const proto::Extent& extent : page->content().extents()) {
      if (extent.offset() != result.end_offset || !extent.has_slice()) co_return result;
      const proto::ChunkId& chunk = extent.slice().chunk().id();
      const std::array<std::uint64_t, 6> fields{
          result.hash,     chunk.group(),           chunk.term(),
          chunk.counter(), extent.slice().offset(), extent.length()};
      result.hash = XXH3_64bits(fields.data(), sizeof fields);
      result.end_offset = get_end_offset(extent);
    }
    if (page->content().extents().empty() || result.end_offset >= page->attributes().size()) {
      co_return result;
    }
  }
}

Task<Result<proto::ReadReply>> ContentReader::read_page(const Call& call, ObjectId file,
                                                        std::uint64_t offset,
                                                        std::uint64_t length) {
  return read_extents(session_, call, file, offset, length, Via::kDescriptor);
}

Task<Result<std::string>> ContentReader::read_version(const Call& call,
                                                      const proto::ReadReply& first_page,
                                                      std::uint64_t offset, std::uint64_t length) {
  const proto::Attributes& file = first_page.attributes();
  std::string data(std::min(length, file.size() - std::min(offset, file.size())), '\0');
  Result<proto::ReadReply> next_page;
  for (const proto::ReadReply* page = &first_page;; page = &*next_page) {
    const auto copied = co_await copy_page(call, page->content(), offset, data);
    // Compaction replaces extents without a recall.
    if (copied.has_error(Error::kChunkExpired))
      session_.get_cache().drop_content(ObjectId{file.id()});
    if (!copied) co_return copied.error();
    const std::uint64_t position = page->content().end_offset();
    if (data.empty() || position >= offset + data.size()) co_return data;
    next_page =
        co_await read_page(call, ObjectId{file.id()}, position, offset + data.size() - position);
    if (next_page.has_error(Error::kStale)) co_return Error::kChunkExpired;
    if (!next_page) co_return next_page.error();
    if (next_page->attributes().change_time() != file.change_time()) co_return Error::kChunkExpired;
  }
}

std::uint64_t ContentReader::prefetch(const proto::ExtentPage& page, std::uint64_t begin_offset,
                                      std::uint64_t end_offset) {
  for (const proto::Extent& extent : clip_page(page, begin_offset, end_offset)) {
    if (extent.has_slice() && !cache_.prefetch(extent.slice(), extent.length())) {
      return extent.offset();
    }
  }
  return std::max(begin_offset, std::min(end_offset, page.end_offset()));
}

Task<Result<void>> ContentReader::copy_page(const Call& call, const proto::ExtentPage& page,
                                            std::uint64_t offset, std::span<char> output) {
  std::vector<Task<Result<void>>> fetches;
  for (const proto::Extent& extent : clip_page(page, offset, offset + output.size())) {
    const std::span<char> part = output.subspan(extent.offset() - offset, extent.length());
    if (extent.has_slice()) {
      fetches.push_back(cache_.read(extent.slice(), part, call.deadline));
    } else {
      extent.data().copy(part.data(), part.size());
    }
  }
  return run_concurrently(session_.get_loop(), std::move(fetches));
}

}  // namespace tetherfs::client
