// The servers' own checks, with requests that the client library would not send.
#include "unit/metadata/writer_fixture.h"

namespace tetherfs::metadata {
namespace {

using namespace std::chrono_literals;

class SealTest : public WriterTest {
 protected:
  proto::Request make_seal(ObjectId object) {
    proto::Request request = make_mutation(object);
    proto::SealRequest& seal = *request.mutable_mutation()->mutable_seal();
    seal.set_object(to_underlying(object));
    seal.set_expected_change_time(
        protocol::encode_time(get_attributes(object).value().change_time));
    return request;
  }

  ObjectId top_ = create(make_mkdir(a_, "top", 1));
};

TEST_F(SealTest, DirectoryNeedsEachEntrySealed) {
  const ObjectId local = create(make_create(top_, "local"));
  const ObjectId remote = create(make_mkdir(top_, "remote", 2));
  for (const ObjectId child : {local, remote}) {
    EXPECT_TRUE(send(make_seal(top_)).has_error(Error::kWouldBlock));
    ASSERT_TRUE(send(make_seal(child)));
  }
  EXPECT_TRUE(send(make_seal(top_)));
}

TEST_F(SealTest, EntryThatIsAddedAfterTheCheckPreventsTheSeal) {
  const ObjectId remote = create(make_mkdir(top_, "remote", 2));
  ASSERT_TRUE(send(make_seal(remote)));
  is_held_ = [remote](const proto::Request& request) {
    return request.has_query() && GroupId{request.group()} == get_partition(remote);
  };
  const Call& seal = start(make_seal(top_));
  run_for(50ms);
  create(make_create(top_, "late"));
  ASSERT_FALSE(seal.has_value());
  release_requests();
  EXPECT_TRUE(wait_for(seal).has_error(Error::kWouldBlock));
}

TEST_F(SealTest, RegisteredWriterPreventsTheSealAndASealPreventsWriters) {
  ASSERT_TRUE(send(make_write(make_update(Update::REGISTER))));
  EXPECT_TRUE(send(make_seal(file_)).has_error(Error::kWritesPending));
  ASSERT_TRUE(send(make_write(make_update(Update::RELEASE))));
  ASSERT_TRUE(send(make_seal(file_)));
  for (const bool is_current_client : {true, false}) {
    proto::Request registration = make_write(make_update(Update::REGISTER));
    registration.set_accepts_quota_error(is_current_client);
    EXPECT_TRUE(
        send(registration).has_error(is_current_client ? Error::kSealed : Error::kNotPermitted));
  }
}

TEST_F(SealTest, FenceThatFollowsTheCheckPreventsTheSeal) {
  proto::Request listing = make_request(get_partition(file_));
  listing.mutable_list_writers()->set_first_file(to_underlying(file_));
  listing.mutable_list_writers()->set_is_single_file(true);
  const proto::ListWritersReply reply = send(listing).value().list_writers();
  ASSERT_FALSE(reply.has_live_fence());

  proto::Request acquisition = make_write({});
  proto::WriteRequest& write = *acquisition.mutable_mutation()->mutable_write();
  write.clear_writer();
  write.mutable_fence()->set_action(proto::WriterFence::ACQUIRE);
  write.mutable_fence()->set_session(kSession);
  write.mutable_fence()->set_number(1);
  ASSERT_TRUE(send(acquisition));

  proto::Request seal = make_seal(file_);
  seal.mutable_mutation()->mutable_seal()->set_checked_fence_index(reply.applied_index());
  EXPECT_TRUE(send(seal).has_error(Error::kWritesPending));
}

TEST_F(SealTest, LostWritePreventsTheSeal) {
  ASSERT_TRUE(send(make_write(make_update(Update::REGISTER))));
  ASSERT_TRUE(send(make_write(make_update(Update::REPORT_LOSS))));
  EXPECT_TRUE(send(make_seal(file_)).has_error(Error::kWriteLost));
}

TEST_F(SealTest, CallerMustOwnTheObjectAndItsEntries) {
  ASSERT_TRUE(send(make_chmod(top_, 0777)));
  caller_.set_uid(1001);
  const ObjectId directory = create(make_mkdir(top_, "own", 1));
  EXPECT_TRUE(send(make_seal(file_)).has_error(Error::kNotPermitted));
  caller_.set_uid(0);
  ASSERT_TRUE(send(make_seal(create(make_mkdir(directory, "foreign", 2)))));
  caller_.set_uid(1001);
  EXPECT_TRUE(send(make_seal(directory)).has_error(Error::kNotPermitted));
}

TEST_F(SealTest, RemovalOfATreeFreesADirectoryWhoseSealWasLost) {
  const ObjectId directory = create(make_mkdir(top_, "directory", 2));
  const ObjectId file = create(make_create(directory, "file"));
  for (const ObjectId object : {file, directory, top_}) ASSERT_TRUE(send(make_seal(object)));
  MapRowStore& store = replicas_[2].get_store();
  const storage::RowKey row{kObjectTable, static_cast<std::uint32_t>(to_underlying(directory))};
  auto record = find_record<proto::ObjectRecord>(store, row, kRecordColumn).value();
  record.clear_is_sealed();
  put_record(store, row, kRecordColumn, record);
  ASSERT_FALSE(get_attributes(directory).value().is_sealed);

  proto::Request removal = make_remove(a_, "top");
  removal.mutable_mutation()->mutable_remove()->set_is_directory(true);
  removal.mutable_mutation()->mutable_remove()->set_is_sealed_tree(true);
  ASSERT_TRUE(send(removal));
  run_for(10 * kOrphanGrace);
  EXPECT_TRUE(get_attributes(file).has_error(Error::kStale));
}

TEST_F(SealTest, RootCannotBeSealedAndNoClientCanPurge) {
  EXPECT_TRUE(send(make_seal(kRootId)).has_error(Error::kInvalidArgument));
  proto::Request request = make_mutation(top_);
  request.mutable_mutation()->mutable_purge_entry()->set_directory(to_underlying(top_));
  EXPECT_TRUE(send(request).has_error(Error::kUnsupported));
}

}  // namespace
}  // namespace tetherfs::metadata
