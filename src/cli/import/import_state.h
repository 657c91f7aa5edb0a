#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <string_view>
#include <thread>
#include <type_traits>
#include <utility>
#include <vector>

#include "cli/import/segment_window.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {

struct ImportOptions {
  std::filesystem::path config_path;
  std::filesystem::path source_directory;
  std::string target_path;
  std::uint32_t job_count = 128;
  double timeout_seconds = 60;
  bool should_overwrite = false;
  bool should_compare_content = false;
  bool should_ignore_owners = false;
  std::vector<std::string> ignored_xattr_names;
};

struct ImportCounters {
  std::atomic<std::uint64_t> created_entry_count = 0;
  std::atomic<std::uint64_t> existing_entry_count = 0;
  std::atomic<std::uint64_t> failed_entry_count = 0;
  std::atomic<std::uint64_t> copied_bytes = 0;  // Written, read back and compared.
};

// A request to the cluster has failed.
class RequestError : public std::runtime_error {
 public:
  RequestError(std::string_view action, Error error)
      : std::runtime_error("cannot " + std::string(action) + ": " +
                           std::string(get_message(error))),
        error_(error) {}

  [[nodiscard]] Error get_error() const { return error_; }
  [[nodiscard]] bool is_timeout() const {
    return error_ == Error::kUnavailable || error_ == Error::kOutcomeUnknown;
  }

 private:
  Error error_;
};

// Returns the value of `result`, or throws a RequestError that names `action`.
template <typename T>
T require_success(std::string_view action, Result<T> result) {
  if (!result) throw RequestError(action, result.error());
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

// What the threads of one import share. Thread-safe.
struct ImportState {
  // Each has one thread, which encrypts and checksums all its data.
  static constexpr std::size_t kClientCount = 4;

  // Consecutive values of `index` give different clients. None has a cache or buffers writes.
  [[nodiscard]] BlockingClient& get_client(std::size_t index) {
    return clients[index % clients.size()];
  }

  // Waits until the requests of a killed earlier import have expired.
  // Servers accept a mutation for 2 s after it was sent, and for their own latency if overloaded.
  void wait_for_late_requests() const { std::this_thread::sleep_until(late_request_deadline); }

  const ImportOptions options;
  const Credentials credentials;
  const std::chrono::steady_clock::time_point late_request_deadline =
      std::chrono::steady_clock::now() + std::chrono::seconds(5);
  std::deque<BlockingClient> clients;
  ImportCounters counters;
  SegmentWindow segment_window{std::chrono::duration<double>(options.timeout_seconds)};
  // A segment has timed out, so those that wait for the window fail without a request.
  std::atomic<bool> has_timed_out = false;
};

}  // namespace tetherfs::cli
