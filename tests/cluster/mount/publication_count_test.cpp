// The requests and log entries of a job that publishes numbered files.
#include <unistd.h>

#include <map>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr int kFileCount = 100;

// The parameter is the directory of the temporary files.
class PublicationCountTest : public MountTest, public testing::WithParamInterface<const char*> {
 protected:
  // On an overloaded machine, several servers have elections, which discard grants.
  PublicationCountTest() { server_count = 1; }

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    for (const char* name : {"output", "private"}) fs::create_directories(b / "runs/job" / name);
    // The predictions begin with the third file.
    for (int count = 0; count < 5; ++count) publish_file();
  }

  void publish_file() {
    const std::string name = fmt::format("part-{}", ++file_count);
    const fs::path temporary = a / "runs/job" / GetParam() / (name + ".tmp");
    {
      const FileDescriptor file = open_file(temporary, O_WRONLY | O_CREAT | O_EXCL);
      ASSERT_EQ(try_write(file, "data"), 0);
      ASSERT_EQ(fsync(file.get()), 0);
    }
    ASSERT_EQ(try_rename(temporary, a / "runs/job/output" / name), 0);
  }

  [[nodiscard]] std::map<std::string, std::uint64_t> read_counts() const {
    const nlohmann::json status = get_status(*cluster);
    std::map<std::string, std::uint64_t> counts = status.at("servers").at(0).at("counters");
    for (const auto& group : status.at("groups")) {
      if (group.at("kind") == "partition")
        counts["entries"] += group.at("commit_index").get<std::uint64_t>();
    }
    return counts;
  }

  int file_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Directories, PublicationCountTest, testing::Values("output", "private"));

TEST_P(PublicationCountTest, FileTakesThreeRequestsAndThreeLogEntries) {
  const auto before = read_counts();
  for (int count = 0; count < kFileCount; ++count) publish_file();
  const auto after = read_counts();
  const auto count = [&](const char* name) { return after.at(name) - before.at(name); };
  fmt::print("{} mutations, {} queries, {} entries\n", count("mutations"), count("queries"),
             count("entries"));
  // A stall of the test for 50 ms costs a release, and one of 400 ms costs lookups.
  EXPECT_GE(count("mutations"), 3 * kFileCount);
  EXPECT_LE(count("mutations") + count("queries") + count("recall_acknowledgements"),
            3.5 * kFileCount);
  EXPECT_LE(count("entries"), 3.5 * kFileCount);
}

}  // namespace
}  // namespace tetherfs::cluster_test
