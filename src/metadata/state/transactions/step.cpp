#include "metadata/state/transactions/step.h"

#include "base/error_table.h"
#include "base/ids.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

template <typename Message>
void encode_target(std::optional<EntryTarget> target, Message& message) {
  if (!target) return;
  message.set_target(to_underlying(target->id));
  message.set_target_type(to_underlying(target->type));
}

template <typename Message>
std::optional<EntryTarget> decode_target(const Message& message) {
  if (message.target() == 0) return std::nullopt;
  return EntryTarget{ObjectId{message.target()}, static_cast<ObjectType>(message.target_type())};
}

struct StepEncoder {
  void operator()(std::monostate /*kind*/) const {}
  void operator()(const Step::InspectEntry& inspection) const {
    message.mutable_inspect_entry()->set_name(inspection.name);
  }
  void operator()(const Step::SetEntry& change) const {
    message.mutable_set_entry()->set_name(change.name);
    encode_target(change.target, *message.mutable_set_entry());
  }
  void operator()(const Step::AddLink& addition) const {
    proto::Step::AddLink& body = *message.mutable_add_link();
    encode(addition.link, *body.mutable_link());
    body.set_project(addition.project);
    if (addition.write_barrier_time) body.set_write_barrier_time(*addition.write_barrier_time);
    if (addition.max_truncation_time) body.set_max_truncation_time(*addition.max_truncation_time);
    if (addition.guarded_session) body.set_guarded_session(*addition.guarded_session);
  }
  void operator()(const Step::RemoveLink& removal) const {
    encode(removal.link, *message.mutable_remove_link()->mutable_link());
    message.mutable_remove_link()->set_requires_owner(removal.requires_owner);
    message.mutable_remove_link()->set_is_sealed_tree(removal.is_sealed_tree);
    message.mutable_remove_link()->set_replacement(to_underlying(removal.replacement));
    message.mutable_remove_link()->set_project(removal.project);
    message.mutable_remove_link()->set_directory_version(removal.directory_version);
    if (removal.remover_uid) message.mutable_remove_link()->set_remover_uid(*removal.remover_uid);
  }
  void operator()(const Step::MoveLink& move) const {
    proto::Step::MoveLink& body = *message.mutable_move_link();
    encode(move.old_link, *body.mutable_old_link());
    encode(move.new_link, *body.mutable_new_link());
    body.set_requires_owner(move.requires_owner);
    body.set_is_repair(move.is_repair);
    if (move.expected_change_time) body.set_expected_change_time(*move.expected_change_time);
    if (move.write_barrier_time) body.set_write_barrier_time(*move.write_barrier_time);
    if (move.max_truncation_time) body.set_max_truncation_time(*move.max_truncation_time);
    if (move.guarded_session) body.set_guarded_session(*move.guarded_session);
  }
  void operator()(const Step::CreateObject& creation) const {
    proto::Step::CreateObject& body = *message.mutable_create_object();
    encode(creation.link, *body.mutable_link());
    protocol::encode(creation.attributes, *body.mutable_attributes());
    body.set_depth(creation.depth);
    body.set_project(creation.project);
    if (creation.default_acl.empty()) return;
    body.mutable_acls()->set_access_acl(creation.access_acl);
    body.mutable_acls()->set_default_acl(creation.default_acl);
  }
  void operator()(const Step::InheritProject& inheritance) const {
    proto::Step::InheritProject& body = *message.mutable_inherit_project();
    encode(inheritance.old_link, *body.mutable_old_link());
    encode(inheritance.new_link, *body.mutable_new_link());
    body.set_project(inheritance.project);
    body.set_checks_quota(inheritance.checks_quota);
  }
  void operator()(const Step::SetProjectRoot& change) const {
    message.mutable_set_project_root()->set_project(change.project);
  }

  proto::Step& message;
};

Step::RemoveLink decode_removal(const proto::Step::RemoveLink& body) {
  return {decode(body.link()),
          body.requires_owner(),
          ObjectId{body.replacement()},
          body.is_sealed_tree(),
          body.project(),
          body.has_remover_uid() ? std::optional(body.remover_uid()) : std::nullopt,
          body.directory_version()};
}

Step::MoveLink decode_move(const proto::Step::MoveLink& body) {
  return {
      decode(body.old_link()),
      decode(body.new_link()),
      body.requires_owner(),
      body.has_expected_change_time() ? std::optional(body.expected_change_time()) : std::nullopt,
      get_write_barrier_time(body),
      body.is_repair(),
      get_max_truncation_time(body),
      get_guarded_session(body)};
}

}  // namespace

