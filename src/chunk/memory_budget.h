#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "base/units.h"

namespace tetherfs::chunk {

// Bounds the bytes of the requests in progress. It must outlive its reservations.
class MemoryBudget {
 public:
  class Reservation {
   public:
    Reservation(Reservation&& other) noexcept
        : budget_(other.budget_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    ~Reservation() { budget_.reserved_bytes_ -= byte_count_; }

   private:
    friend class MemoryBudget;

    Reservation(MemoryBudget& budget, std::size_t byte_count)
        : budget_(budget), byte_count_(byte_count) {
      budget_.reserved_bytes_ += byte_count_;
    }

    MemoryBudget& budget_;
    std::size_t byte_count_;
  };

  explicit MemoryBudget(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  // The last reservation may exceed the limit, so that small requests cannot starve large ones.
  [[nodiscard]] std::optional<Reservation> try_reserve(std::size_t byte_count) {
    if (reserved_bytes_ >= max_bytes_) return std::nullopt;
    return Reservation(*this, std::max(byte_count, kMinReservationBytes));
  }

  [[nodiscard]] std::size_t get_free_bytes() const {
    return max_bytes_ - std::min(max_bytes_, reserved_bytes_);
  }

 private:
  // Also bounds the number of requests.
  static constexpr std::size_t kMinReservationBytes = 32 * kKibibyte;

  std::size_t max_bytes_;
  std::size_t reserved_bytes_ = 0;
};

}  // namespace tetherfs::chunk
