#include <unistd.h>

#include <chrono>
#include <iostream>
#include <thread>

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "cluster/mount/support/mount_calls.h"
#include "cluster/mount/support/mount_fixture.h"
#include "cluster/support/cluster_access.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr int kFileCount = 100;

class MountRequestCountTest : public MountTest, public testing::WithParamInterface<int> {
 protected:
  // On an overloaded machine, several servers have elections and forward requests. The first
  // discards grants, and the second gives none.
  MountRequestCountTest() { server_count = 1; }

  // Creates kFileCount files at the depth GetParam(), through a client that has no cache.
  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    writer = create_client(*cluster, /*server=*/1);
    directory = a;
    for (int depth = 1; depth < GetParam(); ++depth) {
      ancestors.push_back(get_value(writer->create_directory(ancestors.back(), "d")).id);
      directory /= "d";
    }
    for (int index = 0; index < kFileCount; ++index) {
      get_value(writer->create_file(ancestors.back(), std::to_string(index), {.content = "data"}));
    }
    // A new cluster grants nothing until its feature version is active.
    ASSERT_TRUE(wait_until([this] {
      const std::uint64_t query_count = read_counters().at("queries");
      return try_stat(directory) == 0 && try_stat(directory) == 0 &&
             read_counters().at("queries") - query_count <= ancestors.size();
    }));
  }

  [[nodiscard]] std::map<std::string, std::uint64_t> read_counters() const {
    std::map<std::string, std::uint64_t> sums;
    const nlohmann::json status = get_status(*cluster);
    for (const auto& server : status.at("servers")) {
      for (const auto& [name, value] : server.at("counters").items()) {
        sums[name] += value.get<std::uint64_t>();
      }
    }
    return sums;
  }

  // Calls `operation` with the path of each file, and expects at most `limit` requests per call.
  void expect_requests(double limit, const std::function<void(const fs::path&)>& operation) const {
    expect_total_requests(static_cast<std::size_t>(limit * kFileCount), [&] {
      for (int index = 0; index < kFileCount; ++index) operation(directory / std::to_string(index));
    });
  }

  // Leases cost requests per time, and not per call: one per ancestor to resume, and renewals.
  void expect_total_requests(std::size_t limit, const std::function<void()>& workload) const {
    const auto before = read_counters();
    const auto start = std::chrono::steady_clock::now();
    workload();
    const auto duration = std::chrono::steady_clock::now() - start;
    const auto after = read_counters();
    const auto count = [&](const char* name) { return after.at(name) - before.at(name); };
    const std::uint64_t request_count = count("queries") + count("mutations");
    std::cout << fmt::format("{} requests, {} renewals\n", request_count, count("lease_renewals"));
    EXPECT_LE(request_count, limit + ancestors.size() * (1 + duration / 300ms));
    EXPECT_LE(count("lease_renewals"), ancestors.size() * (1 + duration / 100ms));
  }

  std::unique_ptr<BlockingClient> writer;
  std::vector<ObjectId> ancestors{kRootId};
  fs::path directory;
};

INSTANTIATE_TEST_SUITE_P(Depths, MountRequestCountTest, testing::Values(9, 30));

TEST_P(MountRequestCountTest, FirstStat) {
  expect_requests(1.3, [](const fs::path& path) { EXPECT_EQ(get_stat(path).st_size, 4); });
}

TEST_P(MountRequestCountTest, FirstReadAndReadAfterTheLeasesHaveLapsed) {
  const auto read_file = [](const fs::path& path) { EXPECT_EQ(read_content(path), "data"); };
  expect_requests(1.3, read_file);
  std::this_thread::sleep_for(1s);
  expect_requests(0.1, read_file);
}

// A lease may lapse within any one call, so it suffices that one of them needs few queries.
TEST_P(MountRequestCountTest, FirstOpenBelowUncachedDirectories) {
  if (geteuid() != 0) GTEST_SKIP() << "the daemon may need root to inspect system calls";
  constexpr int kUncachedDepth = 8;
  EXPECT_TRUE(wait_until([this, attempt = 0]() mutable {
    const std::string name = fmt::format("tree-{}", ++attempt);
    fs::path path = directory;
    ObjectId parent = ancestors.back();
    const std::uint32_t partition = to_underlying(get_partition(parent));
    for (int depth = 0; depth < kUncachedDepth; ++depth) {
      parent = get_value(writer->create_directory(parent, name, {.partition = partition})).id;
      path /= name;
    }
    get_value(writer->create_file(parent, "file", {.content = "data"}));
    const std::uint64_t query_count = read_counters().at("queries");
    EXPECT_EQ(read_content(path / "file"), "data");
    return read_counters().at("queries") - query_count <= kUncachedDepth / 2;
  }));
}

// Makes the calls of a Python import of 20 packages with 200 modules.
TEST_P(MountRequestCountTest, WarmImportBeforeAndAfterTheLeasesHaveLapsed) {
  constexpr int kPackageCount = 20;
  constexpr int kModuleCount = 10;
  for (int package = 0; package < kPackageCount; ++package) {
    const ObjectId id =
        get_value(writer->create_directory(ancestors.back(), fmt::format("package-{}", package)))
            .id;
    for (int module = 0; module < kModuleCount; ++module) {
      get_value(writer->create_file(id, fmt::format("{}.py", module), {.content = "pass"}));
    }
  }
  const auto import_packages = [this] {
    for (int index = 0; index < kPackageCount; ++index) {
      const fs::path package = directory / fmt::format("package-{}", index);
      for (const std::string& name : list_names(package)) {
        EXPECT_EQ(try_stat(package), 0);
        EXPECT_EQ(try_stat(package / (name + ".so")), ENOENT);
        EXPECT_EQ(read_content(package / name), "pass");
      }
    }
  };
  import_packages();
  expect_total_requests(100, import_packages);
  std::this_thread::sleep_for(1s);
  expect_total_requests(100, import_packages);
}

TEST_P(MountRequestCountTest, CreateWriteCloseAndRename) {
  expect_requests(6.5, [](const fs::path& path) {
    const std::string temporary = path.string() + ".tmp";
    EXPECT_EQ(try_write(open_file(temporary, O_WRONLY | O_CREAT | O_TRUNC), "data"), 0);
    EXPECT_EQ(try_rename(temporary, path.string() + ".out"), 0);
  });
}

TEST_P(MountRequestCountTest, PathsThroughAChangingAncestor) {
  if (geteuid() != 0) GTEST_SKIP() << "the daemon may need root to inspect system calls";
  const auto change_and_read = [this, count = 0](const fs::path& path) mutable {
    get_value(writer->create_file(ancestors[1], std::to_string(++count)));
    for (int repetition = 0; repetition < 5; ++repetition) {
      EXPECT_EQ(get_stat(path).st_size, 4);
      EXPECT_EQ(read_content(path), "data");
    }
  };
  // Without the grant on its permissions, each of the 10 calls would ask for the ancestor.
  expect_requests(5, change_and_read);
}

}  // namespace
}  // namespace tetherfs::cluster_test
