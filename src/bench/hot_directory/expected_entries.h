#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "bench/workload.h"

namespace tetherfs::bench {

// The names that one client has added to the hot directory, by serial.
struct AddedEntries {
  std::atomic<std::uint64_t> started_count = 0;
  std::vector<ObjectId> acknowledged_ids;  // Only that client uses it while the clients run.
};

// The content of the hot directory. Preloaded entries never change, and no entry is removed. Every
// check throws Violation.
class ExpectedEntries {
 public:
  ExpectedEntries(std::size_t file_count, std::size_t client_count)
      : preloaded_ids_(file_count), added_entries_(client_count) {}

  // Creates the directory and its files, and lists it to learn their order. Throws SetupError.
  void preload(ClientPool& pool, const Directory& root);

  [[nodiscard]] const Directory& get_directory() const { return directory_; }
  [[nodiscard]] std::size_t get_preloaded_count() const { return preloaded_ids_.size(); }
  [[nodiscard]] ObjectId get_preloaded_id(std::size_t index) const { return preloaded_ids_[index]; }
  [[nodiscard]] Location get_preloaded_location(std::size_t index) const;
  [[nodiscard]] Location get_added_location(std::size_t client_index, std::uint64_t serial) const;
  [[nodiscard]] AddedEntries& get_added_entries(std::size_t client_index) {
    return added_entries_[client_index];
  }

  // Checks a page that `client_index` has read: it has exactly the preloaded entries of its cookie
  // range, and otherwise only names that some client has begun to add.
  void check_page(std::size_t client_index, std::uint64_t after_cookie,
                  const DirectoryPage& page) const;
  // Lists the whole directory while no client runs.
  Task<void> check_whole_directory(Backend& backend) const;

 private:
  struct AddedName {
    std::size_t client_index = 0;
    std::uint64_t serial = 0;
  };

  Task<void> create_file(Backend& backend, std::size_t index);
  Task<void> learn_cookies(Backend& backend);
  // Returns whether `entry` is preloaded, and checks its id if so.
  [[nodiscard]] bool check_preloaded_entry(const DirectoryEntry& entry) const;
  [[nodiscard]] AddedName parse_added_name(const DirectoryEntry& entry) const;
  // Returns whether the entry's creation was acknowledged, and checks its id if so.
  bool check_added_id(const DirectoryEntry& entry, const AddedName& name) const;
  void check_cookie_order(const DirectoryEntry& entry, std::uint64_t& previous_cookie) const;

  Directory directory_;
  std::vector<ObjectId> preloaded_ids_;
  std::vector<std::uint64_t> preloaded_cookies_;  // Ascending.
  std::deque<AddedEntries> added_entries_;
};

}  // namespace tetherfs::bench
