#include "mount/device_reader.h"

#include <fcntl.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "base/limits.h"
#include "mount/init_flags.h"

namespace tetherfs::mount {
namespace {

// After this many upcalls or bytes, the loop sends their requests and polls the network.
constexpr int kMaxUpcallsPerWakeUp = 64;
constexpr std::size_t kMaxBytesPerWakeUp = kMebibyte;
// One caller sends at most two at once: a RELEASE or FORGET, and its next call's first.
constexpr int kMinBacklogUpcalls = 2;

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
  for (int count = 0; count < kMaxUpcallsPerWakeUp && byte_count < kMaxBytesPerWakeUp; ++count) {
    const int result = fuse_session_receive_buf(&state_.session, &buffer_);
    if (result == -EAGAIN || result == -EINTR) break;
    if (result < 0) throw std::system_error(-result, std::generic_category(), "reading /dev/fuse");
    if (result == 0) {
      device_.set_interest({});
      return on_unmount_();
    }
    if (!std::exchange(has_read_init_, true) && negotiate_init_flags(state_.session, buffer_)) {
      state_.page_cache.enable_direct_mmap();
    }
    byte_count += result;
    state_.poller.record_upcall();
    if (count >= kMinBacklogUpcalls) state_.replies.record_backlog();
    fuse_session_process_buf(&state_.session, &buffer_);
  }
}

}  // namespace tetherfs::mount
