// `host evict`, `host readmit` and the Slurm hook. Both mounts are on the evicted host.
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <memory>

#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/support/build_paths.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class HostEvictionTest : public MountTest {
 protected:
  HostEvictionTest() {
    std::array<char, 256> name{};
    gethostname(name.data(), name.size() - 1);
    host = name.data();
  }

  [[nodiscard]] CommandResult run_host_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), "host");
    arguments.insert(arguments.end(), {"--config", cluster->get_admin_config()});
    return run_tetherfs(arguments);
  }

  // Returns once `mount` has failed the descriptor, which shows that it knows of the eviction.
  static bool wait_for_revocation(const FileDescriptor& file) {
    return wait_until([&file] { return get_errno(fsync(file.get())) == EIO; });
  }

  std::string host;
};

TEST_F(HostEvictionTest, HostChangesNothingUntilItIsReadmittedAlsoThroughATakeover) {
  write_text_file(a / "out.tmp", "complete");
  const FileDescriptor log = open_file(a / "log", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_THAT(run_host_command({"evict", host}), has_exit_status(0));
  EXPECT_THAT(run_host_command({"evicted"}), has_output(host + "\n"));
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), EIO);
  EXPECT_EQ(try_open(a / "out.tmp", O_WRONLY), EIO);
  EXPECT_EQ(try_open(a / "new", O_WRONLY | O_CREAT), EIO);
  EXPECT_EQ(read_content(b / "out.tmp"), "complete");
  ASSERT_TRUE(wait_for_revocation(log));
  mount_a->restart_daemon();

  EXPECT_THAT(run_host_command({"readmit", host, "other"}),
              has_output("Readmitted " + host + ".\nother is not evicted.\n"));
  EXPECT_EQ(try_rename(a / "out.tmp", a / "out"), 0);
  EXPECT_EQ(try_write(log, "late"), EIO);
  EXPECT_EQ(read_content(b / "log"), "");
  EXPECT_THAT(run_host_command({"evicted"}), has_output(""));
}

TEST_F(HostEvictionTest, ChangeSucceedsAfterAReadmissionThatMostServersHaveNotStored) {
  {
    const std::array logs{open_file(a / "a.log", O_WRONLY | O_CREAT),
                          open_file(b / "b.log", O_WRONLY | O_CREAT)};
    ASSERT_THAT(run_host_command({"evict", host}), has_exit_status(0));
    for (const FileDescriptor& log : logs) ASSERT_TRUE(wait_for_revocation(log));
  }
  std::list<Process> slow_servers;
  for (const int server : {2, 3}) {
    cluster->kill_server(server);
    Arguments command = make_server_command(*cluster, server);
    command.insert(command.begin(), {"env", make_preload_variable("slow_map_store")});
    slow_servers.emplace_back(command);
    cluster->wait_until_replicated();
  }

  ASSERT_THAT(run_host_command({"readmit", host}), has_exit_status(0));
  EXPECT_EQ(try_open(a / "a.new", O_WRONLY | O_CREAT), 0);
  EXPECT_EQ(try_open(b / "b.new", O_WRONLY | O_CREAT), 0);
  // An unmount needs the servers.
  mount_a.reset();
  mount_b.reset();
}

TEST_F(HostEvictionTest, DeclarationEvictsFirstAndBadInputIsRefused) {
  EXPECT_THAT(run_host_command({"declare-dead", host}), has_exit_status(0));
  EXPECT_EQ(try_open(a / "new", O_WRONLY | O_CREAT), EIO);
  EXPECT_THAT(run_host_command({"evict", std::string(256, 'x')}), has_failure(1, "256 bytes"));
  EXPECT_THAT(run_tetherfs({"host", "readmit", "--config", cluster->get_client_config(), host}),
              has_failure(1, "admin key"));
}

TEST_F(HostEvictionTest, SlurmHookEvictsDownNodesOnlyBeforeARestartedJob) {
  const fs::path directory = cluster->get_admin_config().parent_path() / "bin";
  fs::create_directory(directory);
  fs::create_symlink(kTetherfsBinary, directory / "tetherfs");
  write_text_file(directory / "sinfo", R"(#!/bin/sh
case "$*" in
  *--states=down*) printf 'node1\nnode2\nnode1\n' ;;
  *--nodes=*) echo "$SLURM_JOB_NODELIST" ;;
