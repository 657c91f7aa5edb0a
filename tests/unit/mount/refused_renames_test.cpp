#include "mount/threads/refused_renames.h"

#include <unistd.h>

#include <memory>
#include <thread>

#include <gtest/gtest.h>

#include "protocol/saved_state.pb.h"

namespace tetherfs::mount {
namespace {

using namespace std::chrono_literals;

constexpr ObjectId kFile{7};
constexpr runtime::MonotonicTime kRefusalTime{100s};

class RefusedRenamesTest : public testing::Test {
 protected:
  RefusedRenamesTest() { refusals_.record_refusal(thread_, kFile, {1, "out"}, kRefusalTime); }

  const pid_t thread_ = gettid();
  RefusedRenames refusals_;
};

TEST_F(RefusedRenamesTest, RefusesOnlyThatObjectForOneSecond) {
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 999ms));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 1s));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, ObjectId{8}, kRefusalTime));
  refusals_.remove_object(kFile);
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, SuccessfulRenameOfTheSameEntryEndsTheRefusal) {
  refusals_.remove_source({1, "other"});
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
  refusals_.remove_source({1, "out"});
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, LookupUnderAnotherNameEndsTheRefusal) {
  refusals_.record_lookup(kFile, "out");
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
  refusals_.record_lookup(kFile, "published");
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, RefusesEachThreadOfThatProcessAndNoOtherProcess) {
  std::thread([this] {
    EXPECT_TRUE(refusals_.is_open_refused(gettid(), kFile, kRefusalTime));
  }).join();
  EXPECT_FALSE(refusals_.is_open_refused(getppid(), kFile, kRefusalTime));
}

TEST_F(RefusedRenamesTest, WaitOfThatThreadForTheMountDoesNotCount) {
  refusals_.record_reply(getppid(), kRefusalTime, kRefusalTime + 20s);
  refusals_.record_reply(thread_, kRefusalTime + 500ms, kRefusalTime + 30s);
  EXPECT_TRUE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 30'400ms));
  EXPECT_FALSE(refusals_.is_open_refused(thread_, kFile, kRefusalTime + 30'600ms));
}

// The predecessor has refused a rename at kRefusalTime.
class InheritedRefusalTest : public testing::Test {
 protected:
  static constexpr runtime::MonotonicTime kTakeoverTime = kRefusalTime + 20s;

  InheritedRefusalTest() {
    start_daemon({});
    refusals_->record_refusal(thread_, kFile, {1, "out"}, kRefusalTime);
  }

  void start_daemon(runtime::MonotonicTime last_contact_time) {
    if (store_) store_->commit();
    refusals_ = std::make_unique<RefusedRenames>();
    store_.reset();
    store_ = std::make_unique<runtime::StateStore>(runtime::FileDescriptor(dup(file_.get())));
    refusals_->attach_store(*store_, last_contact_time, kTakeoverTime);
  }

  [[nodiscard]] bool is_open_refused(runtime::MonotonicTime arrival_time) const {
    return refusals_->is_open_refused(thread_, kFile, arrival_time);
  }

  const pid_t thread_ = gettid();
  const runtime::FileDescriptor file_ = runtime::create_memory_file("state");
  std::unique_ptr<runtime::StateStore> store_;
  std::unique_ptr<RefusedRenames> refusals_;
};

TEST_F(InheritedRefusalTest, LastsUntilOneSecondAfterTheFirstReplyOfTheLastSuccessor) {
  start_daemon(kRefusalTime);
  start_daemon(kTakeoverTime);
  refusals_->record_lookup(kFile, "out");
  refusals_->record_reply(thread_, kTakeoverTime, kTakeoverTime);
  EXPECT_TRUE(is_open_refused(kTakeoverTime + 999ms));
  EXPECT_FALSE(is_open_refused(kTakeoverTime + 1s));
}

TEST_F(InheritedRefusalTest, ExpiredRefusalAppliesOnlyToAnEarlierUpcall) {
  start_daemon(kRefusalTime + 1s);
  EXPECT_FALSE(is_open_refused(kTakeoverTime));
  EXPECT_TRUE(is_open_refused(kRefusalTime + 999ms));
}

TEST_F(InheritedRefusalTest, RemovedRefusalIsNotInherited) {
  start_daemon(kRefusalTime);
  refusals_->remove_source({1, "out"});
  start_daemon(kRefusalTime);
  EXPECT_FALSE(is_open_refused(kTakeoverTime));
}

TEST_F(InheritedRefusalTest, RecordTypeIsUnique) {
  EXPECT_FALSE(proto::SavedRecordType_IsValid(RefusedRenames::kRecordType));
}

}  // namespace
}  // namespace tetherfs::mount
