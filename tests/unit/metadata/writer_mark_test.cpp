#include "base/namespace_limits.h"
#include "metadata/state/header.h"
#include "metadata/state/tables.h"
#include "storage/effects.h"
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;
using Writer = proto::ListWritersReply::Writer;

class WriterMarkTest : public WriterTest {
 protected:
  proto::DeclareHostDeadReply declare_dead(const std::string& host) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_declare_host_dead()->set_host(host);
    return send(request).value().declare_host_dead();
  }

  // As a client of feature version 4 does.
  Reply send_report(proto::BufferReport::State state, const std::string& data = "") {
    proto::Request request = make_write({}, data);
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.clear_writer();
    write.mutable_buffer_report()->set_state(state);
    write.mutable_buffer_report()->set_client(7);
    return send(request);
  }

  proto::Request make_fence_action(proto::WriterFence::Action action, std::uint64_t number = 1) {
    proto::Request request = make_write({});
    proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
    write.clear_writer();
    write.mutable_fence()->set_action(action);
    write.mutable_fence()->set_session(kSession);
    write.mutable_fence()->set_number(number);
    return request;
  }

  proto::ScanReply scan_partition() {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_scan();
    return send(request).value().scan();
  }

  void TearDown() override { EXPECT_TRUE(scan_partition().writer_mismatches().empty()); }
};

TEST_F(WriterMarkTest, AbandonedFileIsNotPublishedFromAnyPartition) {
  abandon_file();
  fail_over();
  EXPECT_EQ(send(make_publication()).error(), Error::kFileAbandoned);
  EXPECT_EQ(send(add_host(make_rename(a_, "source", b_, "x"))).error(), Error::kFileAbandoned);
  EXPECT_EQ(send(add_host(make_link(file_, b_, "x"))).error(), Error::kFileAbandoned);
  EXPECT_EQ(lookup(a_, "source").value(), file_);
  EXPECT_EQ(count_transaction_records(), 0);
  EXPECT_EQ(scan_partition().incomplete_file_count(), 1);
}

TEST_F(WriterMarkTest, AbandonedFileCanBeReplacedAndLeavesNoCell) {
  abandon_file();
  create(make_create(a_, "new"));
  ASSERT_TRUE(send(add_host(make_rename(a_, "new", a_, "source"))));
  EXPECT_TRUE(list_writers().files().empty());
  run_for(3 * kOrphanGrace);
  EXPECT_EQ(get_store().count_cells(kWriterIndexRow), 0);
  EXPECT_EQ(get_store().count_cells({kObjectTable, to_underlying(file_) & 0xffffffff}), 0);
}

TEST_F(WriterMarkTest, OnlyATruncationToZeroRemovesMarks) {
  abandon_file();
  ASSERT_TRUE(send(make_truncation(1)));
  EXPECT_EQ(send(make_publication()).error(), Error::kFileAbandoned);
  ASSERT_TRUE(send(make_truncation()));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, NoBootOfTheWritersHostPublishesAnAbandonedFile) {
  abandon_file();
  for (const auto& host : {make_host("writer"), make_host("writer", "reboot")}) {
    EXPECT_EQ(send(make_publication(host)).error(), Error::kFileAbandoned);
    EXPECT_EQ(send(add_host(make_link(file_, b_, "link"), host)).error(), Error::kFileAbandoned);
  }
}

TEST_F(WriterMarkTest, RevokedWriterThatHasLostNothingRemovesItsMark) {
  abandon_file();
  ASSERT_TRUE(send_update(Update::RELEASE));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, LossSurvivesARebootAndADeclaredDeath) {
  abandon_file();
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  EXPECT_EQ(declare_dead("writer").removed_count(), 0);
  EXPECT_EQ(send(make_publication(make_host("writer", "reboot"))).error(), Error::kWriteLost);
  const Writer writer = list_writers().files(0).writers(0);
  EXPECT_EQ(writer.state(), Writer::LOST);
  EXPECT_EQ(writer.host().name(), "writer");
  ASSERT_TRUE(send(make_acceptance()));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, LossThatIsReportedDuringTheBarrierFailsIt) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const Call& link = start(add_host(make_link(file_, b_, "link")));
  ASSERT_TRUE(is_waiting(link));
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  EXPECT_TRUE(wait_for(link).has_error(Error::kWriteLost));
}

TEST_F(WriterMarkTest, LateLossReportDoesNotBlockARerun) {
  abandon_file();
  ASSERT_TRUE(send(make_truncation()));
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, LossReportOfAHostThatWasDeclaredDeadCounts) {
  abandon_file();
  EXPECT_EQ(declare_dead("writer id").removed_count(), 1);
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  EXPECT_EQ(send(make_publication()).error(), Error::kWriteLost);
}

