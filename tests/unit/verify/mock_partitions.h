#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "protocol/scan.pb.h"
#include "rpc/routing/caller.h"

namespace tetherfs::verify {

// Answers scans and queries from records that a test may corrupt. Each page holds one object, one
// extent or one directory's entries.
class MockPartitions : public rpc::Caller {
 public:
  static constexpr std::uint32_t kPartitionCount = 3;

  static constexpr std::uint32_t kChunkGroupCount = 2;

  struct StoredObject {
    Attributes attributes;
    bool has_dead_extents = false;
    std::map<std::uint64_t, proto::ScanReply::StoredExtent> extents;  // By end offset.
    std::vector<proto::ScanReply::ChunkUse> chunk_uses;
    std::set<std::pair<ObjectId, std::string>> links;
    std::uint64_t link_version = 0;
  };

  // Starts with an empty root.
  MockPartitions();

  Task<Result<proto::Response>> call(proto::Request request,
                                     runtime::MonotonicTime deadline) override;

  // These keep the records consistent and advance the change times.
  ObjectId create_object(ObjectId directory, const std::string& name, ObjectType type,
                         std::uint32_t partition);
  void add_name(ObjectId directory, const std::string& name, ObjectId object);
  ObjectId remove_name(ObjectId directory, const std::string& name);
  // Replaces the content of `file` by chunks of `lengths`. Like compaction, keeps the change time.
  void replace_chunks(ObjectId file, const std::vector<std::uint32_t>& lengths);

  std::map<ObjectId, StoredObject> objects;
  std::map<std::uint64_t, proto::ChunkRecord> chunks;  // By counter.
  std::map<ObjectId, std::vector<DirectoryEntry>> entries;
  // Scans show this name for the entries of a directory, as if a rename had committed but were not
  // yet applied there. Lookups wait for it, and so show the real name.
  std::map<ObjectId, std::string> scanned_names;
  bool reports_link_version = true;  // False in an earlier release.
  // Runs before each request. If it returns false, the group is unavailable.
  std::function<bool(const proto::Request&)> on_request = [](const proto::Request&) {
    return true;
  };

 private:
  proto::ScanReply scan_page(GroupId partition, const std::string& cursor);
  Result<proto::QueryReply> answer_query(const proto::Query& query);
  proto::LookupChunksReply lookup_chunks(const proto::Request& request);
  void update_attributes(ObjectId id);

  std::uint64_t counter_ = 10;
};

}  // namespace tetherfs::verify
