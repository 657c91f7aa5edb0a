// What a relay's cache must keep apart: users, keys, and the states before and after a change.
#include "client/operations/lookups.h"
#include "rpc/authorization.h"
#include "simulation/discard_result.h"
#include "unit/server/relay/relay_fixture.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kRelayServer = 5;
constexpr std::uint32_t kOwner = 1000;

ServerOptions make_options() {
  ServerOptions options;
  options.metadata.hot_session_count = 1;
  return options;
}

Context make_context(std::uint32_t uid) { return {.credentials = {.uid = uid, .gid = uid}}; }

// Every partition that a client uses is hot. /lab/private/file is in the root's partition.
class RelayAccessTest : public RelayFixture {
 protected:
  RelayAccessTest() : RelayFixture(make_options(), {.replica_count = 3}) {
    lab_ = create_directory(kRootId, "lab", 0);
    private_ = run(writer_->create_directory(make_context(kOwner), lab_, "private",
                                             {.mode = 0700, .partition = 0}))
                   .value()
                   .id;
    file_ =
        run(writer_->create_file(make_context(kOwner), private_, "file", {})).value().attributes.id;
  }

  ObjectId create_directory(ObjectId parent, const std::string& name, std::uint32_t partition) {
    return run(writer_->create_directory({}, parent, name, {.mode = 0777, .partition = partition}))
        .value()
        .id;
  }

  // Returns a client without cached items, whose next request goes to the relay of `directory`.
  Client& add_relayed_client(const runtime::Principal& principal = {}, ObjectId directory = {}) {
    Client& client = *add_client(kRelayServer, principal).client;
    for (const char* name : {"first", "second", "third"}) {
      EXPECT_TRUE(run(client.lookup({}, directory == ObjectId{} ? lab_ : directory, name))
                      .has_error(Error::kNotFound));
    }
    return client;
  }

  std::uint64_t create_project(ObjectId root, const std::string& name) {
    proto::Request request;
    request.mutable_change_projects()->mutable_create_project()->set_root(to_underlying(root));
    request.mutable_change_projects()->mutable_create_project()->set_name(name);
    const auto response = cluster_.call_leader(kControlGroup, request);
    run_for(3s);
    return response.value().change_projects().project();
  }

  // Returns whether the relay has answered the successful lookup of the file from its cache.
  bool is_lookup_a_hit(Client& client, const Context& context) {
    const std::uint64_t hit_count = cluster_.get_counter(kRelayServer, "relay_hits");
    EXPECT_TRUE(run(client.lookup(context, private_, "file")));
    return cluster_.get_counter(kRelayServer, "relay_hits") > hit_count;
  }

  // Its clients can still reach it.
  void isolate_relay() {
    std::vector<std::string> others;
    for (const std::uint32_t server : cluster_.list_running_servers()) {
      if (server != kRelayServer) others.push_back(SimulatedCluster::get_address(server));
    }
    get_network().partition_hosts({SimulatedCluster::get_address(kRelayServer)}, others);
  }

  Task<void> expect_successful_lookup(Client& client, Context context) {
    EXPECT_TRUE(co_await client.lookup(context, private_, "file"));
  }

  void change_file_mode() {
    EXPECT_TRUE(run(writer_->set_attributes({}, file_, {.mode = 0400}, Via::kHandle)));
  }

  void expect_new_mode_or_error(Client& client) {
    const auto file = run(client.lookup({.timeout = 100ms}, private_, "file"));
    EXPECT_TRUE(file.has_error(Error::kUnavailable) || file.value().mode == 0400);
  }

  ObjectId lab_{};
  ObjectId private_{};
  ObjectId file_{};
};

