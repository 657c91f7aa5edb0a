// Gives each privileged test process its own loopback interface. Otherwise a test that starts while
// a server of another test is down can take that server's port.
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <gtest/gtest.h>
#include <net/if.h>

#include "runtime/file_descriptor.h"

namespace tetherfs::cluster_test {
namespace {

class NetworkNamespace : public testing::Environment {
 public:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0) return;
    const runtime::FileDescriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
    ASSERT_EQ(ioctl(control.get(), SIOCSIFFLAGS, &request), 0);
  }
};

[[maybe_unused]] const testing::Environment* const kEnvironment =
    testing::AddGlobalTestEnvironment(new NetworkNamespace);

}  // namespace
}  // namespace tetherfs::cluster_test
