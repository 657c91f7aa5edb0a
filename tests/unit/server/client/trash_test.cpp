// The trash on whole simulated servers.
#include "protocol/trash.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "metadata/projects/link_history.h"
#include "protocol/usage.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"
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
  void set_quota(std::uint64_t max_bytes) {
    proto::ChangeProjectsRequest change;
    change.mutable_set_quota()->mutable_quota()->mutable_scope()->set_project(project_);
    change.mutable_set_quota()->mutable_quota()->set_max_bytes(max_bytes);
    apply_change(change);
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
  Task<Result<void>> restore_after(Client& client, runtime::Duration delay, std::string target) {
    co_await runtime::sleep_for(cluster_.get_client_loop(), delay);
    const TrashSelection selection{"/lab/run"};
    const RestoreOptions options{target};
    co_return co_await client.restore_trash({}, selection, options, nullptr);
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
  set_quota(15);
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(read_path("/lab/run/deep/link"), "content");
  EXPECT_EQ(get_usage().byte_count, 7);
}

TEST_F(TrashTest, UnnamedFileFromBeforeItsProjectIsLinkedWithinTheQuota) {
  const ObjectId root = create_directory(kRootId, "new", 0);
  std::vector<ObjectId> files;
  for (int count = 0; count < 2; ++count) {
    const CreateOptions options{.content = "12345", .naming = FileNaming::kUnnamed};
    files.push_back(run(client_->create_file({}, root, "", options)).value().attributes.id);
  }
  project_ = create_project(root, "new");
  set_quota(8);
  EXPECT_TRUE(run(client_->create_link({}, files[0], root, "first")));
  EXPECT_TRUE(
      run(client_->create_link({}, files[1], root, "second")).has_error(Error::kQuotaExceeded));
  EXPECT_EQ(get_usage().byte_count, 5);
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
  set_quota(15);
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

TEST_F(TrashTest, RestoreOfAnotherRangeTakesNothingWrongFromAFailedAttempt) {
  create_file(run_, "result", "good");
  create_file(run_, "result.tmp", "evil");
  ASSERT_TRUE(run(client_->rename({}, run_, "result.tmp", run_, "result", RenameMode::kReplace)));
  const Timestamp time = run(client_->list_trash({}, {"/lab"})).value().entries.at(0).removal_time;
  create_file(run_, "scratch", std::string(kMebibyte, 'x'));
  remove_tree(lab_, "run");
  set_quota(1000);
  ASSERT_TRUE(restore_paths({"/lab/run"}).has_error(Error::kQuotaExceeded));
  ASSERT_TRUE(restore_paths({"/lab/run", {}, time}));
  EXPECT_THAT(list_names(lab_), ElementsAre("run"));
  EXPECT_THAT(list_names(lookup_path("/lab/run").id), ElementsAre("result"));
  EXPECT_EQ(read_path("/lab/run/result"), "good");
}

TEST_F(TrashTest, ResumedRestoreKeepsNoExtendedAttributeOfAnotherVersion) {
  for (const char* version : {"old", "new"}) {
    for (const char* name : {"a", "b"}) {
      const ObjectId file = create_file(deep_, name, "12345");
      ASSERT_TRUE(run(client_->set_xattr({}, file, "user.version", version, XattrCondition::kNone,
                                         Via::kHandle)));
      const TimeChange time{Timestamp(1h)};
      ASSERT_TRUE(run(client_->set_attributes(
          {}, file, {.access_time = time, .modification_time = time}, Via::kHandle)));
    }
    for (const char* name : {"a", "b"}) remove_tree(deep_, name);
  }
  remove_tree(lab_, "run");
  // The entries are the two directories, and two versions of each file.
  const Timestamp time = run(client_->list_trash({}, {"/lab"})).value().entries.at(4).removal_time;
  set_quota(5);
  ASSERT_TRUE(restore_paths({"/lab/run", {}, time}).has_error(Error::kQuotaExceeded));
  set_quota(100);
  ASSERT_TRUE(restore_paths({"/lab/run"}));
  for (const char* path : {"/lab/run/deep/a", "/lab/run/deep/b"}) {
    EXPECT_EQ(
        run(client_->get_xattr({}, lookup_path(path).id, "user.version", Via::kHandle)).value(),
        "new");
  }
}

TEST_F(TrashTest, SealedFileIsNewerThanTheDraftThatItReplaced) {
  create_file(deep_, "result", "draft");
  remove_tree(deep_, "result");
  create_file(deep_, "result", "final");
  ASSERT_TRUE(run(client_->seal_tree({}, deep_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, run_, "deep")));
  wait_for_collection();
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(read_path("/lab/run/deep/result"), "final");
}

TEST_F(TrashTest, FailedAttemptIsRemovedOnceItsNameExists) {
  for (const char* name : {"a", "b", "c"}) create_file(deep_, name, "12345");
  remove_tree(lab_, "run");
  set_quota(10);
  ASSERT_TRUE(restore_paths({"/lab/run"}).has_error(Error::kQuotaExceeded));
  create_directory(lab_, "run", 1);
  set_quota(15);
  std::ignore = restore_paths({"/lab/run"});
  run_for(3s);  // The other partitions learn of the freed bytes.
  ASSERT_TRUE(restore_paths({"/lab/run"}));
  EXPECT_THAT(list_names(lab_), ElementsAre("run"));
  EXPECT_THAT(list_names(lookup_path("/lab/run/deep").id), ElementsAre("a", "b", "c"));
}

TEST_F(TrashTest, ConcurrentRestoresPublishOneExactTree) {
  for (int index = 0; index < 20; ++index)
    create_file(deep_, std::to_string(index), std::string(100 * kKibibyte, 'x'));
  const std::vector<std::string> names = list_names(deep_);
  remove_tree(lab_, "run");
  const std::unique_ptr<Client> other_client = cluster_.create_client();
  for (int round = 0; round < 40; ++round) {
    const std::string name = fmt::format("copy{}", round);
    std::vector<Task<Result<void>>> restores;
    restores.push_back(restore_after(*client_, 0ms, "/lab/" + name));
    restores.push_back(restore_after(*other_client, round * 500us, "/lab/" + name));
    const auto results = run(runtime::when_all(cluster_.get_client_loop(), std::move(restores)));
    for (const Result<void>& result : results)
      ASSERT_TRUE(result || result.error() == Error::kWouldBlock) << get_message(result.error());
    ASSERT_TRUE(results[0] || results[1]) << round;
    const ObjectId copy = lookup_path("/lab/" + name).id;
    EXPECT_THAT(list_names(copy), ElementsAre("deep"));
    EXPECT_EQ(list_names(lookup_path("/lab/" + name + "/deep").id), names);
    EXPECT_EQ(list_names(lab_).size(), round + 1);
  }
}

TEST_F(TrashTest, OwnerRestoresAReadOnlyDirectory) {
  create_file(deep_, "file", "content", kOwner);
  for (const ObjectId id : {run_, deep_}) {
    ASSERT_TRUE(run(client_->set_attributes({}, id, {.mode = 0555, .uid = kOwner, .gid = kOwner},
                                            Via::kHandle)));
  }
  remove_tree(lab_, "run");
  ASSERT_TRUE(restore_paths({"/lab/run"}, {}, kOwner));
  EXPECT_EQ(lookup_path("/lab/run").mode, 0555);
  EXPECT_EQ(read_path("/lab/run/deep/file"), "content");
}

TEST_F(TrashTest, CopyOfADirectoryHasTheEntriesOfOneVersion) {
  const ObjectId next = create_directory(lab_, "next", 0);
  ASSERT_TRUE(run(client_->set_attributes({}, next, {.mode = 0700}, Via::kHandle)));
  for (const char* name : {"early", "late"}) create_file(next, name, "");
  remove_tree(next, "early");
  remove_tree(lab_, "run");
  ASSERT_TRUE(run(client_->rename({}, lab_, "next", lab_, "run", RenameMode::kReplace)));
  ASSERT_TRUE(restore_paths({"/lab/run"}, {"/lab/first"}));
  EXPECT_THAT(list_names(lookup_path("/lab/first").id), ElementsAre("deep"));
  remove_tree(next, "late");
  ASSERT_TRUE(restore_paths({"/lab/run"}, {"/lab/second"}));
  EXPECT_THAT(list_names(lookup_path("/lab/second").id), ElementsAre("early", "late"));
  EXPECT_EQ(lookup_path("/lab/second").mode, 0700);
}

TEST_F(TrashTest, NewestVersionWinsAlthoughTheClockWentBack) {
  for (const char* content : {"first", "second"}) {
    create_file(run_, "output", content);
    if (content == std::string("first")) {
      for (const std::uint32_t server : {1, 2, 3}) cluster_.step_wall_clock(server, 1h);
    }
    remove_tree(run_, "output");
    for (const std::uint32_t server : {1, 2, 3}) cluster_.step_wall_clock(server, 0h);
    run_for(10s);
  }
  const auto entries = run(client_->list_trash({}, {"/lab"})).value().entries;
  ASSERT_EQ(entries.at(1).attributes.size, 5);  // It has the later time.
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(read_path("/lab/run/output"), "second");
}

TEST_F(TrashTest, SimilarFileOfTheUserIsNotLinked) {
  const ObjectId file = create_file(run_, "original", "content");
  ASSERT_TRUE(run(client_->create_link({}, file, run_, "working")));
  const Attributes original = lookup_path("/lab/run/original");
  for (const char* name : {"original", "working"}) remove_tree(run_, name);
  ASSERT_TRUE(run(client_->set_attributes(
      {}, create_file(run_, "working", "content"),
      {.mode = 0606, .modification_time = TimeChange{original.modification_time}}, Via::kHandle)));
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(lookup_path("/lab/run/original").mode, original.mode);
}

TEST_F(TrashTest, FirstRemovalInANewPartitionIsKept) {
  cluster_.add_server();
  // The parent's leader takes the index modulo the partition count that it knows.
  ObjectId directory = run_;
  for (int count = 0; to_underlying(get_partition(directory)) != 3; ++count) {
    ASSERT_LT(count, 100'000);
    directory = create_directory(run_, std::to_string(count), 3);
  }
  create_file(directory, "file", "");
  remove_tree(directory, "file");
  wait_for_collection();
  EXPECT_THAT(list_paths({"/"}), ElementsAre(testing::EndsWith("/file")));
}

using KnownIssueTrashTest = TrashTest;

TEST_F(KnownIssueTrashTest, TimeRangeOmitsARemovalUnderAWrongClock) {
  for (const char* name : {"first", "second", "third"}) create_file(run_, name, name);
  remove_tree(run_, "first");
  for (const std::uint32_t server : {1, 2, 3}) cluster_.step_wall_clock(server, 1h);
  remove_tree(run_, "second");
  for (const std::uint32_t server : {1, 2, 3}) cluster_.step_wall_clock(server, 0h);
  run_for(10s);
  const Timestamp max_time = cluster_.get_client_loop().get_wall_time();
  ASSERT_TRUE(restore_paths({"/lab", {}, max_time}));
  EXPECT_THAT(list_names(run_), ElementsAre("deep", "first", "third"));
}

TEST_F(KnownIssueTrashTest, IdenticalCopyOfTheUserIsLinked) {
  const ObjectId file = create_file(run_, "original", "content");
  ASSERT_TRUE(run(client_->create_link({}, file, run_, "working")));
  const Attributes original = lookup_path("/lab/run/original");
  for (const char* name : {"original", "working"}) remove_tree(run_, name);
  const ObjectId copy = create_file(run_, "working", "content");
  ASSERT_TRUE(
      run(client_->set_attributes({}, copy,
                                  {.access_time = TimeChange{original.access_time},
                                   .modification_time = TimeChange{original.modification_time}},
                                  Via::kHandle)));
  ASSERT_TRUE(restore_paths({"/lab"}));
  EXPECT_EQ(lookup_path("/lab/run/original").id, copy);
}

TEST_F(TrashTest, IdleClientRestoresFromNewPartitions) {
  RemoteClient idle_client(cluster_);
  ASSERT_TRUE(run(idle_client->list_trash({}, {"/lab"})));
  idle_client.get_process().pause();
  cluster_.add_server();
  run_for(1min);
  const auto partition = static_cast<std::uint32_t>(cluster_.get_map().partitions_size() - 1);
  ASSERT_GT(partition, 2);
  client_ = cluster_.create_client();
  ASSERT_EQ(get_partition(create_directory(run_, "new", partition)), GroupId{partition});
  remove_tree(lab_, "run");
  idle_client.get_process().resume();
  ASSERT_TRUE(run(idle_client->restore_trash({}, {"/lab"}, {}, nullptr)));
  EXPECT_THAT(list_names(lookup_path("/lab/run").id), ElementsAre("deep", "new"));
}

TEST_F(TrashTest, FileOfADirectoryWithAnOverlongPathIsRestored) {
  ObjectId directory = deep_;
  for (std::size_t length = 0; length < kMaxResolvedPathBytes + 1000; length += kMaxNameBytes)
    directory = create_directory(directory, std::string(kMaxNameBytes, 'n'), 2);
  create_file(directory, "file", "content");
  remove_tree(directory, "file");
  EXPECT_THAT(list_paths({"/lab/other"}), IsEmpty());
  ASSERT_TRUE(restore_paths({"/lab/run"}));
  EXPECT_THAT(list_names(directory), ElementsAre("file"));
}

TEST_F(TrashTest, SealedDirectoryRefusesOnlyItsOwnNames) {
  create_file(deep_, "temporary", "");
  remove_tree(deep_, "temporary");
  ASSERT_TRUE(run(client_->seal_tree({}, deep_, nullptr)));
  const ObjectId data = create_directory(run_, "data", 0);
  for (int index = 0; index < 200; ++index) create_file(data, std::to_string(index), "");
  remove_tree(run_, "data");
  EXPECT_TRUE(restore_paths({"/lab/run"}).has_error(Error::kSealed));
  EXPECT_EQ(report_.failed_path, "/lab/run/deep/temporary");
  EXPECT_EQ(list_names(lookup_path("/lab/run/data").id).size(), 200);
}

TEST_F(TrashTest, EntryOfALostAncestorIsFoundInItsProject) {
  create_file(deep_, "file", "content");
  remove_tree(run_, "deep");
  const Timestamp time = run(client_->list_trash({}, {"/lab"})).value().entries.at(0).removal_time;
  ASSERT_EQ(run(client_->purge_trash({}, {"/lab", time})).value(), 1);
  ASSERT_TRUE(restore_paths({list_paths({"/"}).at(0)}, {"/lab/file"}));
  EXPECT_EQ(read_path("/lab/file"), "content");
}

TEST_F(TrashTest, SealedTreeIsPurgedOnlyOnceItIsCompletelyInTheTrash) {
  create_file(deep_, "file", "content");
  ASSERT_TRUE(run(client_->seal_tree({}, run_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, lab_, "run")));
  EXPECT_TRUE(run(client_->purge_trash({}, {"/lab"})).has_error(Error::kNotEmpty));
  proto::Request report;
  report.mutable_report_open()->add_objects(to_underlying(run_));
  // An open descriptor of the top directory does not delay the removal.
  for (int round = 0; round < 60; ++round) {
    ASSERT_TRUE(cluster_.call_leader(get_partition(run_), report));
    run_for(grace_period_ / 10);
  }
  EXPECT_EQ(run(client_->purge_trash({}, {"/lab"})).value(), 3);
  EXPECT_THAT(list_paths({"/"}), IsEmpty());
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

TEST_F(TrashTest, HoldSuspendsThePurgeForSpace) {
  remove_tree(lab_, "run");
  wait_for_collection();
  proto::Request hold;
  hold.mutable_query()->mutable_list_trash()->set_holds_entries(true);
  for (int round = 0; round < 20; ++round) {
    for (const std::uint32_t partition : {0, 1, 2}) {
      ASSERT_TRUE(cluster_.call_leader(GroupId{partition}, hold));
      cluster_.set_space(partition + 1, 100'000 * kMebibyte, 8000 * kMebibyte);
    }
    run_for(15s);
  }
  EXPECT_EQ(list_paths({"/lab"}).size(), 2);
  run_for(3min);
  EXPECT_THAT(list_paths({"/lab"}), IsEmpty());
}

TEST_F(TrashTest, ClockJumpOfALeaderExpiresNothing) {
  remove_tree(lab_, "run");
  wait_for_collection();
  cluster_.step_wall_clock(2, 1000h);
  wait_for_collection();
  EXPECT_THAT(list_paths({"/lab"}), ElementsAre("/lab/run", "/lab/run/deep"));
}

TEST_F(TrashTest, ClockThatNoMajorityCorrectsExpiresNothing) {
  cluster_.stop_server(3);
  cluster_.step_wall_clock(1, -1000h);
  cluster_.step_wall_clock(2, -1000h);
  run_for(grace_period_);
  remove_tree(lab_, "run");
  for (const runtime::Duration offset : {0h, 1000h}) {
    for (const std::uint32_t server : {1, 2}) cluster_.step_wall_clock(server, offset);
    wait_for_collection();
    EXPECT_THAT(list_paths({"/lab"}), ElementsAre("/lab/run", "/lab/run/deep"));
  }
}

TEST_F(TrashTest, EntryExpiresSoonAfterItsRetention) {
  set_retention(10min);
  remove_tree(lab_, "run");
  run_for(9min);
  EXPECT_EQ(list_paths({"/lab"}).size(), 2);
  run_for(4min);
  EXPECT_THAT(list_paths({"/lab"}), IsEmpty());
}

// Moves trees from outside all projects into /lab, and removes files before a retag reaches them.
class MovedTreeTrashTest : public TrashTest {
 protected:
  MovedTreeTrashTest() {
    // The retag needs a round trip for each level.
    for (std::uint32_t depth = 0; depth < 100; ++depth) {
      leaf_ = create_directory(leaf_, "d", depth % 3);
      path_ += "/d";
    }
    create_file(create_directory(leaf_, "sample", 1), "result", "content");
    create_file(leaf_, "temporary", "");
    remove_tree(leaf_, "temporary");
  }

  void move_tree(ObjectId source_parent) {
    ASSERT_TRUE(run(client_->rename({}, source_parent, "top", lab_, "top", RenameMode::kReplace)));
  }
  void expect_restored_sample() {
    EXPECT_THAT(list_paths({"/lab"}), ElementsAre(path_ + "/sample", path_ + "/sample/result"));
    ASSERT_TRUE(restore_paths({"/lab/top"}));
    EXPECT_EQ(read_path(path_ + "/sample/result"), "content");
    wait_for_collection();
    check_tree(cluster_);
  }

  const ObjectId scratch_ = create_directory(kRootId, "scratch", 0);
  ObjectId leaf_ = create_directory(scratch_, "top", 1);
  std::string path_ = "/lab/top";
};

TEST_F(MovedTreeTrashTest, RemovalRightAfterTheMoveIsListedAtOnce) {
  move_tree(scratch_);
  remove_tree(leaf_, "sample");
  ASSERT_NE(run(client_->get_quotas({}, leaf_)).value().project_id, project_);
  expect_restored_sample();
}

TEST_F(MovedTreeTrashTest, RemovalIsKeptWithoutAListingAndThroughARestart) {
  move_tree(scratch_);
  remove_tree(leaf_, "sample");
  for (const std::uint32_t server : {1, 2, 3}) cluster_.restart_server(server);
  wait_for_collection();
  expect_restored_sample();
}

TEST_F(MovedTreeTrashTest, LaterRenameWithinTheProjectKeepsTheRemoval) {
  const ObjectId top = lookup_path("/scratch/top").id;
  for (int index = 0; index < 4000; ++index) create_directory(top, std::to_string(index), 2);
  const DirectoryEntry last =
      run(client_->read_directory({}, top, 0, kMaxPageEntries)).value().entries.back();
  create_file(last.id, "result", "content");
  move_tree(scratch_);
  remove_tree(last.id, "result");
  ASSERT_NE(run(client_->get_quotas({}, last.id)).value().project_id, project_);
  ASSERT_TRUE(run(client_->rename({}, top, last.name, lab_, "done", RenameMode::kReplace)));
  EXPECT_THAT(list_paths({"/lab"}), ElementsAre("/lab/done/result"));
}

// The arguments select the directory that moves again, and where to.
class RemovalBeforeASecondMoveTest : public MovedTreeTrashTest,
                                     public testing::WithParamInterface<std::tuple<bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(Moves, RemovalBeforeASecondMoveTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(RemovalBeforeASecondMoveTest, EntryIsInTheProjectOfItsRemoval) {
  const auto [moves_top, stays_in_project] = GetParam();
  const ObjectId other = create_directory(kRootId, "other", 2);
  create_project(other, "other");
  const ObjectId sample = run(client_->lookup_entry({}, leaf_, "sample")).value().id;
  move_tree(scratch_);
  remove_tree(sample, "result");
  ASSERT_NE(run(client_->get_quotas({}, sample)).value().project_id, project_);
  const ObjectId target = stays_in_project ? run_ : scratch_;
  ASSERT_TRUE(run(client_->rename({}, moves_top ? lab_ : leaf_, moves_top ? "top" : "sample",
                                  target, "moved", RenameMode::kReplace)));
  ASSERT_TRUE(run(client_->rename({}, target, "moved", other, "moved", RenameMode::kReplace)));
  wait_for_collection();
  EXPECT_THAT(list_paths({"/other"}), IsEmpty());
  ASSERT_TRUE(run(client_->rename({}, other, "moved", lab_, "back", RenameMode::kReplace)));
  ASSERT_THAT(list_paths({"/lab"}), ElementsAre(testing::EndsWith("/result")));
  ASSERT_TRUE(restore_paths({"/lab/back"}));
  EXPECT_THAT(list_names(sample), ElementsAre("result"));
  check_tree(cluster_);
}

// The directory of a removal moves more often than it can remember. The periodic verification may
// come first, so each test runs at several phases of its timer.
class ForgottenLinkScenario final : public MovedTreeTrashTest {
 public:
  // Returns the number of phases at which the removal is kept.
  static int count_kept_removals(bool leaves_project, bool returns_to_project) {
    int kept_count = 0;
    for (int phase = 0; phase < kPhaseCount; ++phase) {
      ForgottenLinkScenario scenario;
      scenario.run_for(phase * 1000ms / kPhaseCount);
      kept_count += scenario.is_removal_kept(leaves_project, returns_to_project) ? 1 : 0;
    }
    return kept_count;
  }

  static constexpr int kPhaseCount = 8;

 private:
  void TestBody() override {}

  bool is_removal_kept(bool leaves_project, bool returns_to_project) {
    const ObjectId sample = run(client_->lookup_entry({}, leaf_, "sample")).value().id;
    const ObjectId outer = leaves_project ? scratch_ : lab_;
    const ObjectId inner = create_directory(outer, "inner", 0);
    move_tree(scratch_);
    remove_tree(sample, "result");
    EXPECT_NE(run(client_->get_quotas({}, sample)).value().project_id, project_);
    ObjectId parent = leaf_;
    const auto move_sample = [&](ObjectId target) {
      EXPECT_TRUE(run(client_->rename({}, std::exchange(parent, target), "sample", target, "sample",
                                      RenameMode::kReplace)));
    };
    for (std::size_t count = 0; count < metadata::kMaxFormerLinkCount + 4; ++count)
      move_sample(count % 2 == 0 ? outer : inner);
    if (returns_to_project) move_sample(lab_);
    return !list_paths({"/"}).empty();
  }
};

TEST(ForgottenLinkTrashTest, RemovalIsKeptIfTheDirectoryStaysInItsProject) {
  EXPECT_EQ(ForgottenLinkScenario::count_kept_removals(/*leaves_project=*/false,
                                                       /*returns_to_project=*/false),
            ForgottenLinkScenario::kPhaseCount);
}

TEST(ForgottenLinkTrashTest, RemovalIsKeptIfTheDirectoryReturnsToItsProject) {
  EXPECT_EQ(ForgottenLinkScenario::count_kept_removals(/*leaves_project=*/true,
                                                       /*returns_to_project=*/true),
            ForgottenLinkScenario::kPhaseCount);
}

TEST(KnownIssueForgottenLinkTest, RemovalMissesTheTrashOfAProjectThatTheDirectoryHasLeft) {
  EXPECT_LT(ForgottenLinkScenario::count_kept_removals(/*leaves_project=*/true,
                                                       /*returns_to_project=*/false),
            ForgottenLinkScenario::kPhaseCount)
      << "the known issue is gone: replace this test and its documentation";
}

TEST_F(MovedTreeTrashTest, EntryLeavesTheTrashOfTheFormerProject) {
  create_project(scratch_, "scratch");
  wait_for_collection();
  move_tree(scratch_);
  remove_tree(leaf_, "sample");
  wait_for_collection();
  EXPECT_EQ(list_paths({"/"}).size(), 2);
  expect_restored_sample();
}

TEST_F(MovedTreeTrashTest, SealedTreeThatIsRemovedRightAfterTheMoveIsKeptWhole) {
  const ObjectId sample = run(client_->lookup_entry({}, leaf_, "sample")).value().id;
  ASSERT_TRUE(run(client_->seal_tree({}, sample, nullptr)));
  move_tree(scratch_);
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, leaf_, "sample")));
  wait_for_collection();
  expect_restored_sample();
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

TEST_F(TrashTest, EarlierRemovalStaysListedWhileItsSealedTreeIsEmptied) {
  const ObjectId deepest = create_directory(deep_, "deepest", 0);
  create_file(deepest, "draft", "content", kOwner);
  remove_tree(deepest, "draft");
  ASSERT_TRUE(run(client_->seal_tree({}, run_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, lab_, "run")));
  const std::string path = "/lab/run/deep/deepest/draft";
  EXPECT_TRUE(restore_paths({path}).has_error(Error::kNotEmpty));
  for (int round = 0; round < 40; ++round, run_for(grace_period_ / 4)) {
    for (const std::uint32_t uid : {0U, kOwner})
      ASSERT_THAT(list_paths({"/lab"}, uid), testing::Contains(path)) << round;
  }
  ASSERT_TRUE(restore_paths({path}));
  EXPECT_EQ(read_path(path), "content");
}

TEST_F(TrashTest, PrivateDirectoryOfARemovedSealedTreeHidesEarlierRemovals) {
  const ObjectId deepest = create_directory(deep_, "deepest", 0);
  create_file(deepest, "draft", "content", kOwner);
  remove_tree(deepest, "draft");
  ASSERT_TRUE(run(client_->set_attributes({}, deep_, {.mode = 0700}, Via::kHandle)));
  ASSERT_TRUE(run(client_->seal_tree({}, run_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, lab_, "run")));
  EXPECT_THAT(list_paths({"/lab"}, kOwner), IsEmpty());
}

TEST_F(TrashTest, UnfinishedRemovalOfASealedTreeDoesNotConcernOtherPaths) {
  for (const ObjectId directory : {deep_, lab_}) {
    create_file(directory, "file", "content");
    remove_tree(directory, "file");
  }
  ASSERT_TRUE(run(client_->seal_tree({}, run_, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, lab_, "run")));
  ASSERT_TRUE(restore_paths({"/lab/file"}));
  EXPECT_EQ(read_path("/lab/file"), "content");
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

TEST_F(TrashTest, ProjectThatIsRemovedAfterTheSealedTreeAroundItKeepsItsFiles) {
  const ObjectId top = create_directory(kRootId, "top", 1);
  const ObjectId parent = create_directory(top, "parent", 2);
  ASSERT_TRUE(run(client_->rename({}, kRootId, "lab", parent, "lab", RenameMode::kReplace)));
  create_file(deep_, "file", "content");
  ASSERT_TRUE(run(client_->seal_tree({}, top, nullptr)));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, kRootId, "top")));
  proto::ChangeProjectsRequest change;
  change.set_remove_project(project_);
  apply_change(change);
  for (int count = 0; count < 5; ++count) wait_for_collection();
  ASSERT_TRUE(restore_paths({fmt::format("/#{}/lab", to_underlying(parent))}, {"/lab"}));
  EXPECT_EQ(read_path("/lab/run/deep/file"), "content");
  check_tree(cluster_);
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
