#pragma once

#include <memory>
#include <utility>

#include "runtime/future.h"
#include "runtime/lease_time.h"

namespace tetherfs::client {

// While it is valid, no other client extends the file. Its destruction releases it, and may follow
// that of the client.
class SizeLease {
 public:
  SizeLease(const runtime::EventLoop& loop, runtime::Promise<bool> released)
      : loop_(loop), released_(std::move(released)) {}
  SizeLease(const SizeLease&) = delete;
  SizeLease& operator=(const SizeLease&) = delete;
  ~SizeLease() { released_.set_value(true); }

  // False until set_expiry_time is called.
  [[nodiscard]] bool is_valid() const {
    return runtime::LeaseTime::read_clocks(loop_).is_before(expiry_time_);
  }
  void set_expiry_time(runtime::LeaseTime expiry_time) { expiry_time_ = expiry_time; }

 private:
  const runtime::EventLoop& loop_;
  const runtime::Promise<bool> released_;
  runtime::LeaseTime expiry_time_;
};

using SizeLeasePointer = std::shared_ptr<SizeLease>;

}  // namespace tetherfs::client