TEST_F(RelayAccessTest, ReplyServesOnlyTheSameCredentials) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  Client& other = add_relayed_client();
  EXPECT_FALSE(is_lookup_a_hit(first, make_context(kOwner)));
  EXPECT_TRUE(is_lookup_a_hit(second, make_context(kOwner)));
  EXPECT_TRUE(run(other.lookup(make_context(kOwner + 1), private_, "file"))
                  .has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, ReplyToRootServesNoKeyThatSquashesRoot) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  Client& squashed = add_relayed_client({.squashes_root = true});
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  EXPECT_TRUE(is_lookup_a_hit(second, {}));
  EXPECT_TRUE(run(squashed.lookup({}, private_, "file")).has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, CachedGrantsTellAClientThatItsKeySquashesRoot) {
  Client& first = add_relayed_client({.squashes_root = true});
  Client& second = add_relayed_client({.squashes_root = true});
  EXPECT_FALSE(is_lookup_a_hit(first, make_context(kOwner)));
  EXPECT_TRUE(is_lookup_a_hit(second, make_context(kOwner)));
  EXPECT_TRUE(run(second.lookup({}, private_, "file")).has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, ChangeOfPermissionsEndsACachedReply) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  EXPECT_FALSE(is_lookup_a_hit(first, make_context(kOwner)));
  ASSERT_TRUE(run(writer_->set_attributes({}, private_, {.uid = kOwner + 1}, Via::kHandle)));
  for (Client* client : {&second, &first}) {
    EXPECT_TRUE(run(client->lookup(make_context(kOwner), private_, "file"))
                    .has_error(Error::kAccessDenied));
  }
}

