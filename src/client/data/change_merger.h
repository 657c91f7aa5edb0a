#pragma once

#include <string_view>
#include <vector>

#include "client/data/content_reader.h"
#include "client/data/content_writer.h"

// Implements File::write_changes. A change is a byte of `data` that differs from the byte at the
// same index of `baseline`, which is as long.
namespace tetherfs::client {

// Returns the first `max_count` runs of changes. Their offsets are indexes.
[[nodiscard]] std::vector<WriteBlock::Range> find_changes(std::string_view baseline,
                                                          std::string_view data,
                                                          std::size_t max_count);

// Stores the changes of `block`. An array of small integers has a run in every element, so many
// runs are merged into the file's current bytes, and those are stored if the file is still
// unchanged.
Task<Result<FileChange>> commit_changes(Session& session, ContentReader& content, const Call& call,
                                        WriteTarget target, const WriteBlock& block,
                                        std::string_view baseline);

}  // namespace tetherfs::client
