#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "client/data/file_change.h"
#include "runtime/event_loop.h"
#include "tetherfs/result.h"

namespace tetherfs::client {

// Decides when the appends to one file are buffered, and tracks the exclusive registration that
// this needs. While that lasts no other client can change or see the file's size, so an append is a
// write at a known offset. specs/appends.pml is its model.
class AppendBurst {
 public:
  enum class State : std::uint8_t {
    kAbsent,
    kRequested,
    kAcquiring,
    kHeld,    // The buffer has only appends, as in the next state.
    kEnding,  // No write is accepted. The registration may be exclusive until the buffer is stored.
  };

  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] bool is_starting() const {
    return state_ == State::kRequested || state_ == State::kAcquiring;
  }
  [[nodiscard]] bool may_be_exclusive() const { return state_ >= State::kAcquiring; }

  // For an append that has been committed by itself. A change by another client restarts the count.
  void record_append(std::uint64_t descriptor, runtime::MonotonicTime now,
                     const FileChange& change) {
    if (descriptor != descriptor_ || change.previous_content_version != content_version_)
      append_count_ = 0;
    ++append_count_;
    descriptor_ = descriptor;
    content_version_ = change.attributes.content_version;
    append_time_ = now;
  }
  // Call at the start of an append. Returns whether the state has become kRequested.
  bool try_request(std::uint64_t descriptor, runtime::MonotonicTime now) {
    if (descriptor != descriptor_ || now - append_time_ > kMaxInterval) append_count_ = 0;
    if (state_ != State::kAbsent || append_count_ < kMinAppendCount) return false;
    state_ = State::kRequested;
    return true;
  }
  void start_acquisition() { state_ = State::kAcquiring; }
  void finish_acquisition(const Result<FileChange>& result) {
    if (!result) return request_end();
    if (!result->has_exclusive_writer) return record_end();
    if (state_ == State::kAcquiring) state_ = State::kHeld;
    end_offset_ = result->attributes.size;
  }

  // These two require kHeld.
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }
  void add_bytes(std::uint64_t byte_count) { end_offset_ += byte_count; }

  void request_end() {
    state_ = may_be_exclusive() ? State::kEnding : State::kAbsent;
    append_count_ = 0;
  }
  // Call when the registration is certain not to be exclusive.
  void record_end() {
    state_ = State::kAbsent;
    append_count_ = 0;
  }
  // For a registration of a predecessor that may be exclusive.
  void restore() { state_ = State::kEnding; }

 private:
  // A burst costs two commits, so one that ends at once adds at most a quarter.
  static constexpr std::uint64_t kMinAppendCount = 8;
  static constexpr std::chrono::milliseconds kMaxInterval{100};

  State state_ = State::kAbsent;
  std::uint64_t end_offset_ = 0;
  // The consecutive appends so far, and the last of them.
  std::uint64_t append_count_ = 0;
  std::uint64_t descriptor_ = 0;
  std::uint64_t content_version_ = 0;
  runtime::MonotonicTime append_time_;
};

}  // namespace tetherfs::client
