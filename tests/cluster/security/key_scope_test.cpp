// Keys that are limited to a project or to reading, in the hands of a client that knows every id.
#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <set>
#include <string>

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "cluster/support/raw_connection.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;
using testing::Not;

// $OTHER is a directory of another project, with $FILE, $LINK and $EMPTY. $LAB is in the key's
// project, with $OWN. In this order, none gives Error::kAccessDenied to a key without a project.
constexpr auto kRequestsOutsideScope = std::to_array<const char*>({
    "query { lookup { directory: $OTHER name: 'file' detail: CONTENT } }",
    "query { lookup { directory: $LAB name: 'linked' detail: CONTENT } }",
    "query { lookup { directory: $LAB name: 'nested' detail: ATTRIBUTES } }",
    "query { get_attributes { objects: $FILE via_descriptor: true } }",
    "query { get_attributes { objects: 1 } }",
    "query { read { object: $FILE via_descriptor: true length: 1 } }",
    "query { read_symlink { object: $LINK } }",
    "query { read_directory { directory: $OTHER max_entries: 9 } }",
    "query { read_directory { directory: $OTHER max_entries: 9 version: 3 } }",
    "query { get_parent { directory: $OTHER includes_removed: true } }",
    "query { get_xattr { object: $FILE via_descriptor: true } }",
    "query { test_file_lock { object: $FILE range { mode: SHARED } } }",
    "resolve_paths { objects: $FILE }",
    "flush_writers { file: $FILE barrier { client: 1 sequence: 1 } }",
    "list_writers { first_file: $FILE is_single_file: true }",
    "get_project { object: $FILE }",
    "mutation { create { directory: $OTHER name: 'new' type: 1 } }",
    "mutation { link { directory: $LAB name: 'stolen' object: $FILE } }",
    "mutation { link { directory: $OTHER name: 'given' object: $OWN } }",
    "mutation { set_attributes { object: $FILE via_descriptor: true mode: 511 } }",
    "mutation { write { object: $FILE via_descriptor: true extents { length: 1 data: 'x' } } }",
    "mutation { write { object: $FILE via_descriptor: true "
    "writer { action: REPORT_LOSS session: 1 registration: 1 } } }",
    "mutation { accept_file { object: $FILE } }",
    "mutation { set_xattr { object: $FILE name: 'user.a' value: 'b' } }",
    "mutation { set_file_lock { object: $FILE owner { client: $CLIENT } range { mode: SHARED } } }",
    "mutation { seal { object: $EMPTY } }",
    "mutation { rename { source_directory: $OTHER source_name: 'file' "
    "target_directory: $LAB target_name: 'moved' } }",
    "mutation { rename { source_directory: $LAB source_name: 'own' "
    "target_directory: $OTHER target_name: 'moved' } }",
    "mutation { remove { directory: $OTHER name: 'link' } }",
});

class KeyScopeTest : public testing::Test {
 protected:
  void SetUp() override {
    create_directory(lab_, "nested");
    get_value(root_->write(file_, 0, content_));
    get_value(root_->write(own_file_, 0, content_));
    get_value(root_->create_link(file_, lab_, "linked"));
    for (const char* path : {"/other", "/lab/nested", "/lab"}) {
      ASSERT_THAT(run_tetherfs({"project", "create", path, std::filesystem::path(path).filename(),
                                "--wait", "--config", cluster_.get_admin_config()}),
                  has_exit_status(0));
    }
  }

  ObjectId create_directory(ObjectId parent, const std::string& name) {
    return get_value(root_->create_directory(parent, name)).id;
  }

  ObjectId create_file(ObjectId parent, const std::string& name) {
    return get_value(root_->create_file(parent, name)).attributes.id;
  }

  std::unique_ptr<RawConnection> connect_with_key(const Arguments& options) {
    const auto key_path = issue_key(cluster_, std::to_string(++key_count_), options);
    auto connection = std::make_unique<RawConnection>(cluster_, load_key(cluster_, key_path));
    EXPECT_EQ(connection->send_hello(), "");
    return connection;
  }

  std::filesystem::path write_config(const Arguments& options) {
    return write_config_for_key(cluster_,
                                issue_key(cluster_, std::to_string(++key_count_), options));
  }

