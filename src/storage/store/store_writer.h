#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include <absl/functional/any_invocable.h>

#include "runtime/event_loop.h"
#include "runtime/future.h"
#include "storage/store/key_value_store.h"

namespace tetherfs::storage {

// Counts the writes of a StoreWriter from 1, in the order in which they reach the store.
using WriteSequence = std::uint64_t;

// Moves the blocking calls of a server's KeyValueStore off the event loops. One per
// server. Every method is thread-safe, and each Future belongs to the calling `loop`.
class StoreWriter {
 public:
  // A sync takes up to seconds, so in production each executor is a thread of its own. They may be
  // the same executor. Without `read_executors` or `snapshot_executor`, their work runs on
  // `write_executor`.
  StoreWriter(KeyValueStore& store, runtime::Executor& write_executor,
              runtime::Executor& sync_executor, std::vector<runtime::Executor*> read_executors = {},
              runtime::Executor* snapshot_executor = nullptr)
      : store_(store),
        write_executor_(write_executor),
        sync_executor_(sync_executor),
        snapshot_executor_(snapshot_executor != nullptr ? *snapshot_executor : write_executor),
        read_executors_(std::move(read_executors)) {
    if (read_executors_.empty()) read_executors_.push_back(&write_executor);
  }

  [[nodiscard]] KeyValueStore& get_store() const { return store_; }

  // A callback posted here sees every earlier write and no later one.
  [[nodiscard]] runtime::Executor& get_write_executor() const { return write_executor_; }
  // For long scans, which must delay neither flushes nor cache misses. It may run
  // several callbacks at once.
  [[nodiscard]] runtime::Executor& get_snapshot_executor() const { return snapshot_executor_; }
  [[nodiscard]] const std::vector<runtime::Executor*>& get_read_executors() const {
    return read_executors_;
  }

  // Calls `build_batch` on the write executor and writes the result.
  runtime::Future<WriteSequence> write(runtime::EventLoop& loop,
                                       absl::AnyInvocable<WriteBatch()> build_batch);
  runtime::Future<WriteSequence> write_batch(runtime::EventLoop& loop,
                                             absl::AnyInvocable<void(BatchWriter)> build_batch,
                                             std::size_t expected_bytes = 0);

  // Completes once all earlier calls of write are durable. Concurrent calls share one sync.
  runtime::Future<WriteSequence> sync(runtime::EventLoop& loop);

  [[nodiscard]] WriteSequence get_durable_sequence() const { return durable_sequence_; }

  // Shards take their checkpoints together, because each sync adds a table that reads must search.
  [[nodiscard]] std::uint64_t get_checkpoint_number() const { return checkpoint_number_; }
  void start_checkpoint_after(std::uint64_t number) {
    checkpoint_number_.compare_exchange_strong(number, number + 1);
  }

  // Verifies all files of the store in the background. Requests during a pass share the next one.
  void request_verification();
  [[nodiscard]] bool is_verifying() const { return verification_request_count_ > 0; }

 private:
  void verify_store();
  void verify_tables(std::vector<std::string> paths, std::size_t request_count);
  void sync_up_to(WriteSequence sequence);

  KeyValueStore& store_;
  runtime::Executor& write_executor_;
  runtime::Executor& sync_executor_;
  runtime::Executor& snapshot_executor_;
  std::vector<runtime::Executor*> read_executors_;
  std::atomic<WriteSequence> written_sequence_ = 0;
  std::atomic<WriteSequence> durable_sequence_ = 0;
  std::atomic<std::uint64_t> checkpoint_number_ = 0;
  std::atomic<std::size_t> verification_request_count_ = 0;  // Those not yet served.
};

}  // namespace tetherfs::storage
