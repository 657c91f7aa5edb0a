#include <filesystem>
#include <string>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chunk/files/chunk_file.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"
#include "protocol/storage.pb.h"
#include "storage/store/rocksdb_store.h"
#include "storage/store/store_keys.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class ScrubCommandTest : public testing::Test {
 protected:
  ScrubCommandTest() {
    get_value(client_->write(file_, 0, data_));
    cluster_.wait_until_replicated();
  }

  [[nodiscard]] CommandResult run_scrub() const {
    return run_tetherfs({"scrub", "--config", cluster_.get_admin_config()});
  }

  [[nodiscard]] fs::path find_chunk_file(int server) const {
    fs::path path;
    EXPECT_TRUE(wait_until([&] {
      for (const auto& entry : fs::recursive_directory_iterator(
               cluster_.get_server_directory(server) / "data" / "chunks")) {
        if (entry.is_regular_file() && !entry.path().has_extension()) path = entry.path();
      }
      return !path.empty();
    }));
    return path;
  }

  // Flips a byte of the server's only chunk file, and returns its path.
  fs::path corrupt_chunk(int server) const {
    fs::path path = find_chunk_file(server);
    std::string content = read_text_file(path);
    content[content.size() / 2] ^= 1;
    write_text_file(path, content);
    return path;
  }

  // Adds a cell to the server's replica of partition 0.
  void diverge_store(int server) const {
    cluster_.kill_server(server);
    {
      const auto store =
          storage::open_rocksdb_store(cluster_.get_server_directory(server) / "data" / "store", {});
      // The group has no manifest before its first flush.
      const std::string manifest_key = storage::KeySpace{kRootPartition, 0}.get_first_key();
      proto::StoreManifest manifest;
      manifest.set_format_version(1);
      manifest.set_generation(1);
      manifest.MergeFromString(store->get(manifest_key).value_or(""));
      const storage::KeySpace keys{kRootPartition, manifest.generation()};
      store->write({{.key = manifest_key, .operand = manifest.SerializeAsString()},
                    {.key = keys.encode_key({{200, 1}, "x"}), .operand = std::to_string(server)}});
      store->sync();
    }
    cluster_.start();
    cluster_.wait_until_replicated();
  }

  const TestCluster cluster_{3, {"--partitions", "1"}};
  const std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
  const ObjectId file_ = get_value(client_->create_file(kRootId, "file")).attributes.id;
  const std::string data_ = std::string(500'000, 'x');
};

TEST_F(ScrubCommandTest, RepairsAFlippedChunkByteAndRebuildsADivergedStore) {
  diverge_store(1);
  corrupt_chunk(2);
  const CommandResult first = run_scrub();
  EXPECT_EQ(first.exit_status, 0) << first;
  EXPECT_THAT(first.output, HasSubstr("3 chunk files: 1 files were corrupt or absent, 0 are not"));
  EXPECT_THAT(first.output, HasSubstr("Rebuilt the diverged replica of partition 0 on server 1"));
  EXPECT_EQ(get_status(cluster_)["groups"][0]["rebuilt_replica_count"], 1);

  const CommandResult second = run_scrub();
  EXPECT_EQ(second.exit_status, 0) << second;
  EXPECT_THAT(second.output, HasSubstr("0 files were corrupt"));
  EXPECT_THAT(second.output, testing::Not(HasSubstr("Rebuilt")));
  EXPECT_TRUE(get_value(client_->read(file_, 0, data_.size())).data == data_);
}

TEST_F(ScrubCommandTest, ReportsDigestsWithoutAMajorityAndChangesNothing) {
  diverge_store(1);
  diverge_store(2);
  const CommandResult result = run_scrub();
  EXPECT_EQ(result.exit_status, 1);
  EXPECT_THAT(result.output, HasSubstr("the digests of partition 0 differ"));
  const nlohmann::json status = get_status(cluster_);
  EXPECT_THAT(status["problems"].dump(), HasSubstr("none has a majority"));
  EXPECT_EQ(status["groups"][0]["rebuilt_replica_count"], 0);
}

