#include "metadata/transaction_limiter.h"

#include <chrono>
#include <utility>

namespace tetherfs::metadata {
namespace {

constexpr runtime::Duration kPermitLifetime = std::chrono::milliseconds(100);

}  // namespace

TransactionLimiter::Permit::~Permit() {
  if (queue_position_) limiter_.queue_.erase(*queue_position_);
  if (expiry_.is_pending()) release();
}

Task<void> TransactionLimiter::Permit::acquire(Priority priority) {
  granted_.emplace(limiter_.loop_);
  if (limiter_.free_count_ > 0) {
    --limiter_.free_count_;
    grant();
  } else {
    queue_position_ = limiter_.queue_.emplace(priority, this);
  }
  co_await granted_->get_future();
}

void TransactionLimiter::Permit::grant() {
  expiry_.start_after(kPermitLifetime, [this] { release(); });
  granted_->set_value(true);
}

void TransactionLimiter::Permit::release() {
  if (limiter_.queue_.empty()) {
    ++limiter_.free_count_;
    return;
  }
  Permit& next = *limiter_.queue_.begin()->second;
  limiter_.queue_.erase(*std::exchange(next.queue_position_, std::nullopt));
  next.grant();
}

}  // namespace tetherfs::metadata
