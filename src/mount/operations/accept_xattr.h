#pragma once

namespace tetherfs::mount {

// A setxattr(2) of this name with an empty value accepts the file, so that a job needs no key.
// Nothing is stored or listed, so no copy of a file inherits its acceptance.
inline constexpr const char* kAcceptXattrName = "system.tetherfs.accept";

}  // namespace tetherfs::mount
