#include "metadata/writers/subtree_walk.h"

#include <chrono>
#include <vector>

#include <gtest/gtest.h>

#include "runtime/timer.h"
#include "simulation/runtime/process.h"

namespace tetherfs::metadata {
namespace {

// `kDirectory` has two pages, and the second has the written file. An intent prevents the first
// read of that page, and leaves the version unchanged. The next request reaches its entry limit
// before `kDirectory`.
class SubtreeWalkTest : public testing::Test, public rpc::Caller {
 protected:
  static constexpr ObjectId kDirectory = make_object_id(GroupId{1}, 1);
  static constexpr ObjectId kFile = make_object_id(GroupId{1}, 2);

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime /*deadline*/) override {
    co_await runtime::sleep_for(loop_, std::chrono::milliseconds(1));
    proto::Response response;
    for (const proto::DirectoryPosition& position : request.read_subtree().directories())
      read_page(position, *response.mutable_read_subtree());
    co_return response;
  }

  void read_page(proto::DirectoryPosition position, proto::ReadSubtreeReply& reply) {
    ++read_count_;
    if (read_count_ == 2) {
      reply.set_is_changing(true);
      reply.add_changing_directories(position.directory());
    } else if (read_count_ == 3) {
      *reply.add_directories() = position;
    } else if (position.after_cookie() == 0) {
      reply.add_versions()->set_directory(position.directory());
      position.set_after_cookie(1);
      *reply.add_directories() = position;
    } else {
      reply.add_written_files(to_underlying(kFile));
    }
  }

  simulation::Simulation simulation_;
  simulation::Process process_{simulation_, "server:1"};
  runtime::EventLoop& loop_ = process_.get_loop();
  PartitionMonitor partitions_{loop_, *this};
  int read_count_ = 0;
};

TEST_F(SubtreeWalkTest, ChangedDirectoryThatAReplyReturnsUnreadIsRequestedAgain) {
  const Result<std::vector<ObjectId>> files = simulation_.run_task(walk_subtree(
      loop_, partitions_, kDirectory, /*max_request_count=*/16, /*max_repetition_count=*/2));
  ASSERT_TRUE(files);
  EXPECT_EQ(*files, std::vector{kFile});
}

}  // namespace
}  // namespace tetherfs::metadata
