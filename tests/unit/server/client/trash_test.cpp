// The trash on whole simulated servers.
#include "protocol/trash.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/limits.h"
#include "protocol/usage.h"
#include "tetherfs/acl.h"
#include "unit/server/client/remote_client.h"
#include "unit/server/client/tree_check.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using protocol::Usage;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint32_t kOwner = 1000;
constexpr std::uint32_t kOtherUser = 1001;

// The tree /lab/run/deep spans all partitions, and /lab is a project.
class TrashTest : public testing::Test {
 protected:
  explicit TrashTest(const ServerOptions& options = {}) : cluster_(1, options) {}

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }
  void wait_for_collection() { run_for(3 * grace_period_); }
  static Context make_context(std::uint32_t uid) {
    return {.credentials = {.uid = uid, .gid = uid}};
  }

  proto::ChangeProjectsReply apply_change(const proto::ChangeProjectsRequest& change) {
    proto::Request request;
    *request.mutable_change_projects() = change;
    const auto response = cluster_.call_leader(kControlGroup, request);
    run_for(3s);
    return response.value().change_projects();
  }
  std::uint64_t create_project(ObjectId root, const std::string& name) {
    proto::ChangeProjectsRequest change;
    change.mutable_create_project()->set_root(to_underlying(root));
    change.mutable_create_project()->set_name(name);
    change.mutable_create_project()->set_trash_retention_seconds(24h / 1s);
    return apply_change(change).project();
  }
  std::string set_retention(std::chrono::seconds retention) {
    proto::ChangeProjectsRequest change;
    change.mutable_set_trash_policy()->set_project(project_);
    change.mutable_set_trash_policy()->set_retention_seconds(retention.count());
    return apply_change(change).refusal();
  }
  Usage get_usage() {
    run_for(2s);
    proto::Request request;
    request.mutable_get_usage();
    Usage usage;
    for (const auto response = cluster_.call_leader(kControlGroup, request);
         const auto& counter : response.value().usage().counters()) {
      if (counter.scope().project() == project_) usage += protocol::decode(counter.usage());
    }
    return usage;
  }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(client_->create_directory({}, parent, name, {.mode = 0777, .partition = partition}))
        .value()
        .id;
  }
  ObjectId create_file(ObjectId parent, const std::string& name, const std::string& content,
                       std::uint32_t uid = 0) {
    const ObjectId file =
        run(client_->create_file(make_context(uid), parent, name, {})).value().attributes.id;
    EXPECT_TRUE(run(client_->write({}, file, 0, content, Via::kHandle)));
    return file;
  }
  void remove_tree(ObjectId parent, const std::string& name) {
    const DirectoryEntry entry = run(client_->lookup_entry({}, parent, name)).value();
    if (entry.type != ObjectType::kDirectory) {
      ASSERT_TRUE(run(client_->unlink({}, parent, name)));
      return;
    }
    for (const std::string& child : list_names(entry.id)) remove_tree(entry.id, child);
    ASSERT_TRUE(run(client_->remove_directory({}, parent, name)));
  }
  std::vector<std::string> list_names(ObjectId directory) {
    std::vector<std::string> names;
    for (const auto page = run(client_->read_directory({}, directory, 0, kMaxPageEntries));
         const auto& entry : page.value().entries)
      names.push_back(entry.name);
    std::ranges::sort(names);
    return names;
  }
  Attributes lookup_path(const std::string& path) {
    return run(client_->lookup_path({}, path)).value();
  }
  std::string read_path(const std::string& path) {
    return run(client_->read({}, lookup_path(path).id, 0, kMaxAtomicWriteBytes, Via::kHandle))
        .value()
        .data;
  }
  std::vector<std::string> list_paths(TrashSelection selection, std::uint32_t uid = 0) {
    std::vector<std::string> paths;
    for (const auto listing = run(client_->list_trash(make_context(uid), std::move(selection)));
         const auto& entry : listing.value().entries)
      paths.push_back(entry.path);
    return paths;
  }
  Result<void> restore_paths(TrashSelection selection, RestoreOptions options = {},
                             std::uint32_t uid = 0) {
    return run(client_->restore_trash(make_context(uid), std::move(selection), std::move(options),
                                      &report_));
  }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  const std::chrono::milliseconds grace_period_{
      cluster_.get_map().parameters().orphan_grace_milliseconds()};
  ObjectId lab_ = create_directory(kRootId, "lab", 0);
  ObjectId run_ = create_directory(lab_, "run", 1);
  ObjectId deep_ = create_directory(run_, "deep", 2);
  std::uint64_t project_ = create_project(lab_, "lab");
  RestoreReport report_;
};