const std::string* Step::get_entry_name() const {
  if (const auto* inspection = get_if<InspectEntry>()) return &inspection->name;
  if (const auto* change = get_if<SetEntry>()) return &change->name;
  return nullptr;
}

Lock Step::get_lock() const {
  if (const std::string* name = get_entry_name()) return {object, Lock::Scope::kEntry, *name};
  const auto* move = get_if<MoveLink>();
  const bool needs_only_links =
      get_if<AddLink>() != nullptr || (move != nullptr && !move->expected_change_time);
  return {object, needs_only_links ? Lock::Scope::kLinks : Lock::Scope::kObject, {}};
}

void encode(const Step& step, proto::Step& message) {
  message.set_object(to_underlying(step.object));
  std::visit(StepEncoder{message}, step.kind);
}

Step decode(const proto::Step& message) {
  const ObjectId object{message.object()};
  switch (message.kind_case()) {
    case proto::Step::kInspectEntry:
      return {object, Step::InspectEntry{message.inspect_entry().name()}};
    case proto::Step::kSetEntry:
      return {object,
              Step::SetEntry{message.set_entry().name(), decode_target(message.set_entry())}};
    case proto::Step::kAddLink:
      return {object, Step::AddLink{decode(message.add_link().link()),
                                    get_write_barrier_time(message.add_link()),
                                    message.add_link().project(),
                                    get_max_truncation_time(message.add_link()),
                                    get_guarded_session(message.add_link())}};
    case proto::Step::kRemoveLink:
      return {object, decode_removal(message.remove_link())};
    case proto::Step::kMoveLink:
      return {object, decode_move(message.move_link())};
    case proto::Step::kCreateObject: {
      const proto::Step::CreateObject& body = message.create_object();
      return {object, Step::CreateObject{decode(body.link()), protocol::decode(body.attributes()),
                                         body.depth(), body.project(), body.acls().access_acl(),
                                         body.acls().default_acl()}};
    }
    case proto::Step::kInheritProject: {
      const proto::Step::InheritProject& body = message.inherit_project();
      return {object, Step::InheritProject{decode(body.old_link()), decode(body.new_link()),
                                           body.project(), body.checks_quota()}};
    }
    case proto::Step::kSetProjectRoot:
      return {object, Step::SetProjectRoot{message.set_project_root().project()}};
    case proto::Step::KIND_NOT_SET:
      break;
  }
  return {object, {}};
}

void encode(const Step& step, const Result<StepResult>& result, proto::StepResult& message) {
  message.set_error(encode_status(result));
  if (!result) return;
  message.set_project(result->project);
  if (step.get_if<Step::AddLink>() != nullptr) {
    protocol::encode(result->attributes, *message.mutable_attributes());
  } else if (step.get_if<Step::CreateObject>() != nullptr) {
    message.mutable_attributes()->set_id(to_underlying(result->attributes.id));
  } else if (step.get_if<Step::RemoveLink>() != nullptr && result->attributes.link_count != 0) {
    message.mutable_attributes()->set_link_count(result->attributes.link_count);
    message.mutable_attributes()->set_modification_time(
        protocol::encode_time(result->attributes.modification_time));
    message.mutable_attributes()->set_change_time(
        protocol::encode_time(result->attributes.change_time));
  } else if (step.get_entry_name() != nullptr) {
    proto::EntryState& entry = *message.mutable_entry();
    encode_target(result->entry.target, entry);
    entry.set_is_sealed(result->entry.is_sealed);
    entry.set_is_writable(result->entry.is_writable);
    entry.set_requires_owner(result->entry.requires_owner);
    if (result->entry.inherited_gid) entry.set_inherited_gid(*result->entry.inherited_gid);
    entry.set_directory_depth(result->entry.directory_depth);
    entry.set_project(result->entry.project);
    entry.set_directory_version(result->entry.directory_version);
    if (step.get_if<Step::InspectEntry>() != nullptr)
      entry.set_default_acl(result->entry.default_acl);
  }
}

Result<StepResult> decode(const proto::StepResult& message) {
  if (message.error() != 0) return decode_error(message.error());
  const proto::EntryState& entry = message.entry();
  return StepResult{
      {decode_target(entry), entry.is_writable(), entry.requires_owner(),
       entry.has_inherited_gid() ? std::optional(entry.inherited_gid()) : std::nullopt,
       entry.directory_depth(), entry.project(), entry.is_sealed(), entry.default_acl(),
       entry.directory_version()},
      protocol::decode(message.attributes()),
      message.project()};
}

}  // namespace tetherfs::metadata