esac
)");
  fs::permissions(directory / "sinfo", fs::perms::owner_all);
  const auto run_hook = [&](const std::string& restart_count, const std::string& node) {
    EXPECT_THAT(
        run_command({"env", "PATH=" + directory.native() + ":/usr/bin:/bin",
                     "TETHERFS_ADMIN_CONFIG=" + cluster->get_admin_config().native(),
                     "SLURM_JOB_RESTART_COUNT=" + restart_count, "SLURM_JOB_NODELIST=" + node,
                     fs::path(kExamplesDirectory) / "../packaging/slurm/prolog-slurmctld"}),
        has_exit_status(0));
    return run_host_command({"evicted"});
  };
  EXPECT_THAT(run_hook("0", "node3"), has_output(""));
  EXPECT_THAT(run_hook("1", "node3"), has_output("node1\nnode2\n"));
  EXPECT_THAT(run_hook("0", "node2"), has_output("node1\n"));
}

class EvictedCallTest : public ProxiedMountTest, public testing::WithParamInterface<PidNamespace> {
 protected:
  EvictedCallTest() { pid_namespace = GetParam(); }

  void run_host_command(const std::string& command) const {
    std::array<char, 256> host{};
    gethostname(host.data(), host.size() - 1);
    ASSERT_THAT(
        run_tetherfs({"host", command, host.data(), "--config", cluster->get_admin_config()}),
        has_exit_status(0));
  }

  static bool is_waiting_for_upcall(pid_t thread_id) {
    const fs::path thread = fs::path("/proc/self/task") / std::to_string(thread_id);
    return thread_id != 0 && read_text_file(thread / "wchan") == "request_wait_answer";
  }
};
INSTANTIATE_TEST_SUITE_P(Callers, EvictedCallTest,
                         testing::Values(PidNamespace::kShared, PidNamespace::kOwn));

TEST_P(EvictedCallTest, CallThatBlocksBeforeTheEvictionFailsAfterTheReadmission) {
  mount_a.emplace(*cluster, "job", Arguments{"--config", proxy->add_client_host()}, pid_namespace);
  a = mount_a->get_path();
  using Call = std::function<int(const fs::path&)>;
  const std::map<std::string, Call> calls = {
      {"open", [](const fs::path& path) { return try_open(path, O_WRONLY | O_CREAT | O_TRUNC); }},
      {"create", [](const fs::path& path) { return try_open(path.native() + "2", O_CREAT); }},
      {"unlink", [](const fs::path& path) { return get_errno(unlink(path.c_str())); }},
      {"rename", [](const fs::path& path) { return try_rename(path, path.native() + "2"); }},
      {"chmod", [](const fs::path& path) { return get_errno(chmod(path.c_str(), 0400)); }},
      {"link",
       [](const fs::path& path) {
         return get_errno(link(path.c_str(), (path.native() + "2").c_str()));
       }},
      {"mkdir",
       [](const fs::path& path) { return get_errno(mkdir((path.native() + "2").c_str(), 0700)); }}};
  for (const auto& [name, call] : calls) {
    fs::create_directory(b / name);
    write_text_file(b / name / "out", "first");
  }
  // The calls stay blocked until the mount has learned of the eviction and the readmission.
  const auto is_blocked = std::make_shared<std::atomic<bool>>(false);
  const auto has_map_request = std::make_shared<std::atomic<bool>>(false);
  const auto is_readmitted = std::make_shared<std::atomic<bool>>(false);
  proxy->discard_frames([=](const ClusterProxy::Frame& frame) {
    if (!frame.host_index) return false;
    const proto::Request& request = frame.envelope.request();
    if (request.has_get_cluster_map()) {
      if (!*is_readmitted) return true;
      *has_map_request = true;
    }
    if (request.has_query()) *is_blocked = true;
    return request.has_query();
  });
  std::map<std::string, std::future<int>> errors;
  for (const auto& [name, call] : calls) {
    const auto thread_id = std::make_shared<std::atomic<pid_t>>(0);
    errors[name] = std::async(std::launch::async, [thread_id, call, path = a / name / "out"] {
      *thread_id = gettid();
      return call(path);
    });
    EXPECT_TRUE(wait_until([&] { return is_waiting_for_upcall(*thread_id); })) << name;
  }
  EXPECT_TRUE(wait_until([&] { return is_blocked->load(); }));
  EXPECT_EQ(errors["open"].wait_for(std::chrono::seconds(2)), std::future_status::timeout);
  run_host_command("evict");
  run_host_command("readmit");
  *is_readmitted = true;
  EXPECT_TRUE(wait_until([&] { return has_map_request->load(); }));
  proxy->heal();

  for (auto& [name, error] : errors) {
    EXPECT_EQ(error.get(), EIO) << name;
    EXPECT_EQ(read_content(b / name / "out"), "first") << name;
    EXPECT_EQ(try_stat(b / name / "out2"), ENOENT) << name;
  }
  EXPECT_TRUE(wait_until([&] { return try_open(a / "new", O_WRONLY | O_CREAT) == 0; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
