#include "client/operations/mutations.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "base/content_limits.h"
#include "base/namespace_limits.h"
#include "base/whiteout.h"
#include "client/operations/lookups.h"
#include "client/operations/queries.h"
#include "protocol/conversions.h"

namespace tetherfs::client {
namespace {

constexpr std::uint32_t kSymlinkMode = 0777;

// A change can outlast its lock, and a lapsed lease without locks ends although nothing conflicts
// with it. If each lock on which the change depends was released in time, it needs no lease.
Task<Result<proto::MutationReply>> send_file_mutation(Session& session, const Call& call,
                                                      ObjectId file, proto::Mutation mutation) {
  const std::uint64_t lease =
      mutation.has_write() ? mutation.write().lease() : mutation.set_attributes().lease();
  if (lease != 0 && call.sequence != 0) {
    auto reply = co_await session.send_mutation(call, get_partition(file), mutation);
    if (!reply.has_error(Error::kLockLost)) co_return reply;
    if (!co_await session.get_lock_fence().confirm_locks(call.sequence, call.deadline))
      co_return reply;
    const std::uint64_t current_lease = session.get_lock_leases().get_lease(file);
    if (current_lease == lease || current_lease == kExpiredLease) co_return reply;
    if (mutation.has_write()) {
      mutation.mutable_write()->clear_lease();
    } else {
      mutation.mutable_set_attributes()->clear_lease();
    }
  }
  co_return co_await session.send_mutation(call, get_partition(file), std::move(mutation));
}

proto::Mutation make_create(ObjectId directory, std::string name, ObjectType type,
                            std::uint32_t mode, std::uint32_t umask, std::string content) {
  proto::Mutation mutation;
  proto::CreateRequest& request = *mutation.mutable_create();
  request.set_directory(to_underlying(directory));
  request.set_name(std::move(name));
  request.set_type(to_underlying(type));
  request.set_umasked_bits(mode & umask & ACCESSPERMS);
  request.set_mode(mode & ~request.umasked_bits());
  request.set_content(std::move(content));
  return mutation;
}

proto::Mutation make_removal(const EntryOperand& entry, bool is_directory) {
  proto::Mutation mutation;
  proto::RemoveRequest& request = *mutation.mutable_remove();
  request.set_directory(to_underlying(entry.directory));
  request.set_name(entry.name);
  request.set_is_directory(is_directory);
  request.set_required_object(to_underlying(entry.required_object.value_or(ObjectId{})));
  if (entry.required_change_time)
    request.set_required_change_time(protocol::encode_time(*entry.required_change_time));
  return mutation;
}

Task<Result<void>> mutate_directory(Session& session, const Call& call, ObjectId directory,
                                    proto::Mutation mutation) {
  const auto reply =
      co_await session.send_mutation(call, get_partition(directory), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return {};
}

template <typename Request>
void set_publisher(const Session& session, std::uint64_t publisher_session, Request& request,
                   proto::Mutation& mutation) {
  if (mutation.has_max_truncation_time() &&
      session.is_feature_active(protocol::Feature::kFenceTimes))
    mutation.set_guarded_session(publisher_session);
  *request.mutable_host() = session.get_host();
  request.mutable_host()->set_publisher_session(publisher_session);
}

Task<Result<FileChange>> mutate_metadata(Session& session, const Call& call, ObjectId object,
                                         proto::Mutation mutation) {
  const auto attributes = co_await mutate_object(session, call, object, std::move(mutation));
  if (!attributes) co_return attributes.error();
  co_return FileChange{*attributes, attributes->content_version};
}

}  // namespace

Task<Result<Attributes>> mutate_object(Session& session, const Call& call, ObjectId home,
                                       proto::Mutation mutation) {
  const auto reply = co_await session.send_mutation(call, get_partition(home), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return protocol::decode(reply->attributes());
}

Task<Result<FileChange>> mutate_file(Session& session, const Call& call, ObjectId file,
                                     proto::Mutation mutation) {
  const auto reply = co_await send_file_mutation(session, call, file, std::move(mutation));
  if (!reply) co_return reply.error();
  co_return FileChange::decode(*reply);
}

Task<Result<CreateResult>> create_file(Session& session, Call call, ObjectId directory,
                                       std::string name, CreateOptions options,
                                       const proto::WriterUpdate* writer) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  if (options.content.size() > kMaxInlineBytes) co_return Error::kFileTooLarge;
  proto::Mutation mutation = make_create(directory, std::move(name), ObjectType::kFile,
                                         options.mode, options.umask, std::move(options.content));
  if (writer != nullptr) *mutation.mutable_create()->mutable_writer() = *writer;
  mutation.mutable_create()->set_naming(to_underlying(options.naming));
  if (options.exclusive) {
    const auto attributes = co_await mutate_object(session, call, directory, std::move(mutation));
    if (!attributes) co_return attributes.error();
    co_return CreateResult{.attributes = *attributes, .created = true};
  }
  mutation.mutable_create()->set_open_existing(true);
  // Starts again if the name is removed before the attributes of its object are read.
  while (true) {
    const auto reply = co_await session.send_mutation(call, get_partition(directory), mutation);
    if (!reply) co_return reply.error();
    if (!reply->has_existing()) {
      co_return CreateResult{.attributes = protocol::decode(reply->attributes()), .created = true};
    }
    const ObjectId existing{reply->existing().id()};
    auto attributes = co_await get_attributes(session, call, existing, Via::kHandle);
    if (attributes.has_error(Error::kStale)) {
      attributes = co_await lookup(session, call, directory, mutation.create().name());
    }
    if (attributes) co_return CreateResult{.attributes = *attributes, .created = false};
    if (attributes.error() != Error::kNotFound) co_return attributes.error();
  }
}

Task<Result<Attributes>> create_directory(Session& session, Call call, ObjectId directory,
                                          std::string name, DirectoryOptions options) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  proto::Mutation mutation = make_create(directory, std::move(name), ObjectType::kDirectory,
                                         options.mode, options.umask, {});
  if (options.partition) mutation.mutable_create()->set_partition(*options.partition);
  co_return co_await mutate_object(session, call, directory, std::move(mutation));
}

Task<Result<Attributes>> create_symlink(Session& session, Call call, ObjectId directory,
                                        std::string name, std::string target) {
  if (name.size() > kMaxNameBytes || target.size() > kMaxSymlinkTargetBytes) {
    co_return Error::kNameTooLong;
  }
  co_return co_await mutate_object(session, call, directory,
                                   make_create(directory, std::move(name), ObjectType::kSymlink,
                                               kSymlinkMode, /*umask=*/0, std::move(target)));
}

Task<Result<Attributes>> create_special_file(Session& session, Call call, ObjectId directory,
                                             std::string name, SpecialFileOptions options) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  if (options.type == ObjectType::kFile || options.type == ObjectType::kDirectory ||
      options.type == ObjectType::kSymlink) {
    co_return Error::kInvalidArgument;
  }
  proto::Mutation mutation =
      make_create(directory, std::move(name), options.type, options.mode, options.umask, {});
  mutation.mutable_create()->set_device(options.device);
  co_return co_await mutate_object(session, call, directory, std::move(mutation));
}

