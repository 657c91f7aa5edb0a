#include <algorithm>
#include <string>

#include "base/limits.h"
#include "metadata/operations/mutations.h"
#include "metadata/operations/permissions.h"

namespace tetherfs::metadata {

MutationResult apply_write(const proto::WriteRequest& request, View& view, PartitionState& state,
                           Timestamp time) {
  auto file = view.read_file(ObjectId{request.object()}, get_via(request), kAccessWrite);
  if (!file) return file.error();
  const std::string& data = request.data();
  if (data.empty()) return make_attributes_reply(*file);
  const std::uint64_t offset = request.has_offset() ? request.offset() : file->size;
  if (offset > kMaxInlineFileBytes - data.size()) return Error::kFileTooLarge;

  std::string content(state.objects.get_content(*file));
  content.resize(std::max(content.size(), offset + data.size()));
  content.replace(offset, data.size(), data);
  state.objects.set_content(*file, std::move(content));
  if (!is_root(view.get_caller())) clear_privilege_bits(*file);
  mark_modified(*file, time);
  state.objects.put(*file);
  return make_attributes_reply(*file);
}

}  // namespace tetherfs::metadata
