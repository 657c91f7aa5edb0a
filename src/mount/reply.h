#pragma once

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <cstddef>
#include <optional>
#include <string>
#include <variant>

#include "mount/fuse.h"
#include "tetherfs/result.h"
#include "tetherfs/types.h"

namespace tetherfs::mount {

struct EmptyReply {};
struct InterruptedReply {};
struct UnknownIoctlReply {};
// ENOENT for a LOOKUP, which the kernel may cache.
struct AbsenceReply {
  double timeout_seconds = 0;
};
struct CachedAttributesReply {
  Attributes attributes;
  double timeout_seconds = 0;
};
struct CreateReply {
  fuse_entry_param entry;
  fuse_file_info file;
};
struct DataReply {
  std::string data;
};
struct SeekReply {
  std::optional<std::uint64_t> offset;  // Empty means ENXIO.
};
struct SymlinkReply {
  std::string target;
};
struct WriteReply {
  std::size_t byte_count = 0;
};
// The value of an extended attribute, or a list of names.
struct XattrReply {
  std::string data;
  std::size_t max_bytes = 0;  // 0 asks for the size alone.
};

// The answer to an upcall.
using Reply = std::variant<EmptyReply, Error, fuse_entry_param, Attributes, fuse_file_info,
                           CreateReply, DataReply, SeekReply, SymlinkReply, WriteReply, XattrReply,
                           struct flock, struct statvfs, InterruptedReply, AbsenceReply,
                           CachedAttributesReply, UnknownIoctlReply>;

// Makes the reply to an OPEN or a CREATE pass through to a backing file. libfuse 3.14 has no field
// for its id, and sends no `lock_owner`.
inline void set_backing_id(fuse_file_info& reply, int backing_id) { reply.lock_owner = backing_id; }

[[nodiscard]] inline Reply make_empty_reply(const Result<void>& status) {
  if (!status) return status.error();
  return EmptyReply{};
}

// Ends `request`. Thread-safe.
void write_reply(fuse_req_t request, const Reply& reply);
// For a request that libfuse has not seen. `error` is 0 or an errno value.
void write_raw_reply(fuse_session& session, const fuse_in_header& request, int error,
                     iovec results = {});
// For a request that is no part of a caller's operation on an object. It uses write(2), so a trace
// of writev(2) shows only the replies to callers. `device` is any descriptor of /dev/fuse.
void write_internal_reply(int device, const fuse_in_header& request, int error, iovec results = {});
// Makes the kernel send each unanswered upcall of `device` again. Has no effect before Linux 6.9.
void request_resend(int device);

}  // namespace tetherfs::mount