TEST_F(TrashTest, RemovedTreeReturnsWithAllAttributesAndNewIdsAfterARestartOfAllServers) {
  const std::string content(kMaxChunkBytes + 1, 'c');
  const ObjectId file = create_file(deep_, "file", content);
  ASSERT_TRUE(run(client_->create_link({}, file, run_, "link")));
  ASSERT_TRUE(run(client_->create_symlink({}, run_, "symlink", "deep/file")));
  ASSERT_TRUE(
      run(client_->create_special_file({}, run_, "device", {ObjectType::kBlockDevice, 0640, 7})));
  for (const ObjectId id : {file, deep_}) {
    ASSERT_TRUE(
        run(client_->set_xattr({}, id, "user.key", "value", XattrCondition::kNone, Via::kHandle)));
    ASSERT_TRUE(run(
        client_->set_attributes({}, id, {.mode = 06551, .uid = kOwner, .gid = 5}, Via::kHandle)));
  }
  ASSERT_TRUE(
      run(client_->set_attributes({}, file, {.size = content.size() + kMebibyte}, Via::kHandle)));
  std::map<std::string, Attributes> originals;
  for (const std::string path : {"", "/deep", "/deep/file", "/device", "/link", "/symlink"}) {
    originals["/lab/run" + path] = lookup_path("/lab/run" + path);
  }
  remove_tree(lab_, "run");
  wait_for_collection();
  for (const std::uint32_t server : {1, 2, 3}) cluster_.stop_server(server);
  for (const std::uint32_t server : {1, 2, 3}) cluster_.restart_server(server);
  check_tree(cluster_);
  EXPECT_EQ(get_usage(), (Usage{0, 1, content.size() + 9, 5}));

  ASSERT_TRUE(restore_paths({"/lab/run"}));
  EXPECT_EQ(report_.restored_count, originals.size());
  for (auto [path, expected] : originals) {
    for (const Via via : {Via::kHandle, Via::kDescriptor}) {
      EXPECT_TRUE(run(client_->get_attributes({}, expected.id, via)).has_error(Error::kStale));
    }
    const Attributes copy = lookup_path(path);
    std::tie(expected.id, expected.change_time, expected.content_version) =
        std::tie(copy.id, copy.change_time, copy.content_version);
    // The removal of its entries has changed that time.
    if (copy.type == ObjectType::kDirectory) expected.modification_time = copy.modification_time;
    EXPECT_EQ(copy, expected) << path;
  }
  EXPECT_EQ(read_path("/lab/run/link"), content + std::string(kMebibyte, '\0'));
  for (const char* path : {"/lab/run/deep", "/lab/run/link"}) {
    EXPECT_EQ(run(client_->get_xattr({}, lookup_path(path).id, "user.key", Via::kHandle)).value(),
              "value");
  }
  EXPECT_TRUE(run(client_->write({}, file, 0, "x", Via::kDescriptor)).has_error(Error::kStale));
  EXPECT_THAT(list_names(lab_), ElementsAre("run"));
}