TEST_F(RelayAccessTest, ReplyServesNoKeyOfAnotherProject) {
  const ObjectId other_root = create_directory(kRootId, "other", 0);
  const runtime::Principal lab_key{.projects = {create_project(lab_, "lab")}, .root = lab_};
  const runtime::Principal other_key{.projects = {create_project(other_root, "other")},
                                     .root = other_root};
  Client& unscoped = add_relayed_client();
  Client& first = add_relayed_client(lab_key);
  Client& second = add_relayed_client(lab_key);
  Client& outsider = add_relayed_client(other_key, other_root);
  EXPECT_FALSE(is_lookup_a_hit(unscoped, {}));
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  EXPECT_TRUE(is_lookup_a_hit(second, {}));
  EXPECT_TRUE(run(outsider.lookup({}, private_, "file")).has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, RootOfAKeyStaysItsOwnParentBesideOtherKeysAndAfterAFailover) {
  const runtime::Principal lab_key{.projects = {create_project(lab_, "lab")}, .root = lab_};
  Client& unscoped = add_relayed_client();
  Client& scoped = add_relayed_client(lab_key);
  for (const bool stops_leader : {true, false}) {
    EXPECT_EQ(run(unscoped.get_parent({}, lab_)).value(), kRootId);
    EXPECT_EQ(run(scoped.get_parent({}, lab_)).value(), lab_);
    if (stops_leader) cluster_.stop_server(kRootServer);
    run_for(1s);
  }
}

TEST_F(RelayAccessTest, ObjectThatHasLeftAProjectIsNotServedToItsKey) {
  const runtime::Principal lab_key{.projects = {create_project(lab_, "lab")}, .root = lab_};
  Client& first = add_relayed_client(lab_key);
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  create_project(private_, "private");
  Client& second = add_relayed_client(lab_key);
  EXPECT_TRUE(run(second.lookup({}, private_, "file")).has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, KeyOfARemovedProjectLosesItsCachedObjects) {
  const ObjectId remote = create_directory(lab_, "remote", 1);
  const std::uint64_t project = create_project(lab_, "lab");
  const runtime::Principal lab_key{.projects = {project}, .root = lab_};
  Client& relayed = add_relayed_client(lab_key);
  Client& direct = *add_client({}, lab_key).client;
  for (Client* client : {&relayed, &direct}) {
    for (const ObjectId object : {remote, file_})
      ASSERT_TRUE(run(client->get_attributes({}, object, Via::kHandle)));
  }
  proto::Request request;
  request.mutable_change_projects()->set_remove_project(project);
  ASSERT_TRUE(cluster_.call_leader(kControlGroup, request));
  run_for(3s);
  for (Client* client : {&relayed, &direct}) {
    for (const ObjectId object : {remote, file_}) {
      EXPECT_TRUE(
          run(client->get_attributes({}, object, Via::kHandle)).has_error(Error::kAccessDenied));
    }
  }
}

TEST_F(RelayAccessTest, RevalidationRecallsAnObjectThatHasLeftAProjectInTheNewTerm) {
  const runtime::Principal lab_key{.projects = {create_project(lab_, "lab")}, .root = lab_};
  Client& client = add_relayed_client(lab_key);
  ASSERT_TRUE(run(client.get_attributes({}, file_, Via::kHandle)));
  isolate_relay();
  cluster_.stop_server(kRootServer);
  create_project(private_, "private");
  get_network().heal_partitions();
  add_relayed_client();
  run_for(1s);
  ASSERT_GT(cluster_.get_counter(kRelayServer, "relay_revalidated_items"), 0);
  EXPECT_TRUE(run(client.get_attributes({}, file_, Via::kHandle)).has_error(Error::kAccessDenied));
}

TEST_F(RelayAccessTest, OwnMutationsWaitForNoRecall) {
  Client& client = add_relayed_client();
  run_for(1s);
  const std::uint64_t wait_count = sum_server_counter("recall_waits");
  for (int index = 0; index < 10; ++index) {
    const std::string name = std::to_string(index);
    const ObjectId file =
        run(client.create_file({}, private_, "temporary", {})).value().attributes.id;
    ASSERT_TRUE(run(client.set_attributes({}, file, {.mode = 0400}, Via::kHandle)));
    ASSERT_TRUE(run(client.rename({}, private_, "temporary", private_, name, {})));
    const std::uint64_t request_count = client.get_counters().request_count;
    EXPECT_EQ(run(client.get_attributes({}, file, Via::kHandle)).value().mode, 0400);
    EXPECT_EQ(client.get_counters().request_count, request_count);
  }
  EXPECT_EQ(sum_server_counter("recall_waits"), wait_count);
}

// The intent in the target's partition lasts until the home partition has a new leader.
TEST_F(RelayAccessTest, RenameAcrossPartitionsIsAtomicWhileItsCoordinatorFails) {
  const ObjectId source = create_directory(kRootId, "source", 1);
  ASSERT_TRUE(run(writer_->create_file({}, source, "moved", {})));
  Client& source_reader = add_relayed_client({}, source);
  EXPECT_TRUE(run(source_reader.lookup_entry({}, source, "moved")));
  std::vector<Client*> target_readers(20);
  for (Client*& reader : target_readers) reader = &add_relayed_client();
  EXPECT_FALSE(run(target_readers.back()->lookup_entry({}, lab_, "moved")));

  const std::uint64_t wait_count = cluster_.get_counter(kRootServer, "recall_waits");
  runtime::TaskScope scope;
  scope.spawn(simulation::discard_result(writer_->rename({}, source, "moved", lab_, "moved", {})));
  while (cluster_.get_counter(kRootServer, "recall_waits") == wait_count) run_for(10us);
  cluster_.get_process(2).pause();
  for (Client* reader : target_readers) {
    const bool has_left_source = !run(source_reader.lookup_entry({}, source, "moved"));
    const bool is_at_target = run(reader->lookup_entry({}, lab_, "moved")).has_value();
    EXPECT_TRUE(is_at_target || !has_left_source);
    EXPECT_TRUE(!is_at_target || !run(source_reader.lookup_entry({}, source, "moved")));
    run_for(50ms);
  }
  EXPECT_EQ(scope.get_task_count(), 0);
  for (Client* reader : target_readers) EXPECT_TRUE(run(reader->lookup_entry({}, lab_, "moved")));
}

TEST_F(RelayAccessTest, RelayWithoutALeaseHasNoHit) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  isolate_relay();
  change_file_mode();
  expect_new_mode_or_error(second);
}

TEST_F(RelayAccessTest, SubleaseEndsWithTheLeaseOfItsRelay) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  isolate_relay();
  run_for(150ms);
  EXPECT_TRUE(is_lookup_a_hit(second, {}));
  change_file_mode();
  expect_new_mode_or_error(second);
}