TEST_F(ScrubCommandTest, BackgroundScrubRepairsAChunkThatNobodyReads) {
  cluster_.kill_server(3);
  set_config_value(cluster_, 3, "scrub_period_seconds", "2");
  const fs::path path = corrupt_chunk(3);
  const std::string corrupt_content = read_text_file(path);
  cluster_.start();
  ASSERT_TRUE(wait_until([&] { return read_text_file(path) != corrupt_content; }));
  EXPECT_TRUE(read_text_file(path).ends_with(data_));
  EXPECT_GE(get_status(cluster_)["servers"][2]["counters"]["chunk_scrub_defects"], 1);
}

TEST_F(ScrubCommandTest, RepairsARemovedChunkDirectory) {
  corrupt_chunk(3);  // Waits for the file.
  fs::remove_all(cluster_.get_server_directory(3) / "data/chunks");
  const CommandResult result = run_scrub();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("1 files were corrupt or absent, 0 are not"));
}

class LostChunkCommandTest : public ScrubCommandTest {
 protected:
  void SetUp() override {
    for (int server = 1; server <= 3; ++server) corrupt_chunk(server);
    ASSERT_TRUE(create_client(cluster_)->read(file_, 0, data_.size()).has_error(Error::kCorrupt));
    ASSERT_TRUE(wait_for_lost_chunk());
  }

  [[nodiscard]] bool wait_for_lost_chunk() const {
    return wait_until([&] {
      return std::ranges::all_of(get_status(cluster_)["servers"], [](const auto& server) {
        return server["lost_chunk_count"] == 1;
      });
    });
  }
};

TEST_F(LostChunkCommandTest, StatusReportsItAfterARestartUntilItsFileIsTruncated) {
  cluster_.stop();
  cluster_.start();
  ASSERT_NE(get_status(cluster_)["state"], "healthy");
  ASSERT_TRUE(wait_for_lost_chunk());
  get_value(client_->set_attributes(file_, {.size = 0}));
  cluster_.wait_until_replicated();
}

TEST_F(LostChunkCommandTest, RemoveServerSaysToKeepTheDirectory) {
  cluster_.start({"--servers", "4"});
  const CommandResult result =
      run_tetherfs({"remove-server", "--config", cluster_.get_admin_config(), "3"});
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("Keep its directory"));
}

TEST_F(LostChunkCommandTest, IntactBlocksStayReadableAfterAllReplicasMove) {
  cluster_.start({"--servers", "6"});
  for (const char* server : {"1", "2", "3"}) {
    const CommandResult result =
        run_tetherfs({"remove-server", "--config", cluster_.get_admin_config(), server});
    ASSERT_EQ(result.exit_status, 0) << result;
  }
  const auto client = create_client(cluster_);
  constexpr std::size_t kBlockBytes = chunk::kChunkBlockBytes;
  const std::size_t corrupt_index = (data_.size() - chunk::kChunkHeaderBytes) / 2 / kBlockBytes;
  // Descending offsets start no read-ahead.
  for (std::size_t index = data_.size() / kBlockBytes + 1; index-- > 0;) {
    const auto block = client->read(file_, index * kBlockBytes, kBlockBytes);
    if (index == corrupt_index) {
      EXPECT_TRUE(block.has_error(Error::kCorrupt));
    } else {
      EXPECT_TRUE(block && block->data == data_.substr(index * kBlockBytes, kBlockBytes)) << index;
    }
  }
  EXPECT_TRUE(wait_for_lost_chunk());
}

TEST_F(LostChunkCommandTest, RecoverableBlockIsRepaired) {
  const fs::path path = find_chunk_file(1);
  std::string content = read_text_file(path);
  content.back() ^= 1;
  write_text_file(path, content);
  ASSERT_EQ(run_scrub().exit_status, 1);
  ASSERT_EQ(get_value(create_client(cluster_)->read(file_, data_.size() - 1, 1)).data, "x");
  EXPECT_TRUE(wait_until([&] { return read_text_file(path).ends_with('x'); }));
}

TEST_F(ScrubCommandTest, NeedsTheAdminKey) {
  EXPECT_THAT(run_tetherfs({"scrub", "--config", cluster_.get_client_config()}),
              has_failure(1, "admin key"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
