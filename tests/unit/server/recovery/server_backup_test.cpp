#include <gmock/gmock.h>

#include "server/data_directory.h"
#include "unit/storage/scratch_directory.h"

namespace tetherfs::server {
namespace {

TEST(ServerBackupTest, KeepsRevocationsButNoWithdrawnLeaseSetting) {
  const storage::ScratchDirectory scratch;
  const std::filesystem::path backup_path = scratch.get_path() / "server.backup";
  proto::ClusterMap map;
  map.mutable_trust_policy()->add_revoked_keys(7);
  map.mutable_trust_policy()->add_revoked_keys(0);  // See control::remove_lease_marker.
  write_server_backup(backup_path, map, /*has_started=*/true);
  map.mutable_trust_policy()->mutable_revoked_keys()->RemoveLast();
  write_server_backup(backup_path, map, /*has_started=*/true);

  const DataDirectory directory(scratch.get_path() / "data", backup_path, {}, ServerId{1});
  EXPECT_THAT(directory.get_backup().trust_policy().revoked_keys(), testing::ElementsAre(7));
}

}  // namespace
}  // namespace tetherfs::server
