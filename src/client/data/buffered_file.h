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

}  // namespace tetherfs::client
