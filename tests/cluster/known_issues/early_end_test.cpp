#include <unistd.h>

#include <atomic>
#include <chrono>
#include <filesystem>
#include <future>
#include <string>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_data_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

class KnownIssueEarlyEndTest : public ProxiedMountTest {
 protected:
  std::atomic<std::uint64_t> file_id_ = 0;
  std::atomic<int> delayed_reply_count_ = 0;
};

TEST_F(KnownIssueEarlyEndTest, CachedReadMissesAnAppendThatFollowsARemoteTruncation) {
  proxy->delay_frames([this](const ClusterProxy::Frame& frame) {
    const proto::QueryReply& reply = frame.envelope.response().query();
    const auto& items = reply.get_attributes().items();
    const proto::Attributes& file =
        items.empty() ? reply.read().attributes() : items[0].attributes();
    if (file.id() == 0 || file.id() != file_id_ || file.size() != 0) return 0ms;
    ++delayed_reply_count_;
    return 100ms;
  });
  bool has_ended_early = false;
  for (int round = 0; round < 30 && !has_ended_early; ++round) {
    const std::string name = std::to_string(round);
    write_text_file(a / name, std::string(40'000, 'o'));
    const FileDescriptor reader = open_cached_reader(b / name);
    const FileDescriptor writer = open_file(a / name, O_WRONLY | O_APPEND | O_DSYNC);
    const auto read_byte = [&reader] {
      char byte = 0;
      return pread(reader.get(), &byte, 1, 0);
    };
    file_id_ = get_stat(a / name).st_ino;
    ASSERT_EQ(get_errno(ftruncate(writer.get(), 0)), 0);
    delayed_reply_count_ = 0;
    auto first_read = std::async(std::launch::async, read_byte);
    // The append must follow the last query of the first read.
    while (delayed_reply_count_ <= round % 3 &&
           first_read.wait_for(1ms) != std::future_status::ready) {
    }
    ASSERT_EQ(try_write(writer, "new"), 0);
    has_ended_early = read_byte() == 0;
  }
  expect_known_race(has_ended_early, "pread returns 0 bytes after an append has returned");
}

}  // namespace
}  // namespace tetherfs::cluster_test
