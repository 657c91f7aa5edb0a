// Uploads over a link that needs minutes for the client's buffers.
#include "base/units.h"
#include "client/extended_file.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;

// Sends chunks in order. An attempt is repeated after 30 s, and its bytes still use the link.
class SlowChunkClient final : public rpc::ChunkClient {
 public:
  SlowChunkClient(runtime::EventLoop& loop, runtime::Duration time_per_byte)
      : loop_(loop), time_per_byte_(time_per_byte) {}

  Task<Result<proto::ChunkReference>> write_chunk(ObjectId /*owner*/, std::uint64_t /*file_offset*/,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime deadline) override {
    for (auto now = loop_.get_monotonic_time(); now < deadline; now = loop_.get_monotonic_time()) {
      idle_time_ = std::max(idle_time_, now) + time_per_byte_ * static_cast<int>(data.size());
      const runtime::MonotonicTime end_time = std::min({idle_time_, now + 30s, deadline});
      const bool is_delivered = end_time == idle_time_;
      co_await runtime::sleep_for(loop_, end_time - now);
      if (is_delivered) co_return proto::ChunkReference();
    }
    co_return Error::kUnavailable;
  }

  Task<Result<std::string>> read_chunk(proto::ChunkReference /*chunk*/, std::uint32_t /*offset*/,
                                       std::uint32_t /*length*/,
                                       runtime::MonotonicTime /*deadline*/) override {
    co_return Error::kUnsupported;
  }

 private:
  runtime::EventLoop& loop_;
  runtime::Duration time_per_byte_;
  runtime::MonotonicTime idle_time_;
};

class SlowUploadTest : public ClientTest {
 protected:
  void create_slow_client(runtime::Duration time_per_byte) {
    feature_version = protocol::kMaxFeatureVersion;
    answer = [](const proto::Request& /*request*/) {
      proto::Response response;
      response.mutable_query()->mutable_get_attributes()->add_items()->mutable_attributes();
      return response;
    };
    runtime::EventLoop& loop = client_process.get_loop();
    client = create_client(loop, client_process.get_network(), config, {}, [&](rpc::ChunkClient&) {
      return std::make_unique<SlowChunkClient>(loop, time_per_byte);
    });
  }
};

TEST_F(SlowUploadTest, UploadsOverASlowLinkSendEachByteOnce) {
  constexpr auto kTimePerByte = 1us;
  create_slow_client(kTimePerByte);
  constexpr int kFileBytes = 64 * kMebibyte;
  const auto file = client->open_file({.id = ObjectId{2}}, std::nullopt);
  ASSERT_TRUE(simulation.run_task(file->write({}, 0, std::string(kFileBytes, 'x'))));
  const auto transfer_time = std::chrono::ceil<std::chrono::seconds>(kTimePerByte * kFileBytes);
  EXPECT_TRUE(simulation.run_task(file->flush({.timeout = transfer_time + 1s})));
}

TEST_F(SlowUploadTest, FlushContinuesOnlyWhileEachTimeoutStoresBytes) {
  create_slow_client(1us);
  const auto file = client->open_file({.id = ObjectId{2}}, std::nullopt);
  ASSERT_TRUE(simulation.run_task(file->write({}, 0, std::string(64 * kMebibyte, 'x'))));
  const auto flush_file = [&](std::chrono::seconds timeout) {
    return simulation.run_task(
        dynamic_cast<ExtendedFile&>(*file).flush_while_progressing({.timeout = timeout}));
  };
  EXPECT_TRUE(flush_file(1s).has_error(Error::kUnavailable));
  EXPECT_TRUE(flush_file(30s));
}

}  // namespace
}  // namespace tetherfs::client
