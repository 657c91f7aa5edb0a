// The tools for whole trees, on whole simulated servers.
#include <gmock/gmock.h>

#include "client/tree/tree_search.h"
#include "client/tree/tree_usage.h"
#include "runtime/task_scope.h"
#include "unit/server/client/remote_client.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using client::EntryFilter;
using client::TreeEntry;
using client::TreeUsage;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Timestamp kOldTime(1000s);
constexpr EntryFilter kOldEntries{.older_than = Timestamp(2000s)};

// The tree /top/inner/deep spans all partitions.
class TreeWalkTest : public testing::Test {
 protected:
  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(client_->create_directory({}, parent, name, {.partition = partition})).value().id;
  }
  ObjectId create_file(ObjectId parent, const std::string& name, std::size_t size = 0) {
    const CreateOptions options{.content = std::string(size, 'x')};
    return run(client_->create_file({}, parent, name, options)).value().attributes.id;
  }
  ObjectId create_old_file(ObjectId parent, const std::string& name) {
    return set_old_time(create_file(parent, name));
  }
  ObjectId set_old_time(ObjectId id) {
    return change_attributes(id, {.modification_time = TimeChange{kOldTime}});
  }
  ObjectId change_attributes(ObjectId id, const AttributeChanges& changes) {
    return run(client_->set_attributes({}, id, changes, Via::kHandle)).value().id;
  }
  void move_entry(ObjectId source, const std::string& name, ObjectId target) {
    ASSERT_TRUE(run(client_->rename({}, source, name, target, name, RenameMode::kReplace)));
  }

  client::TreeWalker make_walker(std::uint32_t uid = 0) {
    return {tool_.get_process().get_loop(), *tool_.operator->(),
            Context{.credentials = {.uid = uid, .gid = uid}},
            [this](const std::string& path, std::string_view cause) {
              failures_.push_back(path + ": " + std::string(cause));
            }};
  }
  TreeEntry lookup_top(const std::string& path) { return run(walker_.lookup_top(path)).value(); }
  std::vector<std::string> find_paths(const std::string& path, const EntryFilter& filter = {}) {
    std::vector<std::string> paths;
    EXPECT_TRUE(run(find_entries(walker_, lookup_top(path), filter,
                                 [&](const TreeEntry& entry) { paths.push_back(entry.path); })));
    return paths;
  }
  Task<void> remove_old_entries(TreeEntry top, std::optional<Result<void>>& status) {
    status = co_await remove_matching_entries(walker_, std::move(top), kOldEntries,
                                              [](const TreeEntry&) {});
  }
  // Pauses the tool during `change`, once it has listed `listed_count` entries and removed none.
  void remove_old_entries_around(std::uint64_t listed_count, const std::function<void()>& change) {
    std::optional<Result<void>> status;
    runtime::TaskScope scope;
    scope.spawn(remove_old_entries(lookup_top("/top"), status));
    while (walker_.get_counters().listed_count < listed_count)
      cluster_.get_simulation().run_for(10us);
    tool_.get_process().pause();
    change();
    tool_.get_process().resume();
    while (!status) cluster_.get_simulation().run_for(10ms);
    EXPECT_TRUE(*status);
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  RemoteClient tool_{cluster_};
  std::vector<std::string> failures_;
  client::TreeWalker walker_ = make_walker();
  ObjectId top_ = create_directory(kRootId, "top", 0);
  ObjectId inner_ = create_directory(top_, "inner", 1);
  ObjectId deep_ = create_directory(inner_, "deep", 2);
};

TEST_F(TreeWalkTest, RemovalReachesBelowTheLongestPathThatServersResolve) {
  ObjectId directory = deep_;
  for (std::uint32_t depth = 0; depth < 265; ++depth)
    directory = create_directory(directory, std::string(250, 'x'), depth / 100);
  EXPECT_TRUE(run(remove_tree(walker_, lookup_top("/top"))));
  EXPECT_EQ(failures_.size(), 0);
  EXPECT_TRUE(run(client_->lookup({}, kRootId, "top")).has_error(Error::kNotFound));
}

TEST_F(TreeWalkTest, UsageCountsAFileOnceInEachTreeThatHasItsNames) {
  const ObjectId file = create_file(deep_, "file", 100);
  const ObjectId other = create_directory(top_, "other", 2);
  for (const ObjectId directory : {inner_, deep_, other, kRootId})
    ASSERT_TRUE(run(client_->create_link({}, file, directory, "link")));
  create_file(other, "small", 7);
  ASSERT_TRUE(run(client_->create_symlink({}, other, "symlink", "small")));
  EXPECT_THAT(run(measure_tree(walker_, lookup_top("top//"), 1)).value(),
              ElementsAre(TreeUsage{"/top", 107, 9}, TreeUsage{"/top/inner", 100, 4},
                          TreeUsage{"/top/other", 107, 3}));
  EXPECT_THAT(run(measure_tree(walker_, lookup_top("/"), 0)).value(),
              ElementsAre(TreeUsage{"/", 107, 11}));
  EXPECT_THAT(run(measure_tree(walker_, lookup_top("/link"), 0)).value(),
              ElementsAre(TreeUsage{"/link", 100, 0}));
  EXPECT_TRUE(run(walker_.lookup_top("/link/")).has_error(Error::kNotDirectory));
}