TEST_F(RelayAccessTest, RevalidationRecallsAnItemThatHasChangedInTheNewTerm) {
  Client& client = add_relayed_client();
  EXPECT_FALSE(is_lookup_a_hit(client, {}));
  isolate_relay();
  cluster_.stop_server(kRootServer);
  change_file_mode();
  get_network().heal_partitions();
  run_for(2s);
  ASSERT_GT(cluster_.get_counter(kRelayServer, "relay_revalidated_items"), 0);
  EXPECT_EQ(run(client.lookup({}, private_, "file")).value().mode, 0400);
}

TEST_F(RelayAccessTest, CallerGetsNoReplyToAQueryThatWasSentBeforeItArrived) {
  Client& first = add_relayed_client();
  Client& second = add_relayed_client();
  const Context stranger = make_context(kOwner + 1);
  get_network().block_direction(SimulatedCluster::get_address(kRootServer),
                                SimulatedCluster::get_address(kRelayServer));
  runtime::TaskScope scope;
  scope.spawn(simulation::discard_result(first.lookup(stranger, private_, "file")));
  run_for(10ms);
  ASSERT_TRUE(run(writer_->set_attributes({}, private_, {.mode = 0777}, Via::kHandle)));
  scope.spawn(expect_successful_lookup(second, stranger));
  run_for(10ms);
  ASSERT_EQ(scope.get_task_count(), 2);
  get_network().heal_partitions();
  run_for(100ms);
  EXPECT_EQ(scope.get_task_count(), 0);
}

TEST_F(RelayAccessTest, RestartedRelayResumesNoEarlierGrant) {
  Client& client = add_relayed_client();
  ASSERT_TRUE(run(client.get_attributes({}, file_, Via::kHandle)));
  cluster_.stop_server(kRelayServer);
  ASSERT_TRUE(run(writer_->set_attributes({}, file_, {.mode = 0400}, Via::kHandle)));
  cluster_.restart_server(kRelayServer);
  run_for(2s);
  EXPECT_EQ(run(client.get_attributes({}, file_, Via::kHandle)).value().mode, 0400);
}

TEST_F(RelayAccessTest, CachedReplyDoesNotSetAClientsEstimateOfTheServerTimeBack) {
  Client& first = add_relayed_client();
  simulation::Process process(cluster_.get_simulation(), "session:1");
  client::Session session(
      process.get_loop(), process.get_network(),
      {.servers = {{ServerId{kRelayServer}, SimulatedCluster::get_address(kRelayServer)}}},
      {.pinned_server = kRelayServer, .cache_bytes = kMebibyte});
  const client::Call call;
  for (const char* name : {"first", "second", "third"}) {
    EXPECT_FALSE(run(client::lookup(session, call, lab_, name)));
  }
  EXPECT_FALSE(is_lookup_a_hit(first, {}));
  run_for(3s);
  const std::uint64_t hit_count = cluster_.get_counter(kRelayServer, "relay_hits");
  ASSERT_TRUE(run(client::lookup(session, call, private_, "file")));
  ASSERT_EQ(cluster_.get_counter(kRelayServer, "relay_hits"), hit_count + 1);
  EXPECT_GT(session.estimate_server_time(), process.get_loop().get_wall_time() - 100ms);
}

TEST(RelayAuthorizationTest, OnlyAServerActsAsARelay) {
  proto::Request renewal;
  renewal.mutable_update_lease();
  proto::Request revalidation = renewal;
  renewal.add_leases()->set_is_relay(true);
  revalidation.mutable_update_lease()->add_revalidated_items();
  for (const proto::Request& request : {renewal, revalidation}) {
    EXPECT_FALSE(rpc::is_authorized({.role = runtime::Role::kAdmin}, request));
    EXPECT_TRUE(rpc::is_authorized({.role = runtime::Role::kServer}, request));
  }
}

}  // namespace
}  // namespace tetherfs::server
