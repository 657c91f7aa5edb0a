#include "client/data/transfer_window.h"

#include <algorithm>
#include <chrono>

#include "base/content_limits.h"
#include "base/units.h"

namespace tetherfs::client {
namespace {

constexpr std::chrono::seconds kTargetDuration{4};
constexpr std::size_t kMaxWindowBytes = 256 * kMebibyte;

}  // namespace

TransferWindow::Slot::Slot(TransferWindow& window, std::size_t byte_count)
    : window_(window), byte_count_(byte_count), start_time_(window.loop_.get_monotonic_time()) {
  window_.used_bytes_ += byte_count_;
}

TransferWindow::Slot::~Slot() {
  window_.used_bytes_ -= byte_count_;
  if (window_.loop_.get_monotonic_time() - start_time_ > kTargetDuration) {
    window_.max_bytes_ = std::max(window_.max_bytes_ / 2, kMaxChunkBytes);
  } else if (has_succeeded_) {
    // A window that is mostly unused has not shown that the link could carry more.
    const std::size_t proven_bytes = 2 * (window_.used_bytes_ + byte_count_);
    if (proven_bytes >= window_.max_bytes_) {
      window_.max_bytes_ = std::min(window_.max_bytes_ + byte_count_, kMaxWindowBytes);
    }
  }
  window_.released_.notify_all();
}

Task<bool> TransferWindow::wait_for_capacity(runtime::MonotonicTime deadline) {
  while (is_full()) {
    if (!co_await released_.wait(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace tetherfs::client
