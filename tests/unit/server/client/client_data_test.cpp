// File data, listings and paths, with the client library and whole simulated servers.
#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "unit/server/client/remote_client.h"

namespace tetherfs::server {
namespace {

using namespace std::chrono_literals;

class ClientDataTest : public testing::Test {
 protected:
  static constexpr std::size_t kRecordBytes = 16;

  ClientDataTest() {
    simulation_.run_for(5s);
    file_ = create_file("file");
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(std::move(task));
  }

  Attributes create_file(const std::string& name, ObjectId directory = kRootId) {
    return run_task(writer_->create_file({}, directory, name, {})).value().attributes;
  }

  // Creates one extent per record.
  void write_records(std::size_t record_count) {
    const auto file = writer_->open_file(file_, std::nullopt);
    for (std::size_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(run_task(file->write({}, index * kRecordBytes, "initial")));
    }
    ASSERT_TRUE(run_task(file->flush({})));
  }

  // Writes pieces that the servers compact 5 s later.
  void write_fragments(std::size_t byte_count) {
    constexpr std::size_t kFragmentBytes = 256 * kKibibyte;
    for (std::size_t offset = 0; offset < byte_count; offset += kFragmentBytes) {
      ASSERT_TRUE(run_task(
          writer_->write({}, file_.id, offset, std::string(kFragmentBytes, 'x'), Via::kHandle)));
    }
  }

  // Overwrites, extends and truncates the file without a pause, and records each version.
  Task<void> change_file_repeatedly(std::string content) {
    runtime::EventLoop& loop = cluster_.get_client_loop();
    for (std::size_t count = 1;; ++count) {
      Result<Attributes> attributes;
      if (count % 8 == 0) {
        content.resize(content.size() - 20);
        attributes =
            co_await writer_->set_attributes({}, file_.id, {.size = content.size()}, Via::kHandle);
      } else {
        const std::size_t offset =
            count % 8 == 4 ? content.size() : loop.generate_random() % content.size();
        const std::string data(20, static_cast<char>('a' + count % 26));
        content.replace(offset, data.size(), data);
        attributes = co_await writer_->write({}, file_.id, offset, data, Via::kHandle);
      }
      content_hashes_[attributes.value().change_time] = std::hash<std::string>()(content);
    }
  }

