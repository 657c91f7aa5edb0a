#include "base/error_table.h"

#include <algorithm>
#include <array>
#include <cerrno>

namespace tetherfs {
namespace {

struct ErrorRow {
  Error error;
  int error_number;
  std::string_view message;
  RetryClass retry_class = RetryClass::kFinal;
};

constexpr auto kErrorTable = std::to_array<ErrorRow>({
    {Error::kIncompatible, EPROTO,
     "key refused, or another file system id, history or protocol version"},
    {Error::kNotFound, ENOENT, "no such file or directory"},
    {Error::kStale, ESTALE, "stale handle"},
    {Error::kExists, EEXIST, "name exists"},
    {Error::kNotDirectory, ENOTDIR, "not a directory"},
    {Error::kIsDirectory, EISDIR, "is a directory"},
    {Error::kNotEmpty, ENOTEMPTY, "directory not empty"},
    {Error::kInvalidArgument, EINVAL, "invalid argument"},
    {Error::kNameTooLong, ENAMETOOLONG, "name too long"},
    {Error::kAccessDenied, EACCES, "permission denied"},
    {Error::kNotPermitted, EPERM, "operation not permitted"},
    {Error::kFileTooLarge, EFBIG, "file too large"},
    {Error::kTooManyLinks, EMLINK, "too many links"},
    {Error::kNoSpace, ENOSPC, "no space left"},
    {Error::kQuotaExceeded, EDQUOT, "quota exceeded"},
    {Error::kCrossesQuota, EXDEV,
     "no hard link or tree can enter or leave a project that has a quota"},
    {Error::kDeadlock, EDEADLK, "waiting for the file lock would deadlock"},
    {Error::kSealed, EROFS, "sealed, and therefore immutable"},
    {Error::kSealedLinkSource, EXDEV, "a sealed object can get no further link"},
    {Error::kAclTooLarge, E2BIG, "the ACL has more than 64 entries"},
    {Error::kInvalidHandle, EINVAL, "invalid handle"},
    {Error::kUnsupported, EOPNOTSUPP, "operation not supported"},
    {Error::kUnavailable, EIO, "unavailable", RetryClass::kNotApplied},
    {Error::kOutcomeUnknown, EIO, "outcome unknown"},
    {Error::kWouldBlock, EAGAIN, "file is locked"},
    {Error::kLockLost, EIO, "file lock expired"},
    {Error::kTooManyLocks, ENOLCK, "too many file locks"},
    {Error::kNoAttribute, ENODATA, "no such attribute"},
    {Error::kCorrupt, EIO, "every replica of the data is corrupt"},
    {Error::kSnapshotLost, EIO, "the snapshot of the listing is no longer available"},
    {Error::kSnapshotDamaged, EIO, "a forced recovery has lost a part of the snapshot"},
    {Error::kWriteLost, EIO, "a write to the file was lost"},
    {Error::kWritesPending, EIO, "a client has not stored its writes to the file"},
    {Error::kWriterRevoked, EIO, "this client's registration as a writer was revoked"},
    {Error::kFileAbandoned, EIO, "an unresponsive writer may have left the file incomplete"},
    {Error::kTooManyWriters, EIO, "too many clients are registered as writers of the file"},
    {Error::kHostEvicted, EIO, "this host was evicted; see tetherfs host readmit"},
    {Error::kNotLeader, EIO, "server is not the leader", RetryClass::kNotApplied},
    {Error::kOverloaded, EIO, "server is overloaded", RetryClass::kNotApplied},
    {Error::kInterrupted, EIO, "request interrupted", RetryClass::kMaybeApplied},
    {Error::kConflict, EIO, "transaction conflict"},
    {Error::kChunkExpired, EIO, "chunk was collected"},
    {Error::kWritesOverdue, EIO, "the buffered writes of a client are overdue"},
    {Error::kFlushRequired, EIO, "the writers of the file are not flushed"},
});

// Returns the first row for an unknown error.
const ErrorRow& find_row(Error error) {
  const auto* row = std::ranges::find(kErrorTable, error, &ErrorRow::error);
  return row != kErrorTable.end() ? *row : kErrorTable.front();
}

}  // namespace

std::string_view get_message(Error error) { return find_row(error).message; }

int to_errno(Error error) { return find_row(error).error_number; }

RetryClass get_retry_class(Error error) { return find_row(error).retry_class; }

Error decode_error(std::uint32_t number) { return find_row(Error{number}).error; }

Result<void> decode_status(std::uint32_t number) {
  if (number == 0) return {};
  return decode_error(number);
}

}  // namespace tetherfs
