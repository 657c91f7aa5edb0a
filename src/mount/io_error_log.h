#pragma once

#include <string>
#include <string_view>

#include "mount/fuse.h"
#include "tetherfs/result.h"
#include "tetherfs/task.h"

// EIO has many causes and tells the caller none of them, so each one gets a line in the log.
namespace tetherfs::mount {

class Upcall;

// The file that an upcall acts on: `node`, or the entry `name` in it. For a RENAME or a LINK, that
// is the source.
struct Operand {
  fuse_ino_t node = 0;
  std::string name{};
};

// `upcall` is a whole request from the kernel.
[[nodiscard]] Operand parse_operand(std::string_view upcall);

// Await this before `upcall` is answered with `error`, which becomes EIO. Names
// the file by its inode number if its path is not resolved within a short time. Beyond 100 errors
// in a second, only their number is logged.
Task<void> log_io_error(const Upcall& upcall, Operand operand, Error error);
// For an error of no single file.
void log_io_error(std::string_view operation, std::string_view file, std::string_view reason);

}  // namespace tetherfs::mount