TEST_F(WriterMarkTest, LossReportOfAHostThatWasDeclaredDeadMarksAPublishedFile) {
  abandon_file();
  EXPECT_EQ(declare_dead("writer id").removed_count(), 1);
  ASSERT_TRUE(send(make_link(file_, kRootId, "link")));
  Update update = make_update(Update::REPORT_LOSS);
  update.set_follows_revocation(true);
  ASSERT_TRUE(send(make_write(update, "")));
  EXPECT_EQ(send(make_publication()).error(), Error::kWriteLost);
}

TEST_F(WriterMarkTest, DeclaredDeathRemovesOnlySilentRegistrationsOfThatHost) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  EXPECT_EQ(declare_dead("writer").live_count(), 1);
  run_for(11s);
  EXPECT_EQ(list_writers().files(0).writers(0).state(), Writer::SILENT);
  EXPECT_EQ(declare_dead("other").removed_count(), 0);
  EXPECT_EQ(declare_dead("writer").removed_count(), 1);
  EXPECT_EQ(send_update(Update::KEEP, "data").error(), Error::kWriterRevoked);
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, DeclarationWaitsUntilANewLeaderCanTell) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  run_for(7s);
  fail_over();
  EXPECT_EQ(declare_dead("writer").removed_count(), 1);
}

TEST_F(WriterMarkTest, RefusedSessionCanReleaseAndReport) {
  ASSERT_TRUE(send(make_chmod(file_, 0600)));
  ASSERT_TRUE(send(make_fence_action(proto::WriterFence::ACQUIRE)));
  caller_.set_uid(1000);
  caller_.set_is_root_squashed(true);
  EXPECT_TRUE(send_update(Update::REGISTER).has_error(Error::kAccessDenied));
  EXPECT_TRUE(send_update(Update::REPORT_LOSS, "", kOtherSession).has_error(Error::kAccessDenied));
  EXPECT_TRUE(send_update(Update::REPORT_LOSS));
  EXPECT_TRUE(send(make_fence_action(proto::WriterFence::RELEASE)));
  caller_.Clear();
  EXPECT_EQ(send(make_publication()).error(), Error::kWriteLost);
}

TEST_F(WriterMarkTest, FailureMarkRefusesOnlyItsSessionUntilThePublication) {
  ASSERT_TRUE(send(make_fence_action(proto::WriterFence::ACQUIRE)));
  abandon_file();
  ASSERT_TRUE(send(make_truncation()));
  fail_over();
  proto::WriterHost host = make_host("writer");
  host.set_publisher_session(kSession);
  EXPECT_EQ(send(make_publication(host)).error(), Error::kWriteLost);
  EXPECT_EQ(send(add_host(make_link(file_, b_, "link"), host)).error(), Error::kWriteLost);
  EXPECT_TRUE(list_writers().files().empty());
  EXPECT_TRUE(send(add_host(make_link(file_, b_, "link"))));
  run_for(1s);
  EXPECT_EQ(get_store().count_cells(kWriterIndexRow), 0);
  EXPECT_TRUE(send(make_publication(host)));
}

// A mount of release 0.2.0 names no session in its truncation, and its successor names it in
// renames.
TEST_F(WriterMarkTest, EarlierReleaseGetsNoFailureMarkThatItsRerunWouldKeep) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  ASSERT_TRUE(send_update(Update::REPORT_LOSS));
  proto::Request truncation = make_truncation();
  Update registration = make_update(Update::REGISTER);
  registration.set_registration(2);
  *truncation.mutable_mutation()->mutable_set_attributes()->mutable_writer() = registration;
  ASSERT_TRUE(send(truncation));
  registration.set_action(Update::RELEASE);
  ASSERT_TRUE(send(make_write(registration, "rerun")));
  ASSERT_TRUE(list_writers().files().empty());
  proto::WriterHost host = make_host("writer");
  host.set_publisher_session(kSession);
  EXPECT_TRUE(send(make_publication(host)));
}

TEST_F(WriterMarkTest, DelayedReleaseDoesNotEndALaterFence) {
  ASSERT_TRUE(send(make_fence_action(proto::WriterFence::ACQUIRE, /*number=*/2)));
  ASSERT_TRUE(send(make_fence_action(proto::WriterFence::ACQUIRE)));
  ASSERT_TRUE(send(make_fence_action(proto::WriterFence::RELEASE)));
  EXPECT_TRUE(send(make_fence_action(proto::WriterFence::CHECK)).has_error(Error::kWriterRevoked));
  EXPECT_TRUE(send(make_fence_action(proto::WriterFence::CHECK, /*number=*/2)));
  EXPECT_TRUE(send(make_fence_action(proto::WriterFence::ACQUIRE, /*number=*/0))
                  .has_error(Error::kInvalidArgument));
}

