#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include <gmock/gmock.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "protocol/chunk_checksum.h"
#include "protocol/extent.h"
#include "protocol/features.h"
#include "unit/client/client_fixture.h"

namespace tetherfs::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;
using Update = proto::WriterUpdate;

// The tree is /inside/nested/file, /empty and /other. Only /other is in the second partition.
constexpr ObjectId kInside{2};
constexpr ObjectId kNested{3};
constexpr ObjectId kEmpty{4};
constexpr ObjectId kFile{5};
constexpr ObjectId kOther = make_object_id(GroupId{1}, 1);

struct MockEntry {
  ObjectId directory;
  const char* name;
  ObjectId id;
  ObjectType type;
};

constexpr std::array<MockEntry, 5> kEntries{{{kRootId, "inside", kInside, ObjectType::kDirectory},
                                             {kRootId, "empty", kEmpty, ObjectType::kDirectory},
                                             {kRootId, "other", kOther, ObjectType::kFile},
                                             {kInside, "nested", kNested, ObjectType::kDirectory},
                                             {kNested, "file", kFile, ObjectType::kFile}}};

void encode_entry(const MockEntry& entry, proto::Entry& message) {
  message.set_id(to_underlying(entry.id));
  message.set_type(to_underlying(entry.type));
}

// Serves a fixed tree. All files share one list of extents, to which every write is appended.
class BufferedFileTest : public ClientTest {
 protected:
  BufferedFileTest() {
    feature_version = protocol::kMaxFeatureVersion;
    answer = [this](const proto::Request& request) {
      if (request.has_write_chunk()) return store_chunk(request.write_chunk());
      if (request.has_read_chunk()) return read_chunk(request.read_chunk());
      if (request.has_mutation()) return apply_mutation(request.mutation());
      return run_query(request.query());
    };
  }

  proto::Response store_chunk(const proto::WriteChunkRequest& request) {
    proto::Response response;
    proto::ChunkReference& chunk = *response.mutable_write_chunk();
    chunk.mutable_id()->set_group(to_underlying(kFirstChunkGroup));
    chunk.mutable_id()->set_counter(++chunk_count);
    chunk.set_length(request.data().size());
    chunks[chunk_count] = request.data();
    return response;
  }

  proto::Response read_chunk(const proto::ReadChunkRequest& request) {
    const auto chunk = chunks.find(request.chunk().counter());
    if (chunk == chunks.end()) return make_error(Error::kChunkExpired);
    proto::Response response;
    proto::ReadChunkReply& reply = *response.mutable_read_chunk();
    reply.set_data(chunk->second.substr(request.offset(), request.length()));
    reply.set_checksum(protocol::compute_data_checksum(reply.data()));
    fetched_bytes += request.length();
    return response;
  }

  proto::Response apply_mutation(const proto::Mutation& mutation) {
    const proto::WriteRequest& write = mutation.write();
    if (mutation.has_write() && write.extents().empty()) {
      if (write.has_writer()) writer_actions.push_back(write.writer().action());
    } else if (write_errors.contains(ObjectId{write.object()})) {
      return make_error(write_errors.at(ObjectId{write.object()}));
    } else {
      mutations.push_back(mutation);
    }
    for (const proto::Extent& extent : write.extents()) {
      extents.push_back(extent);
      file_size = std::max(file_size, protocol::get_end_offset(extent));
    }
    proto::Response response;
    *response.mutable_mutation()->mutable_attributes() = make_file_attributes(write.object());
    return response;
  }

  proto::Response run_query(const proto::Query& query) {
    proto::Response response;
    proto::QueryReply& reply = *response.mutable_query();
    for (const MockEntry& entry : kEntries) {
      if (query.lookup().name() == entry.name) {
        encode_entry(entry, *reply.mutable_lookup()->mutable_entry());
      }
      if (ObjectId{query.read_directory().directory()} == entry.directory) {
        encode_entry(entry, *reply.mutable_read_directory()->add_entries());
      }
    }
    if (query.has_read_directory()) reply.mutable_read_directory()->set_is_last(true);
    for (const std::uint64_t object : query.get_attributes().objects()) {
      *reply.mutable_get_attributes()->add_items()->mutable_attributes() =
          make_file_attributes(object);
    }
    if (query.has_read()) {
      *reply.mutable_read()->mutable_attributes() = make_file_attributes(query.read().object());
      proto::ExtentPage& page = *reply.mutable_read()->mutable_content();
      page.set_end_offset(file_size);
      page.mutable_extents()->Add(extents.begin(), extents.end());
    }
    return response;
  }

