#include <algorithm>

#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {
namespace {

using std::chrono::milliseconds;

// The parameter is ServiceOptions::commits_in_parallel.
class TransactionTest : public ThreeDirectoryTest, public testing::WithParamInterface<bool> {
 protected:
  TransactionTest() : ThreeDirectoryTest(GetParam()) {}

  // Starts as many directory moves as the shard admits. They wait for partition 2.
  void occupy_move_slots() {
    const std::size_t move_limit = ServiceOptions().max_directory_moves;
    for (std::size_t index = 0; index < move_limit; ++index) {
      create(make_mkdir(a_, std::to_string(index), 1));
    }
    is_held_ = [](const proto::Request& request) { return request.group() == 2; };
    for (std::size_t index = 0; index < move_limit; ++index) {
      start(make_rename(a_, std::to_string(index), b_, std::to_string(index)));
    }
  }
};

INSTANTIATE_TEST_SUITE_P(, TransactionTest, testing::Bool());

TEST_P(TransactionTest, RenameWithinADirectoryIsOneLogEntry) {
  const LogIndex index = replicas_[1].get_applied_index();
  ASSERT_TRUE(send(make_rename(a_, "source", a_, "target")));
  EXPECT_EQ(replicas_[1].get_applied_index(), index + 1);
}

TEST_P(TransactionTest, RenameSpansFourPartitions) {
  const ObjectId moved = create(make_create(kRootId, "moved"));
  const ObjectId replaced = create(make_create(c_, "replaced"));
  ASSERT_TRUE(send(make_rename(kRootId, "moved", a_, "x")));
  ASSERT_TRUE(send(make_rename(c_, "replaced", b_, "y")));

  ASSERT_TRUE(send(make_rename(a_, "x", b_, "y")));
  EXPECT_TRUE(lookup(a_, "x").has_error(Error::kNotFound));
  EXPECT_EQ(lookup(b_, "y").value(), moved);
  EXPECT_EQ(resolve_path(moved).value(), "/b/y");
  EXPECT_TRUE(get_attributes(replaced).has_error(Error::kStale));
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_P(TransactionTest, ReadsWaitForACommittedIntent) {
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  const Call& target_lookup = start(make_lookup(b_, "target"));
  const Call& listing = start(make_listing(b_));
  EXPECT_TRUE(lookup(b_, "unrelated").has_error(Error::kNotFound));
  run_for(milliseconds(500));
  EXPECT_FALSE(target_lookup || listing);

  release_requests();
  EXPECT_EQ(wait_for(target_lookup).value().query().lookup().entry().id(), to_underlying(file_));
  EXPECT_EQ(wait_for(listing).value().query().read_directory().entries_size(), 1);
}

TEST_P(TransactionTest, PendingInsertKeepsADirectoryFromBeingRemoved) {
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  const Call& removal = start(make_remove(kRootId, "b", true));
  run_for(milliseconds(50));
  release_requests();
  EXPECT_TRUE(wait_for(removal).has_error(Error::kNotEmpty));
}

TEST_P(TransactionTest, NewHomeLeaderDeliversTheCommit) {
  ASSERT_EQ(count_transaction_records(), 0);
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  replicas_[1].fail_over();
  replicas_[2].fail_over();
  is_held_ = [](const proto::Request& request) { return request.has_inquire(); };
  EXPECT_EQ(lookup(b_, "target").value(), file_);
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_P(TransactionTest, ParticipantLearnsTheCommitByInquiry) {
  is_held_ = [](const proto::Request& request) { return request.has_resolve(); };
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "target")));
  EXPECT_EQ(lookup(b_, "target").value(), file_);
}

TEST_P(TransactionTest, IntentOfAFailedCoordinatorIsAborted) {
  replicas_[1].set_commit_delay(milliseconds(10));  // The failure also precedes any staging.
  const LogIndex index = replicas_[2].get_applied_index();
  start(make_rename(a_, "source", b_, "target"));
  ASSERT_TRUE(simulation_.run_until([&] { return replicas_[2].get_applied_index() > index; },
                                    milliseconds(100)));
  is_held_ = [](const proto::Request& request) { return request.has_mutation(); };
  replicas_[1].fail_over();
  EXPECT_TRUE(lookup(b_, "target").has_error(Error::kNotFound));
  EXPECT_EQ(lookup(a_, "source").value(), file_);
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_P(TransactionTest, DuplicateOfEachInternalMessageHasNoEffect) {
  delivered_requests_.clear();
  ASSERT_TRUE(send(make_link(file_, b_, "second")));
  ASSERT_TRUE(send(make_rename(b_, "second", c_, "third")));
  ASSERT_TRUE(send(make_remove(c_, "third")));
  ASSERT_EQ(count_transaction_records(), 0);

  for (const proto::Request& request : std::exchange(delivered_requests_, {})) {
    EXPECT_TRUE(send(request));
  }
  EXPECT_EQ(count_transaction_records(), 0);
  EXPECT_EQ(get_attributes(file_).value().link_count, 1);
  EXPECT_EQ(get_attributes(c_).value().size, 0);
}

TEST_P(TransactionTest, LateDuplicatePrepareIsDroppedWhileTheCommitRecordExists) {
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_link(file_, b_, "second")));
  const auto prepare = std::ranges::find_if(delivered_requests_, [](const auto& request) {
    return request.prepare().step().has_add_link();
  });
  ASSERT_TRUE(send(*prepare));
  release_requests();
  EXPECT_EQ(get_attributes(file_).value().link_count, 2);
}

