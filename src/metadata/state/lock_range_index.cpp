#include "metadata/state/lock_range_index.h"

#include <algorithm>
#include <bit>

namespace tetherfs::metadata {

using proto::FileLockRange;

LockRangeIndex::Range LockRangeIndex::make_range(const proto::FileLockOwner& owner,
                                                 const FileLockRange& range) {
  const std::uint64_t span = range.last_byte() - range.first_byte();
  return {.bucket = {owner.is_flock(), range.mode(), UINT64_MAX >> std::countl_zero(span | 1U)},
          .first_byte = range.first_byte(),
          .last_byte = range.last_byte(),
          .client = owner.client(),
          .token = owner.token(),
          .pid = range.pid()};
}

void LockRangeIndex::add_ranges(const proto::FileLockRecord& record) {
  for (const auto& range : record.ranges()) ranges_.insert(make_range(record.owner(), range));
}

void LockRangeIndex::remove_ranges(const proto::FileLockRecord& record) {
  for (const auto& range : record.ranges()) ranges_.erase(make_range(record.owner(), range));
}

proto::TestFileLockReply LockRangeIndex::find_conflict(const proto::FileLockOwner& owner,
                                                       const FileLockRange& range,
                                                       LockHolderPredicate is_match) const {
  proto::TestFileLockReply reply;
  if (range.mode() == FileLockRange::UNLOCKED) return reply;
  // Shared ranges precede exclusive ones.
  const auto first_mode =
      range.mode() == FileLockRange::EXCLUSIVE ? FileLockRange::SHARED : FileLockRange::EXCLUSIVE;
  auto held = ranges_.lower_bound({.bucket = {owner.is_flock(), first_mode}});
  while (held != ranges_.end() && held->bucket.is_flock == owner.is_flock()) {
    const Bucket bucket = held->bucket;
    held = ranges_.lower_bound(
        {bucket, range.first_byte() - std::min(range.first_byte(), bucket.max_span)});
    for (; held != ranges_.end() && held->bucket == bucket && held->first_byte <= range.last_byte();
         ++held) {
      const bool is_own = held->client == owner.client() && held->token == owner.token();
      if (is_own || held->last_byte < range.first_byte() || !is_match(held->client, held->token))
        continue;
      reply.set_conflict_client(held->client);
      reply.set_conflict_token(held->token);
      FileLockRange& conflict = *reply.mutable_conflict();
      conflict.set_first_byte(held->first_byte);
      conflict.set_last_byte(held->last_byte);
      conflict.set_mode(bucket.mode);
      conflict.set_pid(held->pid);
      return reply;
    }
    held =
        ranges_.upper_bound({bucket, UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT64_MAX, UINT32_MAX});
  }
  return reply;
}

}  // namespace tetherfs::metadata
