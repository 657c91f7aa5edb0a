#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/file_descriptor.h"

// System calls for tests on mounts. Those that return an int return 0 or the errno value.
namespace tetherfs::cluster_test {

using runtime::FileDescriptor;

// Returns errno if `result` is negative, otherwise 0.
[[nodiscard]] int get_errno(long result);

[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags,
                                       mode_t mode = 0644);
[[nodiscard]] int try_open(const std::filesystem::path& path, int flags);
[[nodiscard]] int try_stat(const std::filesystem::path& path);
[[nodiscard]] int try_rename(const std::filesystem::path& source,
                             const std::filesystem::path& target, unsigned flags = 0);
// Fails the test on an error.
[[nodiscard]] struct stat get_stat(const std::filesystem::path& path);

// Reads from offset 0 to the end. On failure, returns "error: " and the errno message.
[[nodiscard]] std::string read_content(const FileDescriptor& file);
[[nodiscard]] std::string read_content(const std::filesystem::path& path);
// Makes one write(2), and returns EIO if it is short.
[[nodiscard]] int try_write(const FileDescriptor& file, std::string_view data);

// Returns the names in ascending order, without "." and "..".
[[nodiscard]] std::vector<std::string> list_names(const std::filesystem::path& directory);

// Calls `function(index)` on each of `thread_count` threads, which start together.
void run_concurrently(int thread_count, const std::function<void(int)>& function);

}  // namespace tetherfs::cluster_test
