#include "mount/inode_polling.h"

#include <algorithm>
#include <chrono>
#include <set>
#include <string>
#include <vector>

#include <absl/strings/str_split.h>

#include "mount/mount_paths.h"
#include "mount/poll_schedule.h"

namespace tetherfs::mount {
namespace {

constexpr PollPeriod kOwnerPollInterval{1};
// Each may be in another partition, and then needs a request of its own.
constexpr std::size_t kMaxObjectsPerPoll = 4;
// A pass over more objects takes too long to help a call, so it continues at the longer interval.
constexpr int kMaxFastPollsPerPass = 16;
constexpr std::chrono::seconds kSlowOwnerPollInterval{10};
constexpr std::chrono::seconds kPathPollInterval{1};
constexpr std::chrono::seconds kMinIdleTime{30};
constexpr std::chrono::seconds kIdlePollInterval{20};
constexpr std::chrono::seconds kRequestTimeout{1};
// The first poll leaves the update to a call that may be about to make it.
constexpr int kOutdatedPollsBeforeUpdate = 2;
// An update may need that of another directory first. It can also fail for ever, as for a directory
// whose second inode has the name, so a series of attempts is followed by a pause.
constexpr int kAttemptsPerSeries = 4;
constexpr int kPollsPerSeries = 30;

struct OutdatedPath {
  std::string path;
  int poll_count = 0;
};

// Returns the last directory node on `path`, which may end with a non-directory.
fuse_ino_t find_last_directory(const DentryTable& dentries, const std::string& path) {
  fuse_ino_t node = FUSE_ROOT_ID;
  for (const auto name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    const auto child = dentries.find_hashed_node({node, std::string(name)});
    if (!child) break;
    node = *child;
  }
  return node;
}

// Returns the nodes of working directories and of mountpoints, except the root.
Task<std::vector<fuse_ino_t>> list_polled_directories(MountState& state) {
  const DirectoryUsers::Usage usage = co_await state.directory_users.read_usage();
  DentryTable& dentries = state.nodes.get_directories();
  std::set<fuse_ino_t> nodes;
  for (const auto& [process, node] : usage.working_directories) nodes.insert(node);
  for (const std::string& path : usage.covered_paths)
    nodes.insert(find_last_directory(dentries, path));
  std::erase_if(nodes, [&](fuse_ino_t node) { return dentries.find(node) == nullptr; });
  co_return std::vector(nodes.begin(), nodes.end());
}

}  // namespace

Task<void> wait_for_next_poll(runtime::EventLoop& loop, const BusyPoller& poller,
                              runtime::Duration interval) {
  for (runtime::Duration duration{}; duration < kIdlePollInterval; duration += interval) {
    co_await sleep_until_poll_time(loop, interval);
    if (loop.get_monotonic_time() - poller.get_last_upcall_time() < kMinIdleTime) break;
  }
}

Task<void> poll_owners(MountState& state) {
  runtime::MonotonicTime root_poll_time = state.loop.get_monotonic_time();
  int poll_count = 0;  // In the current pass.
  for (ObjectId cursor{};;) {
    const std::uint64_t last_descriptor = state.descriptors.get_last_descriptor();
    co_await wait_for_next_poll(state.loop, state.poller, kOwnerPollInterval);
    if (poll_count >= kMaxFastPollsPerPass)
      co_await runtime::sleep_for(state.loop, kSlowOwnerPollInterval);
    auto objects = state.descriptors.list_objects(last_descriptor, cursor, kMaxObjectsPerPoll);
    cursor = objects.size() == kMaxObjectsPerPoll ? *objects.rbegin() : ObjectId{};
    poll_count = cursor == ObjectId{} ? 0 : poll_count + 1;
    if (const auto now = state.loop.get_monotonic_time();
        now - root_poll_time >= kIdlePollInterval) {
      root_poll_time = now;
      objects.insert(state.nodes.get_root_object());
    }
    if (objects.empty()) continue;
    std::vector<Handle> handles;
    handles.reserve(objects.size());
    for (const ObjectId object : objects) handles.push_back(state.client.get_handle(object));
    const auto results =
        co_await state.client.open_handles({.timeout = kRequestTimeout}, std::move(handles));
    for (const Result<Attributes>& object : results) {
      if (!object) continue;
      for (const fuse_ino_t node : state.nodes.list_nodes(object->id)) {
        state.permissions.refresh_owner(node, object->uid);
      }
    }
  }
}

Task<void> poll_directory_paths(MountState& state) {
  DentryTable& dentries = state.nodes.get_directories();
  absl::flat_hash_map<fuse_ino_t, OutdatedPath> outdated_paths;
  while (true) {
    if (outdated_paths.empty()) {
      co_await wait_for_next_poll(state.loop, state.poller, kPathPollInterval);
    } else {
      co_await runtime::sleep_for(state.loop, kPathPollInterval);
    }
    auto previous_paths = std::exchange(outdated_paths, {});
    if (dentries.is_empty()) continue;
    const std::vector<fuse_ino_t> nodes = co_await list_polled_directories(state);
    if (nodes.empty()) continue;
    std::vector<Handle> handles;
    handles.reserve(nodes.size());
    for (const fuse_ino_t node : nodes) {
      handles.push_back(state.client.get_handle(state.nodes.get_object(node)));
    }
    const auto paths =
        co_await resolve_mount_paths(state.client, {.timeout = kRequestTimeout},
                                     state.nodes.get_root_object(), std::move(handles));
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const fuse_ino_t node = nodes[index];
      const Dentry* dentry = dentries.find(node);
      if (dentry == nullptr || dentry->is_private) continue;
      const std::string cached_path = dentries.get_path(node);
      const bool is_moved = paths[index] && *paths[index] != cached_path;
      const bool is_removed = paths[index].has_error(Error::kStale) && dentry->is_hashed;
      if (!is_moved && !is_removed) continue;
      const OutdatedPath& previous = previous_paths[node];
      const int poll_count = previous.path == cached_path ? previous.poll_count + 1 : 1;
      outdated_paths[node] = {cached_path, poll_count % kPollsPerSeries};
      const int attempt_index = poll_count - kOutdatedPollsBeforeUpdate;
      if (attempt_index < 0 || attempt_index >= kAttemptsPerSeries) continue;
      if (is_moved) state.reconnector.reconnect_in_background(node);
      if (is_removed) state.reconnector.unhash_in_background(node);
    }
  }
}

}  // namespace tetherfs::mount
