// Reads between the commit of a transaction and the application of its resolutions.
#include <algorithm>
#include <functional>
#include <string>
#include <vector>

#include "metadata/state/tables.h"
#include "protocol/lease.h"
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class PendingCommitTest : public ThreeDirectoryTest {
 protected:
  PendingCommitTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {}

  // Sends `queries` at once, and returns their replies as text.
  std::vector<std::string> send_all(const std::vector<proto::Request>& queries) {
    std::vector<const Call*> calls;
    calls.reserve(queries.size());
    for (const proto::Request& query : queries) calls.push_back(&start(query));
    std::vector<std::string> replies;
    for (const Call* pending : calls) {
      Reply reply = wait_for(*pending);
      if (reply) reply->clear_time();
      replies.push_back(reply ? reply->DebugString() : std::string(get_message(reply.error())));
    }
    return replies;
  }

  // `object` is the one that the last mutation has changed.
  void expect_same_answers_after_resolution(ObjectId object) {
    std::vector<proto::Request> queries;
    std::vector<proto::Request> waiting_queries;  // Those of a whole directory whose entry changes.
    for (const ObjectId id : {a_, b_, object}) {
      std::vector<proto::Request>& object_queries = id == object ? queries : waiting_queries;
      object_queries.push_back(make_listing(id));
      object_queries.push_back(make_listing(id, 0, 1));
      queries.push_back(make_lookup(id, "source"));
      queries.push_back(make_lookup(id, "target"));
      auto& stat =
          *object_queries.emplace_back(make_query(id)).mutable_query()->mutable_get_attributes();
      stat.add_objects(to_underlying(id));
      stat.set_via_descriptor(true);
      queries.emplace_back(make_query(id)).mutable_read_links()->add_objects(to_underlying(id));
    }
    const std::vector<std::string> early_replies = send_all(queries);
    EXPECT_EQ(get_counter("lock_waits"), expected_wait_count_);
    ASSERT_GT(replicas_[1].get_store().count_cells(kIntentRow), 0);
    ASSERT_GT(replicas_[2].get_store().count_cells(kIntentRow), 0);
    const runtime::MonotonicTime start_time = process_.get_loop().get_monotonic_time();
    const std::vector<std::string> delayed_replies = send_all(waiting_queries);
    EXPECT_LT(process_.get_loop().get_monotonic_time() - start_time, 3 * FakeReplica::kRoundTrip);
    expected_wait_count_ = get_counter("lock_waits");
    ASSERT_EQ(count_transaction_records(), 0);
    EXPECT_EQ(delayed_replies, send_all(waiting_queries));
    EXPECT_EQ(early_replies, send_all(queries));
  }

  // Reads `file_`, if it has or has had the name "source" in `a_`.
  proto::Request make_replaced_file_read() {
    proto::Request request = make_query(file_);
    proto::ReadRequest& read = *request.mutable_query()->mutable_read();
    read.set_object(to_underlying(file_));
    read.set_via_descriptor(true);
    read.set_required_directory(to_underlying(a_));
    read.set_required_name("source");
    return request;
  }

  std::uint64_t expected_wait_count_ = 0;
};

TEST_F(PendingCommitTest, ReadsShowWhatTheResolutionWillApply) {
  create(make_create(a_, "other"));
  create(make_create(b_, "other"));
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  expect_same_answers_after_resolution(file_);
  ASSERT_TRUE(send(make_remove(b_, "target")));
  expect_same_answers_after_resolution(file_);
  const ObjectId directory = create(make_mkdir(a_, "source", 2));
  expect_same_answers_after_resolution(directory);
  ASSERT_TRUE(send(make_remove(a_, "source", /*is_directory=*/true)));
  expect_same_answers_after_resolution(directory);
}

TEST_F(PendingCommitTest, ReadAcceptsANameThatAPendingCommitRemoves) {
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  EXPECT_TRUE(send(make_replaced_file_read()));
  EXPECT_GT(replicas_[1].get_store().count_cells(kIntentRow), 0);
}

TEST_F(PendingCommitTest, ReadOfARemovedNameUsesTheModeAtItsRemoval) {
  ASSERT_TRUE(send(make_chmod(file_, 0600)));
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  ASSERT_TRUE(send(make_chmod(file_, 0644)));
  ASSERT_TRUE(send(make_chmod(file_, 0444)));
  proto::Request request = make_replaced_file_read();
  const Reply reply = send(request);
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->query().read().attributes().mode(), 0600);
  request.mutable_query()->mutable_credentials()->set_uid(4321);
  EXPECT_TRUE(send(request).has_error(Error::kAccessDenied));
}

