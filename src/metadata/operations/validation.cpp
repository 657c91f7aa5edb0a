#include "metadata/operations/validation.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/access.h"
#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/request_limits.h"
#include "base/xattr_names.h"
#include "metadata/scan/sum_sketch.h"
#include "protocol/fence_release.h"
#include "protocol/lease.h"
#include "protocol/trash.h"
#include "protocol/tree_snapshots.h"
#include "protocol/usage.h"

namespace tetherfs::metadata {
namespace {

constexpr std::array kTypesWithoutContent = {ObjectType::kDirectory, ObjectType::kFifo,
                                             ObjectType::kSocket, ObjectType::kCharacterDevice,
                                             ObjectType::kBlockDevice};

bool is_type_without_content(std::uint32_t type) {
  return std::ranges::any_of(kTypesWithoutContent,
                             [&](ObjectType other) { return to_underlying(other) == type; });
}

class Validator {
 public:
  explicit Validator(GroupId partition) : partition_(partition) {}

  Result<void> validate(const proto::Request& request) {
    if (request.has_mutation()) check_mutation(request.mutation());
    if (request.has_query()) check_query(request.query());
    if (request.query().tree_snapshot() != 0) {
      require(request.leases().empty() && !request.is_sealed_read() &&
              !request.query().has_test_file_lock() && !request.query().has_list_trash());
    }
    if (request.has_report_open())
      check_batch(request.report_open().objects(), kMaxOpenReportBatch);
    if (request.has_read_links()) check_batch(request.read_links().objects(), kMaxAttributeBatch);
    if (request.has_read_snapshot_objects())
      check_batch(request.read_snapshot_objects().objects(), protocol::kMaxSnapshotObjectBatch);
    if (request.has_read_subtree()) check_subtree_read(request.read_subtree());
    if (request.has_scan()) check_scan(request.scan());
    if (request.has_get_project()) check_local(request.get_project().object());
    if (request.has_update_size_lease()) {
      check_local(request.update_size_lease().file());
      require(request.size_lease().number() != 0);
    }
    const proto::WatchSizesRequest& watches = request.watch_sizes();
    require(std::cmp_less_equal(watches.updates_size() + watches.ended_watches_size(),
                                kMaxOpenReportBatch));
    for (const proto::SizeWatchUpdate& update : watches.updates()) check_local(update.file());
    const proto::ConfirmSessionsRequest& sessions = request.confirm_sessions();
    require(sessions.writer_progresses_size() == sessions.writer_sessions_size() &&
            sessions.writer_connections_size() == sessions.writer_sessions_size() &&
            sessions.watch_connections_size() == sessions.watch_clients_size());
    if (request.has_prepare()) check_local(request.prepare().step().object());
    if (request.has_flush_writers()) {
      check_local(request.flush_writers().file());
      require(proto::WriterBarrier::Purpose_IsValid(request.flush_writers().barrier().purpose()));
    }
    if (request.list_writers().is_single_file()) check_local(request.list_writers().first_file());
    if (request.has_declare_host_dead()) require(!request.declare_host_dead().host().empty());
    if (request.has_inquire()) require(GroupId{request.inquire().attempt().home()} == partition_);
    for (const auto& item : request.fence_chunks().items()) check_local(item.owner());
    require(std::cmp_less_equal(request.leases_size(), protocol::kMaxLeaseRequests));
    for (const proto::LeaseRequest& lease : request.leases()) {
      require(std::cmp_less_equal(lease.released_items_size(), protocol::kMaxReleasedItems));
    }
    require(
        std::cmp_less_equal(request.prefetched_entries_size(), protocol::kMaxPrefetchedEntries));
    for (const proto::ParentLink& entry : request.prefetched_entries()) check_entry(entry);
    require(std::cmp_less_equal(request.update_lease().revalidated_items_size(),
                                protocol::kMaxRevalidatedItems));
    return status_;
  }

 private:
  // Keeps the first failure.
  void require(bool condition, Error error = Error::kInvalidArgument) {
    if (!condition && status_) status_ = error;
  }

  void check_local(std::uint64_t id) { require(get_partition(ObjectId{id}) == partition_); }

