#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <limits>

#include "protocol/project.pb.h"
#include "tetherfs/types.h"

// Value types for the messages of project.proto.
namespace tetherfs::protocol {

inline constexpr int kMaxProjectCount = 4096;
inline constexpr int kMaxQuotaCount = 16384;
inline constexpr int kMaxCountersPerMessage = 16384;

// The arithmetic wraps, so a difference may be added like any other value.
struct Usage {
  std::uint64_t byte_count = 0;
  std::uint64_t file_count = 0;
  std::uint64_t trash_byte_count = 0;
  std::uint64_t trash_file_count = 0;

  bool operator==(const Usage&) const = default;
  Usage operator+(Usage other) const {
    return {byte_count + other.byte_count, file_count + other.file_count,
            trash_byte_count + other.trash_byte_count, trash_file_count + other.trash_file_count};
  }
  Usage operator-(Usage other) const {
    return {byte_count - other.byte_count, file_count - other.file_count,
            trash_byte_count - other.trash_byte_count, trash_file_count - other.trash_file_count};
  }
  Usage& operator+=(Usage other) { return *this = *this + other; }
  [[nodiscard]] Usage get_live_usage() const { return {byte_count, file_count}; }
};

// Returns the usage of one object.
[[nodiscard]] inline Usage make_object_usage(std::uint64_t allocated_bytes, bool is_trash) {
  return is_trash ? Usage{0, 0, allocated_bytes, 1} : Usage{allocated_bytes, 1};
}

struct UsageScope {
  static constexpr std::uint64_t kAny = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t project = kAny;
  std::uint64_t uid = kAny;

  auto operator<=>(const UsageScope&) const = default;
  [[nodiscard]] bool has_project() const { return project != kAny; }
  [[nodiscard]] bool has_uid() const { return uid != kAny; }
  [[nodiscard]] bool contains(UsageScope other) const {
    return (!has_project() || project == other.project) && (!has_uid() || uid == other.uid);
  }
  // Returns the scopes of the quotas that cover this scope, which has both fields.
  [[nodiscard]] std::array<UsageScope, 3> list_quota_scopes() const {
    return {*this, {project, kAny}, {kAny, uid}};
  }
};

[[nodiscard]] proto::Usage encode(Usage usage);
[[nodiscard]] Usage decode(const proto::Usage& message);
[[nodiscard]] proto::UsageScope encode(UsageScope scope);
[[nodiscard]] UsageScope decode(const proto::UsageScope& message);
[[nodiscard]] proto::UsageCounter encode(UsageScope scope, Usage usage);
[[nodiscard]] QuotaUsage decode(const proto::Quota& message);

// Linear in `usage`, so the sum over objects equals the sum over their counters, modulo 2^64.
[[nodiscard]] std::uint64_t hash_usage(UsageScope scope, Usage usage);

}  // namespace tetherfs::protocol
