#include "metadata/state/object_table.h"

#include <algorithm>
#include <set>
#include <utility>

#include <spdlog/spdlog.h>

#include "base/namespace_limits.h"
#include "base/planted_bug.h"
#include "metadata/state/serial_ranges.h"

namespace tetherfs::metadata {
namespace {

constexpr std::uint64_t kMaxProbesPerCommand = 1024;
// A skip can land in a run of millions of live numbers. In a number space of the default size, a
// failed search continues this far ahead.
constexpr std::uint64_t kOccupiedRunStride = std::uint64_t{1} << 20;
// A scan for the next live number costs more than a probe, so it pays only in a long free run.
constexpr int kFreeProbesBeforeScan = 8;

ColumnBuffer make_link_column(const Link& link) {
  return {kLinkPrefix, {to_underlying(link.directory), link.name}};
}

}  // namespace

ObjectTable::ObjectTable(storage::RowStore& store, Header& header, UsageTable& usage,
                         GroupId partition, unsigned number_bits)
    : store_(store),
      header_(header),
      usage_(usage),
      partition_(partition),
      number_bits_(number_bits) {}

storage::RowKey ObjectTable::get_row(ObjectId id) const {
  return {kObjectTable, to_underlying(id) & ((std::uint64_t{1} << number_bits_) - 1)};
}

Object ObjectTable::parse_object(std::uint64_t number, std::string_view record_bytes) const {
  Object object;
  decode_record(record_bytes, make_object_id(partition_, number), number_bits_, object);
  return object;
}

// Each of these two has one result variable, so that the Object is never moved.
Result<Object> ObjectTable::find(ObjectId id) const {
  Result<Object> object = find_including_deleted(id);
  if (object && (object->is_deleted ||
                 (object->is_trashed && !is_planted(PlantedBug::kTrashedObjectIsReachable)))) {
    object = Error::kStale;
  }
  return object;
}

Result<Object> ObjectTable::find_including_deleted(ObjectId id) const {
  const storage::RowKey row = get_row(id);
  const auto record_bytes = store_.get(row, kRecordColumn);
  Result<Object> object(tl::in_place);
  if (record_bytes) {
    decode_record(*record_bytes, make_object_id(partition_, row.id), number_bits_, *object);
  }
  if (!record_bytes || (object->id != id && !is_planted(PlantedBug::kNoGenerationCheck))) {
    object = Error::kStale;
  }
  return object;
}

Result<Object> ObjectTable::find_including_trashed(ObjectId id) const {
  Result<Object> object = find_including_deleted(id);
  if (object && object->is_deleted) object = Error::kStale;
  return object;
}

void ObjectTable::replace_charge(ObjectId id, UsageScope scope, Usage charge) {
  if (!is_counted(id)) return;
  if (const auto stored = find_including_deleted(id)) {
    if (get_usage_scope(*stored) == scope ||
        (is_planted(PlantedBug::kOwnerChangeKeepsCharge) && stored->project == scope.project)) {
      charge = charge - get_charge(*stored);
    } else {
      usage_.add_usage(get_usage_scope(*stored), Usage() - get_charge(*stored));
    }
  }
  usage_.add_usage(scope, charge);
}

// A page ends after a record, or inside a row whose record it has seen.
void ObjectTable::count_objects(std::size_t max_cell_count) {
  if (are_all_counted()) return;
  UsageTable::Counters charges;
  std::uint64_t next_number = kEndOfNumbers;
  std::size_t cell_count = 0;
  store_.scan_table({kObjectTable, header_->first_uncounted_number()}, kRecordColumn,
                    [&](std::uint64_t number, std::string_view column, std::string_view value) {
                      if (column == kRecordColumn) {
                        const Object object = parse_object(number, value);
                        charges[get_usage_scope(object)] += get_charge(object);
                      }
                      if (++cell_count < max_cell_count) return true;
                      next_number = number + 1;
                      return false;
                    });
  for (const auto& [scope, charge] : charges) usage_.add_usage(scope, charge);
  header_.update(
      [&](proto::PartitionHeader& header) { header.set_first_uncounted_number(next_number); });
}

void ObjectTable::put(const Object& object) {
  replace_charge(object.id, get_usage_scope(object), get_charge(object));
  put_with_same_charge(object);
}

void ObjectTable::put_with_same_charge(const Object& object) {
  encode_record(object, number_bits_, [&](std::string_view bytes) {
    store_.put(get_row(object.id), kRecordColumn, bytes);
  });
}

void ObjectTable::mark_metadata_changed(Attributes& attributes, Timestamp time) const {
  // A mount caches the attributes of its sealed root without a lease, although that can be renamed.
  if (attributes.is_sealed && attributes.type == ObjectType::kDirectory) return;
  const std::uint64_t content_version = attributes.content_version;
  mark_changed(attributes, time);
  if (attributes.type == ObjectType::kFile &&
      header_.has_feature(protocol::Feature::kRegisteredWriters)) {
    attributes.content_version = content_version;
  }
}

Result<ObjectId> ObjectTable::allocate() {
  const std::uint64_t number_count = std::uint64_t{1} << number_bits_;
  if (header_->object_count() >= number_count) return Error::kNoSpace;
  if (header_->range_seed() != 0 && header_->last_serial() == header_->range_last_serial()) {
    header_.update([&](proto::PartitionHeader& header) {
      start_serial_range(store_, header, header.last_serial() + 1);
    });
  }
  std::uint64_t serial = header_->last_serial();
  const std::uint64_t max_serial = get_range_last_serial(*header_);
  if (serial >= max_serial) return Error::kNoSpace;

  const std::uint64_t last_candidate = std::min(max_serial, serial + kMaxProbesPerCommand);
  bool is_free = false;
  while (!is_free && serial < last_candidate) is_free = is_number_free(++serial);
  if (!is_free && header_->skip_time() != 0 && number_bits_ >= kDefaultObjectNumberBits) {
    serial = std::min(max_serial, serial + kOccupiedRunStride);
  }
  header_.update([&](proto::PartitionHeader& header) {
    header.set_last_serial(serial);
    if (is_free) header.set_object_count(header.object_count() + 1);
  });
  if (!is_free) return Error::kConflict;

  // Serials start at 1, so the serial `number_count` is the first to use number 0.
  if (serial - header_->skipped_serial_count() > number_count) ++recycled_count_;
  const ObjectId id = make_object_id(partition_, serial);
  store_.declare_row_empty(get_row(id));
  return id;
}

// Serials increase within a range, so a number that was free stays free until its serial is
// reached.
bool ObjectTable::is_number_free(std::uint64_t serial) {
  const std::uint64_t number_count = std::uint64_t{1} << number_bits_;
  const std::pair range(header_->range_seed(), header_->range_first_serial());
  if (std::exchange(free_run_range_, range) != range) forget_free_numbers();
  // In the first range, generation 0 issues each number for the first time.
  if (serial < free_run_end_ || (header_->range_seed() == 0 && serial < number_count)) return true;

  const storage::RowKey row = get_row(ObjectId{serial});
  free_probe_count_ = store_.get(row, kRecordColumn) ? 0 : free_probe_count_ + 1;
  if (free_probe_count_ < kFreeProbesBeforeScan) return free_probe_count_ > 0;

  std::uint64_t next_number = number_count;
  store_.scan_table(row, kRecordColumn, [&](std::uint64_t number, auto /*column*/, auto /*value*/) {
    next_number = number;
    return false;
  });
  free_run_end_ = serial + (next_number - row.id);
  free_probe_count_ = 0;
  return true;
}

void ObjectTable::erase(ObjectId id) {
  replace_charge(id, {}, {});
  store_.erase(get_row(id), kRecordColumn);
  store_.release_row(get_row(id));
  header_.update(
      [](proto::PartitionHeader& header) { header.set_object_count(header.object_count() - 1); });
}

bool ObjectTable::has_link(const Object& object, const Link& link) const {
  return object.first_link == link || store_.get(get_row(object.id), make_link_column(link));
}

std::vector<ObjectId> ObjectTable::list_link_directories(const Object& object,
                                                         std::size_t max_count) const {
  std::set<ObjectId> directories = {object.first_link.directory};
  if (object.link_count > 1) {
    store_.scan_row(get_row(object.id), kLinkPrefix,
                    [&](std::string_view column, std::string_view /*value*/) {
                      const auto link = parse_column(kLinkPrefix, column);
                      if (link) directories.insert(ObjectId{link->number});
                      return link && directories.size() < max_count;
                    });
  }
  return {directories.begin(), directories.end()};
}

// A link outlives its entry if a forced recovery of the directory's partition has lost that entry.
void ObjectTable::add_link(Object& object, const Link& link) {
  if (has_link(object, link)) return;
  store_.put(get_row(object.id), make_link_column(link), {});
  ++object.link_count;
}

void ObjectTable::remove_link(Object& object, const Link& link) {
  const storage::RowKey row = get_row(object.id);
  object.link_count = object.is_directory() ? 0 : object.link_count - 1;
  if (link != object.first_link) {
    store_.erase(row, make_link_column(link));
    return;
  }
  object.first_link = make_removed_link(object);
  ++object.link_version;
  if (object.is_orphan()) return;

  store_.scan_row(row, kLinkPrefix, [&](std::string_view column, std::string_view /*value*/) {
    if (const auto next = parse_column(kLinkPrefix, column)) {
      object.first_link = {ObjectId{next->number}, std::string(next->name)};
    }
    return false;
  });
  if (object.first_link.name.empty()) {
    spdlog::error("object {} has link count {} but no stored link with a name; run fsck",
                  to_underlying(object.id), object.link_count);
  }
  store_.erase(row, make_link_column(object.first_link));
}

Link ObjectTable::make_removed_link(const Object& object) const {
  const bool keeps_parent =
      object.is_directory() && header_.has_feature(protocol::Feature::kRemovedDirectoryParent);
  return {keeps_parent ? object.first_link.directory : ObjectId{}, ""};
}

void ObjectTable::move_link(Object& object, const Link& old_link, Link new_link) {
  if (new_link != old_link && has_link(object, new_link)) return remove_link(object, old_link);
  if (old_link == object.first_link) {
    object.first_link = std::move(new_link);
    ++object.link_version;
    return;
  }
  store_.erase(get_row(object.id), make_link_column(old_link));
  store_.put(get_row(object.id), make_link_column(new_link), {});
}

}  // namespace tetherfs::metadata
