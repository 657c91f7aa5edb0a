#pragma once

#include <filesystem>
#include <string>

#include "black_box/admin_client.h"

namespace tetherfs::black_box {

// Requires that a new client can write and read a chunk in every partition, and move a directory
// between every two. Throws ViolationError, with `condition` in its message, otherwise.
void check_progress(const std::filesystem::path& client_config, const AdminClient& admin,
                    const std::string& condition);

}  // namespace tetherfs::black_box
