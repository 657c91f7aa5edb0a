// Arbitrary requests of a client against a whole simulated server with three partitions. No request
// may abort the server, go unanswered or corrupt the tree.
#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error_table.h"
#include "base/namespace_limits.h"
#include "fuzz/generators.h"
#include "protocol/chunk_checksum.h"
#include "rpc/routing/router.h"
#include "unit/server/simulated_cluster.h"
#include "verify/fsck.h"

namespace tetherfs::fuzz {
namespace {

using namespace std::chrono_literals;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

constexpr runtime::Duration kResponseTimeout = 1min;
constexpr runtime::Duration kSilenceTimeout = 11s;  // The next barrier then revokes every writer.
constexpr int kMaxRequestCount = 40;

server::ServerOptions make_server_options() {
  server::ServerOptions options;
  options.metadata.compaction_delay = 100ms;
  options.metadata.max_scan_page_cells = 16;
  return options;
}

// Returns field 1 of the operation of a Mutation or Query: the object whose partition serves it.
// Returns 0 for an operation without such a field.
std::uint64_t get_home_object(const Message& request) {
  const FieldDescriptor* field = request.GetReflection()->GetOneofFieldDescriptor(
      request, request.GetDescriptor()->oneof_decl(0));
  if (field == nullptr) return 0;
  const Message& operation = request.GetReflection()->GetMessage(request, field);
  const FieldDescriptor* object = operation.GetDescriptor()->FindFieldByNumber(1);
  if (object == nullptr || object->cpp_type() != FieldDescriptor::CPPTYPE_UINT64) return 0;
  const auto& reflection = *operation.GetReflection();
  if (!object->is_repeated()) return reflection.GetUInt64(operation, object);
  if (reflection.FieldSize(operation, object) == 0) return 0;
  return reflection.GetRepeatedUInt64(operation, object, 0);
}

class RequestDriver {
 public:
  explicit RequestDriver(Input& input) : input_(input) {
    add_object(to_underlying(kRootId));
    const std::uint64_t parent = create_object(to_underlying(kRootId), "a", ObjectType::kDirectory);
    directories_ = {to_underlying(kRootId), parent,
                    create_object(parent, "a", ObjectType::kDirectory)};
    create_object(parent, "b", ObjectType::kFile);
    append_chunk(create_object(to_underlying(kRootId), "b", ObjectType::kFile));
  }

  void run_step() {
    proto::Request request = consume_request();
    if (!consume_one_in(input_, 16)) make_plausible(request);
    // In a corrupt tree this request repeats its reads until a deadline, but they take no virtual
    // time.
    if (request.has_resolve_paths()) check_tree();
    const proto::Response response = send_request(request);
    if (request.has_mutation()) check_retry(request, response);
    check_identities(request.query().get_attributes(), response.query().get_attributes());
    if (response.mutation().has_attributes()) add_object(response.mutation().attributes().id());
    if (response.mutation().lease() != 0) values_["lease"].push_back(response.mutation().lease());
    if (request.mutation().has_write() && response.error() == 0) {
      written_files_.insert(ObjectId{request.mutation().write().object()});
    }
    if (response.has_write_chunk()) chunks_.push_back(response.write_chunk());
    if (consume_one_in(input_, 16)) cluster_.get_simulation().run_for(500ms);
    if (response.error() == to_underlying(Error::kOverloaded) && input_.ConsumeBool()) {
      cluster_.get_simulation().run_for(kSilenceTimeout);
    }
  }

  // A write may reference any chunk, which must corrupt no file but its own.
  void check_tree() {
    cluster_.get_simulation().run_for(1500ms);
    const verify::FsckReport report = cluster_.get_simulation().run_task(verify::run_fsck(
        process_.get_loop(), router_, *router_.get_cluster_map(), {.request_timeout = 1s}));
    const auto is_caused_by_writer = [this](const verify::Defect& defect) {
      return written_files_.contains(defect.object) &&
             (defect.kind == verify::DefectKind::kMissingChunk ||
              defect.kind == verify::DefectKind::kChunkMismatch);
    };
    check(std::ranges::all_of(report.defects, is_caused_by_writer) && report.intent_count == 0 &&
              std::ranges::none_of(report.unavailable_groups, is_partition),
          "the tree is consistent: " + verify::format_report(report));
  }

 private:
  std::uint64_t create_object(std::uint64_t directory, const std::string& name, ObjectType type) {
    proto::Request request;
    proto::CreateRequest& creation = *request.mutable_mutation()->mutable_create();
    creation.set_directory(directory);
    creation.set_name(name);
    creation.set_type(to_underlying(type));
    creation.set_mode(0777);
    creation.set_partition(last_sequence_ + 1);
    make_plausible(request);
    const std::uint64_t id = send_request(request).mutation().attributes().id();
    check(id != 0, "the initial tree is created");
    add_object(id);
    return id;
  }

