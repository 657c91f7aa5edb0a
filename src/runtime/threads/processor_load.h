#pragma once

#include <cstdint>
#include <filesystem>

namespace tetherfs::runtime {

// Returns the number of processors in this thread's affinity mask, or the lowest CPU quota of its
// control groups, rounded up, if that is less. `root` is the directory that holds proc/ and sys/.
[[nodiscard]] std::uint32_t count_usable_processors(const std::filesystem::path& root = "/");

// Returns whether a thread can poll without taking a processor, or CPU quota, from another thread.
// The result may be a few milliseconds old. Thread-safe.
[[nodiscard]] bool has_idle_processor();

}  // namespace tetherfs::runtime
