#pragma once

#include <memory>
#include <vector>

#include "client/config.h"
#include "rpc/routing/cluster_chunk_client.h"

namespace tetherfs::client {

// Runs large transfers on threads that have their own connections, so that checksums and encryption
// use several cores and do not delay the client's event loop. The threads start on demand.
class ThreadedChunkClient final : public rpc::ChunkClient {
 public:
  // `local_client` runs the small transfers on `loop`, and supplies the cluster map. Destroy this
  // object after `loop` has finished.
  ThreadedChunkClient(runtime::EventLoop& loop, const ClientConfig& config,
                      rpc::ClusterChunkClient& local_client);
  ~ThreadedChunkClient() override;

  Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t file_offset,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime deadline) override;
  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length,
                                       runtime::MonotonicTime deadline) override;

 private:
  struct Worker;

  // Awaits `transfer(chunk_client)` on the least busy worker.
  template <typename Value, typename Transfer>
  Task<Result<Value>> run_on_worker(Transfer transfer);

  rpc::ClusterChunkClient& local_client_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace tetherfs::client
