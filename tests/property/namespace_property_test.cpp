// Applies random sequences of calls to a local directory and to TetherFS. Each result and the final
// trees must be equal.

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/escape.h"
#include "base/hash_fields.h"
#include "cluster/mount/support/mount_fixture.h"
#include "property/call_generator.h"
#include "property/library_differences.h"
#include "verify/history_format.h"

namespace tetherfs::property_test {
namespace {

namespace fs = std::filesystem;
using cluster_test::TestCluster;
using cluster_test::TestMount;

// Leaves out what may differ between file systems: ids, times and the size of a directory.
struct ValueFormatter {
  std::string operator()(std::monostate /*value*/) const { return "ok"; }
  std::string operator()(const std::string& bytes) const {
    return fmt::format("{} bytes with hash {:x}", bytes.size(), hash_fields(bytes, 0));
  }
  std::string operator()(const Attributes& object) const {
    return fmt::format("{} (mode {:04o}, owner {}:{}, links {}, size {})",
                       verify::format_type(object.type), object.mode, object.uid, object.gid,
                       object.link_count, object.type == ObjectType::kDirectory ? 0 : object.size);
  }
  std::string operator()(const Listing& listing) const {
    std::string text = "entries:";
    for (const auto& [name, type] : listing) {
      text += fmt::format(" {} '{}'", verify::format_type(type), escape_name(name));
    }
    return text;
  }
  std::string operator()(XattrNames names) const {
    std::ranges::sort(names);
    return escape_name(fmt::format("names: {}", fmt::join(names, ", ")));
  }
};

std::string format_outcome(const Outcome& outcome) {
  return outcome ? std::visit(ValueFormatter(), *outcome) : strerrorname_np(outcome.error());
}

void collect_tree(FileSystem& file_system, const std::string& directory, Listing& tree) {
  const Outcome listing = file_system.execute({.kind = CallKind::kList, .path = directory});
  for (const auto& [name, type] : std::get<Listing>(listing.value())) {
    const std::string path = directory == "." ? name : fmt::format("{}/{}", directory, name);
    tree.emplace(path, type);
    if (type == ObjectType::kDirectory) collect_tree(file_system, path, tree);
  }
}

enum class Interface : std::uint8_t { kMount, kLibrary };

// Runs one sequence on both file systems.
class Comparison {
 public:
  Comparison(FileSystem& local, FileSystem& tested, Interface interface)
      : local_(local), tested_(tested), interface_(interface) {}

  [[nodiscard]] const Listing& get_tree() const { return tree_; }

  void apply_call(const Call& call) {
    if (interface_ == Interface::kLibrary && !has_library_equivalent(call, tree_)) return;
    const auto [expected, actual] = compare_call(call);
    history_ += fmt::format("  {} -> {}\n", format_call(call), format_outcome(expected));
    ++outcome_counts[expected ? "ok" : format_outcome(expected)];
    tree_.clear();
    collect_tree(local_, ".", tree_);
  }

  void compare_trees() {
    compare_call({.kind = CallKind::kList, .path = "."});
    std::map<ObjectId, ObjectId> tested_ids;  // By local id.
    std::map<ObjectId, ObjectId> local_ids;
    for (const auto& [path, type] : tree_) {
      const auto [expected, actual] = compare_call({.kind = CallKind::kStat, .path = path});
      const ObjectId local_id = std::get<Attributes>(*expected).id;
      const ObjectId tested_id = std::get<Attributes>(*actual).id;
      if (tested_ids.emplace(local_id, tested_id).first->second != tested_id ||
          local_ids.emplace(tested_id, local_id).first->second != local_id) {
        RC_FAIL(fmt::format("After\n{}'{}' has other hard links", history_, escape_name(path)));
      }
      compare_content(path, type);
    }
  }

  // Of all comparisons, to show what the sequences reach.
  static inline std::map<std::string, int> outcome_counts;

 private:
  // Linux returns 0 for two names of one file without checking permissions. A mount checks them.
  bool is_unprivileged_rename_between_links(const Call& call) {
    if (call.kind != CallKind::kRename || call.user.uid == 0) return false;
    const Outcome source = local_.execute({.kind = CallKind::kStat, .path = call.path});
    const Outcome target = local_.execute({.kind = CallKind::kStat, .path = call.target});
    return source && target && call.path != call.target &&
           std::get<Attributes>(*source).id == std::get<Attributes>(*target).id;
  }