Task<Result<Attributes>> create_link(Session& session, Call call, ObjectId object,
                                     ObjectId directory, std::string name,
                                     std::uint64_t publisher_session, TruncationLimit limit) {
  if (name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  proto::Mutation mutation;
  set_truncation_limit(limit, mutation);
  proto::LinkRequest& request = *mutation.mutable_link();
  request.set_directory(to_underlying(directory));
  request.set_name(std::move(name));
  request.set_object(to_underlying(object));
  if (const auto loaded = co_await session.load_cluster_map(call.deadline); !loaded)
    co_return loaded.error();
  set_publisher(session, publisher_session, request, mutation);
  co_return co_await mutate_object(session, call, directory, std::move(mutation));
}

Task<Result<void>> remove_entry(Session& session, Call call, EntryOperand entry,
                                bool is_directory) {
  if (entry.name.size() > kMaxNameBytes) co_return Error::kNameTooLong;
  co_return co_await mutate_directory(session, call, entry.directory,
                                      make_removal(entry, is_directory));
}

Task<Result<ObjectId>> remove_file_entry(Session& session, Call call, EntryOperand entry,
                                         TruncationLimit limit) {
  proto::Mutation mutation = make_removal(entry, /*is_directory=*/false);
  set_truncation_limit(limit, mutation);
  const auto reply =
      co_await session.send_mutation(call, get_partition(entry.directory), std::move(mutation));
  if (!reply) co_return reply.error();
  co_return ObjectId{reply->orphaned_object()};
}

Task<Result<void>> rename(Session& session, Call call, EntryOperand source, EntryOperand target,
                          RenameMode mode, RenameConditions conditions) {
  if (std::max(source.name.size(), target.name.size()) > kMaxNameBytes) {
    co_return Error::kNameTooLong;
  }
  proto::Mutation mutation;
  proto::RenameRequest& request = *mutation.mutable_rename();
  request.set_source_directory(to_underlying(source.directory));
  request.set_source_name(std::move(source.name));
  request.set_target_directory(to_underlying(target.directory));
  request.set_target_name(std::move(target.name));
  request.set_mode(to_underlying(mode));
  request.set_max_barrier_milliseconds(source.max_barrier_wait.count());
  request.set_required_target(to_underlying(target.required_object.value_or(ObjectId{})));
  set_truncation_limit(conditions.truncation_limit, mutation);
  set_publisher(session, conditions.publisher_session, request, mutation);
  if (conditions.expected_source)
    request.set_expected_source(to_underlying(*conditions.expected_source));
  if (conditions.source_change_time)
    request.set_source_change_time(protocol::encode_time(*conditions.source_change_time));
  co_return co_await mutate_directory(session, call, source.directory, std::move(mutation));
}

Task<Result<FileChange>> clear_privilege_bits(Session& session, Call call, ObjectId object) {
  proto::Mutation mutation;
  proto::SetAttributesRequest& request = *mutation.mutable_set_attributes();
  request.set_object(to_underlying(object));
  request.set_via_descriptor(true);
  request.set_clears_privilege_bits(true);
  co_return co_await mutate_metadata(session, call, object, std::move(mutation));
}

Task<Result<FileChange>> set_attributes(Session& session, Call call, ObjectId object,
                                        AttributeChanges changes, Via via,
                                        TruncationOptions options) {
  proto::Mutation mutation;
  proto::SetAttributesRequest& request = *mutation.mutable_set_attributes();
  request.set_object(to_underlying(object));
  request.set_via_descriptor(via == Via::kDescriptor);
  protocol::encode(changes, request);
  set_truncation_limit(options.truncation_limit, mutation);
  if (options.fence != nullptr) *request.mutable_fence() = *options.fence;
  if (!changes.size) co_return co_await mutate_metadata(session, call, object, std::move(mutation));
  request.set_lease(options.lease);
  request.set_requires_empty_file(options.requires_empty_file);
  if (options.max_truncation_time)
    request.set_max_truncation_time(protocol::encode_time(*options.max_truncation_time));
  if (options.writer != nullptr) *request.mutable_writer() = *options.writer;
  co_return co_await mutate_file(session, call, object, std::move(mutation));
}

}  // namespace tetherfs::client
