#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <future>
#include <string>

#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

// The mount `a` appends while a reply that shows the empty file is on its way to the mount `b`.
class MountEarlyEndTest : public ProxiedMountTest {
 protected:
  void open_descriptors(const std::string& name) {
    write_text_file(a / name, std::string(40'000, 'o'));
    reader_ = open_cached_reader(b / name);
    appender_ = open_file(a / name, O_WRONLY | O_APPEND | O_DSYNC);
  }

  void delay_replies(const std::string& name) {
    proxy->delay_frames([this, id = get_stat(a / name).st_ino](const ClusterProxy::Frame& frame) {
      const proto::Response& response = frame.envelope.response();
      const auto& items = response.query().get_attributes().items();
      const proto::Attributes& file = response.has_mutation() ? response.mutation().attributes()
                                      : items.empty()         ? response.query().read().attributes()
                                                              : items[0].attributes();
      if (file.id() != id || file.size() != 0) return 0ms;
      ++delayed_reply_count_;
      return 100ms;
    });
  }

  [[nodiscard]] ssize_t read_first_byte() const {
    char byte = 0;
    return pread(reader_.get(), &byte, 1, 0);
  }

  // Appends once `reply_count` replies have been delayed or `call` has returned, and then reads.
  template <typename T>
  void append_and_read(const std::future<T>& call, int reply_count) const {
    while (delayed_reply_count_ < reply_count && call.wait_for(1ms) != std::future_status::ready) {
    }
    ASSERT_EQ(try_write(appender_, "new"), 0);
    EXPECT_EQ(read_first_byte(), 1);
  }

  FileDescriptor reader_;
  FileDescriptor appender_;
  std::atomic<int> delayed_reply_count_ = 0;
};

TEST_F(MountEarlyEndTest, CachedReadSeesAnAppendThatFollowsARemoteTruncation) {
  for (int round = 0; round < 6; ++round) {
    const std::string name = std::to_string(round);
    open_descriptors(name);
    ASSERT_EQ(get_errno(ftruncate(appender_.get(), 0)), 0);
    delay_replies(name);
    delayed_reply_count_ = 0;
    append_and_read(std::async(std::launch::async, [this] { return read_first_byte(); }),
                    round + 1);
  }
}

TEST_F(MountEarlyEndTest, CachedReadSeesAnAppendThatFollowsALocalTruncation) {
  open_descriptors("f");
  delay_replies("f");
  const auto truncate_file = [this] { std::filesystem::resize_file(b / "f", 0); };
  append_and_read(std::async(std::launch::async, truncate_file), /*reply_count=*/1);
}

}  // namespace
}  // namespace tetherfs::cluster_test
