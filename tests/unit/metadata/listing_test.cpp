#include <map>
#include <random>

#include "protocol/conversions.h"
#include "unit/metadata/partition_fixture.h"

namespace tetherfs::metadata {
namespace {

class ListingTest : public PartitionTest {
 protected:
  using Entries = std::map<std::string, ObjectId>;

  proto::ReadDirectoryReply read_page(const std::optional<proto::ReadDirectoryReply>& previous) {
    proto::Request request = make_listing(kRootId, previous ? previous->last_cookie() : 0, 3);
    if (previous)
      request.mutable_query()->mutable_read_directory()->set_version(previous->version());
    return send(request).value().query().read_directory();
  }

  void change_random_entry(int name_count) {
    const std::string name = std::to_string(random_() % name_count);
    const std::string other_name = std::to_string(random_() % name_count);
    if (!entries_.contains(name)) {
      entries_[name] = create(make_create(kRootId, name));
    } else if (random_() % 2 == 0) {
      ASSERT_TRUE(send(make_rename(kRootId, name, kRootId, other_name)));
      entries_[other_name] = entries_.extract(name).mapped();
    } else {
      ASSERT_TRUE(send(make_remove(kRootId, name)));
      entries_.erase(name);
    }
  }

  std::mt19937 random_{5};
  Entries entries_;
};

TEST_F(ListingTest, AllPagesShowTheDirectoryAsItWasAtTheFirst) {
  for (int round = 0; round < 60; ++round) {
    const Entries expected = entries_;
    Entries listed;
    std::optional<proto::ReadDirectoryReply> page;
    do {
      page = read_page(page);
      ASSERT_LE(page->entries_size(), 3);
      for (const proto::Entry& entry : page->entries()) {
        ASSERT_TRUE(listed.emplace(entry.name(), ObjectId{entry.id()}).second);
      }
      for (auto count = random_() % 20; count > 0; --count) change_random_entry(8 + round);
      if (random_() % 8 == 0) replicas_[0].fail_over();
    } while (!page->is_last());
    ASSERT_EQ(listed, expected);
  }
}

TEST_F(ListingTest, SnapshotOfADirectoryWithoutHistoryIsOnePage) {
  for (const char* name : {"a", "b", "c"}) create(make_create(kRootId, name));
  proto::Request request = make_listing(kRootId, 0, 1);
  EXPECT_EQ(send(request)->query().read_directory().entries_size(), 1);
  request.mutable_query()->mutable_read_directory()->set_needs_snapshot(true);
  EXPECT_EQ(send(request)->query().read_directory().entries_size(), 3);
  create(make_create(kRootId, "d"));
  EXPECT_EQ(send(request)->query().read_directory().entries_size(), 1);
}

TEST_F(ListingTest, VersionSurvivesAClockJumpButNotTheMemoryLimit) {
  while (entries_.size() < 20) change_random_entry(100);
  const proto::ReadDirectoryReply first_page = read_page({});
  change_random_entry(100);
  process_.get_clock().set_wall_offset(std::chrono::hours(72));
  change_random_entry(100);
  EXPECT_EQ(read_page(first_page).version(), first_page.version());

  // A record takes over 100 bytes.
  for (std::size_t count = 0; count < kHistoryBytes / 100; ++count) change_random_entry(100);
  EXPECT_GT(read_page(first_page).version(), first_page.version());
}

TEST_F(ListingTest, VersionSurvivesChangesOfAnotherPartitionThatFillTheMemory) {
  while (entries_.size() < 20) change_random_entry(100);
  const ObjectId other = create(make_mkdir(kRootId, "other", 1));
  const proto::ReadDirectoryReply first_page = read_page({});
  const proto::ReadDirectoryReply expected = read_page(first_page);
  for (int count = 0; count < 50; ++count) change_random_entry(100);
  for (std::size_t count = 0; count < kHistoryBytes / 100; ++count) {
    create(make_create(other, std::to_string(count)));
  }
  const proto::ReadDirectoryReply page = read_page(first_page);
  EXPECT_EQ(page.version(), first_page.version());
  ASSERT_LE(page.entries_size(), expected.entries_size());
  for (int index = 0; index < page.entries_size(); ++index) {
    EXPECT_EQ(page.entries(index).name(), expected.entries(index).name());
  }
}

class QueryClockTest : public PartitionTest {
 protected:
  // Elects a leader whose clock has observed no time and is `lag` behind.
  void restart_leader(std::chrono::seconds lag) {
    service_->set_clock_correction(-std::chrono::minutes(2));
    service_->set_clock_correction(-lag);
    replicas_[0].fail_over();
    run_for(std::chrono::milliseconds(10));
  }