  [[nodiscard]] proto::Attributes make_file_attributes(std::uint64_t id) const {
    proto::Attributes attributes;
    attributes.set_id(id);
    attributes.set_type(to_underlying(ObjectType::kFile));
    attributes.set_size(file_size);
    attributes.set_link_count(2);
    attributes.set_change_time(std::ssize(mutations));
    return attributes;
  }

  std::unique_ptr<File> open_file(ObjectId id) { return client->open_file({.id = id}, {}); }

  Result<void> write(File& target, std::uint64_t offset = 0, std::size_t length = 4) {
    return simulation.run_task(target.write({}, offset, std::string(length, 'x')));
  }

  // Changes each byte with an even offset to 'c'.
  Result<void> write_alternating_changes(std::size_t length) {
    const std::string baseline(length, '.');
    std::string data = baseline;
    for (std::size_t offset = 0; offset < length; offset += 2) data[offset] = 'c';
    return simulation.run_task(file->write_changes({}, 0, baseline, data));
  }

  Result<void> flush(File& target) { return simulation.run_task(target.flush({})); }

  Result<void> rename(ObjectId directory, std::string name) {
    return simulation.run_task(
        client->rename({}, directory, std::move(name), kRootId, "new", RenameMode::kReplace));
  }

  // Returns whether each mutation is a write.
  [[nodiscard]] std::vector<bool> list_write_flags() const {
    std::vector<bool> flags;
    flags.reserve(mutations.size());
    for (const proto::Mutation& mutation : mutations) flags.push_back(mutation.has_write());
    return flags;
  }

  std::map<ObjectId, Error> write_errors;
  std::vector<proto::Mutation> mutations;      // Those that succeeded, without the next.
  std::vector<Update::Action> writer_actions;  // Of the writes without extents.
  std::vector<proto::Extent> extents;
  std::uint64_t file_size = 0;
  std::map<std::uint64_t, std::string> chunks;
  std::uint64_t chunk_count = 0;
  std::size_t fetched_bytes = 0;
  std::unique_ptr<File> file = open_file(kFile);
};

TEST_F(BufferedFileTest, SmallWritesCommitInlineAfterADelayWithoutAFlush) {
  for (std::uint64_t offset = 0; offset < 40; offset += 4) ASSERT_TRUE(write(*file, offset));
  EXPECT_THAT(mutations, IsEmpty());
  EXPECT_EQ(simulation.run_task(client->get_attributes({}, kFile, Via::kHandle))->size, 40);
  simulation.run_for(2s);
  ASSERT_THAT(extents, SizeIs(1));
  EXPECT_EQ(extents[0].data(), std::string(40, 'x'));
}

TEST_F(BufferedFileTest, ScatteredWritesShareOneChunkAndOneCommit) {
  for (std::uint64_t index = 100; index > 0; --index) {
    ASSERT_TRUE(write(*file, index * kMebibyte, 4096));
  }
  EXPECT_TRUE(flush(*file));
  EXPECT_THAT(chunks, ElementsAre(Pair(1, SizeIs(100 * 4096))));
  EXPECT_THAT(mutations, SizeIs(1));
  EXPECT_THAT(extents, SizeIs(100));
}

TEST_F(BufferedFileTest, ManyChangesAreMergedIntoTheCurrentBytesAndRepeatedAfterAConflict) {
  ASSERT_TRUE(write(*file, 0, 600));
  ASSERT_TRUE(flush(*file));
  ASSERT_TRUE(write_alternating_changes(600));
  std::size_t attempt_count = 0;
  answer = [&, serve = answer](const proto::Request& request) {
    if (!request.has_mutation() || ++attempt_count > 1) return serve(request);
    extents[0].set_data(std::string(600, 'y'));
    return make_error(Error::kWouldBlock);
  };
  EXPECT_TRUE(flush(*file));
  ASSERT_THAT(extents, SizeIs(2));
  EXPECT_THAT(extents[1].data(), testing::StartsWith("cycy"));
  EXPECT_EQ(mutations.back().write().expected_change_time(), 1);
}

