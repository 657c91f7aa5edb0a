// Sealed trees on whole simulated servers.
#include <gmock/gmock.h>

#include "base/request_limits.h"
#include "client/cache/metadata_cache.h"
#include "protocol/conversions.h"
#include "runtime/task_scope.h"
#include "unit/server/client/remote_client.h"
#include "unit/server/client/tree_check.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

// The tree /top/inner/deep spans all partitions. "file" has a second link in "deep".
class SealedTreeTest : public testing::Test {
 protected:
  explicit SealedTreeTest(std::uint64_t seed = 1) : cluster_(seed) {
    EXPECT_TRUE(run(client_->create_link({}, file_, deep_, "link")));
  }

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(client_->create_directory({}, parent, name, {.partition = partition})).value().id;
  }
  ObjectId create_file(ObjectId parent, const std::string& name) {
    return run(client_->create_file({}, parent, name, {.content = name})).value().attributes.id;
  }
  Attributes get_attributes(ObjectId id) {
    return run(client_->get_attributes(context_, id, Via::kHandle)).value();
  }
  // Seals one object without the checks of the client, as a run that is then interrupted.
  void send_seal(ObjectId id) {
    const Timestamp change_time = get_attributes(id).change_time;
    proto::Request request;
    proto::Mutation& mutation = *request.mutable_mutation();
    mutation.mutable_id()->set_client(to_underlying(id));
    mutation.mutable_id()->set_sequence(1);
    mutation.mutable_id()->set_first_send_time(protocol::encode_time(change_time));
    mutation.mutable_seal()->set_object(to_underlying(id));
    mutation.mutable_seal()->set_expected_change_time(protocol::encode_time(change_time));
    ASSERT_TRUE(cluster_.call_leader(get_partition(id), request));
  }
  // The fence would be released if the event loop continued between the two calls.
  Task<std::unique_ptr<client::ExtendedFile>> open_descriptor(const RemoteClient& mount,
                                                              Attributes file) {
    const auto prepared = co_await mount->prepare_writable_open(context_, file, {});
    co_return mount->open_descriptor(prepared.value(), {.is_writable = true});
  }
  Task<void> run_seal(std::optional<Result<void>>& status) {
    status = co_await client_->seal_tree(context_, top_, &report_);
  }
  Result<void> seal_top() { return run(client_->seal_tree(context_, top_, &report_)); }

  SimulatedCluster cluster_;
  std::unique_ptr<Client> client_ = cluster_.create_client();
  const Context context_{.timeout = std::nullopt};
  ObjectId top_ = create_directory(kRootId, "top", 0);
  ObjectId inner_ = create_directory(top_, "inner", 1);
  ObjectId deep_ = create_directory(inner_, "deep", 2);
  ObjectId file_ = create_file(inner_, "file");
  SealReport report_;
};

TEST_F(SealedTreeTest, EveryChangeIsRefusedAfterARestartOfAllServers) {
  const ObjectId outside = create_file(kRootId, "outside");
  ASSERT_TRUE(seal_top());
  EXPECT_EQ(report_.sealed_object_count, 4);
  for (const std::uint32_t server : {1, 2, 3}) cluster_.stop_server(server);
  for (const std::uint32_t server : {1, 2, 3}) cluster_.restart_server(server);
  const auto is_refused = [this](auto change) {
    return run(std::move(change)).has_error(Error::kSealed);
  };
  EXPECT_TRUE(is_refused(client_->create_file({}, inner_, "new", {})));
  EXPECT_TRUE(is_refused(client_->create_directory({}, top_, "new", {.partition = 2})));
  EXPECT_TRUE(is_refused(client_->create_symlink({}, deep_, "new", "target")));
  EXPECT_TRUE(is_refused(client_->create_link({}, outside, deep_, "new")));
  EXPECT_TRUE(is_refused(client_->unlink({}, deep_, "link")));
  EXPECT_TRUE(is_refused(client_->remove_sealed_tree({}, inner_, "deep")));
  for (const RenameMode mode : {RenameMode::kReplace, RenameMode::kExchange}) {
    EXPECT_TRUE(is_refused(client_->rename({}, inner_, "file", kRootId, "outside", mode)));
    EXPECT_TRUE(is_refused(client_->rename({}, kRootId, "outside", inner_, "file", mode)));
  }
  EXPECT_TRUE(is_refused(client_->write({}, file_, 0, "x", Via::kDescriptor)));
  EXPECT_TRUE(is_refused(client_->set_attributes({}, file_, {.size = 0}, Via::kDescriptor)));
  for (const ObjectId object : {top_, file_}) {
    EXPECT_TRUE(is_refused(client_->set_attributes({}, object, {.mode = 0}, Via::kHandle)));
    EXPECT_TRUE(is_refused(
        client_->set_xattr({}, object, "user.key", "", XattrCondition::kNone, Via::kHandle)));
  }
  EXPECT_TRUE(
      run(client_->create_link({}, file_, kRootId, "new")).has_error(Error::kSealedLinkSource));
  EXPECT_EQ(run(client_->read_file({}, deep_, "link")).value().data, "file");
}

