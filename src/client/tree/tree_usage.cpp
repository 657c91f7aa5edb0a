#include "client/tree/tree_usage.h"

#include <algorithm>
#include <functional>
#include <utility>

#include <absl/container/flat_hash_map.h>

namespace tetherfs::client {
namespace {

// The usage of a part of a tree.
struct Totals {
  struct LinkedFile {
    std::uint64_t bytes = 0;
    std::uint32_t link_count = 0;
    std::uint32_t seen_link_count = 0;
  };

  void add_file(const Attributes& file) {
    bytes += file.size;
    if (file.link_count > 1) add_links(file.id, {file.size, file.link_count, 1});
  }

  void add_totals(Totals other) {
    bytes += other.bytes;
    entry_count += other.entry_count;
    if (other.linked_files.size() > linked_files.size()) linked_files.swap(other.linked_files);
    for (const auto& [id, file] : other.linked_files) add_links(id, file);
  }

  // `bytes` already includes `file`.
  void add_links(ObjectId id, const LinkedFile& file) {
    const auto [known, is_new] = linked_files.try_emplace(id, file);
    if (is_new) return;
    bytes -= file.bytes;
    known->second.seen_link_count += file.seen_link_count;
    if (known->second.seen_link_count >= known->second.link_count) linked_files.erase(known);
  }

  std::uint64_t bytes = 0;
  std::uint64_t entry_count = 0;
  absl::flat_hash_map<ObjectId, LinkedFile> linked_files;  // Those with names outside this part.
};

struct Measurement {
  // Adds `entry`, with all below it, to `parent`.
  Task<Result<void>> add_entry(Totals& parent, std::uint32_t depth, TreeEntry entry) {
    if (entry.attributes.link_count == 0) co_return {};
    ++parent.entry_count;
    if (entry.attributes.type == ObjectType::kFile) parent.add_file(entry.attributes);
    if (!entry.is_directory()) co_return {};
    Totals totals;
    const auto status = co_await walker.visit_entries(
        entry, TreeWalker::Purpose::kReading,
        std::bind_front(&Measurement::add_entry, this, std::ref(totals), depth + 1));
    if (depth <= max_depth) rows.push_back({entry.path, totals.bytes, totals.entry_count});
    parent.add_totals(std::move(totals));
    co_return status;
  }

  TreeWalker& walker;
  std::uint32_t max_depth = 0;
  std::vector<TreeUsage> rows{};
};

}  // namespace

Task<Result<std::vector<TreeUsage>>> measure_tree(TreeWalker& walker, TreeEntry top,
                                                  std::uint32_t max_depth) {
  Measurement measurement{walker, max_depth};
  Totals totals;
  if (const auto status = co_await measurement.add_entry(totals, 0, top); !status)
    co_return status.error();
  if (!top.is_directory()) measurement.rows.push_back({top.path, totals.bytes});
  std::ranges::sort(measurement.rows, {}, &TreeUsage::path);
  co_return std::move(measurement.rows);
}

}  // namespace tetherfs::client
