#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <absl/functional/function_ref.h>

namespace tetherfs::storage {

// Every key has at least this length. A scan of the keys that share such a prefix can use a filter.
inline constexpr std::size_t kKeyPrefixBytes = 17;

// A range that kEraseRange has covered must not be written again: scans may return its old keys
// until KeyValueStore::purge_erased_ranges.
struct Mutation {
  enum class Type : std::uint8_t { kPut, kErase, kEraseRange };

  Type type = Type::kPut;
  std::string key;
  std::string operand;  // kPut: the value. kEraseRange: the exclusive end key.
};

// Applied in order and atomically.
using WriteBatch = std::vector<Mutation>;
// Appends the fields of a Mutation to a batch.
using BatchWriter =
    absl::FunctionRef<void(Mutation::Type type, std::string_view key, std::string_view operand)>;

inline void append_mutations(const WriteBatch& mutations, BatchWriter batch) {
  for (const Mutation& mutation : mutations) batch(mutation.type, mutation.key, mutation.operand);
}

// Ordered by key bytes. Every method is thread-safe and may block. An I/O error or corrupt data
// stops the process, and is never reported as an absent key.
class KeyValueReader {
 public:
  // Returns false to end the scan. Must not write to the store.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~KeyValueReader() = default;

  [[nodiscard]] virtual std::optional<std::string> get(std::string_view key) const = 0;

  // Visits the keys in [first_key, end_key) as of one instant.
  virtual void scan(std::string_view first_key, std::string_view end_key,
                    Visitor visitor) const = 0;
};

// A sorted file that enters a KeyValueStore as a whole. One thread at a time may use it, and every
// method may block. Destruction before `ingest` removes the file, and so does a restart.
class TableBuilder {
 public:
  virtual ~TableBuilder() = default;

  // `key` must exceed the previous one.
  virtual void add_value(std::string_view key, std::string_view value) = 0;
  // Syncs the file, which must have a value.
  virtual void finish() = 0;
  // Makes the values visible and durable, even if earlier batches are not yet durable.
  virtual void ingest() = 0;
};

// The applied state of all groups of a server.
class KeyValueStore : public KeyValueReader {
 public:
  // The batch is visible on return. A crash keeps a prefix of the sequence of batches.
  // `expected_bytes` is an estimate of its size, or 0.
  virtual void write_batch(absl::FunctionRef<void(BatchWriter)> build_batch,
                           std::size_t expected_bytes) = 0;
  void write(const WriteBatch& mutations) {
    write_batch([&](BatchWriter batch) { append_mutations(mutations, batch); },
                /*expected_bytes=*/0);
  }

  [[nodiscard]] virtual std::unique_ptr<TableBuilder> create_table() = 0;

  // Makes every batch durable whose write has returned. Slow: StoreWriter coalesces the calls.
  virtual void sync() = 0;

  // Removes from scans of [first_key, end_key) the keys that synced kEraseRange mutations cover.
  // May rewrite the whole range.
  virtual void purge_erased_ranges(std::string_view first_key, std::string_view end_key) = 0;

  // Returns about the disk space of [first_key, end_key), which includes erased values until they
  // are compacted. UINT64_MAX means that the store cannot tell.
  [[nodiscard]] virtual std::uint64_t estimate_stored_bytes(std::string_view /*first_key*/,
                                                            std::string_view /*end_key*/) {
    return UINT64_MAX;
  }

  // These two read the files of the store as a restart would, without its caches, and call
  // report_corruption. The first returns the paths of the tables.
  [[nodiscard]] virtual std::vector<std::string> verify_manifest() { return {}; }
  // Ignores a table that a compaction has removed.
  virtual void verify_table(const std::string& /*path*/) {}

  // Returns the current state, unaffected by later writes. It may outlive the store.
  [[nodiscard]] virtual std::shared_ptr<const KeyValueReader> create_snapshot() = 0;
};

}  // namespace tetherfs::storage
