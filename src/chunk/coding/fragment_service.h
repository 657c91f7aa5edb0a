#pragma once

#include <cstdint>
#include <map>

#include "chunk/shard_context.h"
#include "protocol/rpc.pb.h"

namespace tetherfs::chunk {

// Stores, reads, lists and deletes the fragment files of one shard's groups. It decides nothing and
// has no durable state but the files: only a group's leader knows which of them are in use.
class FragmentService {
 public:
  // `shard` must outlive this object. `start_id` differs after each start of the server.
  FragmentService(ShardContext& shard, std::uint64_t start_id)
      : shard_(shard), start_id_(start_id) {}

  // Answers a fragment, read_fragment or get_disks request, and takes its data. `request` is
  // untrusted, and must outlive the Task.
  Task<proto::Response> handle_request(proto::Request& request);
  // As in GetDisksReply.
  [[nodiscard]] std::uint64_t get_inventory_id() const {
    return start_id_ + shard_.disks.get_generation();
  }

 private:
  Task<Result<void>> run_operation(proto::Request& request, proto::Response& response);
  [[nodiscard]] proto::GetDisksReply report_disks() const;

  ShardContext& shard_;
  std::uint64_t start_id_;
  // A store that arrives after its deletion, or after a listing, would leak its file.
  std::map<GroupId, ChunkKey> watermarks_;
};

}  // namespace tetherfs::chunk
