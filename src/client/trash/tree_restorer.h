#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "client/trash/restore_plan.h"
#include "client/trash/staging_area.h"
#include "runtime/fifo_mutex.h"

namespace tetherfs::client {

// Creates the tree of a RestorePlan.
//
// Each missing name of an existing directory is built in the StagingArea, and a rename without
// replacement then publishes it. An object with its final name is therefore complete. From the tree
// of an earlier attempt, a restore takes only the files that equal their source in its own plan.
class TreeRestorer {
 public:
  // The references must outlive the restorer.
  TreeRestorer(Session& session, ContentReader& content, const Context& context,
               const RestorePlan& plan, const RestoreOptions& options, RestoreReport& report);

  // Both paths must be normalized, and the plan must have a node for the first.
  Task<Result<void>> restore_tree(const std::string& source_path, const std::string& target_path);

 private:
  using Node = RestorePlan::Node;
  // A file with several names in the plan.
  struct LinkedFile {
    runtime::FifoMutex mutex;
    std::optional<ObjectId> copy{};
  };
  enum class Visibility : std::uint8_t { kPublished, kStaged };

  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }
  [[nodiscard]] std::string get_target_path(const Node& node) const;
  [[nodiscard]] std::string get_target_name(const Node& node) const;
  [[nodiscard]] EntryOperand get_staged_entry(const Node& node, ObjectId directory) const;
  // Returns why the file is not restored.
  [[nodiscard]] Result<void> check_selected(const TrashItem& file) const;
  // Returns null if the file has one name in the plan.
  [[nodiscard]] LinkedFile* find_linked_file(const Node& file);
  // Returns the first failure of the restore.
  Result<void> record_status(const Node& node, Result<void> status);

  // Each creates `node` in `directory`, which is published.
  Task<Result<void>> restore_node(const Node& node, ObjectId directory);
  Task<Result<void>> restore_directory(const Node& node, ObjectId directory);
  Task<Result<void>> restore_children(const Node& node, ObjectId copy);
  // Each creates `node` in a staged tree.
  Task<Result<void>> build_node(const Node& node, ObjectId directory);
  Task<Result<Attributes>> create_staged_directory(const Node& node, EntryOperand entry);
  // Completes the staged directory of `node`. Returns the mode that it has yet to get.
  Task<Result<std::optional<std::uint32_t>>> fill_directory(const Node& node, bool stays_writable);

  Task<Result<void>> restore_file(const Node& node, ObjectId directory, Visibility visibility);
  Task<Result<ObjectId>> copy_file(const Node& node, ObjectId directory, Visibility visibility);
  Task<Result<void>> link_file(const Node& node, ObjectId file, ObjectId directory);
  // Gives Error::kWouldBlock if another restore has taken `staged`, which was `object`.
  Task<Result<void>> explain_failure(Result<void> status, EntryOperand staged, ObjectId object);

  // Moves what it can from the claimed `tree` to the staged directory of `node`, and removes it.
  Task<Result<void>> salvage_tree(const Node& node, ObjectId directory, DirectoryEntry tree);
  Task<Result<void>> salvage_entry(const Node& parent, ObjectId directory, DirectoryEntry entry);
  // Returns false if the file cannot be reused.
  Task<Result<bool>> salvage_file(const Node& node, ObjectId directory, DirectoryEntry entry);

  Task<Result<TrashItem>> read_existing_directory(const std::string& path);
  // Returns the copy of the source of `file` that an earlier restore has published.
  Task<Result<std::optional<ObjectId>>> find_earlier_copy(const Node& file);
  Task<Result<Attributes>> lookup_target(const Node& node);

  Session& session_;
  const Context& context_;
  const RestorePlan& plan_;
  const RestoreOptions& options_;
  RestoreReport& report_;
  WorkerPool workers_;
  ObjectCopier copier_;
  StagingArea staging_{session_, context_, copier_, workers_};
  const Node* top_ = nullptr;
  bool is_in_place_ = false;
  std::string top_target_path_;
  ObjectId top_directory_{};
  std::map<ObjectId, LinkedFile> linked_files_;  // By source.
  // The unfinished directories and the salvaged files of this restore's staged trees.
  std::map<const Node*, Attributes> staged_objects_;
  std::set<ObjectId> salvaged_files_;
  Result<void> refusal_;  // The first of those errors that do not end the restore.
  Result<void> status_;
};

}  // namespace tetherfs::client
