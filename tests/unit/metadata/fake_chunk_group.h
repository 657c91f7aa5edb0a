#pragma once

#include <chrono>
#include <map>
#include <string>
#include <utility>

#include "base/ids.h"
#include "protocol/rpc.pb.h"
#include "rpc/routing/chunk_client.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

// One chunk group in memory.
class FakeChunkGroup final : public rpc::ChunkClient {
 public:
  static constexpr auto kTransferTime = std::chrono::milliseconds(50);

  explicit FakeChunkGroup(runtime::EventLoop& loop) : loop_(loop) {}

  proto::ChunkReference store_chunk(ObjectId owner, std::string data) {
    proto::ChunkReference chunk;
    chunk.mutable_id()->set_group(to_underlying(kFirstChunkGroup));
    chunk.mutable_id()->set_counter(++last_counter_);
    chunk.set_length(data.size());
    chunks[last_counter_] = std::move(data);
    owners_[last_counter_] = owner;
    return chunk;
  }

  Task<Result<proto::ChunkReference>> write_chunk(ObjectId owner, std::uint64_t /*file_offset*/,
                                                  SharedBytes data,
                                                  runtime::MonotonicTime /*deadline*/) override {
    const proto::ChunkReference chunk = store_chunk(owner, std::string(data.get_view()));
    co_await runtime::sleep_for(loop_, kTransferTime);
    co_return chunk;
  }

  Task<Result<std::string>> read_chunk(proto::ChunkReference chunk, std::uint32_t offset,
                                       std::uint32_t length,
                                       runtime::MonotonicTime /*deadline*/) override {
    co_await runtime::sleep_for(loop_, kTransferTime);
    if (!chunks.contains(chunk.id().counter())) co_return Error::kChunkExpired;
    co_return chunks.at(chunk.id().counter()).substr(offset, length);
  }

  proto::Response delete_chunks(const proto::DeleteChunksRequest& request) {
    for (const proto::OwnedChunk& item : request.items()) chunks.erase(item.chunk().counter());
    return {};
  }

  proto::Response lookup_chunks(const proto::LookupChunksRequest& request) {
    proto::Response response;
    for (const proto::ChunkId& chunk : request.chunks()) {
      response.mutable_lookup_chunks()->add_records()->set_owner(
          to_underlying(owners_[chunk.counter()]));
    }
    return response;
  }

  std::map<std::uint64_t, std::string> chunks;  // By counter.

 private:
  runtime::EventLoop& loop_;
  std::uint64_t last_counter_ = 0;
  std::map<std::uint64_t, ObjectId> owners_;  // By counter.
};

}  // namespace tetherfs::metadata
