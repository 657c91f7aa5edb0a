#include "unit/verify/mock_partitions.h"

#include <algorithm>
#include <sstream>

#include <fmt/format.h>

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
  record.set_has_dead_extents(object.has_dead_extents);
  page.mutable_chunk_uses()->Add(object.chunk_uses.begin(), object.chunk_uses.end());
  for (const auto& [directory, name] : object.links) {
    proto::ScanReply::Link& item = *page.add_links();
    item.set_object(to_underlying(object.attributes.id));
    item.mutable_link()->set_directory(to_underlying(directory));
    item.mutable_link()->set_name(name);
  }
}

std::uint32_t get_chunk_group(std::uint64_t counter) {
  return to_underlying(kFirstChunkGroup) + counter % MockPartitions::kChunkGroupCount;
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
  if (request.has_lookup_chunks()) {
    *response.mutable_lookup_chunks() = lookup_chunks(request);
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
  ++objects.at(object).link_version;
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

void MockPartitions::replace_chunks(ObjectId file, const std::vector<std::uint32_t>& lengths) {
  StoredObject& object = objects.at(file);
  for (const auto& use : std::exchange(object.chunk_uses, {})) chunks.erase(use.chunk().counter());
  object.extents.clear();
  std::uint64_t offset = 0;
  for (const std::uint32_t length : lengths) {
    proto::ChunkRecord& record = chunks[++counter_];
    record.set_owner(to_underlying(file));
    record.set_length(length);

    proto::ScanReply::ChunkUse& use = object.chunk_uses.emplace_back();
    use.set_object(to_underlying(file));
    use.mutable_chunk()->set_group(get_chunk_group(counter_));
    use.mutable_chunk()->set_counter(counter_);
    use.set_referenced_bytes(length);

    proto::ScanReply::StoredExtent& item = object.extents[offset + length];
    item.set_object(to_underlying(file));
    item.set_version(counter_);
    item.mutable_extent()->set_offset(std::exchange(offset, offset + length));
    item.mutable_extent()->set_length(length);
    proto::ChunkReference& chunk = *item.mutable_extent()->mutable_slice()->mutable_chunk();
    *chunk.mutable_id() = use.chunk();
    chunk.set_length(length);
  }
  object.attributes.size = object.attributes.allocated_bytes = offset;
}

proto::LookupChunksReply MockPartitions::lookup_chunks(const proto::Request& request) {
  proto::LookupChunksReply reply;
  for (const proto::ChunkId& chunk : request.lookup_chunks().chunks()) {
    proto::ChunkRecord& record = *reply.add_records();
    if (chunks.contains(chunk.counter())) record = chunks.at(chunk.counter());
  }
  for (const auto& [counter, record] : chunks) {
    if (get_chunk_group(counter) != request.group()) continue;
    reply.set_chunk_count(reply.chunk_count() + 1);
    reply.set_byte_count(reply.byte_count() + record.length());
  }
  return reply;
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

// The cursor is the next id, followed after its record by the lowest end offset of its next extent.
proto::ScanReply MockPartitions::scan_page(GroupId partition, const std::string& cursor) {
  std::uint64_t next_id = to_underlying(make_object_id(partition, 0));
  std::uint64_t end_offset = 0;
  std::istringstream(cursor) >> next_id >> end_offset;
  const auto row = entries.lower_bound(ObjectId{next_id});
  proto::ScanReply page;
  page.set_applied_index(counter_);
  page.set_intent_count(partition == kRootPartition ? scanned_names.size() : 0);
  if (row == entries.end() || get_partition(row->first) != partition) return page;
  const ObjectId id = row->first;
  const StoredObject object = objects.contains(id) ? objects.at(id) : StoredObject();
  if (end_offset == 0) {
    if (objects.contains(id)) encode_object(object, page);
    page.set_next_cursor(fmt::format("{} 1", to_underlying(id)));
    return page;
  }
  if (const auto item = object.extents.lower_bound(end_offset); item != object.extents.end()) {
    *page.add_extents() = item->second;
    page.set_next_cursor(fmt::format("{} {}", to_underlying(id), item->first + 1));
    return page;
  }
  page.set_next_cursor(std::to_string(to_underlying(id) + 1));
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
  if (query.has_read()) {
    const auto& extents = objects.at(ObjectId{query.read().object()}).extents;
    if (const auto item = extents.upper_bound(query.read().offset()); item != extents.end()) {
      *reply.mutable_read()->mutable_content()->add_extents() = item->second.extent();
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
    if (reports_link_version) {
      reply.mutable_get_parent()->set_link_version(objects.at(id).link_version);
    }
    return reply;
  }
  const auto entry = std::ranges::find(entries[id], query.lookup().name(), &DirectoryEntry::name);
  if (entry == entries[id].end()) return Error::kNotFound;
  encode_entry(*entry, *reply.mutable_lookup()->mutable_entry());
  return reply;
}

}  // namespace tetherfs::verify
