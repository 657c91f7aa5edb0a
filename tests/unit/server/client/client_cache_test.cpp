// The client library's cache, with whole simulated servers.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "client/cache/cache_view.h"
#include "unit/server/simulated_cluster.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;
using testing::UnorderedElementsAre;

const Context kUser{.credentials = {.uid = 1000, .gid = 100}};

struct ClientHost {
  ClientHost(SimulatedCluster& cluster, const std::string& address,
             const ClientOptions& options = {})
      : process(cluster.get_simulation(), address),
        client(client::create_client(process.get_loop(), process.get_network(),
                                     {.servers = {{ServerId{1}, SimulatedCluster::get_address(1)}}},
                                     options)) {
    // The first request to a server may reach another shard and be forwarded, and then gets no
    // grant.
    for (const GroupId partition : {GroupId{0}, GroupId{1}}) {
      const ObjectId unused_id = make_object_id(partition, kMaxSerial);
      for (int count = 0; count < 2; ++count) {
        EXPECT_FALSE(cluster.get_simulation().run_task(client->get_parent({}, unused_id)));
      }
    }
    take_request_count();
  }

  client::ExtendedClient* operator->() const { return client.get(); }

  // Returns the number of requests since the last call, including renewals and acknowledgements.
  std::uint64_t take_request_count() {
    const std::uint64_t count = client->get_counters().request_count;
    return count - std::exchange(taken_count, count);
  }

  simulation::Process process;
  std::unique_ptr<client::ExtendedClient> client;
  std::uint64_t taken_count = 0;
};

// The tree is /top/middle/leaf/file. Everything below the root is in partition 1.
class ClientCacheTest : public testing::Test {
 protected:
  static constexpr const char* kPath = "/top/middle/leaf/file";

  ClientCacheTest() {
    top_ = create_directory(kRootId, "top");
    leaf_ = create_directory(create_directory(top_, "middle"), "leaf");
    file_ = create_file("file");
    run_for(2s);
  }

  template <typename T>
  T run(Task<T> task) {
    return cluster_.get_simulation().run_task(std::move(task));
  }
  void run_for(runtime::Duration duration) { cluster_.get_simulation().run_for(duration); }

  ObjectId create_directory(ObjectId parent, const std::string& name) {
    return run(writer_->create_directory({}, parent, name, {.partition = 1})).value().id;
  }
  ObjectId create_file(const std::string& name) {
    return run(writer_->create_file({}, leaf_, name, {.content = "old"})).value().attributes.id;
  }
  // Returns how long the change took.
  runtime::Duration set_mode(ObjectId object, std::uint32_t mode) {
    const runtime::Duration start = cluster_.get_simulation().get_time();
    EXPECT_TRUE(run(writer_->set_attributes({}, object, {.mode = mode}, Via::kHandle)));
    return cluster_.get_simulation().get_time() - start;
  }
  std::string read_file(const ClientHost& host, const std::string& name = "file") {
    return run(host->read_file({}, leaf_, name)).value().data;
  }
  std::vector<std::string> list_names(const ClientHost& host, ObjectId directory) {
    const auto reader = host->open_directory({}, directory, {});
    const DirectoryPage page = run(reader->read_page()).value();
    std::vector<std::string> names(page.entries.size());
    std::ranges::transform(page.entries, names.begin(), &DirectoryEntry::name);
    return names;
  }

  struct SettledCluster : SimulatedCluster {
    SettledCluster() { get_simulation().run_for(5s); }
  };

  SettledCluster cluster_;
  ClientHost writer_{cluster_, "writer:1"};
  ClientHost reader_{cluster_, "reader:1"};
  ObjectId top_{};
  ObjectId leaf_{};
  ObjectId file_{};
};

TEST_F(ClientCacheTest, PathCostsOneRequestPerPartitionAndBringsTheContent) {
  const Attributes file = run(reader_->lookup_path({}, kPath)).value();
  EXPECT_EQ(reader_.take_request_count(), 2);
  EXPECT_EQ(run(reader_->lookup_path({}, "/top/./middle/../middle//leaf/file")).value(), file);
  EXPECT_EQ(run(reader_->lookup_directory({}, "/top/middle/leaf")).value(), leaf_);
  EXPECT_TRUE(run(reader_->lookup_directory({}, kPath)).has_error(Error::kNotDirectory));
  EXPECT_TRUE(run(reader_->check_access(kUser, file_, kAccessRead)));
  EXPECT_EQ(run(reader_->open_file(file, {})->read({}, 1, 10)).value(), "ld");
  EXPECT_EQ(reader_.take_request_count(), 0);
}

