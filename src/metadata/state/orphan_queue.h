#pragma once

#include <cstddef>
#include <optional>
#include <utility>
#include <vector>

#include "metadata/state/content/trim_queue.h"
#include "metadata/state/transactions/intent_table.h"
#include "metadata/writers/writer_table.h"

namespace tetherfs::metadata {

// Objects without a name, in the order of the log index at which they were queued. An item with
// has_other_links only records a replacement, and its collection frees nothing.
class OrphanQueue {
 public:
  struct Item {
    LogIndex index = 0;
    ObjectId object{};
    // As in proto::Replacement. The others are stored only if `replacement` is set.
    ObjectId replacement{};
    Link link{};
    std::int64_t replacement_time = 0;
    bool has_other_links = false;

    void encode_replacement(proto::Replacement& record) const;
  };

  OrphanQueue(storage::RowStore& store, const Header& header, ObjectTable& objects,
              TrimQueue& trims, WriterTable& writers)
      : store_(store), header_(header), objects_(objects), trims_(trims), writers_(writers) {}

  void push(const Item& item);
  // Returns the objects that have lost their last name since the previous call.
  [[nodiscard]] std::vector<ObjectId> take_new_orphans() { return std::exchange(new_orphans_, {}); }

  // Gives the linkable orphan `file` its first link, and removes its item. The caller stores
  // `file`.
  void link_orphan(Object& file, Link link);
  // Returns false for a linkable file that has a link or no item.
  [[nodiscard]] bool is_consistent(const Object& object) const;

  // Returns up to `max_count` items that follow `after` and whose index is at most `max_index`.
  [[nodiscard]] std::vector<Item> list(const Item& after, LogIndex max_index,
                                       std::size_t max_count) const;

  // Removes the first item of `file` from `min_index` on, and gives `file` the link of its
  // replacement. Returns false if there is none. The caller stores `file`.
  [[nodiscard]] bool restore_replaced_link(Object& file, LogIndex min_index);

  // Frees the orphans of `command` and requeues the open ones at `index`. A linkable file with an
  // intent is requeued too, because the entry of its link may already be committed.
  void collect(const proto::CollectOrphansCommand& command, const IntentTable& intents,
               LogIndex index);

 private:
  [[nodiscard]] std::optional<Item> find_item(ObjectId object, LogIndex min_index) const;
  void put_item(const Item& item);
  void erase_item(const Item& item);
  void set_in_use(ObjectId id, bool is_in_use);

  storage::RowStore& store_;
  const Header& header_;
  ObjectTable& objects_;
  TrimQueue& trims_;
  WriterTable& writers_;
  std::vector<ObjectId> new_orphans_;
};

}  // namespace tetherfs::metadata
