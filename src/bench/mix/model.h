#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/mix/tree.h"
#include "bench/workload.h"

namespace tetherfs::bench {

struct OwnedObject {
  Status status;
  std::uint64_t content_seed = 0;
};

// A name that only one client changes, so that client knows its state exactly.
struct OwnedEntry {
  Location location;
  std::shared_ptr<OwnedObject> object;  // Hard links share it.
};

// Executes the operations of one mix client, checks their answers and tracks the expected state.
// One Task runs at a time. Each throws Violation. An OwnedEntry argument is an element of
// get_files() or get_directories(), and a Location argument is a result of generate_location.
class MixModel {
 public:
  MixModel(const Tree& tree, const WorkloadOptions& options, ClientContext& context)
      : tree_(tree), options_(options), client_index_(context.index), backend_(*context.backend) {}

  // The regular files and symbolic links that the client owns.
  [[nodiscard]] const std::vector<OwnedEntry>& get_files() const { return files_; }
  // The directories that the client owns. They are empty.
  [[nodiscard]] const std::vector<OwnedEntry>& get_directories() const { return directories_; }
  // The name that the client last removed or renamed.
  [[nodiscard]] const std::optional<Location>& get_last_removed() const { return last_removed_; }
  // Returns a name in `directory` that has never existed.
  [[nodiscard]] Location generate_location(const Directory& directory);

  Task<void> stat_entry(Location location, Status expected);
  Task<void> stat_missing(Location location);
  Task<void> read_file(Location location, OwnedObject expected);
  Task<void> read_symlink(Location location, std::uint64_t content_seed);
  Task<void> list_directory(const WorkingDirectory& directory);

  Task<void> create_file(Location location, std::uint64_t content_seed, std::size_t size);
  // The file keeps its size if `size` is smaller.
  Task<void> overwrite_file(const OwnedEntry& entry, std::uint64_t content_seed, std::size_t size);
  Task<void> create_symlink(Location location, std::uint64_t content_seed);
  Task<void> create_link(const OwnedEntry& source, Location target);
  Task<void> create_directory(Location location);
  Task<void> set_mode(const OwnedEntry& entry, std::uint32_t mode);
  Task<void> remove_entry(const OwnedEntry& entry);
  Task<void> move_entry(const OwnedEntry& source, Location target);
  // `source` and `target` must name different files.
  Task<void> replace_entry(const OwnedEntry& source, const OwnedEntry& target);

 private:
  [[nodiscard]] std::vector<OwnedEntry>& get_entries(ObjectType type);
  void add_entry(Location location, const OwnedObject& object);
  void erase_entry(const OwnedEntry& entry);
  OwnedEntry& get_mutable_entry(const OwnedEntry& entry);
  [[nodiscard]] bool is_name_of_peer(std::string_view name) const;
  void check_listing(const WorkingDirectory& working_directory, const Listing& listing) const;

  const Tree& tree_;
  const WorkloadOptions& options_;
  std::size_t client_index_;
  Backend& backend_;
  std::vector<OwnedEntry> files_;
  std::vector<OwnedEntry> directories_;
  std::optional<Location> last_removed_;
  std::uint64_t name_count_ = 0;
};

}  // namespace tetherfs::bench
