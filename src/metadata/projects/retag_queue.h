#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "protocol/usage.h"
#include "storage/row_store.h"

namespace tetherfs::metadata {

// The objects whose project, or whose children's project, may be outdated.
class RetagQueue {
 public:
  // As Key::project: the object itself must take the project of its parent.
  static constexpr std::uint64_t kParentProject = protocol::UsageScope::kAny;

  struct Key {
    std::uint64_t project = 0;  // That of the directory `object` when it was queued.
    ObjectId object{};

    bool operator==(const Key&) const = default;
  };
  struct Item {
    Key key;
    LogIndex queue_index = 0;
    std::uint64_t last_cookie = 0;  // The entries up to this one are finished.
  };

  explicit RetagQueue(storage::RowStore& store) : store_(store) {}

  // An item that exists starts again.
  void push(Key key, LogIndex index);
  void advance_items(const proto::AdvanceRetagsCommand& command);

  [[nodiscard]] bool contains(Key key) const;
  [[nodiscard]] std::vector<Item> list_items(Key first_key, std::size_t max_count) const;
  // Returns the number of calls of `push`. It is not replicated.
  [[nodiscard]] std::uint64_t get_push_count() const { return push_count_; }

 private:
  storage::RowStore& store_;
  std::uint64_t push_count_ = 0;
};

}  // namespace tetherfs::metadata
