#include "metadata/projects/link_history.h"

#include "protocol/conversions.h"

namespace tetherfs::metadata {
namespace {

constexpr std::size_t kItemBytes = 3 * sizeof(std::uint64_t);

}  // namespace

void record_former_link(const PartitionState& state, Object& object, Timestamp time) {
  if (!object.is_directory() || !state.header.has_feature(protocol::Feature::kTrashVerification) ||
      !state.trash.has_retention()) {
    return;
  }
  if (object.former_links.size() >= kMaxFormerLinkCount * kItemBytes)
    object.former_links.erase(0, kItemBytes);
  object.former_links += make_column({static_cast<std::uint64_t>(protocol::encode_time(time)),
                                      to_underlying(object.first_link.directory),
                                      object.is_project_root ? object.project : 0});
}

std::vector<FormerLink> decode_former_links(std::string_view bytes) {
  std::vector<FormerLink> links;
  for (; bytes.size() >= kItemBytes; bytes.remove_prefix(kItemBytes)) {
    links.push_back({protocol::decode_time(static_cast<std::int64_t>(get_column_number(bytes, 0))),
                     ObjectId{get_column_number(bytes, 1)}, get_column_number(bytes, 2)});
  }
  return links;
}

}  // namespace tetherfs::metadata
