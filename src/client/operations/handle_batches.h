#pragma once

#include <string>
#include <vector>

#include "client/session.h"
#include "tetherfs/handle.h"

namespace tetherfs::client {

// Implement Client::open_handles and Client::resolve_paths. Each partition has one request in
// progress at a time, so a client that switches servers does not flood the new one, and an
// unavailable partition fails only its own handles.
Task<std::vector<Result<Attributes>>> open_handles(Session& session, Call call,
                                                   std::vector<Handle> handles);
Task<std::vector<Result<std::string>>> resolve_paths(Session& session, Call call,
                                                     std::vector<Handle> handles);

}  // namespace tetherfs::client
