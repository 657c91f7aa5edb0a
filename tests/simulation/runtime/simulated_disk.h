#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "runtime/disk/disk.h"
#include "simulation/runtime/random.h"

namespace tetherfs::simulation {

// An in-memory directory that outlives the processes that use it. A subdirectory always exists,
// and its files have names with slashes.
class SimulatedDisk final : public runtime::Disk {
 public:
  // `random` must outlive the disk.
  explicit SimulatedDisk(Random& random) : random_(random) {}

  [[nodiscard]] std::unique_ptr<runtime::File> open_file(const std::string& name) override;
  [[nodiscard]] std::unique_ptr<runtime::File> open_for_reading(const std::string& name) override;
  [[nodiscard]] std::unique_ptr<runtime::Disk> open_subdirectory(const std::string& name) override;
  [[nodiscard]] bool has_file(const std::string& name) override {
    return directory_.contains(name);
  }
  [[nodiscard]] bool has_subdirectory(const std::string& /*name*/) override { return true; }
  [[nodiscard]] std::vector<std::string> list_files() override { return list_directory(""); }
  void rename_file(const std::string& old_name, const std::string& new_name) override;
  void remove_file(const std::string& name) override;
  void sync_directory() override { sync_entries(""); }
  [[nodiscard]] std::string get_path(const std::string& name) const override;

  // Simulates a power loss: a random subset of the unsynced sectors, size changes and directory
  // operations survives. Files that are still open no longer belong to the disk.
  void crash();

  // File contents by name.
  using Image = std::map<std::string, std::string>;
  // Returns what a power loss could leave now, as a block-level snapshot does.
  [[nodiscard]] Image capture_image();
  // Durably replaces all files; an empty `image` wipes the disk. No process may be using it.
  void restore_image(const Image& image);

  // Returns the files below the directory `name`, at any depth, in ascending order.
  [[nodiscard]] std::vector<std::string> list_files_below(const std::string& name) const;
  // Durably flips a random bit of the file, unless it is empty.
  void flip_random_bit(const std::string& name);

  // Lets `skipped_sync_count` syncs of a file or the directory complete, then loses power in the
  // middle of the next one and calls `on_power_loss`, which should call Process::crash. The caller
  // of that sync continues, but `crash` discards everything that it does from then on.
  void schedule_power_loss(std::uint32_t skipped_sync_count, Callback on_power_loss);

  // Replaces any earlier `callback`, which may be null.
  void call_after_next_write(Callback callback) { after_next_write_ = std::move(callback); }

  // While set, each sync throws std::system_error with EIO.
  void set_sync_failure(bool is_failing) { is_sync_failing_ = is_failing; }

  // While set, each write to a file of a subdirectory throws std::system_error with ENOSPC.
  void set_subdirectories_full(bool is_full) { are_subdirectories_full_ = is_full; }

  // Returns how often a crash kept some but not all of a file's unsynced sectors.
  [[nodiscard]] std::uint64_t get_torn_write_count() const { return torn_write_count_; }

 private:
  class SimulatedFile;
  class Subdirectory;
  struct Inode;
  using Directory = std::map<std::string, std::shared_ptr<Inode>>;
  // The entries that one directory operation changes atomically. A null inode removes the name.
  using DirectoryOperation = Directory;

  static void apply_operation(const DirectoryOperation& operation, Directory& directory);

  // `prefix` is empty or ends with a slash.
  [[nodiscard]] std::vector<std::string> list_directory(const std::string& prefix) const;
  void sync_entries(const std::string& prefix);
  void add_operation(DirectoryOperation operation);
  [[nodiscard]] std::shared_ptr<Inode> get_inode(const std::string& name) const;
  void begin_sync(const std::string& name);
  [[nodiscard]] Directory generate_crash_image();
  [[nodiscard]] std::string generate_surviving_content(const Inode& inode);

  Random& random_;
  Directory directory_;
  Directory synced_directory_;
  std::vector<DirectoryOperation> unsynced_operations_;
  std::optional<Directory> crash_image_;
  Callback after_next_write_;
  Callback on_power_loss_;
  std::uint32_t syncs_until_power_loss_ = 0;
  bool is_sync_failing_ = false;
  bool are_subdirectories_full_ = false;
  std::uint64_t torn_write_count_ = 0;
};

}  // namespace tetherfs::simulation
