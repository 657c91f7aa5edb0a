#include "metadata/operations/queries.h"

#include <algorithm>

#include "base/content_limits.h"
#include "base/error_table.h"
#include "metadata/operations/permissions.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

Result<void> get_attributes(const proto::GetAttributesRequest& request, View& view,
                            proto::GetAttributesReply& reply) {
  for (const std::uint64_t id : request.objects()) {
    auto object = view.read_object(ObjectId{id}, get_via(request));
    if (object.has_error(Error::kConflict)) {
      if (!request.skips_blocked_objects()) return Error::kConflict;
      view.forget_conflict();
    }
    if (object && !has_access(view.get_caller(), *object, request.access_mask())) {
      object = Error::kAccessDenied;
    }
    if (object && request.has_required_chunk() &&
        view.get_state().chunks.get_referenced_bytes(object->id, request.required_chunk()) == 0) {
      object = Error::kStale;
    }
    auto& item = *reply.add_items();
    item.set_error(encode_status(object));
    if (object) protocol::encode(*object, *item.mutable_attributes());
    if (object && request.includes_access_acl()) item.set_access_acl(object->access_acl);
  }
  return {};
}

// Returns no value if `file` does not match the name that `request` requires.
std::optional<Attributes> find_named_attributes(const proto::ReadRequest& request,
                                                const PartitionState& state, const Object& file) {
  if (request.required_directory() == 0) return file;
  const Link link{ObjectId{request.required_directory()}, request.required_name()};
  if (state.objects.has_link(file, link)) return file;
  if (!request.via_descriptor()) return std::nullopt;
  // `file` may include a pending commit, whose intent excludes writes until it is applied.
  const auto applied_file = state.objects.find(file.id);
  if (!applied_file) return std::nullopt;
  if (state.objects.has_link(*applied_file, link)) return file;
  auto attributes = state.link_changes.find_attributes_at_removal(*applied_file, link);
  // The reader compares it with that of each further page.
  if (attributes) attributes->change_time = file.change_time;
  return attributes;
}

Result<void> read_file(const proto::ReadRequest& request, View& view, proto::ReadReply& reply) {
  const bool has_required_name = request.required_directory() != 0;
  // The mode that a file got after losing the required name does not count.
  const auto file = view.read_file(ObjectId{request.object()}, get_via(request),
                                   has_required_name ? 0 : kAccessRead);
  if (!file) return file.error();
  const auto attributes = find_named_attributes(request, view.get_state(), *file);
  if (!attributes) return Error::kNotFound;
  if (has_required_name &&
      !has_access(view.get_caller(), *attributes, file->access_acl, kAccessRead)) {
    return Error::kAccessDenied;
  }
  protocol::encode(*attributes, *reply.mutable_attributes());
  const ExtentTable& extents = view.get_state().extents;
  ExtentSnapshots& snapshots = extents.get_snapshots();
  const std::uint64_t offset = std::min(request.offset(), kMaxFileBytes);
  const std::uint64_t end_offset = offset + std::min(request.length(), kMaxFileBytes);
  const Timestamp change_time = request.has_snapshot_change_time()
                                    ? protocol::decode_time(request.snapshot_change_time())
                                    : file->change_time;
  const auto* cells = snapshots.find_snapshot(file->id, change_time, offset, end_offset);
  proto::ExtentPage& page = *reply.mutable_content();
  if (cells != nullptr && change_time != file->change_time) {
    page = extents.read_version(file->id, offset, end_offset, *cells);
    reply.set_is_from_snapshot(true);
  } else {
    page = extents.read(*file, offset, request.length());
  }
  if (request.starts_snapshot() && page.end_offset() < std::min(end_offset, file->size)) {
    snapshots.retain_snapshot(*file, offset, std::min(end_offset, file->size));
  } else if (request.has_snapshot_change_time() && page.end_offset() == end_offset) {
    snapshots.release_snapshot(file->id, change_time);
  }
  return {};
}

Result<void> read_symlink(const proto::ReadSymlinkRequest& request, View& view,
                          proto::ReadSymlinkReply& reply) {
  const auto symlink = view.read_object(ObjectId{request.object()}, Via::kDescriptor);
  if (!symlink) return symlink.error();
  if (symlink->type != ObjectType::kSymlink) return Error::kInvalidArgument;
  const proto::ExtentPage page = view.get_state().extents.read(*symlink, 0, symlink->size);
  if (page.extents().empty()) return Error::kCorrupt;
  reply.set_target(page.extents(0).data());
  return {};
}

Result<void> get_parent(const proto::GetParentRequest& request, View& view,
                        proto::GetParentReply& reply) {
  const auto directory =
      view.read_object({ObjectId{request.directory()}, Lock::Scope::kLinks, {}},
                       request.includes_removed() ? Via::kDescriptor : Via::kHandle);
  if (!directory) return directory.error();
  if (!directory->is_directory()) return Error::kNotDirectory;
  if (directory->is_orphan() && directory->first_link == Link{}) return Error::kStale;
  reply.set_link_version(directory->link_version);
  const bool is_root_directory = directory->id == kRootId;
  reply.set_parent(to_underlying(is_root_directory ? kRootId : directory->first_link.directory));
  return {};
}

}  // namespace

Result<void> run_query(const proto::Query& query, View& view, proto::QueryReply& reply) {
  view.ignore_intents_if_planted();
  if (query.includes_trash()) view.include_trash();
  reply.clear_result();
  switch (query.operation_case()) {
    case proto::Query::kLookup:
      return lookup_path(query.lookup(), view, *reply.mutable_lookup());
    case proto::Query::kGetAttributes:
      return get_attributes(query.get_attributes(), view, *reply.mutable_get_attributes());
    case proto::Query::kRead:
      return read_file(query.read(), view, *reply.mutable_read());
    case proto::Query::kReadSymlink:
      return read_symlink(query.read_symlink(), view, *reply.mutable_read_symlink());
    case proto::Query::kReadDirectory:
      return read_directory(query.read_directory(), view, *reply.mutable_read_directory());
    case proto::Query::kGetParent:
      return get_parent(query.get_parent(), view, *reply.mutable_get_parent());
    case proto::Query::kGetXattr:
      return get_xattr(query.get_xattr(), view, *reply.mutable_get_xattr());
    case proto::Query::kTestFileLock:
      return test_file_lock(query.test_file_lock(), view, *reply.mutable_test_file_lock());
    case proto::Query::kListTrash:
    case proto::Query::OPERATION_NOT_SET:
      break;
  }
  return Error::kUnsupported;
}

}  // namespace tetherfs::metadata
