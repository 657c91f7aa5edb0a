#include <string>
#include <utility>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/ids.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

class HandleCommandTest : public testing::Test {
 protected:
  // The default timeout of the command is too short for a loaded machine.
  CommandResult run_handle(const char* action, const std::string& operand,
                           const Arguments& options = {"--timeout-seconds", "60"}) {
    Arguments arguments = {"handle", action, "--config", cluster_.get_client_config(), operand};
    arguments.insert(arguments.end(), options.begin(), options.end());
    return run_tetherfs(arguments);
  }

  CommandResult resolve_on_server(int server, const std::string& handle) {
    return run_handle("resolve", handle,
                      {"--timeout-seconds", "60", "--server", std::to_string(server)});
  }

  std::string get_handle(const std::string& path) {
    const CommandResult result = run_handle("get", path);
    EXPECT_THAT(result, has_exit_status(0));
    return result.output.substr(0, result.output.find('\n'));
  }

  TestCluster cluster_{4, {"--partitions", "4"}};
  std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
};

TEST_F(HandleCommandTest, HandleFollowsRenamesAndBecomesStaleOnEveryServer) {
  const ObjectId directory = create_top_directory(*client_, "before", 2);
  get_value(client_->create_file(directory, "file"));
  const std::string handle = get_handle("/before/file");
  EXPECT_EQ(get_handle("before//file"), handle);

  get_value(client_->rename(kRootId, "before", kRootId, "after"));
  for (int server = 1; server <= 4; ++server)
    EXPECT_THAT(resolve_on_server(server, handle), has_output("/after/file\n"));

  get_value(client_->unlink(directory, "file"));
  get_value(client_->create_file(directory, "file"));
  for (int server = 1; server <= 4; ++server)
    EXPECT_THAT(resolve_on_server(server, handle), has_failure(3, "stale handle"));
}

TEST_F(HandleCommandTest, DeadServerIsUnavailableOnlyWhenItIsSelected) {
  const std::string handle = get_handle("/");
  cluster_.kill_server(1);
  EXPECT_THAT(run_handle("resolve", handle, {"--server", "1", "--timeout-seconds", "0.2"}),
              has_failure(4, "unavailable"));
  EXPECT_THAT(run_handle("resolve", handle), has_output("/\n"));
}

TEST_F(HandleCommandTest, BadOperandsGetClearErrors) {
  std::string corrupt = get_handle("/");
  corrupt[20] = corrupt[20] == '0' ? '1' : '0';
  EXPECT_THAT(run_handle("resolve", corrupt), has_failure(1, "invalid handle"));
  EXPECT_THAT(run_handle("resolve", "not a handle"), has_failure(1, "invalid handle"));
  EXPECT_THAT(run_handle("get", "/missing"), has_failure(1, "/missing: no such file"));
  EXPECT_THAT(resolve_on_server(9, get_handle("/")), has_failure(1, "server 9"));
}

TEST_F(HandleCommandTest, HandlesThatThisFileSystemNeverIssuedAreStale) {
  const FileSystemId file_system = client_->get_handle(kRootId).file_system;
  for (const Handle& handle :
       {Handle{FileSystemId{1}, kRootId}, Handle{file_system, make_object_id(GroupId{1}, 12345)},
        Handle{file_system, make_object_id(GroupId{4}, 1)},
        Handle{file_system, make_object_id(kControlGroup, 1)}}) {
    EXPECT_THAT(run_handle("resolve", encode_handle(handle)), has_failure(3, "stale handle"));
  }
}

TEST_F(HandleCommandTest, EscapesOnlyAmbiguousAndUnprintableBytes) {
  const std::vector<std::pair<std::string, std::string>> outputs_by_name = {
      {"two words 'é' 日本 \U0001F9EC", "two words 'é' 日本 \U0001F9EC"},
      {R"(back\slash)", R"(back\slash)"},
      {R"(\x41)", R"(\x5cx41)"},
      {"line\nbreak\x1b[0m\x7f", R"(line\x0abreak\x1b[0m\x7f)"},
      {"\xc2\x9b", R"(\xc2\x9b)"},
      {"\xe2\x80\xae\xe2\x80\xac", R"(\xe2\x80\xae\xe2\x80\xac)"},
      {"\xff\xc0\x80\xed\xa0\x80\xe6\x97", R"(\xff\xc0\x80\xed\xa0\x80\xe6\x97)"},
  };
  for (const auto& [name, output] : outputs_by_name) {
    get_value(client_->create_file(kRootId, name));
    EXPECT_THAT(run_handle("resolve", get_handle("/" + name)), has_output("/" + output + "\n"));
  }
}

}  // namespace
}  // namespace tetherfs::cluster_test
