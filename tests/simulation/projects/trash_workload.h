#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/projects/project_admin.h"
#include "simulation/testbed.h"

namespace tetherfs::simulation {

// Builds random trees of two users, removes them and restores them, all during faults. A crash of
// the client may interrupt each phase. The model knows only the calls that were acknowledged.
class TrashWorkload {
 public:
  // Creates a project below `parent`. Requires a cluster without faults. The references must
  // outlive the workload.
  TrashWorkload(Testbed& testbed, ProjectAdmin& admin, ObjectId parent);

  void start_tree();

  // Requires a cluster without faults or calls. For each removed tree, compares the listings and a
  // resumed restore with the model, and throws SeedFailure if they differ. Then removes all trees.
  void check_trees();

 private:
  struct Name {
    ObjectId directory{};
    Attributes object;
    std::string content;
  };
  using Names = std::map<std::string, Name>;                                    // By path.
  using Removals = std::set<std::tuple<std::string, ObjectId, std::uint32_t>>;  // With the owner.
  struct Tree {
    std::string path;
    Names names{};
    Removals removals{};
    bool is_removed = false;
  };

  Task<void> run_tree(Client& client, Tree& tree);
  Task<Result<void>> add_name(Client& client, Tree& tree, ObjectId directory, std::string path,
                              ObjectType type);
  Task<Result<void>> change_tree(Client& client, Tree& tree);

  void check_listing(const Tree& tree, std::uint32_t uid);
  void check_restore(const Tree& tree);
  void read_names(ObjectId directory, const std::string& path, Names& names);
  [[nodiscard]] Client& get_client() {
    return testbed_.clients.front().get_unrecorded_session().client;
  }

  Testbed& testbed_;
  Simulation& simulation_ = testbed_.simulation;
  ObjectId parent_;
  ObjectId root_{};
  std::deque<Tree> trees_;
};

}  // namespace tetherfs::simulation