TEST_F(WriterMarkTest, AcceptanceNeedsWritePermissionAndRevokesSilentWriters) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  caller_.set_uid(1000);
  EXPECT_EQ(send(make_acceptance()).error(), Error::kAccessDenied);
  caller_.set_uid(0);
  EXPECT_EQ(send(make_publication()).error(), Error::kFileAbandoned);
  ASSERT_TRUE(send_update(Update::REGISTER, "", kOtherSession));
  ASSERT_TRUE(send(make_acceptance()));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, CommitRevealsTheChangesOfOtherClients) {
  const auto first_reply = send_update(Update::REGISTER, "a")->mutation();
  const auto foreign_reply = send_update(Update::REGISTER, "b", kOtherSession)->mutation();
  EXPECT_EQ(foreign_reply.writer().previous_content_version(),
            protocol::decode(first_reply.attributes()).content_version);
  EXPECT_EQ(send_update(Update::KEEP, "c")->mutation().writer().previous_content_version(),
            protocol::decode(foreign_reply.attributes()).content_version);
}

TEST_F(WriterMarkTest, CommitAppliesItsAttributeChangesWithItsBytesOrNeither) {
  const auto send_commit = [this](std::uint32_t mode, const std::string& data) {
    proto::Request request = make_write(make_update(Update::RELEASE), data);
    *request.mutable_mutation()->mutable_write()->mutable_attribute_changes() =
        make_chmod(file_, mode).mutation().set_attributes();
    return send(request);
  };
  ASSERT_TRUE(send_update(Update::REGISTER));
  EXPECT_EQ(send_commit(0640, "data").value().mutation().attributes().mode(), 0640);
  EXPECT_TRUE(send_commit(0600, "late").has_error(Error::kWriterRevoked));
  EXPECT_EQ(get_attributes(file_).value().mode, 0640);

  proto::Request read = make_query(file_);
  read.mutable_query()->mutable_read()->set_object(to_underlying(file_));
  read.mutable_query()->mutable_read()->set_length(100);
  const auto extents = send(read).value().query().read().content().extents();
  ASSERT_EQ(extents.size(), 1);
  EXPECT_EQ(extents[0].data(), "data");
}

TEST_F(WriterMarkTest, ReplyShowsAPublicationSinceTheLastTruncation) {
  EXPECT_FALSE(send(make_truncation(1))->mutation().writer().is_published());
  ASSERT_TRUE(send(make_rename(a_, "source", b_, "published")));
  EXPECT_TRUE(send(make_truncation(2))->mutation().writer().is_published());
  const proto::MutationReply reply = send(make_truncation())->mutation();
  EXPECT_FALSE(reply.writer().is_published());
  EXPECT_EQ(reply.writer().truncation_version(), reply.attributes().change_time());
}

TEST_F(WriterMarkTest, DelayedRegistrationDoesNotReplaceALaterOne) {
  Update update = make_update(Update::REGISTER);
  update.set_registration(2);
  ASSERT_TRUE(send(make_write(update)));
  EXPECT_EQ(send_update(Update::REGISTER).error(), Error::kWriterRevoked);
  ASSERT_TRUE(send_update(Update::RELEASE));
  EXPECT_TRUE(get_attributes(file_)->has_writers);
}

TEST_F(WriterMarkTest, WriterCountOfAFileIsBounded) {
  for (std::uint64_t session = 1; session <= kMaxWritersPerFile; ++session) {
    ASSERT_TRUE(send_update(Update::REGISTER, "", session));
  }
  EXPECT_EQ(send_update(Update::REGISTER, "", kMaxWritersPerFile + 1).error(),
            Error::kTooManyWriters);
  ASSERT_TRUE(send(make_truncation()));
  EXPECT_TRUE(send_update(Update::REGISTER, "", kMaxWritersPerFile + 1));
}

TEST_F(WriterMarkTest, MalformedUpdatesAreRefused) {
  EXPECT_EQ(send_update(Update::REPORT_LOSS, "data").error(), Error::kInvalidArgument);
  EXPECT_EQ(send_update(Update::REGISTER, "", 0).error(), Error::kInvalidArgument);
  Update update = make_update(Update::REGISTER);
  update.mutable_host()->set_name(std::string(kMaxHostFieldBytes + 1, 'a'));
  EXPECT_EQ(send(make_write(update)).error(), Error::kInvalidArgument);
  proto::Request mkdir = make_mkdir(a_, "directory", 1);
  *mkdir.mutable_mutation()->mutable_create()->mutable_writer() = make_update(Update::REGISTER);
  EXPECT_EQ(send(mkdir).error(), Error::kInvalidArgument);
}

