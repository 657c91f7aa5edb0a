#pragma once

#include <chrono>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "runtime/event_loop.h"
#include "runtime/timer.h"
#include "storage/cache/page_loader.h"
#include "storage/cache/row_cache.h"
#include "storage/log/log_types.h"
#include "storage/store/store_writer.h"

namespace tetherfs::storage {

class GroupStore;

// Every budget is per shard, and any value is correct.
struct StoreOptions {
  // For cached rows, with their bookkeeping.
  std::size_t cache_bytes = 768 * kMebibyte;
  // For the cached pages whose changes have not reached the KeyValueStore, and which therefore
  // cannot be evicted. See ShardStore::is_backlogged.
  std::size_t dirty_bytes = 256 * kMebibyte;
  // A group starts a flush when its changed pages reach this size. Cells that are erased sooner are
  // never written.
  std::size_t flush_bytes = 64 * kMebibyte;
  // GroupStore::request_sync waits for the next multiple of this interval, so that the groups of
  // all shards share one sync.
  runtime::Duration sync_interval = std::chrono::milliseconds(500);
  // Once one shard has applied this many entries since its last checkpoint, all busy shards make
  // their applied state durable. That bounds the replay after a restart.
  std::uint64_t checkpoint_entry_count = 65536;
  // The keys and values of each table file of a received snapshot.
  std::size_t snapshot_table_bytes = 8 * kMebibyte;
};

// What the GroupStores of one event loop share: the cache, the budget for changes and the sync
// schedule. Must outlive them.
class ShardStore {
 public:
  ShardStore(runtime::EventLoop& loop, StoreWriter& writer, const StoreOptions& options);

  // Callers must stop applying entries while this holds. It ends without further calls.
  [[nodiscard]] bool is_backlogged() const;

  // `callback` runs on the loop whenever is_backlogged stops holding because a flush completed.
  void set_drain_callback(runtime::Callback callback);

  [[nodiscard]] std::size_t get_cached_bytes() const { return cache_.get_byte_count(); }
  [[nodiscard]] std::size_t get_dirty_bytes() const { return unflushed_bytes_ + flushing_bytes_; }
  [[nodiscard]] std::map<std::string, std::uint64_t> get_counters() const;

  [[nodiscard]] StoreWriter& get_writer() const { return writer_; }

 private:
  friend class GroupStore;

  struct Flush {
    LogPosition position;
    std::shared_ptr<ChangeSet> changes;     // Cleared once they are written.
    std::optional<WriteSequence> sequence;  // Set then.
  };

  // Writes the changes of `flush` atomically with `mutations`.
  Task<void> run_flush(std::shared_ptr<Flush> flush, KeySpace keys, WriteBatch mutations);
  void limit_unflushed_bytes();
  void count_applied_entry();
  void release_flushing_bytes(std::size_t byte_count);
  void schedule_sync();

  runtime::EventLoop& loop_;
  StoreWriter& writer_;
  const StoreOptions options_;
  RowCache cache_;
  PageLoader loader_{loop_, writer_, cache_};
  std::map<GroupId, GroupStore*> groups_;
  std::size_t unflushed_bytes_ = 0;
  std::size_t flushing_bytes_ = 0;
  std::uint64_t checkpoint_number_ = 0;
  std::uint64_t applied_entry_count_ = 0;  // Since that checkpoint.
  runtime::Callback drain_callback_;
  runtime::Timer sync_timer_;
  runtime::TaskScope flush_tasks_;  // They outlast their groups, whose pages must stay until then.
};

}  // namespace tetherfs::storage
