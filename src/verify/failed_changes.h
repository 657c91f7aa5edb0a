#pragma once

#include <vector>

#include "verify/history.h"

namespace tetherfs::verify {

// A failed change through a File marks its file, and the mark refuses a rename or link of the file
// and a rename of a directory above it. Returns the files whose marks can have caused the error of
// `publication`. The result is empty for any other call or result.
[[nodiscard]] std::vector<ObjectId> list_marked_files(const History& history,
                                                      const Operation& publication);

}  // namespace tetherfs::verify
