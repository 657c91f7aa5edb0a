#include "storage/cache/page_loader.h"

#include <algorithm>
#include <iterator>

#include "base/probe.h"
#include "base/units.h"
#include "storage/background.h"

namespace tetherfs::storage {
namespace {

constexpr std::size_t kMaxRunBytes = kMebibyte;
constexpr std::size_t kMaxQueuedLoads = 65536;
constexpr std::size_t kMaxBatchLoads = 32;
// While a batch runs, fewer loads wait for it instead of waking another thread.
constexpr std::size_t kMinParallelBatchLoads = 4;

// Divides consecutive cells into pages.
class RunBuilder {
 public:
  RunBuilder(std::string_view first_column, std::size_t min_cell_count)
      : min_cell_count_(min_cell_count), page_(RowPage::create_page(first_column, kFreeBytes)) {}

  // Returns false if the run ends before this cell.
  bool add_cell(std::string_view column, std::string_view value) {
    if (!page_->try_set_cell({page_->get_cell_count()}, column, value, CellState::kClean)) {
      const std::size_t free_bytes = std::max(kFreeBytes, RowPage::count_cell_bytes(column, value));
      if (cell_count_ == 0) {
        page_ = RowPage::create_page(page_->get_first_column(), free_bytes);
      } else if (cell_count_ < min_cell_count_ && byte_count_ < kMaxRunBytes) {
        finish_page();
        page_ = RowPage::create_page(column, free_bytes);
      } else {
        run_.end_column = column;
        return false;
      }
      page_->append_cell(column, value, CellState::kClean);
    }
    ++cell_count_;
    byte_count_ += RowPage::count_cell_bytes(column, value);
    return true;
  }

  // `end_column` applies unless add_cell has ended the run.
  PageRun finish_run(const std::optional<std::string>& end_column) {
    finish_page();
    if (!run_.end_column) run_.end_column = end_column;
    return std::move(run_);
  }

 private:
  // A loaded page can grow by a few cells before it is split.
  static constexpr std::size_t kFreeBytes = kMaxPageBytes * 3 / 4;

  void finish_page() {
    run_.pages.push_back(
        page_->copy_cells(page_->get_first_column(), 0, page_->get_cell_count(), 0));
  }

