#include <algorithm>

#include "base/limits.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "metadata/writers/buffer_reports.h"
#include "metadata/writers/writer_updates.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"

namespace tetherfs::metadata {
namespace {

Result<void> check_conditions(const proto::WriteRequest& request, const LocalMutation& mutation,
                              const Object& file) {
  if (const auto status = mutation.check_lease(request.lease()); !status) return status;
  if (request.has_writer()) {
    const auto status =
        check_writer_update(mutation.state, file, request.writer(), !request.extents().empty());
    if (!status) return status;
  }
  if (request.has_expected_change_time() &&
      request.expected_change_time() != protocol::encode_time(file.change_time)) {
    return Error::kWouldBlock;
  }
  if (request.has_expected_size() && request.expected_size() != file.size) {
    return Error::kWouldBlock;
  }
  if (request.has_max_truncation_time() && file.truncation_time != Timestamp() &&
      file.truncation_time > protocol::decode_time(request.max_truncation_time())) {
    return Error::kWouldBlock;
  }
  if (request.has_attribute_changes()) {
    const auto permitted = check_set_attributes(request.attribute_changes(), mutation);
    if (!permitted) return permitted.error();
  }
  return {};
}

Result<void> write_extents(const proto::WriteRequest& request, const LocalMutation& mutation,
                           Object& file) {
  PartitionState& state = mutation.state;
  const std::uint64_t base_offset = request.appends() ? file.size : 0;
  std::uint64_t size = file.size;
  for (const proto::Extent& extent : request.extents()) {
    if (state.chunks.is_fenced(extent)) return Error::kChunkExpired;
    const bool is_hole = extent.source_case() == proto::Extent::SOURCE_NOT_SET;
    if (!is_hole && mutation.execution.get_plan().is_out_of_space()) return Error::kNoSpace;
    if (!request.keeps_size())
      size = std::max(size, base_offset + protocol::get_end_offset(extent));
  }
  if (size > kMaxFileBytes) return Error::kFileTooLarge;
  const auto resized = state.trims.resize(file, size, mutation.point.index);
  if (!resized) return resized;

  state.extents.write(file, request.extents(), base_offset, mutation.point.index);
  const proto::Credentials& caller = mutation.execution.get_caller();
  if (!is_root(caller)) clear_privilege_bits(caller, file);
  mark_modified(file, mutation.point.time);
  return {};
}

}  // namespace

MutationResult apply_write(const proto::WriteRequest& request, const LocalMutation& mutation) {
  PartitionState& state = mutation.state;
  auto file =
      mutation.execution.read_file(ObjectId{request.object()}, get_via(request), kAccessWrite);
  if (!file) return file.error();
  if (const auto status = check_conditions(request, mutation, *file); !status)
    return status.error();

  const bool has_extents = !request.extents().empty();
  const bool has_report =
      request.has_buffer_report() && state.header.has_feature(protocol::Feature::kBufferReports);
  const bool follows_metadata_change =
      has_extents && has_report && file->change_time != file->modification_time;
  const std::uint64_t previous_content_version = file->content_version;
  if (has_extents) {
    if (const auto status = write_extents(request, mutation, *file); !status) return status.error();
  }
  if (has_report) apply_buffer_report(request, mutation.point.time, *file);
  if (request.has_writer()) apply_writer_update(mutation, *file, request.writer());
  if (has_extents || has_report || request.has_writer()) state.writers.put_file(*file);

  MutationResult reply = request.has_attribute_changes()
                             ? apply_set_attributes(request.attribute_changes(), mutation)
                             : make_attributes_reply(*file);
  if (!reply) return reply;
  reply->set_follows_metadata_change(follows_metadata_change && !request.has_attribute_changes());
  add_writer_reply(state, *file, previous_content_version, *reply);
  return reply;
}

}  // namespace tetherfs::metadata
