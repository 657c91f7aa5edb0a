// Replays the partition commands in a stopped server's log on a new store, and prints the CPU time
// and the bytes per entry: for running each command, and for applying only its effects.
#include <algorithm>
#include <ctime>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include <CLI/CLI.hpp>
#include <fmt/format.h>

#include "metadata/apply.h"
#include "metadata/command_parser.h"
#include "metadata/row_preloader.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/threads/thread_executor.h"
#include "server/message_file.h"
#include "storage/effects.h"
#include "storage/group_store.h"
#include "storage/log/segmented_log.h"
#include "storage/store/rocksdb_store.h"
#include "unit/runtime/loop_runner.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::replay {
namespace {

constexpr std::uint32_t kCommandEntryKind = 1;
constexpr std::size_t kEntriesPerPoll = 64;

enum class Mode : std::uint8_t { kRunCommands, kRecordEffects, kApplyEffects };

struct Entry {
  std::int64_t time = 0;
  GroupId partition{};
  LogIndex index = 0;
  std::string command;
  std::string effects;
};

// Returns the entries of all partitions in about the order in which the server applied them.
std::vector<Entry> read_entries(runtime::Disk& disk) {
  std::vector<Entry> entries;
  for (auto& [group, log] : storage::SegmentedLog(disk, {}, 0).read_all_logs()) {
    if (!is_partition(group)) continue;
    if (log.base.index != 0) throw SetupError("the log is compacted; record a shorter run");
    std::int64_t time = 0;
    for (storage::LogEntry& entry : log.entries) {
      if (entry.kind != kCommandEntryKind) continue;
      time = std::max(time, storage::parse_record<proto::PartitionCommand>(entry.payload).time());
      entries.push_back({time, group, entry.index, std::move(entry.payload), {}});
    }
  }
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(entry.time, entry.index); });
  return {entries.begin(), entries.end()};  // The copies lie in memory in that order.
}

double get_cpu_nanoseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return 1e9 * static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec);
}

class Replay {
 public:
  Replay(Mode mode, const proto::ClusterMap& map) : mode_(mode) {
    for (const proto::GroupPlacement& placement : map.partitions()) {
      partitions_.emplace_back(*this, GroupId{placement.group()}, map.parameters());
    }
  }

  void apply_entries(std::span<Entry> entries) {
    double start_time = get_cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    for (std::size_t count = 0; Entry & entry : entries) {
      apply_entry(entry);
      if (++count % kEntriesPerPoll != 0) continue;
      wait_until([] { return true; });
      longest_batch_time_ =
          std::max(longest_batch_time_, get_cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID) - start_time);
      if (shard_.is_backlogged()) wait_until([&] { return !shard_.is_backlogged(); });
      start_time = get_cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
    }
    runtime::TaskScope syncs;
    for (Partition& partition : partitions_) syncs.spawn(partition.store.sync_applied_state());
    wait_until([&] { return syncs.get_task_count() == 0; });
  }

  // Returns the most CPU nanoseconds that kEntriesPerPoll entries and one poll have taken.
  [[nodiscard]] double get_longest_batch_time() const { return longest_batch_time_; }

  [[nodiscard]] std::uint64_t compute_digest() const {
    std::uint64_t digest = 0;
    for (const Partition& partition : partitions_) digest += partition.store.compute_digest();
    return digest;
  }

 private:
  struct Partition {
    Partition(Replay& replay, GroupId id, const proto::FileSystemParameters& parameters)
        : store(replay.shard_, id), state(id, store, parameters, replay.history_) {}

    storage::GroupStore store;
    metadata::PartitionState state;
    metadata::CommandParser parser;
  };

  void apply_entry(Entry& entry) {
    Partition& partition = partitions_[to_underlying(entry.partition)];
    if (mode_ == Mode::kApplyEffects) {
      storage::apply_effects(entry.effects, partition.store);
    } else {
      const auto& command = partition.parser.parse_command(entry.index, entry.command);
      std::ignore = metadata::preload_rows(partition.state, command);
      if (mode_ == Mode::kRecordEffects) partition.store.record_effects(&entry.effects);
      std::ignore = metadata::apply_command(partition.state, entry.index, command);
    }
    partition.store.set_applied_position({entry.index, 1});
  }

  // Runs the loop at least once.
  void wait_until(absl::FunctionRef<bool()> is_done) {
    bool has_run = false;
    loop_.post([&] { has_run = true; });
    check(runtime::run_until(loop_, [&] { return has_run && is_done(); }),
          "the store makes progress");
  }

  Mode mode_;
  double longest_batch_time_ = 0;
  storage::ScratchDirectory directory_;
  std::unique_ptr<storage::KeyValueStore> store_ =
      storage::open_rocksdb_store(directory_.get_path(), {});
  runtime::EpollEventLoop loop_;
  runtime::ThreadExecutor write_executor_{"store-write"};
  runtime::ThreadExecutor sync_executor_{"store-sync"};
  storage::StoreWriter writer_{*store_, write_executor_, sync_executor_};
  storage::ShardStore shard_{loop_, writer_, {}};
  metadata::EntryHistory history_{metadata::EntryHistoryOptions()};
  std::deque<Partition> partitions_;
};