TEST_F(BufferedFileTest, ReadShowsBufferedChangesOverTheCurrentBytes) {
  ASSERT_TRUE(write(*file, 0, 600) && flush(*file));
  ASSERT_TRUE(write_alternating_changes(600));
  EXPECT_EQ(*simulation.run_task(file->read({}, 1, 4)), "xcxc");
}

TEST_F(BufferedFileTest, WriterWaitsWhileItsBufferIsFullAndCommitsKeepTheOrder) {
  write_errors[kFile] = Error::kOverloaded;
  std::uint64_t offset = 0;
  while (offset < 1024 * kMebibyte && write(*file, offset, kMebibyte)) offset += kMebibyte;
  EXPECT_EQ(offset, 64 * kMebibyte);
  write_errors.clear();
  EXPECT_TRUE(flush(*file));
  EXPECT_EQ(file_size, offset);
  EXPECT_TRUE(std::ranges::is_sorted(extents, {}, &proto::Extent::offset));
  EXPECT_LE(mutations.size(), 2);
}

TEST_F(BufferedFileTest, UnavailablePartitionLeavesBufferSpaceForOthers) {
  for (std::uint64_t serial = 10; serial < 14; ++serial) {
    const ObjectId id = make_object_id(GroupId{1}, serial);
    write_errors[id] = Error::kOverloaded;
    ASSERT_TRUE(write(*open_file(id), 0, 64 * kMebibyte));
  }
  ASSERT_TRUE(write(*open_file(kOther)).has_error(Error::kUnavailable));
  EXPECT_TRUE(write(*file, 0, 16 * kMebibyte) && flush(*file));
}

TEST_F(BufferedFileTest, ExpiredChunkIsUploadedAgainUnderANewRequestId) {
  write_errors[kFile] = Error::kChunkExpired;
  ASSERT_TRUE(write(*file, 0, kMaxChunkBytes));
  ASSERT_TRUE(simulation.run_until([&] { return chunk_count == 2; }, 10s));
  write_errors.clear();
  EXPECT_TRUE(flush(*file));
  ASSERT_THAT(extents, SizeIs(1));
  EXPECT_EQ(extents[0].slice().chunk().id().counter(), 2);
  EXPECT_EQ(mutations[0].id().sequence(), 4);  // The fence and the registration precede both.
}

TEST_F(BufferedFileTest, RandomReadsFetchOnlyTheirBytesAndSequentialReadsPrefetch) {
  constexpr std::size_t kFileBytes = 16 * kMebibyte;
  ASSERT_TRUE(write(*file, 0, kFileBytes) && flush(*file));
  for (const std::uint64_t index : {9, 2, 14, 5}) {
    ASSERT_TRUE(simulation.run_task(file->read({}, index * kMebibyte, 100)));
  }
  EXPECT_EQ(std::exchange(fetched_bytes, 0), 400);
  for (std::uint64_t offset = 0; offset < kFileBytes; offset += kMebibyte) {
    ASSERT_TRUE(simulation.run_task(file->read({}, offset, kMebibyte)));
    simulation.run_for(100ms);
    if (offset == kFileBytes / 2) EXPECT_EQ(fetched_bytes, kFileBytes);
  }
  EXPECT_EQ(fetched_bytes, kFileBytes);
}

TEST_F(BufferedFileTest, RepeatedReadsOfOneRegionFetchItOnce) {
  ASSERT_TRUE(write(*file, 0, 4 * kMebibyte) && flush(*file));
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const std::uint64_t offset = kMebibyte + index * 77'777 % (kMebibyte - 100);
    ASSERT_EQ(simulation.run_task(file->read({}, offset, 100)), std::string(100, 'x'));
  }
  EXPECT_EQ(fetched_bytes, 300 + kMebibyte);
}

