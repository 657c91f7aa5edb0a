#include "metadata/leader/transactions/known_fields.h"

#include <algorithm>

namespace tetherfs::metadata {
namespace {

int count_message_fields(const google::protobuf::Descriptor& type) {
  int field_count = 0;
  for (int index = 0; index < type.field_count(); ++index) {
    const google::protobuf::FieldDescriptor& field = *type.field(index);
    const bool is_alternative =
        field.real_containing_oneof() != nullptr && field.index_in_oneof() > 0;
    if (field.message_type() != nullptr && !is_alternative) ++field_count;
  }
  return field_count;
}

// Returns true only if `message` has no unknown field, and its type has no more nested messages
// than the kCheckedFieldCount that the caller checks.
template <int kCheckedFieldCount = 0, typename Message>
bool has_only_known_fields(const Message& message) {
  static const google::protobuf::Reflection& reflection = *Message::GetReflection();
  static const bool is_checked = count_message_fields(*Message::descriptor()) == kCheckedFieldCount;
  return is_checked && reflection.GetUnknownFields(message).empty();
}

bool is_certainly_known(const proto::WriteRequest& request) {
  const auto is_known_inline_extent = [](const proto::Extent& extent) {
    return has_only_known_fields(extent) && !extent.has_slice();
  };
  return has_only_known_fields<5>(request) && !request.has_attribute_changes() &&
         has_only_known_fields(request.buffer_report()) && has_only_known_fields(request.fence()) &&
         has_only_known_fields<1>(request.writer()) &&
         has_only_known_fields(request.writer().host()) &&
         std::ranges::all_of(request.extents(), is_known_inline_extent);
}

// A traversal by reflection costs as much as the operation, so the frequent ones avoid it.
bool is_certainly_known(const proto::Mutation& mutation) {
  if (!has_only_known_fields<4>(mutation) || !has_only_known_fields(mutation.id()) ||
      !has_only_known_fields<1>(mutation.credentials()) ||
      mutation.credentials().has_user_namespace()) {
    return false;
  }
  for (const proto::FenceRelease& release : mutation.released_fences()) {
    if (!has_only_known_fields(release)) return false;
  }
  if (mutation.has_create()) {
    const proto::CreateRequest& request = mutation.create();
    return has_only_known_fields<1>(request) && has_only_known_fields<1>(request.writer()) &&
           has_only_known_fields(request.writer().host());
  }
  if (mutation.has_write()) return is_certainly_known(mutation.write());
  if (mutation.has_remove()) return has_only_known_fields(mutation.remove());
  if (mutation.has_rename()) {
    return has_only_known_fields<1>(mutation.rename()) &&
           has_only_known_fields(mutation.rename().host());
  }
  return false;
}

}  // namespace

const proto::Mutation& keep_known_fields(const proto::Mutation& mutation, SmallArena& arena) {
  // NOLINTNEXTLINE(bugprone-return-const-ref-from-parameter)
  if (is_certainly_known(mutation)) return mutation;
  auto& copy = arena.create_message<proto::Mutation>();
  copy = mutation;
  copy.DiscardUnknownFields();
  return copy;
}

}  // namespace tetherfs::metadata