  void check_batch(const google::protobuf::RepeatedField<std::uint64_t>& ids, std::size_t limit) {
    require(static_cast<std::size_t>(ids.size()) <= limit);
    for (const std::uint64_t id : ids) check_local(id);
  }

  void check_scan(const proto::ScanRequest& request) {
    const std::size_t cursor_bytes = request.cursor().size();
    require(cursor_bytes == 0 || cursor_bytes >= sizeof(std::uint64_t));
    if (request.lists_replaced_orphans()) {
      require(request.scan_id() == 0 &&
              (cursor_bytes == 0 || cursor_bytes == sizeof(LogIndex) + sizeof(ObjectId)));
    }
    const std::uint32_t sketch_width = request.reduction().sketch_width();
    require(sketch_width == 0 || (cursor_bytes == 0 && sketch_width <= SumSketch::kMaxWidth));
  }

  void check_subtree_read(const proto::ReadSubtreeRequest& request) {
    check_batch(request.files(), kMaxSubtreeBatch);
    require(std::cmp_less_equal(request.directories_size() + request.expected_versions_size(),
                                kMaxSubtreeBatch));
    for (const auto& position : request.directories()) check_local(position.directory());
    for (const auto& version : request.expected_versions()) check_local(version.directory());
  }

  // For an object of any partition. Other groups must not receive a step.
  void check_id(std::uint64_t id) {
    require(is_partition(get_partition(ObjectId{id})), Error::kStale);
  }

  void check_name(std::string_view name) {
    require(name.size() <= kMaxNameBytes, Error::kNameTooLong);
    require(is_entry_name(name));
  }

  template <typename Request>
  void check_entry(const Request& request) {
    check_local(request.directory());
    check_name(request.name());
  }

  void check_credentials(const proto::Credentials& credentials) {
    require(static_cast<std::size_t>(credentials.supplementary_groups_size()) <= kMaxRequestGroups);
    const proto::UserNamespace& ids = credentials.user_namespace();
    require(std::max(ids.uid_ranges_size(), ids.gid_ranges_size()) <= kMaxIdRanges);
  }

  void check_host(const proto::WriterHost& host) {
    require(std::max({host.name().size(), host.id().size(), host.boot_id().size()}) <=
            kMaxHostFieldBytes);
  }

  template <typename Request>
  void check_writer(const Request& request, bool may_report_loss = false) {
    if (!request.has_writer()) return;
    const proto::WriterUpdate& update = request.writer();
    require(update.exclusivity() == proto::WriterUpdate::UNCHANGED ||
            (proto::WriterUpdate::Exclusivity_IsValid(update.exclusivity()) &&
             (update.action() == proto::WriterUpdate::KEEP ||
              update.action() == proto::WriterUpdate::REGISTER)));
    require(proto::WriterUpdate::Action_IsValid(update.action()) && update.session() != 0 &&
            update.registration() != 0 &&
            (may_report_loss || update.action() != proto::WriterUpdate::REPORT_LOSS));
    check_host(update.host());
  }

  template <typename Request>
  void check_fence(const Request& request, bool may_change_fence) {
    if (!request.has_fence()) return;
    const proto::WriterFence& fence = request.fence();
    require(proto::WriterFence::Action_IsValid(fence.action()) && fence.session() != 0 &&
            (!request.has_writer() || request.writer().session() == fence.session()));
    require(fence.action() == proto::WriterFence::CHECK ||
            (may_change_fence && !request.has_writer() && fence.number() != 0));
  }

  void check_create(const proto::CreateRequest& request) {
    if (request.naming() == to_underlying(FileNaming::kNamed)) {
      check_entry(request);
    } else {
      check_local(request.directory());
      require(request.naming() <= to_underlying(FileNaming::kNeverNamed) &&
              request.name().empty() && request.type() == to_underlying(ObjectType::kFile));
    }
    check_writer(request);
    require(!request.has_writer() || (request.type() == to_underlying(ObjectType::kFile) &&
                                      request.writer().action() == proto::WriterUpdate::REGISTER));
    const std::string& content = request.content();
    if (request.type() == to_underlying(ObjectType::kFile)) {
      require(content.size() <= kMaxInlineBytes, Error::kFileTooLarge);
    } else if (request.type() == to_underlying(ObjectType::kSymlink)) {
      require(content.size() <= kMaxSymlinkTargetBytes, Error::kNameTooLong);
      require(!content.empty(), Error::kNotFound);
      require(content.find('\0') == std::string::npos);
    } else {
      require(content.empty() && is_type_without_content(request.type()));
    }
  }