TEST_F(SealedTreeTest, LinkFromOutsideSealsNothing) {
  ASSERT_TRUE(run(client_->create_link({}, file_, kRootId, "outside")));
  const ObjectId leaf = create_file(deep_, "leaf");
  EXPECT_TRUE(seal_top().has_error(Error::kTooManyLinks));
  EXPECT_EQ(report_.failed_path, "/inner/file");
  EXPECT_FALSE(get_attributes(leaf).is_sealed);
}

TEST_F(SealedTreeTest, RepeatedSealRefusesASealedFileWithALinkFromOutside) {
  send_seal(file_);
  ASSERT_TRUE(run(client_->rename({}, inner_, "deep", kRootId, "deep", RenameMode::kReplace)));
  EXPECT_TRUE(seal_top().has_error(Error::kTooManyLinks));
  EXPECT_EQ(report_.failed_path, "/inner/file");
  ASSERT_TRUE(run(client_->rename({}, kRootId, "deep", inner_, "deep", RenameMode::kReplace)));
  ASSERT_TRUE(seal_top());
  EXPECT_EQ(report_.sealed_object_count, 3);
  EXPECT_TRUE(run(client_->seal_tree(context_, deep_, nullptr)));
}

TEST_F(SealedTreeTest, FileThatIsOpenForWritingIsSealedOnlyAfterItsClose) {
  const RemoteClient mount(cluster_);
  auto descriptor = run(open_descriptor(mount, get_attributes(file_)));
  EXPECT_TRUE(seal_top().has_error(Error::kWritesPending));
  EXPECT_EQ(report_.sealed_object_count, 0);
  descriptor.reset();
  EXPECT_TRUE(seal_top());
}

TEST_F(SealedTreeTest, ChangeAndCloseDuringTheWaitPrecedeTheSeal) {
  create_file(inner_, "sibling");
  const RemoteClient mount(cluster_);
  auto descriptor = run(open_descriptor(mount, get_attributes(file_)));
  std::optional<Result<void>> status;
  runtime::TaskScope scope;
  scope.spawn(run_seal(status));
  run_for(1s);
  ASSERT_TRUE(run(mount->set_attributes(context_, file_, {.mode = 0400}, Via::kHandle)));
  descriptor.reset();
  ASSERT_TRUE(cluster_.get_simulation().run_until([&] { return status.has_value(); }, 30s));
  EXPECT_TRUE(*status) << get_message(status->error());
  EXPECT_EQ(report_.sealed_object_count, 5);
  EXPECT_EQ(get_attributes(file_).mode, 0400);
}

// The job may start its next output after the close.
TEST_F(SealedTreeTest, WriteDuringTheWaitSealsNothing) {
  const RemoteClient mount(cluster_);
  auto descriptor = run(open_descriptor(mount, get_attributes(file_)));
  std::optional<Result<void>> status;
  runtime::TaskScope scope;
  scope.spawn(run_seal(status));
  run_for(1s);
  ASSERT_TRUE(run(descriptor->write({}, 0, "part")));
  run_for(500ms);
  ASSERT_TRUE(run(descriptor->flush({})));
  descriptor.reset();
  ASSERT_TRUE(cluster_.get_simulation().run_until([&] { return status.has_value(); }, 30s));
  EXPECT_TRUE(status->has_error(Error::kWritesPending));
  EXPECT_EQ(report_.sealed_object_count, 0);
}

