#pragma once

#include <cstdint>
#include <optional>

namespace tetherfs {

struct ClientOptions {
  // Sends every request to the server with this id, which forwards what it cannot answer. Calls
  // fail while that server is unreachable. Empty routes each request to its partition's leader.
  std::optional<std::uint32_t> pinned_server;
};

}  // namespace tetherfs
