#pragma once

#include <cstdint>

#include "protocol/rpc.pb.h"
#include "runtime/tls/key_identity.h"

namespace tetherfs::rpc {

// The user and group that replace 0 for a key that squashes root.
inline constexpr std::uint32_t kNobodyId = 65534;

// Returns whether `sender` may send `request`. Only servers may send a type that is not classified.
[[nodiscard]] bool is_authorized(const runtime::Principal& sender, const proto::Request& request);

// Returns whether a server that may have missed a revocation handles `request` from `sender`.
[[nodiscard]] bool is_permitted_without_trust_lease(const runtime::Principal& sender,
                                                    const proto::Request& request);

// Writes the restrictions of `sender` into `request`: its projects, and kNobodyId for user and
// group 0 if it squashes root. A request from a server keeps those of the client that it is
// forwarded for.
void apply_key_restrictions(const runtime::Principal& sender, proto::Request& request);

}  // namespace tetherfs::rpc
