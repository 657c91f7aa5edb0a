#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

namespace tetherfs::simulation::mounts {

// A position in the order of all calls and returns.
using EventIndex = std::uint64_t;
inline constexpr EventIndex kNever = std::numeric_limits<EventIndex>::max();

struct ByteRange {
  [[nodiscard]] bool contains(std::uint64_t offset) const {
    return offset >= begin && offset < end;
  }
  [[nodiscard]] bool overlaps(ByteRange other) const {
    return begin < other.end && other.begin < end;
  }

  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

struct Change {
  std::string description;
  std::size_t host_index = 0;
  std::uint64_t descriptor_id = 0;
  ByteRange range;  // With the hole that the change adds, or all that it truncates.
  // The part that the same host must see as soon as the call has returned.
  ByteRange local_range;
  bool changes_size = false;
  // It first waits for the other hosts' writes, but not for their stores. An unidentified
  // truncation to the stored size does not, because the daemon treats it as a no-op.
  bool has_barrier = false;
  bool is_append = false;
  bool is_store = false;         // Through a mapping.
  bool depends_on_size = false;  // An append, a store or a fallocate(2).
  bool may_be_lost = false;      // See FileHistory::mark_lost_changes.
  std::string content;           // Of the whole file afterwards.
  EventIndex started_at = 0;
  EventIndex returned_at = kNever;
  EventIndex stored_at = kNever;  // When a call reported it as stored.
};

// What a call on one host must see.
struct View {
  std::size_t host_index = 0;
  EventIndex started_at = 0;       // The host's own changes that returned before this.
  EventIndex synchronized_at = 0;  // All changes that were stored before this: an open or a lock.
  EventIndex barrier_at = 0;       // All changes that returned before this: a writable open.
};

// The changes of one file, whose order is certain because their calls do not overlap and the
// unstored changes of different hosts commute. A byte may have its value after any change from the
// last one that a view must see. The absence of a byte is a value too, so zeros that pad a page
// differ from those of a hole.
class FileHistory {
 public:
  [[nodiscard]] const std::string& get_content() const { return changes_.back().content; }

  // Returns whether the result of `change` is independent of when other hosts store their changes.
  [[nodiscard]] bool commutes_with_unstored_changes(const Change& change) const;
  // Returns whether `view` must see the last change of each byte of `range`.
  [[nodiscard]] bool is_range_current(const View& view, ByteRange range) const;
  [[nodiscard]] bool is_size_current(const View& view) const;
  // Returns whether an append of the same host returned after `view` began, or is running.
  [[nodiscard]] bool has_concurrent_append(const View& view) const;

  void add_change(Change change) { changes_.push_back(std::move(change)); }
  void remove_last_change() { changes_.pop_back(); }
  [[nodiscard]] Change& get_last_change() { return changes_.back(); }
  // Records that a call stored the descriptor's changes.
  void record_storage(std::uint64_t descriptor_id, EventIndex returned_at);
  // No later call counts as the storage of the host's present changes.
  void record_possible_loss(std::size_t host_index);
  // Permits the loss, in whole or in part, of each change that `final_history` has never recorded
  // as stored. The bytes outside such changes keep their candidates.
  void mark_lost_changes(const FileHistory& final_history);

  // An empty `byte` stands for an offset at or beyond the end.
  [[nodiscard]] bool may_have_byte(const View& view, std::uint64_t offset,
                                   std::optional<char> byte) const;
  [[nodiscard]] bool may_have_size(const View& view, std::uint64_t size) const;
  // Lists the changes that may_have_byte considers.
  [[nodiscard]] std::string format_candidates(const View& view, std::uint64_t offset) const;

 private:
  // Returns whether `byte` can be at `offset` only because a change of the size was lost.
  [[nodiscard]] bool may_follow_lost_resize(const View& view, std::uint64_t offset,
                                            std::optional<char> byte) const;
  // Newest first.
  [[nodiscard]] std::vector<const Change*> list_candidates(const View& view,
                                                           std::uint64_t offset) const;

  std::vector<Change> changes_{{.description = "creation",
                                .range = {0, std::numeric_limits<std::uint64_t>::max()},
                                .returned_at = 0,
                                .stored_at = 0}};
  // From here on, a change may have taken effect at another offset, after a lost resize.
  std::uint64_t min_displaced_offset_ = std::numeric_limits<std::uint64_t>::max();
};

}  // namespace tetherfs::simulation::mounts