  // Both the request and the response are in text format.
  std::string send_request(RawConnection& connection, const std::string& pattern) {
    const auto format_id = [](ObjectId id) { return std::to_string(to_underlying(id)); };
    const std::string text =
        absl::StrReplaceAll(pattern, {{"$OTHER", format_id(other_)},
                                      {"$FILE", format_id(file_)},
                                      {"$LINK", format_id(symlink_)},
                                      {"$EMPTY", format_id(empty_directory_)},
                                      {"$LAB", format_id(lab_)},
                                      {"$OWN", format_id(own_file_)},
                                      {"$CLIENT", std::to_string(++client_id_)}});
    proto::Request request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request)) << text;
    if (request.has_mutation()) {
      proto::RequestId& id = *request.mutable_mutation()->mutable_id();
      id.set_client(client_id_);
      id.set_sequence(1);
      id.set_first_send_time(std::chrono::system_clock::now().time_since_epoch() /
                             std::chrono::nanoseconds(1));
    }
    response_ = connection.send_request(request).value();
    return response_.ShortDebugString();
  }

  std::string make_chunk_read(const std::string& file) {
    send_request(*connect_with_key({}), "query { read { length: 1 object: " + file + " } }");
    const proto::ChunkId chunk =
        response_.query().read().content().extents().at(0).slice().chunk().id();
    return fmt::format("group: {} read_chunk {{ length: 3 chunk {{ {} }} }}", chunk.group(),
                       chunk.ShortDebugString());
  }

  static auto has_error(Error error) {
    return testing::ContainsRegex(fmt::format("error: {}( |$)", to_underlying(error)));
  }

  const TestCluster cluster_{1, {"--cores", "1", "--partitions", "1"}};
  const std::unique_ptr<BlockingClient> root_ = create_client(cluster_);
  const std::string content_ = std::string(kMaxInlineBytes + 1, 's');
  const ObjectId lab_ = create_directory(kRootId, "lab");
  const ObjectId own_file_ = create_file(lab_, "own");
  const ObjectId other_ = create_directory(kRootId, "other");
  const ObjectId file_ = create_file(other_, "file");
  const ObjectId empty_directory_ = create_directory(other_, "empty");
  const ObjectId symlink_ = get_value(root_->create_symlink(other_, "link", "target")).id;
  proto::Response response_;
  std::uint64_t client_id_ = 0;
  int key_count_ = 0;
};

TEST_F(KeyScopeTest, TreeWalkSkipsOnlyTheEntriesOfOtherProjects) {
  const CommandResult result =
      run_tetherfs({"fs", "find", "/", "--config", write_config({"--project", "lab"})});
  EXPECT_EQ(result.output, "/own\n");
  EXPECT_THAT(result, has_failure(1, "/nested: permission denied"));
  EXPECT_THAT(result, has_failure(1, "/linked: permission denied"));
}

TEST_F(KeyScopeTest, EveryRequestForAnObjectOutsideTheProjectIsRefused) {
  const auto scoped = connect_with_key({"--project", "lab"});
  const auto unrestricted = connect_with_key({});
  for (const std::string request : kRequestsOutsideScope) {
    SCOPED_TRACE(request);
    EXPECT_THAT(send_request(*scoped, request), has_error(Error::kAccessDenied));
    // The server overwrites the scope that a client states.
    EXPECT_THAT(send_request(*scoped, request + " key_scope { projects: [0, 1, 2, 3] root: 1 }"),
                has_error(Error::kAccessDenied));
    EXPECT_THAT(send_request(*unrestricted, request), Not(has_error(Error::kAccessDenied)));
  }
  for (const char* request :
       {"scan {}", "mutation { repair_entry {} }", "mutation { relink_orphan {} }"}) {
    EXPECT_THAT(send_request(*scoped, request), has_error(Error::kNotPermitted)) << request;
  }
}

TEST(KeyScopeCoverageTest, EveryOperationOfClientsIsSentOutsideTheProject) {
  const std::set<std::string> operations_without_client_operand = {
      "cancel",        "list_trash",   "purge_trash", "purge_entry",
      "relink_orphan", "repair_entry", "retag"};
  for (const auto* type : {proto::Query::descriptor(), proto::Mutation::descriptor()}) {
    const auto& operations = *type->FindOneofByName("operation");
    for (int index = 0; index < operations.field_count(); ++index) {
      const std::string& name = operations.field(index)->name();
      if (operations_without_client_operand.contains(name)) continue;
      EXPECT_THAT(kRequestsOutsideScope, testing::Contains(HasSubstr("{ " + name + " {")));
    }
  }
}

