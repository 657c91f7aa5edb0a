#include "protocol/conversions.h"

#include "base/ids.h"

namespace tetherfs::protocol {
namespace {

void encode(const TimeChange& change, proto::TimeChange& message) {
  if (change.value) message.set_value(encode_time(*change.value));
}

using IdRanges = google::protobuf::RepeatedPtrField<proto::UserNamespace::IdRange>;

void encode_id_ranges(const std::vector<IdRange>& ranges, IdRanges& messages) {
  for (const IdRange& range : ranges) {
    auto& message = *messages.Add();
    message.set_first_id(range.first_id);
    message.set_id_count(range.id_count);
  }
}

std::vector<IdRange> decode_id_ranges(const IdRanges& messages) {
  std::vector<IdRange> ranges;
  for (const auto& message : messages) ranges.push_back({message.first_id(), message.id_count()});
  return ranges;
}

}  // namespace

void encode(const Credentials& credentials, proto::Credentials& message) {
  message.set_uid(credentials.uid);
  message.set_gid(credentials.gid);
  message.mutable_supplementary_groups()->Assign(credentials.supplementary_groups.begin(),
                                                 credentials.supplementary_groups.end());
  if (credentials.user_namespace.uid_ranges.empty()) return;
  proto::UserNamespace& ids = *message.mutable_user_namespace();
  encode_id_ranges(credentials.user_namespace.uid_ranges, *ids.mutable_uid_ranges());
  encode_id_ranges(credentials.user_namespace.gid_ranges, *ids.mutable_gid_ranges());
}

Credentials decode(const proto::Credentials& message) {
  const auto& groups = message.supplementary_groups();
  return {.uid = message.uid(),
          .gid = message.gid(),
          .supplementary_groups = {groups.begin(), groups.end()},
          .user_namespace = {decode_id_ranges(message.user_namespace().uid_ranges()),
                             decode_id_ranges(message.user_namespace().gid_ranges())}};
}

void encode(const Attributes& attributes, proto::Attributes& message) {
  message.set_id(to_underlying(attributes.id));
  message.set_type(to_underlying(attributes.type));
  message.set_mode(attributes.mode);
  message.set_uid(attributes.uid);
  message.set_gid(attributes.gid);
  message.set_link_count(attributes.link_count);
  message.set_size(attributes.size);
  message.set_allocated_bytes(attributes.allocated_bytes);
  message.set_device(attributes.device);
  message.set_access_time(encode_time(attributes.access_time));
  message.set_modification_time(encode_time(attributes.modification_time));
  message.set_change_time(encode_time(attributes.change_time));
  message.set_content_version_offset(static_cast<std::int64_t>(
      attributes.content_version - static_cast<std::uint64_t>(message.change_time())));
  message.set_has_writers(attributes.has_writers);
  message.set_is_sealed(attributes.is_sealed);
  message.set_has_access_acl(attributes.has_access_acl);
  message.set_has_default_acl(attributes.has_default_acl);
}

Attributes decode(const proto::Attributes& message) {
  return {.id = ObjectId{message.id()},
          .type = static_cast<ObjectType>(message.type()),
          .mode = message.mode(),
          .uid = message.uid(),
          .gid = message.gid(),
          .link_count = message.link_count(),
          .size = message.size(),
          .access_time = decode_time(message.access_time()),
          .modification_time = decode_time(message.modification_time()),
          .change_time = decode_time(message.change_time()),
          .allocated_bytes = message.allocated_bytes(),
          .device = message.device(),
          .content_version = static_cast<std::uint64_t>(message.change_time()) +
                             static_cast<std::uint64_t>(message.content_version_offset()),
          .has_writers = message.has_writers(),
          .is_sealed = message.is_sealed(),
          .has_access_acl = message.has_access_acl(),
          .has_default_acl = message.has_default_acl()};
}

DirectoryEntry decode(const proto::Entry& message) {
  return {.name = message.name(),
          .id = ObjectId{message.id()},
          .type = static_cast<ObjectType>(message.type()),
          .cookie = message.cookie()};
}

void encode(const AttributeChanges& changes, proto::SetAttributesRequest& message) {
  if (changes.mode) message.set_mode(*changes.mode);
  if (changes.uid) message.set_uid(*changes.uid);
  if (changes.gid) message.set_gid(*changes.gid);
  if (changes.size) message.set_size(*changes.size);
  if (changes.access_time) encode(*changes.access_time, *message.mutable_access_time());
  if (changes.modification_time) {
    encode(*changes.modification_time, *message.mutable_modification_time());
  }
}

}  // namespace tetherfs::protocol