TEST_F(BufferedFileTest, ReadFollowsAReplacedChunkAndReportsAMissingOne) {
  ASSERT_TRUE(write(*file, 0, kMebibyte) && flush(*file));
  ASSERT_EQ(simulation.run_task(file->read({}, 0, 2)), "xx");
  chunks = {{2, std::string(kMebibyte, 'y')}};
  extents[0].mutable_slice()->mutable_chunk()->mutable_id()->set_counter(2);
  EXPECT_EQ(simulation.run_task(file->read({}, 2, 2)), "yy");
  chunks.clear();
  EXPECT_TRUE(simulation.run_task(file->read({}, 4, 2)).has_error(Error::kCorrupt));
}

TEST_F(BufferedFileTest, ReadRetriesAChunkThatWasRefusedBeforeAnAttributeChange) {
  ASSERT_TRUE(write(*file, 0, kMebibyte) && flush(*file));
  int refusal_count = 0;
  answer = [&, default_answer = answer](const proto::Request& request) {
    if (!request.has_read_chunk() || refusal_count == 2) return default_answer(request);
    ++refusal_count;
    mutations.emplace_back();  // Advances the change time.
    return make_error(Error::kChunkExpired);
  };
  EXPECT_EQ(simulation.run_task(file->read({}, 0, 2)), "xx");
  EXPECT_EQ(refusal_count, 2);
}

TEST_F(BufferedFileTest, ReadFinishesWhileOneChunkAfterAnotherIsCompacted) {
  constexpr std::size_t kChunkCount = 20;
  constexpr std::size_t kChunkBytes = 2 * kMaxInlineBytes;
  for (std::size_t index = 0; index < kChunkCount; ++index) {
    ASSERT_TRUE(write(*file, index * kChunkBytes, kChunkBytes) && flush(*file));
  }
  std::size_t compacted_count = 0;
  answer = [&, serve = answer](const proto::Request& request) {
    proto::Response response = serve(request);
    if (request.query().has_read() && compacted_count < kChunkCount) {
      proto::ChunkId& id =
          *extents[compacted_count++].mutable_slice()->mutable_chunk()->mutable_id();
      chunks[++chunk_count] = chunks.extract(id.counter()).mapped();
      id.set_counter(chunk_count);
    }
    return response;
  };
  EXPECT_TRUE(simulation.run_task(file->read({}, 0, kChunkCount * kChunkBytes)) ==
              std::string(kChunkCount * kChunkBytes, 'x'));
  EXPECT_LE(fetched_bytes, 2 * kChunkCount * kChunkBytes);
}

TEST_F(BufferedFileTest, ReadThatOverlapsATruncationReturnsNoZeros) {
  ASSERT_TRUE(write(*file) && flush(*file) && write(*file, 4));
  answer = [&, serve = answer](const proto::Request& request) {
    if (request.mutation().has_set_attributes()) {
      extents.clear();
      file_size = 0;
    }
    return request.has_query() && file_size > 0 ? make_error(Error::kInterrupted) : serve(request);
  };
  std::optional<Result<std::string>> data;
  scope.spawn(store_result(file->read({}, 0, 4), data));
  ASSERT_TRUE(simulation.run_task(client->set_attributes({}, kFile, {.size = 0}, Via::kHandle)));
  simulation.run_for(5s);
  EXPECT_EQ(data.value().value(), "");
}

// The last commit has released the registration, so another client truncates the file to 1 byte
// without a callback. Only then does the reply to that commit arrive.
class UnansweredCommitTest : public BufferedFileTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(write(*file, 0, 1) && flush(*file) && write(*file, 4));
    const proto::Response commit_reply = answer(make_commit());
    extents.pop_back();
    file_size = 1;
    mutations.emplace_back();
    answer = [this, commit_reply, serve = answer](const proto::Request& request) {
      if (request.has_query()) return serve(request);
      return is_reply_delayed_ ? make_error(Error::kInterrupted) : commit_reply;
    };
  }

  static proto::Request make_commit() {
    proto::Request request;
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(kFile));
    write.add_extents()->set_offset(4);
    write.mutable_extents(0)->set_data("xxxx");
    return request;
  }

  template <typename T>
  T run_during_commit(Task<Result<T>> call) {
    std::optional<Result<void>> flushed;
    scope.spawn(store_result(file->flush({}), flushed));
    simulation.run_for(100ms);
    EXPECT_EQ(requests.back().mutation().write().writer().action(), Update::RELEASE);
    std::optional<Result<T>> result;
    scope.spawn(store_result(std::move(call), result));
    simulation.run_for(100ms);
    is_reply_delayed_ = false;
    simulation.run_for(5s);
    EXPECT_TRUE(flushed.value());
    return result.value().value();
  }

 private:
  bool is_reply_delayed_ = true;
};

