#include "simulation/runtime/simulated_key_value_store.h"

#include <utility>

#include "base/check.h"

namespace tetherfs::simulation {
namespace {

using Contents = SimulatedKeyValueStore::Contents;

std::optional<std::string> find_value(const Contents& contents, std::string_view key) {
  const auto found = contents.find(key);
  if (found == contents.end()) return std::nullopt;
  return found->second;
}

void scan_contents(const Contents& contents, std::string_view first_key, std::string_view end_key,
                   storage::KeyValueReader::Visitor visitor) {
  for (auto pair = contents.lower_bound(first_key); pair != contents.end(); ++pair) {
    if (pair->first >= end_key || !visitor(pair->first, pair->second)) return;
  }
}

void apply_batch(Contents& contents, const storage::WriteBatch& batch) {
  for (const auto& [type, key, operand] : batch) {
    check(key.size() >= storage::kKeyPrefixBytes, "a key has at least kKeyPrefixBytes bytes");
    switch (type) {
      case storage::Mutation::Type::kPut:
        contents.insert_or_assign(key, operand);
        break;
      case storage::Mutation::Type::kErase:
        contents.erase(key);
        break;
      case storage::Mutation::Type::kEraseRange:
        check(key <= operand, "a range does not end before its first key");
        contents.erase(contents.lower_bound(key), contents.lower_bound(operand));
        break;
    }
  }
}

class Snapshot final : public storage::KeyValueReader {
 public:
  explicit Snapshot(Contents contents) : contents_(std::move(contents)) {}

  std::optional<std::string> get(std::string_view key) const override {
    return find_value(contents_, key);
  }

  void scan(std::string_view first_key, std::string_view end_key, Visitor visitor) const override {
    scan_contents(contents_, first_key, end_key, visitor);
  }

 private:
  Contents contents_;
};

}  // namespace

class SimulatedKeyValueStore::Table final : public storage::TableBuilder {
 public:
  explicit Table(SimulatedKeyValueStore& store) : store_(store) {}

  void add_value(std::string_view key, std::string_view value) override {
    check(values_.empty() || values_.back().key < key, "the keys of a table ascend");
    values_.push_back({storage::Mutation::Type::kPut, std::string(key), std::string(value)});
  }

  void finish() override { check(!values_.empty(), "a table has a value"); }

  void ingest() override {
    apply_batch(store_.contents_, values_);
    apply_batch(store_.synced_contents_, values_);
  }

 private:
  SimulatedKeyValueStore& store_;
  storage::WriteBatch values_;
};

std::unique_ptr<storage::TableBuilder> SimulatedKeyValueStore::create_table() {
  return std::make_unique<Table>(*this);
}

std::optional<std::string> SimulatedKeyValueStore::get(std::string_view key) const {
  ++read_count_;
  return find_value(contents_, key);
}

void SimulatedKeyValueStore::scan(std::string_view first_key, std::string_view end_key,
                                  Visitor visitor) const {
  ++read_count_;
  scan_contents(contents_, first_key, end_key, visitor);
  if (after_scan_) std::exchange(after_scan_, nullptr)();
}

void SimulatedKeyValueStore::write_batch(absl::FunctionRef<void(storage::BatchWriter)> build_batch,
                                         std::size_t /*expected_bytes*/) {
  storage::WriteBatch batch;
  build_batch([&](storage::Mutation::Type type, std::string_view key, std::string_view operand) {
    batch.push_back({type, std::string(key), std::string(operand)});
  });
  mutation_count_ += batch.size();
  apply_batch(contents_, batch);
  unsynced_batches_.push_back(batch);
}

void SimulatedKeyValueStore::sync() {
  ++sync_count_;
  for (const storage::WriteBatch& batch : unsynced_batches_) apply_batch(synced_contents_, batch);
  unsynced_batches_.clear();
}

std::shared_ptr<const storage::KeyValueReader> SimulatedKeyValueStore::create_snapshot() {
  return std::make_shared<Snapshot>(contents_);
}

void SimulatedKeyValueStore::crash(std::uint64_t random_value) {
  unsynced_batches_.resize(random_value % (unsynced_batches_.size() + 1));
  sync();
  contents_ = synced_contents_;
}

}  // namespace tetherfs::simulation
