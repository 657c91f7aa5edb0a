#include "client/operations/lookups.h"

#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include <absl/container/inlined_vector.h>
#include <absl/strings/str_split.h>

#include "base/access.h"
#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "client/operations/listings.h"
#include "client/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

using Detail = proto::LookupRequest::Detail;
using Names = std::span<const std::string_view>;
using Components = absl::InlinedVector<std::string_view, 16>;

constexpr std::size_t kMaxNamesPerRequest = 32;
// After this many replacements of a name during one lookup, a replaced object is the answer.
constexpr int kMaxStaleTargetCount = 16;
constexpr int kMaxRenamedTargetCount = 1000;

// A path of which the components `remaining` are not resolved yet.
struct PathWalk {
  EntryTarget target;
  Names remaining;

  // Returns an error if `target` ends the walk.
  [[nodiscard]] Result<void> check_target() const {
    if (target.is_absent()) return Error::kNotFound;
    if (target.type != ObjectType::kDirectory && !remaining.empty()) return Error::kNotDirectory;
    return {};
  }
};

Components split_path(const std::string& path) {
  Components components;
  for (const auto component : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    if (component != ".") components.emplace_back(component.data(), component.size());
  }
  return components;
}

EntryTarget decode_target(const proto::Entry& entry) {
  return {ObjectId{entry.id()}, static_cast<ObjectType>(entry.type()), entry.cookie()};
}

// Resolves at least the first of `names`. `detail` applies to the last.
Task<Result<proto::LookupReply>> send_lookup(Session& session, const Call& call, ObjectId directory,
                                             Names names, Detail detail) {
  if (names.front().size() > kMaxNameBytes) co_return Error::kNameTooLong;
  proto::Query query;
  proto::LookupRequest& request = *query.mutable_lookup();
  request.set_directory(to_underlying(directory));
  request.set_name(names.front().data(), names.front().size());
  std::size_t name_count = 1;
  for (const std::string_view name : names.subspan(1)) {
    if (name_count == kMaxNamesPerRequest || name.size() > kMaxNameBytes || !is_entry_name(name)) {
      detail = proto::LookupRequest::ENTRY;
      break;
    }
    request.add_further_names(name.data(), name.size());
    ++name_count;
  }
  request.set_detail(detail);
  request.set_prefetches_directories(call.prefetches_directories);
  MetadataCache& cache = session.get_cache();
  request.set_reports_absence(cache.is_enabled());
  if (cache.is_enabled() && detail == proto::LookupRequest::ATTRIBUTES) {
    request.set_prefetch_bytes(kMaxInlineBytes);
  }
  const PendingMisses::Guard pending_miss(session.get_pending_misses(), directory, names.front());
  auto result = co_await session.send_query(call, get_partition(directory), std::move(query));
  if (!result) co_return result.error();
  proto::LookupReply& reply = *result->mutable_lookup();
  if (std::cmp_greater_equal(reply.ancestors_size(), name_count)) co_return Error::kIncompatible;
  if (reply.entry().id() == 0 && !reply.has_attributes()) co_return Error::kNotFound;
  if (reply.has_content()) cache.store_content(reply.attributes(), reply.content());
  co_return std::move(reply);
}

std::optional<EntryTarget> find_cached_entry(Session& session, const Call& call, ObjectId directory,
                                             std::string_view name) {
  const auto entry = session.view_cache(call).find_entry(directory, name);
  return entry ? std::optional(entry->value) : std::nullopt;
}

// Returns whether another call's query has cached the entry.
Task<bool> wait_for_entry(Session& session, const Call& call, ObjectId directory,
                          std::string_view name) {
  co_return co_await session.get_pending_misses().wait_for_hit(directory, name, call.deadline, [&] {
    return find_cached_entry(session, call, directory, name).has_value();
  });
}

std::optional<Result<Attributes>> find_cached_object(Session& session, const Call& call,
                                                     ObjectId directory, std::string_view name) {
  CacheView view = session.view_cache(call);
  const auto entry = view.find_entry(directory, name);
  if (!entry) return std::nullopt;
  if (entry->value.is_absent()) return Error::kNotFound;
  if (const auto attributes = view.find_attributes(entry->value.id)) return attributes->value;
  return std::nullopt;
}

PrefetchPolicy::Prefetch record_miss(Session& session, const Call& call, ObjectId directory,
                                     std::string_view name) {
  CacheView view = session.view_cache(call);
  return session.get_prefetch_policy().record_lookup_miss(view, directory, name);
}

