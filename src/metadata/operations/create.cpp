#include <sys/stat.h>

#include "base/whiteout.h"
#include "metadata/operations/acls.h"
#include "metadata/operations/changed_items.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"
#include "metadata/writers/writer_updates.h"

namespace tetherfs::metadata {
namespace {

bool is_device(ObjectType type) {
  return type == ObjectType::kCharacterDevice || type == ObjectType::kBlockDevice;
}

// Returns the answer if the request ends without creating an object.
std::optional<MutationResult> check_name_is_free(const proto::CreateRequest& request,
                                                 const proto::Plan& plan,
                                                 const Result<EntryState>& entry) {
  if (!entry) return entry.error();
  if (!entry->target) {
    if (!entry->is_writable) return entry->get_write_error();
    if (plan.is_out_of_space()) return Error::kNoSpace;
    return std::nullopt;
  }
  if (!request.open_existing()) return Error::kExists;
  proto::MutationReply reply;
  reply.mutable_existing()->set_id(to_underlying(entry->target->id));
  reply.mutable_existing()->set_type(to_underlying(entry->target->type));
  return reply;
}

// Makes the new `file` an orphan that counts as usage from the start.
void queue_unnamed_file(FileNaming naming, const LocalMutation& mutation, Object& file) {
  file.first_link = {};
  file.link_count = 0;
  file.is_orphan_in_use = true;
  if (naming == FileNaming::kUnnamed || is_planted(PlantedBug::kAnyOrphanIsLinkable))
    file.linkable_queue_index = mutation.point.index;
  mutation.state.orphans.push({mutation.point.index, file.id});
}

// Returns the new object without its id, times and content.
Object make_object(const proto::CreateRequest& request, const proto::Credentials& caller,
                   const EntryState& entry) {
  // Without a default ACL the field has no effect, as in a replica of an earlier release.
  const std::uint32_t restored_bits = entry.default_acl.empty() ? 0 : request.umasked_bits();
  Object object;
  object.type = static_cast<ObjectType>(request.type());
  object.mode = object.type == ObjectType::kSymlink ? ACCESSPERMS : request.mode() & kModeMask;
  object.uid = caller.uid();
  object.project = entry.project;
  object.gid = entry.inherited_gid.value_or(caller.gid());
  object.link_count = object.is_directory() ? 2 : 1;
  if (is_device(object.type)) object.device = request.device();
  object.first_link = {ObjectId{request.directory()}, request.name()};
  if (object.is_directory()) {
    object.depth = entry.directory_depth + 1;
    // As with mkdir(2) on Linux, only the parent decides whether a directory is setgid.
    object.mode &= ACCESSPERMS | S_ISVTX;
    if (entry.inherited_gid) object.mode |= S_ISGID;
  } else if (((object.mode | restored_bits) & S_IXGRP) != 0 && !may_keep_setgid(caller, object)) {
    object.mode &= ~std::uint32_t{S_ISGID};
  }
  if (!entry.default_acl.empty()) inherit_acl(entry.default_acl, restored_bits, object);
  return object;
}

// Returns the id that `object` will have in `partition`.
Result<ObjectId> prepare_creation(Execution& execution, GroupId partition, const Object& object) {
  const auto created = execution.run_prepared_step(
      {make_object_id(partition, 0),
       Step::CreateObject{object.first_link, static_cast<const Attributes&>(object), object.depth,
                          object.project, object.access_acl, object.default_acl}});
  if (!created) return created.error();
  return created->attributes.id;
}

}  // namespace

MutationResult apply_create(const proto::CreateRequest& request, const LocalMutation& mutation) {
  Execution& execution = mutation.execution;
  PartitionState& state = mutation.state;
  const auto entry = execution.inspect_entry({ObjectId{request.directory()}, request.name()});
  if (auto answer = check_name_is_free(request, execution.get_plan(), entry))
    return std::move(*answer);
  Object object = make_object(request, execution.get_caller(), *entry);
  if (is_device(object.type) && !is_root(execution.get_caller()) &&
      !(is_whiteout(object) && state.header.has_feature(protocol::Feature::kOverlayLayers))) {
    return Error::kNotPermitted;
  }
  const auto admitted =
      state.usage.check_growth(get_usage_scope(object), {request.content().size(), 1});
  if (!admitted && !request.is_repair()) {
    const bool has_freed_bytes = !request.content().empty() &&
                                 state.header.has_feature(protocol::Feature::kPromptQuotaRelease) &&
                                 state.trims.trim_related_file(object, mutation.point.index);
    return has_freed_bytes ? Error::kConflict : admitted.error();
  }
  const auto naming = static_cast<FileNaming>(request.naming());
  if (naming == FileNaming::kNamed && !check_entries_recalled(execution.get_plan()))
    return Error::kConflict;
  const auto id = state.objects.allocate();
  if (!id) return id.error();

  object.id = *id;
  mark_created(object, mutation.point.time);
  if (naming == FileNaming::kNamed) {
    execution.set_entry(object.first_link, EntryTarget{object.id, object.type});
  } else {
    queue_unnamed_file(naming, mutation, object);
  }
  state.extents.write_initial_content(object, request.content(), mutation.point.index);
  if (request.has_writer()) apply_writer_update(mutation, object, request.writer());
  state.writers.put_file(object);
  proto::MutationReply reply = make_attributes_reply(object);
  if (request.has_writer()) add_writer_reply(state, object, 0, reply);
  return reply;
}

MutationResult plan_remote_create(const proto::CreateRequest& request, Execution& execution,
                                  Timestamp time) {
  const auto entry = execution.inspect_entry({ObjectId{request.directory()}, request.name()});
  if (auto answer = check_name_is_free(request, execution.get_plan(), entry))
    return std::move(*answer);

  Object directory = make_object(request, execution.get_caller(), *entry);
  const GroupId partition{execution.get_plan().directory_partition()};
  const auto id = prepare_creation(execution, partition, directory);
  if (!id) return id.error();

  directory.id = *id;
  mark_created(directory, time);
  execution.set_entry(directory.first_link, EntryTarget{directory.id, directory.type});
  return make_attributes_reply(directory);
}

Result<EntryTarget> plan_whiteout(const Link& link, EntryState entry, Execution& execution) {
  if (execution.get_plan().is_out_of_space()) return Error::kNoSpace;
  proto::CreateRequest request;
  request.set_directory(to_underlying(link.directory));
  request.set_name(link.name);
  request.set_type(to_underlying(ObjectType::kCharacterDevice));
  entry.default_acl.clear();  // With the mode 0, an inherited ACL would grant nothing.
  const Object whiteout = make_object(request, execution.get_caller(), entry);
  const auto id = prepare_creation(execution, get_partition(link.directory), whiteout);
  if (!id) return id.error();
  return EntryTarget{*id, whiteout.type};
}

}  // namespace tetherfs::metadata