TEST_F(ClientCacheTest, WriterCachesOnlyContentThatItHasWrittenWhole) {
  ASSERT_TRUE(run(writer_->write({}, file_, 0, "whole", Via::kHandle)));
  writer_.take_request_count();
  EXPECT_EQ(run(writer_->read({}, file_, 0, 9, Via::kHandle)).value().data, "whole");
  EXPECT_EQ(writer_.take_request_count(), 0);
  ASSERT_TRUE(run(writer_->write({}, file_, 0, "W", Via::kHandle)));
  EXPECT_EQ(read_file(writer_), "Whole");
}

TEST_F(ClientCacheTest, AttributeChangeFollowsTheBufferedWrites) {
  const auto file = writer_->open_file(run(writer_->lookup({}, leaf_, "file")).value(), {});
  ASSERT_TRUE(run(file->write({}, 0, "new")));
  const Timestamp time{1000s};
  writer_.take_request_count();
  const AttributeChanges changes{.mode = 0400, .modification_time = TimeChange{time}};
  const Attributes changed = run(writer_->set_attributes({}, file_, changes, Via::kHandle)).value();
  EXPECT_TRUE(run(file->flush({})));
  EXPECT_EQ(writer_.take_request_count(), 2);
  EXPECT_EQ(changed.mode, 0400);
  EXPECT_EQ(changed.modification_time, time);
  EXPECT_EQ(run(reader_->lookup_path({}, kPath)).value(), changed);
  EXPECT_EQ(read_file(reader_), "new");
}

TEST_F(ClientCacheTest, RefusedAttributeChangeKeepsTheBufferedWrites) {
  set_mode(file_, 0666);
  const auto file = writer_->open_file(run(writer_->lookup({}, leaf_, "file")).value(), {});
  for (const std::string& data : {std::string("new"), std::string(kMaxInlineBytes + 1, 'x')}) {
    ASSERT_TRUE(run(file->write(kUser, 0, data)));
    EXPECT_TRUE(run(writer_->set_attributes(kUser, file_, {.mode = 0}, Via::kHandle))
                    .has_error(Error::kNotPermitted));
    EXPECT_EQ(read_file(reader_), data);
    EXPECT_TRUE(run(file->flush(kUser)));
  }
  EXPECT_EQ(run(reader_->lookup_path({}, kPath)).value().mode, 0666);
}

TEST_F(ClientCacheTest, ReaderReleasesFilesThatAreRemovedAfterOneReadUntilItNeedsOneAgain) {
  constexpr int kFileCount = 200;
  for (int index = 0; index < kFileCount; ++index) {
    create_file(std::to_string(index));
    EXPECT_EQ(read_file(reader_, std::to_string(index)), "old");
    if (index > 0) ASSERT_TRUE(run(writer_->unlink({}, leaf_, std::to_string(index - 1))));
  }
  EXPECT_LE(reader_->get_counters().acknowledgement_count, kFileCount / 10);
  for (int index = 0; index < kFileCount - 1; ++index) {
    EXPECT_TRUE(run(reader_->lookup({}, leaf_, std::to_string(index))).has_error(Error::kNotFound));
  }

  create_file("other");
  for (int round = 0; round < 4; ++round) {
    reader_.take_request_count();
    for (const char* name : {"file", "other"}) read_file(reader_, name);
  }
  EXPECT_EQ(reader_.take_request_count(), 0);
}

TEST_F(ClientCacheTest, LookupBringsReadableContentFromAnotherPartition) {
  set_mode(file_, 0600);
  ASSERT_TRUE(run(writer_->rename({}, leaf_, "file", kRootId, "moved", RenameMode::kReplace)));
  run_for(1s);
  ASSERT_TRUE(run(reader_->lookup({}, kRootId, "moved")));
  EXPECT_EQ(run(reader_->read({}, file_, 0, 9, Via::kHandle)).value().data, "old");
  EXPECT_EQ(reader_.take_request_count(), 2);
  const ClientHost other(cluster_, "other:1");
  EXPECT_EQ(run(other->lookup(kUser, kRootId, "moved")).value().size, 3);
}

