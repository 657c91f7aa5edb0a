#include "metadata/writers/writer_scanner.h"

#include <algorithm>
#include <map>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "base/probe.h"
#include "metadata/paths/link_collector.h"
#include "metadata/shard_context.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

constexpr int kMaxConfirmationCount = 3;
// Bounds the time for which the confirmation occupies the event loop.
constexpr std::size_t kMaxStepsPerIteration = 4096;

// For each file, the directories of its links, or none if they are unknown.
using FileDirectories = std::map<ObjectId, std::vector<ObjectId>>;

Task<Result<void>> list_partition(ShardContext& shard, GroupId partition, FileDirectories& files) {
  if (shard.partition_monitor.is_unavailable(partition)) co_return Error::kUnavailable;
  proto::Request request = make_request(partition);
  proto::ListWrittenFilesRequest& listing = *request.mutable_list_written_files();
  do {
    const auto response =
        co_await shard.partition_monitor.call_partition(request, shard.make_deadline());
    if (!response) co_return response.error();
    for (const auto& file : response->list_written_files().files()) {
      std::vector<ObjectId>& directories = files[ObjectId{file.id()}];
      for (const std::uint64_t id : file.directories()) directories.push_back(ObjectId{id});
    }
    listing.set_first_file(response->list_written_files().next_file());
  } while (listing.first_file() != 0);
  co_return {};
}

// The shard's map may lack new partitions, so this continues until one does not exist.
Task<Result<FileDirectories>> list_all_partitions(ShardContext& shard) {
  FileDirectories files;
  for (std::uint32_t partition = 0; partition < kMaxPartitionCount;) {
    const auto known_count = static_cast<std::uint32_t>(shard.cluster_map.partitions_size());
    const std::uint32_t end = std::min(std::max(partition, known_count) + 1, kMaxPartitionCount);
    std::vector<Task<Result<void>>> listings;
    for (; partition < end; ++partition) {
      listings.push_back(list_partition(shard, GroupId{partition}, files));
    }
    for (const auto& status : co_await runtime::when_all(shard.loop, std::move(listings))) {
      if (status.has_error(Error::kStale)) co_return files;
      if (!status) co_return status.error();
    }
  }
  co_return files;
}

std::vector<ObjectId> list_directories(const FileDirectories& files) {
  std::vector<ObjectId> all_directories;
  for (const auto& [file, directories] : files) {
    all_directories.insert(all_directories.end(), directories.begin(), directories.end());
  }
  return all_directories;
}

// One reading of the files' links and of their ancestors' links, each at its own instant.
struct Reading {
  FileDirectories files;
  LinkMap links;
};

// Moves each file of `later` to `tree` if both readings agree on its paths. They then existed at
// every instant between the two.
Task<void> move_confirmed_files(runtime::EventLoop& loop, const Reading& earlier, Reading& later,
                                WrittenTree& tree) {
  absl::flat_hash_map<ObjectId, bool> confirmations;  // By directory.
  std::size_t step_count = 0;
  const auto confirm_directory = [&](ObjectId directory) {
    ++step_count;
    const auto [entry, is_new] = confirmations.try_emplace(directory, false);
    if (!is_new) return entry->second;
    const Chain chain = follow_links(earlier.links, directory);
    step_count += chain.links.size();
    if (!chain.is_confirmed_by(later.links)) return false;
    for (const auto link : chain.links) tree.add_link(link->second->link.directory, link->first);
    return entry->second = true;
  };
  for (auto entry = later.files.begin(); entry != later.files.end();) {
    const auto& [file, directories] = *entry;
    if (!directories.empty() && directories == earlier.files.at(file) &&
        std::ranges::all_of(directories, confirm_directory)) {
      for (const ObjectId directory : directories) tree.add_link(directory, file);
      entry = later.files.erase(entry);
    } else {
      ++entry;
    }
    if (++step_count < kMaxStepsPerIteration) continue;
    step_count = 0;
    co_await runtime::sleep_for(loop, {});
  }
}

Task<WriterScanner::ScanResult> run_scan(ShardContext& shard) {
  const auto tree = std::make_shared<WrittenTree>();
  LinkCollector collector(shard, shard.make_priority(), std::nullopt);
  Reading earlier;
  for (int index = 0; index <= kMaxConfirmationCount; ++index) {
    auto files = co_await list_all_partitions(shard);
    if (!files) co_return files.error();
    // The other files are located, or were not written at some time since the start.
    if (index > 0) {
      std::erase_if(*files, [&](const auto& file) { return !earlier.files.contains(file.first); });
    }
    auto links = co_await collector.collect(list_directories(*files));
    if (!links) co_return links.error();
    Reading later{std::move(*files), std::move(*links)};
    if (index > 0) co_await move_confirmed_files(shard.loop, earlier, later, *tree);
    earlier = std::move(later);
    if (earlier.files.empty()) break;
  }
  for (const auto& [file, directories] : earlier.files) {
    hit_probe<"subtree.file_not_located">();
    tree->add_unlocated_file(file);
  }
  co_return std::shared_ptr<const WrittenTree>(tree);
}

}  // namespace

// Paths of different instants can form a cycle.
std::vector<ObjectId> WrittenTree::list_files(ObjectId directory) const {
  absl::btree_set<ObjectId> visited = {directory};
  std::vector<ObjectId> files;
  for (std::vector<ObjectId> unvisited = {directory}; !unvisited.empty();) {
    const ObjectId object = unvisited.back();
    unvisited.pop_back();
    const auto children = children_.find(object);
    if (children == children_.end()) {
      if (object != directory) files.push_back(object);
      continue;
    }
    for (const ObjectId child : children->second) {
      if (visited.insert(child).second) unvisited.push_back(child);
    }
  }
  std::ranges::sort(files);
  return files;
}

Task<WriterScanner::ScanResult> WriterScanner::scan_partitions() {
  auto future = waiters_.emplace_back(shard_.loop).get_future();
  if (scans_.get_task_count() == 0) scans_.spawn(run_scans());
  co_return co_await future;
}

Task<void> WriterScanner::run_scans() {
  while (!waiters_.empty()) {
    const auto waiters = std::exchange(waiters_, {});
    ++shard_.counters.writer_scans;
    const ScanResult result = co_await run_scan(shard_);
    for (const auto& waiter : waiters) waiter.set_value(result);
  }
}

}  // namespace tetherfs::metadata
