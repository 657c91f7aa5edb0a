#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storage/store/key_value_store.h"

namespace tetherfs::simulation {

// An in-memory KeyValueStore for one thread. It models a disk, so it outlives the crashes of its
// server.
class SimulatedKeyValueStore final : public storage::KeyValueStore {
 public:
  using Contents = std::map<std::string, std::string, std::less<>>;

  [[nodiscard]] std::optional<std::string> get(std::string_view key) const override;
  void scan(std::string_view first_key, std::string_view end_key, Visitor visitor) const override;
  void write_batch(absl::FunctionRef<void(storage::BatchWriter)> build_batch,
                   std::size_t expected_bytes) override;
  [[nodiscard]] std::unique_ptr<storage::TableBuilder> create_table() override;
  void sync() override;
  // Here kEraseRange removes its keys at once.
  void purge_erased_ranges(std::string_view /*first_key*/, std::string_view /*end_key*/) override {}
  [[nodiscard]] std::shared_ptr<const KeyValueReader> create_snapshot() override;

  // Keeps the synced state and a prefix of the later batches, whose length `random_value` selects.
  // A `random_value` of 0 keeps none of them.
  void crash(std::uint64_t random_value);
  // Durably replaces all keys. No server may be using the store.
  void restore_contents(const Contents& contents) {
    synced_contents_ = contents;
    crash(0);
  }

  void call_after_next_scan(std::function<void()> callback) { after_scan_ = std::move(callback); }

  [[nodiscard]] const Contents& get_contents() const { return contents_; }
  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }
  [[nodiscard]] std::uint64_t get_mutation_count() const { return mutation_count_; }
  [[nodiscard]] std::uint64_t get_sync_count() const { return sync_count_; }

 private:
  class Table;

  Contents contents_;
  Contents synced_contents_;
  std::deque<storage::WriteBatch> unsynced_batches_;
  mutable std::function<void()> after_scan_;
  mutable std::uint64_t read_count_ = 0;
  std::uint64_t mutation_count_ = 0;
  std::uint64_t sync_count_ = 0;
};

}  // namespace tetherfs::simulation
