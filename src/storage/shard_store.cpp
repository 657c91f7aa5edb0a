#include "storage/shard_store.h"

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "storage/group_store.h"

namespace tetherfs::storage {
namespace {

constexpr std::size_t kMaxDroppedPagesPerIteration = 256;

}  // namespace

ShardStore::ShardStore(runtime::EventLoop& loop, StoreWriter& writer, const StoreOptions& options)
    : loop_(loop),
      writer_(writer),
      options_(options),
      cache_(options.cache_bytes),
      sync_timer_(loop) {}

bool ShardStore::is_backlogged() const {
  return flushing_bytes_ > 0 && get_dirty_bytes() >= options_.dirty_bytes;
}

void ShardStore::set_drain_callback(runtime::Callback callback) {
  drain_callback_ = std::move(callback);
}

std::map<std::string, std::uint64_t> ShardStore::get_counters() const {
  return {{"store_background_loads", loader_.get_background_load_count()},
          {"store_blocking_loads", loader_.get_blocking_load_count()}};
}

Task<void> ShardStore::run_flush(std::shared_ptr<Flush> flush, KeySpace keys,
                                 WriteBatch mutations) {
  const std::size_t byte_count = flush->changes->get_byte_count();
  unflushed_bytes_ -= byte_count;
  flushing_bytes_ += byte_count;
  const RowCache::FlushNumber number = cache_.start_flush();
  const auto empty_pages = std::make_shared<std::vector<PageId>>();
  flush->sequence = co_await writer_.write_batch(
      loop_,
      [empty_pages, keys, changes = flush->changes,
       mutations = std::move(mutations)](BatchWriter batch) {
        *empty_pages = changes->write_changes(keys, batch);
        append_mutations(mutations, batch);
      },
      /*expected_bytes=*/byte_count + byte_count / 8);

  cache_.finish_flush(number);
  // Freeing the retained pages can take milliseconds.
  writer_.get_write_executor().post([content = cache_.end_change_set(*flush->changes)] {});
  release_flushing_bytes(byte_count);
  for (std::span<const PageId> ids = *empty_pages; !ids.empty();) {
    const std::size_t id_count = std::min(ids.size(), kMaxDroppedPagesPerIteration);
    cache_.drop_empty_pages(ids.first(id_count));
    ids = ids.subspan(id_count);
    co_await runtime::sleep_for(loop_, {});
  }
}

// Leaves half of the budget to flushes in progress, so that applying need not wait for them.
void ShardStore::limit_unflushed_bytes() {
  while (unflushed_bytes_ > options_.dirty_bytes / 2) {
    const auto largest = std::ranges::max_element(
        groups_, {}, [](const auto& group) { return group.second->changes_->get_byte_count(); });
    largest->second->start_flush();
  }
}

void ShardStore::count_applied_entry() {
  if (++applied_entry_count_ >= options_.checkpoint_entry_count) {
    writer_.start_checkpoint_after(checkpoint_number_);
  }
  if (checkpoint_number_ == writer_.get_checkpoint_number()) return;
  checkpoint_number_ = writer_.get_checkpoint_number();
  applied_entry_count_ = 0;
  for (const auto& [group, store] : groups_) store->request_sync(store->applied_position_.index);
}

void ShardStore::release_flushing_bytes(std::size_t byte_count) {
  const bool was_backlogged = is_backlogged();
  flushing_bytes_ -= byte_count;
  if (was_backlogged && !is_backlogged() && drain_callback_) drain_callback_();
}

void ShardStore::schedule_sync() {
  if (sync_timer_.is_pending()) return;
  const runtime::Duration interval = std::max(options_.sync_interval, runtime::Duration{1});
  const runtime::Duration delay =
      interval - loop_.get_monotonic_time().time_since_epoch() % interval;
  sync_timer_.start_after(delay, [this] { std::ignore = writer_.sync(loop_); });
}

}  // namespace tetherfs::storage
