#include "metadata/operations/view.h"

#include <algorithm>
#include <utility>

#include "metadata/operations/permissions.h"

namespace tetherfs::metadata {

Result<Object> View::read_object(Lock lock, Via via) {
  if (state_.intents.is_locked(lock, own_attempt_) && !ignores_intents_) {
    blocking_lock_ = std::move(lock);
    return Error::kConflict;
  }
  auto object = state_.objects.find(lock.object);
  if (!object) return object;
  if (object->is_orphan() && via == Via::kHandle) return Error::kStale;
  latest_change_time_ = std::max(latest_change_time_, object->change_time);
  return object;
}

Result<Object> View::read_object(ObjectId id, Via via) {
  return read_object({id, Lock::Scope::kObject, {}}, via);
}

Result<Object> View::read_directory_for_entry(ObjectId id, const std::string& name) {
  auto directory = read_object({id, Lock::Scope::kEntry, name}, Via::kHandle);
  if (!directory) return directory;
  if (!directory->is_directory()) return Error::kNotDirectory;
  if (!has_access(caller_, *directory, kAccessExecute)) return Error::kAccessDenied;
  return directory;
}

Result<Object> View::read_file(ObjectId id, Via via, std::uint32_t access_mask) {
  auto file = read_object(id, via);
  if (!file) return file;
  if (file->is_directory()) return Error::kIsDirectory;
  if (file->type != ObjectType::kFile) return Error::kInvalidArgument;
  const bool is_checked = via == Via::kHandle || (caller_.is_root_squashed() && file->uid == 0);
  if (is_checked && !has_access(caller_, *file, access_mask)) return Error::kAccessDenied;
  return file;
}

}  // namespace tetherfs::metadata
