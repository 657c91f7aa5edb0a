#include <gmock/gmock.h>

#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using testing::SizeIs;

constexpr std::uint64_t kPageCount = 10;
constexpr std::size_t kTwoPageBytes = 2 * sizeof(DirectoryEntry);

// Page i has one entry with the cookie i, from 1, unless i is `empty_page`.
class DirectoryReaderTest : public ClientTest {
 protected:
  DirectoryReaderTest() {
    answer = [this](const proto::Request& request) {
      const std::uint64_t cookie = request.query().read_directory().after_cookie() + 1;
      proto::Response response;
      proto::ReadDirectoryReply& page = *response.mutable_query()->mutable_read_directory();
      if (cookie != empty_page) page.add_entries()->set_cookie(cookie);
      page.set_last_cookie(cookie);
      page.set_is_last(cookie == kPageCount);
      page.set_version(version);
      return response;
    };
  }

  static Task<void> store_cookie(DirectoryReader& reader, std::uint64_t& cookie) {
    if (const auto page = co_await reader.read_page()) cookie = page->entries.at(0).cookie;
  }

  // Returns the cookie in the next page, or 0 after an error.
  std::uint64_t read_cookie(DirectoryReader& reader) {
    std::uint64_t cookie = 0;
    scope.spawn(store_cookie(reader, cookie));
    simulation.run_for(1s);
    return cookie;
  }

  bool is_snapshot_lost(DirectoryReader& reader) {
    return simulation.run_task(reader.read_page()).has_error(Error::kSnapshotLost);
  }

  // Changes the directory after the first page, and returns the number of pages before an error.
  std::uint64_t count_pages_of_slow_reader(const ListingOptions& options) {
    const auto reader = client->open_directory({}, kRootId, options);
    std::uint64_t page_count = 0;
    for (; page_count < kPageCount && read_cookie(*reader) == page_count + 1; ++version) {
      ++page_count;
    }
    EXPECT_EQ(is_snapshot_lost(*reader), page_count < kPageCount);
    return page_count;
  }

  std::uint64_t version = 5;
  std::uint64_t empty_page = 0;
};

TEST_F(DirectoryReaderTest, ReadsAheadInTheVersionOfTheFirstPage) {
  empty_page = 2;
  const auto reader = client->open_directory({}, kRootId, {});
  EXPECT_EQ(read_cookie(*reader), 1);
  ASSERT_THAT(requests, SizeIs(kPageCount));
  EXPECT_FALSE(requests.front().query().read_directory().has_version());
  EXPECT_EQ(requests.back().query().read_directory().version(), version);
  EXPECT_EQ(read_cookie(*reader), 3);
}

TEST_F(DirectoryReaderTest, FailsInsteadOfReturningAPageOfAnotherVersion) {
  EXPECT_EQ(count_pages_of_slow_reader({.max_read_ahead_bytes = 0}), 2);
  EXPECT_EQ(
      count_pages_of_slow_reader({.max_read_ahead_bytes = kTwoPageBytes, .max_spill_bytes = 0}), 3);
}

TEST_F(DirectoryReaderTest, StartsAgainIfTheVersionIsLostBeforeTheFirstPageIsReturned) {
  answer = [this, answer_page = answer](const proto::Request& request) {
    if (requests.size() == kPageCount - 1) ++version;
    return answer_page(request);
  };
  const auto reader = client->open_directory({}, kRootId, {});
  for (std::uint64_t cookie = 1; cookie <= kPageCount; ++cookie) {
    const auto page = simulation.run_task(reader->read_page());
    ASSERT_TRUE(page.has_value());
    EXPECT_EQ(page->entries.at(0).cookie, cookie);
    EXPECT_EQ(page->version, 6);
  }
}

TEST_F(DirectoryReaderTest, SlowReaderKeepsASnapshotThatExceedsItsMemory) {
  EXPECT_EQ(count_pages_of_slow_reader({.max_read_ahead_bytes = kTwoPageBytes}), kPageCount);
}

TEST_F(DirectoryReaderTest, LosesNoPageIfTheTemporaryFileCannotBeWritten) {
  const auto reader = client->open_directory(
      {}, kRootId, {.max_read_ahead_bytes = kTwoPageBytes, .spill_directory = "/dev/null/absent"});
  EXPECT_EQ(read_cookie(*reader), 1);
  EXPECT_THAT(requests, SizeIs(4));
  for (std::uint64_t cookie = 2; cookie <= kPageCount; ++cookie) {
    EXPECT_EQ(read_cookie(*reader), cookie);
  }
}

// A mount reports a deleted directory as ENOENT, which readdir(3) takes for the end of the listing.
TEST_F(DirectoryReaderTest, CollectedDirectoryDoesNotEndAListingEarly) {
  const auto reader = client->open_directory({}, kRootId, {.max_read_ahead_bytes = 0});
  EXPECT_EQ(read_cookie(*reader), 1);
  answer = [](const proto::Request& /*request*/) { return make_error(Error::kStale); };
  EXPECT_EQ(read_cookie(*reader), 2);
  EXPECT_TRUE(is_snapshot_lost(*reader));
}

TEST_F(DirectoryReaderTest, SeekStaysInTheSnapshot) {
  const auto reader = client->open_directory({}, kRootId, {.max_read_ahead_bytes = kTwoPageBytes});
  EXPECT_EQ(read_cookie(*reader), 1);
  ++version;
  reader->seek_after(6);
  EXPECT_EQ(read_cookie(*reader), 7);
  reader->seek_after(2);
  EXPECT_TRUE(is_snapshot_lost(*reader));
}

TEST_F(DirectoryReaderTest, SplitsAReplyThatExceedsThePageSize) {
  proto::ReadDirectoryReply& reply =
      *script.emplace_back().mutable_query()->mutable_read_directory();
  for (const std::uint64_t cookie : {3, 4, 4, 5, 6, 7}) reply.add_entries()->set_cookie(cookie);
  reply.set_is_last(true);
  const auto reader = client->open_directory({}, kRootId, {.max_page_entries = 2});
  for (const std::uint64_t cookie : {3, 5, 7}) EXPECT_EQ(read_cookie(*reader), cookie);
  EXPECT_THAT(requests, SizeIs(1));
}

TEST_F(DirectoryReaderTest, ReadersOfOneClientShareAReadAheadLimit) {
  std::vector<std::unique_ptr<DirectoryReader>> readers;
  const auto count_requests_of_new_reader = [&] {
    requests.clear();
    readers.push_back(client->open_directory(
        {}, kRootId, {.max_read_ahead_bytes = 3 * sizeof(DirectoryEntry), .max_spill_bytes = 0}));
    EXPECT_EQ(read_cookie(*readers.back()), 1);
    return requests.size();
  };
  for (int index = 0; index < 4; ++index) EXPECT_EQ(count_requests_of_new_reader(), 4);
  EXPECT_EQ(count_requests_of_new_reader(), 2);
  EXPECT_EQ(read_cookie(*readers.back()), 2);
  readers.clear();
  EXPECT_EQ(count_requests_of_new_reader(), 4);
}

TEST_F(DirectoryReaderTest, ContinuesAfterAnError) {
  const auto reader = client->open_directory({}, kRootId, {.after_cookie = 4});
  script.push_back(make_error(Error::kAccessDenied));
  EXPECT_EQ(read_cookie(*reader), 0);
  EXPECT_EQ(read_cookie(*reader), 5);
}

}  // namespace
}  // namespace tetherfs::client
