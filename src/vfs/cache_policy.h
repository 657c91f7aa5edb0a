#pragma once

#include <chrono>
#include <cstdint>

#include "base/limits.h"

namespace tetherfs::vfs {

// Which files a read-only descriptor reads through the kernel's page cache, if the kernel leaves a
// choice. It affects the speed, and when a reader sees an overwrite, but no rule depends on it.
struct CachePolicy {
  // The client caches the inline data of a smaller file, so its direct reads need no request.
  std::uint64_t min_file_bytes = kMaxInlineBytes + 1;
  // A file that was modified more recently may be growing, and each growth drops its pages.
  std::chrono::seconds min_file_age = std::chrono::minutes(1);
};

}  // namespace tetherfs::vfs