TEST_F(TrashTest, TimeRangeSelectsAVersionOfAReplacedFileAndNothingIsOverwritten) {
  for (const char* content : {"first", "second", "third"}) {
    create_file(deep_, "output.tmp", content);
    ASSERT_TRUE(run(client_->rename(make_context(kOwner), deep_, "output.tmp", run_, "output",
                                    RenameMode::kReplace)));
  }
  const auto entries = run(client_->list_trash({}, {"/lab"})).value().entries;
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].remover_uid, kOwner);
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(report_.skipped_paths.at(0).path, "/lab/run/output");
  ASSERT_TRUE(restore_paths({"/lab/run"}, {"/lab/copy"}));
  ASSERT_TRUE(restore_paths({"/lab/run/output", {}, entries[0].removal_time}, {"/lab/oldest"}));
  EXPECT_THAT(std::vector({read_path("/lab/oldest"), read_path("/lab/copy/output"),
                           read_path("/lab/run/output")}),
              ElementsAre("first", "second", "third"));
  EXPECT_TRUE(restore_paths({"/lab", entries[1].removal_time + 1ns}).has_error(Error::kNotFound));
}

TEST_F(TrashTest, OneFileReturnsWithItsRemovedAncestorsAndOlderDirectoriesStayOut) {
  create_file(deep_, "old", "");
  remove_tree(run_, "deep");
  const ObjectId directory = create_directory(run_, "deep", 0);
  for (const char* name : {"first", "second"}) create_file(directory, name, name);
  remove_tree(lab_, "run");
  ASSERT_TRUE(restore_paths({"/lab/run/deep/first"}));
  EXPECT_THAT(list_names(lookup_path("/lab/run/deep").id), ElementsAre("first"));
  ASSERT_TRUE(restore_paths({"/"}));
  EXPECT_THAT(list_names(lookup_path("/lab/run/deep").id), ElementsAre("first", "second"));
}

TEST_F(TrashTest, RemovedLinkOfAnExistingFileIsLinkedAgain) {
  const ObjectId file = create_file(kRootId, "outside", "content");
  ASSERT_TRUE(run(client_->create_link({}, file, deep_, "link")));
  remove_tree(run_, "deep");
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(lookup_path("/lab/run/deep/link").id, file);
  EXPECT_EQ(run(client_->purge_trash({}, {"/lab"})).value(), 2);
  EXPECT_EQ(read_path("/outside"), "content");
  check_tree(cluster_);
}

TEST_F(TrashTest, UsersReachOnlyTheirOwnFilesBelowDirectoriesThatTheyMaySearch) {
  const ObjectId own = create_file(run_, "own", "own", kOwner);
  ASSERT_TRUE(run(client_->set_attributes({}, own, {.mode = 0664, .gid = 5}, Via::kHandle)));
  const ObjectId foreign = create_file(run_, "foreign", "foreign", kOtherUser);
  create_file(deep_, "hidden", "hidden", kOwner);
  ASSERT_TRUE(run(client_->set_attributes({}, deep_, {.mode = 0700}, Via::kHandle)));
  remove_tree(lab_, "run");
  wait_for_collection();
  EXPECT_THAT(list_paths({"/"}, kOwner), ElementsAre("/lab/run/own"));

  proto::Request request;
  request.mutable_query()->mutable_credentials()->set_uid(kOwner);
  request.mutable_query()->set_includes_trash(true);
  request.mutable_query()->mutable_read()->set_object(to_underlying(foreign));
  request.mutable_query()->mutable_read()->set_via_descriptor(true);
  EXPECT_TRUE(cluster_.call_leader(get_partition(foreign), request).has_error(Error::kStale));

  ASSERT_TRUE(run(client_->set_attributes({}, lab_, {.mode = 0700}, Via::kHandle)));
  EXPECT_TRUE(restore_paths({"/lab/run"}, {}, kOwner).has_error(Error::kNotFound));
  ASSERT_TRUE(run(client_->set_attributes({}, lab_, {.mode = 0777}, Via::kHandle)));
  ASSERT_TRUE(restore_paths({"/lab/run"}, {}, kOwner));
  EXPECT_THAT(list_names(lookup_path("/lab/run").id), ElementsAre("own"));
  EXPECT_THAT(report_.restricted_paths, ElementsAre("/lab/run", "/lab/run/own"));
  EXPECT_EQ(lookup_path("/lab/run/own").mode, 0600);
  EXPECT_EQ(run(client_->purge_trash(make_context(kOwner), {"/"})).value(), 1);
  EXPECT_THAT(list_paths({"/"}),
              ElementsAre("/lab/run", "/lab/run/deep", "/lab/run/deep/hidden", "/lab/run/foreign"));
}