TEST_F(ClientCacheTest, DisabledCacheSendsEveryQuery) {
  ClientHost uncached(cluster_, "uncached:1", {.cache_bytes = 0});
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(run(uncached->lookup_path({}, kPath)).value().id, file_);
    EXPECT_EQ(uncached.take_request_count(), 2);
  }
}

TEST_F(ClientCacheTest, EveryKindOfItemIsCachedUntilItChanges) {
  const ObjectId symlink = run(writer_->create_symlink({}, top_, "link", "target")).value().id;
  const auto read_everything = [&] {
    EXPECT_EQ(read_file(reader_), "old");
    EXPECT_TRUE(run(reader_->lookup({}, leaf_, "new")).has_error(Error::kNotFound));
    EXPECT_EQ(run(reader_->read_symlink({}, symlink)).value(), "target");
    EXPECT_THAT(list_names(reader_, leaf_), UnorderedElementsAre("file"));
    EXPECT_TRUE(run(reader_->list_xattrs({}, file_, Via::kHandle)).value().empty());
    EXPECT_TRUE(run(reader_->lookup_path({}, kPath)));
    return reader_.take_request_count();
  };
  EXPECT_GT(read_everything(), 0);
  EXPECT_EQ(read_everything(), 0);

  ASSERT_TRUE(run(writer_->write({}, file_, 0, "new", Via::kHandle)));
  EXPECT_EQ(read_file(reader_), "new");
  ASSERT_TRUE(run(writer_->set_xattr({}, file_, "user.x", "v", {}, Via::kHandle)));
  EXPECT_EQ(run(reader_->get_xattr({}, file_, "user.x", Via::kHandle)).value(), "v");
  create_file("new");
  EXPECT_TRUE(run(reader_->lookup({}, leaf_, "new")));
  EXPECT_THAT(list_names(reader_, leaf_), UnorderedElementsAre("file", "new"));
  ASSERT_TRUE(run(writer_->rename({}, top_, "middle", kRootId, "moved", RenameMode::kReplace)));
  EXPECT_TRUE(run(reader_->lookup_path({}, kPath)).has_error(Error::kNotFound));
}

TEST_F(ClientCacheTest, EveryHitChecksTheCallersPermissions) {
  set_mode(top_, 0710);
  set_mode(file_, 0640);
  ASSERT_TRUE(run(reader_->lookup_path({}, kPath)));
  list_names(reader_, top_);
  EXPECT_TRUE(run(reader_->lookup_path(kUser, kPath)).has_error(Error::kAccessDenied));
  EXPECT_TRUE(run(reader_->read_file(kUser, leaf_, "file")).has_error(Error::kAccessDenied));
  EXPECT_TRUE(run(reader_->read_directory(kUser, top_, 0, 9)).has_error(Error::kAccessDenied));

  Context member = kUser;
  member.credentials.supplementary_groups = {0};
  reader_.take_request_count();
  EXPECT_TRUE(run(reader_->lookup_path(member, kPath)));
  EXPECT_EQ(reader_.take_request_count(), 0);
  client::CacheView view(reader_->get_cache(), member.credentials, client::GroupList::kUnknown);
  EXPECT_FALSE(view.find_entry(top_, "middle"));
  EXPECT_TRUE(view.find_entry(leaf_, "file"));
}

TEST_F(ClientCacheTest, HitsSquashRootIfTheKeyDoes) {
  ASSERT_TRUE(run(writer_->set_attributes({}, file_, {.mode = 0600, .uid = 1000}, Via::kHandle)));
  cluster_.get_simulation().get_network().set_principal(
      "guest:1", {.role = runtime::Role::kClient, .squashes_root = true});
  const ClientHost guest(cluster_, "guest:1");
  EXPECT_TRUE(run(guest->read_file(kUser, leaf_, "file")));
  EXPECT_TRUE(run(guest->read_file({}, leaf_, "file")).has_error(Error::kAccessDenied));
  EXPECT_TRUE(run(guest->read_file(kUser, leaf_, "file")));
  EXPECT_EQ(guest->get_counters().hit_count, 1);
}

TEST_F(ClientCacheTest, IdleClientSendsNothingAndResumesWithOneRequestPerPartition) {
  const ObjectId other = create_file("other");
  ASSERT_TRUE(run(reader_->lookup_path({}, kPath)));
  read_file(reader_, "other");
  list_names(reader_, leaf_);
  reader_.take_request_count();
  run_for(1min);
  EXPECT_EQ(reader_.take_request_count(), 0);
  ASSERT_TRUE(run(reader_->lookup_path({}, kPath)));
  EXPECT_TRUE(run(reader_->get_attributes({}, other, Via::kHandle)));
  list_names(reader_, leaf_);
  EXPECT_EQ(reader_.take_request_count(), 2);
}

