#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "bench/number_space.h"
#include "bench/workload.h"

namespace tetherfs::bench {

enum class FileState : std::uint8_t {
  kLinked,    // Open, and has its name.
  kUnlinked,  // Open, and usable only as a descriptor.
  kDeleted,   // Closed and without a name.
};

struct SavedHandle {
  // Only an unlinked file has any.
  [[nodiscard]] std::string get_content() const;

  ObjectId id{};
  // Identifies the file even to a server that returns the requested id with another's attributes.
  Timestamp modification_time;
  FileState state = FileState::kDeleted;
  std::uint32_t content_seed = 0;
};

// The files of handle-storm, in one directory per partition. The deleted files are created first,
// so that open files can receive their numbers.
class SavedHandles {
 public:
  // Throws SetupError if the files do not fit in the number space.
  explicit SavedHandles(const WorkloadOptions& options);

  // Throws SetupError.
  void preload(ClientPool& pool, const Directory& root);
  // Retains the client's open files, and unlinks 1% of them. Throws Violation.
  Task<void> open_files(Backend& backend, std::size_t client_index) const;

  [[nodiscard]] std::span<const SavedHandle> get_open_files(std::size_t client_index) const;
  [[nodiscard]] std::span<const SavedHandle> get_deleted_files(std::size_t client_index) const;
  [[nodiscard]] std::uint64_t count_files(FileState state) const;
  // Returns how many deleted files have the number of an open file.
  [[nodiscard]] std::uint64_t count_recycled_handles() const;
  // Says how to format a cluster on which numbers are recycled.
  [[nodiscard]] std::string describe_number_space() const;

 private:
  [[nodiscard]] std::vector<std::uint32_t> plan_deleted_files();
  [[nodiscard]] std::size_t get_files_per_partition() const;
  [[nodiscard]] Location get_location(std::size_t file_index) const;

  Task<void> create_open_file(Backend& backend, std::size_t index);
  Task<void> create_deleted_file(Backend& backend, std::size_t index, std::uint32_t partition);

  NumberSpace space_;
  std::size_t client_count_;
  bool recycles_numbers_ = false;
  std::vector<Directory> chain_;
  std::vector<Directory> directories_;  // By partition.
  std::vector<SavedHandle> open_files_;
  std::vector<SavedHandle> deleted_files_;
};

}  // namespace tetherfs::bench