TEST_F(TrashTest, OwnerRestoresUnderADefaultAclThatMakesNewFilesReadOnly) {
  const std::string content(kMebibyte, 'x');
  create_file(run_, "large", content, kOwner);
  ASSERT_TRUE(run(client_->set_xattr({}, create_file(run_, "small", "x", kOwner), "user.origin",
                                     "lab", XattrCondition::kNone, Via::kHandle)));
  const Attributes original = lookup_path("/lab/run/large");
  const Acl acl{{AclTag::kOwner, 0, 4},
                {AclTag::kOwningGroup, 0, 4},
                {AclTag::kGroup, 5, 4},
                {AclTag::kMask, 0, 4},
                {AclTag::kOther, 0, 0}};
  ASSERT_TRUE(run(client_->set_xattr({}, run_, std::string(kDefaultAclName), encode_acl(acl),
                                     XattrCondition::kNone, Via::kHandle)));
  for (const char* name : {"large", "small"}) remove_tree(run_, name);
  ASSERT_TRUE(restore_paths({"/lab/run"}, {}, kOwner));
  EXPECT_THAT(list_names(run_), ElementsAre("deep", "large", "small"));
  EXPECT_EQ(read_path("/lab/run/large"), content);
  const Attributes copy = lookup_path("/lab/run/large");
  EXPECT_EQ(std::pair(copy.mode, copy.has_access_acl), std::pair(original.mode, false));
}

TEST_F(TrashTest, RemovedLinkIsCopiedIfItsFileIsBeyondAQuota) {
  const ObjectId file = create_file(kRootId, "outside", "content");
  ASSERT_TRUE(run(client_->create_link({}, file, deep_, "link")));
  remove_tree(deep_, "link");
  proto::ChangeProjectsRequest change;
  change.mutable_set_quota()->mutable_quota()->mutable_scope()->set_project(project_);
  change.mutable_set_quota()->mutable_quota()->set_max_bytes(15);
  apply_change(change);
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(read_path("/lab/run/deep/link"), "content");
  EXPECT_EQ(get_usage().byte_count, 7);
}

class LateCompactionTrashTest : public TrashTest {
 protected:
  LateCompactionTrashTest() : TrashTest({.metadata = {.compaction_delay = kCompactionDelay}}) {}

  static constexpr auto kCompactionDelay = 5min;
};

TEST_F(LateCompactionTrashTest, InlineBytesOfATrashedFileMoveToAChunk) {
  const std::string block(kMaxInlineBytes, 'x');
  ASSERT_TRUE(
      run(client_->write({}, create_file(run_, "file", block), block.size(), block, Via::kHandle)));
  remove_tree(run_, "file");
  wait_for_collection();
  ASSERT_EQ(check_tree(cluster_).chunk_count, 0);
  run_for(2 * kCompactionDelay);
  EXPECT_EQ(check_tree(cluster_).chunk_count, 1);
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(read_path("/lab/run/file"), block + block);
}