  ObjectId create_future_file(std::chrono::seconds lead) {
    const ObjectId file = create(make_create(kRootId, "future"));
    service_->set_clock_correction(lead);
    EXPECT_TRUE(send(make_chmod(file, 0600)));
    service_->set_clock_correction({});
    return file;
  }
};

TEST_F(QueryClockTest, ResponseTimeFollowsAListedChangeTimeAfterARestart) {
  const ObjectId file = create(make_create(kRootId, "input"));
  run_for(std::chrono::seconds(5));
  ASSERT_TRUE(send(make_chmod(file, 0600)));
  restart_leader(std::chrono::seconds(30));
  proto::Request request = make_listing(kRootId);
  request.mutable_query()->mutable_read_directory()->set_with_attributes(true);
  const proto::Response response = send(request).value();
  const proto::Attributes& listed = response.query().read_directory().entries().at(0).attributes();
  ASSERT_EQ(listed.id(), to_underlying(file));
  EXPECT_GT(response.time(), listed.change_time());
}

TEST_F(QueryClockTest, FutureChangeTimeDoesNotMaskTheOtherChangeTimesOfAQuery) {
  const ObjectId future_file = create_future_file(std::chrono::minutes(2));
  const ObjectId file = create(make_create(kRootId, "input"));
  const auto change_time = protocol::encode_time(get_attributes(file).value().change_time);
  restart_leader(std::chrono::seconds(30));
  proto::Request request;
  proto::GetAttributesRequest& query = *request.mutable_query()->mutable_get_attributes();
  query.add_objects(to_underlying(file));
  query.add_objects(to_underlying(future_file));
  EXPECT_GT(send(request).value().time(), change_time);
}

TEST_F(QueryClockTest, FutureChangeTimeDoesNotMakeAnOutputOlderThanAnUnrelatedInput) {
  const ObjectId future_file = create_future_file(std::chrono::seconds(63));
  run_for(std::chrono::seconds(4));
  ASSERT_TRUE(get_attributes(future_file));
  const Timestamp input_time =
      get_attributes(create(make_create(kRootId, "input"))).value().change_time;
  // As on another server, the clock has observed no time, and it is 5 s behind.
  service_->set_clock_correction(-std::chrono::minutes(2));
  service_->set_clock_correction(-std::chrono::seconds(5));
  proto::Request request = make_create(kRootId, "output");
  request.set_observed_time(protocol::encode_time(input_time));
  EXPECT_GT(get_attributes(create(request)).value().modification_time, input_time);
}

using KnownIssueClockTest = PartitionTest;

TEST_F(KnownIssueClockTest, ServerThatIsBehindRefusesATimeThatAnotherHasAccepted) {
  proto::Request request = make_create(kRootId, "input");
  request.set_observed_time(protocol::encode_time(service_->get_time() + std::chrono::seconds(59)));
  const Timestamp input_time = get_attributes(create(request)).value().change_time;
  service_->set_clock_correction(-std::chrono::seconds(5));
  request = make_create(kRootId, "output");
  request.set_observed_time(protocol::encode_time(input_time));
  EXPECT_LT(get_attributes(create(request)).value().modification_time, input_time);
}

}  // namespace
}  // namespace tetherfs::metadata
