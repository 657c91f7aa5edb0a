#include "client/threaded_chunk_client.h"

#include <algorithm>
#include <map>
#include <thread>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "base/limits.h"
#include "client/session.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/future.h"
#include "runtime/task_scope.h"
#include "runtime/tcp_network.h"

namespace tetherfs::client {
namespace {

// Below this size, two wake-ups cost more than the transfer.
constexpr std::size_t kMinThreadedBytes = 256 * kKibibyte;
constexpr unsigned kCoresPerWorker = 4;
constexpr unsigned kMaxWorkerCount = 4;

// Runs on the loop of `session`. `promise` belongs to `caller_loop`.
template <typename Value, typename Transfer>
Task<void> run_transfer(Session& session, runtime::MonotonicTime deadline, Transfer transfer,
                        runtime::EventLoop& caller_loop, runtime::Promise<Result<Value>> promise) {
  Result<Value> result;
  if (const auto loaded = co_await session.load_cluster_map(deadline); !loaded) {
    result = loaded.error();
  } else {
    result = co_await transfer(session.get_chunk_client());
  }
  caller_loop.post([promise = std::move(promise), result = std::move(result)]() mutable {
    promise.set_value(std::move(result));
  });
}

}  // namespace

struct ThreadedChunkClient::Worker {
  explicit Worker(const ClientConfig& config)
      : network(loop, load_key(config)), session(loop, network, config, {.cache_bytes = 0}) {}

  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network;
  Session session;
  std::map<std::uint64_t, runtime::TaskScope> transfers;
  // Only the client's loop uses these.
  bool is_started = false;
  std::size_t transfer_count = 0;
};

ThreadedChunkClient::ThreadedChunkClient(runtime::EventLoop& loop, const ClientConfig& config,
                                         rpc::ChunkClient& local_client)
    : loop_(loop),
      local_client_(local_client),
      workers_(
          std::clamp(std::thread::hardware_concurrency() / kCoresPerWorker, 1U, kMaxWorkerCount)) {
  for (auto& worker : workers_) worker = std::make_unique<Worker>(config);
}

ThreadedChunkClient::~ThreadedChunkClient() {
  for (const auto& worker : workers_) {
    worker->loop.stop();
    worker->loop.join();
  }
}

template <typename Value, typename Transfer>
Task<Result<Value>> ThreadedChunkClient::run_on_worker(runtime::MonotonicTime deadline,
                                                       Transfer transfer) {
  Worker& worker = **std::ranges::min_element(workers_, {}, &Worker::transfer_count);
  if (!std::exchange(worker.is_started, true)) worker.loop.start("tetherfs-chunks");
  const std::uint64_t id = ++transfer_count_;
  ++worker.transfer_count;
  const absl::Cleanup end_transfer = [&worker, id] {
    --worker.transfer_count;
    worker.loop.post([&worker, id] { worker.transfers.erase(id); });
  };
  const runtime::Promise<Result<Value>> promise(loop_);
  worker.loop.post([=, this, &worker, transfer = std::move(transfer)]() mutable {
    worker.transfers[id].spawn(
        run_transfer(worker.session, deadline, std::move(transfer), loop_, promise));
  });
  co_return co_await promise.get_future();
}

Task<Result<proto::ChunkReference>> ThreadedChunkClient::write_chunk(
    ObjectId owner, std::string data, runtime::MonotonicTime deadline) {
  if (data.size() < kMinThreadedBytes) {
    return local_client_.write_chunk(owner, std::move(data), deadline);
  }
  return run_on_worker<proto::ChunkReference>(
      deadline, [=, data = std::move(data)](rpc::ChunkClient& chunks) mutable {
        return chunks.write_chunk(owner, std::move(data), deadline);
      });
}

Task<Result<std::string>> ThreadedChunkClient::read_chunk(proto::ChunkReference chunk,
                                                          std::uint32_t offset,
                                                          std::uint32_t length,
                                                          runtime::MonotonicTime deadline) {
  if (length < kMinThreadedBytes) {
    return local_client_.read_chunk(std::move(chunk), offset, length, deadline);
  }
  return run_on_worker<std::string>(deadline, [=](rpc::ChunkClient& chunks) {
    return chunks.read_chunk(chunk, offset, length, deadline);
  });
}

}  // namespace tetherfs::client