TEST_F(TrashTest, FileOfADeadWriterIsRestoredOnlyOnRequest) {
  create_file(run_, "log", "stored");
  RemoteClient writer(cluster_);
  const std::unique_ptr<File> file = writer->open_file(lookup_path("/lab/run/log"), std::nullopt);
  ASSERT_TRUE(run(file->write({}, 6, "buffered")));
  writer.get_process().crash();
  remove_tree(run_, "log");
  wait_for_collection();
  check_tree(cluster_);
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(report_.skipped_paths.at(0).reason, Error::kFileAbandoned);
  EXPECT_THAT(list_names(run_), ElementsAre("deep"));
  ASSERT_TRUE(restore_paths({"/lab"}, {.includes_incomplete_files = true}));
  EXPECT_EQ(read_path("/lab/run/log"), "stored");
}

TEST_F(TrashTest, QuotaExemptsTheTrashAndARefusedRestorePublishesNothingUntilItIsResumed) {
  for (const char* name : {"a", "b", "c"}) create_file(deep_, name, "12345");
  remove_tree(lab_, "run");
  proto::ChangeProjectsRequest change;
  change.mutable_set_quota()->mutable_quota()->mutable_scope()->set_project(project_);
  change.mutable_set_quota()->mutable_quota()->set_max_bytes(15);
  apply_change(change);
  create_file(lab_, "new", "12345");
  run_for(3s);
  EXPECT_TRUE(restore_paths({"/lab/run"}).has_error(Error::kQuotaExceeded));
  EXPECT_TRUE(run(client_->lookup_path({}, "/lab/run")).has_error(Error::kNotFound));
  remove_tree(lab_, "new");
  run_for(3s);
  ASSERT_TRUE(restore_paths({"/lab/run"}));
  EXPECT_EQ(report_.copied_byte_count, 5);
  EXPECT_THAT(list_names(lab_), ElementsAre("run"));
  EXPECT_THAT(list_names(lookup_path("/lab/run/deep").id), ElementsAre("a", "b", "c"));
}

TEST_F(TrashTest, ExpiryFreesTheChunksAndIsReported) {
  create_file(deep_, "file", std::string(kMebibyte, 'x'));
  remove_tree(lab_, "run");
  wait_for_collection();
  EXPECT_EQ(check_tree(cluster_).chunk_count, 1);
  set_retention(0s);
  create_file(lab_, "later", "");
  remove_tree(lab_, "later");
  EXPECT_THAT(list_paths({"/lab/later"}), IsEmpty());
  wait_for_collection();
  const TrashListing listing = run(client_->list_trash({}, {"/lab"})).value();
  EXPECT_TRUE(listing.entries.empty() && listing.expired_time);
  const verify::FsckReport report = check_tree(cluster_);
  EXPECT_EQ(std::pair(report.object_count, report.chunk_count), std::pair(2UL, 0UL));
}

TEST_F(TrashTest, HoldSuspendsExpiryAlsoAcrossAFailover) {
  create_file(deep_, "file", "content");
  remove_tree(lab_, "run");
  proto::Request hold;
  hold.mutable_query()->mutable_list_trash()->set_holds_entries(true);
  const auto hold_period = protocol::get_trash_hold_period(cluster_.get_map());
  set_retention(5s);
  for (int round = 0; round < 40 + 20s / hold_period; ++round) {
    if (round == 20) cluster_.stop_server(3);
    for (const std::uint32_t partition : {0, 1, 2})
      ASSERT_TRUE(cluster_.call_leader(GroupId{partition}, hold));
    run_for(hold_period / 4);
  }
  EXPECT_EQ(list_paths({"/lab"}).size(), 3);
  run_for(2 * hold_period);
  EXPECT_THAT(list_paths({"/lab"}), IsEmpty());
}

TEST_F(TrashTest, ClockJumpOfALeaderExpiresNothing) {
  remove_tree(lab_, "run");
  wait_for_collection();
  cluster_.step_wall_clock(2, 1000h);
  wait_for_collection();
  EXPECT_THAT(list_paths({"/lab"}), ElementsAre("/lab/run", "/lab/run/deep"));
}

