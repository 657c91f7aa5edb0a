#include "client/queries.h"

#include <optional>
#include <utility>
#include <vector>

#include <absl/strings/str_split.h>

#include "base/error_table.h"
#include "base/limits.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

using Detail = proto::LookupRequest::Detail;

Task<Result<proto::LookupReply>> send_lookup(Session& session, const Call& call, ObjectId directory,
                                             const std::string& name, Detail detail) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  proto::Query query;
  proto::LookupRequest& request = *query.mutable_lookup();
  request.set_directory(to_underlying(directory));
  request.set_name(name);
  request.set_detail(detail);
  auto reply = co_await session.send_query(call, get_partition(directory), std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_lookup());
}

Task<Result<proto::ReadReply>> read_object(Session& session, const Call& call, ObjectId object,
                                           Detail detail) {
  if (detail == proto::LookupRequest::CONTENT) {
    co_return co_await read_extents(session, call, object, 0, kMaxFileBytes, Via::kHandle);
  }
  const auto attributes = co_await get_attributes(session, call, object, Via::kHandle);
  if (!attributes) co_return attributes.error();
  proto::ReadReply reply;
  protocol::encode(*attributes, *reply.mutable_attributes());
  co_return reply;
}

// An object in another partition than its entry takes a second request. If it is stale by then, its
// name was removed or replaced, and only another lookup tells which.
Task<Result<proto::ReadReply>> lookup_object(Session& session, const Call& call, ObjectId directory,
                                             const std::string& name, Detail detail) {
  std::optional<ObjectId> stale_object;
  while (true) {
    auto reply = co_await send_lookup(session, call, directory, name, detail);
    if (!reply) co_return reply.error();
    if (reply->has_attributes()) {
      proto::ReadReply object;
      object.set_allocated_attributes(reply->release_attributes());
      object.set_allocated_content(reply->release_content());
      co_return object;
    }
    const ObjectId object{reply->entry().id()};
    // Only a damaged tree has an entry that outlives its object. Retrying would never end.
    if (object == stale_object) co_return Error::kStale;
    auto content = co_await read_object(session, call, object, detail);
    if (!content.has_error(Error::kStale)) co_return content;
    stale_object = object;
  }
}

bool is_entry_name(const std::string& component) {
  return !component.empty() && component != "." && component != "..";
}

Task<Result<Attributes>> walk_path(Session& session, const Call& call, const std::string& path) {
  const std::vector<std::string> components = absl::StrSplit(path, '/');
  ObjectId directory = kRootId;
  for (const std::string& component : components) {
    if (component == "..") {
      const auto parent = co_await get_parent(session, call, directory);
      if (!parent) co_return parent.error();
      directory = *parent;
    }
    if (!is_entry_name(component)) continue;
    if (&component == &components.back()) {
      co_return co_await lookup(session, call, directory, component);
    }
    const auto entry = co_await lookup_entry(session, call, directory, component);
    if (!entry) co_return entry.error();
    if (entry->type != ObjectType::kDirectory) co_return Error::kNotDirectory;
    directory = entry->id;
  }
  co_return co_await get_attributes(session, call, directory, Via::kHandle);
}

}  // namespace

Task<Result<DirectoryEntry>> lookup_entry(Session& session, Call call, ObjectId directory,
                                          std::string name) {
  const auto reply =
      co_await send_lookup(session, call, directory, name, proto::LookupRequest::ENTRY);
  if (!reply) co_return reply.error();
  DirectoryEntry entry = protocol::decode(reply->entry());
  entry.name = std::move(name);
  co_return entry;
}

Task<Result<Attributes>> lookup(Session& session, Call call, ObjectId directory, std::string name) {
  const auto object =
      co_await lookup_object(session, call, directory, name, proto::LookupRequest::ATTRIBUTES);
  if (!object) co_return object.error();
  co_return protocol::decode(object->attributes());
}

Task<Result<Attributes>> lookup_path(Session& session, Call call, std::string path) {
  const auto attributes = co_await walk_path(session, call, path);
  // A directory of the path was removed during the walk. The caller passed no handle.
  if (attributes.has_error(Error::kStale)) co_return Error::kNotFound;
  co_return attributes;
}

Task<Result<Attributes>> get_attributes(Session& session, Call call, ObjectId object, Via via,
                                        std::uint32_t access_mask) {
  proto::Query query;
  proto::GetAttributesRequest& request = *query.mutable_get_attributes();
  request.add_objects(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_access_mask(access_mask);
  const auto reply = co_await session.send_query(call, get_partition(object), std::move(query));
  if (!reply) co_return reply.error();
  const auto& items = reply->get_attributes().items();
  if (items.size() != 1) co_return Error::kIncompatible;
  if (items[0].error() != 0) co_return decode_error(items[0].error());
  co_return protocol::decode(items[0].attributes());
}

Task<Result<proto::ReadReply>> read_extents(Session& session, const Call& call, ObjectId file,
                                            std::uint64_t offset, std::uint64_t length, Via via) {
  proto::Query query;
  proto::ReadRequest& request = *query.mutable_read();
  request.set_object(to_underlying(file));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_offset(offset);
  request.set_length(length);
  auto reply = co_await session.send_query(call, get_partition(file), std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_read());
}

Task<Result<proto::ReadReply>> lookup_content(Session& session, const Call& call,
                                              ObjectId directory, const std::string& name) {
  return lookup_object(session, call, directory, name, proto::LookupRequest::CONTENT);
}

Task<Result<std::string>> read_symlink(Session& session, Call call, ObjectId symlink) {
  proto::Query query;
  query.mutable_read_symlink()->set_object(to_underlying(symlink));
  const auto reply = co_await session.send_query(call, get_partition(symlink), std::move(query));
  if (!reply) co_return reply.error();
  co_return reply->read_symlink().target();
}

Task<Result<ObjectId>> get_parent(Session& session, Call call, ObjectId directory) {
  proto::Query query;
  query.mutable_get_parent()->set_directory(to_underlying(directory));
  const auto reply = co_await session.send_query(call, get_partition(directory), std::move(query));
  if (!reply) co_return reply.error();
  co_return ObjectId{reply->get_parent().parent()};
}

Task<Result<SpaceUsage>> get_space_usage(Session& session, Call call) {
  proto::Request request;
  request.mutable_get_space()->set_of_file_system(true);
  const auto response = co_await session.send_to_any_server(std::move(request), call.deadline);
  if (!response) co_return response.error();
  co_return SpaceUsage{response->space().total_bytes(), response->space().available_bytes()};
}

}  // namespace tetherfs::client
