// A missing, exposed, wrong or foreign key is refused with its cause.
#include <filesystem>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/security/key_commands.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

class KeyFileTest : public testing::Test {
 protected:
  [[nodiscard]] CommandResult use_key(const fs::path& key_path) const {
    return run_tetherfs(
        {"handle", "get", "/", "--config", write_config_for_key(cluster_, key_path)});
  }

  TestCluster cluster_{1};
  fs::path client_key_ = cluster_.get_directory() / "client.key";
  fs::path server_key_ = get_server_key_path(cluster_, 1);
};

TEST_F(KeyFileTest, EveryKeyFileIsPrivateToItsOwner) {
  const fs::path issued = cluster_.get_scratch_directory() / "issued.key";
  ASSERT_THAT(run_command({"sh", "-c", R"(umask 0 && "$0" key issue --config "$1" "$2")",
                           make_tetherfs_command({}).front(), cluster_.get_admin_config(), issued}),
              has_exit_status(0));
  for (const fs::path& path :
       {client_key_, server_key_, issued, cluster_.get_directory() / "admin.key",
        cluster_.get_directory() / "authority/authority.key"}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write)
        << path;
  }
}

TEST_F(KeyFileTest, ExposedKeyIsRefusedWithTheCommandThatFixesIt) {
  fs::permissions(client_key_, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT(use_key(client_key_), has_failure(1, "chmod 600 " + client_key_.string()));
  cluster_.stop();
  fs::permissions(server_key_, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT(run_command(make_server_command(cluster_, 1)),
              has_failure(1, "chmod 600 " + server_key_.string()));
}

TEST_F(KeyFileTest, MissingOrMalformedKeyIsNamed) {
  const fs::path path = cluster_.get_scratch_directory() / "other.key";
  EXPECT_THAT(use_key(path), has_failure(1, "other.key: cannot read the key file: No such file"));
  runtime::write_private_file(path, "text");
  EXPECT_THAT(use_key(path), has_failure(1, "other.key: not a TetherFS key file"));

  runtime::Key key = runtime::load_key_file(client_key_);
  key.certificate = runtime::load_key_file(cluster_.get_directory() / "admin.key").certificate;
  runtime::write_key_file(path, key);
  EXPECT_THAT(use_key(path), has_failure(1, "its key and certificates do not match"));
}

TEST_F(KeyFileTest, KeyOfTheWrongRoleOrServerIsNamed) {
  EXPECT_THAT(use_key(server_key_),
              has_failure(1, "expected a client or admin key, got the key of server 1"));
  const fs::path other_server_key =
      issue_key(cluster_, "2.key", {"--role", "server", "--server", "2"});
  cluster_.stop();
  fs::copy_file(client_key_, server_key_, fs::copy_options::overwrite_existing);
  EXPECT_THAT(run_command(make_server_command(cluster_, 1)),
              has_failure(1, "expected the key of server 1, got a client key"));
  fs::rename(other_server_key, server_key_);
  EXPECT_THAT(run_command(make_server_command(cluster_, 1)),
              has_failure(1, "expected the key of server 1, got the key of server 2"));
}

TEST_F(KeyFileTest, KeyOfAnotherClusterIsNamed) {
  const TestCluster other_cluster(1);
  EXPECT_THAT(use_key(other_cluster.get_directory() / "client.key"),
              has_failure(1, "the key has another file system id"));
}

TEST_F(KeyFileTest, ServerRefusesAKeyThatItsAuthorityDidNotSign) {
  const runtime::Key genuine = runtime::load_key_file(client_key_);
  runtime::Key authority =
      runtime::generate_authority_key(genuine.certificate.get_subject().file_system);
  authority.authorities.push_back(genuine.authorities.front());
  const fs::path path = cluster_.get_scratch_directory() / "foreign.key";
  runtime::write_key_file(path, runtime::generate_key(authority, {.role = runtime::Role::kAdmin}));
  EXPECT_THAT(use_key(path), has_failure(1, "does not trust the authority of the key in"));
}

TEST(StorePermissionTest, StoreIsPrivateInAPublicDataDirectory) {
  using std::filesystem::perms;
  const TestCluster cluster(1);
  const std::filesystem::path data = cluster.get_server_directory(1) / "data";
  cluster.stop();
  for (const auto& path : {data, data / "store"}) std::filesystem::permissions(path, perms{0755});
  cluster.start();
  EXPECT_TRUE(wait_until(
      [&] { return std::filesystem::status(data / "store").permissions() == perms::owner_all; }));
}

}  // namespace
}  // namespace tetherfs::cluster_test