  void check_extent(const proto::Extent& extent) {
    require(extent.offset() <= kMaxFileBytes - extent.length(), Error::kFileTooLarge);
    if (extent.has_data()) {
      require(extent.length() > 0 && extent.length() == extent.data().size() &&
              extent.length() <= kMaxInlineBytes);
    }
    if (!extent.has_slice()) return;
    const proto::Extent::ChunkSlice& slice = extent.slice();
    require(extent.length() > 0 && slice.chunk().length() <= kMaxChunkBytes &&
            std::uint64_t{slice.offset()} + extent.length() <= slice.chunk().length() &&
            is_chunk_group(GroupId{slice.chunk().id().group()}));
    require(slice.chunk().tree_snapshot() == 0);
  }

  void check_write(const proto::WriteRequest& request) {
    check_local(request.object());
    check_writer(request, /*may_report_loss=*/request.extents().empty());
    check_fence(request, /*may_change_fence=*/request.extents().empty());
    std::size_t inline_bytes = 0;
    std::size_t total_bytes = 0;
    for (const proto::Extent& extent : request.extents()) {
      check_extent(extent);
      inline_bytes += extent.data().size();
      total_bytes += extent.length();
      require(!request.keeps_size() || extent.source_case() == proto::Extent::SOURCE_NOT_SET);
    }
    require(std::cmp_less_equal(request.extents_size(), kMaxExtentsPerWrite) &&
            inline_bytes <= kMaxInlineWriteBytes && total_bytes <= kMaxWriteBytes);
    if (!request.has_attribute_changes()) return;
    const proto::SetAttributesRequest& changes = request.attribute_changes();
    require(changes.object() == request.object() && !changes.has_size() && !changes.has_writer() &&
            !changes.has_fence() && !request.extents().empty());
  }

  void check_set_attributes(const proto::SetAttributesRequest& request) {
    check_local(request.object());
    check_writer(request);
    check_fence(request, /*may_change_fence=*/false);
    require(request.has_size() || !request.has_writer());
    require(request.size() <= kMaxFileBytes, Error::kFileTooLarge);
  }

  void check_xattr_name(std::string_view name) {
    require(name.size() <= kMaxNameBytes, Error::kNameTooLong);
    require(is_supported_xattr_name(name), Error::kUnsupported);
    require(is_well_formed_xattr_name(name));
  }

  void check_set_xattr(const proto::SetXattrRequest& request) {
    check_local(request.object());
    check_xattr_name(request.name());
    require(request.fence().action() == proto::WriterFence::CHECK);
    require(request.value().size() <= kMaxXattrValueBytes, Error::kNoSpace);
    require(proto::SetXattrRequest::Condition_IsValid(request.condition()));
  }

  template <typename Request>
  void check_file_lock(const Request& request) {
    check_local(request.object());
    require(request.range().first_byte() <= request.range().last_byte() &&
            proto::FileLockRange::Mode_IsValid(request.range().mode()));
  }

  void check_rename(const proto::RenameRequest& request) {
    check_local(request.source_directory());
    check_name(request.source_name());
    check_name(request.target_name());
    check_id(request.target_directory());
    check_host(request.host());
    require(request.mode() <= to_underlying(RenameMode::kNoReplaceWithWhiteout));
    require(!request.is_repair() || request.mode() == to_underlying(RenameMode::kNoReplace));
  }

  void check_repair_entry(const proto::RepairEntryRequest& request) {
    check_entry(request);
    check_id(request.object());
    if (!request.has_link()) return;
    check_id(request.link().directory());
    check_name(request.link().name());
    require(request.type() == to_underlying(ObjectType::kFile) ||
            request.type() == to_underlying(ObjectType::kSymlink) ||
            is_type_without_content(request.type()));
  }

  void check_retag(const proto::RetagRequest& request) {
    require(!request.has_root_project(), Error::kUnsupported);
    check_id(request.object());
    check_entry(request.link());
  }

