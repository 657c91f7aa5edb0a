// A handle resolves to the object that it was issued for, or is stale, on every server.
#include <array>
#include <atomic>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/support/fault_fixture.h"

namespace tetherfs::cluster_test {
namespace {

constexpr unsigned kObjectNumberBits = 6;

// Keeps replacing a file in a partition with few object numbers, and saves every handle.
class RecycledFiles {
 public:
  explicit RecycledFiles(ObjectId directory) : directory_(directory) {}

  void replace_file(BlockingClient& client, std::uint64_t /*step_index*/) {
    const Result<CreateResult> created = client.create_file(directory_, "temp");
    if (created.has_error(Error::kNoSpace)) {  // Orphans hold the numbers for the grace period.
      return std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    const Handle handle = client.get_handle(get_value(created).attributes.id);
    get_value(client.rename(directory_, "temp", directory_, "current"));

    const std::scoped_lock lock(mutex_);
    ASSERT_THAT(handles_, testing::Not(testing::Contains(handle)));
    handles_.push_back(handle);
  }

  void expect_deleted_files_stale(BlockingClient& client, std::uint64_t /*step_index*/) {
    std::vector<Handle> handles = get_handles();
    if (!handles.empty()) handles.pop_back();
    for (const Result<Attributes>& result : client.open_handles(handles)) {
      ASSERT_EQ(describe_result(result), get_message(Error::kStale));
    }
    for (const Result<std::string>& result : client.resolve_paths(handles)) {
      ASSERT_EQ(describe_result(result), get_message(Error::kStale));
    }
  }

  // Returns whether there have been enough files to use each number twice.
  bool are_numbers_recycled() { return get_handles().size() > (2U << kObjectNumberBits); }

 private:
  std::vector<Handle> get_handles() {
    const std::scoped_lock lock(mutex_);
    return handles_;
  }

  ObjectId directory_;
  std::mutex mutex_;
  std::vector<Handle> handles_;  // Only the last one names an existing file.
};

TEST_P(FaultTest, HandlesOfDeletedFilesStayStaleWhileNumbersAreRecycled) {
  const TestCluster& cluster = start_cluster(
      {"--object-number-bits", std::to_string(kObjectNumberBits), "--orphan-grace-seconds", "1"});
  RecycledFiles files(create_top_directory(*create_client(cluster), "files", 2));

  ConcurrentLoad load(cluster);
  load.add_worker(std::bind_front(&RecycledFiles::replace_file, &files));
  load.add_worker_per_server(std::bind_front(&RecycledFiles::expect_deleted_files_stale, &files));
  ASSERT_TRUE(wait_until([&] { return files.are_numbers_recycled(); }));
  inject_faults(load);
}

TEST_P(FaultTest, HandleFollowsItsFileWhileAnAncestorIsRenamed) {
  const TestCluster& cluster = start_cluster();
  const auto setup = create_client(cluster);
  const std::array parents = {create_top_directory(*setup, "even", 2),
                              create_top_directory(*setup, "odd", 4)};
  const ObjectId run = get_value(setup->create_directory(parents[0], "0", {.partition = 6})).id;
  const ObjectId leaf = get_value(setup->create_directory(run, "leaf", {.partition = 1})).id;
  const Attributes file =
      get_value(setup->create_file(leaf, "file", {.content = "data"})).attributes;
  const Handle handle = get_value(decode_handle(encode_handle(setup->get_handle(file.id))));

  std::atomic<std::uint64_t> acknowledged_count = 0;
  ConcurrentLoad load(cluster);
  load.add_worker([&](BlockingClient& client, std::uint64_t count) {
    get_value(client.rename(parents[count % 2], std::to_string(count), parents[(count + 1) % 2],
                            std::to_string(count + 1)));
    ++acknowledged_count;
  });
  load.add_worker_per_server([&](BlockingClient& client, std::uint64_t) {
    ASSERT_EQ(get_value(client.open_handles({handle}).front()), file);
    const std::uint64_t minimum = acknowledged_count;
    const std::string path = get_value(client.resolve_paths({handle}).front());
    const std::uint64_t count = std::stoull(path.substr(path.find('/', 1) + 1));
    ASSERT_EQ(path, fmt::format("/{}/{}/leaf/file", count % 2 == 0 ? "even" : "odd", count));
    ASSERT_GE(count, minimum);
    ASSERT_LE(count, acknowledged_count + 1);
  });
  inject_faults(load);
}

}  // namespace
}  // namespace tetherfs::cluster_test
