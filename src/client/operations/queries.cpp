#include "client/operations/queries.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/error_table.h"
#include "client/operations/listings.h"
#include "protocol/conversions.h"
#include "protocol/extent.h"
#include "protocol/usage.h"

namespace tetherfs::client {
namespace {

std::optional<CachedContent> find_cached_content(Session& session, const Call& call, ObjectId id,
                                                 ObjectType type, Via via) {
  auto content = session.view_cache(call).find_content(id, via);
  if (!content || content->value.attributes.type != type) return std::nullopt;
  return std::move(content->value);
}

PrefetchPolicy::Prefetch record_miss(Session& session, const Call& call, ObjectId file) {
  CacheView view = session.view_cache(call);
  return session.get_prefetch_policy().record_content_miss(view, file);
}

Task<std::optional<CachedContent>> find_or_prefetch_content(Session& session, const Call& call,
                                                            ObjectId id, ObjectType type, Via via) {
  auto content = find_cached_content(session, call, id, type, via);
  if (content) {
    co_await session.record_hit();
  } else if (auto prefetch = record_miss(session, call, id)) {
    co_await prefetch_entries(session, call, std::move(*prefetch));
    content = find_cached_content(session, call, id, type, via);
  }
  co_return content;
}

std::optional<ObjectId> find_cached_parent(Session& session, const Call& call, ObjectId directory) {
  CacheView view = session.view_cache(call);
  const auto permissions = view.find_permissions(directory);
  return permissions ? std::optional(permissions->value->parent) : std::nullopt;
}

}  // namespace

proto::ReadReply make_read_reply(const CachedContent& content, std::uint64_t offset,
                                 std::uint64_t length) {
  const std::uint64_t size = content.attributes.size;
  offset = std::min(offset, size);
  const std::uint64_t end_offset = offset + std::min(length, size - offset);
  proto::ReadReply reply;
  protocol::encode(content.attributes, *reply.mutable_attributes());
  reply.mutable_content()->set_end_offset(end_offset);
  for (proto::Extent& extent : protocol::clip_page(*content.page, offset, end_offset)) {
    *reply.mutable_content()->add_extents() = std::move(extent);
  }
  return reply;
}

Task<Result<Attributes>> get_attributes(Session& session, Call call, ObjectId object, Via via,
                                        std::uint32_t access_mask) {
  const auto find_cached = [&] {
    return session.view_cache(call).find_attributes(object, access_mask);
  };
  PendingMisses& misses = session.get_pending_misses();
  if (session.needs_lease(object)) co_await session.wait_for_lease(call, object);
  if (misses.has_query(object, {})) {
    co_await misses.wait_for_hit(object, {}, call.deadline,
                                 [&] { return find_cached().has_value(); });
  }
  if (const auto cached = find_cached()) {
    co_await session.record_hit();
    co_return cached->value;
  }
  proto::Query query;
  proto::GetAttributesRequest& request = *query.mutable_get_attributes();
  request.add_objects(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_access_mask(access_mask);
  const PendingMisses::Guard pending_miss(misses, object, {});
  const auto reply = co_await session.send_query(call, get_partition(object), std::move(query));
  if (!reply) co_return reply.error();
  const auto& items = reply->get_attributes().items();
  if (items.size() != 1) co_return Error::kIncompatible;
  if (items[0].error() != 0) co_return decode_error(items[0].error());
  co_return protocol::decode(items[0].attributes());
}

Task<Result<proto::ReadReply>> read_extents(Session& session, const Call& call, ObjectId file,
                                            std::uint64_t offset, std::uint64_t length, Via via) {
  if (const auto cached =
          co_await find_or_prefetch_content(session, call, file, ObjectType::kFile, via)) {
    co_return make_read_reply(*cached, offset, length);
  }
  auto reply = co_await send_read(session, call, make_read_request(file, offset, length, via));
  if (reply && offset == 0)
    session.get_cache().store_content(reply->attributes(), reply->content());
  co_return reply;
}

proto::ReadRequest make_read_request(ObjectId file, std::uint64_t offset, std::uint64_t length,
                                     Via via) {
  proto::ReadRequest request;
  request.set_object(to_underlying(file));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_offset(offset);
  request.set_length(length);
  return request;
}

proto::ReadRequest make_named_read_request(ObjectId directory, std::string_view name) {
  proto::ReadRequest request;
  request.set_required_directory(to_underlying(directory));
  request.set_required_name(name.data(), name.size());
  return request;
}

Task<Result<proto::ReadReply>> send_read(Session& session, const Call& call,
                                         proto::ReadRequest request) {
  const GroupId partition = get_partition(ObjectId{request.object()});
  proto::Query query;
  *query.mutable_read() = std::move(request);
  auto reply = co_await session.send_query(call, partition, std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_read());
}

Task<Result<std::string>> read_symlink(Session& session, Call call, ObjectId symlink) {
  if (const auto cached = co_await find_or_prefetch_content(
          session, call, symlink, ObjectType::kSymlink, Via::kDescriptor)) {
    co_return cached->page->extents(0).data();
  }
  proto::Query query;
  query.mutable_read_symlink()->set_object(to_underlying(symlink));
  const auto reply = co_await session.send_query(call, get_partition(symlink), std::move(query));
  if (!reply) co_return reply.error();
  session.get_cache().store_symlink_target(symlink, reply->read_symlink().target());
  co_return reply->read_symlink().target();
}

Task<Result<ObjectId>> get_parent(Session& session, Call call, ObjectId directory, Via via) {
  constexpr std::string_view kParentName = "..";
  PendingMisses& misses = session.get_pending_misses();
  if (session.needs_lease(directory, kParentName)) co_await session.wait_for_lease(call, directory);
  if (misses.has_query(directory, kParentName)) {
    co_await misses.wait_for_hit(directory, kParentName, call.deadline, [&] {
      return find_cached_parent(session, call, directory).has_value();
    });
  }
  if (const auto parent = find_cached_parent(session, call, directory)) {
    co_await session.record_hit();
    co_return *parent;
  }
  const PendingMisses::Guard pending_miss(misses, directory, kParentName);
  proto::Query query;
  query.mutable_get_parent()->set_directory(to_underlying(directory));
  query.mutable_get_parent()->set_includes_removed(via == Via::kDescriptor);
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

Task<Result<ProjectQuotas>> get_quotas(Session& session, Call call, ObjectId object) {
  proto::Request request;
  request.mutable_get_project()->set_object(to_underlying(object));
  request.mutable_get_project()->set_uid(call.credentials.uid);
  const auto response =
      co_await session.send_request(get_partition(object), std::move(request), call.deadline);
  if (!response) co_return response.error();
  ProjectQuotas quotas;
  quotas.project_id = response->project().tag().project();
  quotas.file_system = protocol::decode(response->project().file_system());
  for (const proto::Quota& quota : response->project().quotas()) {
    auto& user_quota = quota.scope().has_project() ? quotas.user_in_project : quotas.user;
    (quota.scope().has_uid() ? user_quota : quotas.project) = protocol::decode(quota);
  }
  co_return quotas;
}

}  // namespace tetherfs::client
