#include <algorithm>

#include "base/limits.h"
#include "metadata/operations/buffer_reports.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::metadata {

MutationResult apply_write(const proto::WriteRequest& request, const LocalMutation& mutation) {
  PartitionState& state = mutation.state;
  auto file =
      mutation.execution.read_file(ObjectId{request.object()}, get_via(request), kAccessWrite);
  if (!file) return file.error();
  if (const auto status = mutation.check_lease(request.lease()); !status) return status.error();
  if (request.has_expected_change_time() &&
      request.expected_change_time() != protocol::encode_time(file->change_time)) {
    return Error::kWouldBlock;
  }
  if (request.has_expected_size() && request.expected_size() != file->size) {
    return Error::kWouldBlock;
  }
  if (request.has_max_truncation_time() && file->truncation_time != Timestamp() &&
      file->truncation_time > protocol::decode_time(request.max_truncation_time())) {
    return Error::kWouldBlock;
  }
  if (request.has_attribute_changes()) {
    const auto permitted = check_set_attributes(request.attribute_changes(), mutation);
    if (!permitted) return permitted.error();
  }
  const bool has_report =
      request.has_buffer_report() && state.header.has_feature(protocol::Feature::kBufferReports);
  if (request.extents().empty()) {
    if (has_report) {
      apply_buffer_report(request, mutation.point.time, *file);
      state.objects.put(*file);
    }
    return make_attributes_reply(*file);
  }

  const bool follows_metadata_change = has_report && file->change_time != file->modification_time;
  const std::uint64_t base_offset = request.appends() ? file->size : 0;
  std::uint64_t size = file->size;
  for (const proto::Extent& extent : request.extents()) {
    if (state.chunks.is_fenced(extent)) return Error::kChunkExpired;
    const bool is_hole = extent.source_case() == proto::Extent::SOURCE_NOT_SET;
    if (!is_hole && mutation.execution.get_plan().is_out_of_space()) return Error::kNoSpace;
    if (!request.keeps_size())
      size = std::max(size, base_offset + protocol::get_end_offset(extent));
  }
  if (size > kMaxFileBytes) return Error::kFileTooLarge;
  const auto resized = state.trims.resize(*file, size, mutation.point.index);
  if (!resized) return resized.error();

  state.extents.write(*file, request.extents(), base_offset, mutation.point.index);
  const proto::Credentials& caller = mutation.execution.get_caller();
  if (!is_root(caller)) clear_privilege_bits(caller, *file);
  mark_modified(*file, mutation.point.time);
  if (has_report) apply_buffer_report(request, mutation.point.time, *file);
  state.objects.put(*file);
  if (request.has_attribute_changes()) {
    return apply_set_attributes(request.attribute_changes(), mutation);
  }
  proto::MutationReply reply = make_attributes_reply(*file);
  reply.set_follows_metadata_change(follows_metadata_change);
  return reply;
}

}  // namespace tetherfs::metadata
