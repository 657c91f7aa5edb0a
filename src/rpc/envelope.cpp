#include "rpc/envelope.h"

#include <cstdint>
#include <span>

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "base/limits.h"

namespace tetherfs::rpc {
namespace {

using google::protobuf::io::CodedOutputStream;

constexpr std::uint8_t kLengthDelimitedWireType = 2;
constexpr std::uint8_t kPeerBatchTag =
    proto::Envelope::kPeerBatchFieldNumber << 3 | kLengthDelimitedWireType;

// By default the order of a map's items differs between processes, and a simulation would not
// replay.
void serialize_with_sorted_maps(const proto::Envelope& envelope, std::span<char> frame) {
  google::protobuf::io::ArrayOutputStream array(frame.data(), static_cast<int>(frame.size()));
  CodedOutputStream stream(&array);
  stream.SetSerializationDeterministic(true);
  envelope.SerializeWithCachedSizes(&stream);
}

}  // namespace

bool send_envelope(runtime::Connection& connection, const proto::Envelope& envelope) {
  const std::size_t size = envelope.ByteSizeLong();
  if (size > kMaxFrameBytes) return false;
  connection.send_in_place(size, [&](std::span<char> frame) {
    if (envelope.response().has_shard_status()) return serialize_with_sorted_maps(envelope, frame);
    envelope.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(frame.data()));
  });
  return true;
}

bool send_request(runtime::Connection& connection, proto::Request& request) {
  proto::Envelope envelope;
  envelope.unsafe_arena_set_allocated_request(&request);
  const bool is_sent = send_envelope(connection, envelope);
  envelope.unsafe_arena_release_request();
  return is_sent;
}

bool send_response(runtime::Connection& connection, proto::Response& response) {
  proto::Envelope envelope;
  envelope.unsafe_arena_set_allocated_response(&response);
  const bool is_sent = send_envelope(connection, envelope);
  envelope.unsafe_arena_release_response();
  return is_sent;
}

void send_peer_batch(runtime::Connection& connection, std::string_view payload) {
  const std::size_t header_bytes = 1 + CodedOutputStream::VarintSize32(payload.size());
  connection.send_in_place(header_bytes + payload.size(), [&](std::span<char> frame) {
    frame[0] = kPeerBatchTag;
    CodedOutputStream::WriteVarint32ToArray(payload.size(),
                                            reinterpret_cast<std::uint8_t*>(&frame[1]));
    payload.copy(frame.data() + header_bytes, payload.size());
  });
}

std::optional<std::string_view> find_peer_batch(std::string_view frame) {
  if (!frame.starts_with(static_cast<char>(kPeerBatchTag))) return std::nullopt;
  frame.remove_prefix(1);
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(frame.data()),
                                                static_cast<int>(frame.size()));
  std::uint64_t payload_bytes = 0;
  if (!stream.ReadVarint64(&payload_bytes)) return std::nullopt;
  frame.remove_prefix(stream.CurrentPosition());
  return frame.size() == payload_bytes ? std::optional(frame) : std::nullopt;
}

bool parse_envelope(std::string_view frame, proto::Envelope& envelope) {
  return envelope.ParseFromArray(frame.data(), static_cast<int>(frame.size()));
}

}  // namespace tetherfs::rpc
