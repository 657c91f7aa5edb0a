#include "client/operations/handle_batches.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <span>
#include <utility>

#include <absl/container/btree_map.h>

#include "base/error_table.h"
#include "base/request_limits.h"
#include "protocol/conversions.h"
#include "rpc/routing/backoff.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

// Requests in progress to one partition, each for one blocked handle.
constexpr std::size_t kMaxWaitingRequestCount = 16;
// Between rounds of batches that answer no handle.
constexpr runtime::Duration kMinRoundDelay = std::chrono::milliseconds(10);
constexpr runtime::Duration kMaxRoundDelay = std::chrono::seconds(1);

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

// Returns Error::kConflict for an object that the batch has skipped.
template <typename Batch>
Result<typename Batch::Value> decode_item(const Result<proto::Response>& response, int item_index) {
  if (!response) return response.error();
  const auto& items = Batch::get_items(*response);
  if (item_index >= items.size()) return Error::kIncompatible;
  if (items[item_index].error() == 0) return Batch::get_value(items[item_index]);
  const Error error = decode_error(items[item_index].error());
  return error == Error::kUnavailable ? Error::kConflict : error;
}

// Sets results[i] for indexes i whose handles all belong to `partition`.
template <typename Batch>
struct PartitionQuery {
  // A batch skips the objects that would make it wait, and later batches repeat them. While those
  // answer nothing, a few objects wait in requests of their own, which cannot starve.
  Task<void> query_all(std::span<const std::size_t> indexes) {
    runtime::EventLoop& loop = session.get_loop();
    for (const std::size_t index : indexes) results[index] = Error::kConflict;
    std::vector pending_indexes(indexes.begin(), indexes.end());
    rpc::Backoff backoff(kMinRoundDelay, kMaxRoundDelay);
    std::vector<runtime::Promise<std::monostate>> completions;
    runtime::TaskScope single_queries;
    while (!pending_indexes.empty()) {
      const std::size_t initial_count = batch_answer_count;
      if (pending_indexes.size() > 1 || single_queries.get_task_count() > 0) {
        co_await query_in_batches(pending_indexes);
      }
      const bool is_stalled = batch_answer_count == initial_count;
      for (std::size_t count = single_queries.get_task_count();
           is_stalled && count < std::min(indexes.size(), kMaxWaitingRequestCount); ++count) {
        single_queries.spawn(query_singly(indexes, completions.emplace_back(loop)));
      }
      std::erase_if(pending_indexes, [this](std::size_t index) { return !is_pending(index); });
      if (!is_stalled || pending_indexes.empty()) continue;
      runtime::Timer timer(loop);
      timer.start_at(std::min(loop.get_monotonic_time() + backoff.draw_delay(loop), call.deadline),
                     [this] { wakeup->set_value({}); });
      co_await wakeup.emplace(loop).get_future();
    }
    for (const auto& completion : completions) co_await completion.get_future();
  }

  [[nodiscard]] bool is_pending(std::size_t index) const {
    return results[index].has_error(Error::kConflict);
  }

  // Continues until a batch answers a handle.
  Task<void> query_singly(std::span<const std::size_t> indexes,
                          runtime::Promise<std::monostate> completion) {
    const std::size_t initial_count = batch_answer_count;
    for (const std::size_t& index : indexes) {
      if (batch_answer_count != initial_count) break;
      if (!is_pending(index)) continue;
      results[index] = Error::kUnavailable;  // The other Tasks now skip it.
      results[index] =
          decode_item<Batch>(co_await send_batch({&index, 1}, /*skips_blocked_objects=*/false), 0);
      if (wakeup) wakeup->set_value({});
    }
    completion.set_value({});
  }

  Task<void> query_in_batches(std::span<const std::size_t> indexes) {
    while (!indexes.empty()) {
      const auto batch = indexes.first(std::min(indexes.size(), Batch::kMaxSize));
      indexes = indexes.subspan(batch.size());
      const auto response = co_await send_batch(batch, /*skips_blocked_objects=*/true);
      for (int item_index = 0; const std::size_t index : batch) {
        auto result = decode_item<Batch>(response, item_index++);
        if (!is_pending(index) || result.has_error(Error::kConflict)) continue;
        results[index] = std::move(result);
        ++batch_answer_count;
      }
    }
  }

  Task<Result<proto::Response>> send_batch(std::span<const std::size_t> indexes,
                                           bool skips_blocked_objects) {
    proto::Request request;
    auto& body = Batch::prepare_request(request, call.credentials);
    for (const std::size_t index : indexes) body.add_objects(to_underlying(handles[index].id));
    body.set_skips_blocked_objects(skips_blocked_objects);
    return session.send_request(partition, std::move(request), call.deadline);
  }

  Session& session;
  const Call& call;
  GroupId partition;
  std::span<const Handle> handles;
  Results<Batch>& results;
  std::size_t batch_answer_count = 0;
  // Starts the next round of batches.
  std::optional<runtime::Promise<std::monostate>> wakeup = std::nullopt;
};

template <typename Batch>
Task<void> query_partition(PartitionQuery<Batch> query, std::vector<std::size_t> indexes) {
  co_await query.query_all(indexes);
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
