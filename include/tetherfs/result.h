#pragma once

#include <cstdint>
#include <stdexcept>
#include <string_view>

#include <tl/expected.hpp>

namespace tetherfs {

// The values are wire and disk numbers: never renumber one. Zero means success on the wire.
enum class Error : std::uint32_t {
  kNotFound = 1,  // The directory has no entry with that name.
  kStale = 2,     // The object was deleted. Its ObjectId never names another object.
  kExists = 3,
  kNotDirectory = 4,
  kIsDirectory = 5,
  kNotEmpty = 6,
  kInvalidArgument = 7,  // Includes moving a directory below itself.
  kNameTooLong = 8,
  kAccessDenied = 9,
  kNotPermitted = 10,
  kFileTooLarge = 11,
  kTooManyLinks = 12,
  kNoSpace = 13,
  kInvalidHandle = 14,  // The handle is corrupt or has an unknown format version.
  kUnsupported = 15,
  // No majority answered before the timeout. A mutation was not applied. The client keeps trying
  // only to store buffered writes and to release locks.
  kUnavailable = 16,
  kOutcomeUnknown = 17,  // The mutation was applied once or not at all.
  kIncompatible = 18,    // The server belongs to another file system or protocol version.
  kWouldBlock = 19,      // Another owner holds a conflicting file lock.
  kLockLost = 20,        // The file lock that guarded this call has expired.
  kTooManyLocks = 21,
  kNoAttribute = 22,     // The object has no extended attribute with that name.
  kCorrupt = 23,         // Every replica of the data fails its checksum.
  kSnapshotLost = 24,    // The servers no longer have the state that a listing began to show.
  kWriteLost = 25,       // A client has lost a write to the file, which is therefore not published.
  kWritesPending = 26,   // A client has buffered writes to the file and does not store them.
  kWriterRevoked = 27,   // This client was silent while another needed the file, and lost writes.
  kFileAbandoned = 28,   // A revoked writer may have left the file partial, so it is not published.
  kTooManyWriters = 29,  // The file has the maximum number of registered and revoked writers.
  kSealed = 30,          // The object or its directory is sealed, and so immutable.
  kQuotaExceeded = 31,   // The change would exceed a quota of the project or of the owner.
  kCrossesQuota =
      32,             // The link or rename would bypass a project's quota. Copy the object instead.
  kDeadlock = 33,     // The wait for a file lock is part of a cycle of waits.
  kHostEvicted = 34,  // An operator has evicted this host, or had since the call or the File began.
  kSealedLinkSource = 35,  // A sealed object can get no further link.
  kAclTooLarge = 40,       // The ACL has more than 64 entries.
  kSnapshotDamaged = 60,   // A forced recovery has lost a part of the snapshot of the tree.

  // The library retries the following errors and never returns them.
  kNotLeader = 100,
  kOverloaded = 101,
  kInterrupted = 102,    // A connection or leadership was lost while the request was in progress.
  kConflict = 103,       // The transaction attempt must release its intents and restart.
  kChunkExpired = 104,   // The chunk was collected. Upload it again, or read the extents again.
  kWritesOverdue = 105,  // As kWritesPending, and that client has stored nothing for 10 s.
  kFlushRequired = 106,  // The mutation must first wait for the writers of a file.
};

// Returns a short lower-case description, such as "stale handle".
[[nodiscard]] std::string_view get_message(Error error);

[[nodiscard]] int to_errno(Error error);

// A value or an Error. Converts implicitly from both.
template <typename T>
class [[nodiscard]] Result : public tl::expected<T, Error> {
 public:
  using tl::expected<T, Error>::expected;
  Result() = default;
  Result(Error error) : tl::expected<T, Error>(tl::unexpect, error) {}

  [[nodiscard]] bool has_error(Error expected) const {
    return !this->has_value() && this->error() == expected;
  }
};

// Thrown during start-up for an unusable config file, data directory or address. The message names
// the file and the cause. Request paths return Result and never throw.
class SetupError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace tetherfs
