#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "metadata/scan/cookie_order.h"
#include "metadata/scan/directory_graph.h"
#include "metadata/scan/extent_inspector.h"
#include "protocol/scan.pb.h"

namespace tetherfs::metadata {

// Reduces the pages of one partition for fsck. Every fact that is stored twice, such as a name in
// an entry and in a parent link, adds its hash to its object's sum once and subtracts it once. An
// object whose sum over all partitions is zero is therefore consistent.
class PartitionSummarizer {
 public:
  using TermSink = std::function<void(ObjectId object, std::uint64_t term)>;

  // The project sum of an object is zero if it has the project of every directory that names it.
  PartitionSummarizer(GroupId partition, TermSink add_record_term, TermSink add_project_term);

  void add_page(const proto::ScanReply& page);
  // Call after the last page. The result has no sketches.
  [[nodiscard]] proto::ScanSummary finish_summary() &&;

 private:
  struct RowOwner {
    std::uint64_t project = 0;
    bool is_sealed = false;
  };

  void add_object(const proto::ScanReply::Object& object);
  void add_content(const proto::ScanReply& page);
  void add_link(const proto::ScanReply::Link& item);
  void add_entry(const proto::ScanReply::DirectoryEntry& item);
  void check_usage(const proto::ScanReply& page);
  [[nodiscard]] RowOwner get_owner(std::uint64_t object) const;

  GroupId partition_;
  TermSink add_record_term_;
  TermSink add_project_term_;
  proto::ScanSummary summary_;
  CookieOrder cookie_order_;
  ExtentInspector extent_inspector_;
  DirectoryGraph directories_;
  // The objects whose rows the current page covers, except those with default values.
  absl::flat_hash_map<std::uint64_t, RowOwner> owners_;
  std::uint64_t usage_checksum_ = 0;
  std::optional<LogIndex> first_page_index_;
};

}  // namespace tetherfs::metadata
