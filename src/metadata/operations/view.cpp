#include "metadata/operations/view.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"
#include "metadata/operations/permissions.h"
#include "metadata/operations/steps.h"
#include "protocol/key_scope.h"

namespace tetherfs::metadata {
namespace {

// These steps lock only a part of a directory. A change of another part may precede their
// resolution in the log, and the directory's times depend on that order.
bool has_uncertain_change_time(const Step& step, const Object& object) {
  return object.is_directory() &&
         (step.get_if<Step::SetEntry>() != nullptr || step.get_if<Step::MoveLink>() != nullptr);
}

}  // namespace

Result<Object> View::find_with_pending_commits(const Lock& lock) {
  absl::InlinedVector<const PendingCommits::Commit*, 4> commits;
  const auto is_undecided = [&](const IntentTable::Intent& intent) {
    return intent.attempt != own_attempt_ &&
           commits.emplace_back(commits_.find(intent.attempt)) == nullptr;
  };
  if (state_.intents.has_holder(lock, is_undecided)) {
    blocking_lock_ = lock;
    return Error::kConflict;
  }
  auto object = state_.objects.find(lock.object);
  if (!object || commits.empty()) return object;

  hit_probe<"transaction.pending_commit_read">();
  std::ranges::sort(commits, {}, &PendingCommits::Commit::sequence);
  commits.erase(std::unique(commits.begin(), commits.end()), commits.end());
  for (const PendingCommits::Commit* commit : commits) {
    for (const Step& step : commit->steps) {
      if (step.object != lock.object) continue;
      if ((lock.scope == Lock::Scope::kObject && has_uncertain_change_time(step, *object)) ||
          !preview_step(state_, step, commit->time, *object)) {
        return require_resolution(lock);
      }
    }
  }
  return object;
}

Result<Object> View::find_trashed_object(ObjectId id) const {
  auto object = state_.objects.find_including_deleted(id);
  if (!object || !object->is_trashed || !is_visible_in_trash(caller_, *object))
    return Error::kStale;
  return object;
}

Error View::require_resolution(Lock lock) {
  hit_probe<"transaction.read_needed_resolution">();
  blocking_lock_ = std::move(lock);
  needs_resolution_ = true;
  return Error::kConflict;
}

void View::forget_conflict() {
  blocking_lock_.reset();
  needs_resolution_ = false;
}

Result<Object> View::read_object(const Lock& lock, Via via) {
  if (read_locks_ != nullptr) read_locks_->insert(lock);
  auto object = has_intents() ? find_with_pending_commits(lock) : state_.objects.find(lock.object);
  if (includes_trash_ && object.has_error(Error::kStale)) object = find_trashed_object(lock.object);
  if (!object) return object;
  if (checks_key_scope_ && !protocol::is_in_scope(caller_, object->project)) {
    return Error::kAccessDenied;
  }
  // The intent of a first link, which may be committed, does not conflict with the lock of an
  // entry.
  if (object->is_linkable_orphan() && lock.scope == Lock::Scope::kEntry &&
      state_.header.has_feature(protocol::Feature::kUnnamedFileTransfer)) {
    return read_object({lock.object, Lock::Scope::kLinks, {}}, via);
  }
  if (object->is_orphan() && via == Via::kHandle) return Error::kStale;
  latest_change_time_ = std::max(latest_change_time_, object->change_time);
  return object;
}

Result<Object> View::read_object(ObjectId id, Via via) {
  return read_object({id, Lock::Scope::kObject, {}}, via);
}

Result<Object> View::read_directory_for_entry(ObjectId id, const std::string& name) {
  auto directory = read_object(
      {id, Lock::Scope::kEntry, has_intents() || read_locks_ != nullptr ? name : std::string()},
      Via::kHandle);
  if (!directory) return directory;
  if (!directory->is_directory()) return Error::kNotDirectory;
  if (!has_access(caller_, *directory, kAccessExecute)) return Error::kAccessDenied;
  return directory;
}

std::optional<EntryTarget> View::find_entry(ObjectId directory, const std::string& name) const {
  const Step::SetEntry* change = nullptr;
  const auto is_change_of_entry = [&](const Step& step) {
    change = step.get_if<Step::SetEntry>();
    return change != nullptr && step.object == directory && change->name == name;
  };
  const auto changes_entry = [&](const IntentTable::Intent& intent) {
    const PendingCommits::Commit* commit = commits_.find(intent.attempt);
    return commit != nullptr && std::ranges::any_of(commit->steps, is_change_of_entry);
  };
  if (has_intents() &&
      state_.intents.has_holder({directory, Lock::Scope::kEntry, name}, changes_entry)) {
    return change->target;
  }
  return state_.entries.find(directory, name);
}

Result<void> View::visit_entry_changes(
    ObjectId directory, std::uint64_t after_cookie, std::uint64_t last_cookie,
    absl::FunctionRef<void(std::uint64_t cookie, const std::string& name)> visitor) {
  if (read_locks_ != nullptr) read_locks_->insert({directory, Lock::Scope::kEntry, {}});
  const auto is_undecided = [&](const Lock& lock, const IntentTable::Intent& intent) {
    if (lock.scope != Lock::Scope::kEntry) return false;
    const std::uint64_t cookie = state_.entries.compute_cookie(lock.name);
    if (cookie <= after_cookie || cookie > last_cookie) return false;
    const PendingCommits::Commit* commit = commits_.find(intent.attempt);
    if (commit == nullptr) {
      blocking_lock_ = lock;
      return true;
    }
    latest_change_time_ = std::max(latest_change_time_, commit->time);
    visitor(cookie, lock.name);
    return false;
  };
  if (has_intents() && state_.intents.has_lock_on(directory, is_undecided)) return Error::kConflict;
  return {};
}

Result<Object> View::read_file(ObjectId id, Via via, std::uint32_t access_mask) {
  auto file = read_object(id, via);
  if (!file) return file;
  if (file->is_directory()) return Error::kIsDirectory;
  if (file->type != ObjectType::kFile) return Error::kInvalidArgument;
  const bool is_checked = via == Via::kHandle || (caller_.is_root_squashed() && file->uid == 0);
  if (!is_checked || has_access(caller_, *file, access_mask)) return file;
  // A kernel reads a program through the descriptor of execve(2).
  if (via == Via::kDescriptor && access_mask == kAccessRead &&
      has_access(caller_, *file, kAccessExecute)) {
    return file;
  }
  return Error::kAccessDenied;
}

}  // namespace tetherfs::metadata
