#include "unit/metadata/projects/project_fixture.h"

#include <tuple>
#include <utility>

#include "control/projects/project_table.h"
#include "metadata/shard_context.h"

namespace tetherfs::metadata {

Task<Reply> ProjectTest::call(proto::Request request, runtime::MonotonicTime deadline) {
  request.set_accepts_quota_error(accepts_quota_error_);
  if (!request.has_report_usage())
    co_return co_await PartitionTest::call(std::move(request), deadline);
  if (!aggregator_ || is_held_(request)) co_return Error::kUnavailable;
  aggregator_->set_partition_count(kPartitionCount);
  proto::Response response;
  *response.mutable_report_usage() =
      aggregator_->handle_report(request.report_usage(), process_.get_loop().get_monotonic_time());
  co_return response;
}

std::uint64_t ProjectTest::start_project(ObjectId root, const std::string& name) {
  proto::ChangeProjectsRequest change;
  change.mutable_create_project()->set_root(to_underlying(root));
  change.mutable_create_project()->set_name(name);
  return control::apply_project_change(change, table_).project();
}

std::uint64_t ProjectTest::create_project(ObjectId root, const std::string& name) {
  const std::uint64_t project = start_project(root, name);
  wait_until_settled();
  return project;
}

void ProjectTest::remove_project(std::uint64_t project) {
  proto::ChangeProjectsRequest change;
  change.set_remove_project(project);
  std::ignore = control::apply_project_change(change, table_);
  wait_until_settled();
}

void ProjectTest::set_quota(UsageScope scope, std::optional<std::uint64_t> max_bytes,
                            std::optional<std::uint64_t> max_files) {
  proto::ChangeProjectsRequest request;
  proto::ChangeProjectsRequest::SetQuota& change = *request.mutable_set_quota();
  *change.mutable_quota()->mutable_scope() = protocol::encode(scope);
  change.mutable_quota()->set_max_bytes(max_bytes.value_or(0));
  change.mutable_quota()->set_max_files(max_files.value_or(0));
  change.set_clears_max_bytes(!max_bytes);
  change.set_clears_max_files(!max_files);
  ASSERT_EQ(control::apply_project_change(request, table_).refusal(), "");
  wait_until_settled();
}

bool ProjectTest::is_settled() {
  const proto::GetUsageReply state = get_state();
  return state.applied_version() == table_.version() && state.uncounted_partitions().empty() &&
         state.is_retag_state_known() && state.retagging_projects().empty();
}

void ProjectTest::wait_until_settled() {
  ASSERT_TRUE(simulation_.run_until([this] { return is_settled(); }, std::chrono::minutes(1)));
}

proto::GetUsageReply ProjectTest::get_state() {
  aggregator_->set_partition_count(kPartitionCount);
  return aggregator_->get_usage({}, process_.get_loop().get_monotonic_time());
}

protocol::Usage ProjectTest::get_usage(UsageScope scope) {
  run_for(kPropagationTime / 2);
  Usage usage;
  for (const proto::GetUsageReply state = get_state(); const auto& counter : state.counters()) {
    if (scope.contains(protocol::decode(counter.scope())))
      usage += protocol::decode(counter.usage());
  }
  return usage;
}

std::uint64_t ProjectTest::get_project(ObjectId object) {
  proto::Request request = make_request(get_partition(object));
  request.mutable_get_project()->set_object(to_underlying(object));
  return send(request).value().project().tag().project();
}

verify::FsckReport ProjectTest::check_tree() {
  return simulation_.run_task(verify::run_fsck(process_.get_loop(), *this, cluster_map_));
}

proto::Request ProjectTest::make_write(ObjectId file, std::uint64_t offset,
                                       std::uint32_t byte_count) {
  proto::Request request = make_mutation(file);
  proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
  write.set_object(to_underlying(file));
  write.set_via_descriptor(true);
  proto::Extent& extent = *write.add_extents();
  extent.set_offset(offset);
  extent.set_length(byte_count);
  extent.set_data(std::string(byte_count, 'x'));
  return request;
}

}  // namespace tetherfs::metadata
