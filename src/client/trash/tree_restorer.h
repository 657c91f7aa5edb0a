#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/trash/object_copier.h"
#include "client/trash/restore_plan.h"
#include "runtime/fifo_mutex.h"

namespace tetherfs::client {

// Creates the tree of a RestorePlan.
//
// Each object is built under a staging name in its directory, and a rename without replacement then
// publishes it. An object with its final name is therefore complete. A later restore of the same
// entries continues in each staged directory, and copies each staged file again.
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

  [[nodiscard]] Call start_call() const { return session_.start_call(context_); }
  [[nodiscard]] std::string get_target_path(const Node& node) const;
  [[nodiscard]] std::string get_target_name(const Node& node) const;
  [[nodiscard]] std::string get_staging_name(const Node& node) const;

  // Each creates `node` in `directory`.
  Task<Result<void>> restore_node(const Node& node, ObjectId directory);
  Task<Result<void>> restore_directory(const Node& node, ObjectId directory);
  Task<Result<void>> restore_file(const Node& node, ObjectId directory);
  Task<Result<ObjectId>> copy_file(const Node& node, ObjectId directory);
  Task<Result<void>> link_file(const Node& node, ObjectId file, ObjectId directory);

  Task<Result<void>> restore_children(const Node& node, ObjectId copy);
  Task<Result<TrashItem>> read_existing_directory(const std::string& path);
  Task<Result<void>> remove_partial_copy(const Node& file, ObjectId directory);
  Task<Result<void>> publish_copy(const Node& node, const TrashItem& source, ObjectId directory,
                                  const Attributes& copy);
  // Returns the copy of the source of `file` that an earlier restore has made.
  Task<Result<std::optional<ObjectId>>> find_earlier_copy(const Node& file);
  Task<Result<Attributes>> lookup_target(const Node& node);

  Session& session_;
  const Context& context_;
  const RestorePlan& plan_;
  const RestoreOptions& options_;
  RestoreReport& report_;
  WorkerPool workers_;
  ObjectCopier copier_;
  const Node* top_ = nullptr;
  std::string top_target_path_;
  ObjectId top_directory_{};
  std::map<ObjectId, LinkedFile> linked_files_;  // By source.
  Result<void> status_;
};

}  // namespace tetherfs::client
