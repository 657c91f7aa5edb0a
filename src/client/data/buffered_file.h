#pragma once

#include <memory>
#include <optional>

#include "client/data/content_reader.h"
#include "client/data/file_table.h"
#include "client/extended_file.h"

// The references must outlive each result.
namespace tetherfs::client {

// Implements Client::open_file.
[[nodiscard]] std::unique_ptr<File> open_buffered_file(Session& session, FileTable& files,
                                                       ContentReader& content,
                                                       const Attributes& file,
                                                       std::optional<ExternalCache> cache);

// Implements ExtendedClient::open_descriptor.
[[nodiscard]] std::unique_ptr<ExtendedFile> open_descriptor(Session& session, FileTable& files,
                                                            ContentReader& content,
                                                            const Attributes& file,
                                                            DescriptorOptions options);

}  // namespace tetherfs::client
