#pragma once

#include <memory>
#include <optional>

#include "client/data/content_reader.h"
#include "client/data/file_table.h"
#include "tetherfs/file.h"

namespace tetherfs::client {

// Implements Client::open_file. The references must outlive the result.
[[nodiscard]] std::unique_ptr<File> open_buffered_file(Session& session, FileTable& files,
                                                       ContentReader& content,
                                                       const Attributes& file,
                                                       std::optional<ExternalCache> cache);

// Implements ExtendedClient::abandon_writes. `file` must be from open_buffered_file.
void abandon_writes(File& file, WriteCondition condition);

// File::write_changes, for pages that were read after the file had `read_change_time`. The changes
// count as lost if a later truncation to zero falls into an outage of the file's OutageTracker.
Task<Result<void>> write_page_changes(File& file, Context context, std::uint64_t offset,
                                      std::string baseline, std::string data,
                                      std::optional<Timestamp> read_change_time);

}  // namespace tetherfs::client
