#include "client/snapshots/tree_snapshot_reader.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "base/namespace_limits.h"
#include "base/xattr_names.h"
#include "client/data/range_assembler.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"
#include "protocol/tree_snapshots.h"

namespace tetherfs::client {

Call TreeSnapshotReader::start_call(Context context) const {
  context.operation_id = 0;  // A repeated query has the same result.
  return session_.start_call(std::move(context));
}

Task<Result<proto::TreeSnapshotCatalog>> TreeSnapshotReader::fetch_catalog(const Call& call) {
  proto::Request request;
  request.mutable_tree_snapshot()->mutable_list();
  auto response = co_await session_.send_to_control_group(std::move(request), call.deadline);
  // A server of the previous release does not know the request.
  if (response.has_error(Error::kUnsupported)) co_return proto::TreeSnapshotCatalog();
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_tree_snapshot()->mutable_catalog());
}

Task<Result<std::vector<proto::TreeSnapshot>>> TreeSnapshotReader::list_snapshots(Context context) {
  const auto catalog = co_await fetch_catalog(start_call(std::move(context)));
  if (!catalog) co_return catalog.error();
  co_return std::vector(catalog->snapshots().begin(), catalog->snapshots().end());
}

Task<Result<proto::QueryReply>> TreeSnapshotReader::send_query(const Call& call,
                                                               SnapshotObject object,
                                                               proto::Query query) {
  if (object.snapshot == 0) co_return Error::kStale;
  protocol::encode(call.credentials, *query.mutable_credentials());
  query.set_tree_snapshot(object.snapshot);
  proto::Request request;
  *request.mutable_query() = std::move(query);
  auto response =
      co_await session_.send_request(get_partition(object.id), std::move(request), call.deadline);
  if (response) co_return std::move(*response->mutable_query());
  if (response.error() != Error::kSnapshotDamaged) co_return response.error();
  // A partition cannot tell a deleted snapshot from a lost one.
  const auto catalog = co_await fetch_catalog(call);
  if (!catalog) co_return catalog.error();
  const proto::TreeSnapshot* snapshot = protocol::find_tree_snapshot(*catalog, object.snapshot);
  const bool is_lost =
      snapshot != nullptr && to_underlying(get_partition(object.id)) < snapshot->partition_count();
  co_return is_lost ? Error::kSnapshotDamaged : Error::kStale;
}

Task<Result<Attributes>> TreeSnapshotReader::lookup(Context context, SnapshotObject directory,
                                                    std::string name) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  const Call call = start_call(std::move(context));
  proto::Query query;
  query.mutable_lookup()->set_directory(to_underlying(directory.id));
  query.mutable_lookup()->set_name(std::move(name));
  query.mutable_lookup()->set_detail(proto::LookupRequest::ATTRIBUTES);
  const auto reply = co_await send_query(call, directory, std::move(query));
  if (!reply) co_return reply.error();
  if (reply->lookup().has_attributes()) co_return protocol::decode(reply->lookup().attributes());
  co_return co_await fetch_attributes(
      call, {directory.snapshot, ObjectId{reply->lookup().entry().id()}}, /*access_mask=*/0);
}

Task<Result<Attributes>> TreeSnapshotReader::get_attributes(Context context, SnapshotObject object,
                                                            std::uint32_t access_mask) {
  co_return co_await fetch_attributes(start_call(std::move(context)), object, access_mask);
}

Task<Result<Attributes>> TreeSnapshotReader::fetch_attributes(const Call& call,
                                                              SnapshotObject object,
                                                              std::uint32_t access_mask) {
  proto::Query query;
  query.mutable_get_attributes()->add_objects(to_underlying(object.id));
  query.mutable_get_attributes()->set_access_mask(access_mask);
  const auto reply = co_await send_query(call, object, std::move(query));
  if (!reply) co_return reply.error();
  const auto& items = reply->get_attributes().items();
  if (items.size() != 1) co_return Error::kIncompatible;
  if (items[0].error() != 0) co_return decode_error(items[0].error());
  co_return protocol::decode(items[0].attributes());
}

Task<Result<ObjectId>> TreeSnapshotReader::get_parent(Context context, SnapshotObject directory) {
  proto::Query query;
  query.mutable_get_parent()->set_directory(to_underlying(directory.id));
  const auto reply =
      co_await send_query(start_call(std::move(context)), directory, std::move(query));
  if (!reply) co_return reply.error();
  co_return ObjectId{reply->get_parent().parent()};
}

Task<Result<DirectoryPage>> TreeSnapshotReader::read_directory(Context context,
                                                               SnapshotObject directory,
                                                               std::uint64_t after_cookie,
                                                               std::uint32_t max_entries) {
  proto::Query query;
  query.mutable_read_directory()->set_directory(to_underlying(directory.id));
  query.mutable_read_directory()->set_after_cookie(after_cookie);
  query.mutable_read_directory()->set_max_entries(max_entries);
  const auto reply =
      co_await send_query(start_call(std::move(context)), directory, std::move(query));
  if (!reply) co_return reply.error();
  DirectoryPage page{.is_last = reply->read_directory().is_last()};
  for (const proto::Entry& entry : reply->read_directory().entries()) {
    page.entries.push_back(protocol::decode(entry));
  }
  co_return page;
}

Task<Result<proto::ReadReply>> TreeSnapshotReader::read_page(const Call& call, SnapshotObject file,
                                                             std::uint64_t offset,
                                                             std::uint64_t length, Via via) {
  proto::Query query;
  query.mutable_read()->set_object(to_underlying(file.id));
  query.mutable_read()->set_via_descriptor(via == Via::kDescriptor);
  query.mutable_read()->set_offset(offset);
  query.mutable_read()->set_length(length);
  auto reply = co_await send_query(call, file, std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_read());
}

