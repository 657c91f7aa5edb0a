#pragma once

#include <cstdint>

#include "protocol/file_lock.pb.h"
#include "tetherfs/file_lock.h"

namespace tetherfs::client {

[[nodiscard]] inline proto::FileLockRange encode_range(const LockRange& range) {
  proto::FileLockRange message;
  message.set_mode(static_cast<proto::FileLockRange::Mode>(range.mode));
  message.set_first_byte(range.first_byte);
  message.set_last_byte(range.last_byte);
  message.set_pid(range.pid);
  return message;
}

[[nodiscard]] inline LockRange decode_range(const proto::FileLockRange& message) {
  return {.mode = static_cast<LockMode>(message.mode()),
          .first_byte = message.first_byte(),
          .last_byte = message.last_byte(),
          .pid = message.pid()};
}

[[nodiscard]] inline proto::FileLockOwner encode_owner(std::uint64_t client_id, LockOwner owner) {
  proto::FileLockOwner message;
  message.set_client(client_id);
  message.set_token(owner.token);
  message.set_is_flock(owner.kind == LockKind::kFlock);
  return message;
}

[[nodiscard]] inline LockOwner decode_owner(const proto::FileLockOwner& message) {
  return {message.token(), message.is_flock() ? LockKind::kFlock : LockKind::kFcntl};
}

}  // namespace tetherfs::client
