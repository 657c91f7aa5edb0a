// Arbitrary envelopes and corrupt encodings of them, from any role, against an RpcServer.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <string_view>

#include <absl/strings/ascii.h>

#include "base/check.h"
#include "base/transport_limits.h"
#include "fuzz/generators.h"
#include "rpc/connections/handshake.h"
#include "rpc/envelope.h"
#include "rpc/rpc_server.h"
#include "simulation/runtime/process.h"

namespace tetherfs::fuzz {
namespace {

using runtime::Principal;
using runtime::Role;

constexpr rpc::ServerIdentity kServer{.file_system_id = 7, .endpoint = {ServerId{1}, 0}};
constexpr ServerId kPeerServer{2};
constexpr Principal kSenders[] = {{.role = Role::kClient},
                                  {.role = Role::kClient, .squashes_root = true},
                                  {.role = Role::kAdmin},
                                  {.role = Role::kServer, .server = kPeerServer}};

bool is_acceptable(const proto::Hello& hello, const Principal& sender) {
  return hello.file_system_id() == kServer.file_system_id &&
         ServerId{hello.expected_server()} == kServer.endpoint.server &&
         ServerId{hello.sender_server()} == sender.server &&
         hello.min_protocol_version() <=
             std::min(hello.max_protocol_version(), kMaxProtocolVersion) &&
         hello.max_protocol_version() >= kMinProtocolVersion;
}

// Both ends of the connection: checks what reaches the server's handler, and what returns.
class SessionChecker final : public rpc::InboundHandler, public runtime::ConnectionHandler {
 public:
  explicit SessionChecker(const Principal& sender) : sender_(sender) {}

  void record_first_frame(std::string_view frame) {
    proto::Envelope envelope;
    is_handshake_valid_ = rpc::parse_envelope(frame, envelope) && envelope.has_hello() &&
                          is_acceptable(envelope.hello(), sender_);
  }

  Task<proto::Response> handle_request(proto::Request& request) override {
    check(is_handshake_valid_, "a request follows a valid handshake");
    check(unanswered_call_ids_.insert(request.call_id()).second &&
              !answered_call_ids_.contains(request.call_id()),
          "a call id is executed at most once");
    const bool is_between_servers = request.has_prepare() || request.has_resolve() ||
                                    request.has_store_chunk() || request.has_delete_chunks() ||
                                    request.has_fence_chunks();
    check(!is_between_servers || sender_.role == Role::kServer, "only a server acts as one");
    const bool is_administrative =
        request.has_change_membership() || request.has_add_trust_policy();
    check(!is_administrative || sender_.role != Role::kClient, "a client cannot administer");
    const bool is_root = (request.has_mutation() && request.mutation().credentials().uid() == 0) ||
                         (request.has_query() && request.query().credentials().uid() == 0);
    check(!is_root || !sender_.squashes_root, "a key that squashes root never acts as root");
    co_return proto::Response();
  }

  bool handle_peer_batch(rpc::Endpoint sender, std::string_view payload) override {
    check(is_handshake_valid_ && sender_.role == Role::kServer && sender.server == kPeerServer,
          "a peer batch is from the authenticated server");
    return !payload.empty();
  }

  void on_frame(std::string_view frame) override {
    proto::Envelope envelope;
    check(rpc::parse_envelope(frame, envelope), "the server's frames parse");
    if (envelope.has_hello_reply()) {
      is_accepted_ = envelope.hello_reply().refusal().empty();
      check(is_accepted_ == is_handshake_valid_, "exactly the valid handshakes are accepted");
    }
    if (envelope.has_response() && envelope.response().error() == 0) {
      check(unanswered_call_ids_.erase(envelope.response().call_id()) == 1,
            "a successful response answers an executed request");
      answered_call_ids_.insert(envelope.response().call_id());
    }
  }

  void on_close() override { is_closed_ = true; }

  void check_final_state() const {
    check(is_closed_ || (is_accepted_ && unanswered_call_ids_.empty()),
          "an open connection was accepted and has all its responses");
  }

 private:
  Principal sender_;
  bool is_handshake_valid_ = false;
  bool is_accepted_ = false;
  bool is_closed_ = false;
  std::set<std::uint64_t> unanswered_call_ids_;
  std::set<std::uint64_t> answered_call_ids_;
};

std::string consume_frame(Input& input, const FieldValues& likely_values, bool is_first) {
  proto::Envelope envelope;
  if (consume_one_in(input, 8)) {
    fill_message(input, likely_values, envelope);
  } else if (is_first) {
    fill_message(input, likely_values, *envelope.mutable_hello());
  } else {
    fill_message(input, likely_values, *envelope.mutable_request());
  }
  std::string frame = envelope.SerializeAsString();
  if (consume_one_in(input, 16)) corrupt_sector(input, frame);
  if (consume_one_in(input, 32)) frame.resize(consume_integer(input) % (frame.size() + 1));
  return frame;
}

// The other side of the handshake. Its result is logged.
void check_hello_reply(Input& input) {
  proto::HelloReply reply;
  fill_message(input, {}, reply);
  const std::string refusal =
      rpc::find_refusal(reply, consume_element(input, kSenders), kPeerServer);
  check(std::ranges::all_of(refusal, absl::ascii_isprint), "a refusal is printable");
  check(!refusal.empty() || (reply.shard_count() > 0 && reply.refusal().empty()),
        "an accepted reply has a shard and no refusal");
}

}  // namespace

void fuzz_session(Input& input) {
  check_hello_reply(input);

  const Principal sender = consume_element(input, kSenders);
  simulation::Simulation simulation;
  simulation::Process server_process(simulation, "server-1:1");
  simulation::Process sender_process(simulation, "sender:1");
  simulation.get_network().set_principal(sender_process.get_address(), sender);
  SessionChecker checker(sender);
  const rpc::RpcServerOptions options{.max_active_requests = 4};
  const rpc::RpcServer server(server_process.get_loop(), server_process.get_network(), kServer,
                              checker, options);
  const auto connection = sender_process.get_network().connect(server_process.get_address(), 0);
  connection->start(checker);

  FieldValues likely_values = {{"file_system_id", {kServer.file_system_id}},
                               {"expected_server", {to_underlying(kServer.endpoint.server)}},
                               {"sender_server", {to_underlying(sender.server)}},
                               {"min_protocol_version", {kMinProtocolVersion}},
                               {"max_protocol_version", {kMaxProtocolVersion}}};
  const std::string first_frame = consume_frame(input, likely_values, true);
  checker.record_first_frame(first_frame);
  connection->send(first_frame);
  for (std::uint64_t index = 1; input.remaining_bytes() > 0; ++index) {
    likely_values["call_id"] = {index, index + 1};
    connection->send(consume_frame(input, likely_values, false));
    if (input.ConsumeBool()) simulation.run_for(std::chrono::milliseconds(1));
  }
  simulation.run_for(2 * options.handshake_timeout);
  checker.check_final_state();
}

}  // namespace tetherfs::fuzz