  SimulatedCluster cluster_;
  simulation::Simulation& simulation_ = cluster_.get_simulation();
  std::unique_ptr<Client> writer_ = cluster_.create_client();
  RemoteClient reader_{cluster_};
  Attributes file_;
  std::map<Timestamp, std::size_t> content_hashes_;  // By change time.
  runtime::TaskScope scope_;
};

TEST_F(ClientDataTest, ReadOfManyPagesShowsOneVersionUnderSteadyWrites) {
  write_records(20'000);
  scope_.spawn(
      change_file_repeatedly(run_task(writer_->read_file({}, kRootId, "file")).value().data));
  simulation_.run_for(100ms);
  for (int count = 0; count < 10; ++count) {
    const auto content = run_task(reader_->read_file({.timeout = 1s}, kRootId, "file"));
    ASSERT_TRUE(content);
    simulation_.run_for(50ms);
    EXPECT_EQ(std::hash<std::string>()(content->data),
              content_hashes_.at(content->attributes.change_time));
  }
}

TEST_F(ClientDataTest, CompactedFileIsReadWhileTheChunkLeaderIsUnreachable) {
  write_fragments(2 * kMebibyte);
  simulation_.get_network().partition_hosts(
      {reader_.get_process().get_address()},
      {SimulatedCluster::get_address(2), SimulatedCluster::get_address(3)});
  ASSERT_TRUE(run_task(reader_->read_file({}, kRootId, "file")));
  // Each hit renews the lease of the cached extents.
  for (int count = 0; count < 200; ++count) {
    ASSERT_TRUE(run_task(reader_->get_attributes({}, file_.id, Via::kHandle)));
    simulation_.run_for(100ms);
  }
  ASSERT_EQ(cluster_.get_counter(1, "windows_compacted"), 1);
  const runtime::Duration start_time = simulation_.get_time();
  const auto content = run_task(reader_->read_file({}, kRootId, "file"));
  EXPECT_TRUE(content && content->data == std::string(2 * kMebibyte, 'x'));
  EXPECT_LT(simulation_.get_time() - start_time, 10s);
}

TEST_F(ClientDataTest, HoleIsPunchedQuicklyInALargeSparseFile) {
  for (const std::uint64_t offset : {std::uint64_t{0}, kMaxFileBytes / 2, kMaxFileBytes - 4}) {
    ASSERT_TRUE(run_task(writer_->write({}, file_.id, offset, "data", Via::kHandle)));
  }
  ASSERT_TRUE(run_task(
      writer_->open_file(file_, std::nullopt)->punch_hole({.timeout = 1s}, 1, kMaxFileBytes - 2)));
  EXPECT_EQ(run_task(reader_->get_attributes({}, file_.id, Via::kHandle)).value().allocated_bytes,
            2);
}

TEST_F(ClientDataTest, HoleOverManyExtentsIsPunchedInBoundedMutations) {
  write_records(20'000);
  const std::uint64_t mutation_count = cluster_.get_counter(1, "mutations");
  ASSERT_TRUE(run_task(writer_->open_file(file_, std::nullopt)->punch_hole({}, 0, kMebibyte)));
  EXPECT_EQ(cluster_.get_counter(1, "mutations") - mutation_count, 5);
  EXPECT_EQ(run_task(reader_->get_attributes({}, file_.id, Via::kHandle)).value().allocated_bytes,
            0);
}

TEST_F(ClientDataTest, OutputIsNotOlderThanBufferedBytesThatItsWriterRead) {
  const auto input = writer_->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(input->write({}, 0, "record")));
  ASSERT_TRUE(run_task(input->write_changes({}, 0, "....", ".E.O")));
  ASSERT_EQ(run_task(input->read({}, 0, 100)), "rEcOrd");
  const Attributes output = create_file("output");
  ASSERT_TRUE(run_task(input->flush({})));
  EXPECT_LE(run_task(reader_->get_attributes({}, file_.id, Via::kHandle)).value().modification_time,
            output.modification_time);
}

TEST_F(ClientDataTest, ExtendedAttributeFollowsBufferedWrites) {
  const auto file = writer_->open_file(file_, std::nullopt);
  ASSERT_TRUE(run_task(file->write({}, 0, "data")));
  ASSERT_TRUE(run_task(
      writer_->set_xattr({}, file_.id, "user.complete", "1", XattrCondition::kNone, Via::kHandle)));
  EXPECT_EQ(run_task(reader_->read_file({}, kRootId, "file")).value().data, "data");
}

TEST_F(ClientDataTest, CancelledMutationThatArrivesLateIsNotApplied) {
  for (int count = 0; count < 100; ++count) {  // Opens the connection to the leader.
    ASSERT_TRUE(run_task(reader_->write({}, file_.id, 0, "data", Via::kHandle)));
  }
  for (const std::uint32_t server : cluster_.list_running_servers()) {
    simulation_.get_network().block_direction(reader_.get_process().get_address(),
                                              SimulatedCluster::get_address(server));
  }
  ASSERT_FALSE(
      simulation_.try_run_task(reader_->unlink({.timeout = std::nullopt}, kRootId, "file"), 10ms));
  simulation_.run_for(2100ms);
  simulation_.get_network().heal_partitions();
  simulation_.run_for(5s);
  EXPECT_TRUE(run_task(writer_->lookup({}, kRootId, "file")));
}

TEST_F(ClientDataTest, BackwardSeekInASmallDirectoryKeepsTheSnapshot) {
  for (int index = 0; index < 9; ++index) create_file(std::to_string(index));
  const auto entries = run_task(reader_->read_directory({}, kRootId, 0, 100)).value().entries;
  const auto listing = reader_->open_directory({}, kRootId, {.after_cookie = entries.at(5).cookie});
  EXPECT_THAT(run_task(listing->read_page()).value().entries,
              testing::ElementsAreArray(entries.begin() + 6, entries.end()));
  ASSERT_TRUE(run_task(writer_->unlink({}, kRootId, entries[3].name)));
  listing->seek_after(entries[1].cookie);
  EXPECT_THAT(run_task(listing->read_page()).value().entries,
              testing::ElementsAreArray(entries.begin() + 2, entries.end()));
}

TEST_F(ClientDataTest, CachedListingIsReadInPages) {
  for (std::uint32_t index = 0; index < 2 * kMaxPageEntries; ++index)
    create_file(std::to_string(index));
  const auto count_hits_of_listing = [&] {
    const std::uint64_t hit_count = reader_->get_counters().hit_count;
    const auto listing = reader_->open_directory({}, kRootId, {});
    while (!run_task(listing->read_page()).value().is_last) {
    }
    return reader_->get_counters().hit_count - hit_count;
  };
  simulation_.run_for(1min);
  ASSERT_EQ(count_hits_of_listing(), 0);
  EXPECT_EQ(count_hits_of_listing(), 3);
}

TEST_F(ClientDataTest, DotAndDotDotNeedSearchPermission) {
  ASSERT_TRUE(run_task(writer_->create_directory({}, kRootId, "private", {.mode = 0700})));
  for (const char* path : {"/private/..", "/private/."}) {
    EXPECT_TRUE(run_task(reader_->lookup_path({}, path)));
    EXPECT_TRUE(run_task(reader_->lookup_path({.credentials = {.uid = 1000}}, path))
                    .has_error(Error::kAccessDenied))
        << path;
  }
}

}  // namespace
}  // namespace tetherfs::server
