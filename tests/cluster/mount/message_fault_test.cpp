// A mutation on a mount applies once although its messages are lost or duplicated.
#include <unistd.h>

#include <functional>
#include <future>
#include <optional>
#include <utility>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/proxied_mount_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/lost_reply.h"
#include "cluster/support/random_bytes.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

// Creates the directories `x` and `y` in different partitions.
void create_directories(const TestCluster& cluster) {
  const auto client = create_client(cluster);
  create_top_directory(*client, "x", 1);
  create_top_directory(*client, "y", 2);
}

class MountLostReplyTest : public ProxiedMountTest {
 protected:
  void SetUp() override {
    ProxiedMountTest::SetUp();
    if (!proxy) return;
    create_directories(*cluster);
    write_text_file(a / "x/old", "old");
    write_text_file(a / "x/new", "new");
    write_text_file(a / "y/old", "old");
  }

  // Returns 0 or the errno value of `system_call`.
  int try_with_lost_reply(const std::function<long()>& system_call) {
    return run_with_lost_reply(*cluster, *proxy, [&] { return get_errno(system_call()); });
  }
};

TEST_F(MountLostReplyTest, ExclusiveCreateSucceeds) {
  FileDescriptor file;
  EXPECT_EQ(try_with_lost_reply([&] {
              file = open_file(a / "x/f", O_WRONLY | O_CREAT | O_EXCL | O_SYNC);
              return file.get();
            }),
            0);
  EXPECT_EQ(try_write(file, "data"), 0);
  EXPECT_EQ(read_content(b / "x/f"), "data");
}

TEST_F(MountLostReplyTest, MkdirSucceeds) {
  EXPECT_EQ(try_with_lost_reply([&] { return mkdir((a / "x/d").c_str(), 0755); }), 0);
  EXPECT_EQ(get_stat(b / "x/d").st_ino, get_stat(a / "x/d").st_ino);
  EXPECT_EQ(get_stat(b / "x").st_nlink, 3);
}

TEST_F(MountLostReplyTest, UnlinkSucceeds) {
  EXPECT_EQ(try_with_lost_reply([&] { return unlink((a / "x/old").c_str()); }), 0);
  EXPECT_THAT(list_names(b / "x"), ElementsAre("new"));
}

TEST_F(MountLostReplyTest, LinkSucceedsAndCountsOnce) {
  for (const char* name : {"x/link", "y/link"}) {
    EXPECT_EQ(try_with_lost_reply([&] { return link((a / "x/new").c_str(), (a / name).c_str()); }),
              0);
    EXPECT_EQ(read_content(b / name), "new");
  }
  EXPECT_EQ(get_stat(b / "x/new").st_nlink, 3);
}

TEST_F(MountLostReplyTest, ReplacingRenameSucceeds) {
  for (const auto& paths : {std::pair{a / "x/new", a / "x/old"}, {a / "x/old", a / "y/old"}}) {
    EXPECT_EQ(
        try_with_lost_reply([&] { return rename(paths.first.c_str(), paths.second.c_str()); }), 0);
  }
  EXPECT_THAT(list_names(b / "x"), IsEmpty());
  EXPECT_EQ(read_content(b / "y/old"), "new");
  EXPECT_EQ(get_stat(b / "y/old").st_nlink, 1);
}

class MountDelayedReplyTest : public MountTest {
 protected:
  MountDelayedReplyTest() : MountTest({"--orphan-grace-seconds", "1"}) {}
};

TEST_F(MountDelayedReplyTest, CreateIsNotRepeatedIfItsFileWasCollectedMeanwhile) {
  ClusterProxy proxy(*cluster);
  cluster->start();
  const auto client = create_client(*cluster);
  // Of the replies to mutations, only that of the create has attributes.
  proxy.discard_frames([](const ClusterProxy::Frame& frame) {
    return frame.envelope.response().mutation().has_attributes();
  });
  auto create = std::async(std::launch::async, try_open, a / "f", O_WRONLY | O_CREAT | O_EXCL);

  Result<Attributes> file = Error::kNotFound;
  EXPECT_TRUE(wait_until([&] {
    file = client->lookup(kRootId, "f");
    return file.has_value();
  }));
  EXPECT_TRUE(client->unlink(kRootId, "f"));
  EXPECT_TRUE(file && wait_until([&] {
                return client->get_attributes(file->id, Via::kDescriptor).has_error(Error::kStale);
              }));
  proxy.heal();
  EXPECT_EQ(create.get(), 0);
  EXPECT_THAT(list_names(b), IsEmpty());
  // The mount ends its registration after the close, and reaches the servers only through `proxy`.
  mount_a.reset();
}

// The parameter is the delay of each duplicate in milliseconds: it arrives during its transaction,
// during one of the next, or long afterwards.
class MountDuplicateRequestTest : public MountTest, public testing::WithParamInterface<int> {
 protected:
  MountDuplicateRequestTest() : MountTest({"--orphan-grace-seconds", "3"}) {}

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    cluster->stop();
    for (int server = 1; server <= cluster->get_server_count(); ++server) {
      set_config_value(*cluster, server, "test_duplicate_delay_ms", std::to_string(GetParam()));
    }
    cluster->start();
    create_directories(*cluster);
  }

  [[nodiscard]] int count_executed_duplicates() const {
    int count = 0;
    const nlohmann::json status = get_status(*cluster);
    for (const nlohmann::json& server : status.at("servers")) {
      count += server.at("counters").value("duplicates_executed", 0);
    }
    return count;
  }

  // Waits until only `chunk_bytes` of file data remain, and no orphan or intent.
  void wait_for_collection(std::size_t chunk_bytes) const {
    nlohmann::json report;
    EXPECT_TRUE(wait_until([&] {
      report = nlohmann::json::parse(
          run_tetherfs({"fsck", "--json", "--config", cluster->get_admin_config()}).output);
      return report.at("orphan_count") == 0 && report.at("intent_count") == 0 &&
             report.at("chunk_bytes") == chunk_bytes;
    })) << report;
    EXPECT_EQ(report.at("state"), "consistent") << report;
  }
};

TEST_P(MountDuplicateRequestTest, CrossPartitionRenamesKeepOneLinkAndTheData) {
  constexpr int kRoundCount = 5;
  constexpr std::size_t kFileBytes = kMaxInlineWriteBytes + 1;
  const std::string content = make_random_bytes(kFileBytes, 0);
  fs::create_directory(a / "x/d");
  write_text_file(a / "x/f", content);
  for (int round = 0; round < kRoundCount; ++round) {
    write_text_file(a / "y/f", make_random_bytes(kFileBytes, round + 1));
    for (const char* name : {"f", "d"}) {
      ASSERT_EQ(try_rename(a / "x" / name, a / "y" / name), 0);
      ASSERT_EQ(try_rename(a / "y" / name, a / "x" / name), 0);
    }
  }

  // Each of the four renames of a round has at least one prepare and one decision.
  EXPECT_TRUE(wait_until([&] { return count_executed_duplicates() >= 8 * kRoundCount; }));
  wait_for_collection(kFileBytes);
  EXPECT_THAT(list_names(b / "x"), ElementsAre("d", "f"));
  EXPECT_THAT(list_names(b / "y"), IsEmpty());
  EXPECT_EQ(get_stat(b / "x").st_nlink, 3);
  EXPECT_EQ(get_stat(b / "x/f").st_nlink, 1);
  EXPECT_TRUE(compare_bytes(read_content(b / "x/f"), content));
}

INSTANTIATE_TEST_SUITE_P(Delays, MountDuplicateRequestTest, testing::Values(0, 10, 500),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tetherfs::cluster_test