Task<Result<proto::ReadReply>> read_object(Session& session, const Call& call, ObjectId directory,
                                           std::string_view name, EntryTarget target,
                                           Detail detail) {
  const ObjectId object = target.id;
  if (detail == proto::LookupRequest::CONTENT) {
    proto::ReadRequest request = make_named_read_request(directory, name);
    request.MergeFrom(make_read_request(object, 0, kMaxFileBytes, Via::kHandle));
    auto reply = co_await send_read(session, call, std::move(request));
    if (reply) session.get_cache().store_content(reply->attributes(), reply->content());
    co_return reply;
  }
  // As within one partition, the lookup brings the content of a small, readable file.
  if (target.type == ObjectType::kFile && session.get_cache().is_enabled() &&
      !session.view_cache(call).find_attributes(object)) {
    auto file = co_await read_extents(session, call, object, 0, kMaxInlineBytes, Via::kHandle);
    if (!file.has_error(Error::kAccessDenied)) co_return file;
  }
  const auto attributes = co_await get_attributes(session, call, object, Via::kHandle);
  if (!attributes) co_return attributes.error();
  proto::ReadReply reply;
  protocol::encode(*attributes, *reply.mutable_attributes());
  co_return reply;
}

// For an object that had the name during this call and has lost it since. CONTENT gives
// Error::kNotFound unless the file's partition knows that the content is still that of the name.
Task<Result<proto::ReadReply>> read_replaced_object(Session& session, const Call& call,
                                                    ObjectId directory, std::string_view name,
                                                    ObjectId object, Detail detail) {
  Result<proto::ReadReply> reply;
  if (detail == proto::LookupRequest::CONTENT) {
    proto::ReadRequest request = make_named_read_request(directory, name);
    request.MergeFrom(make_read_request(object, 0, kMaxFileBytes, Via::kDescriptor));
    reply = co_await send_read(session, call, std::move(request));
    if (!reply) co_return reply;
  } else {
    const auto attributes = co_await get_attributes(session, call, object, Via::kDescriptor);
    if (!attributes) co_return attributes.error();
    protocol::encode(*attributes, *reply->mutable_attributes());
  }
  const bool is_directory = protocol::decode(reply->attributes()).type == ObjectType::kDirectory;
  reply->mutable_attributes()->set_link_count(is_directory ? 2 : 1);
  co_return reply;
}

// An object in another partition than its entry takes a second request. If it is stale by then, its
// name was removed or replaced, and only another lookup tells which.
Task<Result<proto::ReadReply>> lookup_object(Session& session, const Call& call, ObjectId directory,
                                             std::string_view name, Detail detail) {
  std::optional<ObjectId> stale_object;
  for (int stale_count = 0;; ++stale_count) {
    std::optional<EntryTarget> target = find_cached_entry(session, call, directory, name);
    if (target && target->is_absent()) co_return Error::kNotFound;
    // Within one partition, the entry and its object are read at one instant.
    if (!target || get_partition(target->id) == get_partition(directory)) {
      auto reply = co_await send_lookup(session, call, directory, {&name, 1}, detail);
      if (!reply) co_return reply.error();
      target = decode_target(reply->entry());
      if (target->type == ObjectType::kFile && session.get_cache().is_enabled()) {
        session.get_cache().get_release_policy().record_fetch({directory, target->cookie},
                                                              target->id);
      }
      if (reply->has_attributes()) {
        proto::ReadReply object;
        object.set_allocated_attributes(reply->release_attributes());
        object.set_allocated_content(reply->release_content());
        co_return object;
      }
    }
    // Only a corrupt tree has an entry that outlives its object. Retrying would never end.
    if (target->id == stale_object) co_return Error::kStale;
    auto content = co_await read_object(session, call, directory, name, *target, detail);
    const bool has_lost_name =
        content.has_error(Error::kStale) || content.has_error(Error::kNotFound);
    if (has_lost_name && stale_count >= kMaxStaleTargetCount) {
      content = co_await read_replaced_object(session, call, directory, name, target->id, detail);
    }
    // The file may have been written after it lost the name.
    if (content.has_error(Error::kNotFound)) {
      if (stale_count >= kMaxRenamedTargetCount) co_return Error::kUnavailable;
      continue;
    }
    if (!content.has_error(Error::kStale)) co_return content;
    stale_object = target->id;
  }
}