TEST_F(SealedTreeTest, UnstoredWriteSealsNothing) {
  const auto writer = cluster_.create_client();
  const auto output = writer->open_file(get_attributes(create_file(top_, "output")), std::nullopt);
  ASSERT_TRUE(run(output->write({}, 0, "buffered")));
  EXPECT_TRUE(seal_top().has_error(Error::kWritesPending));
  EXPECT_EQ(report_.failed_path, "/output");
  EXPECT_FALSE(get_attributes(file_).is_sealed);
}

TEST_F(SealedTreeTest, TopMovesAsAUnitAndOnlyItsOwnerRemovesItExplicitly) {
  EXPECT_TRUE(
      run(client_->remove_sealed_tree({}, kRootId, "top")).has_error(Error::kInvalidArgument));
  ASSERT_TRUE(seal_top());
  const ObjectId shared = create_directory(kRootId, "shared", 2);
  ASSERT_TRUE(run(client_->set_attributes({}, shared, {.mode = 0777}, Via::kHandle)));
  const Attributes attributes = get_attributes(top_);
  ASSERT_TRUE(run(client_->rename({}, kRootId, "top", shared, "top", RenameMode::kReplace)));
  EXPECT_EQ(get_attributes(top_), attributes);
  create_directory(shared, "empty", 2);
  EXPECT_TRUE(run(client_->rename({}, shared, "empty", shared, "top", RenameMode::kReplace))
                  .has_error(Error::kNotEmpty));
  EXPECT_TRUE(run(client_->remove_directory({}, shared, "top")).has_error(Error::kNotEmpty));
  EXPECT_TRUE(run(client_->remove_sealed_tree({.credentials = {.uid = 1001}}, shared, "top"))
                  .has_error(Error::kNotPermitted));
  ASSERT_TRUE(run(client_->remove_sealed_tree({}, shared, "top")));
  EXPECT_TRUE(run(client_->lookup_path({}, "/shared/top/inner")).has_error(Error::kNotFound));
}

TEST_F(SealedTreeTest, EveryReplicaServesTheInteriorAndClientsKeepItWhileOneAnswers) {
  constexpr int kClientCount = 30;
  constexpr int kDepth = 20;
  std::vector<ObjectId> directories{top_};
  while (directories.size() <= kDepth)
    directories.push_back(create_directory(directories.back(), "next", 0));
  ASSERT_TRUE(seal_top());
  run_for(3s);
  const auto walk_tree = [&](Client& client) {
    for (int depth = 1; depth < kDepth; ++depth)
      EXPECT_EQ(run(client.lookup({}, directories[depth], "next")).value().id,
                directories[depth + 1]);
  };
  std::map<std::uint32_t, std::uint64_t> initial_counts;
  for (const std::uint32_t server : {1, 2, 3})
    initial_counts[server] = cluster_.get_counter(server, "queries");
  std::vector<std::unique_ptr<Client>> clients;
  while (clients.size() < kClientCount) {
    Client& client = *clients.emplace_back(cluster_.create_client());
    dynamic_cast<client::ExtendedClient&>(client).get_cache().accept_sealed_grants();
    walk_tree(client);
  }
  for (const auto& [server, initial_count] : initial_counts) {
    EXPECT_LT(cluster_.get_counter(server, "queries") - initial_count,
              kClientCount * kDepth * 3 / 4);
  }
  run_for(1min);
  Client& client = *clients.front();
  const std::uint64_t initial_hit_count = client.get_counters().hit_count;
  walk_tree(client);
  EXPECT_EQ(client.get_counters().hit_count - initial_hit_count, kDepth - 2);
  for (const std::uint32_t server : {1, 2}) cluster_.stop_server(server);
  run_for(10s);
  for (int depth = 1; depth < kDepth; ++depth) {
    EXPECT_TRUE(run(client.lookup({.timeout = 1s}, directories[depth], "next"))) << depth;
    run_for(400ms);
  }
  cluster_.stop_server(3);
  run_for(400ms);
  EXPECT_TRUE(
      run(client.lookup({.timeout = 1s}, directories[1], "next")).has_error(Error::kUnavailable));
}

