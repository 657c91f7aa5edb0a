#include "tetherfs/file.h"

namespace tetherfs {

Task<Result<void>> File::write_changes(Context context, std::uint64_t offset, std::string baseline,
                                       std::string data) {
  if (baseline.size() != data.size()) co_return Error::kInvalidArgument;
  for (std::size_t begin = 0, end = 0; begin < data.size(); begin = ++end) {
    while (end < data.size() && data[end] != baseline[end]) ++end;
    if (end == begin) continue;
    const auto status = co_await write(context, offset + begin, data.substr(begin, end - begin));
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace tetherfs