std::optional<Result<CachedContent>> find_cached_file(Session& session, const Call& call,
                                                      ObjectId directory, std::string_view name) {
  CacheView view = session.view_cache(call);
  const auto entry = view.find_entry(directory, name);
  if (entry && entry->value.is_absent()) return Error::kNotFound;
  if (!entry || entry->value.type != ObjectType::kFile) return std::nullopt;
  if (auto content = view.find_content(entry->value.id, Via::kHandle))
    return std::move(content->value);
  return std::nullopt;
}

// Resolves cached names while more than `kept_count` remain.
void walk_cached_names(Session& session, const Call& call, PathWalk& walk, std::size_t kept_count) {
  CacheView view = session.view_cache(call);
  while (walk.remaining.size() > kept_count && walk.check_target()) {
    const auto entry = view.find_entry(walk.target.id, walk.remaining.front());
    if (!entry) return;
    walk = {entry->value, walk.remaining.subspan(1)};
  }
}

// For "." and "..", which no server looks up.
Task<Result<void>> check_search_permission(Session& session, const Call& call, ObjectId directory) {
  if (session.view_cache(call).find_permissions(directory, kAccessExecute)) co_return {};
  const auto attributes =
      co_await get_attributes(session, call, directory, Via::kHandle, kAccessExecute);
  if (!attributes) co_return attributes.error();
  co_return {};
}

// With the detail ENTRY, the result has only the id and the type.
Task<Result<Attributes>> walk_path(Session& session, const Call& call, Names names, Detail detail) {
  const bool needs_attributes = detail != proto::LookupRequest::ENTRY;
  PathWalk walk{{session.get_root(), ObjectType::kDirectory}, names};
  for (bool has_missed = false;; has_missed = true) {
    walk_cached_names(session, call, walk, needs_attributes ? 1 : 0);
    for (ObjectId awaited{}; walk.target.id != awaited && walk.check_target() &&
                             !walk.remaining.empty() &&
                             session.needs_lease(walk.target.id, walk.remaining.front());) {
      awaited = walk.target.id;
      co_await session.wait_for_lease(call, awaited);
      walk_cached_names(session, call, walk, needs_attributes ? 1 : 0);
    }
    const Result<void> status = walk.check_target();
    const ObjectId directory = walk.target.id;
    if (!status || (walk.remaining.empty() && !needs_attributes)) {
      if (!has_missed) co_await session.record_hit();
      if (!status) co_return status.error();
      co_return Attributes{.id = directory, .type = walk.target.type};
    }
    if (walk.remaining.empty())
      co_return co_await get_attributes(session, call, directory, Via::kHandle);
    if (walk.remaining.front() == "..") {
      const auto permitted = co_await check_search_permission(session, call, directory);
      if (!permitted) co_return permitted.error();
      const auto parent = co_await get_parent(session, call, directory);
      if (!parent) co_return parent.error();
      walk = {{*parent, ObjectType::kDirectory}, walk.remaining.subspan(1)};
      continue;
    }
    if (needs_attributes && walk.remaining.size() == 1) {
      co_return co_await lookup(session, call, directory, std::string(walk.remaining.front()));
    }
    if (session.get_pending_misses().has_query(directory, walk.remaining.front()) &&
        co_await wait_for_entry(session, call, directory, walk.remaining.front())) {
      continue;
    }
    const auto reply = co_await send_lookup(session, call, directory, walk.remaining, detail);
    if (!reply) co_return reply.error();
    const Names from_last_resolved = walk.remaining.subspan(reply->ancestors_size());
    if (!needs_attributes || from_last_resolved.size() > 1) {
      walk = {decode_target(reply->entry()), from_last_resolved.subspan(1)};
    } else if (reply->has_attributes()) {
      co_return protocol::decode(reply->attributes());
    } else {
      walk = {decode_target(*reply->ancestors().rbegin()), from_last_resolved};
    }
  }
}

// A directory of the path was removed during the walk. The caller passed no handle.
Error to_path_error(Error error) { return error == Error::kStale ? Error::kNotFound : error; }

}  // namespace

Task<Result<DirectoryEntry>> lookup_entry(Session& session, Call call, ObjectId directory,
                                          std::string name) {
  if (session.needs_lease(directory, name)) co_await session.wait_for_lease(call, directory);
  if (session.get_pending_misses().has_query(directory, name)) {
    co_await wait_for_entry(session, call, directory, name);
  }
  std::optional<EntryTarget> target = find_cached_entry(session, call, directory, name);
  if (target) {
    co_await session.record_hit();
  } else {
    const std::string_view name_view = name;
    const auto reply = co_await send_lookup(session, call, directory, {&name_view, 1},
                                            proto::LookupRequest::ENTRY);
    if (!reply) co_return reply.error();
    target = decode_target(reply->entry());
  }
  if (target->is_absent()) co_return Error::kNotFound;
  co_return DirectoryEntry{std::move(name), target->id, target->type, target->cookie};
}

