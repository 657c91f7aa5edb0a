#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "client/session.h"

// Implement the methods of Client that have the same names. Oversized input is refused without a
// request.
namespace tetherfs::client {

Task<Result<CreateResult>> create_file(Session& session, Call call, ObjectId directory,
                                       std::string name, CreateOptions options);
Task<Result<Attributes>> create_directory(Session& session, Call call, ObjectId directory,
                                          std::string name, DirectoryOptions options);
Task<Result<Attributes>> create_symlink(Session& session, Call call, ObjectId directory,
                                        std::string name, std::string target);
Task<Result<Attributes>> create_link(Session& session, Call call, ObjectId object,
                                     ObjectId directory, std::string name);
// Implements unlink and remove_directory.
Task<Result<void>> remove_entry(Session& session, Call call, ObjectId directory, std::string name,
                                bool is_directory);
Task<Result<void>> rename(Session& session, Call call, ObjectId source_directory,
                          std::string source_name, ObjectId target_directory,
                          std::string target_name, RenameMode mode);
Task<Result<Attributes>> set_attributes(Session& session, Call call, ObjectId object,
                                        AttributeChanges changes, Via via);
Task<Result<Attributes>> write(Session& session, Call call, ObjectId file,
                               std::optional<std::uint64_t> offset, std::string data, Via via);

}  // namespace tetherfs::client
