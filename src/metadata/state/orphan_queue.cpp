#include "metadata/state/orphan_queue.h"

#include "base/planted_bug.h"
#include "base/probe.h"
#include "metadata/writers/fence_index.h"

namespace tetherfs::metadata {
namespace {

OrphanQueue::Item decode_item(std::string_view column, std::string_view value) {
  OrphanQueue::Item item{read_big_endian(column), ObjectId{get_column_number(column, 1)}};
  if (value.empty()) return item;
  const auto record = parse_record<proto::Replacement>(value);
  item.replacement = ObjectId{record.object()};
  item.link = decode(record.link());
  item.replacement_time = record.time();
  item.has_other_links = record.has_other_links();
  return item;
}

// Returns false if the object has no trash entry. It keeps its writer cells, which show a restore
// that it may be incomplete.
bool move_to_trash(ObjectTable& objects, ObjectId id) {
  auto object = objects.find(id);
  if (!object || !object->has_trash_entries || is_planted(PlantedBug::kTrashedObjectIsFreed))
    return false;
  hit_probe<"trash.orphan_trashed">();
  object->is_trashed = true;
  object->is_orphan_in_use = object->has_exclusive_writer = object->is_exclusivity_suspended =
      false;
  objects.put(*object);
  return true;
}

}  // namespace

void OrphanQueue::Item::encode_replacement(proto::Replacement& record) const {
  record.set_object(to_underlying(replacement));
  encode(link, *record.mutable_link());
  record.set_time(replacement_time);
  record.set_has_other_links(has_other_links);
}

void OrphanQueue::push(const Item& item) {
  if (!item.has_other_links) new_orphans_.push_back(item.object);
  put_item(item);
}

void OrphanQueue::put_item(const Item& item) {
  const NumericColumn column(item.index, to_underlying(item.object));
  if (item.replacement == ObjectId{}) return store_.put(kOrphanRow, column, {});
  proto::Replacement record;
  item.encode_replacement(record);
  put_record(store_, kOrphanRow, column, record);
}

void OrphanQueue::link_orphan(Object& file, Link link) {
  const LogIndex queue_index = std::exchange(file.linkable_queue_index, 0);
  if (!is_planted(PlantedBug::kLinkedFileStaysQueued))
    store_.erase(kOrphanRow, NumericColumn(queue_index, to_underlying(file.id)));
  file.set_only_link(std::move(link));
}

bool OrphanQueue::is_consistent(const Object& object) const {
  if (!object.is_linkable_orphan()) return true;
  const NumericColumn column(object.linkable_queue_index, to_underlying(object.id));
  return object.is_orphan() && store_.get(kOrphanRow, column);
}

std::optional<OrphanQueue::Item> OrphanQueue::find_item(ObjectId object, LogIndex min_index) const {
  std::optional<Item> item;
  store_.scan_row(kOrphanRow, NumericColumn(min_index, to_underlying(object)),
                  [&](std::string_view column, std::string_view value) {
                    if (ObjectId{get_column_number(column, 1)} == object)
                      item = decode_item(column, value);
                    return !item;
                  });
  return item;
}

void OrphanQueue::erase_item(const Item& item) {
  store_.erase(kOrphanRow, NumericColumn(item.index, to_underlying(item.object)));
}

bool OrphanQueue::restore_replaced_link(Object& file, LogIndex min_index) {
  const std::optional<Item> replaced = find_item(file.id, min_index);
  if (!replaced || replaced->replacement == ObjectId{}) return false;
  if (replaced->has_other_links && file.is_sealed) return false;
  if (!file.is_orphan()) {
    erase_item(*replaced);
    objects_.add_link(file, replaced->link);
    return true;
  }
  // The item that would free `file` follows those of its earlier replacements.
  std::optional<Item> last = replaced;
  while (last && last->has_other_links) last = find_item(file.id, last->index + 1);
  if (!last) return false;
  if (last->index != replaced->index) erase_item(*last);
  erase_item(*replaced);
  file.set_only_link(replaced->link);
  return true;
}

std::vector<OrphanQueue::Item> OrphanQueue::list(const Item& after, LogIndex max_index,
                                                 std::size_t max_count) const {
  std::vector<Item> items;
  store_.scan_row(kOrphanRow, make_column({after.index, to_underlying(after.object) + 1}),
                  [&](std::string_view column, std::string_view value) {
                    const LogIndex index = read_big_endian(column);
                    if (index > max_index) return false;
                    items.push_back(decode_item(column, value));
                    return items.size() < max_count;
                  });
  return items;
}

void OrphanQueue::collect(const proto::CollectOrphansCommand& command, const IntentTable& intents,
                          LogIndex index) {
  for (const auto& orphan : command.orphans()) {
    const NumericColumn column(orphan.queue_index(), orphan.object());
    const auto value = store_.get(kOrphanRow, column);
    if (!value) continue;
    Item item = decode_item(column, *value);
    // Two such items of one file would collide at a new index.
    if (item.has_other_links && orphan.is_open()) continue;
    store_.erase(kOrphanRow, column);
    if (item.has_other_links) continue;
    auto object = objects_.find(item.object);
    const bool is_linkable = object && object->is_linkable_orphan();
    const bool has_pending_link =
        is_linkable && intents.is_locked({item.object, Lock::Scope::kLinks, {}}, std::nullopt) &&
        !is_planted(PlantedBug::kCollectorIgnoresPendingLink);
    if (orphan.is_open() || has_pending_link) {
      if (is_linkable) {
        object->linkable_queue_index = index;
        objects_.put(*object);
      }
      hit_probe<"orphan.retained_by_report">();
      item.index = index;
      put_item(item);
      if (orphan.has_is_in_use()) set_in_use(item.object, orphan.is_in_use());
    } else {
      writers_.remove_from_index(item.object);
      if (object && object->type == ObjectType::kFile && writers_.count_fences(*object, 1) != 0)
        store_.erase(kFenceIndexRow, NumericColumn(to_underlying(item.object)));
      if (!move_to_trash(objects_, item.object)) trims_.delete_object(item.object, index);
    }
  }
}

// Other types have no content to charge, and a mount reports each FIFO that its kernel has cached.
// A linkable file stays charged, because its link checks no quota within a project.
void OrphanQueue::set_in_use(ObjectId id, bool is_in_use) {
  if (!header_.has_feature(protocol::Feature::kProjects)) return;
  auto object = objects_.find(id);
  if (!object || object->type != ObjectType::kFile || object->is_linkable_orphan()) return;
  if (std::exchange(object->is_orphan_in_use, is_in_use) != is_in_use) objects_.put(*object);
}

}  // namespace tetherfs::metadata
