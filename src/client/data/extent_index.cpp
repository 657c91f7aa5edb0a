#include "client/data/extent_index.h"

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/units.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::client {
namespace {

// A page begins at a multiple of this, so that a reader which moves backwards finds it again.
constexpr std::uint64_t kAlignmentBytes = kMebibyte;
constexpr std::size_t kMaxBytes = 64 * kMebibyte;
// A page has up to 1 MiB, which uniform reads of a larger file would otherwise fetch for each read.
constexpr std::size_t kMaxRefusalCount = 1024;
constexpr std::size_t kOverheadBytesPerExtent = 160;

// `page` must begin at or before `offset`.
bool has_offset(const proto::ReadReply& page, std::uint64_t offset) {
  const std::uint64_t end_offset = page.content().end_offset();
  return offset < end_offset || end_offset >= page.attributes().size();
}

}  // namespace

Task<Result<ExtentIndex::PagePointer>> ExtentIndex::find_current_page(const Call& call,
                                                                      std::uint64_t offset) {
  const PagePointer page = find_page(offset);
  if (!page) co_return page;
  const auto is_current = co_await content_.is_page_current(call, *page);
  if (!is_current) co_return is_current.error();
  if (*is_current) co_return page;
  clear();
  co_return PagePointer();
}

Task<Result<ExtentIndex::PagePointer>> ExtentIndex::load_page(const Call& call,
                                                              std::uint64_t offset) {
  std::uint64_t begin_offset = offset - offset % kAlignmentBytes;
  const auto next = pages_.upper_bound(offset);
  const std::uint64_t end_offset = next != pages_.end() ? next->first : kMaxFileBytes;
  if (next != pages_.begin())
    begin_offset =
        std::clamp(std::prev(next)->second->content().end_offset(), begin_offset, offset);
  while (true) {
    auto reply = co_await content_.read_page(call, file_, begin_offset, end_offset - begin_offset);
    if (!reply) co_return reply.error();
    const PagePointer page = std::make_shared<const proto::ReadReply>(std::move(*reply));
    add_page(begin_offset, page);
    if (has_offset(*page, offset)) co_return page;
    begin_offset = page->content().end_offset();
  }
}

Task<Result<std::optional<std::uint64_t>>> ExtentIndex::seek(const Call& call, std::uint64_t offset,
                                                             SeekTarget target) {
  if (offset >= kMaxFileBytes) co_return std::nullopt;
  for (std::uint64_t position = offset;;) {
    auto page = co_await find_current_page(call, position);
    if (page && !*page) page = co_await load_page(call, position);
    if (!page) co_return page.error();
    const std::uint64_t size = (*page)->attributes().size();
    if (offset >= size) co_return std::nullopt;
    const proto::ExtentPage& content = (*page)->content();
    auto extent =
        std::ranges::upper_bound(content.extents(), position, {}, protocol::get_end_offset);
    if (target == SeekTarget::kData) {
      if (extent != content.extents().end()) co_return std::max(position, extent->offset());
      position = content.end_offset();
      if (position >= size) co_return std::nullopt;
      continue;
    }
    for (; extent != content.extents().end() && extent->offset() <= position; ++extent)
      position = protocol::get_end_offset(*extent);
    if (position != content.end_offset() || position >= size) co_return position;
  }
}

bool ExtentIndex::admit_page() {
  return byte_count_ <= kMaxBytes || ++refusal_count_ > kMaxRefusalCount;
}

void ExtentIndex::clear() {
  pages_.clear();
  byte_count_ = refusal_count_ = 0;
}

ExtentIndex::PagePointer ExtentIndex::find_page(std::uint64_t offset) const {
  const auto next = pages_.upper_bound(offset);
  if (next == pages_.begin()) return nullptr;
  const PagePointer& page = std::prev(next)->second;
  return has_offset(*page, offset) ? page : nullptr;
}

void ExtentIndex::add_page(std::uint64_t begin_offset, const PagePointer& page) {
  const auto get_version = [](const PagePointer& reply) {
    return protocol::decode(reply->attributes()).content_version;
  };
  if (byte_count_ > kMaxBytes ||
      (!pages_.empty() && get_version(pages_.begin()->second) != get_version(page))) {
    clear();
  }
  pages_[begin_offset] = page;
  byte_count_ += page->ByteSizeLong() + kOverheadBytesPerExtent * page->content().extents_size();
}

}  // namespace tetherfs::client
