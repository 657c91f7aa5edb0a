#pragma once

#include <cstdint>
#include <type_traits>

#include "tetherfs/types.h"

namespace tetherfs {

// Servers are numbered from 1.
enum class ServerId : std::uint32_t {};

// A Raft group. Groups below kMaxPartitionCount are the metadata partitions, and chunk group i is
// kFirstChunkGroup + i.
enum class GroupId : std::uint32_t {};

using Term = std::uint64_t;
using LogIndex = std::uint64_t;
// Distinguishes the successive replicas of one group on one server.
using ReplicaId = std::uint64_t;

// The index of an event loop within a server.
using ShardIndex = std::uint32_t;

inline constexpr std::uint32_t kMaxPartitionCount = 1U << 15;
inline constexpr GroupId kRootPartition{0};
inline constexpr GroupId kControlGroup{kMaxPartitionCount};
// Above every group that an ObjectId can name.
inline constexpr GroupId kFirstChunkGroup{1U << 16};

// An ObjectId is a 15-bit partition and a 48-bit serial. The low bits of the serial are the object
// number, which is recycled; the remaining bits are the generation.
inline constexpr unsigned kSerialBits = 48;
inline constexpr std::uint64_t kMaxSerial = (std::uint64_t{1} << kSerialBits) - 1;

template <typename Enum>
[[nodiscard]] constexpr std::underlying_type_t<Enum> to_underlying(Enum value) {
  return static_cast<std::underlying_type_t<Enum>>(value);
}

[[nodiscard]] constexpr ObjectId make_object_id(GroupId partition, std::uint64_t serial) {
  return ObjectId{std::uint64_t{to_underlying(partition)} << kSerialBits | serial};
}

// For an id that was never issued, the result may name no group or a group that is no partition.
[[nodiscard]] constexpr GroupId get_partition(ObjectId id) {
  return GroupId{static_cast<std::uint32_t>(to_underlying(id) >> kSerialBits)};
}

[[nodiscard]] constexpr bool is_partition(GroupId group) {
  return to_underlying(group) < kMaxPartitionCount;
}

[[nodiscard]] constexpr bool is_chunk_group(GroupId group) { return group >= kFirstChunkGroup; }

// Returns the shard that hosts `group` on a server with `shard_count` event loops.
[[nodiscard]] constexpr ShardIndex get_shard(GroupId group, std::uint32_t shard_count) {
  return to_underlying(group) % shard_count;
}

}  // namespace tetherfs
