#include "rpc/request_recorder.h"

#include <algorithm>
#include <utility>

namespace tetherfs::rpc {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::OneofDescriptor;

// Derived from the schema, so a new request needs no entry here.
struct OperationTable {
  std::size_t add_operation(std::string name) {
    names.push_back(std::move(name));
    return names.size() - 1;
  }

  // Returns the operation for each field number of `oneof`.
  std::vector<std::size_t> add_operations(const OneofDescriptor& oneof) {
    std::vector<std::size_t> operations;
    for (int index = 0; index < oneof.field_count(); ++index) {
      const FieldDescriptor& field = *oneof.field(index);
      operations.resize(std::max<std::size_t>(operations.size(), field.number() + 1));
      operations[field.number()] = add_operation(field.name());
    }
    return operations;
  }

  std::vector<std::string> names{"unknown"};
  const OneofDescriptor& mutation = *proto::Mutation::descriptor()->FindOneofByName("operation");
  const OneofDescriptor& query = *proto::Query::descriptor()->FindOneofByName("operation");
  std::vector<std::size_t> mutations = add_operations(mutation);
  std::vector<std::size_t> queries = add_operations(query);
  std::vector<std::size_t> bodies =
      add_operations(*proto::Request::descriptor()->FindOneofByName("body"));
  // A WriteRequest that only changes a registration or a fence.
  std::size_t writer_update = add_operation("update_writer");
};

const OperationTable& get_operation_table() {
  static const OperationTable table;
  return table;
}

bool is_writer_update(const proto::WriteRequest& write) {
  return write.extents().empty() && !write.has_attribute_changes() &&
         (write.has_writer() || write.fence().action() != proto::WriterFence::CHECK);
}

// Returns the first object id in the member of `oneof` that `parent` has, or 0.
std::uint64_t find_object(const Message& parent, const OneofDescriptor& oneof) {
  const FieldDescriptor* member = parent.GetReflection()->GetOneofFieldDescriptor(parent, &oneof);
  if (member == nullptr) return 0;
  const Message& operation = parent.GetReflection()->GetMessage(parent, member);
  const google::protobuf::Reflection& reflection = *operation.GetReflection();
  for (const char* name : {"directory", "target_directory", "object", "objects"}) {
    const FieldDescriptor* field = operation.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr || field->cpp_type() != FieldDescriptor::CPPTYPE_UINT64) continue;
    if (!field->is_repeated()) return reflection.GetUInt64(operation, field);
    if (reflection.FieldSize(operation, field) > 0) {
      return reflection.GetRepeatedUInt64(operation, field, 0);
    }
  }
  return 0;
}

}  // namespace

const std::vector<std::string>& get_operation_names() { return get_operation_table().names; }

std::size_t get_operation(const proto::Request& request) {
  const OperationTable& table = get_operation_table();
  if (is_writer_update(request.mutation().write())) return table.writer_update;
  if (request.has_mutation()) return table.mutations[request.mutation().operation_case()];
  if (request.has_query()) return table.queries[request.query().operation_case()];
  return table.bodies[request.body_case()];
}

RequestSummary RequestRecorder::summarize_request(const proto::Request& request,
                                                  std::size_t frame_bytes) const {
  const OperationTable& table = get_operation_table();
  RequestSummary summary{.operation = get_operation(request),
                         .received_bytes = frame_bytes,
                         .is_mutation = request.has_mutation()};
  const auto add_operands = [&](const auto& message, const OneofDescriptor& oneof) {
    if (sampler_count_ == 0) return;
    summary.uid = message.credentials().uid();
    summary.object = find_object(message, oneof);
  };
  if (request.has_mutation()) add_operands(request.mutation(), table.mutation);
  if (request.has_query()) add_operands(request.query(), table.query);
  return summary;
}

void RequestRecorder::record_response(const SharedClientDescription& client,
                                      const RequestSummary& request,
                                      const proto::Response& response,
                                      std::chrono::nanoseconds duration) {
  const auto sent_bytes = static_cast<std::size_t>(response.GetCachedSize());
  durations_[request.operation].record_duration(duration);
  received_bytes_.add_value(request.received_bytes);
  sent_bytes_.add_value(sent_bytes);
  if (response.error() != 0) record_error(response.error());
  if (sampler_count_ > 0) offer_sample({client, request, sent_bytes});
}

void RequestRecorder::offer_sample(const Sample& sample) {
  const std::scoped_lock lock(mutex_);
  for (Reservoir& reservoir : reservoirs_) {
    const std::uint64_t index = random_() % ++reservoir.request_count;
    if (reservoir.samples.size() < RequestSampler::kMaxSampleCount) {
      reservoir.samples.push_back(sample);
    } else if (index < reservoir.samples.size()) {
      reservoir.samples[index] = sample;
    }
  }
}

RequestSampler::RequestSampler(RequestRecorder& recorder) : recorder_(recorder) {
  const std::scoped_lock lock(recorder_.mutex_);
  reservoir_ = recorder_.reservoirs_.emplace(recorder_.reservoirs_.end());
  ++recorder_.sampler_count_;
}

RequestSampler::~RequestSampler() {
  const std::scoped_lock lock(recorder_.mutex_);
  recorder_.reservoirs_.erase(reservoir_);
  --recorder_.sampler_count_;
}

void RequestSampler::append_samples(proto::GetActivityReply& reply) const {
  const std::scoped_lock lock(recorder_.mutex_);
  for (const auto& [client, request, sent_bytes] : reservoir_->samples) {
    proto::RequestSample& sample = *reply.add_samples();
    if (client) *sample.mutable_client() = *client;
    sample.set_operation(get_operation_names()[request.operation]);
    sample.set_is_mutation(request.is_mutation);
    if (request.uid) sample.set_uid(*request.uid);
    sample.set_object(request.object);
    sample.set_received_bytes(request.received_bytes);
    sample.set_sent_bytes(sent_bytes);
    sample.set_weight(static_cast<double>(reservoir_->request_count) /
                      static_cast<double>(reservoir_->samples.size()));
  }
}

}  // namespace tetherfs::rpc
