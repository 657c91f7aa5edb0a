#include "client/data/output_fences.h"

#include <algorithm>
#include <chrono>
#include <tuple>
#include <utility>

#include "client/operations/handle_batches.h"
#include "client/run_concurrently.h"

namespace tetherfs::client {
namespace {

// An output in an unavailable partition must not block the rename of an unrelated directory.
constexpr std::chrono::seconds kResolutionTimeout{1};

}  // namespace

Task<Result<void>> OutputFences::acquire_for_file(const Call& call, ObjectId file) {
  return acquire_fences(call, {file});
}

Task<Result<void>> OutputFences::acquire_for_directory(const Call& call, ObjectId directory) {
  const FileSystemId file_system = session_.get_file_system();
  std::vector<Handle> handles{{file_system, directory}};
  for (const auto& [file, attributes] : files_.get_recent_outputs().get_files()) {
    if (needs_fence(file)) handles.push_back({file_system, file});
  }
  if (handles.size() == 1) co_return {};
  runtime::EventLoop& loop = session_.get_loop();
  std::vector<Result<std::string>> paths;
  while (paths.empty() || paths[0].has_error(Error::kUnavailable)) {
    if (loop.get_monotonic_time() >= call.deadline) co_return Error::kUnavailable;
    const Call resolution{
        .credentials = call.credentials,
        .deadline = std::min(call.deadline, loop.get_monotonic_time() + kResolutionTimeout)};
    paths = co_await resolve_paths(session_, resolution, handles);
  }
  if (!paths[0]) co_return {};
  std::vector<ObjectId> files;
  for (std::size_t index = 1; index < handles.size(); ++index) {
    const ObjectId file = handles[index].id;
    if (paths[index].has_error(Error::kStale)) files_.get_recent_outputs().remove_file(file);
    if (paths[index] && paths[index]->starts_with(*paths[0] + '/')) files.push_back(file);
  }
  co_return co_await acquire_fences(call, std::move(files));
}

Task<void> OutputFences::release_all() {
  const std::vector<std::shared_ptr<FileState>> states = states_;
  remove_users();
  const runtime::MonotonicTime deadline =
      session_.get_loop().get_monotonic_time() + kFenceReleaseTimeout;
  for (const auto& state : states) std::ignore = co_await state->fence.wait_for_release(deadline);
}

// The fence of an open File already covers the request.
bool OutputFences::needs_fence(ObjectId file) const {
  const auto state = files_.find(file);
  return !state || !state->fence.has_users();
}

Task<Result<void>> OutputFences::acquire_fences(const Call& call, std::vector<ObjectId> files) {
  const auto& outputs = files_.get_recent_outputs().get_files();
  std::vector<Task<Result<void>>> acquisitions;
  const std::size_t first_index = states_.size();
  for (const ObjectId file : files) {
    const auto output = outputs.find(file);
    if (output == outputs.end()) continue;
    WriterFence& fence = states_.emplace_back(files_.open(output->second))->fence;
    fence.add_user();
    acquisitions.push_back(fence.acquire(call));
  }
  const auto status = co_await run_concurrently(session_.get_loop(), std::move(acquisitions));
  // The barrier of the publication may wait for the mount that truncates the file.
  for (std::size_t index = first_index; index < states_.size(); ++index)
    changes_.emplace_back(states_[index]->fence, /*may_await_truncation=*/true);
  co_return status;
}

void OutputFences::remove_users() {
  changes_.clear();
  for (const auto& state : std::exchange(states_, {})) state->fence.remove_user();
}

}  // namespace tetherfs::client
