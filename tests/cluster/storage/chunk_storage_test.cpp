// Chunk files on real servers: corruption, loss, a kill during writes, and the return of space.
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <random>
#include <sstream>
#include <string>

#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/content_limits.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/command_matchers.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kWriteBytes = 2 * kMaxChunkBytes;

std::string make_data(std::uint32_t seed) {
  std::minstd_rand random(seed + 1);
  std::string data(kWriteBytes, '\0');
  for (char& byte : data) byte = static_cast<char>(random());
  return data;
}

void flip_middle_byte(const fs::path& path) {
  std::string content = read_text_file(path);
  content[content.size() / 2] ^= 1;
  write_text_file(path, content);
}

class ChunkStorageTest : public testing::Test {
 protected:
  [[nodiscard]] fs::path get_chunk_directory(int server) const {
    return cluster_.get_server_directory(server) / "data" / "chunks";
  }

  // Returns the hash of each file's content, by its path below the chunk directory.
  [[nodiscard]] std::map<fs::path, std::size_t> hash_chunk_files(int server) const {
    std::map<fs::path, std::size_t> hashes;
    for (const fs::path& group : fs::directory_iterator(get_chunk_directory(server))) {
      for (const fs::path& path : fs::directory_iterator(group)) {
        std::ostringstream content;
        content << std::ifstream(path).rdbuf();  // The file may be removed meanwhile.
        hashes[group.filename() / path.filename()] = std::hash<std::string>()(content.str());
      }
    }
    return hashes;
  }

  [[nodiscard]] bool wait_for_equal_replicas(std::size_t file_count) const {
    return wait_until([&] {
      const auto hashes = hash_chunk_files(1);
      return hashes.size() == file_count && hashes == hash_chunk_files(2) &&
             hashes == hash_chunk_files(3);
    });
  }

  void write_part(std::uint32_t index) {
    get_value(client_->write(file_, index * kWriteBytes, make_data(index)));
  }

  void expect_part(std::uint32_t index) {
    EXPECT_TRUE(get_value(client_->read(file_, index * kWriteBytes, kWriteBytes)).data ==
                make_data(index));
  }

  const TestCluster cluster_{3, {"--partitions", "3", "--orphan-grace-seconds", "5"}};
  const std::unique_ptr<BlockingClient> client_ = create_client(cluster_);
  const ObjectId file_ = get_value(client_->create_file(kRootId, "file")).attributes.id;
};

TEST_F(ChunkStorageTest, FlippedAndDeletedFilesAreNeverReturnedAndAreRepaired) {
  write_part(0);
  ASSERT_TRUE(wait_for_equal_replicas(2));
  const auto hashes = hash_chunk_files(3);
  const auto corrupt_two_replicas = [&] {
    for (const auto& [path, hash] : hashes) {
      flip_middle_byte(get_chunk_directory(1) / path);
      fs::remove(get_chunk_directory(2) / path);
    }
  };

  // Makes a read reach both defective replicas. One that spends its timeout on the failover of the
  // partition reaches neither.
  cluster_.kill_server(3);
  corrupt_two_replicas();
  const auto reader = create_client(cluster_, kAnyServer, std::chrono::seconds(1));
  ASSERT_TRUE(wait_until([&] {
    EXPECT_EQ(describe_result(reader->read(file_, 0, kWriteBytes)), "unavailable");
    const std::string status =
        run_tetherfs({"status", "--config", cluster_.get_admin_config()}).output;
    return absl::StrContains(status, "server 1 is fetching 2 missing or corrupt") &&
           absl::StrContains(status, "server 2 is fetching 2 missing or corrupt");
  }));
  cluster_.start();
  expect_part(0);
  EXPECT_TRUE(wait_for_equal_replicas(2));
  EXPECT_EQ(hash_chunk_files(1), hashes);

  corrupt_two_replicas();
  expect_part(0);
}

TEST_F(ChunkStorageTest, CorruptionOnEveryReplicaIsAnErrorAndShowsInStatus) {
  write_part(0);
  ASSERT_TRUE(wait_for_equal_replicas(2));
  const fs::path path = hash_chunk_files(1).begin()->first;
  for (int server = 1; server <= 3; ++server) flip_middle_byte(get_chunk_directory(server) / path);
  EXPECT_EQ(describe_result(client_->read(file_, 0, kWriteBytes)), get_message(Error::kCorrupt));

  const CommandResult status = run_tetherfs({"status", "--config", cluster_.get_admin_config()});
  EXPECT_EQ(status.exit_status, 1);
  EXPECT_THAT(status.output, testing::HasSubstr("server 2 is fetching 1 missing or corrupt"));
}

TEST_F(ChunkStorageTest, ServerThatIsKilledDuringWritesCatchesUpAndTheSpaceComesBack) {
  constexpr std::uint32_t kPartCount = 6;
  write_part(0);
  auto killer = std::async(std::launch::async, [&] {
    EXPECT_TRUE(wait_until([&] { return hash_chunk_files(1).size() > 2; }));
    cluster_.kill_server(1);
  });
  for (std::uint32_t index = 1; index < kPartCount - 1; ++index) write_part(index);
  killer.get();
  write_part(kPartCount - 1);

  cluster_.start();
  ASSERT_TRUE(wait_for_equal_replicas(std::size_t{2} * kPartCount));
  cluster_.wait_until_replicated();
  cluster_.kill_server(2);
  for (std::uint32_t index = 0; index < kPartCount; ++index) expect_part(index);

  get_value(client_->unlink(kRootId, "file"));
  cluster_.start();
  EXPECT_TRUE(wait_for_equal_replicas(0));
}

TEST_F(ChunkStorageTest, ServerWithoutItsChunkDirectoryFetchesEveryChunk) {
  write_part(0);
  cluster_.kill_server(2);
  fs::remove_all(get_chunk_directory(2));
  cluster_.start();
  EXPECT_TRUE(wait_for_equal_replicas(2));
}

}  // namespace
}  // namespace tetherfs::cluster_test