TEST_F(TreeWalkTest, WalkCoversEveryPageAndSurvivesAFailover) {
  for (int index = 0; index < 1024; ++index) create_file(deep_, std::to_string(index));
  EXPECT_EQ(find_paths("/top", {.type = ObjectType::kFile}).size(), 1024);
  const TreeEntry top = lookup_top("/top");
  cluster_.stop_server(3);
  EXPECT_TRUE(run(remove_tree(walker_, top)));
  EXPECT_EQ(walker_.get_counters().removed_count, 1027);
  EXPECT_THAT(find_paths("/"), IsEmpty());
  EXPECT_THAT(failures_, IsEmpty());
}

TEST_F(TreeWalkTest, DeletionByAgeRemovesAllNamesAndEmptiedDirectories) {
  const ObjectId file = create_old_file(deep_, "file");
  for (const char* name : {"a", "b", "c"})
    ASSERT_TRUE(run(client_->create_link({}, file, inner_, name)));
  create_file(inner_, "new");
  create_directory(top_, "new-directory", 0);
  for (const ObjectId directory : {top_, inner_, deep_}) set_old_time(directory);
  EXPECT_THAT(find_paths("/top", {.newer_than = kOldTime}),
              UnorderedElementsAre("/top/inner/new", "/top/new-directory"));
  remove_old_entries_around(0, [] {});
  EXPECT_THAT(find_paths("/top"),
              UnorderedElementsAre("/top/inner", "/top/inner/new", "/top/new-directory"));
  EXPECT_THAT(failures_, IsEmpty());
}

TEST_F(TreeWalkTest, DeletionByAgeRemovesEveryNameOfAFileWithManyHardLinks) {
  const ObjectId file = create_old_file(deep_, "file");
  for (int index = 0; index < 100; ++index) {
    const ObjectId directory = index % 2 == 0 ? deep_ : inner_;
    ASSERT_TRUE(run(client_->create_link({}, file, directory, std::to_string(index))));
  }
  remove_old_entries_around(0, [] {});
  EXPECT_THAT(find_paths("/top", {.type = ObjectType::kFile}), IsEmpty());
  EXPECT_THAT(failures_, IsEmpty());
}

TEST_F(TreeWalkTest, EntryThatChangesAfterItWasListedStays) {
  const ObjectId local_file = create_old_file(deep_, "written");
  const ObjectId remote_file = create_old_file(top_, "written-elsewhere");
  move_entry(top_, "written-elsewhere", deep_);
  const ObjectId unmodified_file = create_old_file(deep_, "unmodified");
  const ObjectId directory = set_old_time(create_directory(deep_, "touched", 0));
  create_old_file(deep_, "replaced");
  create_file(kRootId, "replaced");
  remove_old_entries_around(7, [&] {
    for (const ObjectId file : {local_file, remote_file})
      ASSERT_TRUE(run(client_->write({}, file, 0, "data", Via::kHandle)));
    change_attributes(unmodified_file, {.mode = 0600});
    change_attributes(directory, {.modification_time = TimeChange{}});
    move_entry(kRootId, "replaced", deep_);
  });
  EXPECT_THAT(find_paths("/top/inner/deep"),
              UnorderedElementsAre("/top/inner/deep/written", "/top/inner/deep/written-elsewhere",
                                   "/top/inner/deep/touched", "/top/inner/deep/replaced"));
  EXPECT_THAT(failures_, IsEmpty());
}

TEST_F(TreeWalkTest, FileWithBufferedWritesStays) {
  const ObjectId id = create_old_file(deep_, "file");
  const auto file =
      client_->open_file(run(client_->get_attributes({}, id, Via::kHandle)).value(), {});
  ASSERT_TRUE(run(file->write({}, 0, "data")));
  ASSERT_TRUE(run(
      tool_->set_attributes({}, id, {.modification_time = TimeChange{kOldTime}}, Via::kHandle)));
  const TreeEntry entry = lookup_top("/top/inner/deep/file");
  ASSERT_TRUE(entry.attributes.has_writers);
  EXPECT_TRUE(run(walker_.remove_entry(entry, /*requires_same_change_time=*/true))
                  .has_error(Error::kWouldBlock));
  remove_old_entries_around(0, [] {});
  EXPECT_THAT(failures_, ElementsAre(HasSubstr("/file: a client may have unstored writes")));
}

TEST_F(TreeWalkTest, DirectoryThatLeavesTheTreeKeepsItsEntries) {
  create_old_file(deep_, "file");
  remove_old_entries_around(1, [&] { move_entry(top_, "inner", kRootId); });
  EXPECT_THAT(find_paths("/inner"), UnorderedElementsAre("/inner/deep", "/inner/deep/file"));
  EXPECT_THAT(failures_, ElementsAre(HasSubstr("/top/inner: it was moved")));
}

TEST_F(TreeWalkTest, RemovalContinuesPastWhatTheCallerMayNotRemove) {
  for (const ObjectId directory : {top_, inner_}) change_attributes(directory, {.uid = 7});
  create_file(deep_, "protected");
  create_file(inner_, "removable");
  create_file(change_attributes(create_directory(top_, "private", 1), {.mode = 0700}), "hidden");
  const ObjectId sealed = create_directory(top_, "sealed", 1);
  create_file(sealed, "immutable");
  ASSERT_TRUE(run(client_->seal_tree({}, sealed, nullptr)));
  change_attributes(kRootId, {.mode = 0777});
  client::TreeWalker walker = make_walker(7);
  EXPECT_TRUE(run(remove_tree(walker, lookup_top("/top"))));
  EXPECT_EQ(walker.get_counters().removed_count, 1);
  EXPECT_THAT(failures_, UnorderedElementsAre("/top/inner/deep/protected: permission denied",
                                              "/top/private: permission denied",
                                              HasSubstr("/top/sealed: sealed")));
}

}  // namespace
}  // namespace tetherfs::server