  void append_chunk(std::uint64_t file) {
    proto::Request upload;
    upload.mutable_write_chunk()->set_owner(file);
    upload.mutable_write_chunk()->set_data("data");
    make_plausible(upload);
    chunks_.push_back(send_request(upload).write_chunk());

    proto::Request commit;
    commit.mutable_mutation()->mutable_write()->set_object(file);
    commit.mutable_mutation()->mutable_write()->add_extents()->mutable_slice();
    make_plausible(commit);
    check(send_request(commit).error() == 0, "the initial chunk is committed");
  }

  void add_object(std::uint64_t id) {
    for (const char* field :
         {"directory", "source_directory", "target_directory", "object", "objects",
          "expected_source", "expected_target", "owner", "file", "first_file"}) {
      std::vector<std::uint64_t>& ids = values_[field];
      if (std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
    }
    // The same number in another generation.
    values_["objects"].push_back(id + (std::uint64_t{1} << kDefaultObjectNumberBits));
  }

  proto::Request consume_request() {
    proto::Request request;
    const int choice = input_.ConsumeIntegralInRange(0, 17);
    if (choice < 7) {
      fill_message(input_, values_, *request.mutable_mutation());
    } else if (choice == 7) {
      fill_message(input_, values_, *request.mutable_mutation()->mutable_write());
    } else if (choice < 10) {
      fill_message(input_, values_, *request.mutable_mutation()->mutable_rename());
    } else if (choice < 12) {
      fill_message(input_, values_, *request.mutable_query());
    } else if (choice == 12) {
      fill_message(input_, values_, *request.mutable_write_chunk());
    } else if (choice == 13) {
      fill_directory_move(*request.mutable_mutation()->mutable_rename());
    } else if (choice == 14) {
      fill_writer_request(request);
    } else {
      fill_message(input_, values_, request);
    }
    return request;
  }

  // Arbitrary fields almost never move a directory below itself.
  void fill_directory_move(proto::RenameRequest& rename) {
    rename.set_source_directory(consume_element(input_, directories_));
    rename.set_source_name(input_.ConsumeBool() ? "a" : "c");
    rename.set_target_directory(consume_element(input_, directories_));
    rename.set_target_name("c");
  }

  void fill_writer_request(proto::Request& request) {
    const ObjectId file{consume_element(input_, values_["file"])};
    request.set_group(to_underlying(get_partition(file)));
    const int choice = input_.ConsumeIntegralInRange(0, 6);
    if (choice == 0) {
      fill_message(input_, values_, *request.mutable_poll_writer_callbacks());
    } else if (choice == 6) {
      fill_message(input_, values_, *request.mutable_watch_sizes());
      request.mutable_watch_sizes()->add_updates()->set_file(to_underlying(file));
    } else if (choice == 1) {
      fill_message(input_, values_, *request.mutable_flush_writers());
      request.mutable_flush_writers()->set_file(to_underlying(file));
    } else if (choice == 2) {
      fill_message(input_, values_, *request.mutable_list_writers());
    } else {
      // The arbitrary conditions of a write almost always fail it.
      proto::WriteRequest& write = *request.mutable_mutation()->mutable_write();
      write.set_object(to_underlying(file));
      fill_message(input_, values_, *write.mutable_writer());
    }
  }

  // Makes the fields agree that validation compares, so that the request gets past it.
  void make_plausible(proto::Request& request) {
    if (request.has_mutation() || request.has_query()) {
      const std::uint64_t home = request.has_mutation() ? get_home_object(request.mutation())
                                                        : get_home_object(request.query());
      request.set_group(to_underlying(get_partition(ObjectId{home})));
    }
    if (request.has_mutation()) make_plausible(*request.mutable_mutation());
    if (request.has_write_chunk()) {
      request.set_group(to_underlying(kFirstChunkGroup));
      proto::WriteChunkRequest& write = *request.mutable_write_chunk();
      write.set_checksum(protocol::compute_data_checksum(write.data()));
    }
    if (request.has_read_chunk() && !chunks_.empty()) {
      request.set_group(to_underlying(kFirstChunkGroup));
      *request.mutable_read_chunk()->mutable_chunk() = consume_element(input_, chunks_).id();
    }
  }

  void make_plausible(proto::Mutation& mutation) {
    mutation.mutable_id()->set_sequence(++last_sequence_);
    mutation.mutable_id()->set_watermark(std::min(mutation.id().watermark(), last_sequence_));
    if (mutation.has_set_file_lock()) {
      mutation.mutable_set_file_lock()->mutable_owner()->set_client(mutation.id().client());
    }
    if (mutation.has_create() && mutation.create().type() != to_underlying(ObjectType::kFile) &&
        mutation.create().type() != to_underlying(ObjectType::kSymlink)) {
      mutation.mutable_create()->clear_content();
    }
    if (mutation.has_create() &&
        (mutation.create().type() != to_underlying(ObjectType::kFile) ||
         mutation.create().writer().action() != proto::WriterUpdate::REGISTER)) {
      mutation.mutable_create()->clear_writer();
    }
    if (mutation.has_set_attributes() &&
        (!mutation.set_attributes().has_size() || input_.ConsumeBool())) {
      mutation.mutable_set_attributes()->clear_writer();
    }
    if (!mutation.has_write()) return;
    if (mutation.write().writer().action() == proto::WriterUpdate::REPORT_LOSS) {
      mutation.mutable_write()->clear_extents();
      mutation.mutable_write()->clear_attribute_changes();
    } else if (!mutation.write().extents().empty() && mutation.write().has_writer() &&
               input_.ConsumeBool()) {
      mutation.mutable_write()->clear_writer();
    }
    if (mutation.write().has_attribute_changes()) {
      mutation.mutable_write()->mutable_attribute_changes()->clear_writer();
    }
    for (proto::Extent& extent : *mutation.mutable_write()->mutable_extents()) {
      if (extent.has_data()) extent.set_length(extent.data().size());
      if (extent.has_slice() && !chunks_.empty()) {
        const proto::ChunkReference& chunk = consume_element(input_, chunks_);
        *extent.mutable_slice()->mutable_chunk() = chunk;
        extent.mutable_slice()->set_offset(extent.slice().offset() % chunk.length());
        extent.set_length(chunk.length() - extent.slice().offset());
      }
      if (extent.source_case() != proto::Extent::SOURCE_NOT_SET) {
        mutation.mutable_write()->set_keeps_size(false);
      }
    }
  }

  proto::Response send_request(proto::Request& request) {
    const rpc::Endpoint endpoint = pool_.get_endpoint(ServerId{1}, GroupId{request.group()});
    const Result<proto::Response> response = cluster_.get_simulation().run_task(
        pool_.call(endpoint, request, process_.get_loop().get_monotonic_time() + kResponseTimeout));
    check(response.has_value(), "every request is answered");
    check(encode_status(decode_status(response->error())) == response->error(),
          "a response has a known error");
    return *response;
  }

  void check_retry(proto::Request& request, const proto::Response& response) {
    if (response.error() != 0) return;
    const proto::Response retry_response = send_request(request);
    check(retry_response.error() == 0 && retry_response.mutation().SerializeAsString() ==
                                             response.mutation().SerializeAsString(),
          "a retried mutation has the same reply");
  }

  void check_identities(const proto::GetAttributesRequest& request,
                        const proto::GetAttributesReply& reply) {
    const std::vector<std::uint64_t>& issued_ids = values_["object"];
    for (int index = 0; index < reply.items_size(); ++index) {
      if (reply.items(index).error() != 0) continue;
      check(reply.items(index).attributes().id() == request.objects(index) &&
                std::ranges::find(issued_ids, request.objects(index)) != issued_ids.end(),
            "only an issued id names an object");
    }
  }

  Input& input_;
  server::SimulatedCluster cluster_{1, make_server_options(), 1};
  simulation::Process process_{cluster_.get_simulation(), "client:1"};
  rpc::ConnectionPool pool_{process_.get_loop(), process_.get_network(), {}};
  rpc::Router router_{process_.get_loop(), pool_,
                      std::make_shared<const proto::ClusterMap>(cluster_.get_map())};
  FieldValues values_ = {
      {"type",
       {to_underlying(ObjectType::kDirectory), to_underlying(ObjectType::kFile),
        to_underlying(ObjectType::kSymlink), to_underlying(ObjectType::kFifo)}},
      {"group", {0, 1, 2, to_underlying(kControlGroup), to_underlying(kFirstChunkGroup)}},
      {"mode", {0, 0, 1, 2, 0777, 07777}},
      {"uid", {0, 0, 0, 1}},
      {"client", {1, 2}},
      {"session", {1, 2}},
      {"registration", {1, 1, 2}},
      {"lease", {0, 0}}};
  std::vector<std::uint64_t> directories_;  // Those of the initial tree.
  std::vector<proto::ChunkReference> chunks_;
  std::set<ObjectId> written_files_;
  std::uint64_t last_sequence_ = 0;
};

}  // namespace

void fuzz_client_requests(Input& input) {
  RequestDriver driver(input);
  for (int count = 0; count < kMaxRequestCount && input.remaining_bytes() > 0; ++count) {
    driver.run_step();
  }
  driver.check_tree();
}

}  // namespace tetherfs::fuzz
