#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <utility>

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include "mount/data/directory_stream.h"
#include "tetherfs/client.h"
#include "vfs/file_system.h"

namespace tetherfs::mount {

// Whether a file belongs to SQLite. Each field is empty until it is known.
struct DatabaseMatch {
  std::optional<bool> has_log_name;
  // Stays empty while the start of the file is unwritten, because any client may write a header.
  std::optional<bool> has_header;
  std::optional<std::uint64_t> headerless_version;  // A content version with an unwritten start.
};

// The open file descriptions of one mount. Each keeps its object usable after an unlink.
class DescriptorTable {
 public:
  explicit DescriptorTable(Client& client) : client_(client) {}

  // Returns the value for fuse_file_info::fh. `file` is null for a directory, and for the daemon's
  // own descriptor. `mode` is that of `object` at the open.
  [[nodiscard]] std::uint64_t add(ObjectId object, vfs::OpenFile* file = nullptr,
                                  std::uint32_t mode = 0);
  void remove(std::uint64_t descriptor);
  // Each later descriptor is higher.
  [[nodiscard]] std::uint64_t get_last_descriptor() const { return last_descriptor_; }
  // Returns the lowest `max_count` objects above `cursor` that have a descriptor up to
  // `last_descriptor`.
  [[nodiscard]] absl::btree_set<ObjectId> list_objects(std::uint64_t last_descriptor,
                                                       ObjectId cursor,
                                                       std::size_t max_count) const;

  // The kernel follows a CREATE with a GETATTR from the same thread. If that failed with ESTALE,
  // because the file has been unlinked and collected meanwhile, it would create the file again.
  // take_creation returns the attributes of `file` once, to that thread, while the file is open.
  void record_creation(pid_t thread, const Attributes& file) {
    creations_[file.id] = {thread, file};
  }
  [[nodiscard]] std::optional<Attributes> take_creation(pid_t thread, ObjectId file);

  [[nodiscard]] bool is_open(ObjectId object) const { return open_counts_.contains(object); }
  // Like is_open, but ignores the daemon's own descriptors of a regular file.
  [[nodiscard]] bool is_open_for_caller(const Attributes& object) const;
  [[nodiscard]] vfs::OpenFile* find_open_file(std::uint64_t descriptor) const {
    return descriptors_.at(descriptor).file;
  }
  // By descriptor.
  [[nodiscard]] const auto& get_writable_files() const { return writable_files_; }
  [[nodiscard]] std::uint32_t get_mode_at_open(std::uint64_t descriptor) const {
    return descriptors_.at(descriptor).mode;
  }
  // The thread that has opened `descriptor`. It is 0 if that is unknown, as after a takeover.
  [[nodiscard]] pid_t& get_opener(std::uint64_t descriptor) {
    return descriptors_.at(descriptor).opener;
  }
  // Empty until a server has been asked. The reference is valid until `descriptor` is removed.
  [[nodiscard]] std::optional<bool>& get_root_write_access(std::uint64_t descriptor) {
    return descriptors_.at(descriptor).root_write_access;
  }
  // The reference is valid until `descriptor` is removed.
  [[nodiscard]] DatabaseMatch& get_database_match(std::uint64_t descriptor) {
    return descriptors_.at(descriptor).database_match;
  }
  // Call when a call on `descriptor` fails, with ExtendedClient::get_loss_count and the boot clock.
  // Returns `time` of the first such call with that count.
  std::chrono::nanoseconds record_error(std::uint64_t descriptor, std::uint64_t loss_count,
                                        std::chrono::nanoseconds time) {
    Descriptor& entry = descriptors_.at(descriptor);
    if (std::exchange(entry.reported_loss_count, loss_count) != loss_count) entry.error_time = time;
    return entry.error_time;
  }
  // `lock_owner` identifies the descriptor table of a writer. 0 stands for
  // an unknown one, and for one that was killed.
  void record_writer(std::uint64_t descriptor, std::uint64_t lock_owner);
  [[nodiscard]] bool may_have_written(std::uint64_t descriptor, std::uint64_t lock_owner) const {
    const auto& writers = descriptors_.at(descriptor).writers;
    return writers.empty() || writers.contains(lock_owner) || writers.contains(0);
  }
  // The reference is valid until `descriptor` is removed.
  [[nodiscard]] DirectoryStream& get_stream(std::uint64_t descriptor) {
    return descriptors_.at(descriptor).stream;
  }
  // Of the current pages of all streams. Takes time in proportion to the number of descriptors.
  [[nodiscard]] std::size_t count_page_bytes() const;

  // For SavedMount

  [[nodiscard]] bool contains(std::uint64_t descriptor) const {
    return descriptors_.contains(descriptor);
  }
  [[nodiscard]] ObjectId get_object(std::uint64_t descriptor) const {
    return descriptors_.at(descriptor).object;
  }
  template <typename Visitor>
  void visit_descriptors(Visitor visitor) const {
    for (const auto& [number, descriptor] : descriptors_) visitor(number, descriptor.object);
  }
  void set_last_descriptor(std::uint64_t descriptor) { last_descriptor_ = descriptor; }
  void restore(std::uint64_t descriptor, ObjectId object, vfs::OpenFile* file, std::uint32_t mode);

 private:
  struct Descriptor {
    ObjectId object{};
    vfs::OpenFile* file = nullptr;
    std::uint32_t mode = 0;
    pid_t opener = 0;
    std::optional<bool> root_write_access;
    DatabaseMatch database_match;
    absl::btree_set<std::uint64_t> writers;
    std::uint64_t reported_loss_count = 0;
    std::chrono::nanoseconds error_time = std::chrono::nanoseconds::max();
    DirectoryStream stream;
  };

  struct Creation {
    pid_t thread = 0;
    Attributes attributes;
  };

  Client& client_;
  std::uint64_t last_descriptor_ = 0;
  absl::node_hash_map<std::uint64_t, Descriptor> descriptors_;
  absl::flat_hash_map<ObjectId, std::uint64_t> open_counts_;
  absl::flat_hash_map<std::uint64_t, const vfs::OpenFile*> writable_files_;
  absl::flat_hash_map<ObjectId, Creation> creations_;
};

}  // namespace tetherfs::mount
