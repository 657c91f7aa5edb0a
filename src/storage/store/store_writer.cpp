#include "storage/store/store_writer.h"

#include <functional>
#include <utility>

#include "storage/background.h"

namespace tetherfs::storage {

runtime::Future<WriteSequence> StoreWriter::write(runtime::EventLoop& loop,
                                                  absl::AnyInvocable<WriteBatch()> build_batch) {
  return write_batch(loop, [build_batch = std::move(build_batch)](BatchWriter batch) mutable {
    append_mutations(build_batch(), batch);
  });
}

runtime::Future<WriteSequence> StoreWriter::write_batch(
    runtime::EventLoop& loop, absl::AnyInvocable<void(BatchWriter)> build_batch,
    std::size_t expected_bytes) {
  return run_in_background(write_executor_, loop,
                           [this, expected_bytes, build_batch = std::move(build_batch)]() mutable {
                             store_.write_batch(std::ref(build_batch), expected_bytes);
                             return ++written_sequence_;
                           });
}

runtime::Future<WriteSequence> StoreWriter::sync(runtime::EventLoop& loop) {
  runtime::Promise<WriteSequence> promise(loop);
  runtime::Future<WriteSequence> future = promise.get_future();
  write_executor_.post([this, &loop, promise = std::move(promise)]() mutable {
    const WriteSequence sequence = written_sequence_;
    sync_executor_.post([this, &loop, sequence, promise = std::move(promise)]() mutable {
      sync_up_to(sequence);
      post_result(loop, std::move(promise), sequence);
    });
  });
  return future;
}

void StoreWriter::sync_up_to(WriteSequence sequence) {
  if (durable_sequence_ >= sequence) return;
  const WriteSequence covered_sequence = written_sequence_;
  store_.sync();
  durable_sequence_ = covered_sequence;
}

void StoreWriter::request_verification() {
  if (verification_request_count_++ == 0) snapshot_executor_.post([this] { verify_store(); });
}

void StoreWriter::verify_store() {
  const std::size_t request_count = verification_request_count_;
  verify_tables(store_.verify_manifest(), request_count);
}

// Each table is a callback of its own, so that snapshots continue.
void StoreWriter::verify_tables(std::vector<std::string> paths, std::size_t request_count) {
  snapshot_executor_.post([this, paths = std::move(paths), request_count]() mutable {
    if (paths.empty()) {
      if (verification_request_count_.fetch_sub(request_count) > request_count) verify_store();
      return;
    }
    store_.verify_table(paths.back());
    paths.pop_back();
    verify_tables(std::move(paths), request_count);
  });
}

}  // namespace tetherfs::storage
