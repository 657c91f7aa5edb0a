#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "protocol/namespace.pb.h"
#include "verify/fsck.h"
#include "verify/fsck/cookie_order.h"
#include "verify/fsck/extent_inspector.h"

namespace tetherfs::verify {

inline constexpr std::size_t kBucketCount = 1 << 18;

// Element i says whether bucket i is in the set.
using BucketSet = std::vector<bool>;

[[nodiscard]] std::size_t get_bucket_index(ObjectId object);

// What the first scan keeps. Every fact that is stored twice, such as a name in an entry and in a
// parent link, adds its hash to its object's bucket once and subtracts it once. A bucket whose sum
// is zero therefore holds only consistent objects, in whatever order the pages arrived.
class ScanSummary {
 public:
  // Counts the records in `counts`, which must outlive the summary.
  explicit ScanSummary(FsckReport& counts);

  void add_page(GroupId partition, const proto::ScanReply& page);

  // Returns the buckets with a nonzero sum, in sets of about `max_record_count` records at most.
  [[nodiscard]] std::vector<BucketSet> group_suspect_buckets(std::uint64_t max_record_count) const;
  // Returns the top directory of each subtree that no entry connects to the root, and one directory
  // of each cycle, in ascending order.
  [[nodiscard]] std::vector<ObjectId> find_detached_directories() const;

 private:
  struct Bucket {
    std::uint64_t sum = 0;
    std::uint64_t record_count = 0;
  };

  void add_object(const proto::ScanReply::Object& object);
  void add_content(GroupId partition, const proto::ScanReply& page);
  void add_entry(ObjectId directory, const proto::Entry& entry);
  Bucket& get_bucket(ObjectId object) { return buckets_[get_bucket_index(object)]; }

  FsckReport& counts_;
  std::vector<Bucket> buckets_;
  CookieOrder cookie_order_;
  ExtentInspector extent_inspector_;
  // For each directory, the directory whose entry names it, or 0 if there is none.
  absl::flat_hash_map<ObjectId, ObjectId> parents_;
};

}  // namespace tetherfs::verify