TEST_F(KeyScopeTest, RepliesShowNothingOutsideTheProject) {
  get_value(root_->set_attributes(file_, {.uid = 4321}));
  const auto scoped = connect_with_key({"--project", "lab"});
  const std::string listing =
      "leases { client: $CLIENT accepts_grants: true renews_lease: true } query { read_directory { "
      "directory: $LAB max_entries: 9 with_attributes: true prefetch_count: 9 } }";
  EXPECT_THAT(send_request(*connect_with_key({}), listing),
              testing::ContainsRegex("uid: 4321.*grants.*uid: 4321"));
  EXPECT_THAT(send_request(*scoped, listing),
              testing::AllOf(HasSubstr("grants"), HasSubstr("linked"), Not(HasSubstr("uid: 4321")),
                             Not(HasSubstr("\"lab\""))));
  EXPECT_THAT(
      send_request(*scoped, fmt::format("group: {} get_usage {{}}", to_underlying(kControlGroup))),
      testing::AllOf(HasSubstr("lab"), Not(HasSubstr("other")), Not(HasSubstr("nested"))));
  EXPECT_EQ(response_.usage().counters_size(), 1);

  const std::string foreign_read = make_chunk_read("$FILE");
  EXPECT_THAT(send_request(*connect_with_key({"--project", "other"}), foreign_read),
              HasSubstr("sss"));
  EXPECT_THAT(send_request(*scoped, foreign_read), has_error(Error::kChunkExpired));
  EXPECT_THAT(send_request(*scoped, make_chunk_read("$OWN")), HasSubstr("sss"));
}

TEST_F(KeyScopeTest, PathsStartAtTheRootOfTheProject) {
  const Context context{.timeout = kDefaultTimeout};
  BlockingClient client(write_config({"--project", "lab"}), context);
  get_value(root_->rename(kRootId, "lab", other_, "moved"));
  for (int pass = 0; pass < 2; ++pass) {  // The second one uses the cache.
    EXPECT_EQ(get_value(client.lookup_path("/../../own")).id, own_file_);
    EXPECT_EQ(get_value(client.get_parent(client.get_root())), lab_);
    EXPECT_TRUE(client.lookup_path("/nested").has_error(Error::kAccessDenied));
  }
  const auto paths = client.resolve_paths(
      {client.get_handle(lab_), client.get_handle(own_file_), client.get_handle(kRootId)});
  EXPECT_EQ(get_value(paths[0]), "/");
  EXPECT_EQ(get_value(paths[1]), "/own");
  EXPECT_TRUE(paths[2].has_error(Error::kAccessDenied));
  EXPECT_TRUE(client.open_handles({client.get_handle(file_)})[0].has_error(Error::kAccessDenied));

  BlockingClient wider_client(write_config({"--project", "lab", "--project", "nested"}), context);
  EXPECT_EQ(describe_result(wider_client.lookup_path("/nested")), "success");
}

TEST_F(KeyScopeTest, ReadOnlyKeyChangesNothingAndTakesOnlySharedLocks) {
  const auto connection = connect_with_key({"--read-only"});
  for (const std::string request : kRequestsOutsideScope) {
    const bool is_refused = (request.starts_with("mutation") || request.starts_with("flush")) &&
                            request.find("SHARED") == std::string::npos;
    send_request(*connection, request);
    EXPECT_EQ(response_.error(), is_refused ? to_underlying(Error::kNotPermitted) : 0) << request;
  }
  for (const char* request : {"mutation { set_file_lock { range { mode: EXCLUSIVE } } }",
                              "write_chunk {}", "admit_chunk {}"}) {
    EXPECT_THAT(send_request(*connection, request), has_error(Error::kNotPermitted)) << request;
  }
  EXPECT_THAT(send_request(*connection, make_chunk_read("$FILE")), HasSubstr("sss"));
}

TEST_F(KeyScopeTest, InvalidScopeIssuesNoKey) {
  const std::filesystem::path key_path = cluster_.get_scratch_directory() / "key";
  const auto expect_error = [&](Arguments arguments, const std::string& message) {
    arguments.insert(arguments.begin(), {"issue", key_path});
    EXPECT_THAT(run_key_command(cluster_, arguments).error_output, HasSubstr(message));
    EXPECT_FALSE(std::filesystem::exists(key_path));
  };
  expect_error({"--project", "unknown"}, "no project is named \"unknown\"");
  expect_error({"--project", ""}, "no project is named \"\"");
  expect_error({"--project", "lab", "--project", "other"}, "not inside the key's first project");
  expect_error({"--read-only", "--role", "admin"}, "require --role client");
}

