#include "metadata/state/object.h"

#include <google/protobuf/wire_format_lite.h>

#include "base/ids.h"
#include "protocol/conversions.h"
#include "storage/wire_record.h"

namespace tetherfs::metadata {
namespace {

using google::protobuf::internal::WireFormatLite;
using Record = proto::ObjectRecord;

// Callers may set any 64-bit time, so the arithmetic on offsets wraps.
std::uint64_t encode_offset(Timestamp time, std::uint64_t base) {
  return WireFormatLite::ZigZagEncode64(
      static_cast<std::int64_t>(static_cast<std::uint64_t>(protocol::encode_time(time)) - base));
}

Timestamp decode_offset(std::uint64_t offset, std::uint64_t base) {
  return protocol::decode_time(static_cast<std::int64_t>(
      base + static_cast<std::uint64_t>(WireFormatLite::ZigZagDecode64(offset))));
}

}  // namespace

void encode_record(const Object& object, unsigned number_bits,
                   absl::FunctionRef<void(std::string_view)> store_bytes) {
  const std::uint64_t change_time = protocol::encode_time(object.change_time);
  storage::RecordWriter record(Record::kFormerLinksFieldNumber,
                               object.first_link.name.size() + object.pending_writers.size() +
                                   object.access_acl.size() + object.default_acl.size() +
                                   object.former_links.size());
  record.add_varint(Record::kGenerationFieldNumber,
                    (to_underlying(object.id) & kMaxSerial) >> number_bits);
  record.add_varint(Record::kTypeFieldNumber, to_underlying(object.type));
  record.add_varint(Record::kModeFieldNumber, object.mode);
  record.add_varint(Record::kUidFieldNumber, object.uid);
  record.add_varint(Record::kGidFieldNumber, object.gid);
  record.add_varint(Record::kLinkCountFieldNumber, object.link_count);
  record.add_varint(Record::kSizeFieldNumber, object.size);
  record.add_fixed64(Record::kChangeTimeFieldNumber, change_time);
  record.add_varint(Record::kModificationTimeOffsetFieldNumber,
                    encode_offset(object.modification_time, change_time));
  record.add_varint(Record::kAccessTimeOffsetFieldNumber,
                    encode_offset(object.access_time, change_time));
  record.add_varint(Record::kParentFieldNumber, to_underlying(object.first_link.directory));
  record.add_bytes(Record::kNameFieldNumber, object.first_link.name);
  record.add_varint(Record::kLinkVersionFieldNumber, object.link_version);
  record.add_varint(Record::kDepthFieldNumber, object.depth);
  record.add_varint(Record::kHoleBytesFieldNumber,
                    object.is_directory() ? 0 : object.size - object.allocated_bytes);
  record.add_varint(Record::kDeviceFieldNumber, object.device);
  record.add_varint(Record::kEntryVersionFieldNumber, object.entry_version);
  record.add_varint(Record::kHasDeadExtentsFieldNumber, object.has_dead_extents ? 1 : 0);
  record.add_varint(Record::kIsDeletedFieldNumber, object.is_deleted ? 1 : 0);
  record.add_fixed64(Record::kTruncationTimeFieldNumber,
                     protocol::encode_time(object.truncation_time));
  record.add_varint(Record::kHasLostWriteFieldNumber, object.has_lost_write ? 1 : 0);
  record.add_bytes(Record::kPendingWritersFieldNumber, object.pending_writers);
  record.add_varint(Record::kContentVersionOffsetFieldNumber,
                    encode_offset(decode_offset(0, object.content_version), change_time));
  record.add_varint(Record::kRegistrationCountFieldNumber, object.registration_count);
  record.add_varint(Record::kAbandonedCountFieldNumber, object.abandoned_count);
  record.add_varint(Record::kIsPublishedFieldNumber, object.is_published ? 1 : 0);
  record.add_varint(Record::kIsSealedFieldNumber, object.is_sealed ? 1 : 0);
  record.add_varint(Record::kProjectFieldNumber, object.project);
  record.add_varint(Record::kIsProjectRootFieldNumber, object.is_project_root ? 1 : 0);
  record.add_varint(Record::kIsOrphanInUseFieldNumber, object.is_orphan_in_use ? 1 : 0);
  record.add_varint(Record::kHasExclusiveWriterFieldNumber, object.has_exclusive_writer ? 1 : 0);
  record.add_varint(Record::kIsExclusivitySuspendedFieldNumber,
                    object.is_exclusivity_suspended ? 1 : 0);
  record.add_varint(Record::kLinkableQueueIndexFieldNumber, object.linkable_queue_index);
  record.add_varint(Record::kHasDeclaredDeadWriterFieldNumber,
                    object.has_declared_dead_writer ? 1 : 0);
  record.add_varint(Record::kHasTrashEntriesFieldNumber, object.has_trash_entries ? 1 : 0);
  record.add_varint(Record::kIsTrashedFieldNumber, object.is_trashed ? 1 : 0);
  record.add_bytes(Record::kAccessAclFieldNumber, object.access_acl);
  record.add_bytes(Record::kDefaultAclFieldNumber, object.default_acl);
  record.add_fixed64(Record::kProjectChangeTimeFieldNumber,
                     protocol::encode_time(object.project_change_time));
  record.add_bytes(Record::kFormerLinksFieldNumber, object.former_links);
  store_bytes(record.get_bytes());
}

namespace {

[[gnu::always_inline]] inline void read_fields(storage::RecordReader& record, ObjectId first_id,
                                               unsigned number_bits, Object& object) {
  object.id = ObjectId{to_underlying(first_id) | record.read_varint(Record::kGenerationFieldNumber)
                                                     << number_bits};
  object.type = static_cast<ObjectType>(record.read_varint(Record::kTypeFieldNumber));
  object.mode = record.read_varint(Record::kModeFieldNumber);
  object.uid = record.read_varint(Record::kUidFieldNumber);
  object.gid = record.read_varint(Record::kGidFieldNumber);
  object.link_count = record.read_varint(Record::kLinkCountFieldNumber);
  object.size = record.read_varint(Record::kSizeFieldNumber);
  const std::uint64_t change_time = record.read_fixed64(Record::kChangeTimeFieldNumber);
  object.change_time = decode_offset(0, change_time);
  object.modification_time =
      decode_offset(record.read_varint(Record::kModificationTimeOffsetFieldNumber), change_time);
  object.access_time =
      decode_offset(record.read_varint(Record::kAccessTimeOffsetFieldNumber), change_time);
  object.first_link.directory = ObjectId{record.read_varint(Record::kParentFieldNumber)};
  object.first_link.name = std::string(record.read_bytes(Record::kNameFieldNumber));
  object.link_version = record.read_varint(Record::kLinkVersionFieldNumber);
  object.depth = record.read_varint(Record::kDepthFieldNumber);
  const std::uint64_t hole_bytes = record.read_varint(Record::kHoleBytesFieldNumber);
  object.allocated_bytes = object.is_directory() ? 0 : object.size - hole_bytes;
  object.device = record.read_varint(Record::kDeviceFieldNumber);
  object.entry_version = record.read_varint(Record::kEntryVersionFieldNumber);
  object.has_dead_extents = record.read_varint(Record::kHasDeadExtentsFieldNumber) != 0;
  object.is_deleted = record.read_varint(Record::kIsDeletedFieldNumber) != 0;
  object.truncation_time =
      decode_offset(0, record.read_fixed64(Record::kTruncationTimeFieldNumber));
  object.has_lost_write = record.read_varint(Record::kHasLostWriteFieldNumber) != 0;
  object.pending_writers = record.read_bytes(Record::kPendingWritersFieldNumber);
  object.content_version = protocol::encode_time(
      decode_offset(record.read_varint(Record::kContentVersionOffsetFieldNumber), change_time));
  object.registration_count = record.read_varint(Record::kRegistrationCountFieldNumber);
  object.abandoned_count = record.read_varint(Record::kAbandonedCountFieldNumber);
  object.is_published = record.read_varint(Record::kIsPublishedFieldNumber) != 0;
  object.is_sealed = record.read_varint(Record::kIsSealedFieldNumber) != 0;
  object.project = record.read_varint(Record::kProjectFieldNumber);
  object.is_project_root = record.read_varint(Record::kIsProjectRootFieldNumber) != 0;
  object.is_orphan_in_use = record.read_varint(Record::kIsOrphanInUseFieldNumber) != 0;
  object.has_exclusive_writer = record.read_varint(Record::kHasExclusiveWriterFieldNumber) != 0;
  object.is_exclusivity_suspended =
      record.read_varint(Record::kIsExclusivitySuspendedFieldNumber) != 0;
  object.linkable_queue_index = record.read_varint(Record::kLinkableQueueIndexFieldNumber);
  object.has_declared_dead_writer =
      record.read_varint(Record::kHasDeclaredDeadWriterFieldNumber) != 0;
  object.has_trash_entries = record.read_varint(Record::kHasTrashEntriesFieldNumber) != 0;
  object.is_trashed = record.read_varint(Record::kIsTrashedFieldNumber) != 0;
  const std::string_view access_acl = record.read_bytes(Record::kAccessAclFieldNumber);
  const std::string_view default_acl = record.read_bytes(Record::kDefaultAclFieldNumber);
  if (!access_acl.empty() || !default_acl.empty()) {
    object.set_acls(std::string(access_acl), std::string(default_acl));
  }
  object.project_change_time =
      decode_offset(0, record.read_fixed64(Record::kProjectChangeTimeFieldNumber));
  object.former_links = record.read_bytes(Record::kFormerLinksFieldNumber);
  object.has_writers = object.registration_count != 0;
}

}  // namespace

void decode_record(std::string_view bytes, ObjectId first_id, unsigned number_bits,
                   Object& object) {
  storage::RecordReader record(bytes);
  read_fields(record, first_id, number_bits, object);
  record.check_end();
}

bool is_object_record_valid(std::string_view bytes) {
  storage::RecordReader record(bytes);
  Object object;
  read_fields(record, ObjectId{}, /*number_bits=*/0, object);
  return record.is_complete() && object.pending_writers.size() % Object::kPendingWriterBytes == 0;
}

void encode(const Link& link, proto::ParentLink& message) {
  message.set_directory(to_underlying(link.directory));
  message.set_name(link.name);
}

Link decode(const proto::ParentLink& message) {
  return {ObjectId{message.directory()}, message.name()};
}

}  // namespace tetherfs::metadata