TEST_F(UnansweredCommitTest, ReadAfterARemoteTruncationReturnsNoZeros) {
  EXPECT_EQ(run_during_commit(file->read({}, 0, 8)), "x");
}

TEST_F(UnansweredCommitTest, AttributesAfterARemoteTruncationHaveItsSize) {
  EXPECT_EQ(run_during_commit(client->get_attributes({}, kFile, Via::kHandle)).size, 1);
}

TEST_F(BufferedFileTest, AttributesThatACommitOvertookKeepItsSize) {
  ASSERT_TRUE(write(*file));
  bool is_query_delayed = true;
  answer = [&, serve = answer](const proto::Request& request) {
    return is_query_delayed && request.has_query() ? make_error(Error::kInterrupted)
                                                   : serve(request);
  };
  std::optional<Result<Attributes>> attributes;
  scope.spawn(store_result(client->get_attributes({}, kFile, Via::kHandle), attributes));
  ASSERT_TRUE(flush(*file));
  file.reset();
  mutations.clear();
  file_size = 0;
  is_query_delayed = false;
  simulation.run_for(5s);
  EXPECT_EQ(attributes.value().value().size, 4);
}

TEST_F(BufferedFileTest, WritesThatAForcedRecoveryDiscardedAreNotServed) {
  ASSERT_TRUE(write(*file, 0, 8) && flush(*file));
  ASSERT_EQ(simulation.run_task(file->read({}, 0, 2)), "xx");
  mutations.clear();
  file_size = 6;
  extents[0].set_length(6);
  extents[0].set_data("before");
  EXPECT_EQ(simulation.run_task(client->get_attributes({}, kFile, Via::kHandle))->size, 6);
  EXPECT_EQ(simulation.run_task(file->read({}, 2, 2)), "fo");
}

TEST_F(BufferedFileTest, RenameOfCleanFilesSendsOneConditionalMutation) {
  ASSERT_TRUE(write(*file) && flush(*file));
  requests.clear();
  EXPECT_TRUE(rename(kRootId, "inside"));
  // The queries find the source and its change time, which are the rename's condition.
  ASSERT_THAT(requests, SizeIs(3));
  EXPECT_TRUE(requests[0].query().has_lookup() && requests[1].query().has_get_attributes());
  EXPECT_TRUE(requests.back().mutation().rename().has_expected_source());
}

TEST_F(BufferedFileTest, RenameLinkAndAttributeChangesFollowEarlierWrites) {
  ASSERT_TRUE(write(*file) && rename(kNested, "file"));
  ASSERT_TRUE(write(*file) && simulation.run_task(client->rename({}, kRootId, "empty", kNested,
                                                                 "file", RenameMode::kExchange)));
  ASSERT_TRUE(write(*file) && simulation.run_task(client->create_link({}, kFile, kRootId, "new")));
  ASSERT_TRUE(write(*file) &&
              simulation.run_task(client->set_attributes({}, kFile, {.mode = 0}, Via::kHandle)));
  EXPECT_THAT(list_write_flags(), ElementsAre(true, false, true, false, true, false, true, false));
  EXPECT_TRUE(mutations.back().has_set_attributes());
}

TEST_F(BufferedFileTest, AttributeChangeThatTimesOutBehindAWriteIsNeverApplied) {
  ASSERT_TRUE(write(*file) && flush(*file));
  for (const bool needs_upload : {true, false}) {
    ASSERT_TRUE(write(*file, 0, needs_upload ? kMaxInlineBytes + 1 : 1));
    const auto serve = std::exchange(
        answer, [](const proto::Request&) { return make_error(Error::kInterrupted); });
    const auto changed = simulation.run_task(
        client->set_attributes({.timeout = 1s}, kFile, {.mode = 0}, Via::kHandle));
    EXPECT_TRUE(changed.has_error(Error::kUnavailable));
    answer = serve;
    ASSERT_TRUE(flush(*file));
    EXPECT_TRUE(mutations.back().has_write());
    EXPECT_FALSE(mutations.back().write().has_attribute_changes());
  }
}

