#include "client/operations/xattrs.h"

#include <utility>

#include "base/acl.h"
#include "base/namespace_limits.h"
#include "base/xattr_names.h"

namespace tetherfs::client {
namespace {

Result<void> check_name(const std::string& name) {
  if (name.size() > kMaxNameBytes) return Error::kNameTooLong;
  if (!is_supported_xattr_name(name)) return Error::kUnsupported;
  return {};
}

Task<Result<proto::GetXattrReply>> query_xattrs(Session& session, const Call& call, ObjectId object,
                                                std::optional<std::string> name, Via via) {
  proto::Query query;
  proto::GetXattrRequest& request = *query.mutable_get_xattr();
  request.set_object(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  if (name) request.set_name(std::move(*name));
  auto reply = co_await session.send_query(call, get_partition(object), std::move(query));
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_get_xattr());
}

std::optional<Result<std::string>> find_cached_acl(CacheView view, ObjectId object,
                                                   const std::string& name) {
  const auto attributes = view.find_attributes(object);
  if (!attributes) return std::nullopt;
  const proto::Acls& acls = view.get_acls(object);
  return get_acl_value(name, attributes->value, acls.access_acl(), acls.default_acl());
}

Task<Result<std::string>> get_acl(Session& session, const Call& call, ObjectId object,
                                  std::string name, Via via) {
  if (const auto cached = find_cached_acl(session.view_cache(call), object, name)) {
    co_await session.record_hit();
    co_return *cached;
  }
  const auto reply = co_await query_xattrs(session, call, object, std::move(name), via);
  if (!reply) co_return reply.error();
  co_return reply->value();
}

std::optional<std::vector<std::string>> find_cached_names(CacheView view, ObjectId object) {
  if (!view.has_no_xattrs(object, /*access_mask=*/0)) return std::nullopt;
  std::vector<std::string> names;
  if (!view.get_acls(object).access_acl().empty()) names.emplace_back(kAccessAclName);
  if (!view.get_acls(object).default_acl().empty()) names.emplace_back(kDefaultAclName);
  return names;
}

}  // namespace

Task<Result<std::string>> get_xattr(Session& session, Call call, ObjectId object, std::string name,
                                    Via via) {
  if (const auto status = check_name(name); !status) co_return status.error();
  if (is_acl_name(name)) co_return co_await get_acl(session, call, object, std::move(name), via);
  if (is_well_formed_xattr_name(name) &&
      session.view_cache(call).has_no_xattrs(object, kAccessRead)) {
    co_await session.record_hit();
    co_return Error::kNoAttribute;
  }
  auto reply = co_await query_xattrs(session, call, object, std::move(name), via);
  if (!reply) co_return reply.error();
  co_return std::move(*reply->mutable_value());
}

Task<Result<std::vector<std::string>>> list_xattrs(Session& session, Call call, ObjectId object,
                                                   Via via) {
  if (const auto names = find_cached_names(session.view_cache(call), object)) {
    co_await session.record_hit();
    co_return *names;
  }
  const auto reply = co_await query_xattrs(session, call, object, std::nullopt, via);
  if (!reply) co_return reply.error();
  co_return std::vector<std::string>(reply->names().begin(), reply->names().end());
}

Task<Result<void>> set_xattr(Session& session, Call call, ObjectId object, std::string name,
                             std::optional<std::string> value, XattrCondition condition, Via via,
                             const proto::WriterFence* fence, TruncationLimit limit) {
  if (const auto status = check_name(name); !status) co_return status;
  if (value && value->size() > kMaxXattrValueBytes) co_return Error::kNoSpace;
  proto::Mutation mutation;
  proto::SetXattrRequest& request = *mutation.mutable_set_xattr();
  request.set_object(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_name(std::move(name));
  if (value) request.set_value(std::move(*value));
  request.set_condition(static_cast<proto::SetXattrRequest::Condition>(condition));
  if (fence != nullptr) *request.mutable_fence() = *fence;
  set_truncation_limit(limit, mutation);
  const auto reply =
      co_await session.send_mutation(call, get_partition(object), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return {};
}

}  // namespace tetherfs::client
