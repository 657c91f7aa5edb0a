#include "simulation/mounts/file_history.h"

#include <algorithm>

#include <fmt/format.h>

namespace tetherfs::simulation::mounts {

namespace {

std::optional<char> find_byte(const std::string& content, std::uint64_t offset) {
  return offset < content.size() ? std::optional(content[offset]) : std::nullopt;
}

bool must_see_change(const View& view, const Change& change, std::uint64_t offset) {
  if (change.may_be_lost) return false;
  if (change.stored_at <= view.synchronized_at || change.returned_at < view.barrier_at) return true;
  return change.host_index == view.host_index && change.returned_at < view.started_at &&
         change.local_range.contains(offset);
}

}  // namespace

bool FileHistory::commutes_with_unstored_changes(const Change& change) const {
  return std::ranges::none_of(changes_, [&](const Change& other) {
    if (other.stored_at != kNever || other.host_index == change.host_index) return false;
    if (change.has_barrier && !other.is_store) return false;
    return other.range.overlaps(change.range) || (other.changes_size && change.changes_size);
  });
}

bool FileHistory::is_range_current(const View& view, ByteRange range) const {
  for (std::uint64_t offset = range.begin; offset < range.end; ++offset) {
    if (list_candidates(view, offset).size() > 1) return false;
  }
  return true;
}

bool FileHistory::is_size_current(const View& view) const {
  const std::uint64_t size = get_content().size();
  return is_range_current(view, {size == 0 ? 0 : size - 1, size + 1});
}

bool FileHistory::has_concurrent_append(const View& view) const {
  return std::ranges::any_of(changes_, [&](const Change& change) {
    return change.is_append && change.host_index == view.host_index &&
           change.returned_at > view.started_at;
  });
}

void FileHistory::record_storage(std::uint64_t descriptor_id, EventIndex returned_at) {
  for (Change& change : changes_) {
    if (change.descriptor_id == descriptor_id && change.returned_at != kNever)
      change.stored_at = std::min(change.stored_at, returned_at);
  }
}

void FileHistory::record_possible_loss(std::size_t host_index) {
  for (Change& change : changes_) {
    if (change.host_index == host_index) change.descriptor_id = 0;
  }
}

void FileHistory::mark_lost_changes(const FileHistory& final_history) {
  std::uint64_t min_lost_size = std::numeric_limits<std::uint64_t>::max();
  for (Change& change : changes_) {
    if (change.depends_on_size) min_displaced_offset_ = min_lost_size;
    const auto final_change =
        std::ranges::find(final_history.changes_, change.started_at, &Change::started_at);
    change.may_be_lost =
        final_change != final_history.changes_.end() && final_change->stored_at == kNever;
    if (change.may_be_lost && change.changes_size)
      min_lost_size = std::min(min_lost_size, change.range.begin);
  }
}

// A later change beyond a lost extension leaves a hole in its place.
bool FileHistory::may_follow_lost_resize(const View& view, std::uint64_t offset,
                                         std::optional<char> byte) const {
  if (offset >= min_displaced_offset_) return true;
  return byte == '\0' &&
         std::ranges::any_of(list_candidates(view, offset), [&](const Change* change) {
           return change->may_be_lost && change->changes_size && change != &changes_.back();
         });
}

bool FileHistory::may_have_byte(const View& view, std::uint64_t offset,
                                std::optional<char> byte) const {
  if (find_byte(get_content(), offset) == byte || may_follow_lost_resize(view, offset, byte))
    return true;
  return std::ranges::any_of(list_candidates(view, offset), [&](const Change* change) {
    return find_byte(change->content, offset) == byte;
  });
}

bool FileHistory::may_have_size(const View& view, std::uint64_t size) const {
  if (!may_have_byte(view, size, std::nullopt)) return false;
  return size == 0 || size > min_displaced_offset_ ||
         std::ranges::any_of(list_candidates(view, size - 1),
                             [&](const Change* change) { return change->content.size() >= size; });
}

std::string FileHistory::format_candidates(const View& view, std::uint64_t offset) const {
  std::string text = fmt::format("Byte {} may be as after one of these changes:", offset);
  for (const Change* change : list_candidates(view, offset)) {
    const std::optional<char> byte = find_byte(change->content, offset);
    text += fmt::format("\n  {} after {}, with the size {}{}",
                        byte ? fmt::format("{:#04x}", static_cast<std::uint8_t>(*byte)) : "absent",
                        change->description, change->content.size(),
                        change->may_be_lost ? ", which may be lost" : "");
  }
  return text;
}

std::vector<const Change*> FileHistory::list_candidates(const View& view,
                                                        std::uint64_t offset) const {
  std::vector<const Change*> candidates;
  for (std::size_t index = changes_.size(); index-- > 0;) {
    const Change& change = changes_[index];
    if (!change.range.contains(offset)) continue;
    candidates.push_back(&change);
    if (must_see_change(view, change, offset)) break;
  }
  return candidates;
}

}  // namespace tetherfs::simulation::mounts
