#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <utility>
#include <variant>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "storage/cache/row_cache.h"
#include "storage/store/store_writer.h"

namespace tetherfs::storage {

// A cache miss.
struct PageRequest {
  KeySpace keys;
  CachedRowKey row;
  std::string_view column;
  std::size_t cell_count = 1;  // How many cells the caller expects to read from `column` on.
};

// Reads pages from the KeyValueStore into one shard's cache. Belongs to that shard's loop.
class PageLoader {
 public:
  // The references must outlive the loader.
  PageLoader(runtime::EventLoop& loop, StoreWriter& writer, RowCache& cache);

  // Blocks the loop for the read, and returns the page that contains request.column.
  RowPage& load_page(const PageRequest& request);

  // Queues the read for a read executor. It is dropped if too many are queued.
  void queue_load(const PageRequest& request);
  // Starts the queued reads, and completes when all of them have ended.
  runtime::Future<std::monostate> wait_for_loads();

  [[nodiscard]] std::uint64_t get_blocking_load_count() const { return blocking_load_count_; }
  [[nodiscard]] std::uint64_t get_background_load_count() const { return started_load_count_; }

 private:
  // A PageRequest within the uncached range that contains its column.
  struct Load {
    KeySpace keys;
    CachedRowKey row;
    std::string column;
    std::size_t cell_count = 1;
    std::optional<std::string> end_column;
    bool is_row_uncached = false;
    RowCache::FlushNumber started_flush_number = 0;
  };

  // The pages from the start of an uncached row, and those from the column if they are others.
  struct LoadResult {
    PageRun row_start;
    PageRun column_start;
  };

  struct Waiter {
    std::uint64_t load_count = 0;  // It waits for this many loads, counted from the first.
    runtime::Promise<std::monostate> promise;
  };

  [[nodiscard]] Load make_load(const PageRequest& request) const;
  [[nodiscard]] static PageRun read_run(const KeyValueStore& store, const Load& load,
                                        std::string_view first_column, std::size_t cell_count);
  [[nodiscard]] static LoadResult read_pages(const KeyValueStore& store, const Load& load);
  void insert_pages(CachedRowKey row, LoadResult result);

  void start_batches();
  Task<void> run_batch(std::size_t reader_index, std::vector<Load> loads);
  void resume_waiters();

  runtime::EventLoop& loop_;
  StoreWriter& writer_;
  RowCache& cache_;
  std::uint64_t blocking_load_count_ = 0;
  std::uint64_t started_load_count_ = 0;

  std::deque<Load> queue_;
  // The row and column of each queued or running load.
  absl::flat_hash_set<std::pair<CachedRowKey, std::string>> pending_loads_;
  // For each read executor that has a batch, the number of loads that were started before it.
  std::vector<std::optional<std::uint64_t>> batch_offsets_;
  std::deque<Waiter> waiters_;
  runtime::TaskScope batches_;
};

}  // namespace tetherfs::storage
