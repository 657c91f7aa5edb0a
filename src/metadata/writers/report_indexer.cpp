#include "metadata/writers/report_indexer.h"

#include "metadata/leader/leader_term.h"
#include "metadata/state/tables.h"

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kRetryDelay = std::chrono::milliseconds(200);
constexpr runtime::Duration kPageInterval = std::chrono::milliseconds(1);
// Bounds the work that a new leader repeats.
constexpr int kMaxPagesPerCommand = 256;

// Adds the files of one page to `command`, and advances its next_number. A page ends after a
// record, or inside a row whose record it has seen.
void scan_page(const PartitionState& state, std::size_t max_cell_count,
               proto::IndexReportsCommand& command) {
  const std::uint64_t first_number = command.next_number() - 1;
  std::size_t cell_count = 0;
  command.set_next_number(0);
  state.store.scan_table(
      {kObjectTable, first_number}, kRecordColumn,
      [&](std::uint64_t number, std::string_view column, std::string_view value) {
        if (column == kRecordColumn) {
          const Object object = state.objects.parse_object(number, value);
          if (object.has_writer_state()) command.add_files(to_underlying(object.id));
        }
        if (++cell_count < max_cell_count) return true;
        command.set_next_number(number + 2);
        return false;
      });
}

}  // namespace

void schedule_report_indexing(proto::PartitionHeader& header, std::uint32_t new_version) {
  const auto has_feature = [](std::uint32_t version, protocol::Feature feature) {
    return version >= to_underlying(feature);
  };
  if (has_feature(header.feature_version(), protocol::Feature::kBufferReports) &&
      !has_feature(header.feature_version(), protocol::Feature::kRegisteredWriters) &&
      has_feature(new_version, protocol::Feature::kRegisteredWriters)) {
    header.set_first_unindexed_number(1);
  }
}

void apply_index_reports(PartitionState& state, const proto::IndexReportsCommand& command) {
  for (const std::uint64_t id : command.files()) {
    if (const auto file = state.objects.find(ObjectId{id})) state.writers.put_file(*file);
  }
  state.header.update([&](proto::PartitionHeader& header) {
    header.set_first_unindexed_number(command.next_number());
  });
}

Task<void> index_reports(LeaderTerm& term) {
  const PartitionState& state = term.state;
  while (!state.writers.is_index_complete()) {
    proto::PartitionCommand command;
    if (state.header->first_unindexed_number() != 0) {
      proto::IndexReportsCommand& page = *command.mutable_index_reports();
      page.set_next_number(state.header->first_unindexed_number());
      for (int page_count = 0;
           page_count < kMaxPagesPerCommand && page.files().empty() && page.next_number() != 0;
           ++page_count) {
        co_await runtime::sleep_for(term.shard.loop, kPageInterval);
        scan_page(state, term.shard.options.max_scan_page_cells, page);
      }
    } else if (!state.is_initialized() ||
               protocol::is_feature_version_pending(term.shard.cluster_map)) {
      co_await runtime::sleep_for(term.shard.loop, kRetryDelay);
      continue;
    }
    // An empty command logs the feature version of an idle partition.
    if (!co_await term.propose(command)) co_await runtime::sleep_for(term.shard.loop, kRetryDelay);
  }
}

}  // namespace tetherfs::metadata
