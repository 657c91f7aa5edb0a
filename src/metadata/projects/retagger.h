#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "metadata/leader/leader_term.h"
#include "metadata/projects/retag_steps.h"

namespace tetherfs::metadata {

// The leader's background work that marks project roots and empties the retag queue. Each retag is
// a mutation of its own. All progress is logged, so the next leader continues it.
class Retagger {
 public:
  using MutationHandler =
      std::function<Task<Result<void>>(const proto::Request&, proto::Response&)>;

  // `term` must outlive the retagger.
  Retagger(LeaderTerm& term, MutationHandler handle_mutation)
      : term_(term), handle_mutation_(std::move(handle_mutation)) {}

  // Call at the start of the term and after each command.
  void watch_queue();

  // Makes `roots`, which are from `table_version`, the only project roots of the partition.
  void set_roots(ProjectRoots roots, std::uint64_t table_version);
  // Returns the last table_version whose roots are marked.
  [[nodiscard]] std::uint64_t get_root_version() const { return marked_version_; }

  // Returns each project that has had a queued or prepared retag since the last call. 0 also stands
  // for a project that is not known yet.
  [[nodiscard]] std::set<std::uint64_t> take_active_projects();

 private:
  using Progress = proto::AdvanceRetagsCommand::Item;

  Task<void> mark_roots();
  Task<void> process_queue();
  // Returns false if no item has advanced.
  Task<bool> process_items(std::vector<RetagQueue::Item> items);
  // Retags the object or one page of its children. Returns nothing if that must be repeated.
  Task<std::optional<Progress>> process_item(RetagQueue::Item item, std::uint32_t page_size);
  // Returns false unless each retag has a final result.
  Task<bool> run_retags(std::vector<proto::RetagRequest> retags);
  Task<Result<void>> run_retag(proto::RetagRequest retag);
  Task<void> load_rows(const proto::Request& request);

  LeaderTerm& term_;
  MutationHandler handle_mutation_;
  std::uint64_t client_id_ = 0;
  std::uint64_t last_sequence_ = 0;
  std::set<std::uint64_t> running_sequences_;

  std::optional<std::uint64_t> finished_push_count_;  // When the queue was last empty.
  bool is_processing_queue_ = false;
  std::set<std::uint64_t> running_projects_;
  std::set<std::uint64_t> recent_projects_;  // Includes running_projects_.

  ProjectRoots required_roots_;
  std::uint64_t required_version_ = 0;
  std::uint64_t marked_version_ = 0;
  bool is_marking_roots_ = false;
};

}  // namespace tetherfs::metadata
