// Expected failures of forced recoveries: see known_issue.h.
#include <chrono>
#include <cstdint>

#include <gtest/gtest.h>

#include "cluster/known_issue.h"
#include "control/forced_recovery.h"
#include "metadata/identifier_skip.h"

namespace tetherfs::cluster_test {
namespace {

using namespace std::chrono_literals;

TEST(KnownIssueRecoveryEpochTest, SecondRestoreOfAVersion2BackupStartsBelowDiscardedSerials) {
  // The backup is taken after a forced recovery at time 0.
  proto::ClusterMap map;
  map.set_feature_version(2);
  proto::PartitionHeader backup;
  const std::uint64_t first_epoch = control::choose_recovery_epoch(map, {});
  metadata::skip_identifiers_after_recovery(backup, first_epoch);
  map.add_partitions()->set_recovery_term(first_epoch);
  const auto get_restored_serial = [&](std::chrono::seconds age) {
    proto::PartitionHeader header = backup;
    metadata::skip_identifiers_after_recovery(header,
                                              control::choose_recovery_epoch(map, Timestamp(age)));
    return header.last_serial();
  };

  ASSERT_GT(get_restored_serial(30min), backup.last_serial());
  ASSERT_GT(get_restored_serial(40min), get_restored_serial(30min));
  expect_known_issue(get_restored_serial(30min) < get_restored_serial(10min),
                     "a later restore starts below the serials that an earlier one issued");
}

}  // namespace
}  // namespace tetherfs::cluster_test
