#include <chrono>
#include <stdexcept>
#include <string>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "base/content_limits.h"
#include "base/units.h"
#include "cli/options.h"
#include "cluster/server/linearizability_load.h"
#include "cluster/support/cluster_access.h"
#include "cluster/support/concurrent_load.h"
#include "cluster/support/test_cluster.h"

namespace tetherfs::cluster_test {
namespace {

using testing::HasSubstr;

CommandResult run_fsck(const TestCluster& cluster, Arguments options = {}) {
  options.insert(options.begin(), {"fsck", "--config", cluster.get_admin_config()});
  return run_tetherfs(options);
}

// More entries than one page of a scan holds.
constexpr int kLinkCount = 2500;

Task<void> create_link(Client& client, ObjectId file, ObjectId directory, int index) {
  get_value(co_await client.create_link({}, file, directory, std::to_string(index)));
}

void create_links(const TestCluster& cluster, ObjectId file, ObjectId directory) {
  constexpr int kBatchSize = 50;
  ClientThread thread(cluster.get_client_config());
  for (int index = 0; index < kLinkCount;) {
    std::vector<std::future<void>> batch;
    for (; batch.size() < kBatchSize; ++index) {
      batch.push_back(thread.submit(
          [=](Client& client) { return create_link(client, file, directory, index); }));
    }
    for (std::future<void>& link : batch) link.get();
  }
}

TEST(FsckCommandTest, RemovedProjectInARemovedSealedTreeIsNoDefect) {
  const TestCluster cluster;
  const auto client = create_client(cluster);
  get_value(client->create_directory(create_top_directory(*client, "reference", 1), "human"));
  for (Arguments command : {Arguments{"project", "create", "/reference/human", "human", "--wait"},
                            {"fs", "seal", "/reference"},
                            {"fs", "rm", "--sealed-tree", "/reference"},
                            {"project", "remove", "human"}}) {
    command.insert(command.end(), {"--config", cluster.get_admin_config()});
    const CommandResult result = run_tetherfs(command);
    ASSERT_EQ(result.exit_status, 0) << result.output;
  }
  // The partitions have applied the removal once they have applied a later change.
  create_top_directory(*client, "later", 1);
  ASSERT_EQ(run_tetherfs({"project", "create", "/later", "later", "--wait", "--config",
                          cluster.get_admin_config()})
                .exit_status,
            0);
  const CommandResult result = run_fsck(cluster);
  EXPECT_EQ(result.exit_status, 0) << result.output;
}

TEST(FsckCommandTest, CountsTheRecordsOfAnIdleTree) {
  const TestCluster cluster;
  const auto client = create_client(cluster);
  const ObjectId first = create_top_directory(*client, "first", 1);
  const ObjectId second = create_top_directory(*client, "second", 2);
  const ObjectId file =
      get_value(client->create_file(first, "file", {.content = "abc"})).attributes.id;
  get_value(client->write(file, kMebibyte, std::string(kMaxChunkBytes + 100000, 'x')));
  get_value(client->create_symlink(first, "symlink", "file"));
  get_value(client->create_file(first, "orphan"));
  get_value(client->unlink(first, "orphan"));
  get_value(client->rename(first, "file", second, "moved"));
  create_links(cluster, file, first);

  const CommandResult text = run_fsck(cluster);
  EXPECT_EQ(text.exit_status, cli::kExitSuccess) << text;
  EXPECT_THAT(text.output, HasSubstr("The tree is consistent."));

  const auto report = nlohmann::json::parse(run_fsck(cluster, {"--json"}).output);
  EXPECT_EQ(report["state"], "consistent");
  EXPECT_EQ(report["object_count"], 6);
  EXPECT_EQ(report["directory_count"], 3);
  EXPECT_EQ(report["entry_count"], 4 + kLinkCount);
  EXPECT_EQ(report["orphan_count"], 1);
  EXPECT_EQ(report["allocated_bytes"], kMaxChunkBytes + 100007);
  EXPECT_GE(report["chunk_bytes"], kMaxChunkBytes + 100000);
  EXPECT_EQ(report["chunk_count"].get<int>() - report["unreferenced_chunk_count"].get<int>(), 2);
  EXPECT_EQ(report["changed_count"], 0);
  EXPECT_EQ(report["scan_count"], 1);
}

// Throws unless the tree is consistent.
nlohmann::json get_consistent_report(const TestCluster& cluster) {
  const CommandResult result = run_fsck(cluster, {"--json"});
  if (result.exit_status != cli::kExitSuccess)
    throw std::runtime_error(testing::PrintToString(result));
  return nlohmann::json::parse(result.output);
}

// Only a run that saw records disagree could report a false defect, so several must need
// a second scan. Such a run skips objects that change, so the last is without the load.
void expect_consistent_under_load(const TestCluster& cluster, ConcurrentLoad& load) {
  int racing_run_count = 0;
  const auto run_under_load = [&] {
    load.wait_for_progress();
    for (int run = 0; run < 10; ++run) {
      if (get_consistent_report(cluster)["scan_count"] > 1) ++racing_run_count;
    }
    return racing_run_count >= 5;
  };
  for (int round = 0; round < 2; ++round) run_under_load();
  EXPECT_TRUE(wait_until(run_under_load)) << racing_run_count << " runs raced with a change";
  load.wait_for_progress();
  load.stop();
  EXPECT_TRUE(wait_until([&] { return get_consistent_report(cluster)["scan_count"] == 1; }));
}

TEST(FsckCommandTest, ReportsNoFalseDefectDuringConflictingOperations) {
  const TestCluster cluster(3, {"--partitions", "8", "--orphan-grace-seconds", "1"});
  RecordedLoad recorded_load(cluster,
                             {.name_count = 8, .max_directory_count = 30, .max_entry_count = 120});
  ConcurrentLoad load(cluster);
  recorded_load.add_workers(load);
  expect_consistent_under_load(cluster, load);
}

TEST(FsckCommandTest, ReportsNoFalseDefectWhileEntriesMoveBetweenPages) {
  const TestCluster cluster;
  const auto setup = create_client(cluster);
  const ObjectId first = create_top_directory(*setup, "first", 1);
  const ObjectId second = create_top_directory(*setup, "second", 2);
  create_links(cluster, get_value(setup->create_file(first, "file")).attributes.id, first);

  ConcurrentLoad load(cluster);
  for (int worker = 0; worker < 8; ++worker) {
    load.add_worker([=](BlockingClient& client, std::uint64_t step_index) {
      const std::string name = fmt::format("{}-{}", worker, step_index);
      get_value(client.create_file(second, name));
      get_value(client.rename(second, name, first, name));
      if (step_index % 8 != 0) get_value(client.unlink(first, name));
    });
  }
  expect_consistent_under_load(cluster, load);
}

// Each file has more extents than a page holds. Its end gains inline extents and chunks, and then
// loses more of them than one command erases.
TEST(FsckCommandTest, ReportsNoFalseDefectWhileExtentsChangeBetweenPages) {
  constexpr std::uint64_t kBaseSize = 5000;
  constexpr std::uint64_t kStepsPerTruncation = 300;
  const TestCluster cluster(3, {"--orphan-grace-seconds", "1"});
  const auto setup = create_client(cluster);
  ConcurrentLoad load(cluster);
  for (const char* name : {"first", "second", "third"}) {
    const Attributes attributes = get_value(setup->create_file(kRootId, name)).attributes;
    BlockingFile file = setup->open_file(attributes);
    for (std::uint64_t offset = 0; offset < kBaseSize; offset += 2)
      get_value(file.write(offset, "x"));
    get_value(file.flush());
    load.add_worker([=, id = attributes.id](BlockingClient& client, std::uint64_t step_index) {
      const std::uint64_t position = (step_index + 1) % kStepsPerTruncation;
      if (position == 0) get_value(client.set_attributes(id, {.size = kBaseSize}));
      const std::string data(position % 8 == 0 ? kMaxInlineBytes + 1 : 1, 'x');
      get_value(client.write(id, kBaseSize + position * kMebibyte, data));
    });
  }
  // The changes stay within one partition, so its snapshot has no suspect.
  for (int run = 0; run < 30; ++run) {
    if (run % 2 == 0) load.wait_for_progress();
    EXPECT_EQ(get_consistent_report(cluster)["scan_count"], 1);
  }
}

TEST(FsckCommandTest, DistinguishesUnavailablePartitionsFromDefects) {
  const TestCluster cluster;
  cluster.kill_server(1);
  EXPECT_EQ(run_fsck(cluster).exit_status, cli::kExitSuccess);

  cluster.kill_server(2);
  // A leader on server 3 correctly answers reads until its lease of 100 ms has ended.
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
  const CommandResult minority = run_fsck(cluster, {"--timeout-seconds", "2"});
  EXPECT_EQ(minority.exit_status, cli::kExitUnavailable) << minority;
  EXPECT_THAT(minority.output, HasSubstr("partition 0 is unavailable"));

  cluster.kill_server(3);
  const CommandResult stopped = run_fsck(cluster, {"--timeout-seconds", "0.2"});
  EXPECT_EQ(stopped.exit_status, cli::kExitUnavailable) << stopped;
  EXPECT_THAT(stopped.error_output, HasSubstr("cannot get the placement map"));
}

}  // namespace
}  // namespace tetherfs::cluster_test
