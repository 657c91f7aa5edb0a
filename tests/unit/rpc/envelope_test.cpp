#include "rpc/envelope.h"

#include <memory>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"

namespace tetherfs::rpc {
namespace {

// Keeps the arguments of send_parts, as a connection does whose socket is full.
struct BlockedConnection final : runtime::Connection {
  void start(runtime::ConnectionHandler& /*handler*/) override {}
  void send_in_place(std::size_t /*size*/, runtime::FrameWriter /*write_frame*/) override {}
  void send_parts(std::string_view prefix, const std::shared_ptr<runtime::BorrowedBytes>& body,
                  std::string_view suffix) override {
    queued_prefix = prefix;
    queued_body = body;
    queued_suffix = suffix;
  }
  [[nodiscard]] std::size_t get_queued_bytes() const override { return 0; }
  void set_receive_paused(bool /*is_paused*/) override {}
  [[nodiscard]] runtime::Principal get_peer() const override { return {}; }
  [[nodiscard]] std::string get_refusal() const override { return {}; }

  std::string queued_prefix;
  std::shared_ptr<runtime::BorrowedBytes> queued_body;
  std::string queued_suffix;
};

TEST(RequestSenderTest, ChunkIsCopiedOnlyIfItIsQueuedWhenTheCallEnds) {
  proto::Envelope envelope;
  proto::Request& request = *envelope.mutable_request();
  request.set_call_id(1);
  request.set_history_id(2);  // Follows the chunk in the frame.
  std::string& chunk = *request.mutable_store_chunk()->mutable_data();
  chunk.assign(kMebibyte, 'a');
  const std::string expected_frame = envelope.SerializeAsString();

  BlockedConnection connection;
  std::optional<RequestSender> sender(std::in_place);
  ASSERT_TRUE(sender->send_request(connection, request));
  ASSERT_NE(connection.queued_body, nullptr);
  EXPECT_TRUE(connection.queued_body->get_view().data() == chunk.data());

  sender.reset();
  chunk.assign(kMebibyte, 'b');
  EXPECT_TRUE(connection.queued_prefix + std::string(connection.queued_body->get_view()) +
                  connection.queued_suffix ==
              expected_frame);
}

}  // namespace
}  // namespace tetherfs::rpc