  void check_trash_listing(const proto::ListTrashRequest& request) {
    require(proto::ListTrashRequest::Content_IsValid(request.content()) &&
            request.skipped_projects_size() <= protocol::kMaxProjectCount &&
            request.min_time() >= 0 && request.first_key().removal_time() >= 0);
  }

  void check_trash_purge(const proto::PurgeTrashRequest& request) {
    require(request.keys_size() <= protocol::kMaxTrashBatch);
    for (const proto::TrashKey& key : request.keys()) check_local(key.object());
  }

  void check_mutation(const proto::Mutation& mutation) {
    check_credentials(mutation.credentials());
    require(mutation.id().sequence() > 0 && mutation.id().watermark() <= mutation.id().sequence());
    require(mutation.released_fences_size() <= protocol::kMaxCarriedFenceReleases);
    for (const auto& release : mutation.released_fences()) check_local(release.file());
    switch (mutation.operation_case()) {
      case proto::Mutation::kCreate:
        return check_create(mutation.create());
      case proto::Mutation::kLink:
        check_entry(mutation.link());
        check_host(mutation.link().host());
        return check_id(mutation.link().object());
      case proto::Mutation::kRemove:
        return check_entry(mutation.remove());
      case proto::Mutation::kRename:
        return check_rename(mutation.rename());
      case proto::Mutation::kRepairEntry:
        return check_repair_entry(mutation.repair_entry());
      case proto::Mutation::kSetAttributes:
        return check_set_attributes(mutation.set_attributes());
      case proto::Mutation::kWrite:
        return check_write(mutation.write());
      case proto::Mutation::kSetXattr:
        return check_set_xattr(mutation.set_xattr());
      case proto::Mutation::kSetFileLock:
        require(mutation.set_file_lock().owner().client() == mutation.id().client());
        return check_file_lock(mutation.set_file_lock());
      case proto::Mutation::kAcceptFile:
        return check_local(mutation.accept_file().object());
      case proto::Mutation::kSeal:
        require(ObjectId{mutation.seal().object()} != kRootId);
        return check_local(mutation.seal().object());
      case proto::Mutation::kCancel:
        return;
      case proto::Mutation::kRelinkOrphan:
        return check_local(mutation.relink_orphan().object());
      case proto::Mutation::kPurgeTrash:
        return check_trash_purge(mutation.purge_trash());
      case proto::Mutation::kRetag:
        return check_retag(mutation.retag());
      case proto::Mutation::kPurgeEntry:  // Only the leader itself starts one.
      case proto::Mutation::OPERATION_NOT_SET:
        return require(false, Error::kUnsupported);
    }
  }

  void check_query(const proto::Query& query) {
    check_credentials(query.credentials());
    switch (query.operation_case()) {
      case proto::Query::kLookup:
        require(query.lookup().further_names_size() <= kMaxFurtherNames);
        for (const std::string& name : query.lookup().further_names()) check_name(name);
        return check_entry(query.lookup());
      case proto::Query::kGetAttributes:
        require(query.get_attributes().access_mask() <=
                (kAccessRead | kAccessWrite | kAccessExecute));
        return check_batch(query.get_attributes().objects(), kMaxAttributeBatch);
      case proto::Query::kRead:
        return check_local(query.read().object());
      case proto::Query::kReadSymlink:
        return check_local(query.read_symlink().object());
      case proto::Query::kReadDirectory:
        require(query.read_directory().max_entries() > 0);
        return check_local(query.read_directory().directory());
      case proto::Query::kGetParent:
        return check_local(query.get_parent().directory());
      case proto::Query::kGetXattr:
        if (query.get_xattr().has_name()) check_xattr_name(query.get_xattr().name());
        return check_local(query.get_xattr().object());
      case proto::Query::kTestFileLock:
        return check_file_lock(query.test_file_lock());
      case proto::Query::kListTrash:
        return check_trash_listing(query.list_trash());
      case proto::Query::OPERATION_NOT_SET:
        return require(false, Error::kUnsupported);
    }
  }

  GroupId partition_;
  Result<void> status_;
};

}  // namespace

Result<void> validate_request(const proto::Request& request, GroupId partition) {
  return Validator(partition).validate(request);
}

}  // namespace tetherfs::metadata