void measure_replay(const char* name, Mode mode, const proto::ClusterMap& map,
                    std::span<Entry> entries, std::size_t skipped_count) {
  Replay replay(mode, map);
  replay.apply_entries(entries.first(skipped_count));
  entries = entries.subspan(skipped_count);

  double loop_time = -get_cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
  double total_time = -get_cpu_nanoseconds(CLOCK_PROCESS_CPUTIME_ID);
  replay.apply_entries(entries);
  loop_time += get_cpu_nanoseconds(CLOCK_THREAD_CPUTIME_ID);
  total_time += get_cpu_nanoseconds(CLOCK_PROCESS_CPUTIME_ID);

  std::size_t byte_count = 0;
  for (const Entry& entry : entries) {
    byte_count += (mode == Mode::kRunCommands ? entry.command : entry.effects).size();
  }
  const auto count = static_cast<double>(entries.size());
  fmt::print(
      "{:<15} {:5.0f} ns on the loop, {:5.0f} ns on other threads, {:4} bytes, "
      "longest batch {:.1f} ms, digest {:016x}\n",
      name, loop_time / count, (total_time - loop_time) / count, byte_count / entries.size(),
      replay.get_longest_batch_time() / 1e6, replay.compute_digest());
}

void run_benchmark(const std::filesystem::path& data_directory, std::size_t skipped_count) {
  const std::unique_ptr<runtime::Disk> disk = runtime::open_posix_disk(data_directory);
  proto::ClusterMap map;
  server::read_message_file(*disk, server::kClusterMapFileName, map);
  std::vector<Entry> entries = read_entries(*disk);
  if (entries.size() <= skipped_count) {
    throw SetupError(
        fmt::format("--skip {}: the log has only {} entries", skipped_count, entries.size()));
  }
  fmt::print("Per entry, of {}:\n", entries.size() - skipped_count);
  measure_replay("run commands", Mode::kRunCommands, map, entries, skipped_count);
  measure_replay("run and record", Mode::kRecordEffects, map, entries, skipped_count);
  measure_replay("apply effects", Mode::kApplyEffects, map, entries, skipped_count);
}

}  // namespace
}  // namespace tetherfs::replay

int main(int argument_count, char** arguments) try {
  std::filesystem::path data_directory;
  std::size_t skipped_count = 0;
  CLI::App app("Measure the cost of applying the log of a stopped server");
  app.add_option("DATA_DIRECTORY", data_directory)->required()->check(CLI::ExistingDirectory);
  app.add_option("--skip", skipped_count, "Entries to apply before the measurement");
  CLI11_PARSE(app, argument_count, arguments);
  tetherfs::replay::run_benchmark(data_directory, skipped_count);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
