#include "metadata/scan/snapshot_scan.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/units.h"
#include "metadata/operations/queries.h"

namespace tetherfs::metadata {
namespace {

// A reply ends with the page that reaches either limit.
constexpr int kMaxPageCount = 32;
constexpr std::size_t kMaxReplyBytes = 512 * kKibibyte;
// Bounds each list of a summary part, in multiples of the cells of a page. It keeps pairs together.
constexpr std::size_t kNumbersPerPageCell = 16;

void move_last_numbers(SumSketch::Numbers& source, std::size_t max_count,
                       SumSketch::Numbers& target) {
  const auto count = static_cast<int>(std::min<std::size_t>(source.size(), max_count));
  target.Add(source.end() - count, source.end());
  source.Truncate(source.size() - count);
}

}  // namespace

SnapshotScan::SnapshotScan(const proto::ScanRequest& request, const PartitionState& state,
                           LogIndex applied_index, std::size_t page_cell_count)
    : partition_(state.partition),
      parameters_(state.parameters),
      applied_index_(applied_index),
      page_cell_count_(page_cell_count),
      cursor_(request.cursor()),
      tree_snapshot_id_(request.tree_snapshot()),
      selected_objects_(request.reduction().selected_objects().begin(),
                        request.reduction().selected_objects().end()),
      record_sketch_(request.reduction().sketch_width()),
      project_sketch_(request.reduction().sketch_width()) {
  if (request.reduction().sketch_width() == 0) return;
  summarizer_.emplace(partition_, std::bind_front(&SumSketch::add_term, &record_sketch_),
                      std::bind_front(&SumSketch::add_term, &project_sketch_));
}

proto::ScanReply SnapshotScan::read_reply(storage::RowStore& snapshot) {
  proto::ScanReply reply;
  reply.set_applied_index(applied_index_);
  if (!state_) state_.emplace(partition_, snapshot, parameters_, entry_history_).load();
  if (tree_snapshot_id_ == 0) {
    reply.set_intent_count(state_->intents.get_intent_count());
  } else if (!tree_snapshot_) {
    tree_snapshot_.emplace(*state_, state_->epochs.find_snapshot(tree_snapshot_id_).value());
  }
  if (summarizer_) reply.mutable_summary();
  read_pages(reply);
  if (!cursor_ && summarizer_) {
    unsent_summary_ = std::move(*summarizer_).finish_summary();
    summarizer_.reset();
  }
  if (unsent_summary_) add_summary_part(reply);
  return reply;
}

void SnapshotScan::read_pages(proto::ScanReply& reply) {
  proto::ScanRequest request;
  request.set_tree_snapshot(tree_snapshot_id_);
  std::size_t byte_count = 0;
  for (int count = 0; cursor_ && count < kMaxPageCount && byte_count < kMaxReplyBytes; ++count) {
    request.set_cursor(*std::exchange(cursor_, std::nullopt));
    google::protobuf::Arena arena;
    proto::ScanReply& page = *google::protobuf::Arena::CreateMessage<proto::ScanReply>(&arena);
    scan_partition(request, tree_snapshot_ ? tree_snapshot_->state : *state_, page_cell_count_,
                   page, summarizer_ ? nullptr : &selected_objects_);
    if (!page.next_cursor().empty()) cursor_ = page.next_cursor();
    page.set_applied_index(applied_index_);
    if (summarizer_) summarize_page(page);
    byte_count += page.ByteSizeLong();
    page.set_incomplete_file_count(page.incomplete_file_count() + reply.incomplete_file_count());
    reply.MergeFrom(page);
  }
  reply.set_next_cursor(cursor_.value_or(""));
}

void SnapshotScan::summarize_page(proto::ScanReply& page) {
  summarizer_->add_page(page);
  page.clear_objects();
  page.clear_links();
  page.clear_entries();
  page.clear_chunk_uses();
  auto& extents = *page.mutable_extents();
  extents.erase(std::remove_if(extents.begin(), extents.end(),
                               [](const auto& item) { return !item.extent().has_slice(); }),
                extents.end());
}

void SnapshotScan::add_summary_part(proto::ScanReply& reply) {
  proto::ScanSummary& part = *reply.mutable_summary();
  const std::size_t max_count = kNumbersPerPageCell * page_cell_count_;
  SumSketch::Numbers& links = *unsent_summary_->mutable_directory_links();
  SumSketch::Numbers& sealed_entries = *unsent_summary_->mutable_remote_sealed_entries();
  if (std::cmp_less_equal(links.size() + sealed_entries.size(), max_count)) {
    part = std::move(*unsent_summary_);
    record_sketch_.encode_cells(*part.mutable_record_sketch());
    project_sketch_.encode_cells(*part.mutable_project_sketch());
    return;
  }
  move_last_numbers(links, max_count, *part.mutable_directory_links());
  move_last_numbers(sealed_entries, max_count, *part.mutable_remote_sealed_entries());
  // To a server of an earlier release, this cursor lies after the last row.
  reply.set_next_cursor(make_column({UINT64_MAX, ++summary_part_count_}));
}

}  // namespace tetherfs::metadata
