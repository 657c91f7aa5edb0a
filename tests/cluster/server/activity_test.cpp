// `tetherfs top`, `tetherfs host list`, and the remedies of `tetherfs status`.

#include <fcntl.h>
#include <sys/utsname.h>

#include <deque>
#include <map>
#include <stop_token>
#include <thread>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/units.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cluster_test {
namespace {

using Json = nlohmann::json;
using testing::HasSubstr;

class ActivityTest : public MountTest {
 protected:
  [[nodiscard]] CommandResult run_admin_command(Arguments arguments) const {
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  [[nodiscard]] Json read_json(Arguments arguments) const {
    arguments.emplace_back("--json");
    return Json::parse(run_admin_command(arguments).output);
  }

  [[nodiscard]] std::map<std::string, Json> list_mounts() const {
    std::map<std::string, Json> mounts;
    for (const Json& client : read_json({"host", "list"})["clients"].get<std::vector<Json>>()) {
      if (!client["mountpoint"].is_null()) mounts[client["mountpoint"]] = client;
    }
    return mounts;
  }
};

TEST_F(ActivityTest, TopNamesTheProcessUserAndDirectoryBehindALoad) {
  std::filesystem::create_directories(a / "lab/job\xff");
  std::filesystem::permissions(a / "lab/job\xff", std::filesystem::perms::all);
  BlockingClient client(cluster->get_client_config(), {.credentials = {.uid = 4321, .gid = 1}},
                        {.cache_bytes = 0});
  const ObjectId directory = client.lookup_path("/lab/job\xff").value().id;
  std::vector<ObjectId> files;
  while (files.size() < 50) {
    files.push_back(client.create_file(directory, std::to_string(files.size()))->attributes.id);
  }
  std::deque<std::jthread> threads;
  while (threads.size() < 4) {
    threads.emplace_back([&](const std::stop_token& stop) {
      for (std::size_t index = 0; !stop.stop_requested(); ++index) {
        EXPECT_TRUE(client.get_attributes(files[index % files.size()]));
      }
    });
  }
  threads.emplace_back([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) write_text_file(b / "large", std::string(4 * kMebibyte, 'x'));
  });

  const Json top = read_json({"top", "--seconds", "2"});
  EXPECT_EQ(top["clients"][0]["pid"], getpid()) << top;
  EXPECT_EQ(top["clients"][0]["main_operation"], "get_attributes");
  EXPECT_EQ(top["users"][0]["uid"], 4321);
  EXPECT_EQ(top["users"][0]["mutations_per_second"], 0);
  EXPECT_EQ(top["directories"][0]["directory"], R"(/lab/job\xff)");
  const Json by_bytes = read_json({"top", "--seconds", "2", "--sort", "bytes", "--depth", "1"});
  EXPECT_EQ(by_bytes["clients"][0]["mountpoint"], b.string()) << by_bytes;
  EXPECT_EQ(by_bytes["directories"][0]["directory"], "/lab");
  EXPECT_THAT(run_admin_command({"top", "--seconds", "0.5"}).output, HasSubstr("REQUESTS/S"));
}

TEST_F(ActivityTest, TopAttributesTemporaryFilesToTheirCreationAndDirectory) {
  std::filesystem::create_directory(a / "scratch");
  const std::jthread job([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_EQ(try_open(a / "scratch/file", O_WRONLY | O_CREAT | O_EXCL), 0);
      std::filesystem::remove(a / "scratch/file");
    }
  });
  const Json top = read_json({"top", "--seconds", "2", "--sort", "mutations"});
  EXPECT_THAT(top["users"][0]["main_operation"].get<std::string>(),
              testing::Not(HasSubstr("write")))
      << top;
  EXPECT_EQ(top["directories"][0]["directory"], "/scratch");
  for (const Json& row : top["directories"]) EXPECT_NE(row["directory"], "(removed)") << top;
}

TEST_F(ActivityTest, HostListShowsIdleMountsUntilTheyEnd) {
  ASSERT_TRUE(wait_until([&] { return list_mounts().size() == 2; }, std::chrono::seconds(20)));
  utsname system{};
  uname(&system);
  EXPECT_EQ(list_mounts()[a]["host"], std::string(system.nodename));
  EXPECT_EQ(list_mounts()[a]["pid"], mount_a->get_pid());
  mount_b->kill_daemon();
  EXPECT_TRUE(wait_until([&] { return !list_mounts().contains(b); }));

  cluster->stop();
  EXPECT_THAT(run_admin_command({"host", "list"}), has_failure(4, "no server has reported"));
  cluster->start();
}

TEST_F(ActivityTest, FirstRemedyOfStatusRepairsTheCluster) {
  cluster->wait_until_replicated();
  EXPECT_EQ(read_json({"status"})["remedies"], Json::array());
  cluster->kill_server(2);
  EXPECT_TRUE(wait_until([&] {
    return run_admin_command({"status"}).output.find("tetherfs remove-server") != std::string::npos;
  }));
  EXPECT_THAT(run_admin_command({"host", "list"}), has_failure(0, "server 2 is left out"));
  cluster->kill_server(3);
  EXPECT_THAT(run_admin_command({"status"}).output,
              testing::AllOf(HasSubstr("tetherfs force-recovery --config"),
                             testing::Not(HasSubstr("tetherfs remove-server"))));

  const std::string command = read_json({"status"})["remedies"][0]["command"];
  const std::string program = make_tetherfs_command({}).front();
  EXPECT_THAT(run_command({"sh", "-c", R"(tetherfs() { "$0" "$@"; }; )" + command, program}),
              has_exit_status(0));
  cluster->wait_until_replicated();
}

}  // namespace
}  // namespace tetherfs::cluster_test
