#include "chunk/squashed_reads.h"

#include <sys/stat.h>

#include <optional>

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kMaxReadableChunkCount = 1024;

// Execute permission suffices, because a host must read a program to run it.
bool is_readable_without_root(const proto::Attributes& file) {
  const std::uint32_t group_bits = file.gid() == 0 ? 0 : S_IRGRP | S_IXGRP;
  return file.uid() != 0 || (file.mode() & (group_bits | S_IROTH | S_IXOTH)) != 0;
}

}  // namespace

Task<Result<void>> SquashedReadGuard::authorize_read(ChunkKey key) {
  if (readable_chunks_.contains(key)) co_return {};
  const std::optional<proto::ChunkRecord> record = catalog_.find_chunk(key);
  if (!record) {
    // A follower may have the file before the record, so kNotFound would report a false defect.
    const bool is_absent = co_await replica_.wait_for_read_barrier() && !catalog_.is_listed(key);
    co_return is_absent ? Error::kChunkExpired : Error::kOverloaded;
  }
  const Result<proto::Attributes> file = co_await shard_.owner_queries.fetch_attributes(
      ObjectId{record->owner()}, /*may_be_isolated=*/!replica_.get_leader());
  if (!file && file.error() != Error::kStale) co_return Error::kOverloaded;
  if (!file || !is_readable_without_root(*file)) co_return Error::kChunkExpired;
  if (readable_chunks_.size() >= kMaxReadableChunkCount) readable_chunks_.clear();
  readable_chunks_.insert(key);
  co_return {};
}

}  // namespace tetherfs::chunk
