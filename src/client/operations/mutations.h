#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "client/data/file_change.h"
#include "client/extended_client.h"
#include "client/session.h"
#include "client/truncation_limit.h"

// Implement the methods of Client that have the same names. Oversized input is refused without a
// request.
namespace tetherfs::client {

// `writer` may be null, as in set_attributes.
Task<Result<CreateResult>> create_file(Session& session, Call call, ObjectId directory,
                                       std::string name, CreateOptions options,
                                       const proto::WriterUpdate* writer);
Task<Result<Attributes>> create_directory(Session& session, Call call, ObjectId directory,
                                          std::string name, DirectoryOptions options);
Task<Result<Attributes>> create_symlink(Session& session, Call call, ObjectId directory,
                                        std::string name, std::string target);
Task<Result<Attributes>> create_special_file(Session& session, Call call, ObjectId directory,
                                             std::string name, SpecialFileOptions options);
// `publisher_session` is as in WriterHost.
Task<Result<Attributes>> create_link(Session& session, Call call, ObjectId object,
                                     ObjectId directory, std::string name,
                                     std::uint64_t publisher_session = 0,
                                     TruncationLimit limit = {});
// Implements remove_directory, and an unlink without a condition.
Task<Result<void>> remove_entry(Session& session, Call call, EntryOperand entry, bool is_directory);
// Returns the object whose last name `entry` was, or 0 if there is none or the reply does not say.
Task<Result<ObjectId>> remove_file_entry(Session& session, Call call, EntryOperand entry,
                                         TruncationLimit limit);
// The fields of a RenameRequest that depend on the client's writes.
struct RenameConditions {
  std::uint64_t publisher_session = 0;
  std::optional<ObjectId> expected_source{};
  std::optional<Timestamp> source_change_time{};
  TruncationLimit truncation_limit{};
};
Task<Result<void>> rename(Session& session, Call call, EntryOperand source, EntryOperand target,
                          RenameMode mode, RenameConditions conditions = {});
Task<Result<FileChange>> clear_privilege_bits(Session& session, Call call, ObjectId object);
// The conditions of a SetAttributesRequest. All but the last two are only for a truncation.
struct TruncationOptions {
  std::uint64_t lease = 0;
  const proto::WriterUpdate* writer = nullptr;
  bool requires_empty_file = false;
  std::optional<Timestamp> max_truncation_time{};
  const proto::WriterFence* fence = nullptr;
  TruncationLimit truncation_limit{};
};
Task<Result<FileChange>> set_attributes(Session& session, Call call, ObjectId object,
                                        AttributeChanges changes, Via via,
                                        TruncationOptions options = {});

// Sends `mutation` to the partition of `home`, and returns the attributes in the reply.
Task<Result<Attributes>> mutate_object(Session& session, const Call& call, ObjectId home,
                                       proto::Mutation mutation);
// As mutate_object, for a mutation that may change the size or the bytes of `file`.
Task<Result<FileChange>> mutate_file(Session& session, const Call& call, ObjectId file,
                                     proto::Mutation mutation);

}  // namespace tetherfs::client