TEST_F(KeyScopeTest, KeyOfARemovedProjectReachesNeitherTrashNorOrphans) {
  const auto run_as_admin = [&](Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster_.get_admin_config()});
    return run_tetherfs(arguments);
  };
  // The disk of the test may be full.
  ASSERT_THAT(run_as_admin({"configure", "--trash-purge-percent", "100"}), has_exit_status(0));
  const auto config = write_config({"--project", "lab"});
  const auto connection = connect_with_key({"--project", "lab", "--project", "nested"});
  const auto list_trash = [&] {
    return run_tetherfs({"trash", "list", "/", "--config", config}).output;
  };
  const char* orphan_read = "query { read { object: $OWN via_descriptor: true length: 1 } }";
  get_value(root_->unlink(lab_, "own"));
  ASSERT_THAT(list_trash(), HasSubstr("/own"));
  ASSERT_THAT(send_request(*connection, orphan_read), Not(HasSubstr("error")));

  ASSERT_THAT(run_as_admin({"project", "remove", "lab"}), has_exit_status(0));
  ASSERT_TRUE(wait_until([&] {
    return testing::Value(send_request(*connection, orphan_read), has_error(Error::kAccessDenied));
  }));
  const ObjectId nested = get_value(root_->lookup_entry(lab_, "nested")).id;
  EXPECT_THAT(send_request(*connection, fmt::format("query {{ get_attributes {{ objects: {} }} }}",
                                                    to_underlying(nested))),
              Not(HasSubstr("error")));
  EXPECT_THAT(list_trash(), Not(HasSubstr("/own")));
  run_tetherfs({"trash", "purge", "/", "--since", "1d", "--config", config});
  EXPECT_THAT(run_as_admin({"trash", "list", "/"}).output, HasSubstr("/lab/own"));
}

TEST_F(KeyScopeTest, KeyRemovesNoSealedTreeWithAnotherProject) {
  const ObjectId study = create_directory(lab_, "study");
  create_file(create_directory(create_directory(study, "sites"), "clinic"), "records");
  const ObjectId plain = create_directory(lab_, "plain");
  create_file(plain, "file");
  ASSERT_THAT(run_tetherfs({"project", "create", "/lab/study/sites/clinic", "clinic", "--wait",
                            "--config", cluster_.get_admin_config()}),
              has_exit_status(0));
  for (const ObjectId top : {study, plain}) get_value(root_->seal_tree(top));
  const auto remove_tree = [](const char* path, const std::filesystem::path& config) {
    return run_tetherfs({"fs", "rm", "--sealed-tree", path, "--config", config});
  };
  const auto config = write_config({"--project", "lab"});
  EXPECT_THAT(remove_tree("/study", config), has_failure(1, "permission denied"));
  EXPECT_TRUE(root_->lookup_path("/lab/study/sites/clinic/records"));
  EXPECT_THAT(remove_tree("/plain", config), has_exit_status(0));
  EXPECT_THAT(remove_tree("/study", write_config({"--project", "lab", "--project", "clinic"})),
              has_exit_status(0));
}

TEST_F(KeyScopeTest, KeyDoesNotSealItsRoot) {
  EXPECT_THAT(run_tetherfs({"fs", "seal", "/", "--config", write_config({"--project", "nested"})}),
              has_failure(1, "the root cannot be sealed"));
}

TEST_F(KeyScopeTest, SquashedRootSealsNothingBesideAForeignFile) {
  BlockingClient squashed(write_config({"--root-squash"}));
  get_value(root_->set_attributes(lab_, {.mode = 0777}));
  const ObjectId top = get_value(squashed.create_directory(lab_, "tree")).id;
  const ObjectId own = get_value(squashed.create_file(top, "own")).attributes.id;
  create_file(top, "foreign");
  EXPECT_EQ(squashed.seal_tree(top).error(), Error::kNotPermitted);
  EXPECT_FALSE(get_value(root_->get_attributes(own)).is_sealed);
}

TEST_F(KeyScopeTest, SquashedRootSeesNoTrashBelowAPrivateDirectory) {
  ASSERT_THAT(run_tetherfs({"configure", "--trash-purge-percent", "100", "--config",
                            cluster_.get_admin_config()}),
              has_exit_status(0));
  const ObjectId directory = create_directory(lab_, "private");
  get_value(root_->set_attributes(create_file(directory, "file"), {.uid = 65534}));
  get_value(root_->unlink(directory, "file"));
  BlockingClient squashed(write_config({"--root-squash"}));
  EXPECT_EQ(get_value(squashed.list_trash({.path = "/"})).entries.size(), 1);
  get_value(root_->set_attributes(directory, {.mode = 0700}));
  EXPECT_EQ(get_value(squashed.list_trash({.path = "/"})).entries.size(), 0);
}

TEST_F(KeyScopeTest, ReadOnlyKeyIsRefusedALargeWriteAtOnce) {
  BlockingClient client(write_config({"--read-only"}));
  EXPECT_EQ(client.write(own_file_, 0, std::string(kMebibyte, 'x')).error(), Error::kNotPermitted);
}

}  // namespace
}  // namespace tetherfs::cluster_test