  std::size_t min_cell_count_;
  std::size_t cell_count_ = 0;
  std::size_t byte_count_ = 0;
  RowPage::Pointer page_;
  PageRun run_;
};

}  // namespace

PageLoader::PageLoader(runtime::EventLoop& loop, StoreWriter& writer, RowCache& cache)
    : loop_(loop),
      writer_(writer),
      cache_(cache),
      batch_offsets_(writer.get_read_executors().size()) {}

PageLoader::Load PageLoader::make_load(const PageRequest& request) const {
  return {.keys = request.keys,
          .row = request.row,
          .column = std::string(request.column),
          .cell_count = request.cell_count,
          .end_column = cache_.find_range_end(request.row, request.column),
          .is_row_uncached = !cache_.is_large_row(request.row),
          .started_flush_number = cache_.get_started_flush_number()};
}

PageRun PageLoader::read_run(const KeyValueStore& store, const Load& load,
                             std::string_view first_column, std::size_t cell_count) {
  const RowKey row = load.row.get_row();
  const std::string end_key = load.end_column ? load.keys.encode_key({row, *load.end_column})
                                              : load.keys.get_row_end_key(row);
  RunBuilder builder(first_column, cell_count);
  store.scan(load.keys.encode_key({row, first_column}), end_key,
             [&](std::string_view key, std::string_view value) {
               return builder.add_cell(key.substr(kKeyPrefixBytes), value);
             });
  return builder.finish_run(load.end_column);
}

// Most rows fit in one page, so the read of an uncached row begins at its first column.
PageLoader::LoadResult PageLoader::read_pages(const KeyValueStore& store, const Load& load) {
  LoadResult result;
  if (load.is_row_uncached && !load.column.empty()) {
    result.row_start = read_run(store, load, {}, load.cell_count);
    if (!result.row_start.end_column || load.column < *result.row_start.end_column) return result;
  }
  result.column_start = read_run(store, load, load.column, load.cell_count);
  return result;
}

// The second insertion may evict the pages of the first.
void PageLoader::insert_pages(CachedRowKey row, LoadResult result) {
  for (PageRun* run : {&result.row_start, &result.column_start}) {
    if (!run->pages.empty()) cache_.insert_pages(row, std::move(*run));
  }
}

RowPage& PageLoader::load_page(const PageRequest& request) {
  ++blocking_load_count_;
  const Load load = make_load(request);
  insert_pages(load.row, read_pages(writer_.get_store(), load));
  return *cache_.find_page(load.row, load.column);
}

void PageLoader::queue_load(const PageRequest& request) {
  if (queue_.size() < kMaxQueuedLoads &&
      pending_loads_.emplace(request.row, request.column).second) {
    queue_.push_back(make_load(request));
  }
}

runtime::Future<std::monostate> PageLoader::wait_for_loads() {
  waiters_.push_back(
      {started_load_count_ + queue_.size(), runtime::Promise<std::monostate>(loop_)});
  runtime::Future<std::monostate> future = waiters_.back().promise.get_future();
  start_batches();
  resume_waiters();
  return future;
}

void PageLoader::start_batches() {
  auto idle_count = static_cast<std::size_t>(
      std::count(batch_offsets_.begin(), batch_offsets_.end(), std::nullopt));
  for (std::size_t index = 0; index < batch_offsets_.size() && !queue_.empty(); ++index) {
    if (batch_offsets_[index]) continue;
    if (idle_count < batch_offsets_.size() && queue_.size() < kMinParallelBatchLoads) return;
    const std::size_t load_count = std::min(
        queue_.size(),
        std::clamp(queue_.size() / idle_count--, 2 * kMinParallelBatchLoads, kMaxBatchLoads));
    const auto end = queue_.begin() + static_cast<std::ptrdiff_t>(load_count);
    std::vector<Load> loads(std::make_move_iterator(queue_.begin()), std::make_move_iterator(end));
    queue_.erase(queue_.begin(), end);
    batch_offsets_[index] = std::exchange(started_load_count_, started_load_count_ + load_count);
    batches_.spawn(run_batch(index, std::move(loads)));
  }
}

Task<void> PageLoader::run_batch(std::size_t reader_index, std::vector<Load> loads) {
  auto results = co_await run_in_background(
      *writer_.get_read_executors()[reader_index], loop_,
      [&store = writer_.get_store(), loads = std::move(loads)]() mutable {
        std::vector<std::pair<LoadResult, Load>> completed_loads;
        completed_loads.reserve(loads.size());
        for (Load& load : loads) {
          LoadResult result = read_pages(store, load);
          completed_loads.emplace_back(std::move(result), std::move(load));
        }
        return completed_loads;
      });

  for (auto& [result, load] : results) {
    // The range had no changes when the load was queued. Pages with later ones are still cached,
    // and so take precedence, unless a later flush is visible.
    if (cache_.get_visible_flush_number() <= load.started_flush_number) {
      insert_pages(load.row, std::move(result));
    } else {
      hit_probe<"storage.outdated_load_dropped">();
    }
    pending_loads_.erase({load.row, std::move(load.column)});
  }
  batch_offsets_[reader_index].reset();
  start_batches();
  resume_waiters();
}

void PageLoader::resume_waiters() {
  std::uint64_t ended_count = started_load_count_;
  for (const auto& offset : batch_offsets_)
    ended_count = std::min(ended_count, offset.value_or(ended_count));
  for (; !waiters_.empty() && waiters_.front().load_count <= ended_count; waiters_.pop_front()) {
    waiters_.front().promise.set_value({});
  }
}

}  // namespace tetherfs::storage
