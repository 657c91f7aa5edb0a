#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "simulation/configuration.h"
#include "simulation/tree_hints.h"
#include "tetherfs/acl.h"
#include "tetherfs/client.h"

namespace tetherfs::simulation {

// A client and the event loop that it belongs to.
struct Session {
  runtime::EventLoop& loop;
  Client& client;
};

// Random scenarios over a small tree, so that concurrent ones conflict. One workload serves every
// client of a seed. It checks no result: the recorded history does.
class Workload {
 public:
  // Draws the seed's mix of scenarios. The references must outlive the workload.
  Workload(Random& random, const Configuration& configuration);

  // Runs one scenario: a single operation, or a few that race or depend on each other.
  Task<void> run_scenario(Session session);

  // Writes more than a partition stores inline, and reads it back.
  Task<void> write_chunk(Session session);

  // The first keeps reading an entry and its object for longer than a lease. The second renames the
  // entry or changes the object.
  Task<void> poll_entry(Session session, EntryHint entry);
  Task<void> change_entry(Session session, EntryHint entry);

  Task<void> create_file(Session session, EntryKey key);

  // From now on every operation retries until it has a result.
  void disable_timeouts() { options_.short_timeout_probability = 0; }
  [[nodiscard]] const TreeHints& get_hints() const { return hints_; }

 private:
  using Scenario = Task<void> (Workload::*)(Session);

  // Single mutations
  Task<void> create_random_file(Session session);
  Task<void> create_random_directory(Session session);
  Task<void> create_random_symlink(Session session);
  Task<void> create_random_special_file(Session session);
  Task<void> link_random_object(Session session);
  Task<void> unlink_random_entry(Session session);
  Task<void> remove_random_directory(Session session);
  Task<void> rename_random_entry(Session session);
  Task<void> write_random_file(Session session);
  Task<void> truncate_random_file(Session session);
  Task<void> change_random_attributes(Session session);

  // Single reads
  Task<void> read_random_entry(Session session);
  Task<void> read_random_object(Session session);
  Task<void> read_random_range(Session session);
  Task<void> list_random_directory(Session session);
  Task<void> lookup_random_path(Session session);
  Task<void> use_random_handles(Session session);

  // Races and sequences
  Task<void> publish_file(Session session);
  Task<void> observe_rename(Session session);
  Task<void> resolve_path_during_moves(Session session);
  Task<void> move_directories_in_ring(Session session);
  Task<void> race_renames_of_one_name(Session session);
  Task<void> race_removal_with_insertion(Session session);
  Task<void> use_unlinked_file(Session session);
  Task<void> publish_unnamed_file(Session session);
  Task<void> list_during_renames(Session session);
  Task<void> write_fragments(Session session);
  Task<void> use_open_file(Session session);
  Task<void> use_random_xattr(Session session);
  Task<void> use_random_acl(Session session);
  Task<void> set_random_acl(Session session, ObjectId object, std::string_view name);
  Task<void> use_random_locks(Session session);

  Task<void> write_data(Session session, ObjectId file, std::optional<std::uint64_t> offset,
                        std::string data);
  Task<void> call_unbuffered_method(File& file);

  // Operations that update the hints.
  Task<void> remove_entry(Session session, EntryKey key, ObjectType type);
  Task<void> rename_entry(Session session, EntryKey source, EntryKey target, RenameMode mode);
  Task<void> move_entries(Session session, std::vector<EntryKey> keys);
  Task<void> resolve_path_repeatedly(Session session, ObjectId object);
  Task<void> lookup_entries(Session session, std::vector<EntryKey> keys);

  void update_hint(const EntryKey& key, const Result<Attributes>& result);
  [[nodiscard]] bool is_tree_full() const;
  [[nodiscard]] Context generate_context();
  [[nodiscard]] std::string generate_content();
  // Usually returns the same file as the last call.
  [[nodiscard]] ObjectId choose_contended_file();
  [[nodiscard]] std::uint64_t choose_offset();
  [[nodiscard]] LockRange choose_lock_range();
  [[nodiscard]] std::uint32_t choose_mode();
  [[nodiscard]] RenameMode choose_rename_mode();
  [[nodiscard]] Via choose_via();

  Random& random_;
  WorkloadOptions options_;
  const Duration orphan_grace_period_;
  TreeHints hints_;
  std::vector<Scenario> scenarios_;  // Each is repeated in proportion to its probability.
  std::uint64_t content_count_ = 0;
};

}  // namespace tetherfs::simulation
