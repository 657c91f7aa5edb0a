#include <chrono>
#include <map>
#include <string>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "chunk/files/chunk_file.h"
#include "protocol/cluster_map.h"
#include "protocol/stripe.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::uint32_t kServerCount = 5;
// Each fragment of a 2+2 stripe of one such file has four blocks.
constexpr std::uint32_t kFileBytes = 8 * chunk::kChunkBlockBytes;

struct FragmentFile {
  std::uint32_t server = 0;
  std::string path;
};

class ErasureCodingTest : public testing::Test {
 protected:
  ErasureCodingTest() { EXPECT_EQ(set_code("2+2"), ""); }

  // Returns the refusal.
  std::string request_change(const proto::MembershipRequest& change) {
    proto::Request request;
    *request.mutable_change_membership() = change;
    return cluster_.call_leader(kControlGroup, request).value().change_membership().refusal();
  }

  std::string set_code(std::string_view text) {
    proto::MembershipRequest change;
    *change.mutable_coding()->mutable_code() =
        protocol::parse_code(text).value_or(proto::ErasureCode());
    change.mutable_coding()->set_encode_after_seconds(0);
    return request_change(change);
  }

  void write_files(int file_count) {
    for (int index = 0; index < file_count; ++index) {
      const std::string name = std::to_string(contents_.size());
      contents_[name] = simulation_.get_random().generate_bytes(kFileBytes);
      const ObjectId file =
          simulation_.run_task(client_->create_file({}, kRootId, name, {})).value().attributes.id;
      ASSERT_TRUE(simulation_.run_task(client_->write({}, file, 0, contents_[name], Via::kHandle)));
    }
    simulation_.run_for(15s);
  }

  Result<std::string> read_file(const std::string& name) {
    const std::unique_ptr<Client> client = cluster_.create_client();
    const auto content = simulation_.run_task(client->read_file({.timeout = 20s}, kRootId, name));
    if (!content) return content.error();
    return content->data;
  }

  void expect_contents() {
    for (const auto& [name, content] : contents_)
      EXPECT_TRUE(read_file(name).value_or("") == content) << name;
  }

  std::vector<FragmentFile> list_files(chunk::FileKind kind = chunk::FileKind::kFragment) {
    std::vector<FragmentFile> files;
    const proto::ClusterMap map = cluster_.get_map();
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      for (const proto::GroupPlacement& group : map.chunk_groups()) {
        const std::string directory = "chunks/" + get_directory_name(GroupId{group.group()}, kind);
        for (const std::string& name :
             cluster_.get_disk(server).open_subdirectory(directory)->list_files()) {
          files.push_back({server, fmt::format("{}/{}", directory, name)});
        }
      }
    }
    return files;
  }

  void corrupt_block(const FragmentFile& file, std::size_t block_index) {
    cluster_.get_disk(file.server)
        .open_file(file.path)
        ->write_at(chunk::kChunkHeaderBytes + block_index * chunk::kChunkBlockBytes, "damage");
  }

  std::uint64_t sum_status(absl::FunctionRef<std::uint64_t(const proto::CodingStatus&)> get_value) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      for (const proto::ReplicaStatus& replica : cluster_.get_replicas(server))
        sum += get_value(replica.coding());
    }
    return sum;
  }

  std::uint64_t sum_counter(const std::string& name) {
    std::uint64_t sum = 0;
    for (const std::uint32_t server : cluster_.list_running_servers())
      sum += cluster_.get_counter(server, name);
    return sum;
  }

  SimulatedCluster cluster_{1, {}, kServerCount};
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> client_ = cluster_.create_client();
  std::map<std::string, std::string> contents_;
};

TEST_F(ErasureCodingTest, FilesSurviveAnyTwoServersWithoutCopies) {
  write_files(15);
  EXPECT_EQ(list_files(chunk::FileKind::kChunk).size(), 0);
  for (std::uint32_t server = 2; server <= kServerCount; ++server) {
    for (const std::uint32_t id : {server - 1, server}) cluster_.stop_server(id);
    expect_contents();
    for (const std::uint32_t id : {server - 1, server}) cluster_.restart_server(id);
    simulation_.run_for(5s);
  }
}

TEST_F(ErasureCodingTest, ChunksStayReplicatedUntilTheyAreOldEnough) {
  proto::MembershipRequest change;
  change.mutable_coding()->set_encode_after_seconds(30);
  ASSERT_EQ(request_change(change), "");
  write_files(1);
  EXPECT_EQ(list_files().size(), 0);
  simulation_.run_for(1min);
  EXPECT_EQ(list_files().size(), 4);
  ASSERT_EQ(set_code("off"), "");
  write_files(1);
  EXPECT_EQ(list_files().size(), 4);
}

TEST_F(ErasureCodingTest, ReadDecodesAndRepairsAStripeWithCorruptionInEveryFragment) {
  write_files(1);
  for (std::size_t block_index = 0; const FragmentFile& file : list_files())
    corrupt_block(file, block_index++);
  expect_contents();
  simulation_.run_for(10s);
  EXPECT_GE(sum_counter("fragments_replaced"), 2);
  EXPECT_EQ(sum_status(&proto::CodingStatus::missing_fragment_count), 0);
  EXPECT_EQ(list_files().size(), 4);
}