TEST_F(BufferedFileTest, LostWriteIsReportedBeforeItsErrorIsRepeatedUntilTruncation) {
  write_errors[kFile] = Error::kNoSpace;
  ASSERT_TRUE(write(*file));
  EXPECT_TRUE(flush(*file).has_error(Error::kNoSpace));
  EXPECT_THAT(writer_actions, ElementsAre(Update::REGISTER, Update::REPORT_LOSS));
  write_errors.clear();
  EXPECT_TRUE(write(*file).has_error(Error::kNoSpace));
  EXPECT_TRUE(flush(*file).has_error(Error::kNoSpace));
  EXPECT_TRUE(flush(*open_file(kFile)));
  EXPECT_THAT(mutations, IsEmpty());
  ASSERT_TRUE(simulation.run_task(client->set_attributes({}, kFile, {.size = 0}, Via::kHandle)));
  EXPECT_TRUE(write(*file) && flush(*file));
}

TEST_F(BufferedFileTest, LossWhoseReportIsRefusedBlocksPublicationAndIsReportedLater) {
  ASSERT_TRUE(write(*file));
  const auto serve = answer;
  answer = [&](const proto::Request& request) {
    return request.mutation().has_write() ? make_error(Error::kNoSpace) : serve(request);
  };
  EXPECT_TRUE(flush(*file).has_error(Error::kNoSpace));
  file.reset();
  simulation.run_for(1min);
  EXPECT_TRUE(rename(kNested, "file").has_error(Error::kNoSpace));
  EXPECT_TRUE(simulation.run_task(client->create_link({}, kFile, kRootId, "new"))
                  .has_error(Error::kNoSpace));
  EXPECT_THAT(mutations, IsEmpty());
  answer = serve;
  simulation.run_for(2s);
  EXPECT_THAT(writer_actions, ElementsAre(Update::REGISTER, Update::REPORT_LOSS));
}

TEST_F(BufferedFileTest, WriteWhoseRegistrationIsRefusedCountsAsLost) {
  answer = [serve = answer](const proto::Request& request) {
    const bool is_register = request.mutation().write().writer().action() == Update::REGISTER;
    return is_register ? make_error(Error::kTooManyWriters) : serve(request);
  };
  EXPECT_TRUE(write(*file).has_error(Error::kTooManyWriters));
  EXPECT_THAT(writer_actions, testing::Contains(Update::REPORT_LOSS));
}

TEST_F(BufferedFileTest, WriteThatWaitedForSpaceIsNotStoredBehindLostWrites) {
  write_errors[kFile] = Error::kOverloaded;
  ASSERT_TRUE(write(*file, 0, 64 * kMebibyte));
  scope.spawn(store_result(file->write({}, 64 * kMebibyte, "tail"), background_result));
  answer = [serve = answer](const proto::Request& request) {
    const bool has_chunk =
        std::ranges::any_of(request.mutation().write().extents(), &proto::Extent::has_slice);
    return has_chunk ? make_error(Error::kNoSpace) : serve(request);
  };
  write_errors.clear();
  simulation.run_for(10s);
  EXPECT_TRUE(background_result.value().has_error(Error::kNoSpace));
  EXPECT_EQ(file_size, 0);
}

TEST_F(BufferedFileTest, WriteBackThatTimesOutIsReportedAsLost) {
  const auto evict = []() -> Task<void> { co_return; };
  file = client->open_file({.id = kFile}, ExternalCache{.evict = evict, .is_writable = true});
  write_errors[kFile] = Error::kOverloaded;
  ASSERT_TRUE(write(*file, 0, 64 * kMebibyte));
  ASSERT_FALSE(write_alternating_changes(4));
  write_errors.clear();
  EXPECT_TRUE(flush(*file).has_error(Error::kOutcomeUnknown));
  EXPECT_THAT(writer_actions, testing::Contains(Update::REPORT_LOSS));
}

