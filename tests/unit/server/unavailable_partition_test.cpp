// A partition without a majority blocks only the calls that need it.
#include <gmock/gmock.h>

#include "base/request_limits.h"
#include "runtime/task_scope.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// Server 3 has the only replica of partition 2.
class UnavailablePartitionTest : public testing::Test {
 protected:
  static constexpr int kRenameCount = 30;

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(client_->create_directory({}, parent, name, {.partition = partition})).value().id;
  }
  ObjectId create_file(ObjectId parent, const std::string& name) {
    return run(client_->create_file({}, parent, name, {})).value().attributes.id;
  }
  Task<void> move_entry(ObjectId source, std::string name, ObjectId target) {
    const Context context{.timeout = std::nullopt};
    EXPECT_TRUE(
        co_await client_->rename(context, source, name, target, name, RenameMode::kReplace));
  }
  Task<void> expect_paths(std::vector<Handle> handles) {
    for (const auto& path : co_await client_->resolve_paths({}, handles)) EXPECT_TRUE(path);
  }

  // Starts overlapping renames that need partition 2, from `incoming_` to `target`.
  void expect_readable_while_renames_wait(ObjectId target) {
    run_for(3s);
    cluster_.stop_server(3);
    for (int index = 0; index < kRenameCount; ++index) {
      renames_.spawn(move_entry(incoming_, std::to_string(index), target));
      run_for(170ms);
    }
    for (int count = 0; count < 10; ++count) {
      EXPECT_TRUE(run(client_->read_directory({.timeout = 1s}, target, 0, 100)));
      run_for(700ms);
    }
    ASSERT_EQ(renames_.get_task_count(), kRenameCount);
    cluster_.restart_server(3);
    run_for(5s);
    EXPECT_EQ(renames_.get_task_count(), 0);
  }

  SimulatedCluster cluster_{1, {}, /*server_count=*/3, {.replica_count = 1}};
  std::unique_ptr<Client> client_ = cluster_.create_client();
  ObjectId incoming_ = create_directory(kRootId, "incoming", 0);
  ObjectId remote_ = create_directory(kRootId, "remote", 2);
  runtime::TaskScope renames_;
};

TEST_F(UnavailablePartitionTest, RenamesOfItsFilesDoNotBlockTheirTargetDirectory) {
  for (int index = 0; index < kRenameCount; ++index) {
    create_file(remote_, std::to_string(index));
    run(move_entry(remote_, std::to_string(index), incoming_));
  }
  expect_readable_while_renames_wait(create_directory(kRootId, "results", 1));
}

TEST_F(UnavailablePartitionTest, MovesBelowItsDirectoryDoNotBlockTheirTargetDirectory) {
  for (int index = 0; index < kRenameCount; ++index) {
    create_directory(incoming_, std::to_string(index), 0);
  }
  expect_readable_while_renames_wait(create_directory(remote_, "results", 1));
}

TEST_F(UnavailablePartitionTest, BatchResolvesThePathsThatDoNotPassIt) {
  const Handle blocked = client_->get_handle(create_directory(remote_, "child", 0));
  const Handle available = client_->get_handle(create_file(incoming_, "file"));
  std::vector<Handle> handles;
  for (int count = 0; count < 1000; ++count) handles.insert(handles.end(), {blocked, available});
  run_for(3s);
  cluster_.stop_server(3);

  const auto paths = run(client_->resolve_paths({.timeout = 5s}, handles));
  for (std::size_t index = 0; index < handles.size(); index += 2) {
    ASSERT_TRUE(paths[index].has_error(Error::kUnavailable));
    ASSERT_TRUE(paths[index + 1]);
    ASSERT_EQ(*paths[index + 1], "/incoming/file");
  }
}