TEST_F(ClientCacheTest, ActiveClientRenewsAheadAndNeverMisses) {
  read_file(reader_);
  for (int count = 0; count < 500; ++count) {
    run_for(10ms);
    read_file(reader_);
  }
  EXPECT_EQ(reader_->get_counters().hit_count, 500);
  EXPECT_LT(reader_->get_counters().renewal_count, 35);
}

TEST_F(ClientCacheTest, OnlyAFrozenHolderDelaysAChangeAndItThenSeesThatChange) {
  read_file(reader_);
  EXPECT_LT(set_mode(leaf_, 0777), 50ms);
  reader_.process.pause();
  EXPECT_THAT(set_mode(file_, 0600), testing::AllOf(testing::Gt(200ms), testing::Lt(500ms)));
  reader_.process.resume();
  EXPECT_EQ(run(reader_->get_attributes({}, file_, Via::kHandle)).value().mode, 0600);

  run(reader_->close_cache());
  reader_.process.pause();
  EXPECT_LT(set_mode(file_, 0644), 50ms);
}

TEST_F(ClientCacheTest, LostRecallIsFetchedWhenTheCacheResumes) {
  read_file(reader_);
  cluster_.get_simulation().get_network().reset_connections("reader:1");
  ASSERT_TRUE(run(writer_->write({}, file_, 0, "new", Via::kHandle)));
  ASSERT_TRUE(run(reader_->get_attributes({}, top_, Via::kHandle)));
  EXPECT_EQ(read_file(reader_), "new");
}

TEST_F(ClientCacheTest, NewLeaderInheritsNoGrant) {
  read_file(reader_);
  cluster_.stop_server(2);
  ASSERT_TRUE(run(writer_->write({}, file_, 0, "new", Via::kHandle)));
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(run(reader_->get_attributes({}, top_, Via::kHandle)));
  }
  EXPECT_EQ(read_file(reader_), "new");
}

TEST_F(ClientCacheTest, OwnMutationsKeepTheCacheAndNeedNoRecall) {
  const ObjectId directory = create_directory(leaf_, "own");
  writer_.take_request_count();
  const std::uint64_t recall_count = writer_->get_counters().recall_count;
  EXPECT_TRUE(run(writer_->lookup({}, directory, "a")).has_error(Error::kNotFound));
  const ObjectId file =
      run(writer_->create_file({}, directory, "a", {.content = "data"})).value().attributes.id;
  EXPECT_EQ(run(writer_->read_file({}, directory, "a")).value().data, "data");
  set_mode(file, 0600);
  ASSERT_TRUE(run(writer_->create_link({}, file, directory, "b")));
  ASSERT_TRUE(run(writer_->rename({}, directory, "a", directory, "c", RenameMode::kReplace)));
  EXPECT_EQ(run(writer_->lookup({}, directory, "c")).value().mode, 0600);
  ASSERT_TRUE(run(writer_->unlink({}, directory, "b")));
  EXPECT_THAT(list_names(writer_, directory), UnorderedElementsAre("c"));
  EXPECT_EQ(run(writer_->get_attributes({}, directory, Via::kHandle)).value().size, 1);
  EXPECT_EQ(writer_.take_request_count(), 5);
  EXPECT_EQ(writer_->get_counters().recall_count, recall_count);
}

TEST_F(ClientCacheTest, ListingOfSeveralPagesIsCachedUntilItChanges) {
  for (const char* name : {"a", "b", "c", "d"}) create_file(name);
  ASSERT_TRUE(run(reader_->get_attributes({}, leaf_, Via::kHandle)));
  const auto pages = reader_->open_directory({}, leaf_, {.max_page_entries = 2});
  while (!run(pages->read_page()).value().is_last) {
  }
  reader_.take_request_count();
  EXPECT_THAT(list_names(reader_, leaf_), UnorderedElementsAre("file", "a", "b", "c", "d"));
  EXPECT_EQ(reader_.take_request_count(), 0);
  create_file("e");
  EXPECT_THAT(list_names(reader_, leaf_), testing::Contains("e"));
}

