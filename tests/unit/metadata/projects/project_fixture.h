#pragma once

#include <optional>
#include <string>

#include "control/projects/usage_aggregator.h"
#include "unit/metadata/partition_fixture.h"
#include "verify/fsck.h"

namespace tetherfs::metadata {

// The partitions report to the control group's real table and aggregator.
class ProjectTest : public PartitionTest {
 protected:
  using Usage = protocol::Usage;
  using UsageScope = protocol::UsageScope;

  // After this, each partition knows the usage of the others.
  static constexpr auto kPropagationTime = std::chrono::milliseconds(2100);

  Task<Reply> call(proto::Request request, runtime::MonotonicTime deadline) override;

  // Returns ChangeProjectsReply.project at once.
  std::uint64_t start_project(ObjectId root, const std::string& name);
  // These also wait until is_settled.
  std::uint64_t create_project(ObjectId root, const std::string& name);
  void remove_project(std::uint64_t project);
  void set_quota(UsageScope scope, std::optional<std::uint64_t> max_bytes,
                 std::optional<std::uint64_t> max_files);
  // Returns whether the control group knows that all changes and retags are finished.
  bool is_settled();
  void wait_until_settled();

  proto::GetUsageReply get_state();
  // Waits for the next reports.
  Usage get_usage(UsageScope scope);
  std::uint64_t get_project(ObjectId object);
  verify::FsckReport check_tree();

  // Writes `byte_count` bytes through a descriptor.
  proto::Request make_write(ObjectId file, std::uint64_t offset, std::uint32_t byte_count);

  proto::ProjectTable table_;
  // Empty while the control group is unavailable.
  std::optional<control::UsageAggregator> aggregator_{table_};
  bool accepts_quota_error_ = true;
};

}  // namespace tetherfs::metadata
