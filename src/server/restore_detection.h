// Local evidence that the files of a data directory were copied or restored.
#pragma once

#include <filesystem>

#include "protocol/cluster.pb.h"

namespace tetherfs::server {

// Returns what no copy of the file shares with it, even one that overwrites it in place. Renaming a
// directory above the file changes nothing. A missing file has an empty identity.
[[nodiscard]] proto::FileIdentity read_file_identity(const std::filesystem::path& path);

// True if the file's modification time was set back, as `cp -a` and `rsync -a` do. A write updates
// it together with the change time, which no tool can set.
[[nodiscard]] bool has_restored_modification_time(const std::filesystem::path& path);

}  // namespace tetherfs::server
