#include "unit/verify/mock_partitions.h"

#include <algorithm>

#include "protocol/conversions.h"

namespace tetherfs::verify {
namespace {

void encode_entry(const DirectoryEntry& entry, proto::Entry& message) {
  message.set_name(entry.name);
  message.set_id(to_underlying(entry.id));
  message.set_type(to_underlying(entry.type));
  message.set_cookie(entry.cookie);
}

void encode_object(const MockPartitions::StoredObject& object, proto::ScanReply& page) {
  proto::ScanReply::Object& record = *page.add_objects();
  protocol::encode(object.attributes, *record.mutable_attributes());
  if (object.content_bytes > 0) {
    proto::ScanReply::StoredExtent& item = *page.add_extents();
    item.set_object(to_underlying(object.attributes.id));
    item.mutable_extent()->set_length(object.content_bytes);
    item.mutable_extent()->set_data("");
  }
  for (const auto& [directory, name] : object.links) {
    proto::ScanReply::Link& item = *page.add_links();
    item.set_object(to_underlying(object.attributes.id));
    item.mutable_link()->set_directory(to_underlying(directory));
    item.mutable_link()->set_name(name);
  }
}

}  // namespace

MockPartitions::MockPartitions() {
  objects[kRootId].attributes = {.id = kRootId, .type = ObjectType::kDirectory};
  update_attributes(kRootId);
}

Task<Result<proto::Response>> MockPartitions::call(proto::Request request,
                                                   runtime::MonotonicTime /*deadline*/) {
  if (!on_request(request)) co_return Error::kUnavailable;
  proto::Response response;
  if (request.has_scan()) {
    *response.mutable_scan() = scan_page(GroupId{request.group()}, request.scan().cursor());
    co_return response;
  }
  const Result<proto::QueryReply> reply = answer_query(request.query());
  if (!reply) co_return reply.error();
  *response.mutable_query() = *reply;
  co_return response;
}

ObjectId MockPartitions::create_object(ObjectId directory, const std::string& name, ObjectType type,
                                       std::uint32_t partition) {
  const ObjectId id = make_object_id(GroupId{partition}, ++counter_);
  objects[id].attributes = {.id = id, .type = type};
  add_name(directory, name, id);
  return id;
}

void MockPartitions::add_name(ObjectId directory, const std::string& name, ObjectId object) {
  entries[directory].push_back({name, object, objects.at(object).attributes.type, ++counter_});
  objects.at(object).links.emplace(directory, name);
  update_attributes(directory);
  update_attributes(object);
}

ObjectId MockPartitions::remove_name(ObjectId directory, const std::string& name) {
  const auto entry = std::ranges::find(entries[directory], name, &DirectoryEntry::name);
  const ObjectId object = entry->id;
  entries[directory].erase(entry);
  objects.at(object).links.erase({directory, name});
  update_attributes(directory);
  update_attributes(object);
  return object;
}

void MockPartitions::update_attributes(ObjectId id) {
  StoredObject& object = objects.at(id);
  Attributes& attributes = object.attributes;
  attributes.change_time = Timestamp(runtime::Duration(++counter_));
  attributes.link_count = id == kRootId ? 1 : object.links.size();
  const std::vector<DirectoryEntry>& children = entries[id];
  if (attributes.type != ObjectType::kDirectory) return;
  attributes.size = children.size();
  if (attributes.link_count == 0) return;
  attributes.link_count =
      2 + std::ranges::count(children, ObjectType::kDirectory, &DirectoryEntry::type);
}

// The cursor is twice the next id, plus 1 if its entries are next.
proto::ScanReply MockPartitions::scan_page(GroupId partition, const std::string& cursor) {
  const std::uint64_t position =
      cursor.empty() ? 2 * to_underlying(make_object_id(partition, 0)) : std::stoull(cursor);
  const auto row = entries.lower_bound(ObjectId{position / 2});
  proto::ScanReply page;
  page.set_intent_count(partition == kRootPartition ? scanned_names.size() : 0);
  if (row == entries.end() || get_partition(row->first) != partition) return page;
  const ObjectId id = row->first;
  page.set_next_cursor(std::to_string(2 * to_underlying(id) + position % 2 + 1));
  if (position % 2 == 0) {
    if (objects.contains(id)) encode_object(objects.at(id), page);
    return page;
  }
  for (DirectoryEntry entry : row->second) {
    if (scanned_names.contains(id)) entry.name = scanned_names.at(id);
    proto::ScanReply::DirectoryEntry& item = *page.add_entries();
    item.set_directory(to_underlying(id));
    encode_entry(entry, *item.mutable_entry());
  }
  return page;
}

Result<proto::QueryReply> MockPartitions::answer_query(const proto::Query& query) {
  proto::QueryReply reply;
  if (query.has_get_attributes()) {
    auto& item = *reply.mutable_get_attributes()->add_items();
    const auto object = objects.find(ObjectId{query.get_attributes().objects(0)});
    if (object == objects.end()) {
      item.set_error(to_underlying(Error::kStale));
    } else {
      protocol::encode(object->second.attributes, *item.mutable_attributes());
    }
    return reply;
  }
  const ObjectId id{query.has_lookup() ? query.lookup().directory()
                                       : query.get_parent().directory()};
  if (!objects.contains(id) || objects.at(id).attributes.link_count == 0) return Error::kStale;
  if (query.has_get_parent()) {
    const auto& links = objects.at(id).links;
    if (links.empty()) return Error::kStale;
    reply.mutable_get_parent()->set_parent(to_underlying(links.begin()->first));
    return reply;
  }
  const auto entry = std::ranges::find(entries[id], query.lookup().name(), &DirectoryEntry::name);
  if (entry == entries[id].end()) return Error::kNotFound;
  encode_entry(*entry, *reply.mutable_lookup()->mutable_entry());
  return reply;
}

}  // namespace tetherfs::verify
