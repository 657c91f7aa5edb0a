#pragma once

#include <cstdint>

#include "protocol/rpc.pb.h"
#include "runtime/tls/key_identity.h"

namespace tetherfs::rpc {

// The user and group that replace 0 for a key that squashes root.
inline constexpr std::uint32_t kNobodyId = 65534;

// Returns whether `sender` may send `request`. Only servers may send a type that is not classified.
[[nodiscard]] bool is_authorized(const runtime::Principal& sender, const proto::Request& request);

// Replaces user and group 0 in the credentials of `request`, and marks them as squashed. The server
// that receives a request from a client does this, so a forwarded request is already squashed.
void squash_root(proto::Request& request);

}  // namespace tetherfs::rpc
