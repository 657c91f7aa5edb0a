#include "mount/device_reader.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "mount/direct_mmap.h"

namespace tetherfs::mount {
namespace {

// After this many upcalls, the loop sends their requests and polls the network.
constexpr int kMaxUpcallsPerWakeUp = 64;

}  // namespace

DeviceReader::DeviceReader(runtime::AsioEventLoop& loop, fuse_session& session,
                           PageCache& page_cache, runtime::Callback on_unmount)
    : session_(session),
      page_cache_(page_cache),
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
    if (!std::exchange(has_read_init_, true) && negotiate_direct_mmap(session_, buffer_)) {
      page_cache_.enable_direct_mmap();
    }
    fuse_session_process_buf(&session_, &buffer_);
  }
  wait_for_upcalls();
}

}  // namespace tetherfs::mount
