#pragma once

#include <string>
#include <string_view>

#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs {

// A persistent reference to one object. It holds no path, parent or server, so it survives renames,
// failovers and restarts. Saving a handle does not keep its object from being deleted.
struct Handle {
  FileSystemId file_system{};
  ObjectId id{};

  bool operator==(const Handle&) const = default;
};

// Returns the text form: a format version, both ids and a checksum, in hexadecimal.
[[nodiscard]] std::string encode_handle(const Handle& handle);

// Returns Error::kInvalidHandle unless `text` is an intact result of encode_handle.
Result<Handle> decode_handle(std::string_view text);

}  // namespace tetherfs
