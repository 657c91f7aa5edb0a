#pragma once

#include <unistd.h>

#include <filesystem>
#include <string>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {

// Runs shell scripts in their own mount namespace, as root or as in a rootless container.
class ContainerScriptTest : public MountTest {
 protected:
  enum class Root : std::uint8_t { kOfHost, kOfUserNamespace };

  // The host's uid and gid of the root of the user namespace.
  static constexpr int kUserId = 1001;
  static constexpr std::string_view kRootlessIdMap = "0 1001 1\n1 100000 65536\n";

  ContainerScriptTest() { pid_namespace = PidNamespace::kShared; }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "mapping several ids requires root";
    MountTest::SetUp();
  }

  static CommandResult run_script(Root root, const std::filesystem::path& directory,
                                  const std::string& script,
                                  std::string_view id_map = kRootlessIdMap) {
    if (root == Root::kOfHost)
      return run_command({"unshare", "--mount", "--wd", directory, "bash", "-c", script});
    const std::string id = std::to_string(kUserId);
    Process process({"setpriv", "--reuid", id, "--regid", id, "--clear-groups", "unshare", "--user",
                     "--mount", "--wd", directory, "sh", "-c",
                     "until grep -q . /proc/self/gid_map; do sleep 0.01; done; exec bash -c \"$0\"",
                     script});
    const std::filesystem::path proc_directory = fmt::format("/proc/{}", process.get_pid());
    EXPECT_TRUE(wait_until([&] { return read_text_file(proc_directory / "uid_map").empty(); }));
    for (const char* name : {"uid_map", "gid_map"}) write_text_file(proc_directory / name, id_map);
    return process.wait_for_exit();
  }

  // `script` must succeed in the new directory "job" of the mount `a`, and print what it prints on
  // the local file system.
  void expect_local_behavior(Root root, const std::string& script) const {
    const auto run_in_new_directory = [&](const std::filesystem::path& parent) {
      std::filesystem::create_directory(parent / "job");
      EXPECT_EQ(chown((parent / "job").c_str(), kUserId, kUserId), 0);
      const CommandResult result = run_script(root, parent / "job", "set -e; exec 2>&1\n" + script);
      EXPECT_THAT(result, has_exit_status(0)) << parent;
      return result.output;
    };
    EXPECT_EQ(run_in_new_directory(a), run_in_new_directory(cluster->get_scratch_directory()));
    EXPECT_THAT(run_tetherfs({"fsck", "--config", cluster->get_admin_config()}),
                has_exit_status(0));
  }
};

}  // namespace tetherfs::cluster_test
