// Parts of the client library that only a mount uses.
#include <dirent.h>

#include <set>

#include "base/request_limits.h"
#include "base/units.h"
#include "client/config.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using MountClientTest = MountTest;

TEST_F(MountClientTest, LargeTransfersContinueWithoutTheConfiguredServers) {
  const auto servers = client::load_client_config(cluster->get_client_config()).servers;
  client::set_configured_servers(cluster->get_client_config(), std::span(servers).first(1));
  remount_b();
  ASSERT_EQ(try_open(b / "file", O_CREAT), 0);
  cluster->kill_server(1);
  for (const Arguments& operands : {Arguments{"if=/dev/zero", "of=" + (b / "file").string()},
                                    Arguments{"of=/dev/null", "if=" + (b / "file").string()}}) {
    EXPECT_EQ(run_command({"dd", operands[0], operands[1], "bs=1M", "count=1"}).exit_status, 0);
  }
  EXPECT_EQ(std::filesystem::file_size(a / "file"), kMebibyte);
}

TEST_F(MountClientTest, SeekToThePositionAfterDotKeepsTheSnapshot) {
  constexpr int kThreadCount = 2;
  run_concurrently(kThreadCount, [&](int thread_index) {
    for (std::uint32_t index = thread_index; index <= kMaxPageEntries + 1; index += kThreadCount) {
      const auto path = (thread_index == 0 ? a : b) / std::to_string(index);
      ASSERT_EQ(get_errno(mknod(path.c_str(), S_IFREG, 0)), 0);
    }
  });
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(a.c_str()), closedir);
  ASSERT_TRUE(stream && readdir(stream.get()) != nullptr);
  const long position = telldir(stream.get());
  const auto read_remaining_names = [&] {
    std::multiset<std::string> names;
    while (const dirent* entry = readdir(stream.get())) names.emplace(entry->d_name);
    return names;
  };
  const auto expected_names = read_remaining_names();
  ASSERT_EQ(try_rename(b / "0", b / "renamed"), 0);
  seekdir(stream.get(), position);
  EXPECT_TRUE(read_remaining_names() == expected_names);
}

}  // namespace
}  // namespace tetherfs::cluster_test
