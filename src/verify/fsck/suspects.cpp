#include "verify/fsck/suspects.h"

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include <fmt/format.h>

#include "metadata/scan/partition_summarizer.h"
#include "metadata/scan/sum_sketch.h"
#include "verify/fsck/chunk_references.h"

namespace tetherfs::verify {
namespace {

using metadata::SumSketch;

// Passes terms to `sums` through a sketch, or directly if `sketch_width` is 0.
class SumCollector {
 public:
  SumCollector(ObjectSums& sums, std::uint32_t sketch_width) : sums_(sums) {
    if (sketch_width != 0) sketch_.emplace(sketch_width);
  }

  void add_term(ObjectId object, std::uint64_t term) {
    sketch_ ? sketch_->add_term(object, term) : sums_.add_term(object, term);
  }
  [[nodiscard]] bool add_cells(const SumSketch::Numbers& numbers) {
    return sketch_ ? sketch_->add_cells(numbers) : numbers.empty();
  }

  // Returns false if the sketch has overflowed.
  [[nodiscard]] bool finish_sums() {
    if (!sketch_) return true;
    const auto objects = std::move(*sketch_).list_nonzero_objects();
    if (!objects) return false;
    for (const ObjectId object : *objects) sums_.add_term(object, 1);
    return true;
  }

 private:
  ObjectSums& sums_;
  std::optional<SumSketch> sketch_;
};

// Adds up the replies of one scan. It summarizes those pages itself that a server has not.
class SummaryCollector {
 public:
  SummaryCollector(ClusterReader& reader, Suspects& suspects, std::uint32_t sketch_width)
      : reader_(reader),
        suspects_(suspects),
        record_sums_(suspects.record_sums, sketch_width),
        project_sums_(suspects.project_sums, sketch_width) {}

  void add_page(GroupId partition, const proto::ScanReply& page) {
    if (page.is_scan_lost()) {
      partitions_.erase(partition);
      return;
    }
    add_defects(page);
    PartialSummary& partial = partitions_[partition];
    partial.incomplete_file_count += page.incomplete_file_count();
    partial.summary.MergeFrom(page.summary());
    if (!page.has_summary() && !partial.summarizer) {
      partial.summarizer.emplace(partition, std::bind_front(&SumCollector::add_term, &record_sums_),
                                 std::bind_front(&SumCollector::add_term, &project_sums_));
    }
    if (partial.summarizer) partial.summarizer->add_page(page);
    if (!page.next_cursor().empty()) return;

    if (partial.summarizer) partial.summary = std::move(*partial.summarizer).finish_summary();
    suspects_.report.intent_count += page.intent_count();
    suspects_.report.incomplete_file_count += partial.incomplete_file_count;
    add_counts(partition, partial.summary);
    add_suspects(partition, partial.summary);
    partitions_.erase(partition);
  }

  // Returns false if a sketch has overflowed.
  [[nodiscard]] bool finish_suspects() {
    suspects_.detached_directories = std::move(directories_).find_detached_directories();
    return record_sums_.finish_sums() && project_sums_.finish_sums();
  }

 private:
  struct PartialSummary {
    proto::ScanSummary summary;
    std::uint64_t incomplete_file_count = 0;
    std::optional<metadata::PartitionSummarizer> summarizer;
  };

  void add_defects(const proto::ScanReply& page) {
    for (const std::uint64_t file : page.writer_mismatches()) {
      suspects_.report.defects.push_back(
          {DefectKind::kWriterMismatch, ObjectId{file},
           "its writer cells disagree with its record or the writer index"});
    }
    for (const std::uint64_t object : page.trash_mismatches()) {
      suspects_.report.defects.push_back(
          {DefectKind::kTrashMismatch, ObjectId{object},
           "its trash entries disagree with its record or the trash index"});
    }
    for (const std::uint64_t file : page.orphan_queue_mismatches()) {
      suspects_.report.defects.push_back(
          {DefectKind::kOrphanQueueMismatch, ObjectId{file},
           "it is marked as unnamed, but has a link or no item in the orphan queue"});
    }
    for (const std::uint64_t object : page.invalid_acls()) {
      suspects_.report.defects.push_back(
          {DefectKind::kInvalidAcl, ObjectId{object}, "it has an invalid ACL"});
    }
  }

  void add_counts(GroupId partition, const proto::ScanSummary& summary) {
    FsckReport& report = suspects_.report;
    report.object_count += summary.object_count();
    report.directory_count += summary.directory_count();
    report.entry_count += summary.entry_count();
    report.orphan_count += summary.orphan_count();
    report.allocated_bytes += summary.allocated_bytes();
    report.referenced_chunk_count += summary.referenced_chunk_count();
    if (summary.is_usage_unchecked()) ++report.unchecked_usage_count;
    if (!summary.has_wrong_usage()) return;
    report.defects.push_back({DefectKind::kWrongUsage, make_object_id(partition, 0),
                              fmt::format("the usage counters of partition {} differ from the sum "
                                          "over its objects",
                                          to_underlying(partition))});
  }

  void add_suspects(GroupId partition, const proto::ScanSummary& summary) {
    const auto& links = summary.directory_links();
    for (int index = 0; index + 1 < links.size(); index += 2) {
      directories_.add_link(ObjectId{links[index]}, ObjectId{links[index + 1]});
    }
    for (const std::uint64_t object : summary.remote_sealed_entries()) {
      suspects_.remote_sealed_entries.push_back(ObjectId{object});
    }
    if (!record_sums_.add_cells(summary.record_sketch()) ||
        !project_sums_.add_cells(summary.project_sketch())) {
      reader_.report_failure(partition);
    }
  }

  ClusterReader& reader_;
  Suspects& suspects_;
  SumCollector record_sums_;
  SumCollector project_sums_;
  metadata::DirectoryGraph directories_;
  std::map<GroupId, PartialSummary> partitions_;
};

}  // namespace

Task<Suspects> find_suspects(ClusterReader& reader, FsckOptions options, bool checks_chunks) {
  for (std::uint32_t width = options.sketch_width;;
       width = width < SumSketch::kMaxWidth ? SumSketch::kMaxWidth : 0) {
    Suspects suspects{{options.max_suspect_count, options.spill_directory},
                      {options.max_suspect_count, options.spill_directory}};
    SummaryCollector collector(reader, suspects, width);
    std::optional<proto::ScanReduction> reduction;
    if (width != 0) reduction.emplace().set_sketch_width(width);
    ClusterReader::PageCheck check;
    if (checks_chunks) {
      check = [&](const proto::ScanReply& page) {
        return check_chunk_references(reader, page, suspects.report);
      };
    }
    co_await reader.scan_partitions(std::move(reduction),
                                    std::bind_front(&SummaryCollector::add_page, &collector),
                                    std::move(check));
    if (reader.has_failed() || collector.finish_suspects()) co_return suspects;
  }
}

}  // namespace tetherfs::verify
