#include "client/data/threaded_chunk_client.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/units.h"
#include "client/session.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"
#include "runtime/threads/remote_tasks.h"

namespace tetherfs::client {
namespace {

// Below this size, two wake-ups cost more than the transfer.
constexpr std::size_t kMinThreadedBytes = 256 * kKibibyte;
constexpr unsigned kCoresPerWorker = 4;
constexpr unsigned kMaxWorkerCount = 4;

}  // namespace

struct ThreadedChunkClient::Worker {
  Worker(runtime::EventLoop& client_loop, const ClientConfig& config)
      : network(loop, load_key(config)),
        session(loop, network, config, {.cache_bytes = 0}),
        transfers(client_loop, loop) {}

  [[nodiscard]] std::size_t get_transfer_count() const { return transfers.get_task_count(); }

  runtime::EpollEventLoop loop;
  runtime::TcpNetwork network;
  Session session;
  runtime::RemoteTasks transfers;
  bool is_started = false;  // Used only on the client's loop.
};

ThreadedChunkClient::ThreadedChunkClient(runtime::EventLoop& loop, const ClientConfig& config,
                                         rpc::ClusterChunkClient& local_client)
    : local_client_(local_client),
      workers_(
          std::clamp(std::thread::hardware_concurrency() / kCoresPerWorker, 1U, kMaxWorkerCount)) {
  for (auto& worker : workers_) worker = std::make_unique<Worker>(loop, config);
}

ThreadedChunkClient::~ThreadedChunkClient() {
  for (const auto& worker : workers_) {
    worker->loop.stop();
    worker->loop.join();
  }
}

template <typename Value, typename Transfer>
Task<Result<Value>> ThreadedChunkClient::run_on_worker(Transfer transfer) {
  Worker& worker = **std::ranges::min_element(workers_, {}, &Worker::get_transfer_count);
  if (!std::exchange(worker.is_started, true)) worker.loop.start("tetherfs-chunks");
  return worker.transfers.run_task<Result<Value>>(
      [&worker, map = local_client_.get_cluster_map(), transfer = std::move(transfer)]() mutable {
        worker.session.adopt_cluster_map(std::move(map));
        return transfer(worker.session.get_chunk_client());
      });
}

Task<Result<proto::ChunkReference>> ThreadedChunkClient::write_chunk(
    ObjectId owner, std::uint64_t file_offset, SharedBytes data, runtime::MonotonicTime deadline) {
  if (data.size() < kMinThreadedBytes) {
    return local_client_.write_chunk(owner, file_offset, std::move(data), deadline);
  }
  return run_on_worker<proto::ChunkReference>(
      [=, data = std::move(data)](rpc::ChunkClient& chunks) mutable {
        return chunks.write_chunk(owner, file_offset, std::move(data), deadline);
      });
}

Task<Result<std::string>> ThreadedChunkClient::read_chunk(proto::ChunkReference chunk,
                                                          std::uint32_t offset,
                                                          std::uint32_t length,
                                                          runtime::MonotonicTime deadline) {
  if (length < kMinThreadedBytes) {
    return local_client_.read_chunk(std::move(chunk), offset, length, deadline);
  }
  return run_on_worker<std::string>(
      [=](rpc::ChunkClient& chunks) { return chunks.read_chunk(chunk, offset, length, deadline); });
}

}  // namespace tetherfs::client
