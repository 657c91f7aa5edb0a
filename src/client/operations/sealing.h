#pragma once

#include <string>

#include "client/session.h"

// The methods of Client with the same names.
namespace tetherfs::client {

Task<Result<void>> seal_tree(Session& session, Context context, ObjectId object,
                             SealReport* report);
Task<Result<void>> remove_sealed_tree(Session& session, Call call, ObjectId directory,
                                      std::string name);

}  // namespace tetherfs::client
