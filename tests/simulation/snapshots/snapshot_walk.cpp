#include "simulation/snapshots/snapshot_walk.h"

#include <functional>
#include <vector>

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/content_limits.h"
#include "protocol/conversions.h"

namespace tetherfs::simulation {

namespace {

using client::SnapshotObject;
using client::TreeSnapshotReader;

constexpr std::uint32_t kReadBytes = 8 * kMaxInlineBytes;

Context make_context() { return {.timeout = std::nullopt}; }

// Omits the long holes of a large file.
Task<Result<std::string>> read_content(TreeSnapshotReader& reader, SnapshotObject object,
                                       const Attributes& attributes) {
  if (attributes.type == ObjectType::kSymlink)
    co_return co_await reader.read_symlink(make_context(), object);
  std::string content;
  for (std::uint64_t offset = 0;
       attributes.type == ObjectType::kFile && offset < attributes.size;) {
    const auto data =
        co_await reader.read(make_context(), object, offset, kReadBytes, Via::kHandle);
    if (!data) co_return data;
    content += *data;
    if (offset + kReadBytes >= attributes.size) break;
    const auto next =
        co_await reader.seek(make_context(), object, offset + kReadBytes, SeekTarget::kData);
    if (!next) co_return next.error();
    offset = next->value_or(attributes.size);
  }
  co_return content;
}

Task<Result<std::string>> describe_details(TreeSnapshotReader& reader, SnapshotObject object,
                                           const Attributes& attributes) {
  proto::Attributes message;
  protocol::encode(attributes, message);
  std::string text = " " + message.ShortDebugString();
  const auto names = co_await reader.list_xattrs(make_context(), object);
  if (!names) co_return names.error();
  for (const std::string& name : *names) {
    const auto value = co_await reader.get_xattr(make_context(), object, name);
    if (!value) co_return value;
    text += fmt::format(" {}={:x}", name, std::hash<std::string>()(*value));
  }
  co_return text;
}

Task<Result<std::string>> read_entry(TreeSnapshotReader& reader, SnapshotObject directory,
                                     const DirectoryEntry& entry, ListingDetail detail) {
  const auto attributes = co_await reader.lookup(make_context(), directory, entry.name);
  if (!attributes) co_return attributes.error();
  const SnapshotObject object{directory.snapshot, entry.id};
  const auto content = co_await read_content(reader, object, *attributes);
  if (!content) co_return content;
  const std::string line = describe_entry(directory.id, entry.name, *attributes, *content);
  if (detail == ListingDetail::kBasic) co_return line;
  const auto details = co_await describe_details(reader, object, *attributes);
  if (!details) co_return details;
  co_return line + *details;
}

}  // namespace

std::string describe_entry(ObjectId directory, const std::string& name, const Attributes& object,
                           const std::string& content) {
  return fmt::format("{:x}/{}: object {:x}, type {}, mode {:o}, {} bytes with hash {:x}",
                     to_underlying(directory), name, to_underlying(object.id),
                     to_underlying(object.type), object.mode, content.size(),
                     std::hash<std::string>()(content));
}

Task<Result<TreeListing>> walk_snapshot(TreeSnapshotReader& reader, SnapshotObject root,
                                        ListingDetail detail, std::uint32_t page_entry_count) {
  TreeListing listing;
  std::vector directories = {root.id};
  for (std::size_t index = 0; index < directories.size(); ++index) {
    const SnapshotObject directory{root.snapshot, directories[index]};
    for (std::uint64_t cookie = 0;;) {
      const auto page =
          co_await reader.read_directory(make_context(), directory, cookie, page_entry_count);
      if (!page) co_return page.error();
      for (const DirectoryEntry& entry : page->entries) {
        const auto line = co_await read_entry(reader, directory, entry, detail);
        if (!line) {
          spdlog::info("snapshot {}: cannot read object {:x}", root.snapshot,
                       to_underlying(entry.id));
          co_return line.error();
        }
        listing.insert(*line);
        cookie = entry.cookie;
        if (entry.type != ObjectType::kDirectory) continue;
        if (std::ranges::count(directories, entry.id) > 0) co_return Error::kExists;
        directories.push_back(entry.id);
      }
      if (page->is_last) break;
    }
  }
  co_return listing;
}

}  // namespace tetherfs::simulation
