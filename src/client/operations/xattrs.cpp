#include "client/operations/xattrs.h"

#include <utility>

#include "base/limits.h"

namespace tetherfs::client {
namespace {

Result<void> check_name(const std::string& name) {
  if (name.size() > kMaxNameBytes) return Error::kNameTooLong;
  if (!name.starts_with(kXattrNamespace)) return Error::kUnsupported;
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

}  // namespace

Task<Result<std::string>> get_xattr(Session& session, Call call, ObjectId object, std::string name,
                                    Via via) {
  if (const auto status = check_name(name); !status) co_return status.error();
  if (name != kXattrNamespace && name.find('\0') == std::string::npos &&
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
  if (session.view_cache(call).has_no_xattrs(object, /*access_mask=*/0)) {
    co_await session.record_hit();
    co_return std::vector<std::string>();
  }
  const auto reply = co_await query_xattrs(session, call, object, std::nullopt, via);
  if (!reply) co_return reply.error();
  co_return std::vector<std::string>(reply->names().begin(), reply->names().end());
}

Task<Result<void>> set_xattr(Session& session, Call call, ObjectId object, std::string name,
                             std::optional<std::string> value, XattrCondition condition, Via via) {
  if (const auto status = check_name(name); !status) co_return status;
  if (value && value->size() > kMaxXattrValueBytes) co_return Error::kNoSpace;
  proto::Mutation mutation;
  proto::SetXattrRequest& request = *mutation.mutable_set_xattr();
  request.set_object(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  request.set_name(std::move(name));
  if (value) request.set_value(std::move(*value));
  request.set_condition(static_cast<proto::SetXattrRequest::Condition>(condition));
  const auto reply =
      co_await session.send_mutation(call, get_partition(object), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return {};
}

}  // namespace tetherfs::client
