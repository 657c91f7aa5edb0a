#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "rpc/caller.h"

namespace tetherfs::verify {

// Answers scans and queries from records that a test may damage. Each page holds one object or one
// directory's entries.
class MockPartitions : public rpc::Caller {
 public:
  static constexpr std::uint32_t kPartitionCount = 3;

  struct StoredObject {
    Attributes attributes;
    std::uint64_t content_bytes = 0;
    std::set<std::pair<ObjectId, std::string>> links;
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

  std::map<ObjectId, StoredObject> objects;
  std::map<ObjectId, std::vector<DirectoryEntry>> entries;
  // Scans show this name for the entries of a directory, as if a rename had committed but were not
  // yet applied there. Lookups wait for it, and so show the real name.
  std::map<ObjectId, std::string> scanned_names;
  // Runs before each request. If it returns false, the partition is unavailable.
  std::function<bool(const proto::Request&)> on_request = [](const proto::Request&) {
    return true;
  };

 private:
  proto::ScanReply scan_page(GroupId partition, const std::string& cursor);
  Result<proto::QueryReply> answer_query(const proto::Query& query);
  void update_attributes(ObjectId id);

  std::uint64_t counter_ = 10;
};

}  // namespace tetherfs::verify
