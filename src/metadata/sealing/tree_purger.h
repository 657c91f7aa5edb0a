#pragma once

#include <cstdint>
#include <functional>
#include <set>

#include "metadata/leader/leader_term.h"

namespace tetherfs::metadata {

// Empties the sealed directories that were removed with their entries. Each entry goes in a
// mutation of its own, so the tree is consistent after any prefix of them.
//
// It has no durable state: such a directory stays in the OrphanQueue until it is empty, where the
// next leader finds it. So does the leader of a subdirectory in another partition.
class TreePurger {
 public:
  using MutationHandler =
      std::function<Task<Result<void>>(const proto::Request&, proto::Response&)>;

  TreePurger(LeaderTerm& term, MutationHandler handle_mutation)
      : term_(term), handle_mutation_(std::move(handle_mutation)) {}

  // Returns false if `orphan` has no entries, and so may be freed.
  [[nodiscard]] bool start_purge(ObjectId orphan);

 private:
  Task<void> purge_directories();
  // Returns false after the last page, or a failure.
  Task<bool> purge_page(ObjectId id);
  Task<Result<void>> purge_entry(ObjectId directory, const proto::Entry& entry,
                                 std::uint64_t watermark);

  LeaderTerm& term_;
  const MutationHandler handle_mutation_;
  std::set<ObjectId> queued_directories_;
  std::uint64_t client_id_ = 0;  // Not 0 while purge_directories runs.
  std::uint64_t last_sequence_ = 0;
};

}  // namespace tetherfs::metadata
