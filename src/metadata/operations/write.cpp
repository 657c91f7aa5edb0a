#include <algorithm>
#include <utility>
#include <vector>

#include "base/content_limits.h"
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
  // A seal ignores fences, so their holders may release them later.
  if (file.is_sealed && request.fence().action() != proto::WriterFence::RELEASE)
    return Error::kSealed;
  if (const auto status = check_writer_fence(mutation.state, file, request.fence()); !status)
    return status;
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
  if (request.has_max_truncation_time() &&
      file.is_truncated_after(protocol::decode_time(request.max_truncation_time()))) {
    return Error::kWouldBlock;
  }
  if (request.has_attribute_changes()) {
    const auto permitted = check_set_attributes(request.attribute_changes(), mutation);
    if (!permitted) return permitted.error();
  }
  return {};
}

// Returns how many bytes of the data of `request` are not allocated in `file`.
std::uint64_t count_new_bytes(const proto::WriteRequest& request, const PartitionState& state,
                              const Object& file, std::uint64_t base_offset) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> ranges;
  for (const proto::Extent& extent : request.extents()) {
    if (extent.source_case() == proto::Extent::SOURCE_NOT_SET) continue;
    ranges.emplace_back(base_offset + extent.offset(),
                        base_offset + protocol::get_end_offset(extent));
  }
  std::ranges::sort(ranges);
  std::uint64_t byte_count = 0;
  std::uint64_t offset = 0;
  for (const auto& [begin_offset, end_offset] : ranges) {
    offset = std::max(offset, begin_offset);
    if (offset >= end_offset) continue;
    byte_count += end_offset - offset;
    state.extents.visit(file.id, offset, [&](const proto::ExtentRecord& record) {
      const proto::Extent& stored = record.extent();
      if (stored.offset() >= end_offset) return false;
      byte_count -= std::min(protocol::get_end_offset(stored), end_offset) -
                    std::max(stored.offset(), offset);
      return true;
    });
    offset = end_offset;
  }
  return byte_count;
}

// Reads the stored extents only near a limit.
Result<void> check_quotas(const proto::WriteRequest& request, const PartitionState& state,
                          const Object& file, std::uint64_t base_offset) {
  // The write charges an orphan again. Its file count is not checked, because it exists already.
  const std::uint64_t uncharged_bytes = file.allocated_bytes - get_charge(file).byte_count;
  const auto check_bytes = [&](std::uint64_t byte_count) {
    return state.usage.check_growth(get_usage_scope(file),
                                    {.byte_count = uncharged_bytes + byte_count});
  };
  std::uint64_t total_bytes = 0;
  for (const proto::Extent& extent : request.extents()) total_bytes += extent.length();
  if (check_bytes(total_bytes) || is_planted(PlantedBug::kWriteIgnoresQuota)) return {};
  const std::uint64_t new_bytes = count_new_bytes(request, state, file, base_offset);
  return new_bytes == 0 ? Result<void>() : check_bytes(new_bytes);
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
  if (const auto status = check_quotas(request, state, file, base_offset); !status) {
    // The extents beyond the size of a truncated file count until they are erased.
    const bool has_freed_bytes = state.header.has_feature(protocol::Feature::kPromptQuotaRelease) &&
                                 state.trims.trim_related_file(file, mutation.point.index);
    return has_freed_bytes ? Error::kConflict : status.error();
  }
  const auto resized = state.trims.resize(file, size, mutation.point.index);
  if (!resized) return resized;

  file.is_orphan_in_use =
      file.is_orphan() && state.header.has_feature(protocol::Feature::kProjects);
  state.extents.write(file, request.extents(), base_offset, mutation.point.index);
  const proto::Credentials& caller = mutation.execution.get_caller();
  if (!is_root(caller)) clear_privilege_bits(caller, file);
  mark_modified(file, mutation.point.time);
  return {};
}

// Returns whether `request` adds nothing but a report, and its session is a writer of the file.
bool only_ends_registration(const proto::WriteRequest& request, const PartitionState& state) {
  const proto::WriterUpdate& update = request.writer();
  if (!request.extents().empty() || request.has_attribute_changes() ||
      request.has_buffer_report() || update.action() == proto::WriterUpdate::REGISTER ||
      update.exclusivity() == proto::WriterUpdate::ACQUIRE ||
      request.fence().action() == proto::WriterFence::ACQUIRE) {
    return false;
  }
  const auto file = state.objects.find(ObjectId{request.object()});
  const std::uint64_t session = request.has_writer() ? update.session() : request.fence().session();
  const WriterTable& writers = state.writers;
  return file && (writers.find_registration(*file, session) || writers.find_fence(*file, session) ||
                  writers.find_failure_mark(*file, session));
}

}  // namespace

MutationResult apply_write(const proto::WriteRequest& request, const LocalMutation& mutation) {
  PartitionState& state = mutation.state;
  // A writer must be able to report its lost writes, also if the file has left its key's projects
  // or has passed to root.
  const proto::Credentials& caller = mutation.execution.get_caller();
  std::uint32_t access_mask = kAccessWrite;
  if ((!caller.projects().empty() || caller.is_root_squashed()) &&
      only_ends_registration(request, state)) {
    mutation.execution.ignore_key_scope();
    if (request.via_descriptor() && state.header.has_feature(protocol::Feature::kWriterFences))
      access_mask = 0;
  }
  auto file =
      mutation.execution.read_file(ObjectId{request.object()}, get_via(request), access_mask);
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
  if (request.has_writer())
    apply_writer_update(mutation, *file, request.writer(), request.has_fence());
  apply_writer_fence(mutation, *file, request.fence());
  if (request.fence().action() == proto::WriterFence::RELEASE) end_charge_of_orphan(state, *file);
  if (has_extents || has_report || request.has_writer() || request.has_fence())
    state.writers.put_file(*file);

  MutationResult reply = request.has_attribute_changes()
                             ? apply_set_attributes(request.attribute_changes(), mutation)
                             : make_attributes_reply(*file);
  if (!reply) return reply;
  reply->set_follows_metadata_change(follows_metadata_change && !request.has_attribute_changes());
  add_writer_reply(state, *file, previous_content_version, *reply);
  return reply;
}

}  // namespace tetherfs::metadata
