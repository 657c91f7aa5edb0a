#pragma once

#include <filesystem>

namespace tetherfs::mount {

// Raises the kernel's read-ahead from 128 KiB to the size of the longest READ. Call after the reply
// to INIT, which can only lower it. Does nothing without write access to sysfs.
void raise_read_ahead(const std::filesystem::path& mountpoint);

}  // namespace tetherfs::mount
