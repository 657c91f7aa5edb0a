#include "rpc/envelope.h"

#include <cstdint>
#include <span>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>

#include "base/transport_limits.h"
#include "base/units.h"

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

// Smaller bytes share a TLS record and a system call with their neighbors instead.
constexpr std::size_t kMinBorrowedBytes = 128 * kKibibyte;

// Collects the bytes of a serialized message before and after `body`, the value of a field.
class SplittingStream final : public google::protobuf::io::ZeroCopyOutputStream {
 public:
  explicit SplittingStream(std::string_view body) : body_(body) {}

  [[nodiscard]] bool has_skipped_body() const { return part_ == &suffix_; }
  [[nodiscard]] std::string_view get_prefix() const { return prefix_; }
  [[nodiscard]] std::string_view get_suffix() const { return suffix_; }

  bool Next(void** data, int* size) override {
    *size = kKibibyte;
    part_->resize(part_->size() + kKibibyte);
    *data = &(*part_)[part_->size() - kKibibyte];
    return true;
  }
  void BackUp(int count) override { part_->resize(part_->size() - count); }
  [[nodiscard]] std::int64_t ByteCount() const override {
    return std::ssize(prefix_) + (has_skipped_body() ? std::ssize(body_) : 0) + std::ssize(suffix_);
  }
  [[nodiscard]] bool AllowsAliasing() const override { return true; }
  bool WriteAliasedRaw(const void* data, int size) override {
    if (data == body_.data() && size == std::ssize(body_)) {
      part_ = &suffix_;
    } else {
      part_->append(static_cast<const char*>(data), size);
    }
    return true;
  }

 private:
  std::string_view body_;
  std::string prefix_;
  std::string suffix_;
  std::string* part_ = &prefix_;
};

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

RequestSender::~RequestSender() {
  if (chunk_.use_count() > 1) chunk_->copy_from_owner();
}

bool RequestSender::send_request(runtime::Connection& connection, proto::Request& request) {
  const std::string_view chunk =
      request.has_store_chunk() ? request.store_chunk().data() : request.write_chunk().data();
  if (chunk.size() < kMinBorrowedBytes) return rpc::send_request(connection, request);

  proto::Envelope envelope;
  envelope.unsafe_arena_set_allocated_request(&request);
  const absl::Cleanup release_request = [&] { envelope.unsafe_arena_release_request(); };
  if (envelope.ByteSizeLong() > kMaxFrameBytes) return false;
  SplittingStream parts(chunk);
  {
    CodedOutputStream stream(&parts);
    stream.EnableAliasing(true);
    envelope.SerializeWithCachedSizes(&stream);
  }
  if (!parts.has_skipped_body()) return send_envelope(connection, envelope);
  if (!chunk_) chunk_ = std::make_shared<runtime::BorrowedBytes>(chunk);
  connection.send_parts(parts.get_prefix(), chunk_, parts.get_suffix());
  return true;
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
