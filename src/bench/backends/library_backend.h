#pragma once

#include <chrono>

#include "bench/backends/backend.h"
#include "client/config.h"

namespace tetherfs::bench {

struct LibraryOptions {
  // Look up each directory by its path from the root instead of using its id.
  bool uses_paths = false;
  bool disables_cache = false;
  // How long one call retries before it fails.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
};

// Returns a factory of backends that each have their own Client, with the process's credentials.
[[nodiscard]] BackendFactory make_library_factory(client::ClientConfig config,
                                                  LibraryOptions options);

}  // namespace tetherfs::bench
