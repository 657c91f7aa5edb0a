#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/trash/object_copier.h"

namespace tetherfs::client {

// The hidden entries in which restores build the copy for one name of an existing directory.
//
// A file is built under the staging name itself. For a directory, that name is a private
// *container*, in which each restore builds a tree under a name of its own. A restore *claims* the
// trees of the others by renaming them, after which those restores cannot publish them.
class StagingArea {
 public:
  // Moves or removes the `entry` of `directory`.
  using EntryHandler = std::function<Task<Result<void>>(ObjectId directory, DirectoryEntry entry)>;

  // The references must outlive this object.
  StagingArea(Session& session, const Context& context, ObjectCopier& copier, WorkerPool& workers)
      : session_(session), context_(context), copier_(copier), workers_(workers) {}

  [[nodiscard]] std::string get_staging_name(const std::string& target_name) const;
  [[nodiscard]] std::string make_tree_name() const;

  // Creates the container `staged` if it is absent. Gives Error::kNotPermitted if another user may
  // have access to it.
  Task<Result<ObjectId>> open_container(EntryOperand staged);
  Task<Result<std::vector<DirectoryEntry>>> claim_trees(ObjectId container);
  // Removes the caller's file or container `staged`, if it exists.
  Task<Result<void>> remove_staged(EntryOperand staged);
  // Passes each entry of a directory to `handle_entry`, or else removes it.
  Task<Result<void>> remove_tree(ObjectId directory, DirectoryEntry entry,
                                 EntryHandler handle_entry = {});

 private:
  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }
  [[nodiscard]] bool is_own_container(const Attributes& object) const;
  Task<Result<std::vector<DirectoryEntry>>> list_entries(ObjectId directory);
  Task<Result<void>> empty_directory(ObjectId directory, const EntryHandler& handle_entry);

  Session& session_;
  const Context& context_;
  ObjectCopier& copier_;
  WorkerPool& workers_;
};

// True if the error of an operation on a staged object means that another restore has taken it.
[[nodiscard]] inline bool is_absent(const Result<void>& status) {
  return status.has_error(Error::kNotFound) || status.has_error(Error::kStale);
}

}  // namespace tetherfs::client
