#include "metadata/state/object.h"

#include <utility>

#include "base/ids.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

// Callers may set any 64-bit time, so the arithmetic on offsets wraps.
std::int64_t encode_offset(Timestamp time, Timestamp base) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(protocol::encode_time(time)) -
                                   static_cast<std::uint64_t>(protocol::encode_time(base)));
}

Timestamp decode_offset(std::int64_t offset, std::int64_t base) {
  return protocol::decode_time(static_cast<std::int64_t>(static_cast<std::uint64_t>(base) +
                                                         static_cast<std::uint64_t>(offset)));
}

}  // namespace

proto::ObjectRecord encode_record(const Object& object, std::uint64_t generation) {
  proto::ObjectRecord record;
  record.set_generation(generation);
  record.set_type(to_underlying(object.type));
  record.set_mode(object.mode);
  record.set_uid(object.uid);
  record.set_gid(object.gid);
  record.set_link_count(object.link_count);
  record.set_size(object.size);
  record.set_change_time(protocol::encode_time(object.change_time));
  record.set_modification_time_offset(encode_offset(object.modification_time, object.change_time));
  record.set_access_time_offset(encode_offset(object.access_time, object.change_time));
  record.set_parent(to_underlying(object.first_link.directory));
  record.set_name(object.first_link.name);
  record.set_link_version(object.link_version);
  record.set_depth(object.depth);
  if (!object.is_directory()) record.set_hole_bytes(object.size - object.allocated_bytes);
  record.set_device(object.device);
  record.set_entry_version(object.entry_version);
  record.set_has_dead_extents(object.has_dead_extents);
  record.set_is_deleted(object.is_deleted);
  return record;
}

Object decode_record(proto::ObjectRecord record, ObjectId id) {
  Object object;
  object.id = id;
  object.type = static_cast<ObjectType>(record.type());
  object.mode = record.mode();
  object.uid = record.uid();
  object.gid = record.gid();
  object.link_count = record.link_count();
  object.size = record.size();
  object.change_time = protocol::decode_time(record.change_time());
  object.modification_time = decode_offset(record.modification_time_offset(), record.change_time());
  object.access_time = decode_offset(record.access_time_offset(), record.change_time());
  object.first_link = {ObjectId{record.parent()}, std::move(*record.mutable_name())};
  object.link_version = record.link_version();
  object.depth = record.depth();
  if (!object.is_directory()) object.allocated_bytes = record.size() - record.hole_bytes();
  object.device = record.device();
  object.entry_version = record.entry_version();
  object.has_dead_extents = record.has_dead_extents();
  object.is_deleted = record.is_deleted();
  return object;
}

void encode(const Link& link, proto::ParentLink& message) {
  message.set_directory(to_underlying(link.directory));
  message.set_name(link.name);
}

Link decode(const proto::ParentLink& message) {
  return {ObjectId{message.directory()}, message.name()};
}

}  // namespace tetherfs::metadata
