#include <fmt/core.h>

#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

// `file_` is /c/output/inner/file. Those two directories are in partitions 2 and 1.
class SubtreeBarrierTest : public WriterTest {
 protected:
  SubtreeBarrierTest() {
    EXPECT_TRUE(send(make_rename(a_, "source", inner_, "file")));
    run_for(1s);
  }

  proto::Request make_directory_rename() {
    return add_host(make_rename(c_, "output", c_, "published"));
  }

  // Each level takes a request, so a walk reaches its limit.
  void make_subtree_too_deep() {
    ObjectId directory = output_;
    for (std::uint32_t depth = 0; depth < 30; ++depth) {
      directory = create(make_mkdir(directory, "deep", 1 + depth % 2));
    }
    run_for(1s);
  }

  void expect_wait_for_callback(const Call& rename) {
    const proto::WriterCallback callback = receive_callback();
    EXPECT_EQ(ObjectId{callback.file()}, file_);
    EXPECT_TRUE(is_waiting(rename, 2500ms));
    EXPECT_TRUE(send_update(Update::KEEP, "data"));
    finish_callback(callback);
    ASSERT_FALSE(is_waiting(rename, 200ms));
    EXPECT_TRUE(*rename);
  }

  [[nodiscard]] std::ptrdiff_t count_subtree_reads() const {
    return std::ranges::count_if(delivered_requests_, &proto::Request::has_read_subtree);
  }

  ObjectId output_ = create(make_mkdir(c_, "output", 2));
  ObjectId inner_ = create(make_mkdir(output_, "inner", 1));
};

TEST_F(SubtreeBarrierTest, RenameWaitsForAWriterBelowTheDirectory) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  expect_wait_for_callback(start(make_directory_rename()));
  EXPECT_EQ(lookup(c_, "published").value(), output_);
  EXPECT_EQ(get_counter("writer_scans"), 0);
  EXPECT_EQ(get_counter("writer_callbacks"), 1);
}

TEST_F(SubtreeBarrierTest, ExchangeWaitsForAWriterBelowItsTarget) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  create(make_create(a_, "other"));
  expect_wait_for_callback(
      start(add_host(make_rename(a_, "other", c_, "output", RenameMode::kExchange))));
}

TEST_F(SubtreeBarrierTest, SubtreeOfOnePartitionTakesOneRequest) {
  ObjectId directory = create(make_mkdir(a_, "local", 1));
  for (int depth = 0; depth < 5; ++depth) {
    create(make_create(directory, "file"));
    directory = create(make_mkdir(directory, "child", 1));
  }
  delivered_requests_.clear();
  ASSERT_TRUE(send(add_host(make_rename(a_, "local", a_, "published"))));
  EXPECT_EQ(count_subtree_reads(), 1);
}

TEST_F(SubtreeBarrierTest, WalkContinuesThroughThePagesOfALargeDirectory) {
  for (int index = 0; index < 5000; ++index) create(make_create(inner_, fmt::format("{}", index)));
  for (const char* name : {"0", "1", "2", "3", "4", "5", "6", "7"}) {
    file_ = lookup(inner_, name).value();
    abandon_file();
    EXPECT_TRUE(send(make_directory_rename()).has_error(Error::kFileAbandoned)) << name;
    ASSERT_TRUE(send(make_remove(inner_, name)));
  }
  EXPECT_TRUE(send(make_directory_rename()));
  EXPECT_EQ(get_counter("writer_scans"), 0);
}

TEST_F(SubtreeBarrierTest, DownPartitionOutsideTheSubtreeDelaysNoRename) {
  is_held_ = [](const proto::Request& request) { return request.group() == 0; };
  EXPECT_FALSE(is_waiting(start(make_directory_rename())));
  // The scan needs every partition, so the walk's limit rises instead.
  release_requests();
  ASSERT_TRUE(send(add_host(make_rename(c_, "published", c_, "output"))));
  make_subtree_too_deep();
  is_held_ = [](const proto::Request& request) { return request.group() == 0; };
  EXPECT_FALSE(is_waiting(start(make_directory_rename()), 5s));
}

// A walk of the whole subtree takes longer than the time between two creations.
TEST_F(SubtreeBarrierTest, DownPartitionOutsideAChangingSubtreeDelaysNoRename) {
  make_subtree_too_deep();
  is_held_ = [](const proto::Request& request) { return request.group() == 0; };
  const Call& rename = start(make_directory_rename());
  int count = 0;
  for (; count < 2000 && is_waiting(rename, 10 * FakeReplica::kRoundTrip); ++count)
    create(make_create(inner_, std::to_string(count)));
  ASSERT_LT(count, 2000);
  EXPECT_TRUE(*rename);
}

// After a failed attempt, the walk reads only the changed directories again.
TEST_F(SubtreeBarrierTest, FileThatMovesDuringALaterAttemptIsFound) {
  is_held_ = [](const proto::Request& request) {
    return request.has_read_subtree() && request.group() == 1;
  };
  const Call& rename = start(make_directory_rename());
  while (count_subtree_reads() < 2) ASSERT_TRUE(is_waiting(rename, 10ms));
  ASSERT_TRUE(send(add_host(make_rename(inner_, "file", output_, "file"))));
  ASSERT_TRUE(send_update(Update::REGISTER));
  release_requests();
  expect_wait_for_callback(rename);
  EXPECT_EQ(get_counter("writer_scans"), 0);
}

using KnownIssueSubtreeBarrierTest = SubtreeBarrierTest;

