#include "mount/device/device_reader.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "base/limits.h"
#include "mount/operations/syncfs.h"
#include "mount/root_binding.h"

namespace tetherfs::mount {
namespace {

// After this many upcalls or bytes, the loop sends their requests and polls the network.
constexpr int kMaxUpcallsPerWakeUp = 64;
constexpr std::size_t kMaxBytesPerWakeUp = 4 * kMebibyte;
// Changes of the caller among upcalls that are read without a pause.
constexpr int kMinBacklogCallerCount = 3;

bool has_waiting_caller(const fuse_in_header& header) {
  return header.opcode != FUSE_RELEASE && header.opcode != FUSE_RELEASEDIR &&
         header.opcode != FUSE_FORGET && header.opcode != FUSE_BATCH_FORGET;
}

}  // namespace

DeviceReader::DeviceReader(runtime::EpollEventLoop& loop, MountState& state,
                           runtime::Callback on_unmount)
    : state_(state),
      on_unmount_(std::move(on_unmount)),
      device_(loop, fuse_session_fd(&state.session), {.is_readable = true},
              [this](runtime::Readiness /*readiness*/) { read_upcalls(); }) {
  fcntl(fuse_session_fd(&state.session), F_SETFL, O_NONBLOCK);
}

DeviceReader::~DeviceReader() { std::free(buffer_.mem); }

void DeviceReader::read_upcalls() {
  std::size_t byte_count = 0;
  int caller_count = 0;
  std::uint32_t last_thread = 0;
  for (int count = 0; count < kMaxUpcallsPerWakeUp && byte_count < kMaxBytesPerWakeUp; ++count) {
    const int result = fuse_session_receive_buf(&state_.session, &buffer_);
    if (result == -EAGAIN || result == -EINTR) break;
    if (result < 0) throw std::system_error(-result, std::generic_category(), "reading /dev/fuse");
    if (result == 0) {
      device_.set_interest({});
      return on_unmount_();
    }
    byte_count += result;
    state_.poller.record_upcall();
    const auto& header = *static_cast<const fuse_in_header*>(buffer_.mem);
    const fuse_ino_t root_node = state_.nodes.get_kernel_node(FUSE_ROOT_ID);
    if (!translate_root_node(state_.session, root_node, buffer_)) continue;
    if (header.opcode == FUSE_SYNCFS) {
      state_.upcalls.spawn(serve_syncfs(state_, header));
      continue;
    }
    if (has_waiting_caller(header) &&
        (std::exchange(last_thread, header.pid) != header.pid || header.pid == kUnknownThread) &&
        ++caller_count >= kMinBacklogCallerCount) {
      state_.replies.record_backlog();
    }
    state_.current_header = {header.opcode, header.nodeid};
    if (state_.upcall_recorder != nullptr)
      state_.current_header.arrival_time = state_.loop.get_monotonic_time();
    state_.current_upcall = {static_cast<const char*>(buffer_.mem), header.len};
    fuse_session_process_buf(&state_.session, &buffer_);
    state_.current_upcall = {};
  }
}

}  // namespace tetherfs::mount
