#include "tetherfs/file.h"

#include "client/data/change_merger.h"

namespace tetherfs {

Task<Result<void>> File::write_changes(Context context, std::uint64_t offset, std::string baseline,
                                       std::string data) {
  if (baseline.size() != data.size()) co_return Error::kInvalidArgument;
  for (const auto& run : client::find_changes(baseline, data, data.size())) {
    const auto status =
        co_await write(context, offset + run.offset, data.substr(run.offset, run.length));
    if (!status) co_return status;
  }
  co_return {};
}

}  // namespace tetherfs
