#include "chunk/write_admission.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "rpc/routing/chunk_client.h"

namespace tetherfs::chunk {
namespace {

constexpr std::size_t kMaxWaiterCount = 16384;
constexpr runtime::Duration kWaitTimeout = std::chrono::seconds(10);
// Bounds the delay that a dead or slow writer causes for the others.
constexpr runtime::Duration kGrantLifetime = std::chrono::milliseconds(200);

}  // namespace

WriteAdmission::Permit::Permit(WriteAdmission& admission, MemoryBudget::Reservation reservation,
                               std::size_t window_bytes)
    : admission_(admission), reservation_(std::move(reservation)), window_bytes_(window_bytes) {
  admission_.active_bytes_ += window_bytes_;
}

WriteAdmission::Permit::~Permit() {
  reservation_.reset();
  leave_window();
}

void WriteAdmission::Permit::leave_window() {
  admission_.active_bytes_ -= std::exchange(window_bytes_, 0);
  admission_.admit_waiters();
}

runtime::Future<Result<void>> WriteAdmission::wait_for_admission(std::size_t byte_count) {
  const runtime::Promise<Result<void>> result(loop_);
  if (waiters_.size() < kMaxWaiterCount) {
    waiters_.push_back({result, byte_count, loop_.get_monotonic_time() + kWaitTimeout});
    admit_waiters();
  } else {
    result.set_value(Error::kOverloaded);
  }
  return result.get_future();
}

std::unique_ptr<WriteAdmission::Permit> WriteAdmission::try_start_write(std::size_t byte_count) {
  const bool is_large = byte_count >= rpc::kMinAdmittedChunkBytes;
  if (is_large && !grants_.empty()) remove_oldest_grant();
  std::optional<MemoryBudget::Reservation> reservation = memory_.try_reserve(byte_count);
  if (!reservation) return nullptr;
  return std::make_unique<Permit>(*this, std::move(*reservation), is_large ? byte_count : 0);
}

bool WriteAdmission::has_capacity() const {
  return active_bytes_ + granted_bytes_ < max_window_bytes_ &&
         granted_bytes_ < memory_.get_free_bytes();
}

void WriteAdmission::remove_oldest_grant() {
  granted_bytes_ -= grants_.front().byte_count;
  grants_.pop_front();
}

void WriteAdmission::admit_waiters() {
  const runtime::MonotonicTime now = loop_.get_monotonic_time();
  while (!grants_.empty() && grants_.front().expiry <= now) remove_oldest_grant();
  for (; !waiters_.empty() && has_capacity(); waiters_.pop_front()) {
    grants_.push_back({waiters_.front().byte_count, now + kGrantLifetime});
    granted_bytes_ += waiters_.front().byte_count;
    waiters_.front().result.set_value({});
  }
  for (; !waiters_.empty() && waiters_.front().deadline <= now; waiters_.pop_front()) {
    waiters_.front().result.set_value(Error::kOverloaded);
  }
  if (waiters_.empty()) return timer_.cancel();
  const runtime::MonotonicTime expiry =
      grants_.empty() ? runtime::kNoDeadline : grants_.front().expiry;
  timer_.start_at(std::min(expiry, waiters_.front().deadline), [this] { admit_waiters(); });
}

}  // namespace tetherfs::chunk
