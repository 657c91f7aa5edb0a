#include "unit/metadata/partition_fixture.h"

#include <utility>

#include "base/error_table.h"
#include "metadata/shard_context.h"
#include "metadata/state/tables.h"

namespace tetherfs::metadata {

PartitionTest::PartitionTest(unsigned object_number_bits, bool commits_in_parallel) {
  cluster_map_.set_feature_version(protocol::kMaxFeatureVersion);
  auto& parameters = *cluster_map_.mutable_parameters();
  parameters.set_object_number_bits(object_number_bits);
  parameters.set_orphan_grace_milliseconds(std::chrono::milliseconds(kOrphanGrace).count());
  service_ =
      create_service(process_.get_loop(), *this, chunk_group_, *this, cluster_map_,
                     {.session_timeout = kSessionTimeout,
                      .commits_in_parallel = commits_in_parallel,
                      .max_grant_count = kMaxGrantCount,
                      .entry_history = {.min_entry_count = 4, .max_bytes = kHistoryBytes},
                      .get_utilization_percent = [this] { return get_utilization_percent_(); }});
  for (std::uint32_t index = 0; index < kPartitionCount; ++index) {
    cluster_map_.add_partitions()->set_group(index);
    FakeReplica& replica = replicas_.emplace_back(process_.get_loop(), GroupId{index});
    replica.start(*partitions_.emplace_back(service_->create_partition(replica)));
  }
  run_for(std::chrono::milliseconds(10));
}

Task<Reply> PartitionTest::call(proto::Request request, runtime::MonotonicTime deadline) {
  if (request.has_delete_chunks()) co_return chunk_group_.delete_chunks(request.delete_chunks());
  if (request.has_lookup_chunks()) co_return chunk_group_.lookup_chunks(request.lookup_chunks());
  if (request.group() >= kPartitionCount) co_return Error::kStale;
  runtime::EventLoop& loop = process_.get_loop();
  for (; loop.get_monotonic_time() < deadline;
       co_await runtime::sleep_for(loop, FakeReplica::kRoundTrip)) {
    if (is_held_(request)) continue;
    delivered_requests_.push_back(request);
    auto response = co_await (request.has_resolve_paths()
                                  ? service_->resolve_paths(request)
                                  : partitions_[request.group()]->handle_request(request));
    const auto status = decode_status(response.error());
    if (status) co_return response;
    if (get_retry_class(status.error()) == RetryClass::kFinal) co_return status.error();
  }
  co_return Error::kUnavailable;
}

proto::Request PartitionTest::make_mutation(ObjectId home) {
  proto::Request request = make_request(get_partition(home));
  *request.mutable_mutation()->mutable_credentials() = caller_;
  auto& id = *request.mutable_mutation()->mutable_id();
  id.set_client(1);
  id.set_sequence(++last_sequence_);
  id.set_first_send_time(protocol::encode_time(service_->get_time()));
  return request;
}

proto::Request PartitionTest::make_create(ObjectId directory, const std::string& name,
                                          const std::string& content) {
  proto::Request request = make_mutation(directory);
  auto& creation = *request.mutable_mutation()->mutable_create();
  creation.set_directory(to_underlying(directory));
  creation.set_name(name);
  creation.set_type(to_underlying(ObjectType::kFile));
  creation.set_mode(0755);
  creation.set_content(content);
  return request;
}

proto::Request PartitionTest::make_mkdir(ObjectId directory, const std::string& name,
                                         std::uint32_t partition) {
  proto::Request request = make_create(directory, name);
  request.mutable_mutation()->mutable_create()->set_type(to_underlying(ObjectType::kDirectory));
  request.mutable_mutation()->mutable_create()->set_partition(partition);
  return request;
}

proto::Request PartitionTest::make_link(ObjectId object, ObjectId directory,
                                        const std::string& name) {
  proto::Request request = make_mutation(directory);
  auto& link = *request.mutable_mutation()->mutable_link();
  link.set_directory(to_underlying(directory));
  link.set_name(name);
  link.set_object(to_underlying(object));
  return request;
}

proto::Request PartitionTest::make_remove(ObjectId directory, const std::string& name,
                                          bool is_directory) {
  proto::Request request = make_mutation(directory);
  auto& removal = *request.mutable_mutation()->mutable_remove();
  removal.set_directory(to_underlying(directory));
  removal.set_name(name);
  removal.set_is_directory(is_directory);
  return request;
}

proto::Request PartitionTest::make_rename(ObjectId source_directory, const std::string& source_name,
                                          ObjectId target_directory, const std::string& target_name,
                                          RenameMode mode) {
  proto::Request request = make_mutation(source_directory);
  auto& rename = *request.mutable_mutation()->mutable_rename();
  rename.set_source_directory(to_underlying(source_directory));
  rename.set_source_name(source_name);
  rename.set_target_directory(to_underlying(target_directory));
  rename.set_target_name(target_name);
  rename.set_mode(to_underlying(mode));
  return request;
}

proto::Request PartitionTest::make_chmod(ObjectId object, std::uint32_t mode) {
  proto::Request request = make_mutation(object);
  request.mutable_mutation()->mutable_set_attributes()->set_object(to_underlying(object));
  request.mutable_mutation()->mutable_set_attributes()->set_mode(mode);
  return request;
}

proto::Request PartitionTest::make_query(ObjectId object) {
  proto::Request request = make_request(get_partition(object));
  *request.mutable_query()->mutable_credentials() = caller_;
  return request;
}

proto::Request PartitionTest::make_lookup(ObjectId directory, const std::string& name) {
  proto::Request request = make_query(directory);
  request.mutable_query()->mutable_lookup()->set_directory(to_underlying(directory));
  request.mutable_query()->mutable_lookup()->set_name(name);
  return request;
}

proto::Request PartitionTest::make_listing(ObjectId directory, std::uint64_t after_cookie,
                                           std::uint32_t max_entries) {
  proto::Request request = make_query(directory);
  auto& listing = *request.mutable_query()->mutable_read_directory();
  listing.set_directory(to_underlying(directory));
  listing.set_after_cookie(after_cookie);
  listing.set_max_entries(max_entries);
  return request;
}

Task<void> PartitionTest::store_reply(proto::Request request, Call& pending) {
  pending = co_await call(std::move(request), runtime::kNoDeadline);
}

const Call& PartitionTest::start(proto::Request request) {
  Call& pending = calls_.emplace_back();
  tasks_.spawn(store_reply(std::move(request), pending));
  return pending;
}

Reply PartitionTest::wait_for(const Call& pending) {
  check(simulation_.run_until([&] { return pending.has_value(); }, std::chrono::minutes(1)),
        "the request finishes");
  return *pending;
}

ObjectId PartitionTest::create(proto::Request request) {
  return ObjectId{send(std::move(request)).value().mutation().attributes().id()};
}

Result<ObjectId> PartitionTest::lookup(ObjectId directory, const std::string& name) {
  const Reply reply = send(make_lookup(directory, name));
  if (!reply) return reply.error();
  return ObjectId{reply->query().lookup().entry().id()};
}

Result<Attributes> PartitionTest::get_attributes(ObjectId object, Via via) {
  proto::Request request = make_query(object);
  request.mutable_query()->mutable_get_attributes()->add_objects(to_underlying(object));
  request.mutable_query()->mutable_get_attributes()->set_via_descriptor(via == Via::kDescriptor);
  const auto item = send(request).value().query().get_attributes().items(0);
  if (item.error() != 0) return decode_error(item.error());
  return protocol::decode(item.attributes());
}

Result<std::string> PartitionTest::resolve_path(ObjectId object) {
  proto::Request request;
  request.mutable_resolve_paths()->add_objects(to_underlying(object));
  const auto item = send(request).value().resolve_paths().items(0);
  if (item.error() != 0) return decode_error(item.error());
  return item.path();
}

int PartitionTest::count_transaction_records() {
  run_for(std::chrono::seconds(1));
  int record_count = 0;
  for (FakeReplica& replica : replicas_) {
    record_count += replica.get_store().count_cells(kIntentRow);
    record_count += replica.get_store().count_cells(kCommitRow);
  }
  run_for(std::chrono::seconds(2));
  for (FakeReplica& replica : replicas_) {
    record_count += replica.get_store().count_cells(kProvisionalCommitRow);
  }
  return record_count;
}

}  // namespace tetherfs::metadata