// The directory's version rises by 2, as it would if the rename had moved its entry.
TEST_F(ClientCacheTest, OwnRenameThatAnotherClientMadeANoOpDoesNotChangeTheListing) {
  create_file("other");
  run(writer_->close_cache());
  list_names(reader_, leaf_);
  const auto rename = [](Client* client, ObjectId directory) -> Task<void> {
    EXPECT_TRUE(
        co_await client->rename({}, directory, "file", directory, "other", RenameMode::kReplace));
  };
  runtime::TaskScope scope;
  auto& network = cluster_.get_simulation().get_network();
  network.block_direction("reader:1", SimulatedCluster::get_address(2));
  reader_.process.pause();
  scope.spawn(rename(reader_.client.get(), leaf_));
  ASSERT_TRUE(run(writer_->unlink({}, leaf_, "other")));
  ASSERT_TRUE(run(writer_->create_link({}, file_, leaf_, "other")));
  network.heal_partitions();
  reader_.process.resume();
  run_for(50ms);
  ASSERT_EQ(scope.get_task_count(), 0);
  ASSERT_TRUE(run(reader_->get_attributes({}, top_, Via::kHandle)));  // Resumes the cache.
  EXPECT_THAT(list_names(reader_, leaf_), UnorderedElementsAre("file", "other"));
}

TEST_F(ClientCacheTest, VisitOfEachListedFileIsPrefetched) {
  for (int index = 0; index < 100; ++index) create_file(std::to_string(index));
  for (const std::string& name : list_names(reader_, leaf_)) {
    const Attributes file = run(reader_->lookup({}, leaf_, name)).value();
    EXPECT_EQ(run(reader_->read({}, file.id, 0, 10, Via::kHandle)).value().data, "old");
  }
  EXPECT_LE(reader_.take_request_count(), 6);
}

// The budget is too small for the listing, and rm(1) does not follow its order.
TEST_F(ClientCacheTest, RemovalOfALargeDirectoryInAnotherOrderIsPrefetched) {
  constexpr int kFileCount = 6000;
  constexpr int kRemovalCount = 1000;
  for (int index = 0; index < kFileCount; ++index) create_file(std::to_string(index));
  run_for(2s);
  ClientHost remover(cluster_, "remover:1", {.cache_bytes = 5 * kMebibyte});
  ASSERT_FALSE(list_names(remover, leaf_).empty());
  remover.take_request_count();
  for (int index = 0; index < kRemovalCount; ++index) {
    ASSERT_TRUE(run(remover->lookup({}, leaf_, std::to_string(index))));
    ASSERT_TRUE(run(remover->unlink({}, leaf_, std::to_string(index))));
  }
  EXPECT_LE(remover.take_request_count(), kRemovalCount + kRemovalCount / 10);
}

TEST_F(ClientCacheTest, InterleavedVisitsOfTwoDirectoriesArePrefetched) {
  const ObjectId other = run(reader_->create_directory({}, leaf_, "other", {})).value().id;
  for (int index = 0; index < 50; ++index) {
    for (const ObjectId directory : {leaf_, other})
      ASSERT_TRUE(run(reader_->create_file({}, directory, std::to_string(index), {})));
  }
  ClientHost visitor(cluster_, "visitor:1", {});
  for (const ObjectId directory : {leaf_, other})
    ASSERT_TRUE(run(visitor->get_attributes({}, directory, Via::kHandle)));
  for (int index = 0; index < 50; ++index) {
    for (const ObjectId directory : {leaf_, other})
      ASSERT_TRUE(run(visitor->lookup({}, directory, std::to_string(index))));
  }
  EXPECT_LE(visitor.take_request_count(), 20);
}

TEST_F(ClientCacheTest, MemoryStaysWithinTheBudgetAndRecentItemsStay) {
  constexpr std::size_t kBudget = 16 * kKibibyte;
  ClientHost small(cluster_, "small:1", {.cache_bytes = kBudget});
  read_file(small);
  for (int index = 0; index < 200; ++index) {
    create_file(std::to_string(index));
    read_file(small, std::to_string(index));
    ASSERT_LE(small->get_counters().cached_bytes, kBudget);
    ASSERT_TRUE(run(small->get_attributes({}, file_, Via::kHandle)));
  }
  EXPECT_EQ(small->get_counters().hit_count, 200);
  EXPECT_GT(small->get_counters().eviction_count, 100);
}

}  // namespace
}  // namespace tetherfs::server
