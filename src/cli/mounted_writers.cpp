#include "cli/mounted_writers.h"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cerrno>
#include <chrono>
#include <sstream>
#include <system_error>

#include <fmt/core.h>

#include "base/escape.h"
#include "cli/options.h"
#include "mount/operations/accept_xattr.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kProgressInterval{5};

class WriterSearch {
 public:
  explicit WriterSearch(const WrittenFileVisitor& visitor) : visitor_(visitor) {}

  bool search_tree(const fs::path& root) {
    const std::error_code error = read_writers(root);
    if (error == std::errc::operation_not_supported) {
      print_error(escape_name(root.native()) +
                  ": not on a TetherFS mount of release 0.4.0 or later");
      return false;
    }
    record_status(root, error);
    if (!error && fs::is_directory(root)) directories_.push_back(root);
    while (!directories_.empty()) {
      const fs::path directory = std::move(directories_.back());
      directories_.pop_back();
      search_directory(directory);
    }
    return is_complete_;
  }

 private:
  void search_directory(const fs::path& directory) {
    std::error_code error;
    for (fs::directory_iterator entry(directory, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      // An entry that has been removed meanwhile has none of these types.
      std::error_code type_error;
      if (entry->is_symlink(type_error)) continue;
      if (entry->is_directory(type_error)) directories_.push_back(entry->path());
      if (entry->is_regular_file(type_error))
        record_inner_status(entry->path(), read_writers(entry->path()));
      print_progress();
    }
    record_inner_status(directory, error);
  }

  std::error_code read_writers(const fs::path& file) {
    const ssize_t size =
        getxattr(file.c_str(), mount::kWritersXattrName, buffer_.data(), buffer_.size());
    if (size < 0) return {errno, std::generic_category()};
    std::istringstream lines(buffer_.substr(0, size));
    std::vector<MountedWriter> writers;
    for (MountedWriter writer; std::getline(lines, writer.state) &&
                               std::getline(lines, writer.host) &&
                               std::getline(lines, writer.host_id);) {
      writers.push_back(writer);
    }
    if (!writers.empty()) visitor_(file, writers);
    return {};
  }

  // `path` may have been removed, or be on another file system.
  void record_inner_status(const fs::path& path, std::error_code error) {
    if (error != std::errc::no_such_file_or_directory &&
        error != std::errc::operation_not_supported)
      record_status(path, error);
  }

  void record_status(const fs::path& path, std::error_code error) {
    if (!error) return;
    print_error(fmt::format("{}: {}", escape_name(path.native()), error.message()));
    is_complete_ = false;
  }

  void print_progress() {
    ++entry_count_;
    const auto now = std::chrono::steady_clock::now();
    if (now - progress_time_ < kProgressInterval) return;
    progress_time_ = now;
    fmt::print(stderr, "Checked {} entries.\n", entry_count_);
  }

  const WrittenFileVisitor& visitor_;
  std::vector<fs::path> directories_;
  std::string buffer_ = std::string(XATTR_SIZE_MAX, '\0');
  std::uint64_t entry_count_ = 0;
  std::chrono::steady_clock::time_point progress_time_ = std::chrono::steady_clock::now();
  bool is_complete_ = true;
};

}  // namespace

bool visit_written_files(const fs::path& root, const WrittenFileVisitor& visitor) {
  return WriterSearch(visitor).search_tree(root);
}

}  // namespace tetherfs::cli