TEST_P(TransactionTest, RepeatedPrepareDoesNotWaitBehindARequestThatItBlocks) {
  is_held_ = is_decision;
  proto::Request request;
  request.set_group(2);
  proto::PrepareRequest& prepare = *request.mutable_prepare();
  prepare.mutable_attempt()->set_home(1);
  prepare.mutable_priority()->set_time(INT64_MAX);
  prepare.mutable_step()->set_object(to_underlying(b_));
  prepare.mutable_step()->mutable_inspect_entry()->set_name("target");
  prepare.set_is_only_lock(true);
  ASSERT_TRUE(send(request));
  const Call& older_lookup = start(make_lookup(b_, "target"));
  run_for(milliseconds(10));
  ASSERT_FALSE(older_lookup);

  const Call& repeated_prepare = start(request);
  run_for(milliseconds(10));
  EXPECT_TRUE(repeated_prepare.has_value());
}

TEST_P(TransactionTest, AbortedMkdirFreesItsNumber) {
  const Call& first = start(make_mkdir(a_, "directory", 2));
  const Call& second = start(make_mkdir(a_, "directory", 2));
  EXPECT_NE(wait_for(first).has_value(), wait_for(second).has_value());
  EXPECT_EQ(count_transaction_records(), 0);
  EXPECT_EQ(partitions_[2]->get_object_count(), 2);
}

