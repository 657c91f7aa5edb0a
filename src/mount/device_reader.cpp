#include "mount/device_reader.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

namespace tetherfs::mount {
namespace {

// After this many upcalls, the loop sends their requests and polls the network.
constexpr int kMaxUpcallsPerWakeUp = 64;

}  // namespace

DeviceReader::DeviceReader(runtime::AsioEventLoop& loop, fuse_session& session,
                           runtime::Callback on_unmount)
    : session_(session),
      on_unmount_(std::move(on_unmount)),
      device_(loop.get_io_context(), fuse_session_fd(&session)) {
  device_.non_blocking(true);
  wait_for_upcalls();
}

DeviceReader::~DeviceReader() {
  device_.release();  // The session owns the descriptor.
  std::free(buffer_.mem);
}

void DeviceReader::wait_for_upcalls() {
  device_.async_wait(asio::posix::descriptor_base::wait_read,
                     [this](std::error_code /*error*/) { read_upcalls(); });
}

void DeviceReader::read_upcalls() {
  for (int count = 0; count < kMaxUpcallsPerWakeUp; ++count) {
    const int result = fuse_session_receive_buf(&session_, &buffer_);
    if (result == -EAGAIN || result == -EINTR) break;
    if (result < 0) throw std::system_error(-result, std::generic_category(), "reading /dev/fuse");
    if (result == 0) return on_unmount_();
    fuse_session_process_buf(&session_, &buffer_);
  }
  wait_for_upcalls();
}

}  // namespace tetherfs::mount
