#include "black_box/mount/workload_state.h"

#include <utility>

#include <spdlog/spdlog.h>

namespace tetherfs::black_box::mount {

WorkloadState::WorkloadState(const WorkloadContext& context, asio::thread_pool& launcher)
    : context_(context), launcher_(launcher) {
  for (const std::filesystem::path& config : context.host_configs) clients_.emplace_back(config);
}

void WorkloadState::add_count(const std::string& name, std::uint64_t count) {
  const std::scoped_lock lock(mutex_);
  report_.counts[name] += count;
}

bool WorkloadState::register_new_inode(std::uint64_t inode) {
  constexpr std::size_t kMaxRecentInodeCount = 250'000;
  const std::scoped_lock lock(mutex_);
  if (recent_inodes_.size() == kMaxRecentInodeCount) {
    older_inodes_ = std::exchange(recent_inodes_, {});
  }
  return !older_inodes_.contains(inode) && recent_inodes_.insert(inode).second;
}

void WorkloadState::report_violation(Violation violation) {
  const std::scoped_lock lock(mutex_);
  if (!is_aborted_.exchange(true)) {
    // The report is lost if a call of another thread never returns.
    spdlog::error("{}", violation.history.substr(0, violation.history.find('\n')));
    report_.violations.push_back(std::move(violation));
  }
  throw WorkloadAborted();
}

void WorkloadState::throw_if_aborted() const {
  if (is_aborted_) throw WorkloadAborted();
}

WorkloadReport WorkloadState::get_report() const {
  const std::scoped_lock lock(mutex_);
  return report_;
}

}  // namespace tetherfs::black_box::mount
