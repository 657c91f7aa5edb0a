#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>

// The wire protocol of commit_floor.cpp.
namespace tetherfs::main_job {

struct FloorMessage {
  enum Kind : std::uint64_t { kRequest, kAppend, kReply };
  static constexpr std::size_t kHeaderBytes = 16;

  [[nodiscard]] std::size_t get_size() const {
    return kind == kReply ? kHeaderBytes : sizeof(FloorMessage);
  }

  Kind kind = kRequest;
  std::uint64_t index = 0;
  std::array<char, 1520> payload{};  // A third of a publication of 4 KiB.
};

// Returns a socket that is connected to `address`, which is HOST:PORT. Retries until it accepts.
[[nodiscard]] int connect_to_floor(const std::string& address);

// Throws std::system_error with errno and `action` unless `has_succeeded`.
void check_call(bool has_succeeded, const std::string& action);

}  // namespace tetherfs::main_job
