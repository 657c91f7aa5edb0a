#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <utility>

#include "mount/kernel_types.h"
#include "mount/reply.h"

namespace tetherfs::mount {

// Returns the reply to a READDIR, with as many of `entries` as fit in `max_bytes`.
[[nodiscard]] inline DataReply encode_entries(fuse_req_t request,
                                              std::span<const DirectoryEntry> entries,
                                              std::size_t max_bytes) {
  std::string buffer(max_bytes, '\0');
  std::size_t used_bytes = 0;
  for (const DirectoryEntry& entry : entries) {
    const struct stat attributes = to_stat({.id = entry.id, .type = entry.type});
    const std::size_t entry_bytes =
        fuse_add_direntry(request, buffer.data() + used_bytes, max_bytes - used_bytes,
                          entry.name.c_str(), &attributes, static_cast<off_t>(entry.cookie));
    if (entry_bytes > max_bytes - used_bytes) break;
    used_bytes += entry_bytes;
  }
  buffer.resize(used_bytes);
  return {std::move(buffer)};
}

}  // namespace tetherfs::mount
