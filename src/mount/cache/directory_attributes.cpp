#include "mount/cache/directory_attributes.h"

#include <fcntl.h>
#include <poll.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <utility>

#include "client/cache/cache_view.h"
#include "mount/cache/system_call.h"
#include "mount/threads/thread_progress.h"
#include "mount/threads/thread_tracker.h"

namespace tetherfs::mount {
namespace {

// The servers are asked again in the background, because a grant would save the reads of /proc. It
// would also delay the next change, so the uses between two requests grow fourfold, up to 1,024.
constexpr std::chrono::seconds kMinRefreshInterval{1};
constexpr std::uint32_t kMinUsesPerRefresh = 64;
constexpr std::uint32_t kMaxRefreshBackoffCount = 2;
constexpr std::chrono::seconds kLeaseTimeout{1};
constexpr std::size_t kMaxSampleCount = 4096;
constexpr const char* kMountTablePath = "/proc/self/mounts";

}  // namespace

DirectoryAttributes::DirectoryAttributes(runtime::EventLoop& loop, client::ExtendedClient& client,
                                         NodeTable& nodes, SyscallThreadPool& threads,
                                         std::filesystem::path mountpoint)
    : loop_(loop),
      client_(client),
      nodes_(nodes),
      threads_(threads),
      mountpoint_(std::move(mountpoint)),
      can_inspect_threads_(has_own_proc_file_system()),
      mount_table_(open(kMountTablePath, O_RDONLY | O_CLOEXEC)) {}

Task<Result<Attributes>> DirectoryAttributes::get_attributes(pid_t thread, fuse_ino_t node) {
  const ObjectId directory = nodes_.get_object(node);
  if (needs_lease(directory)) co_await wait_for_lease(directory);
  if (const auto hit = client::CacheView(client_.get_cache(), {}).find_attributes(directory)) {
    co_return hit->value;
  }
  if (const auto permissions = find_permissions(directory)) {
    const bool is_sufficient = co_await is_permission_check(thread, node);
    if (is_sufficient) co_return *permissions;
  }
  co_return co_await fetch_attributes(directory);
}

std::optional<Attributes> DirectoryAttributes::find_permissions(ObjectId directory) {
  const auto sample = samples_.find(directory);
  if (sample == samples_.end()) return std::nullopt;
  const Credentials root;
  client::CacheView view(client_.get_cache(), root);
  if (view.find_attributes(directory)) return std::nullopt;
  const auto permissions = view.find_permissions(directory);
  if (!permissions) return std::nullopt;
  Attributes attributes = sample->second.attributes;
  attributes.mode = permissions->value->mode;
  attributes.uid = permissions->value->uid;
  attributes.gid = permissions->value->gid;
  attributes.has_access_acl = !permissions->value->access_acl.empty();
  Sample& state = sample->second;
  if (++state.use_count >= kMinUsesPerRefresh << (2 * state.refresh_count) &&
      loop_.get_monotonic_time() >= state.refresh_time + kMinRefreshInterval) {
    state.refresh_time = loop_.get_monotonic_time();
    state.use_count = 0;
    state.refresh_count = std::min(state.refresh_count + 1, kMaxRefreshBackoffCount);
    std::ignore = fetch_attributes(directory);
  }
  return attributes;
}

void DirectoryAttributes::record_sample(const Attributes& directory) {
  if (samples_.size() == kMaxSampleCount) samples_.clear();
  const auto [sample, is_new] = samples_.try_emplace(directory.id);
  sample->second.attributes = directory;
  if (is_new) sample->second.refresh_time = loop_.get_monotonic_time();
}

bool DirectoryAttributes::needs_lease(ObjectId directory) {
  return client_.get_cache().is_suspended(directory, "..");
}

Task<void> DirectoryAttributes::wait_for_lease(ObjectId directory) {
  const Context context{.timeout = kLeaseTimeout};
  std::ignore = co_await client_.get_parent(context, directory);
}

runtime::Future<Result<Attributes>> DirectoryAttributes::fetch_attributes(ObjectId directory) {
  const auto [waiters, is_first] = waiters_.try_emplace(directory);
  const auto promise = waiters->second.emplace_back(loop_);
  if (is_first) tasks_.spawn(send_requests(directory));
  return promise.get_future();
}

Task<void> DirectoryAttributes::send_requests(ObjectId directory) {
  const Context context{.timeout = std::nullopt};
  while (!waiters_.at(directory).empty()) {
    const Waiters waiters = std::exchange(waiters_.at(directory), {});
    const auto attributes = co_await client_.get_attributes(context, directory, Via::kDescriptor);
    if (attributes) record_sample(*attributes);
    for (const auto& waiter : waiters) waiter.set_value(attributes);
  }
  waiters_.erase(directory);
}

Task<bool> DirectoryAttributes::is_permission_check(pid_t thread, fuse_ino_t node) {
  if (!can_inspect_threads_ || thread == kUnknownThread) {
    co_return false;
  }
  const SystemCall call = co_await wait_for_system_call(loop_, thread);
  if (!call.may_return_attributes) co_return true;
  if (const auto is_check = read_permission_check(thread)) co_return *is_check;
  // A stat(2) of a path below the directory, unless a link or another mount leads back to it.
  if (call.stat_path_address == 0 || threads_.contains(thread) || has_submounts()) co_return false;
  const SyscallThreadPool::Handle reader = threads_.try_acquire();
  if (!reader) co_return false;
  const auto path = std::make_shared<std::string>();
  SyscallThread::Function read_path = [=] {
    *path = read_path_argument(thread, call.stat_path_address).value_or("");
    return 0;
  };
  co_await reader->run(std::move(read_path));
  if (!is_path_below(*path, mountpoint_.string() + nodes_.get_directories().get_path(node)))
    co_return false;
  SymlinkUse& symlink_use = symlink_uses_[thread];
  if (std::exchange(symlink_use.is_new, false)) symlink_use.path = *path;
  co_return symlink_use.path != *path;
}

bool DirectoryAttributes::has_submounts() {
  pollfd change{.fd = mount_table_.get(), .events = POLLPRI};
  if (poll(&change, 1, /*timeout=*/0) != 0 || !has_submounts_) {
    std::string table;
    std::getline(std::ifstream(kMountTablePath), table, '\0');
    // The table escapes some characters. The mountpoint itself is then not found either.
    const std::string field = ' ' + mountpoint_.string();
    has_submounts_ = table.find(field + '/') != std::string::npos ||
                     table.find(field + ' ') == std::string::npos;
  }
  return *has_submounts_;
}

}  // namespace tetherfs::mount
