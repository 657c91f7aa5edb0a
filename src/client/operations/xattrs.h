#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/session.h"
#include "client/truncation_limit.h"

// Implement the methods of Client that have the same names.
namespace tetherfs::client {

Task<Result<std::string>> get_xattr(Session& session, Call call, ObjectId object, std::string name,
                                    Via via);
Task<Result<std::vector<std::string>>> list_xattrs(Session& session, Call call, ObjectId object,
                                                   Via via);
// An empty `value` implements remove_xattr.
Task<Result<void>> set_xattr(Session& session, Call call, ObjectId object, std::string name,
                             std::optional<std::string> value, XattrCondition condition, Via via,
                             const proto::WriterFence* fence = nullptr, TruncationLimit limit = {});

}  // namespace tetherfs::client
