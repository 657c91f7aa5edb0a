#include "verify/fsck/project_inspector.h"

#include <algorithm>
#include <tuple>
#include <vector>

#include <fmt/core.h>

#include "protocol/usage.h"
#include "verify/history_format.h"

namespace tetherfs::verify {

void ProjectInspector::add_page(GroupId partition, const proto::ScanReply& page) {
  PartitionSum& sum = sums_.try_emplace(partition, page.applied_index()).first->second;
  for (const proto::ScanReply::Object& object : page.objects()) {
    const proto::Attributes& attributes = object.attributes();
    const proto::ProjectTag& tag = object.project_tag();
    if (tag.is_charged()) {
      sum.checksum += protocol::hash_usage({tag.project(), attributes.uid()},
                                           {attributes.allocated_bytes(), 1});
    }
    if (tag.project() != 0 && attributes.type() == to_underlying(ObjectType::kDirectory)) {
      directories_[ObjectId{attributes.id()}].project = tag.project();
    }
    if (tag.parent() != 0 && !tag.is_root()) add_child(ObjectId{attributes.id()}, tag);
  }
  if (!page.has_usage_checksum() || page.usage_checksum() == sum.checksum) return;
  if (page.applied_index() != sum.first_page_index) {
    ++report_.unchecked_usage_count;
    return;
  }
  report_.defects.push_back({DefectKind::kWrongUsage, make_object_id(partition, 0),
                             fmt::format("the usage counters of partition {} differ from the sum "
                                         "over its objects",
                                         to_underlying(partition))});
}

void ProjectInspector::add_child(ObjectId id, const proto::ProjectTag& tag) {
  for (Child& child : directories_[ObjectId{tag.parent()}].children) {
    if (child.id == ObjectId{}) child = {id, tag.project()};
    if (child.project == tag.project()) return;
  }
}

Task<void> ProjectInspector::confirm_defects(ClusterReader& reader) {
  std::vector<ObjectId> suspects;
  for (const auto& [id, directory] : directories_) {
    for (const Child& child : directory.children) {
      if (child.id != ObjectId{} && child.project != directory.project)
        suspects.push_back(child.id);
    }
  }
  std::ranges::sort(suspects);
  co_await reader.run_concurrently(
      suspects.size(), [&](std::size_t index) { return confirm_defect(reader, suspects[index]); });
}

Task<void> ProjectInspector::confirm_defect(ClusterReader& reader, ObjectId child) {
  const auto before = co_await reader.get_project(child);
  if (!before || before->is_retag_pending() || before->tag().is_root() ||
      before->tag().parent() == 0) {
    co_return;
  }
  const ObjectId parent_id{before->tag().parent()};
  const auto parent = co_await reader.get_project(parent_id);
  if (!parent || parent->is_retag_pending() || parent->tag().project() == before->tag().project()) {
    co_return;
  }
  const auto get_version = [](const proto::GetProjectReply& reply) {
    return std::tuple(reply.retag_count(), reply.link_version(), reply.is_retag_pending());
  };
  const auto after = co_await reader.get_project(child);
  if (!after || get_version(*after) != get_version(*before)) {
    ++report_.changed_count;
    co_return;
  }
  report_.defects.push_back(
      {DefectKind::kWrongProject, child,
       fmt::format("it has project {}, but its parent {} has project {}", before->tag().project(),
                   format_id(parent_id), parent->tag().project())});
}

}  // namespace tetherfs::verify
