#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace tetherfs {

struct ClientOptions {
  // Sends every request to the server with this id, which forwards what it cannot answer. Calls
  // fail while that server is unreachable. Empty routes each request to its partition's leader.
  std::optional<std::uint32_t> pinned_server;
  // The memory for cached names, attributes and small files. 0 turns caching off. Empty means
  // `cache_mib` of the config file, or 0 with a `pinned_server`.
  std::optional<std::size_t> cache_bytes{};
};

}  // namespace tetherfs
