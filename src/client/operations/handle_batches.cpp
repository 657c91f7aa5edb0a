#include "client/operations/handle_batches.h"

#include <algorithm>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/error_table.h"
#include "base/limits.h"
#include "protocol/conversions.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// Requests in progress to one partition, each for one blocked handle.
constexpr std::size_t kMaxWaitingRequestCount = 256;

struct AttributesBatch {
  using Value = Attributes;
  static constexpr std::size_t kMaxSize = kMaxAttributeBatch;

  static auto& prepare_request(proto::Request& request, const Credentials& credentials) {
    protocol::encode(credentials, *request.mutable_query()->mutable_credentials());
    return *request.mutable_query()->mutable_get_attributes();
  }
  static const auto& get_items(const proto::Response& response) {
    return response.query().get_attributes().items();
  }
  static Value get_value(const proto::GetAttributesReply::Item& item) {
    return protocol::decode(item.attributes());
  }
};

struct PathBatch {
  using Value = std::string;
  static constexpr std::size_t kMaxSize = kMaxPathBatch;

  static auto& prepare_request(proto::Request& request, const Credentials& /*credentials*/) {
    return *request.mutable_resolve_paths();
  }
  static const auto& get_items(const proto::Response& response) {
    return response.resolve_paths().items();
  }
  static Value get_value(const proto::ResolvePathsReply::Item& item) { return item.path(); }
};

template <typename Batch>
using Results = std::vector<Result<typename Batch::Value>>;

template <typename Batch>
Result<typename Batch::Value> decode_item(const Result<proto::Response>& response, int item_index) {
  if (!response) return response.error();
  const auto& items = Batch::get_items(*response);
  if (item_index >= items.size()) return Error::kIncompatible;
  if (items[item_index].error() != 0) return decode_error(items[item_index].error());
  return Batch::get_value(items[item_index]);
}

// Sets results[i] for indexes i whose handles all belong to `partition`.
template <typename Batch>
struct PartitionQuery {
  // A batch skips the objects that would make it wait. They are asked for again while that makes
  // progress, and then each waits in a request of its own.
  Task<void> query_all(std::vector<std::size_t> indexes) {
    std::vector<std::size_t> unavailable_indexes;
    const auto has_no_conflict = [&](std::size_t index) {
      if (results[index].has_error(Error::kUnavailable)) unavailable_indexes.push_back(index);
      return !results[index].has_error(Error::kConflict);
    };
    while (indexes.size() > 1) {
      co_await query_in_parallel(indexes, Batch::kMaxSize, 1);
      if (std::erase_if(indexes, has_no_conflict) == 0) break;
    }
    // These are likely to wait until the deadline, so they come last.
    indexes.insert(indexes.end(), unavailable_indexes.begin(), unavailable_indexes.end());
    if (!indexes.empty()) co_await query_in_parallel(indexes, 1, kMaxWaitingRequestCount);
  }

  Task<void> query_in_parallel(std::span<const std::size_t> indexes, std::size_t batch_size,
                               std::size_t max_request_count) {
    std::vector<Task<void>> tasks;
    while (tasks.size() < max_request_count && tasks.size() * batch_size < indexes.size()) {
      tasks.push_back(query_batches(indexes, batch_size));
    }
    co_await runtime::when_all(session.get_loop(), std::move(tasks));
  }

  // Takes batches from the front of `indexes`, which concurrent Tasks share.
  Task<void> query_batches(std::span<const std::size_t>& indexes, std::size_t batch_size) {
    while (!indexes.empty()) {
      const auto batch = indexes.first(std::min(indexes.size(), batch_size));
      indexes = indexes.subspan(batch.size());
      proto::Request request;
      auto& body = Batch::prepare_request(request, call.credentials);
      for (const std::size_t index : batch) body.add_objects(to_underlying(handles[index].id));
      body.set_skips_blocked_objects(batch_size > 1);
      const auto response =
          co_await session.send_request(partition, std::move(request), call.deadline);
      int item_index = 0;
      for (const std::size_t index : batch)
        results[index] = decode_item<Batch>(response, item_index++);
    }
  }

  Session& session;
  const Call& call;
  GroupId partition;
  std::span<const Handle> handles;
  Results<Batch>& results;
};

template <typename Batch>
Task<void> query_partition(PartitionQuery<Batch> query, std::vector<std::size_t> indexes) {
  co_await query.query_all(std::move(indexes));
}

template <typename Batch>
Task<Results<Batch>> query_handles(Session& session, Call call, std::vector<Handle> handles) {
  // A handle of another file system keeps this result.
  Results<Batch> results(handles.size(), Error::kStale);
  absl::btree_map<GroupId, std::vector<std::size_t>> indexes_by_partition;
  for (std::size_t index = 0; index < handles.size(); ++index) {
    if (handles[index].file_system != session.get_file_system()) continue;
    indexes_by_partition[get_partition(handles[index].id)].push_back(index);
  }
  std::vector<Task<void>> tasks;
  for (const auto& [partition, indexes] : indexes_by_partition) {
    tasks.push_back(query_partition<Batch>({session, call, partition, handles, results}, indexes));
  }
  co_await runtime::when_all(session.get_loop(), std::move(tasks));
  co_return results;
}

}  // namespace

Task<std::vector<Result<Attributes>>> open_handles(Session& session, Call call,
                                                   std::vector<Handle> handles) {
  return query_handles<AttributesBatch>(session, std::move(call), std::move(handles));
}

Task<std::vector<Result<std::string>>> resolve_paths(Session& session, Call call,
                                                     std::vector<Handle> handles) {
  return query_handles<PathBatch>(session, std::move(call), std::move(handles));
}

}  // namespace tetherfs::client
