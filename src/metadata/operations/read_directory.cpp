#include <algorithm>

#include "base/limits.h"
#include "metadata/operations/permissions.h"
#include "metadata/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

void add_attributes(const PartitionState& state, proto::ReadDirectoryReply& page) {
  for (proto::Entry& entry : *page.mutable_entries()) {
    const ObjectId id{entry.id()};
    if (!state.is_local(id) || state.intents.is_locked({id, Lock::Scope::kObject, {}}, {}))
      continue;
    if (const auto object = state.objects.find(id); object && !object->is_orphan()) {
      protocol::encode(*object, *entry.mutable_attributes());
    }
  }
}

}  // namespace

Result<void> read_directory(const proto::ReadDirectoryRequest& request, View& view,
                            proto::ReadDirectoryReply& reply) {
  const PartitionState& state = view.get_state();
  const ObjectId id{request.directory()};
  // No intent was pending when an earlier version was read, and later ones do not affect it.
  auto directory = request.has_version() ? state.objects.find(id) : Error::kStale;
  if (!directory || !state.entries.can_list(*directory, request.version())) {
    directory = view.read_object(id, Via::kHandle);
  }
  if (!directory) return directory.error();
  if (!directory->is_directory()) return Error::kNotDirectory;
  const std::uint32_t access_mask = kAccessRead | (request.with_attributes() ? kAccessExecute : 0);
  if (!has_access(view.get_caller(), *directory, access_mask)) return Error::kAccessDenied;

  const bool needs_one_page = request.needs_snapshot() && !state.entries.keeps_versions(*directory);
  const std::uint32_t max_entries =
      needs_one_page ? kMaxPageEntries : std::min(request.max_entries(), kMaxPageEntries);
  reply = state.entries.list(*directory,
                             request.has_version() ? request.version() : directory->entry_version,
                             request.after_cookie(), max_entries);
  if (request.with_attributes()) add_attributes(state, reply);
  return {};
}

}  // namespace tetherfs::metadata