Task<Result<Attributes>> lookup(Session& session, Call call, ObjectId directory, std::string name) {
  if (session.needs_lease(directory, name)) co_await session.wait_for_lease(call, directory);
  if (session.get_pending_misses().has_query(directory, name)) {
    co_await session.get_pending_misses().wait_for_hit(directory, name, call.deadline, [&] {
      return find_cached_object(session, call, directory, name).has_value();
    });
  }
  auto cached = find_cached_object(session, call, directory, name);
  // The object may be in another partition than its entry.
  if (const auto target = cached ? std::nullopt : find_cached_entry(session, call, directory, name);
      target && session.needs_lease(target->id)) {
    co_await session.wait_for_lease(call, target->id);
    cached = find_cached_object(session, call, directory, name);
  }
  if (cached) {
    co_await session.record_hit();
  } else if (auto prefetch = record_miss(session, call, directory, name)) {
    co_await prefetch_entries(session, call, std::move(*prefetch));
    cached = find_cached_object(session, call, directory, name);
  }
  if (cached) co_return *cached;
  const auto object =
      co_await lookup_object(session, call, directory, name, proto::LookupRequest::ATTRIBUTES);
  if (!object) co_return object.error();
  co_return protocol::decode(object->attributes());
}

Task<Result<Attributes>> lookup_path(Session& session, Call call, std::string path) {
  const Components components = split_path(path);
  const auto object =
      co_await walk_path(session, call, components, proto::LookupRequest::ATTRIBUTES);
  if (!object) co_return to_path_error(object.error());
  const bool must_be_directory = path.ends_with('/') || path.ends_with("/.");
  if (must_be_directory && object->type != ObjectType::kDirectory) co_return Error::kNotDirectory;
  if (path.ends_with("/.")) {
    const auto permitted = co_await check_search_permission(session, call, object->id);
    if (!permitted) co_return to_path_error(permitted.error());
  }
  co_return object;
}

Task<Result<ObjectId>> lookup_directory(Session& session, Call call, std::string path) {
  const Components components = split_path(path);
  const auto object = co_await walk_path(session, call, components, proto::LookupRequest::ENTRY);
  if (!object) co_return to_path_error(object.error());
  if (object->type != ObjectType::kDirectory) co_return Error::kNotDirectory;
  co_return object->id;
}

Task<bool> prefetch_path(Session& session, Call call, ObjectId directory, std::string path) {
  MetadataCache& cache = session.get_cache();
  const Components components = split_path(path);
  PathWalk walk{{directory, ObjectType::kDirectory}, components};
  bool has_missed = false;
  while (!walk.remaining.empty() && walk.check_target() && is_entry_name(walk.remaining.front())) {
    if (const auto target = cache.find_held_entry(walk.target.id, walk.remaining.front())) {
      walk = {*target, walk.remaining.subspan(1)};
      continue;
    }
    // A relay shares a reply only among equal queries.
    const bool is_hot = session.is_hot(get_partition(walk.target.id));
    const Names names = is_hot ? walk.remaining.first(1) : walk.remaining;
    // The response may recall attributes that are held under a lapsed lease.
    call.prefetches_directories = !is_hot || !cache.holds_attributes(walk.target.id);
    const auto reply = co_await send_lookup(session, call, walk.target.id, names,
                                            proto::LookupRequest::ATTRIBUTES);
    has_missed = true;
    if (!reply) break;
    walk = {decode_target(reply->entry()), walk.remaining.subspan(reply->ancestors_size() + 1)};
  }
  co_return has_missed;
}

Task<Result<proto::ReadReply>> lookup_content(Session& session, const Call& call,
                                              ObjectId directory, const std::string& name) {
  const auto cached = find_cached_file(session, call, directory, name);
  if (!cached) {
    co_return co_await lookup_object(session, call, directory, name, proto::LookupRequest::CONTENT);
  }
  co_await session.record_hit();
  if (!*cached) co_return cached->error();
  co_return make_read_reply(**cached, 0, kMaxFileBytes);
}

}  // namespace tetherfs::client