Task<Result<std::string>> TreeSnapshotReader::read(Context context, SnapshotObject file,
                                                   std::uint64_t offset, std::uint32_t length,
                                                   Via via, std::uint32_t prefetch_bytes) {
  const Call call = start_call(std::move(context));
  offset = std::min(offset, kMaxFileBytes);
  std::uint64_t end_offset = offset + length;
  std::vector<proto::Extent> extents;
  std::uint64_t position = offset;
  do {
    const auto page =
        co_await read_page(call, file, position, end_offset + prefetch_bytes - position, via);
    if (!page) co_return page.error();
    end_offset = std::clamp(page->attributes().size(), offset, end_offset);
    std::ranges::move(protocol::clip_page(page->content(), position, end_offset),
                      std::back_inserter(extents));
    for (const proto::Extent& extent :
         protocol::clip_page(page->content(), end_offset, end_offset + prefetch_bytes)) {
      if (extent.has_slice() && !chunks_.prefetch(extent.slice(), extent.length())) break;
    }
    position = page->content().end_offset();
  } while (position < end_offset);

  RangeAssembler assembler(session_.get_loop(), chunks_, offset);
  while (true) {
    const auto status =
        co_await assembler.fetch_extents(extents, end_offset - offset, call.deadline);
    if (status) co_return assembler.take_data();
    if (status.error() != Error::kChunkExpired) co_return status.error();
    // The extents never change, so the next attempt fails if the chunk is deleted.
    if (const auto page = co_await read_page(call, file, offset, 0, via); !page)
      co_return page.error();
  }
}

Task<Result<std::optional<std::uint64_t>>> TreeSnapshotReader::seek(Context context,
                                                                    SnapshotObject file,
                                                                    std::uint64_t offset,
                                                                    SeekTarget target) {
  const Call call = start_call(std::move(context));
  for (std::uint64_t position = offset;;) {
    const auto page = co_await read_page(call, file, position, kMaxFileBytes, Via::kDescriptor);
    if (!page) co_return page.error();
    if (offset >= page->attributes().size()) co_return std::nullopt;
    const auto& extents = page->content().extents();
    if (target == SeekTarget::kData)
      co_return extents.empty() ? std::nullopt : std::optional(extents[0].offset());
    for (const proto::Extent& extent : extents) {
      if (extent.offset() > position) co_return position;
      position = protocol::get_end_offset(extent);
    }
    if (position != page->content().end_offset() || position == page->attributes().size())
      co_return position;
  }
}

Task<Result<TreeSnapshotReader::DataRanges>> TreeSnapshotReader::list_data_ranges(
    Context context, SnapshotObject file) {
  DataRanges ranges;
  for (std::uint64_t offset = 0;;) {
    const auto page =
        co_await read_page(start_call(context), file, offset, kMaxFileBytes, Via::kHandle);
    if (!page) co_return page.error();
    const std::uint64_t size = page->attributes().size();
    for (const proto::Extent& extent : protocol::clip_page(page->content(), offset, size)) {
      if (ranges.empty() || ranges.back().second != extent.offset())
        ranges.emplace_back(extent.offset(), 0);
      ranges.back().second = protocol::get_end_offset(extent);
    }
    offset = page->content().end_offset();
    if (offset >= size) co_return ranges;
  }
}

Task<Result<std::string>> TreeSnapshotReader::read_symlink(Context context,
                                                           SnapshotObject symlink) {
  proto::Query query;
  query.mutable_read_symlink()->set_object(to_underlying(symlink.id));
  const auto reply = co_await send_query(start_call(std::move(context)), symlink, std::move(query));
  if (!reply) co_return reply.error();
  co_return reply->read_symlink().target();
}

Task<Result<std::string>> TreeSnapshotReader::get_xattr(Context context, SnapshotObject object,
                                                        std::string name) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  if (!is_supported_xattr_name(name)) co_return Error::kUnsupported;
  proto::Query query;
  query.mutable_get_xattr()->set_object(to_underlying(object.id));
  query.mutable_get_xattr()->set_name(std::move(name));
  const auto reply = co_await send_query(start_call(std::move(context)), object, std::move(query));
  if (!reply) co_return reply.error();
  co_return reply->get_xattr().value();
}

Task<Result<std::vector<std::string>>> TreeSnapshotReader::list_xattrs(Context context,
                                                                       SnapshotObject object) {
  proto::Query query;
  query.mutable_get_xattr()->set_object(to_underlying(object.id));
  const auto reply = co_await send_query(start_call(std::move(context)), object, std::move(query));
  if (!reply) co_return reply.error();
  const auto& names = reply->get_xattr().names();
  co_return std::vector<std::string>(names.begin(), names.end());
}

Task<Result<proto::ListChangedObjectsReply>> TreeSnapshotReader::list_changed_objects(
    Context context, GroupId partition, proto::ListChangedObjectsRequest listing) {
  proto::Request request;
  *request.mutable_list_changed_objects() = std::move(listing);
  auto response = co_await session_.send_request(partition, std::move(request),
                                                 start_call(std::move(context)).deadline);
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_list_changed_objects());
}

Task<Result<proto::ReadSnapshotObjectsReply>> TreeSnapshotReader::read_objects(
    Context context, proto::ReadSnapshotObjectsRequest batch) {
  const GroupId partition = get_partition(ObjectId{batch.objects(0)});
  proto::Request request;
  *request.mutable_read_snapshot_objects() = std::move(batch);
  auto response = co_await session_.send_request(partition, std::move(request),
                                                 start_call(std::move(context)).deadline);
  if (!response) co_return response.error();
  co_return std::move(*response->mutable_read_snapshot_objects());
}

}  // namespace tetherfs::client
