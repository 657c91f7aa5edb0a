#pragma once

#include <cstdint>
#include <string>

#include "client/session.h"

// Implement the methods of Client that have the same names. Each uses the cache where it can.
namespace tetherfs::client {

// The caller must have the permissions in `access_mask`.
Task<Result<Attributes>> get_attributes(Session& session, Call call, ObjectId object, Via via,
                                        std::uint32_t access_mask = 0);
[[nodiscard]] proto::ReadRequest make_read_request(ObjectId file, std::uint64_t offset,
                                                   std::uint64_t length, Via via);
// Bypasses the cache.
Task<Result<proto::ReadReply>> send_read(Session& session, const Call& call,
                                         proto::ReadRequest request);
// Sets only the name that the file must have.
[[nodiscard]] proto::ReadRequest make_named_read_request(ObjectId directory, std::string_view name);
Task<Result<std::string>> read_symlink(Session& session, Call call, ObjectId symlink);
Task<Result<ObjectId>> get_parent(Session& session, Call call, ObjectId directory,
                                  Via via = Via::kHandle);

// Returns a file's attributes and one page of its extents.
Task<Result<proto::ReadReply>> read_extents(Session& session, const Call& call, ObjectId file,
                                            std::uint64_t offset, std::uint64_t length, Via via);
// Returns what read_extents would for a file with `content`.
[[nodiscard]] proto::ReadReply make_read_reply(const CachedContent& content, std::uint64_t offset,
                                               std::uint64_t length);
Task<Result<SpaceUsage>> get_space_usage(Session& session, Call call);
Task<Result<ProjectQuotas>> get_quotas(Session& session, Call call, ObjectId object);

}  // namespace tetherfs::client
