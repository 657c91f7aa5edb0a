#pragma once

namespace tetherfs::mount {

// A setxattr(2) of this name with an empty value accepts the file, so that a job needs no key.
// Nothing is stored or listed, so no copy of a file inherits its acceptance.
inline constexpr const char* kAcceptXattrName = "system.tetherfs.accept";

// A getxattr(2) of this name returns three strings for each writer of the file: its state, the name
// of its host and the id of its host. Each ends with a newline, and is escaped as by escape_name.
inline constexpr const char* kWritersXattrName = "system.tetherfs.writers";
inline constexpr const char* kRegisteredStateName = "registered";
inline constexpr const char* kAbandonedStateName = "abandoned";
inline constexpr const char* kLostStateName = "lost";

}  // namespace tetherfs::mount
