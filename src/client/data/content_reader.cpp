#include "client/data/content_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "base/probe.h"
#include "client/data/range_assembler.h"
#include "client/operations/lookups.h"
#include "client/operations/queries.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::client {
namespace {

using protocol::clip_page;

}  // namespace

Task<Result<FileContent>> ContentReader::read(const Call& call, ObjectId file, std::uint64_t offset,
                                              std::uint32_t length, Via via) {
  const auto page = co_await read_extents(session_, call, file, offset, length, via);
  if (!page) co_return page.error();
  auto range = co_await read_from_page(call, *page, offset, length, via);
  if (!range) co_return range.error();
  co_return std::move(range->content);
}

Task<Result<FileContent>> ContentReader::read_file(const Call& call, ObjectId directory,
                                                   const std::string& name) {
  while (true) {
    const auto page = co_await lookup_content(session_, call, directory, name);
    if (!page) co_return page.error();
    if (page->attributes().size() > kMaxReadFileBytes) co_return Error::kFileTooLarge;
    auto range = co_await read_from_page(call, *page, 0, kMaxReadFileBytes, Via::kHandle,
                                         make_named_read_request(directory, name));
    // The file has changed and lost its name.
    if (range.has_error(Error::kStale) || range.has_error(Error::kNotFound)) continue;
    if (!range) co_return range.error();
    if (range->content.attributes.size > kMaxReadFileBytes) co_return Error::kFileTooLarge;
    co_return std::move(range->content);
  }
}

Task<Result<proto::ReadReply>> ContentReader::read_page(const Call& call, ObjectId file,
                                                        std::uint64_t offset,
                                                        std::uint64_t length) {
  return read_extents(session_, call, file, offset, length, Via::kDescriptor);
}

Task<Result<bool>> ContentReader::is_page_current(const Call& call, const proto::ReadReply& page) {
  const Attributes expected = protocol::decode(page.attributes());
  const auto file = co_await get_attributes(session_, call, expected.id, Via::kDescriptor);
  if (!file) co_return file.error();
  co_return file->content_version == expected.content_version && file->size == expected.size;
}

Task<Result<ContentReader::RangeContent>> ContentReader::read_from_page(
    const Call& call, const proto::ReadReply& first_page, std::uint64_t offset,
    std::uint64_t length, Via via, proto::ReadRequest conditions) {
  RangeAssembler assembler(session_.get_loop(), cache_, offset);
  Result<proto::ReadReply> snapshot_page;
  for (const proto::ReadReply* page = &first_page;; page = &*snapshot_page) {
    const bool is_restarted = page != &first_page;
    const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
    const Attributes file = protocol::decode(page->attributes());
    const std::uint64_t byte_count = std::min(length, file.size - std::min(offset, file.size));
    const auto extents = co_await list_extents(call, *page, offset, offset + byte_count,
                                               /*has_snapshot=*/is_restarted);
    if (!extents && extents.error() != Error::kWouldBlock) co_return extents.error();
    if (extents) {
      const auto status = co_await assembler.fetch_extents(*extents, byte_count, call.deadline);
      if (status) co_return RangeContent{{file, assembler.take_data()}, is_restarted};
      if (status.error() != Error::kChunkExpired) co_return status.error();
      // Compaction replaces extents without a recall.
      session_.get_cache().drop_content(file.id);
    }
    hit_probe<"client.read_restarted">();
    proto::ReadRequest request = make_read_request(file.id, offset, length, via);
    request.MergeFrom(conditions);
    request.set_starts_snapshot(true);
    request.set_attempt_milliseconds((session_.get_loop().get_monotonic_time() - start_time) /
                                     std::chrono::milliseconds(1));
    snapshot_page = co_await send_read(session_, call, std::move(request));
    if (!snapshot_page) co_return snapshot_page.error();
    if (protocol::decode_time(snapshot_page->attributes().change_time()) != file.change_time) {
      assembler.forget_deleted_chunks();
    }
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

void ContentReader::retain_blocks(const proto::ExtentPage& page, std::uint64_t begin_offset,
                                  std::uint64_t end_offset) {
  for (const proto::Extent& extent : clip_page(page, begin_offset, end_offset)) {
    if (extent.has_slice()) cache_.retain_blocks(extent.slice(), extent.length());
  }
}

Task<Result<std::vector<proto::Extent>>> ContentReader::list_extents(
    const Call& call, const proto::ReadReply& first_page, std::uint64_t offset,
    std::uint64_t end_offset, bool has_snapshot) {
  const proto::Attributes& file = first_page.attributes();
  std::vector<proto::Extent> extents = clip_page(first_page.content(), offset, end_offset);
  for (offset = std::max(offset, first_page.content().end_offset()); offset < end_offset;) {
    auto request =
        make_read_request(ObjectId{file.id()}, offset, end_offset - offset, Via::kDescriptor);
    if (has_snapshot) request.set_snapshot_change_time(file.change_time());
    const auto page = co_await send_read(session_, call, std::move(request));
    if (!page) co_return page.error();
    if (!page->is_from_snapshot() && page->attributes().change_time() != file.change_time()) {
      co_return Error::kWouldBlock;
    }
    std::ranges::move(clip_page(page->content(), offset, end_offset), std::back_inserter(extents));
    offset = page->content().end_offset();
  }
  co_return extents;
}

}  // namespace tetherfs::client