TEST_F(TrashTest, SealedTreeIsRestoredOnlyOnceItIsCompletelyInTheTrash) {
  create_file(deep_, "file", "content");
  ASSERT_TRUE(run(client_->seal_tree({}, run_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, lab_, "run")));
  const TrashSelection selection{
      "/lab", {}, run(client_->list_trash({}, {"/lab"})).value().entries.at(0).removal_time};
  int refusal_count = 0;
  for (; restore_paths(selection).has_error(Error::kNotEmpty); ++refusal_count)
    run_for(grace_period_ / 2);
  EXPECT_GT(refusal_count, 1);
  EXPECT_EQ(read_path("/lab/run/deep/file"), "content");
}

TEST_F(TrashTest, TrashOutlivesItsProjectAndTheParentOfItsRoot) {
  const ObjectId parent = create_directory(kRootId, "parent", 1);
  ASSERT_TRUE(run(client_->rename({}, kRootId, "lab", parent, "lab", RenameMode::kReplace)));
  create_file(deep_, "file", "content");
  remove_tree(kRootId, "parent");
  proto::ChangeProjectsRequest change;
  change.set_remove_project(project_);
  apply_change(change);
  wait_for_collection();
  const std::string path = fmt::format("/#{}/lab", to_underlying(parent));
  EXPECT_EQ(list_paths({"/"}).at(0), path);
  ASSERT_TRUE(restore_paths({path}, {"/lab"}));
  EXPECT_EQ(read_path("/lab/run/deep/file"), "content");
  ASSERT_TRUE(restore_paths({"/"}));
  EXPECT_EQ(read_path(path + "/run/deep/file"), "content");
  EXPECT_EQ(lookup_path(path + "/..").mode, 0700);
}

TEST_F(TrashTest, TrashOfAMovedDirectoryStaysInItsProject) {
  const ObjectId other = create_directory(kRootId, "other", 0);
  create_file(deep_, "file", "");
  remove_tree(deep_, "file");
  ASSERT_TRUE(run(client_->rename({}, run_, "deep", other, "moved", RenameMode::kReplace)));
  EXPECT_THAT(list_paths({"/other"}), IsEmpty());
  EXPECT_THAT(list_paths({.path = "/other", .searches_all_projects = true}),
              ElementsAre("/other/moved/file"));
}

TEST_F(TrashTest, KeyOfAnotherProjectReachesNoEntryOfAFileThatHasMovedThere) {
  const ObjectId other = create_directory(kRootId, "other", 2);
  const std::uint64_t other_project = create_project(other, "other");
  const ObjectId file = create_file(deep_, "secret", "");
  ASSERT_TRUE(run(client_->create_link({}, file, other, "link")));
  remove_tree(deep_, "secret");
  run_for(3s);
  ASSERT_EQ(run(client_->get_quotas({}, file)).value().project_id, other_project);
  proto::Request request;
  request.mutable_query()->mutable_credentials()->add_projects(other_project);
  request.mutable_query()->mutable_list_trash()->set_content(
      proto::ListTrashRequest::NON_DIRECTORIES);
  EXPECT_THAT(
      cluster_.call_leader(get_partition(file), request).value().query().list_trash().items(),
      IsEmpty());
}

TEST_F(TrashTest, InvalidInputIsRefused) {
  remove_tree(lab_, "run");
  for (const char* path : {"", "lab", "/lab/../lab", "/./lab"}) {
    EXPECT_TRUE(run(client_->purge_trash({}, {path})).has_error(Error::kInvalidArgument)) << path;
  }
  EXPECT_TRUE(restore_paths({"/lab/run"}, {"/absent/run"}).has_error(Error::kNotFound));
  EXPECT_EQ(report_.failed_path, "/absent/");
  EXPECT_THAT(set_retention(protocol::kMaxTrashRetention + 1s), testing::HasSubstr("3650 days"));
  EXPECT_EQ(list_paths({"//lab/"}).size(), 2);
}

}  // namespace
}  // namespace tetherfs::server
