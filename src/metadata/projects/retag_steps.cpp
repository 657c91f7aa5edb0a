#include "metadata/projects/retag_steps.h"

#include "base/probe.h"
#include "metadata/projects/link_history.h"
#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

bool follows_parent(const Object& object, const Step::InheritProject& inheritance) {
  return !object.is_project_root &&
         (object.first_link == inheritance.old_link || object.first_link == inheritance.new_link);
}

}  // namespace

Result<StepResult> check_retag_step(View& view, const Step& step) {
  const auto object = view.read_object(step.get_lock(), Via::kHandle);
  if (!object) return object.error();
  const auto* inheritance = step.get_if<Step::InheritProject>();
  if (inheritance == nullptr && !object->is_directory()) return Error::kNotDirectory;
  if (inheritance != nullptr && inheritance->checks_quota && !object->is_project_root) {
    const auto status = view.get_state().usage.check_transfer(*object, inheritance->project);
    if (!status) return status.error();
  }
  return {};
}

void preview_retag_step(const Step& step, Object& object) {
  if (const auto* inheritance = step.get_if<Step::InheritProject>()) {
    if (follows_parent(object, *inheritance)) object.project = inheritance->project;
    return;
  }
  const std::uint64_t project = std::get<Step::SetProjectRoot>(step.kind).project;
  object.is_project_root = project != 0;
  if (object.is_project_root || object.id == kRootId) object.project = project;
}

void count_retag(PartitionState& state) {
  state.header.update(
      [](proto::PartitionHeader& header) { header.set_retag_count(header.retag_count() + 1); });
}

void apply_retag_step(PartitionState& state, const Step& step, Object object, ApplyPoint point) {
  const LogIndex index = point.index;
  const std::uint64_t previous_project = object.project;
  const auto* inheritance = step.get_if<Step::InheritProject>();
  const bool changes_root = inheritance == nullptr;
  if (changes_root) record_former_link(state, object, point.time);
  preview_retag_step(step, object);
  if (!changes_root && object.project == previous_project) return;
  // A rename within a project may only correct an outdated project of the directory.
  if ((changes_root || inheritance->checks_quota) && object.is_directory() &&
      state.header.has_feature(protocol::Feature::kTrashVerification)) {
    object.project_change_time = point.time;
  }

  state.objects.put(object);
  count_retag(state);
  // The step's lock excludes a pending entry, so an empty directory has no outdated child.
  if (object.project != previous_project && object.is_directory() && object.size > 0) {
    state.retags.push({object.project, object.id}, index);
  }
  if (!changes_root) return;
  const NumericColumn column(to_underlying(object.id));
  if (object.is_project_root) {
    return state.store.put(kProjectRootRow, column, NumericColumn(object.project));
  }
  hit_probe<"projects.root_cleared">();
  state.store.erase(kProjectRootRow, column);
  if (object.id != kRootId) state.retags.push({RetagQueue::kParentProject, object.id}, index);
}

void on_first_link_replaced(PartitionState& state, const Object& object, LogIndex index) {
  if (object.is_orphan()) {
    if (object.is_project_root) {
      state.store.erase(kProjectRootRow, NumericColumn(to_underlying(object.id)));
    }
    return;
  }
  if (!state.header.has_feature(protocol::Feature::kProjects) ||
      is_planted(PlantedBug::kPromotedLinkKeepsProject)) {
    return;
  }
  if (state.is_local(object.first_link.directory)) {
    const auto parent = state.objects.find(object.first_link.directory);
    if (parent && parent->project == object.project) return;
  }
  hit_probe<"projects.promoted_link_queued">();
  state.retags.push({RetagQueue::kParentProject, object.id}, index);
}

ProjectRoots list_project_roots(const PartitionState& state) {
  ProjectRoots roots;
  if (state.header->retag_count() == 0) return roots;
  state.store.scan_row(kProjectRootRow, {}, [&](std::string_view column, std::string_view value) {
    roots.emplace(ObjectId{read_big_endian(column)}, read_big_endian(value));
    return true;
  });
  return roots;
}

proto::ProjectTag make_project_tag(const PartitionState& state, const Object& object) {
  proto::ProjectTag tag;
  tag.set_project(object.project);
  tag.set_is_root(object.is_project_root);
  tag.set_parent(object.is_orphan() ? 0 : to_underlying(object.first_link.directory));
  tag.set_is_charged(state.objects.is_counted(object.id) && get_charge(object) != Usage());
  tag.set_is_trash(get_charge(object).trash_file_count != 0);
  return tag;
}

proto::GetProjectReply describe_project(const PartitionState& state, const Object& object) {
  proto::GetProjectReply reply;
  *reply.mutable_tag() = make_project_tag(state, object);
  reply.set_link_version(object.link_version);
  reply.set_last_parent(to_underlying(object.first_link.directory));
  reply.set_project_change_time(protocol::encode_time(object.project_change_time));
  reply.set_former_links(object.former_links);
  return reply;
}

}  // namespace tetherfs::metadata
