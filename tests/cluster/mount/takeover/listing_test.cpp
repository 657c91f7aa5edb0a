// Listings whose version the servers have discarded.
#include <dirent.h>

#include <memory>
#include <vector>

#include <gmock/gmock.h>

#include "cluster/known_issues/known_issue.h"
#include "cluster/mount/support/mount_name_fixture.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using Stream = std::unique_ptr<DIR, int (*)(DIR*)>;

constexpr int kEntryCount = 5000;

class TakeoverListingTest : public MountNameTest {
 protected:
  TakeoverListingTest() : MountNameTest({"--partitions", "1"}) {}

  void SetUp() override {
    MountNameTest::SetUp();
    if (IsSkipped()) return;
    cluster->stop();
    set_config_value(*cluster, 1, "cache_mebibytes", "8");
    cluster->start();
    source_ = cluster->get_scratch_directory() / "source";
    fs::create_directory(source_);
    for (int index = 0; index < kEntryCount; ++index)
      write_text_file(source_ / fmt::format("{:0200}", index), "");
    import_source("/inputs");
  }

  // Reads the first entry.
  [[nodiscard]] Stream start_listing() const {
    Stream stream(opendir((a / "inputs").c_str()), closedir);
    if (!stream || readdir(stream.get()) == nullptr) throw std::runtime_error("readdir failed");
    return stream;
  }

  // These changes exceed the history in memory and the 16,384 stored undo records.
  void discard_listed_version() const {
    write_text_file(a / "inputs/new", "");
    for (const char* target : {"/1", "/2", "/3", "/4", "/5"}) import_source(target);
  }

  // Returns the number of remaining entries, or a negative errno value.
  static int count_entries(const Stream& stream) {
    int count = 0;
    for (errno = 0; readdir(stream.get()) != nullptr; errno = 0) ++count;
    return errno == 0 ? count : -errno;
  }

 private:
  void import_source(const char* target) const {
    ASSERT_THAT(
        run_tetherfs({"fs", "import", "--config", cluster->get_client_config(), source_, target}),
        has_exit_status(0));
  }

  fs::path source_;
};

TEST_F(TakeoverListingTest, ContinuesAVersionThatTheServersHaveDiscarded) {
  const Stream stream = start_listing();
  const long position = telldir(stream.get());
  discard_listed_version();
  mount_a->replace_daemon(*cluster);
  EXPECT_EQ(count_entries(stream), kEntryCount + 1);

  cluster->stop();
  cluster->start();
  mount_a->restart_daemon();
  seekdir(stream.get(), position);
  EXPECT_EQ(count_entries(stream), kEntryCount + 1);
}

using KnownIssueTakeoverListingTest = TakeoverListingTest;

TEST_F(KnownIssueTakeoverListingTest, FailsIfOpenListingsExceedTheSavedMemory) {
  std::vector<Stream> streams;
  while (streams.size() < 120) streams.push_back(start_listing());
  const Stream control_stream = start_listing();
  discard_listed_version();
  ASSERT_EQ(count_entries(control_stream), kEntryCount + 1);
  mount_a->replace_daemon(*cluster);
  ASSERT_EQ(count_entries(streams.front()), kEntryCount + 1);
  expect_known_issue(count_entries(streams.back()) == -EIO, "readdir gives EIO");
}

}  // namespace
}  // namespace tetherfs::cluster_test