TEST_F(ErasureCodingTest, BlockIsCorruptOnlyOnceTooManyServersHaveReportedIt) {
  write_files(1);
  const std::vector<FragmentFile> files = list_files();
  for (const FragmentFile& file : files) corrupt_block(file, 0);
  for (const std::size_t index : {0, 1}) cluster_.stop_server(files[index].server);
  EXPECT_TRUE(read_file("0").has_error(Error::kUnavailable));
  for (const std::size_t index : {0, 1}) {
    corrupt_block(files[index], 0);  // The power loss may have undone the first write.
    cluster_.restart_server(files[index].server);
  }
  simulation_.run_for(10s);  // It may also have undone the removal of an intact copy.
  EXPECT_TRUE(read_file("0").has_error(Error::kCorrupt));
  simulation_.run_for(20s);
  EXPECT_EQ(sum_status(&proto::CodingStatus::lost_stripe_count), 1);
}

TEST_F(ErasureCodingTest, RepackingFreesTheSpaceOfDeletedFiles) {
  write_files(20);
  for (int index = 0; index < 20; index += 2) {
    ASSERT_TRUE(simulation_.run_task(client_->unlink({}, kRootId, std::to_string(index))));
    contents_.erase(std::to_string(index));
  }
  simulation_.run_for(3min);
  EXPECT_EQ(sum_status([](const auto& status) { return status.totals().fragment_bytes(); }),
            2 * 10 * kFileBytes);
  EXPECT_EQ(sum_status([](const auto& status) { return status.totals().fragment_count(); }),
            list_files().size());
  expect_contents();
}

// The rebuild of that server's fragment may add a file.
TEST_F(ErasureCodingTest, FragmentsRemainWhileAReplicaIsDownBeyondTheLostServerTimeout) {
  const auto list_paths = [this] {
    std::vector<std::string> paths;
    for (const FragmentFile& file : list_files())
      paths.push_back(fmt::format("{}/{}", file.server, file.path));
    return paths;
  };
  write_files(1);
  cluster_.stop_server(5);
  const std::vector<std::string> paths = list_paths();
  ASSERT_GE(paths.size(), 3);
  ASSERT_TRUE(simulation_.run_task(client_->unlink({}, kRootId, "0")));
  simulation_.run_for(3min);
  EXPECT_EQ(sum_status([](const auto& status) { return status.totals().stripe_count(); }), 0);
  EXPECT_THAT(list_paths(), testing::IsSupersetOf(paths));
  cluster_.restart_server(5);
  simulation_.run_for(10s);
  EXPECT_EQ(list_files().size(), 0);
}

TEST_F(ErasureCodingTest, FragmentsRemainUntilEveryReplicaHasLoggedTheirRelease) {
  write_files(1);
  cluster_.stop_server(5);
  // Without this, the rebuild of that server's fragment would add a file.
  proto::MembershipRequest change;
  change.set_lost_server_seconds(3600);
  ASSERT_EQ(request_change(change), "");
  const std::size_t file_count = list_files().size();
  ASSERT_TRUE(simulation_.run_task(client_->unlink({}, kRootId, "0")));
  simulation_.run_for(3min);
  EXPECT_EQ(sum_status([](const auto& status) { return status.totals().stripe_count(); }), 0);
  EXPECT_EQ(list_files().size(), file_count);
  cluster_.restart_server(5);
  simulation_.run_for(10s);
  EXPECT_EQ(list_files().size(), 0);
}

TEST_F(ErasureCodingTest, RemovalOfAServerNeedsACodeThatFitsAndMovesItsFragments) {
  EXPECT_THAT(set_code("4+2"), HasSubstr("the code 4+2 needs 6 servers"));
  EXPECT_THAT(set_code("4+1"), HasSubstr("2 to 8 parity fragments"));
  ASSERT_EQ(set_code("3+2"), "");
  write_files(10);
  proto::MembershipRequest removal;
  removal.set_remove_server(5);
  EXPECT_THAT(request_change(removal), HasSubstr("the code 3+2 needs 5 servers"));

  cluster_.add_server();
  cluster_.remove_server(5);
  while (protocol::find_server(cluster_.get_map(), ServerId{5}) != nullptr) {
    ASSERT_LT(simulation_.get_time(), 10min);
    simulation_.run_for(10ms);
  }
  for (const std::uint32_t server : {3, 4, 5}) cluster_.stop_server(server);
  expect_contents();
}

TEST_F(ErasureCodingTest, DrainAdmitsOneFailureDomainAtATime) {
  cluster_.drain_server(1);
  proto::MembershipRequest drain;
  drain.set_drain_server(2);
  EXPECT_THAT(request_change(drain), HasSubstr("server 1 of another failure domain"));
}

}  // namespace
}  // namespace tetherfs::server
