#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "mount/snapshots/snapshot_nodes.h"
#include "mount/upcall.h"

namespace tetherfs::mount {

inline constexpr std::string_view kSnapshotDirectoryName = ".snapshots";

// The handlers of the upcalls that read .snapshots. Each has the same result if a successor repeats
// it, and no descriptor has state. They use neither vfs nor the client's cache.
class SnapshotOperations {
 public:
  // The references must outlive this object.
  SnapshotOperations(MountState& state, SnapshotNodes& nodes);

  // Returns the reply to the LOOKUP of .snapshots.
  [[nodiscard]] static fuse_entry_param make_list_entry();

  // Each acts on the node of `upcall`. Send the reply of lookup_entry without a suspension.
  Task<Reply> lookup_entry(Upcall upcall, std::string name);
  Task<Reply> get_attributes(Upcall upcall);
  Task<Reply> open_object(Upcall upcall, fuse_file_info file);
  Task<Reply> read_directory(Upcall upcall, std::uint64_t after_cookie, std::size_t max_bytes);
  Task<Reply> read_file(Upcall upcall, std::uint64_t offset, std::uint32_t length);
  Task<Reply> seek_in_file(Upcall upcall, std::uint64_t offset, int whence);
  Task<Reply> read_symlink(Upcall upcall);
  Task<Reply> get_xattr(Upcall upcall, std::string name, std::size_t max_bytes);
  Task<Reply> list_xattrs(Upcall upcall, std::size_t max_bytes);

 private:
  using Node = SnapshotNodes::Node;
  using Entries = std::vector<DirectoryEntry>;  // Their ids are inode numbers.

  // For .snapshots and for an unknown node, every query of the result gives Error::kStale.
  [[nodiscard]] Node get_node(const Upcall& upcall) const;
  [[nodiscard]] static bool is_list(const Upcall& upcall) {
    return upcall.get_header().node == SnapshotNodes::kListNode;
  }
  // Runs `query` with the caller's credentials.
  template <typename Query>
  auto run_as_caller(const Upcall& upcall, Query query) -> decltype(query(Context()));
  [[nodiscard]] fuse_entry_param make_entry(Node node, const Attributes& attributes,
                                            double entry_timeout_seconds);

  Task<Reply> lookup_snapshot(const Upcall& upcall, const std::string& name);
  // Returns the mount's root in `snapshot`. Error::kNotFound means that it did not exist then.
  Task<Result<Attributes>> fetch_root(const Upcall& upcall, const proto::TreeSnapshot& snapshot);
  Task<Result<Entries>> list_snapshots(const Upcall& upcall, std::uint64_t after_cookie);
  Task<Result<Entries>> list_entries(const Upcall& upcall, std::uint64_t after_cookie,
                                     std::uint32_t max_count);

  MountState& state_;
  client::TreeSnapshotReader& reader_;
  SnapshotNodes& nodes_;
  double cache_timeout_seconds_;
};

}  // namespace tetherfs::mount
