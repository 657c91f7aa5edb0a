#include "mount/takeover/mount_unit.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <string>
#include <thread>

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <systemd/sd-bus.h>

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

// Returns the process id that a successor writes to `group`, that of its predecessor, or 0.
pid_t read_joined_process(const std::string& group) {
  const fs::path root = fs::path(testing::TempDir()) / ("mount-unit-" + std::to_string(getpid()));
  const absl::Cleanup remove_root = [&] { fs::remove_all(root); };
  fs::create_directories(root / group);
  std::ofstream(root / "cgroup") << "1:cpu:/other.mount\n0::/" << group << "\n";
  join_mount_unit(/*proc_directory=*/root, /*cgroup_root=*/root);
  pid_t process = 0;
  std::ifstream(root / group / "cgroup.procs") >> process;
  return process;
}

TEST(MountUnitTest, SuccessorJoinsTheControlGroupOfAMountUnit) {
  EXPECT_EQ(read_joined_process("system.slice/data.mount"), getpid());
}

TEST(MountUnitTest, SuccessorJoinsTheScopeOfItsPredecessor) {
  EXPECT_EQ(read_joined_process("system.slice/tetherfs-mount-1f.scope"), getpid());
}

// Answers one StartTransientUnit, and shows the move in the file "cgroup" only after its reply.
void serve_as_systemd(int socket, const fs::path& proc_directory, bool refuses) {
  sd_bus* bus = nullptr;
  sd_bus_new(&bus);
  sd_bus_set_fd(bus, socket, socket);
  sd_bus_set_server(bus, /*b=*/1, {{1}});
  sd_bus_start(bus);
  sd_bus_message* call = nullptr;
  while (sd_bus_process(bus, &call) >= 0 && call == nullptr)
    sd_bus_wait(bus, /*timeout_usec=*/1000);
  ASSERT_NE(call, nullptr);
  EXPECT_STREQ(sd_bus_message_get_member(call), "StartTransientUnit");
  const char* name = "";
  const char* mode = "";
  const char* property = "";
  unsigned process = 1;
  sd_bus_message_read(call, "ss", &name, &mode);
  sd_bus_message_enter_container(call, 'a', "(sv)");
  sd_bus_message_read(call, "(sv)", &property, "au", 1, &process);
  EXPECT_STREQ(property, "PIDs");
  EXPECT_EQ(process, 0);
  if (refuses) {
    sd_bus_reply_method_errorf(call, SD_BUS_ERROR_ACCESS_DENIED, "refused");
  } else {
    sd_bus_reply_method_return(call, "o", "/job");
    std::ofstream(proc_directory / "cgroup") << "0::/system.slice/" << name << "\n";
  }
  sd_bus_message_unref(call);
  sd_bus_flush_close_unref(bus);
}

TEST(MountUnitTest, DaemonLeavesTheServiceOfItsCallerUnlessSystemdRefuses) {
  const fs::path root = fs::path(testing::TempDir()) / ("mount-scope-" + std::to_string(getpid()));
  const absl::Cleanup remove_root = [&] { fs::remove_all(root); };
  fs::create_directories(root);
  for (const bool refuses : {false, true}) {
    std::ofstream(root / "cgroup") << "0::/system.slice/autofs.service\n";
    std::array<int, 2> sockets{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
    const std::jthread systemd(serve_as_systemd, sockets[0], root, refuses);
    sd_bus* bus = nullptr;
    sd_bus_new(&bus);
    sd_bus_set_fd(bus, sockets[1], sockets[1]);
    sd_bus_start(bus);
    EXPECT_EQ(enter_mount_scope("/data", *bus, root), !refuses);
    sd_bus_flush_close_unref(bus);
  }
}

TEST(MountUnitTest, SuccessorJoinsNoServiceOrSession) {
  EXPECT_EQ(read_joined_process("system.slice/data.service"), 0);
  EXPECT_EQ(read_joined_process("user.slice/session-1.scope"), 0);
}

}  // namespace
}  // namespace tetherfs::mount