TEST_F(KnownIssueSubtreeBarrierTest, SubtreeThatNeverPausesWaitsForAnotherPartition) {
  is_held_ = [](const proto::Request& request) { return request.group() == 0; };
  const Call& rename = start(make_directory_rename());
  for (int count = 0; count < 4000; ++count) {
    start(make_create(output_, std::to_string(count)));
    ASSERT_TRUE(is_waiting(rename, FakeReplica::kRoundTrip)) << "the known issue did not occur";
  }
  release_requests();
  EXPECT_TRUE(wait_for(rename));
}

TEST_F(SubtreeBarrierTest, FileThatMovesBetweenTwoReadsOfTheWalkIsFound) {
  is_held_ = [](const proto::Request& request) { return request.has_prepare(); };
  const Call& move = start(add_host(make_rename(inner_, "file", output_, "file")));
  run_for(10ms);
  // The move's own barrier has passed, and the walk reads its target before its source.
  is_held_ = [](const proto::Request& request) {
    return request.has_prepare() || (request.has_read_subtree() && request.group() == 1);
  };
  const Call& rename = start(make_directory_rename());
  run_for(10ms);
  is_held_ = [](const proto::Request& request) {
    return request.has_read_subtree() && request.group() == 1;
  };
  ASSERT_TRUE(wait_for(move));
  ASSERT_TRUE(send_update(Update::REGISTER));
  release_requests();
  expect_wait_for_callback(rename);
}

TEST_F(SubtreeBarrierTest, FileWhoseMoveIsNotYetResolvedIsFound) {
  ASSERT_TRUE(send(make_rename(inner_, "file", a_, "source")));
  run_for(1s);
  is_held_ = is_decision;
  ASSERT_TRUE(send(add_host(make_rename(a_, "source", output_, "file"))));
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& rename = start(make_directory_rename());
  run_for(100ms);
  release_requests();
  expect_wait_for_callback(rename);
}

// The parameter is true if a scan must replace the walk.
class SubtreeSearchTest : public SubtreeBarrierTest, public testing::WithParamInterface<bool> {
 protected:
  SubtreeSearchTest() {
    if (GetParam()) make_subtree_too_deep();
  }
  void TearDown() override { EXPECT_EQ(get_counter("writer_scans") > 0, GetParam()); }
};

TEST_P(SubtreeSearchTest, RenameWaitsForAWriterAcrossAFailover) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& rename = start(make_directory_rename());
  EXPECT_TRUE(is_waiting(rename));
  replicas_[3].fail_over();
  EXPECT_TRUE(is_waiting(rename));
  expect_wait_for_callback(rename);
}

TEST_P(SubtreeSearchTest, SilentWriterFailsTheRenameUntilItsFileIsTruncated) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  EXPECT_TRUE(send(make_directory_rename()).has_error(Error::kFileAbandoned));
  EXPECT_EQ(lookup(c_, "output").value(), output_);
  ASSERT_TRUE(send(make_truncation()));
  EXPECT_TRUE(send(make_directory_rename()));
}

TEST_P(SubtreeSearchTest, LostWriteFailsTheRenameThroughASecondLink) {
  ASSERT_TRUE(send(make_rename(inner_, "file", a_, "source")));
  ASSERT_TRUE(send(make_link(file_, output_, "link")));
  ASSERT_TRUE(send_update(Update::REGISTER));
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  run_for(1s);
  EXPECT_TRUE(send(make_directory_rename()).has_error(Error::kWriteLost));
  ASSERT_TRUE(send(make_remove(output_, "link")));
  EXPECT_TRUE(send(make_directory_rename()));
}

TEST_P(SubtreeSearchTest, WriterOutsideTheDirectoryIsNotCalledBack) {
  ASSERT_TRUE(send(make_rename(inner_, "file", c_, "file")));
  run_for(1s);
  ASSERT_TRUE(send_update(Update::REGISTER));
  EXPECT_FALSE(is_waiting(start(make_directory_rename()), 200ms));
  EXPECT_EQ(get_counter("writer_callbacks"), 0);
}

TEST_P(SubtreeSearchTest, PartitionThatTheMapLacksIsSearched) {
  abandon_file();
  cluster_map_.mutable_partitions()->DeleteSubrange(1, kPartitionCount - 1);
  EXPECT_TRUE(send(make_directory_rename()).has_error(Error::kFileAbandoned));
}

INSTANTIATE_TEST_SUITE_P(WalkAndScan, SubtreeSearchTest, testing::Bool());

TEST_F(SubtreeBarrierTest, MarkedFileWithManyLinksBlocksNoOtherDirectory) {
  make_subtree_too_deep();
  file_ = create(make_create(a_, "input"));
  for (int index = 0; index < 600; ++index) {
    const ObjectId directory = create(make_mkdir(a_, std::to_string(index), 1));
    ASSERT_TRUE(send(add_host(make_link(file_, directory, "input"))));
  }
  abandon_file();
  EXPECT_TRUE(send(make_directory_rename()));
  EXPECT_EQ(get_counter("writer_scans"), 1);
}

TEST_F(SubtreeBarrierTest, ConcurrentRenamesShareTheirScans) {
  make_subtree_too_deep();
  std::vector<const Call*> renames(20);
  for (const Call*& rename : renames) rename = &start(make_directory_rename());
  int success_count = 0;
  for (const Call* rename : renames) success_count += wait_for(*rename) ? 1 : 0;
  EXPECT_EQ(success_count, 1);
  EXPECT_LE(get_counter("writer_scans"), 2);
}

}  // namespace
}  // namespace tetherfs::metadata
