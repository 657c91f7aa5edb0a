#pragma once

#include "cli/import/import_state.h"
#include "cli/import/source_entry.h"

namespace tetherfs::cli {

// Both functions work on segments of the regular file `source` in parallel, and skip its large
// holes. They throw std::runtime_error.

// Returns whether `target` has the size and the bytes of `source`.
[[nodiscard]] bool has_same_content(ImportState& state, const SourceEntry& source,
                                    const Attributes& target);

// Gives `target`, which is empty or a partial copy, the size, bytes and holes of `source`. Writes
// only the segments that differ, and reads each back through another client. The writes are not
// buffered, so the end of the process leaves the file without an abandoned writer.
void copy_content(ImportState& state, const SourceEntry& source, const Attributes& target);

}  // namespace tetherfs::cli