TEST_F(WriterMarkTest, ListingHasPages) {
  for (int index = 0; index < 100; ++index) {
    file_ = create(make_create(a_, std::to_string(index)));
    ASSERT_TRUE(send_update(Update::REGISTER));
  }
  const proto::ListWritersReply first_page = list_writers();
  const proto::ListWritersReply last_page = list_writers(first_page.next_file());
  EXPECT_EQ(first_page.files_size() + last_page.files_size(), 100);
  EXPECT_EQ(last_page.next_file(), 0);
}

TEST_F(WriterMarkTest, FollowerUpdatesItsIndexFromEffects) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  for (const auto type : {storage::Effect::Type::kErase, storage::Effect::Type::kPut}) {
    std::string effects;
    storage::append_effect(effects,
                           {type, kWriterIndexRow, make_column({to_underlying(file_)}), {}});
    ASSERT_TRUE(partitions_[1]->are_effects_valid(effects));
    partitions_[1]->on_effects_applied({}, effects);
    EXPECT_EQ(list_writers().files_size(), type == storage::Effect::Type::kPut ? 1 : 0);
  }
}

TEST_F(WriterMarkTest, ScanFindsAMissingCellAndAMissingIndexEntry) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  const FakeReplica::Image image = replicas_[1].capture_image();
  get_store().erase({kObjectTable, to_underlying(file_) & 0xffffffff},
                    make_column(kRegistrationPrefix, {kSession, {}}));
  EXPECT_EQ(scan_partition().writer_mismatches_size(), 1);
  replicas_[1].restore_image(image);
  get_store().erase(kWriterIndexRow, make_column({to_underlying(file_)}));
  fail_over();
  EXPECT_EQ(scan_partition().writer_mismatches_size(), 1);
  replicas_[1].restore_image(image);
}

TEST_F(WriterMarkTest, OverdueReportBlocksPublicationUntilItIsAccepted) {
  ASSERT_TRUE(send_report(proto::BufferReport::PENDING));
  EXPECT_EQ(send(make_publication()).error(), Error::kWritesPending);
  EXPECT_FALSE(is_waiting(start(make_publication())));
  run_for(11s);
  EXPECT_EQ(list_writers().files(0).writers(0).state(), Writer::OVERDUE);
  ASSERT_TRUE(send(make_acceptance()));
  EXPECT_TRUE(send(make_publication()));
}

TEST_F(WriterMarkTest, ClientOfAnEarlierReleaseWaitsForRegistrationsAndGetsAKnownError) {
  ASSERT_TRUE(send_update(Update::REGISTER));
  proto::Request request = make_rename(a_, "source", a_, "published");
  request.mutable_mutation()->mutable_rename()->set_write_barrier_time(0);
  const Call& rename = start(request);
  EXPECT_TRUE(is_waiting(rename, 5s));
  EXPECT_EQ(wait_for(rename).error(), Error::kWriteLost);
  EXPECT_EQ(send(make_link(file_, b_, "link")).error(), Error::kCorrupt);
}

class WriterUpgradeTest : public WriterMarkTest {
 protected:
  WriterUpgradeTest() { lower_feature_version(4); }
};

TEST_F(WriterUpgradeTest, ChangeRevokesAStoredExclusiveRegistration) {
  cluster_map_.set_feature_version(5);
  Update acquisition = make_update(Update::REGISTER);
  acquisition.set_exclusivity(Update::ACQUIRE);
  ASSERT_TRUE(send(make_write(acquisition)).value().mutation().writer().has_exclusive_writer());
  cluster_map_.set_feature_version(protocol::kMinFeatureVersion);
  ASSERT_TRUE(get_attributes(file_));

  proto::Request append = make_write({}, "other");
  append.mutable_mutation()->mutable_write()->clear_writer();
  ASSERT_TRUE(send(append));
  EXPECT_TRUE(send_update(Update::RELEASE, "data").has_error(Error::kWriterRevoked));
  EXPECT_EQ(get_attributes(file_).value().size, 5);
  EXPECT_TRUE(send(make_publication()).has_error(Error::kFileAbandoned));
}

TEST_F(WriterUpgradeTest, MarksOfTheEarlierVersionAreIndexed) {
  for (int index = 0; index < 3000; ++index) {
    file_ = create(make_create(a_, std::to_string(index)));
    if (index % 1000 == 999) ASSERT_TRUE(send_report(proto::BufferReport::LOST));
  }
  EXPECT_EQ(get_store().count_cells(kWriterIndexRow), 0);
  cluster_map_.set_feature_version(protocol::kMinFeatureVersion);
  EXPECT_EQ(list_writers().files_size(), 3);
  EXPECT_EQ(send(add_host(make_link(file_, b_, "link"))).error(), Error::kWriteLost);
  ASSERT_TRUE(send(make_acceptance()));
  EXPECT_EQ(list_writers().files_size(), 2);
}

}  // namespace
}  // namespace tetherfs::metadata
