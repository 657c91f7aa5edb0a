#pragma once

#include <sys/types.h>

#include <string>

namespace tetherfs::mount {

// Returns a value for ListingOptions::spill_directory whose path does not enter the file system
// with `mount_device`. The event loop would wait there for its own reply. Sends no upcall.
[[nodiscard]] std::string choose_spill_directory(dev_t mount_device);

}  // namespace tetherfs::mount
