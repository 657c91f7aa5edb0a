#pragma once

#include "metadata/shard_context.h"
#include "metadata/state/header.h"
#include "metadata/state/tables.h"
#include "protocol/conversions.h"
#include "unit/metadata/transactions/transaction_fixture.h"

namespace tetherfs::metadata {

// Drives the messages of writer.proto by hand. Each session uses the registration number 1.
class WriterTest : public ThreeDirectoryTest {
 protected:
  using Update = proto::WriterUpdate;
  using Barrier = proto::WriterBarrier;

  static constexpr std::uint64_t kSession = 101;
  static constexpr std::uint64_t kOtherSession = 102;

  WriterTest() : ThreeDirectoryTest(/*commits_in_parallel=*/true) {}

  static proto::WriterHost make_host(const std::string& name, const std::string& boot_id = "boot") {
    proto::WriterHost host;
    host.set_name(name);
    host.set_id(name + " id");
    host.set_boot_id(boot_id);
    return host;
  }

  static Update make_update(Update::Action action, std::uint64_t session = kSession) {
    Update update;
    update.set_action(action);
    update.set_session(session);
    update.set_registration(1);
    if (action == Update::REGISTER) *update.mutable_host() = make_host("writer");
    return update;
  }

  // Appends `data`, if it is not empty.
  proto::Request make_write(const Update& update, const std::string& data = "") {
    proto::Request request = make_mutation(file_);
    auto& write = *request.mutable_mutation()->mutable_write();
    write.set_object(to_underlying(file_));
    write.set_via_descriptor(true);
    write.set_appends(true);
    *write.mutable_writer() = update;
    if (data.empty()) return request;
    auto& extent = *write.add_extents();
    extent.set_data(data);
    extent.set_length(data.size());
    return request;
  }

  Reply send_update(Update::Action action, const std::string& data = "",
                    std::uint64_t session = kSession) {
    return send(make_write(make_update(action, session), data));
  }

  proto::Request make_truncation(std::uint64_t size = 0) {
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_set_attributes()->set_object(to_underlying(file_));
    request.mutable_mutation()->mutable_set_attributes()->set_size(size);
    return request;
  }

  proto::Request make_acceptance() {
    proto::Request request = make_mutation(file_);
    request.mutable_mutation()->mutable_accept_file()->set_object(to_underlying(file_));
    return request;
  }

  static proto::Request add_host(proto::Request request,
                                 const proto::WriterHost& host = make_host("publisher")) {
    proto::Mutation& mutation = *request.mutable_mutation();
    *(mutation.has_link() ? mutation.mutable_link()->mutable_host()
                          : mutation.mutable_rename()->mutable_host()) = host;
    return request;
  }

  proto::Request make_publication(const proto::WriterHost& host = make_host("publisher")) {
    return add_host(make_rename(a_, "source", a_, "published"), host);
  }

  proto::Request make_open(std::uint64_t skipped_session = 0) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_flush_writers()->set_file(to_underlying(file_));
    Barrier& barrier = *request.mutable_flush_writers()->mutable_barrier();
    barrier.set_client(2);
    barrier.set_sequence(++open_count_);
    barrier.set_skipped_session(skipped_session);
    return request;
  }

  proto::Request make_poll(std::uint64_t session = kSession) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_poll_writer_callbacks()->set_session(session);
    return request;
  }

  // Returns the session's only callback.
  proto::WriterCallback receive_callback(std::uint64_t session = kSession) {
    const auto callbacks = send(make_poll(session))->poll_writer_callbacks().callbacks();
    EXPECT_EQ(callbacks.size(), 1);
    return callbacks.empty() ? proto::WriterCallback() : callbacks[0];
  }

  // Returns the poll that carries the acknowledgement.
  const Call& finish_callback(const proto::WriterCallback& callback,
                              std::uint64_t session = kSession) {
    proto::Request request = make_poll(session);
    *request.mutable_poll_writer_callbacks()->add_finished_callbacks() = callback;
    return start(request);
  }

  bool is_waiting(const Call& pending, runtime::Duration duration = std::chrono::milliseconds(50)) {
    run_for(duration);
    return !pending.has_value();
  }

  // Leaves an abandoned mark of kSession.
  void abandon_file() {
    ASSERT_TRUE(send_update(Update::REGISTER));
    ASSERT_TRUE(send(make_open()));
  }

  proto::ListWritersReply list_writers(std::uint64_t first_file = 0) {
    proto::Request request = make_request(get_partition(file_));
    request.mutable_list_writers()->set_first_file(first_file);
    return send(request).value().list_writers();
  }

  MapRowStore& get_store() { return replicas_[to_underlying(get_partition(file_))].get_store(); }
  void fail_over() { replicas_[to_underlying(get_partition(file_))].fail_over(); }

  void lower_feature_version(std::uint32_t version) {
    cluster_map_.set_feature_version(version);
    Header header(get_store());
    header.load();
    header.update([&](proto::PartitionHeader& record) { record.set_feature_version(version); });
    fail_over();
  }

 private:
  std::uint64_t open_count_ = 0;
};

}  // namespace tetherfs::metadata
