#include "protocol/usage.h"

#include <endian.h>
#include <xxhash.h>

namespace tetherfs::protocol {

proto::Usage encode(Usage usage) {
  proto::Usage message;
  message.set_byte_count(usage.byte_count);
  message.set_file_count(usage.file_count);
  message.set_trash_byte_count(usage.trash_byte_count);
  message.set_trash_file_count(usage.trash_file_count);
  return message;
}

Usage decode(const proto::Usage& message) {
  return {message.byte_count(), message.file_count(), message.trash_byte_count(),
          message.trash_file_count()};
}

proto::UsageScope encode(UsageScope scope) {
  proto::UsageScope message;
  if (scope.has_project()) message.set_project(scope.project);
  if (scope.has_uid()) message.set_uid(static_cast<std::uint32_t>(scope.uid));
  return message;
}

UsageScope decode(const proto::UsageScope& message) {
  return {message.has_project() ? message.project() : UsageScope::kAny,
          message.has_uid() ? message.uid() : UsageScope::kAny};
}

proto::UsageCounter encode(UsageScope scope, Usage usage) {
  proto::UsageCounter message;
  *message.mutable_scope() = encode(scope);
  *message.mutable_usage() = encode(usage);
  return message;
}

QuotaUsage decode(const proto::Quota& message) {
  return {message.usage().byte_count(), message.usage().file_count(),
          message.has_max_bytes() ? std::optional(message.max_bytes()) : std::nullopt,
          message.has_max_files() ? std::optional(message.max_files()) : std::nullopt};
}

std::uint64_t hash_usage(UsageScope scope, Usage usage) {
  const std::array<std::uint64_t, 2> key = {htole64(scope.project), htole64(scope.uid)};
  const XXH128_hash_t factors = XXH3_128bits(key.data(), sizeof key);
  const XXH128_hash_t trash_factors = XXH3_128bits_withSeed(key.data(), sizeof key, 1);
  return (factors.low64 | 1) * usage.byte_count + (factors.high64 | 1) * usage.file_count +
         (trash_factors.low64 | 1) * usage.trash_byte_count +
         (trash_factors.high64 | 1) * usage.trash_file_count;
}

}  // namespace tetherfs::protocol