TEST_P(TransactionTest, DirectoryCannotMoveBelowItself) {
  const ObjectId child = create(make_mkdir(a_, "child", 2));
  const ObjectId grandchild = create(make_mkdir(child, "grandchild", 3));
  EXPECT_TRUE(send(make_rename(kRootId, "a", a_, "x")).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(send(make_rename(kRootId, "a", grandchild, "x")).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(send(make_rename(child, "grandchild", kRootId, "a", RenameMode::kExchange))
                  .has_error(Error::kInvalidArgument));
  EXPECT_EQ(resolve_path(grandchild).value(), "/a/child/grandchild");
  EXPECT_EQ(count_transaction_records(), 0);
}

TEST_P(TransactionTest, KnownCycleIsRefusedWithoutAnIntent) {
  const ObjectId child = create(make_mkdir(a_, "child", 2));
  ASSERT_TRUE(send(make_rename(kRootId, "a", child, "x")).has_error(Error::kInvalidArgument));
  delivered_requests_.clear();

  const proto::Request move = make_rename(kRootId, "a", child, "x");
  EXPECT_TRUE(send(move).has_error(Error::kInvalidArgument));
  EXPECT_FALSE(std::ranges::any_of(delivered_requests_, &proto::Request::has_prepare));

  // The cached route is now outdated, and the refusal is a stored reply.
  ASSERT_TRUE(send(make_rename(a_, "child", b_, "child")));
  EXPECT_TRUE(send(move).has_error(Error::kInvalidArgument));
  EXPECT_TRUE(send(make_rename(kRootId, "a", child, "x")));
}

TEST_P(TransactionTest, KnownCycleIsNotRevealedWithoutSearchPermission) {
  const ObjectId child = create(make_mkdir(a_, "child", 2));
  ASSERT_TRUE(send(make_chmod(child, 0700)));
  ASSERT_TRUE(send(make_rename(kRootId, "a", child, "x")).has_error(Error::kInvalidArgument));
  caller_.set_uid(1000);
  EXPECT_TRUE(send(make_rename(kRootId, "a", child, "x")).has_error(Error::kAccessDenied));
}

// The second parameter tells whether each rename needs a second intent, on the link of its file.
class RenamesOntoOneNameTest : public ThreeDirectoryTest,
                               public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  RenamesOntoOneNameTest() : ThreeDirectoryTest(std::get<0>(GetParam())) {}
};

TEST_P(RenamesOntoOneNameTest, WorkGrowsLinearly) {
  constexpr int kWriterCount = 300;
  const bool is_file_remote = std::get<1>(GetParam());
  for (int index = 0; index < kWriterCount; ++index) {
    const std::string name = std::to_string(index);
    create(make_create(is_file_remote ? c_ : a_, name));
    if (is_file_remote) ASSERT_TRUE(send(make_rename(c_, name, a_, name)));
  }
  delivered_requests_.clear();
  std::vector<const Call*> renames;
  renames.reserve(kWriterCount);
  for (int index = 0; index < kWriterCount; ++index) {
    renames.push_back(&start(make_rename(a_, std::to_string(index), b_, "target")));
  }
  for (const Call* rename : renames) ASSERT_TRUE(wait_for(*rename));
  EXPECT_LT(get_counter("lock_waiters_examined"), 10 * kWriterCount);
  EXPECT_LT(std::ranges::count_if(delivered_requests_, &proto::Request::has_prepare),
            10 * kWriterCount);
}

INSTANTIATE_TEST_SUITE_P(, RenamesOntoOneNameTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(TransactionTest, RingOfConcurrentMovesLeavesExactlyOneRefused) {
  constexpr int kRingSize = 12;
  std::vector<ObjectId> inner_directories;
  for (int index = 0; index < kRingSize; ++index) {
    const ObjectId outer = create(make_mkdir(kRootId, std::to_string(index), index));
    inner_directories.push_back(create(make_mkdir(outer, "inner", index + 1)));
  }
  std::vector<const Call*> moves;
  moves.reserve(kRingSize);
  for (int index = 0; index < kRingSize; ++index) {
    const ObjectId new_parent = inner_directories[(index + 1) % kRingSize];
    moves.push_back(&start(make_rename(kRootId, std::to_string(index), new_parent, "moved")));
  }
  EXPECT_EQ(std::ranges::count_if(moves, [&](const Call* move) { return !wait_for(*move); }), 1);
  for (const ObjectId directory : inner_directories) EXPECT_TRUE(resolve_path(directory));
  EXPECT_GT(get_counter("transaction_restarts"), 0);
}

TEST_P(TransactionTest, MoveDoesNotWaitForAnUnrelatedMoveOfAnAncestor) {
  const ObjectId inner = create(make_mkdir(a_, "inner", 2));
  const ObjectId destination = create(make_mkdir(inner, "destination", 1));
  create(make_mkdir(c_, "leaf", 3));
  ASSERT_EQ(count_transaction_records(), 0);
  is_held_ = [](const proto::Request& request) {
    return is_decision(request) && (request.group() == 2 || request.has_inquire());
  };
  ASSERT_TRUE(send(make_rename(a_, "inner", kRootId, "inner")));

  EXPECT_TRUE(send(make_rename(c_, "leaf", destination, "leaf")));
  EXPECT_EQ(get_counter("transaction_restarts"), 0);
}

TEST_P(TransactionTest, MoveFindsACycleThroughACommittedIntent) {
  const ObjectId inner = create(make_mkdir(a_, "inner", 2));
  const ObjectId destination = create(make_mkdir(inner, "destination", 1));
  // Caches the chain of `destination`, which does not pass /c yet.
  create(make_mkdir(b_, "leaf", 2));
  ASSERT_TRUE(send(make_rename(b_, "leaf", destination, "leaf")));
  ASSERT_EQ(count_transaction_records(), 0);
  is_held_ = is_decision;
  ASSERT_TRUE(send(make_rename(a_, "inner", c_, "inner")));

  const Call& move = start(make_rename(kRootId, "c", destination, "c"));
  run_for(milliseconds(50));
  release_requests();
  EXPECT_TRUE(wait_for(move).has_error(Error::kInvalidArgument));
}

TEST_P(TransactionTest, ConcurrentMovesShareTheReadsOfTheirAncestors) {
  constexpr int kDepth = 20;
  constexpr int kMoveCount = 100;
  ObjectId destination = b_;
  for (int level = 0; level < kDepth; ++level) {
    destination = create(make_mkdir(destination, "level", level));
  }
  for (int index = 0; index < kMoveCount; ++index) create(make_mkdir(a_, std::to_string(index), 1));

  std::vector<const Call*> moves;
  moves.reserve(kMoveCount);
  for (int index = 0; index < kMoveCount; ++index) {
    const std::string name = std::to_string(index);
    moves.push_back(&start(make_rename(a_, name, destination, name)));
  }
  for (const Call* move : moves) EXPECT_TRUE(wait_for(*move));
  EXPECT_LT(get_counter("parent_link_reads"), kDepth * kMoveCount / 10);
}

TEST_P(TransactionTest, MovesAboveTheLimitQueueForAtMostASecond) {
  create(make_mkdir(a_, "last", 1));
  occupy_move_slots();
  const Call& directory_move = start(make_rename(a_, "last", c_, "last"));
  const Call& file_move = start(make_rename(a_, "source", c_, "file"));

  run_for(milliseconds(100));
  EXPECT_TRUE(file_move && *file_move);
  EXPECT_FALSE(directory_move);
  run_for(milliseconds(1000));
  EXPECT_TRUE(directory_move && *directory_move);
}

TEST_P(TransactionTest, LongQueueOfDirectoryMovesAdmitsTheOldest) {
  const std::size_t max_queue_length = 2 * ServiceOptions().max_directory_moves;
  const auto get_name = [](std::size_t index) { return "queued-" + std::to_string(index); };
  for (std::size_t index = 0; index <= max_queue_length; ++index) {
    create(make_mkdir(a_, get_name(index), 1));
  }
  occupy_move_slots();
  const auto start_move = [&](std::size_t index) -> const Call& {
    return start(make_rename(a_, get_name(index), c_, get_name(index)));
  };
  const Call& oldest_move = start_move(0);
  run_for(milliseconds(10));
  for (std::size_t index = 1; index < max_queue_length; ++index) start_move(index);
  run_for(milliseconds(100));
  ASSERT_FALSE(oldest_move);

  const Call& newest_move = start_move(max_queue_length);
  run_for(milliseconds(100));
  EXPECT_TRUE(oldest_move && *oldest_move);
  EXPECT_FALSE(newest_move);
}

TEST_P(TransactionTest, ExchangeWithADirectoryQueuesAsAMoveAndHoldsNoLockMeanwhile) {
  const ObjectId directory = create(make_mkdir(c_, "directory", 3));
  occupy_move_slots();
  const Call& exchange = start(make_rename(a_, "source", c_, "directory", RenameMode::kExchange));

  run_for(milliseconds(100));
  EXPECT_EQ(lookup(c_, "directory").value(), directory);
  EXPECT_EQ(lookup(a_, "source").value(), file_);
  EXPECT_FALSE(exchange);
  EXPECT_TRUE(wait_for(exchange));
  EXPECT_EQ(resolve_path(directory).value(), "/a/source");
}

TEST_P(TransactionTest, ListingIsNotStarvedByAStreamOfRenames) {
  constexpr int kRenameCount = 400;
  for (int index = 0; index < kRenameCount; ++index) create(make_create(a_, std::to_string(index)));
  const Call* listing = nullptr;
  for (int index = 0; index < kRenameCount; ++index) {
    start(make_rename(a_, std::to_string(index), b_, std::to_string(index)));
    run_for(std::chrono::microseconds(250));
    if (index == kRenameCount / 4) listing = &start(make_listing(b_));
  }
  EXPECT_TRUE(listing->has_value());
  EXPECT_EQ(count_transaction_records(), 0);
  EXPECT_EQ(get_attributes(b_).value().size, kRenameCount);
}

TEST_P(TransactionTest, RenameIsNotStarvedByASourceThatKeepsChanging) {
  constexpr int kReplacementCount = 200;
  for (int index = 0; index < kReplacementCount; ++index) {
    create(make_create(a_, std::to_string(index)));
  }
  const Call& rename = start(make_rename(a_, "source", b_, "target"));
  for (int index = 0; index < kReplacementCount; ++index) {
    start(make_rename(a_, std::to_string(index), a_, "source"));
    run_for(std::chrono::microseconds(250));
  }
  ASSERT_TRUE(rename.has_value());
  EXPECT_EQ(resolve_path(lookup(b_, "target").value()).value(), "/b/target");
}

TEST_P(TransactionTest, ObjectOfAMissingPartitionIsStale) {
  const ObjectId missing = make_object_id(GroupId{77}, 1);
  EXPECT_TRUE(send(make_rename(a_, "source", missing, "x")).has_error(Error::kStale));
  EXPECT_TRUE(send(make_link(missing, a_, "x")).has_error(Error::kStale));
  EXPECT_TRUE(resolve_path(missing).has_error(Error::kStale));
}

TEST_P(TransactionTest, PathIsNeverAssembledFromDifferentInstants) {
  // Once the leaf's link has been read, the leaf leaves /a and /a is renamed.
  const ObjectId leaf = create(make_mkdir(a_, "leaf", 2));
  is_held_ = [](const proto::Request& request) {
    return request.has_read_links() && request.group() == 1;
  };
  proto::Request request;
  request.mutable_resolve_paths()->add_objects(to_underlying(leaf));
  const Call& resolution = start(request);
  run_for(milliseconds(20));
  ASSERT_TRUE(send(make_rename(a_, "leaf", c_, "leaf")));
  ASSERT_TRUE(send(make_rename(kRootId, "a", kRootId, "renamed")));
  release_requests();
  EXPECT_EQ(wait_for(resolution).value().resolve_paths().items(0).path(), "/c/leaf");
}

}  // namespace
}  // namespace tetherfs::metadata
