#include <filesystem>
#include <string>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MountTrashTest : public MountTest {
 protected:
  CommandResult run_as_admin(Arguments arguments) {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  nlohmann::json list_trash(const std::string& path) {
    return nlohmann::json::parse(run_as_admin({"trash", "list", path, "--json"}).output);
  }
};

TEST_F(MountTrashTest, RemovedTreeAndReplacedFileAreRestoredAfterAServerKill) {
  const std::string content(3 * kMebibyte, 'c');
  fs::create_directories(a / "lab/run/deep");
  // The disk of the test may be full.
  ASSERT_THAT(run_as_admin({"configure", "--trash-purge-percent", "100"}), has_exit_status(0));
  ASSERT_THAT(run_as_admin({"project", "create", "/lab", "lab", "--wait"}), has_exit_status(0));
  write_text_file(a / "lab/run/deep/output", "first");
  write_text_file(a / "lab/run/output.tmp", content);
  fs::rename(a / "lab/run/output.tmp", a / "lab/run/deep/output");
  const std::string handle = run_as_admin({"handle", "get", "/lab/run/deep/output"}).output;
  fs::remove_all(b / "lab/run");
  cluster->kill_server(1);

  const nlohmann::json versions = list_trash("/lab/run/deep/output");
  ASSERT_EQ(versions.size(), 2);
  EXPECT_THAT(run_as_admin({"trash", "restore", "/lab/run", "--since", "1d"}), has_exit_status(0));
  EXPECT_EQ(read_content(a / "lab/run/deep/output"), content);
  EXPECT_THAT(run_as_admin({"handle", "resolve", handle.substr(0, handle.find('\n'))}),
              has_exit_status(3));
  EXPECT_THAT(run_as_admin({"trash", "restore", "/lab/run", "--since", "1d"}), has_exit_status(1));
  EXPECT_THAT(run_as_admin({"trash", "restore", "/lab/run/deep/output", "--to", "/lab/old",
                            "--since", "2020-01-01", "--until", versions[0]["removed"]}),
              has_exit_status(0));
  EXPECT_EQ(read_content(b / "lab/old"), "first");
  EXPECT_THAT(run_as_admin({"fsck"}), has_exit_status(0));

  for (const char* time : {"yesterday", "5", "-1h", "2027-02-30", "1h2d"}) {
    EXPECT_THAT(run_as_admin({"trash", "purge", "/lab", std::string("--since=") + time}),
                has_exit_status(2))
        << time;
  }
  EXPECT_THAT(run_as_admin({"trash", "purge", "lab", "--since", "1d"}), has_exit_status(2));
  EXPECT_THAT(run_as_admin({"project", "set", "lab", "--trash-days", "nan"}), has_exit_status(2));
  EXPECT_THAT(run_as_admin({"trash", "purge", "/lab", "--since", "1d"}).output,
              HasSubstr("Purged 4 "));
  EXPECT_TRUE(list_trash("/").empty());
}

}  // namespace
}  // namespace tetherfs::cluster_test
