#include "storage/change_buffer.h"

#include <algorithm>
#include <span>

namespace tetherfs::storage {

void ChangeBuffer::begin_page(RowKey row) { pages_.push_back({row, changes_.size()}); }

void ChangeBuffer::add_change(std::string_view column, std::optional<std::string_view> value) {
  const std::string_view operand = value.value_or("");
  changes_.push_back({bytes_.size(), static_cast<std::uint32_t>(operand.size()),
                      static_cast<std::uint16_t>(column.size()),
                      value ? Mutation::Type::kPut : Mutation::Type::kErase});
  bytes_.append(column).append(operand);
  ++pages_.back().change_count;
}

WriteBatch ChangeBuffer::encode_batch(KeySpace keys) {
  std::erase_if(pages_, [](const PageChanges& page) { return page.change_count == 0; });
  std::ranges::sort(pages_, [&](const PageChanges& left, const PageChanges& right) {
    if (left.row != right.row) return left.row < right.row;
    return get_column(changes_[left.first_index]) < get_column(changes_[right.first_index]);
  });

  WriteBatch batch;
  batch.reserve(changes_.size() + 1);  // The caller adds the manifest.
  for (const PageChanges& page : pages_) {
    for (const Change& change : std::span(changes_).subspan(page.first_index, page.change_count)) {
      batch.push_back({change.type, keys.encode_key({page.row, get_column(change)}),
                       bytes_.substr(change.offset + change.column_size, change.value_size)});
    }
  }
  return batch;
}

}  // namespace tetherfs::storage
