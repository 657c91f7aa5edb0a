#include "mount/device/device_reader.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <algorithm>
#include <cerrno>
#include <ctime>
#include <system_error>
#include <utility>
#include <vector>

#include "base/units.h"
#include "client/recovery/recovery.h"
#include "mount/operations/syncfs.h"
#include "mount/root_binding.h"
#include "mount/snapshots/snapshot_directory.h"

namespace tetherfs::mount {
namespace {

// After this many upcalls or bytes, the loop sends their requests and polls the network.
constexpr int kMaxUpcallsPerWakeUp = 64;
constexpr std::size_t kMaxBytesPerWakeUp = 4 * kMebibyte;
// Changes of the caller among upcalls that are read without a pause.
constexpr int kMinBacklogCallerCount = 3;

constexpr std::chrono::milliseconds kChangePollInterval{10};

runtime::Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool is_part_of_change(const fuse_in_header& header) {
  return header.opcode == FUSE_WRITE || header.opcode == FUSE_SETATTR ||
         header.opcode == FUSE_FALLOCATE || header.opcode == FUSE_SETXATTR ||
         header.opcode == FUSE_REMOVEXATTR || header.opcode == FUSE_GETXATTR;
}

bool has_waiting_caller(const fuse_in_header& header) {
  return header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR &&
         header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET;
}

// Changes a copy, because a successor repeats the upcall from its original bytes.
void dispatch_as_create(MountState& state) {
  std::vector<char> bytes(state.current_upcall.begin(), state.current_upcall.end());
  reinterpret_cast<fuse_in_header*>(bytes.data())->opcode = FUSE_CREATE;
  const fuse_buf upcall{.size = bytes.size(), .mem = bytes.data()};
  fuse_session_process_buf(&state.session, &upcall);
}

}  // namespace

DeviceReader::DeviceReader(runtime::EpollEventLoop& loop, MountState& state,
                           SnapshotDirectory& snapshots, runtime::Callback on_unmount)
    : state_(state),
      snapshots_(snapshots),
      on_unmount_(std::move(on_unmount)),
      device_(loop, fuse_session_fd(&state.session), {.is_readable = true},
              [this](runtime::Readiness /*readiness*/) { read_upcalls(); }) {
  fcntl(fuse_session_fd(&state.session), F_SETFL, O_NONBLOCK);
  for (const std::uint64_t id : state.saved.get_upcalls().list_ids())
    state.upcalls.spawn(repeat_upcall(id));
  state.upcalls.spawn(wait_for_inherited_changes());
}

// A predecessor would have finished these changes before it let another client truncate their file.
Task<void> DeviceReader::wait_for_inherited_changes() {
  UpcallLog& upcalls = state_.saved.get_upcalls();
  // The first round includes what the kernel has queued during the handover. The second is for the
  // change that follows the GETXATTR of a file's capabilities.
  for (int round = 0; round < 2; ++round) {
    co_await runtime::sleep_for(state_.loop, kChangePollInterval);
    std::vector<std::uint64_t> ids = upcalls.list_ids();
    std::erase_if(ids, [&](std::uint64_t id) {
      return !is_part_of_change(
          *reinterpret_cast<const fuse_in_header*>(upcalls.get_bytes(id).data()));
    });
    for (const std::uint64_t id : ids) {
      while (upcalls.contains(id)) {
        co_await runtime::sleep_for(state_.loop, kChangePollInterval);
        state_.saved.remove_answered_upcalls();
      }
    }
  }
  state_.client.set_pending_changes(false);
}

Task<void> DeviceReader::repeat_upcall(std::uint64_t id) {
  UpcallLog& upcalls = state_.saved.get_upcalls();
  if (const std::optional<int> error = upcalls.find_result(id)) {
    write_raw_reply(state_.session, {.unique = id}, *error);
    co_return upcalls.record_reply(id);
  }
  co_await state_.client.get_recovery().recover_operation(id);
  const std::span<const char> saved = upcalls.get_bytes(id);
  std::vector<char> bytes(saved.begin(), saved.end());
  dispatch_upcall({.size = bytes.size(), .mem = bytes.data()},
                  upcalls.find_arrival_time(id).value_or(state_.loop.get_monotonic_time()));
}

// The busy time includes waits for a processor, and the CPU time includes polling. A daemon that is
// only starved must not use further processors.
void DeviceReader::update_load() {
  const runtime::MonotonicTime now = state_.loop.get_monotonic_time();
  if (!load_.is_window_complete(now)) return;
  const runtime::Duration busy_time = state_.loop.get_busy_time();
  const runtime::Duration cpu_time = read_thread_cpu_time();
  work_time_ += std::min(busy_time - busy_time_, cpu_time - cpu_time_);
  busy_time_ = busy_time;
  cpu_time_ = cpu_time;
  load_.update(now, work_time_ + state_.replies.get_write_time());
  state_.poller.set_enabled(load_.is_sustained());
}

void DeviceReader::read_upcalls() {
  update_load();
  std::size_t byte_count = 0;
  int caller_count = 0;
  std::uint32_t last_thread = 0;
  for (int count = 0; count < kMaxUpcallsPerWakeUp && byte_count < kMaxBytesPerWakeUp; ++count) {
    state_.saved.remove_answered_upcalls();
    fuse_buf upcall{.mem = state_.saved.get_upcalls().get_read_buffer()};
    const int result = fuse_session_receive_buf(&state_.session, &upcall);
    if (result == -EAGAIN || result == -EINTR) break;
    // The connection has ended during this read, and the next one reports that.
    if (result == -ECONNABORTED) continue;
    if (result < 0) throw std::system_error(-result, std::generic_category(), "reading /dev/fuse");
    if (result == 0) {
      device_.set_interest({});
      on_unmount_();  // First, so that the shutdown counts this loss.
      return state_.files.record_lost_pages();
    }
    const runtime::MonotonicTime arrival_time = state_.loop.get_monotonic_time();
    state_.saved.get_upcalls().save_upcall(arrival_time);
    byte_count += result;
    load_.record_upcall();
    state_.poller.record_upcall();
    const auto& header = *static_cast<const fuse_in_header*>(upcall.mem);
    if (load_.is_saturated() && has_waiting_caller(header) &&
        (std::exchange(last_thread, header.pid) != header.pid || header.pid == kUnknownThread) &&
        ++caller_count >= kMinBacklogCallerCount) {
      state_.replies.record_backlog();
    }
    dispatch_upcall(upcall, arrival_time);
  }
}

void DeviceReader::dispatch_upcall(const fuse_buf& upcall, runtime::MonotonicTime arrival_time) {
  const auto& header = *static_cast<const fuse_in_header*>(upcall.mem);
  const bool is_refused = state_.saved.get_predecessors().must_refuse(header);
  if (MarkerInodes::is_marker(header.nodeid))
    return state_.sync_barrier.serve_upcall(header, /*is_from_predecessor=*/is_refused);
  if (is_refused) write_raw_reply(state_.session, header, EINTR);
  if (is_refused ||
      !translate_root_node(state_.session, state_.nodes.get_kernel_node(FUSE_ROOT_ID), upcall)) {
    return state_.saved.get_upcalls().record_reply(header.unique);
  }
  if (header.opcode == FUSE_SYNCFS) return state_.upcalls.spawn(serve_syncfs(state_, header));
  state_.current_header = {header.opcode, header.nodeid, header.unique, arrival_time};
  if (!snapshots_.serve_upcall(upcall, [this](const fuse_buf& live) { dispatch_to_session(live); }))
    dispatch_to_session(upcall);
}

void DeviceReader::dispatch_to_session(const fuse_buf& upcall) {
  const auto& header = *static_cast<const fuse_in_header*>(upcall.mem);
  state_.current_upcall = {static_cast<const char*>(upcall.mem), header.len};
  // libfuse 3.14 lacks TMPFILE, which has the arguments and the reply of CREATE.
  if (header.opcode == FUSE_TMPFILE) {
    dispatch_as_create(state_);
  } else {
    fuse_session_process_buf(&state_.session, &upcall);
  }
  state_.current_upcall = {};
}

}  // namespace tetherfs::mount
