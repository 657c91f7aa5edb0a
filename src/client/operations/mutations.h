#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "client/extended_client.h"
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
Task<Result<Attributes>> create_special_file(Session& session, Call call, ObjectId directory,
                                             std::string name, SpecialFileOptions options);
Task<Result<Attributes>> create_link(Session& session, Call call, ObjectId object,
                                     ObjectId directory, std::string name,
                                     Timestamp write_barrier_time);
// Implements unlink and remove_directory.
Task<Result<void>> remove_entry(Session& session, Call call, EntryOperand entry, bool is_directory);
struct RenamedEntry : EntryOperand {
  // The rename fails with Error::kWouldBlock if the entry exists and names another object.
  std::optional<ObjectId> expected_object{};
  std::optional<Timestamp> expected_change_time{};  // Only for the source, as in RenameRequest.
};
Task<Result<void>> rename(Session& session, Call call, RenamedEntry source, RenamedEntry target,
                          RenameMode mode, Timestamp write_barrier_time);
Task<Result<Attributes>> clear_privilege_bits(Session& session, Call call, ObjectId object);
[[nodiscard]] proto::SetAttributesRequest make_attribute_request(ObjectId object,
                                                                 const AttributeChanges& changes,
                                                                 Via via);
// A truncation requires `lease`, as in WriteRequest.
Task<Result<Attributes>> set_attributes(Session& session, Call call, ObjectId object,
                                        AttributeChanges changes, Via via, std::uint64_t lease);

// Sends `mutation` to the partition of `home`, and returns the attributes in the reply.
Task<Result<Attributes>> mutate_object(Session& session, const Call& call, ObjectId home,
                                       proto::Mutation mutation);

}  // namespace tetherfs::client
