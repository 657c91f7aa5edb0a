// The names of incomplete objects. Each has three hashes: of the source's directory, of the entry's
// name, and of its version. The first two tell an import which of these names are its own.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/import/source_entry.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {

[[nodiscard]] std::string hash_source_directory(const SourceEntry& source_directory);
// Returns a text that changes with every change of the file.
[[nodiscard]] std::string describe_version(const Attributes& source);

// Returns the entries of `directory` whose names start as those of an import's own files do. Throws
// RequestError.
[[nodiscard]] std::vector<DirectoryEntry> list_temporary_entries(BlockingClient& client,
                                                                 ObjectId directory);

// Returns the temporary name for `version` of the entry `name` in `source_directory`.
[[nodiscard]] std::string make_temporary_name(const SourceEntry& source_directory,
                                              std::string_view name, std::string_view version);

// Succeeds if `name` is absent. Throws RequestError.
void remove_temporary_name(BlockingClient& client, ObjectId directory, const std::string& name);

// Removes the temporary names in `directory` that earlier imports have left for `source_directory`
// or for a name in it. Any other can belong to a running import. Throws std::runtime_error.
void remove_obsolete_temporary_names(BlockingClient& client, const SourceEntry& source_directory,
                                     ObjectId directory);

}  // namespace tetherfs::cli
