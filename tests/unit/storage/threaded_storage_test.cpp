#include <chrono>
#include <filesystem>
#include <latch>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/threads/thread_executor.h"
#include "storage/group_store.h"
#include "storage/log/write_ahead_log.h"
#include "storage/store/rocksdb_store.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::storage {
namespace {

constexpr std::uint32_t kGroupCount = 4;
constexpr LogIndex kEntriesPerRun = 150;
constexpr RowKey kRow{1, 1};

std::string make_payload(LogIndex index) { return std::to_string(index) + std::string(300, 'x'); }

// The storage calls of a Raft driver, on real threads and files with small budgets.
class ThreadedServer {
 public:
  ThreadedServer(const std::filesystem::path& directory, std::uint32_t shard_count)
      : disk_(runtime::open_posix_disk(directory)),
        log_(*disk_, log_executor_,
             {.segment_bytes = 8 * kKibibyte, .budget_bytes = 32 * kKibibyte},
             loops_.emplace_back().generate_random()),
        store_(open_rocksdb_store(directory / "store", {})) {
    loops_.resize(shard_count);
  }

  // Extends the log and the state of every group to `last_index`.
  void run_until(LogIndex last_index) {
    std::list<ShardStore> shards;
    std::list<runtime::TaskScope> scopes;
    std::latch finished(kGroupCount);
    for (runtime::EpollEventLoop& loop : loops_) {
      ShardStore& shard = shards.emplace_back(
          loop, writer_,
          StoreOptions{kKibibyte, 8 * kKibibyte, kKibibyte, std::chrono::milliseconds(5)});
      runtime::TaskScope& scope = scopes.emplace_back();
      for (std::uint32_t group = shards.size() - 1; group < kGroupCount; group += loops_.size()) {
        scope.spawn(run_group(loop, shard, GroupId{group}, last_index, finished));
      }
      loop.start("shard");
    }
    finished.wait();
    for (runtime::EpollEventLoop& loop : loops_) {
      loop.stop();
      loop.join();
    }
    for (auto* executor : {&log_executor_, &write_executor_, &sync_executor_}) executor->stop();
  }

 private:
  static void apply_entry(GroupStore& store, LogIndex index, const std::string& payload) {
    store.put(kRow, std::to_string(index), payload);
    store.set_applied_position({index, 1});
  }

  Task<void> run_group(runtime::EventLoop& loop, ShardStore& shard, GroupId group,
                       LogIndex last_index, std::latch& finished) {
    GroupStore store(shard, group);
    for (const LogEntry& entry : log_.take_recovered_log(group).entries) {
      if (entry.index > store.get_applied_position().index) {
        apply_entry(store, entry.index, entry.payload);
      }
    }
    EXPECT_EQ(store.get_applied_position().index, last_index - kEntriesPerRun);

    for (LogIndex index = last_index - kEntriesPerRun + 1; index <= last_index; ++index) {
      LogBatch batch;
      batch.append_entry(group, index, 1, 0, make_payload(index));
      batch.compact_log(group, store.get_durable_position());
      const runtime::Promise<bool> durable(loop);
      log_.write_batch(batch, loop, [durable] { durable.set_value(true); });
      co_await durable.get_future();

      const std::vector<LogEntry> entries =
          co_await log_.read_entries(loop, group, index, index, 0);
      apply_entry(store, index, entries.at(0).payload);
      for (const CompactionRequest& request : log_.get_compaction_requests()) {
        if (request.group == group) store.request_sync(request.index);
      }
    }
    for (LogIndex index = 1; index <= last_index; ++index) {
      EXPECT_EQ(store.get(kRow, std::to_string(index)), make_payload(index));
    }
    finished.count_down();
  }

  std::list<runtime::EpollEventLoop> loops_;
  runtime::ThreadExecutor log_executor_{"log"};
  runtime::ThreadExecutor write_executor_{"store-write"};
  runtime::ThreadExecutor sync_executor_{"store-sync"};
  std::unique_ptr<runtime::Disk> disk_;
  WriteAheadLog log_;
  std::unique_ptr<KeyValueStore> store_;
  StoreWriter writer_{*store_, write_executor_, sync_executor_};
};

TEST(ThreadedStorageTest, StateSurvivesRestartsWithDifferentShardCounts) {
  const ScratchDirectory directory;
  LogIndex last_index = 0;
  for (const std::uint32_t shard_count : {4, 1, 3}) {
    last_index += kEntriesPerRun;
    ThreadedServer(directory.get_path(), shard_count).run_until(last_index);
  }
}

}  // namespace
}  // namespace tetherfs::storage
