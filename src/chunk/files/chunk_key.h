#pragma once

#include <compare>
#include <cstdint>

#include "base/ids.h"
#include "protocol/content.pb.h"

namespace tetherfs::chunk {

// A chunk's id within its group. Only the leader of `term` issues it, once.
struct ChunkKey {
  Term term = 0;
  std::uint64_t counter = 0;

  auto operator<=>(const ChunkKey&) const = default;

  [[nodiscard]] ChunkKey get_successor() const { return {term, counter + 1}; }
};

[[nodiscard]] inline ChunkKey get_key(const proto::ChunkId& id) {
  return {id.term(), id.counter()};
}

[[nodiscard]] inline proto::ChunkId make_chunk_id(GroupId group, ChunkKey key) {
  proto::ChunkId id;
  id.set_group(to_underlying(group));
  id.set_term(key.term);
  id.set_counter(key.counter);
  return id;
}

}  // namespace tetherfs::chunk
