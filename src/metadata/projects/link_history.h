#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "metadata/state/partition_state.h"

// A directory remembers where it was before its last moves. The project of a removal follows from
// the ancestors that its directory had at that time.
namespace tetherfs::metadata {

// What determined the project of a directory until `end_time`.
struct FormerLink {
  Timestamp end_time;
  ObjectId parent{};
  std::uint64_t root_project = 0;  // Not 0 if the directory was the root of that project.
};

// A history of this length may lack earlier items.
inline constexpr std::size_t kMaxFormerLinkCount = 32;

// Call before `object` gets another parent, or becomes or ceases to be a project root. Has no
// effect unless it is a directory and a project keeps trash.
void record_former_link(const PartitionState& state, Object& object, Timestamp time);

// Returns the items of Object::former_links, the oldest first.
[[nodiscard]] std::vector<FormerLink> decode_former_links(std::string_view bytes);

}  // namespace tetherfs::metadata