// The client refuses until the servers accept its report of the loss, and the servers afterwards.
TEST_F(BufferedFileTest, PublicationAfterAWriteWithAnUnknownOutcomeHasADefiniteError) {
  const auto expect_refusals = [&] {
    EXPECT_TRUE(rename(kNested, "file").has_error(Error::kWriteLost));
    EXPECT_TRUE(rename(kRootId, "inside").has_error(Error::kWriteLost));
    EXPECT_TRUE(simulation.run_task(client->create_link({}, kFile, kRootId, "new"))
                    .has_error(Error::kWriteLost));
  };
  ASSERT_TRUE(write(*file));
  const auto serve = answer;
  answer = [&](const proto::Request& request) {
    if (!request.mutation().has_write()) return serve(request);
    const bool is_report = request.mutation().write().writer().action() == Update::REPORT_LOSS;
    return make_error(is_report ? Error::kNoSpace : Error::kOutcomeUnknown);
  };
  ASSERT_TRUE(flush(*file).has_error(Error::kOutcomeUnknown));
  file.reset();
  expect_refusals();

  answer = [&](const proto::Request& request) {
    const bool is_publication = request.mutation().has_rename() || request.mutation().has_link();
    return is_publication ? make_error(Error::kWriteLost) : serve(request);
  };
  simulation.run_for(1min);
  ASSERT_THAT(writer_actions, testing::Contains(Update::REPORT_LOSS));
  expect_refusals();
  answer = serve;
}

TEST_F(BufferedFileTest, TruncationKeepsTheErrorOfAWriteThatIsLostMeanwhile) {
  bool is_truncation_delayed = true;
  answer = [&, serve = answer](const proto::Request& request) {
    const bool is_delayed = is_truncation_delayed && request.mutation().has_set_attributes();
    return is_delayed ? make_error(Error::kInterrupted) : serve(request);
  };
  std::optional<Result<Attributes>> truncated;
  scope.spawn(
      store_result(client->set_attributes({}, kFile, {.size = 0}, Via::kHandle), truncated));
  write_errors[kFile] = Error::kNoSpace;
  ASSERT_TRUE(write(*file));
  simulation.run_for(5s);
  is_truncation_delayed = false;
  simulation.run_for(5s);
  ASSERT_TRUE(truncated.value());
  EXPECT_TRUE(flush(*file).has_error(Error::kNoSpace));
}

TEST_F(BufferedFileTest, LostWriteIsLoggedToStandardError) {
  write_errors[kFile] = Error::kNoSpace;
  testing::internal::CaptureStderr();
  EXPECT_FALSE(write(*file) && flush(*file));
  EXPECT_THAT(testing::internal::GetCapturedStderr(), testing::HasSubstr("were lost"));
}

TEST_F(BufferedFileTest, UnreportedErrorReachesOneLaterFlushUnlessTheBytesWereWrittenAgain) {
  const auto lose_write = [&] {
    write_errors[kFile] = Error::kLockLost;
    ASSERT_TRUE(write(*open_file(kFile), 4, 8));
    simulation.run_for(1min);
    write_errors.clear();
    file = open_file(kFile);
  };
  lose_write();
  ASSERT_TRUE(write(*file, 0, 11));
  EXPECT_TRUE(flush(*file).has_error(Error::kLockLost));
  EXPECT_TRUE(flush(*file));
  lose_write();
  ASSERT_TRUE(write(*file, 8, 4) && write(*file, 4, 4));
  EXPECT_TRUE(flush(*file));
}

TEST_F(BufferedFileTest, UnavailableFileDelaysNoRenameOfAnotherFile) {
  write_errors[kOther] = Error::kOverloaded;
  ASSERT_TRUE(write(*open_file(kOther)));
  ASSERT_TRUE(write(*file) && rename(kNested, "file"));
  EXPECT_TRUE(rename(kRootId, "other").has_error(Error::kUnavailable));
  EXPECT_THAT(list_write_flags(), ElementsAre(true, false));
  write_errors.clear();
  EXPECT_TRUE(simulation.run_task(client->drain_writes({}, std::nullopt)));
  EXPECT_THAT(mutations, SizeIs(3));
}

}  // namespace
}  // namespace tetherfs::client
