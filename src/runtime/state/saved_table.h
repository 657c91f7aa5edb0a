#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/check.h"
#include "runtime/state/state_store.h"

// Each `Message` is a Protocol Buffers type.
namespace tetherfs::runtime {

template <typename Message>
[[nodiscard]] StateStore::Record save_message(StateStore& store, StateStore::RecordType type,
                                              std::uint64_t key, const Message& message) {
  StateStore::Record record = store.add_record(type, key, message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(
      reinterpret_cast<std::uint8_t*>(record.get_bytes().data()));
  return record;
}

template <typename Message>
[[nodiscard]] Message parse_saved_message(std::span<const char> bytes) {
  Message message;
  check(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
        "a saved record is a valid message");
  return message;
}

// Keeps one record in a StateStore for each key of its owner's table. The next commit encodes each
// key that was marked as changed. Before `attach`, marks have no effect.
class SavedTable {
 public:
  SavedTable() = default;
  SavedTable(const SavedTable&) = delete;
  SavedTable& operator=(const SavedTable&) = delete;
  ~SavedTable();

  // Calls `restore(key, message)` for each recovered record, by ascending key. `encode(key,
  // message)` returns false if the key is absent, and must neither mark a key nor commit.
  template <typename Message, typename Encode, typename Restore>
  void attach(StateStore& store, StateStore::RecordType type, Encode encode, Restore restore) {
    attach_in_batches<Message>(store, type, std::move(encode), std::move(restore))(SIZE_MAX);
  }
  // As `attach`, but only the result calls `restore`: for up to its argument's number of records.
  // It returns whether any remain, and until then no other key may be marked.
  template <typename Message, typename Encode, typename Restore>
  [[nodiscard]] auto attach_in_batches(StateStore& store, StateStore::RecordType type,
                                       Encode encode, Restore restore) {
    store_ = &store;
    save_key_ = [&store, type, encode, message = Message()](std::uint64_t key) mutable {
      message.Clear();
      return encode(key, message) ? std::optional(save_message(store, type, key, message))
                                  : std::nullopt;
    };
    return [this, restore, records = store.take_records(type),
            index = std::size_t{0}](std::size_t max_count) mutable {
      for (; index < records.size() && max_count > 0; ++index, --max_count) {
        const std::uint64_t key = records[index].get_key();
        const auto message = parse_saved_message<Message>(records[index].get_bytes());
        if (records_.try_emplace(key, std::move(records[index])).second) restore(key, message);
      }
      return index < records.size();
    };
  }

  // Call after the change, or before it if no commit can come in between.
  void mark_changed(std::uint64_t key) {
    if (store_ != nullptr && (changed_keys_.empty() || changed_keys_.back() != key)) add_key(key);
  }
  void mark_saved_keys_changed();
  [[nodiscard]] bool contains(std::uint64_t key) const { return records_.contains(key); }

 private:
  friend class StateStore;

  void add_key(std::uint64_t key);
  void save_changes();

  StateStore* store_ = nullptr;
  std::function<std::optional<StateStore::Record>(std::uint64_t key)> save_key_;
  std::vector<std::uint64_t> changed_keys_;
  absl::flat_hash_map<std::uint64_t, StateStore::Record> records_;
};

}  // namespace tetherfs::runtime
