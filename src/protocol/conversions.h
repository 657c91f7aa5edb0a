#pragma once

#include <cstdint>

#include "protocol/namespace.pb.h"
#include "tetherfs/types.h"

// Converts between the public types and their protobuf messages. Nothing is validated.
namespace tetherfs::protocol {

[[nodiscard]] inline std::int64_t encode_time(Timestamp time) {
  return time.time_since_epoch().count();
}

[[nodiscard]] inline Timestamp decode_time(std::int64_t nanoseconds) {
  return Timestamp(std::chrono::nanoseconds(nanoseconds));
}

void encode(const Credentials& credentials, proto::Credentials& message);
[[nodiscard]] Credentials decode(const proto::Credentials& message);

void encode(const Attributes& attributes, proto::Attributes& message);
[[nodiscard]] Attributes decode(const proto::Attributes& message);

[[nodiscard]] DirectoryEntry decode(const proto::Entry& message);

// Sets every field of `message` except `object` and `via_descriptor`.
void encode(const AttributeChanges& changes, proto::SetAttributesRequest& message);

}  // namespace tetherfs::protocol
