#include "metadata/sealing/entry_check.h"

#include <utility>
#include <vector>

#include "base/error_table.h"
#include "base/request_limits.h"
#include "metadata/operations/permissions.h"
#include "protocol/conversions.h"
#include "runtime/when_all.h"

namespace tetherfs::metadata {
namespace {

Task<Result<void>> check_entry(ShardContext& shard, const proto::Credentials& caller,
                               const proto::Entry& entry) {
  Attributes object = protocol::decode(entry.attributes());
  if (!entry.has_attributes()) {
    proto::Request request = make_request(get_partition(ObjectId{entry.id()}));
    request.mutable_query()->mutable_get_attributes()->add_objects(entry.id());
    const auto response = co_await shard.caller.call(std::move(request), shard.make_deadline());
    if (!response) co_return response.error();
    for (const auto& item : response->query().get_attributes().items())
      object = protocol::decode(item.attributes());
  }
  if (!object.is_sealed) co_return Error::kWouldBlock;
  if (!is_owner_or_root(caller, object)) co_return Error::kNotPermitted;
  co_return {};
}

Task<Result<void>> check_entries(LeaderTerm& term, const proto::Mutation& mutation) {
  ShardContext& shard = term.shard;
  proto::Request request = make_request(term.state.partition);
  request.mutable_query()->mutable_get_attributes()->add_objects(mutation.seal().object());
  auto response = co_await shard.caller.call(request, shard.make_deadline());
  if (!response) co_return response.error();
  for (const auto& item : response->query().get_attributes().items()) {
    if (item.attributes().change_time() != mutation.seal().expected_change_time())
      co_return Error::kWouldBlock;
  }

  proto::ReadDirectoryRequest& listing = *request.mutable_query()->mutable_read_directory();
  listing.set_directory(mutation.seal().object());
  listing.set_max_entries(kMaxPageEntries);
  listing.set_with_attributes(true);
  while (true) {
    response = co_await shard.caller.call(request, shard.make_deadline());
    if (!response) co_return response.error();
    const proto::ReadDirectoryReply& page = response->query().read_directory();
    std::vector<Task<Result<void>>> checks;
    for (const proto::Entry& entry : page.entries())
      checks.push_back(check_entry(shard, mutation.credentials(), entry));
    for (const auto& status : co_await runtime::when_all(shard.loop, std::move(checks))) {
      if (!status) co_return status;
    }
    if (page.is_last()) co_return {};
    listing.set_after_cookie(page.last_cookie());
  }
}

bool has_fence_after(const WriterTable& writers, const Object& file, LogIndex index) {
  bool is_found = false;
  writers.visit_fences(file, [&](std::uint64_t /*session*/, const auto& fence) {
    is_found = fence.index() > index;
    return !is_found;
  });
  return is_found;
}

}  // namespace

Task<Result<void>> check_sealed_entries(LeaderTerm& term, proto::Mutation& mutation) {
  mutation.mutable_seal()->clear_entry_error();
  const auto object = term.state.objects.find(ObjectId{mutation.seal().object()});
  if (const LogIndex index = mutation.seal().checked_fence_index();
      object && index != 0 && has_fence_after(term.state.writers, *object, index)) {
    mutation.mutable_seal()->set_entry_error(to_underlying(Error::kWritesPending));
  }
  if (object && (!object->is_directory() || object->is_sealed)) co_return {};
  const Result<void> status = co_await check_entries(term, mutation);
  if (!status && !status.has_error(Error::kWouldBlock) && !status.has_error(Error::kNotPermitted) &&
      !status.has_error(Error::kStale)) {
    co_return Error::kUnavailable;
  }
  mutation.mutable_seal()->set_entry_error(encode_status(status));
  co_return {};
}

}  // namespace tetherfs::metadata
