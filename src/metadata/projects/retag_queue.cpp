#include "metadata/projects/retag_queue.h"

#include "metadata/state/tables.h"

namespace tetherfs::metadata {
namespace {

NumericColumn<2> make_key_column(RetagQueue::Key key) {
  return NumericColumn(key.project, to_underlying(key.object));
}

}  // namespace

void RetagQueue::push(Key key, LogIndex index) {
  store_.put(kRetagRow, make_key_column(key), NumericColumn(index, std::uint64_t{0}));
  ++push_count_;
}

void RetagQueue::advance_items(const proto::AdvanceRetagsCommand& command) {
  for (const auto& item : command.items()) {
    const NumericColumn column(item.has_project() ? item.project() : kParentProject, item.object());
    const auto value = store_.get(kRetagRow, column);
    if (!value || get_column_number(*value, 0) != item.queue_index()) continue;
    if (item.has_last_cookie()) {
      store_.put(kRetagRow, column, NumericColumn(item.queue_index(), item.last_cookie()));
    } else {
      store_.erase(kRetagRow, column);
    }
  }
}

bool RetagQueue::contains(Key key) const {
  return store_.get(kRetagRow, make_key_column(key)).has_value();
}

std::vector<RetagQueue::Item> RetagQueue::list_items(Key first_key, std::size_t max_count) const {
  std::vector<Item> items;
  store_.scan_row(
      kRetagRow, make_key_column(first_key), [&](std::string_view column, std::string_view value) {
        items.push_back({{get_column_number(column, 0), ObjectId{get_column_number(column, 1)}},
                         get_column_number(value, 0),
                         get_column_number(value, 1)});
        return items.size() < max_count;
      });
  return items;
}

}  // namespace tetherfs::metadata
