#include "simulation/mounts/file_history.h"

#include <algorithm>

#include <fmt/format.h>

namespace tetherfs::simulation::mounts {

namespace {

std::optional<char> find_byte(const std::string& content, std::uint64_t offset) {
  return offset < content.size() ? std::optional(content[offset]) : std::nullopt;
}

bool must_see_change(const View& view, const Change& change, std::uint64_t offset) {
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

EventIndex FileHistory::find_first_unstored_change() const {
  const auto change = std::ranges::find(changes_, kNever, &Change::stored_at);
  return change != changes_.end() ? change->started_at : kNever;
}

bool FileHistory::may_have_byte(const View& view, std::uint64_t offset,
                                std::optional<char> byte) const {
  if (find_byte(get_content(), offset) == byte) return true;
  return std::ranges::any_of(list_candidates(view, offset), [&](const Change* change) {
    return find_byte(change->content, offset) == byte;
  });
}

bool FileHistory::may_have_size(const View& view, std::uint64_t size) const {
  if (!may_have_byte(view, size, std::nullopt)) return false;
  return size == 0 ||
         std::ranges::any_of(list_candidates(view, size - 1),
                             [&](const Change* change) { return change->content.size() >= size; });
}

std::string FileHistory::format_candidates(const View& view, std::uint64_t offset) const {
  std::string text = fmt::format("Byte {} may be as after one of these changes:", offset);
  for (const Change* change : list_candidates(view, offset)) {
    const std::optional<char> byte = find_byte(change->content, offset);
    text += fmt::format("\n  {} after {}, with the size {}",
                        byte ? fmt::format("{:#04x}", static_cast<std::uint8_t>(*byte)) : "absent",
                        change->description, change->content.size());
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
