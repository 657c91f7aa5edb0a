#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/data/chunk_cache.h"
#include "client/session.h"
#include "protocol/tree_snapshot.pb.h"
#include "tetherfs/client.h"

namespace tetherfs::client {

// An object as one snapshot shows it. Its ObjectId may also name the live object.
struct SnapshotObject {
  std::uint64_t snapshot = 0;  // TreeSnapshot.id.
  ObjectId id{};

  auto operator<=>(const SnapshotObject&) const = default;
};

// The queries of Client, for snapshots of the tree. They use neither the client's cache nor its
// buffered writes. Servers check permissions and projects as the snapshot shows them.
//
// Each gives Error::kStale if the snapshot has been deleted or does not show the object, and
// Error::kSnapshotDamaged if the object's partition has lost the snapshot.
class TreeSnapshotReader {
 public:
  using DataRanges = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

  explicit TreeSnapshotReader(Session& session)
      : session_(session), chunks_(session.get_loop(), session.get_chunk_client()) {}

  // Returns the snapshots that were ready at one instant of the call, oldest first.
  Task<Result<std::vector<proto::TreeSnapshot>>> list_snapshots(Context context);

  Task<Result<Attributes>> lookup(Context context, SnapshotObject directory, std::string name);
  // Also checks the permissions in `access_mask`.
  Task<Result<Attributes>> get_attributes(Context context, SnapshotObject object,
                                          std::uint32_t access_mask = 0);
  Task<Result<ObjectId>> get_parent(Context context, SnapshotObject directory);
  Task<Result<DirectoryPage>> read_directory(Context context, SnapshotObject directory,
                                             std::uint64_t after_cookie, std::uint32_t max_entries);
  // Returns fewer than `length` bytes only at the end of the file. Starts to fetch the next
  // `prefetch_bytes` bytes.
  Task<Result<std::string>> read(Context context, SnapshotObject file, std::uint64_t offset,
                                 std::uint32_t length, Via via, std::uint32_t prefetch_bytes = 0);
  // As File::seek.
  Task<Result<std::optional<std::uint64_t>>> seek(Context context, SnapshotObject file,
                                                  std::uint64_t offset, SeekTarget target);
  // Returns the start and end offsets of the ranges that are not holes, in ascending order.
  Task<Result<DataRanges>> list_data_ranges(Context context, SnapshotObject file);
  Task<Result<std::string>> read_symlink(Context context, SnapshotObject symlink);
  Task<Result<std::string>> get_xattr(Context context, SnapshotObject object, std::string name);
  Task<Result<std::vector<std::string>>> list_xattrs(Context context, SnapshotObject object);

  // These need a key without limits. A deleted snapshot also gives Error::kSnapshotDamaged.
  Task<Result<proto::ListChangedObjectsReply>> list_changed_objects(
      Context context, GroupId partition, proto::ListChangedObjectsRequest listing);
  // `batch` has at least one object, and all are in one partition.
  Task<Result<proto::ReadSnapshotObjectsReply>> read_objects(
      Context context, proto::ReadSnapshotObjectsRequest batch);

 private:
  [[nodiscard]] Call start_call(Context context) const;
  Task<Result<proto::TreeSnapshotCatalog>> fetch_catalog(const Call& call);
  Task<Result<proto::QueryReply>> send_query(const Call& call, SnapshotObject object,
                                             proto::Query query);
  Task<Result<Attributes>> fetch_attributes(const Call& call, SnapshotObject object,
                                            std::uint32_t access_mask);
  Task<Result<proto::ReadReply>> read_page(const Call& call, SnapshotObject file,
                                           std::uint64_t offset, std::uint64_t length, Via via);

  Session& session_;
  ChunkCache chunks_;
};

}  // namespace tetherfs::client