TEST_F(PendingCommitTest, ChangeTimeOfADirectoryRisesWithEachNewEntry) {
  is_held_ = [](const proto::Request& request) {
    return request.has_prepare() && request.group() == 3;
  };
  create(make_create(c_, "remote"));
  ASSERT_TRUE(send(make_rename(c_, "remote", a_, "remote")));
  const Call& rename = start(make_rename(a_, "remote", b_, "renamed"));
  run_for(200ms);  // The attempt is no longer staged, so its commit gets a later time.
  // The creation is older than the rename's commit, but is applied after it is known.
  replicas_[2].set_commit_delay(50ms);
  const Call& creation = start(make_create(b_, "created"));
  run_for(5ms);
  release_requests();
  ASSERT_TRUE(wait_for(rename));
  ASSERT_FALSE(creation);

  const Attributes earlier = get_attributes(b_).value();
  ASSERT_EQ(count_transaction_records(), 0);
  const Attributes later = get_attributes(b_).value();
  ASSERT_EQ(later.size, 2);
  EXPECT_EQ(earlier.size < later.size, earlier.change_time < later.change_time);
}

// Release 0.1.0 asks for later pages at the first page's version without setting needs_snapshot.
TEST_F(PendingCommitTest, ListingWithoutFlagsShowsOneNameOfARenamedFile) {
  for (int index = 0; index < 20; ++index) create(make_create(b_, std::to_string(index)));
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "name-0")));
  for (int index = 0; index < 20; ++index) {
    ASSERT_TRUE(send(
        make_rename(b_, "name-" + std::to_string(index), b_, "name-" + std::to_string(index + 1))));
    proto::Request request = make_listing(b_, 0, 8);
    proto::ReadDirectoryRequest& listing = *request.mutable_query()->mutable_read_directory();
    std::ptrdiff_t name_count = 0;
    for (proto::ReadDirectoryReply page; !page.is_last();) {
      page = send(request).value().query().read_directory();
      name_count += std::ranges::count(page.entries(), to_underlying(file_), &proto::Entry::id);
      listing.set_version(page.version());
      listing.set_after_cookie(page.last_cookie());
    }
    ASSERT_EQ(name_count, 1);
  }
}

TEST_F(PendingCommitTest, ReadThatNeedsTheResolutionDoesNotWaitForItsDelay) {
  ASSERT_TRUE(send(make_link(file_, b_, "link")));
  const runtime::MonotonicTime start_time = process_.get_loop().get_monotonic_time();
  EXPECT_EQ(get_attributes(file_).value().link_count, 2);
  EXPECT_LT(process_.get_loop().get_monotonic_time() - start_time, 3 * FakeReplica::kRoundTrip);
}

TEST_F(PendingCommitTest, PageOfALargeDirectoryWaitsOnlyForIntentsInItsRange) {
  for (int index = 0; index < 20; ++index) create(make_create(b_, std::to_string(index)));
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  const std::uint64_t cookie = protocol::compute_cookie("target", 0);
  proto::Request snapshot = make_listing(b_, cookie, 2);
  snapshot.mutable_query()->mutable_read_directory()->set_needs_snapshot(true);
  const auto make_page = [&](std::uint64_t after_cookie) {
    proto::Request request = make_listing(b_, after_cookie, 2);
    request.mutable_query()->mutable_read_directory()->set_ignores_version(true);
    return request;
  };

  const Call& page_with_target = start(make_page(cookie - 1));
  const Call& page_after_target = start(make_page(cookie));
  const Call& snapshot_page = start(snapshot);
  run_for(50ms);
  EXPECT_TRUE(page_after_target);
  EXPECT_FALSE(page_with_target || snapshot_page);
  release_requests();
  EXPECT_EQ(wait_for(page_with_target).value().query().read_directory().entries(0).name(),
            "target");
  EXPECT_TRUE(wait_for(snapshot_page));
}

TEST_F(PendingCommitTest, DirectoryBelowAPendingOneStaysInItsPartition) {
  const ObjectId parent = create(make_mkdir(a_, "parent", 2));
  std::vector<const Call*> creations;
  for (const char* name : {"x", "y", "z"}) {
    proto::Request request = make_mkdir(parent, name, 0);
    request.mutable_mutation()->mutable_create()->clear_partition();
    creations.push_back(&start(request));
  }
  for (const Call* creation : creations) {
    EXPECT_EQ(get_partition(ObjectId{wait_for(*creation).value().mutation().attributes().id()}),
              GroupId{2});
  }
}

}  // namespace
}  // namespace tetherfs::metadata