class SealedTreeFaultTest : public SealedTreeTest, public testing::WithParamInterface<int> {
 protected:
  SealedTreeFaultTest() : SealedTreeTest(GetParam()) {}

  // Runs a random change, which must fail if its object was sealed before its start.
  Task<void> change_tree(Client& client, int index) {
    const ObjectId directory = random_.choose_value({top_, inner_, deep_});
    const bool is_write = random_.generate_bool(0.2);
    const auto before =
        co_await client.get_attributes(context_, is_write ? file_ : directory, Via::kHandle);
    const std::string name = "new" + std::to_string(index);
    bool has_changed = false;
    if (is_write) {
      has_changed = (co_await client.write(context_, file_, 0, name, Via::kHandle)).has_value();
    } else if (random_.generate_bool(0.5)) {
      const DirectoryOptions options{.partition = index};
      has_changed =
          (co_await client.create_directory(context_, directory, name, options)).has_value();
    } else if (co_await client.create_file(context_, kRootId, name, {})) {
      has_changed =
          (co_await client.rename(context_, kRootId, name, directory, name, RenameMode::kReplace))
              .has_value();
      if (!has_changed) EXPECT_TRUE(co_await client.unlink(context_, kRootId, name));
    }
    EXPECT_FALSE(before.value().is_sealed && has_changed);
  }

  Task<void> change_repeatedly(Client& client) {
    for (int index = 0; index < 40; ++index) {
      co_await change_tree(client, index);
      co_await runtime::sleep_for(cluster_.get_client_loop(),
                                  random_.generate_duration({0ms, 60ms}));
    }
  }

  Task<void> seal_until_success() {
    Result<void> status = Error::kWouldBlock;
    while (status.has_error(Error::kWouldBlock))
      status = co_await client_->seal_tree(context_, top_, nullptr);
    EXPECT_TRUE(status) << get_message(status.error());
  }

  void crash_random_server(runtime::Duration max_delay) {
    run_for(random_.generate_duration({0ms, max_delay}));
    const std::uint32_t server = random_.generate_between(1U, 3U);
    cluster_.stop_server(server);
    run_for(random_.generate_duration({0ms, 1s}));
    cluster_.restart_server(server);
  }

  void expect_sealed(ObjectId id) {
    const Attributes object = get_attributes(id);
    EXPECT_TRUE(object.is_sealed);
    if (object.type != ObjectType::kDirectory) return;
    const DirectoryPage page =
        run(client_->read_directory(context_, id, 0, kMaxPageEntries)).value();
    for (const DirectoryEntry& entry : page.entries) expect_sealed(entry.id);
  }

  simulation::Random& random_ = cluster_.get_simulation().get_random();
};

INSTANTIATE_TEST_SUITE_P(, SealedTreeFaultTest, testing::Range(1, 9));

TEST_P(SealedTreeFaultTest, TreeIsSealedAndThenFreedThroughRacesAndCrashes) {
  for (int index = 0; index < 150; ++index) create_file(inner_, std::to_string(index));
  const auto other_client = cluster_.create_client();
  runtime::TaskScope tasks;
  tasks.spawn(change_repeatedly(*other_client));
  tasks.spawn(seal_until_success());
  while (tasks.get_task_count() > 0) crash_random_server(300ms);
  expect_sealed(top_);

  ASSERT_TRUE(run(client_->remove_sealed_tree(context_, kRootId, "top")));
  EXPECT_GT(check_tree(cluster_).object_count, 150);
  const auto get_entry_count = [&] {
    return run(client_->get_attributes(context_, inner_, Via::kDescriptor)).value().size;
  };
  for (const std::uint64_t entry_count = get_entry_count(); get_entry_count() == entry_count;)
    run_for(10ms);
  crash_random_server(1ms);
  check_tree(cluster_);
  for (int minute = 0; minute < 20 && check_tree(cluster_).object_count > 1; ++minute)
    run_for(1min);
  EXPECT_EQ(check_tree(cluster_).object_count, 1);
}

}  // namespace
}  // namespace tetherfs::server