TEST_F(UnavailablePartitionTest, ManyBlockedHandlesDoNotUseUpTheTimeoutOfALaterOne) {
  std::vector handles(49'000, client_->get_handle(create_directory(remote_, "child", 0)));
  handles.push_back(client_->get_handle(incoming_));
  run_for(3s);
  cluster_.stop_server(3);
  EXPECT_TRUE(run(client_->resolve_paths({.timeout = 5s}, handles)).back());
}

TEST_F(UnavailablePartitionTest, PathsAreResolvedInBatchesAfterAnOutage) {
  const std::vector handles(20'000, client_->get_handle(create_directory(remote_, "child", 0)));
  run_for(3s);
  cluster_.stop_server(3);
  const std::uint64_t initial_count = client_->get_counters().request_count;
  runtime::TaskScope resolution;
  resolution.spawn(expect_paths(handles));
  run_for(3s);
  cluster_.restart_server(3);
  run_for(10s);
  EXPECT_EQ(resolution.get_task_count(), 0);
  EXPECT_LT(client_->get_counters().request_count - initial_count, handles.size() / 4);
}

TEST_F(UnavailablePartitionTest, NewDirectoriesAvoidIt) {
  run_for(3s);
  cluster_.stop_server(3);
  for (int count = 0; count < 12; ++count) {
    // One of the first three calls detects the failure.
    const Context context{.timeout = count < 3 ? 10s : 1s};
    EXPECT_TRUE(run(client_->create_directory(context, kRootId, std::to_string(count), {})));
  }
}

TEST_F(UnavailablePartitionTest, MoveDoesNotWaitForAFormerAncestor) {
  const ObjectId former_parent = create_directory(incoming_, "former", 2);
  const ObjectId target = create_directory(former_parent, "target", 0);
  create_directory(kRootId, "first", 0);
  run(move_entry(kRootId, "first", target));  // Caches the ancestors of `target`.
  run(move_entry(former_parent, "target", kRootId));
  run(move_entry(incoming_, "former", kRootId));  // A rename reads the subtree that it moves.
  run_for(3s);
  cluster_.stop_server(3);
  EXPECT_TRUE(run(client_->rename({.timeout = 10s}, kRootId, "incoming", target, "incoming",
                                  RenameMode::kReplace)));
}

TEST_F(UnavailablePartitionTest, WaitingRenameDoesNotBlockLaterMutationsOfItsClient) {
  const ObjectId file = create_file(incoming_, "changed");
  create_file(incoming_, "moved");
  run_for(3s);
  cluster_.stop_server(3);
  renames_.spawn(move_entry(incoming_, "moved", remote_));
  for (std::uint64_t count = 0; count < kMaxMutationWindow + 10; ++count) {
    ASSERT_TRUE(run(client_->set_attributes({.timeout = 5s}, file, {.mode = 0600}, Via::kHandle)));
  }
  cluster_.restart_server(3);
  run_for(5s);
  EXPECT_EQ(renames_.get_task_count(), 0);
}

TEST_F(UnavailablePartitionTest, BatchOpensTheHandlesThatItsIntentsDoNotLock) {
  const ObjectId results = create_directory(kRootId, "results", 1);
  const std::vector handles{client_->get_handle(create_file(incoming_, "moved")),
                            client_->get_handle(create_file(incoming_, "idle"))};
  run(move_entry(incoming_, "moved", remote_));
  run_for(3s);
  // The rename places its intent on the file, and its home partition then fails.
  cluster_.stop_server(2);
  renames_.spawn(move_entry(remote_, "moved", results));
  run_for(500ms);
  cluster_.stop_server(3);

  const auto attributes = run(client_->open_handles({.timeout = 5s}, handles));
  EXPECT_TRUE(attributes[0].has_error(Error::kUnavailable));
  EXPECT_TRUE(attributes[1]);
  cluster_.restart_server(2);
  cluster_.restart_server(3);
  for (const auto& result : run(client_->open_handles({}, handles))) EXPECT_TRUE(result);
}

// The home partition of a rename into `results_` fails, and leaves an intent there.
class StalledIntentTest : public UnavailablePartitionTest {
 protected:
  void SetUp() override {
    create_file(incoming_, "moved");
    run(move_entry(incoming_, "moved", remote_));
    run_for(3s);
    cluster_.stop_server(1);
    renames_.spawn(move_entry(remote_, "moved", results_));
    run_for(500ms);
    cluster_.stop_server(3);
    cluster_.restart_server(1);
  }

  Task<void> get_directory_attributes() {
    EXPECT_TRUE(co_await waiting_client_->get_attributes({.timeout = 1h}, results_, Via::kHandle));
  }
  Task<void> set_directory_mode() {
    EXPECT_TRUE(co_await waiting_client_->set_attributes({.timeout = 1h}, results_, {.mode = 0700},
                                                         Via::kHandle));
  }

  void expect_renames_during_calls(const std::function<Task<void>()>& start_call) {
    runtime::TaskScope calls;
    for (int count = 0; count < 3; ++count) {
      calls.spawn(start_call());
      run_for(700ms);
    }
    run_for(5s);
    for (int index = 0; index < kRenameCount; ++index) {
      const std::string name = std::to_string(index);
      create_file(incoming_, name);
      ASSERT_TRUE(run(client_->rename({.timeout = 500ms}, incoming_, name, results_, name,
                                      RenameMode::kReplace)));
      run_for(170ms);
    }
    ASSERT_EQ(calls.get_task_count(), 3);
    cluster_.restart_server(3);
    run_for(10s);
    EXPECT_EQ(calls.get_task_count(), 0);
    EXPECT_EQ(renames_.get_task_count(), 0);
  }

  std::unique_ptr<Client> waiting_client_ = cluster_.create_client();
  ObjectId results_ = create_directory(kRootId, "results", 1);
};

TEST_F(StalledIntentTest, WaitingStatDoesNotBlockRenamesOfOtherNames) {
  expect_renames_during_calls([this] { return get_directory_attributes(); });
}

TEST_F(StalledIntentTest, WaitingChmodDoesNotBlockRenamesOfOtherNames) {
  expect_renames_during_calls([this] { return set_directory_mode(); });
}

TEST_F(UnavailablePartitionTest, ManyWaitingRenamesDoNotDelayAnotherCallOfTheirClient) {
  const std::size_t rename_count = rpc::RpcServerOptions().max_active_requests + 1000;
  for (std::size_t index = 0; index < rename_count; ++index) {
    create_file(incoming_, std::to_string(index));
  }
  run_for(3s);
  cluster_.stop_server(3);
  for (std::size_t index = 0; index < rename_count; ++index) {
    renames_.spawn(move_entry(incoming_, std::to_string(index), remote_));
  }
  for (int count = 0; count < 12; ++count) {
    run_for(500ms);
    const std::string name = "absent-" + std::to_string(count);
    ASSERT_TRUE(run(client_->lookup({.timeout = 100ms}, kRootId, name)).has_error(Error::kNotFound))
        << name;
  }
  EXPECT_EQ(renames_.get_task_count(), rename_count);
}

}  // namespace
}  // namespace tetherfs::server