  bool is_permitted_error(const Call& call, const Outcome& expected, int error) {
    if (interface_ == Interface::kLibrary) {
      return !expected && is_alternative_error(call, tree_, error);
    }
    return expected && (error == EACCES || error == EPERM) &&
           is_unprivileged_rename_between_links(call);
  }

  std::pair<Outcome, Outcome> compare_call(const Call& call) {
    Outcome expected = local_.execute(call);
    Outcome actual = tested_.execute(call);
    const bool is_permitted = !actual && is_permitted_error(call, expected, actual.error());
    if (!is_permitted && format_outcome(expected) != format_outcome(actual)) {
      RC_FAIL(fmt::format("After\n{}the results of {} differ:\n  local: {}\n  TetherFS: {}",
                          history_, format_call(call), format_outcome(expected),
                          format_outcome(actual)));
    }
    return {std::move(expected), std::move(actual)};
  }

  void compare_content(const std::string& path, ObjectType type) {
    compare_call({.kind = type == ObjectType::kDirectory ? CallKind::kList
                          : type == ObjectType::kFile    ? CallKind::kRead
                                                         : CallKind::kReadlink,
                  .path = path});
    const Outcome names = compare_call({.kind = CallKind::kListXattrs, .path = path}).first;
    for (const std::string& name : std::get<XattrNames>(*names)) {
      compare_call({.kind = CallKind::kGetXattr, .path = path, .target = name});
    }
  }

  FileSystem& local_;
  FileSystem& tested_;
  Interface interface_;
  Listing tree_;  // The local one.
  std::string history_;
};

class NamespacePropertyTest : public testing::Test {
 protected:
  using FileSystemFactory = std::function<std::unique_ptr<FileSystem>(const std::string& name)>;

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "changing credentials requires root";
    cluster.emplace(1, cluster_test::Arguments{"--orphan-grace-seconds", "5"});
  }

  void check_equivalence(const FileSystemFactory& make_tested, Interface interface) {
    rc::detail::checkGTest([&] {
      const std::vector<CallTemplate> templates = *generate_calls().as("calls");
      const std::string name = fmt::format("sequence-{}", sequence_count_++);
      const fs::path scratch = cluster->get_scratch_directory();
      const auto local = make_posix_file_system(scratch, name);
      const auto tested = make_tested(name);
      Comparison comparison(*local, *tested, interface);
      for (const CallTemplate& call_template : templates) {
        comparison.apply_call(instantiate_call(call_template, comparison.get_tree()));
      }
      comparison.compare_trees();
      remove_tree(*local, comparison.get_tree());
      remove_tree(*tested, comparison.get_tree());
    });
    for (const auto& [outcome, count] : std::exchange(Comparison::outcome_counts, {})) {
      fmt::print("{}: {}\n", outcome, count);
    }
  }

  std::optional<TestCluster> cluster;

 private:
  static void remove_tree(FileSystem& file_system, const Listing& tree) {
    for (auto object = tree.rbegin(); object != tree.rend(); ++object) {
      const bool is_directory = object->second == ObjectType::kDirectory;
      RC_ASSERT(file_system
                    .execute({.kind = is_directory ? CallKind::kRmdir : CallKind::kUnlink,
                              .path = object->first})
                    .has_value());
    }
  }

  int sequence_count_ = 0;
};

TEST_F(NamespacePropertyTest, MountEqualsLocalFileSystem) {
  if (const auto error = cluster_test::find_fuse_error()) GTEST_SKIP() << *error;
  const TestMount mount(*cluster, "mount");
  check_equivalence(std::bind_front(make_posix_file_system, mount.get_path()), Interface::kMount);
}

TEST_F(NamespacePropertyTest, LibraryEqualsLocalFileSystem) {
  ClientThread client(cluster->get_client_config());
  check_equivalence(std::bind_front(make_library_file_system, std::ref(client)),
                    Interface::kLibrary);
}

}  // namespace
}  // namespace tetherfs::property_test
