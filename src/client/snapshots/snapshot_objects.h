#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/snapshots/tree_snapshot_reader.h"
#include "client/trash/worker_pool.h"

namespace tetherfs::client {

struct ObjectLink {
  ObjectId directory{};
  std::string name;

  auto operator<=>(const ObjectLink&) const = default;
};

// The metadata of an object in one snapshot.
struct ObjectVersion {
  Attributes attributes;
  std::vector<ObjectLink> links;
  std::map<std::string, std::string> xattrs;  // Includes the ACLs.
  bool may_be_incomplete = false;             // As in SnapshotObjectRecord.

  [[nodiscard]] bool is_directory() const { return attributes.type == ObjectType::kDirectory; }
};

// Reads the metadata of snapshots in batches. It needs a key without limits, and acts as root.
class SnapshotObjectReader {
 public:
  using Versions = std::vector<std::optional<ObjectVersion>>;

  // `loop` and `reader` must outlive this object, and this object its Tasks.
  SnapshotObjectReader(runtime::EventLoop& loop, TreeSnapshotReader& reader,
                       std::optional<std::chrono::milliseconds> timeout);

  [[nodiscard]] TreeSnapshotReader& get_reader() const { return reader_; }
  [[nodiscard]] const Context& get_context() const { return context_; }
  [[nodiscard]] WorkerPool& get_workers() { return workers_; }

  // Returns one element per id. It is empty if `snapshot` does not show that object.
  Task<Result<Versions>> fetch_objects(const proto::TreeSnapshot& snapshot,
                                       std::span<const ObjectId> ids);
  Task<Result<std::vector<DirectoryEntry>>> list_entries(SnapshotObject directory);
  // Returns no value if `path` does not exist. It follows no symbolic link.
  Task<Result<std::optional<ObjectId>>> lookup_path(SnapshotObject root, std::string path);

 private:
  // `indexes` select objects of one partition in `ids` and in `versions`.
  Task<Result<void>> fetch_batch(std::uint64_t snapshot, std::span<const ObjectId> ids,
                                 std::span<const std::size_t> indexes, Versions& versions);

  TreeSnapshotReader& reader_;
  Context context_;
  WorkerPool workers_;
};

}  // namespace tetherfs::client
