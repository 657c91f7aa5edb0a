// A reader that fetches a chunk more slowly than a writer replaces it.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFileBytes = 2 * kMaxInlineBytes;

class DelayedChunkClient final : public rpc::ChunkClient {
 public:
  DelayedChunkClient(runtime::EventLoop& loop, rpc::ChunkClient& chunks, runtime::Duration delay)
      : loop_(loop), chunks_(chunks), delay_(delay) {}

  Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t file_offset,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime deadline) override {
    return chunks_.write_chunk(owner, file_offset, std::move(data), deadline);
  }

  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length,
                                       runtime::MonotonicTime deadline) override {
    co_await runtime::sleep_for(loop_, delay_);
    co_return co_await chunks_.read_chunk(std::move(chunk), offset, length, deadline);
  }

 private:
  runtime::EventLoop& loop_;
  rpc::ChunkClient& chunks_;
  runtime::Duration delay_;
};

Task<void> overwrite_repeatedly(runtime::EventLoop& loop, Client& writer, ObjectId file) {
  while (true) {
    EXPECT_TRUE(co_await writer.write({}, file, 0, std::string(kFileBytes, 'x'), Via::kHandle));
    co_await runtime::sleep_for(loop, 200ms);
  }
}

// The parameter is the duration of a fetch. The least retention of a replaced chunk is 6 s.
using SlowReaderTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(, SlowReaderTest, testing::Values(3, 40));

TEST_P(SlowReaderTest, ReadFinishesWhileItsChunkIsReplacedSteadily) {
  SimulatedCluster cluster;
  simulation::Simulation& simulation = cluster.get_simulation();
  simulation.run_for(5s);
  const auto writer = cluster.create_client();
  const ObjectId file =
      simulation.run_task(writer->create_file({}, kRootId, "file", {})).value().attributes.id;
  runtime::TaskScope scope;
  scope.spawn(overwrite_repeatedly(cluster.get_client_loop(), *writer, file));
  simulation.run_for(1s);

  simulation::Process process(simulation, "client:1");
  client::ClientConfig config;
  config.servers.push_back({ServerId{1}, SimulatedCluster::get_address(1)});
  const auto reader = client::create_client(
      process.get_loop(), process.get_network(), config, {}, [&](rpc::ChunkClient& chunks) {
        return std::make_unique<DelayedChunkClient>(process.get_loop(), chunks, GetParam() * 1s);
      });
  const auto content = simulation.run_task(
      reader->read({.timeout = GetParam() * 3s}, file, 0, kFileBytes, Via::kHandle));
  ASSERT_TRUE(content);
  EXPECT_EQ(content->data, std::string(kFileBytes, 'x'));
}

}  // namespace
}  // namespace tetherfs::server
