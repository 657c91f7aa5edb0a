#include "mount/reply.h"

#include <unistd.h>

#include <array>
#include <cerrno>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>

#include "mount/kernel_types.h"

namespace tetherfs::mount {
namespace {

// The kernel refuses FOPEN_KEEP_CACHE beside FOPEN_PASSTHROUGH. Later headers name the last field
// backing_id.
fuse_open_out encode_passthrough(const fuse_file_info& file) {
  constexpr std::uint32_t kPassthroughFlag = 1 << 7;
  return {file.fh,
          kPassthroughFlag | (file.direct_io ? FOPEN_DIRECT_IO : 0U) |
              (file.noflush ? FOPEN_NOFLUSH : 0U),
          static_cast<std::uint32_t>(file.lock_owner)};
}

fuse_entry_out encode_entry(const fuse_entry_param& entry) {
  const struct stat& values = entry.attr;
  const auto to_unsigned = [](auto value) { return static_cast<std::uint64_t>(value); };
  return {.nodeid = entry.ino,
          .generation = entry.generation,
          .attr = {.ino = values.st_ino,
                   .size = to_unsigned(values.st_size),
                   .blocks = to_unsigned(values.st_blocks),
                   .atime = to_unsigned(values.st_atim.tv_sec),
                   .mtime = to_unsigned(values.st_mtim.tv_sec),
                   .ctime = to_unsigned(values.st_ctim.tv_sec),
                   .atimensec = static_cast<std::uint32_t>(values.st_atim.tv_nsec),
                   .mtimensec = static_cast<std::uint32_t>(values.st_mtim.tv_nsec),
                   .ctimensec = static_cast<std::uint32_t>(values.st_ctim.tv_nsec),
                   .mode = values.st_mode,
                   .nlink = static_cast<std::uint32_t>(values.st_nlink),
                   .uid = values.st_uid,
                   .gid = values.st_gid,
                   .blksize = static_cast<std::uint32_t>(values.st_blksize)}};
}

void send_results(fuse_req_t request, const auto& results) {
  fuse_reply_buf(request, reinterpret_cast<const char*>(&results), sizeof results);
}

// Sending fails only if the file system is no longer mounted.
struct ReplySender {
  fuse_req_t request;

  void operator()(EmptyReply /*reply*/) const { fuse_reply_err(request, 0); }
  void operator()(InterruptedReply /*reply*/) const { fuse_reply_err(request, EINTR); }
  void operator()(UnknownIoctlReply /*reply*/) const { fuse_reply_err(request, ENOTTY); }
  void operator()(Error error) const { fuse_reply_err(request, to_errno(error)); }
  void operator()(const fuse_entry_param& entry) const { fuse_reply_entry(request, &entry); }
  void operator()(const Attributes& attributes) const {
    const struct stat values = to_stat(attributes);
    fuse_reply_attr(request, &values, /*attr_timeout=*/0);
  }
  void operator()(const CachedAttributesReply& reply) const {
    const struct stat values = to_stat(reply.attributes);
    fuse_reply_attr(request, &values, reply.timeout_seconds);
  }
  void operator()(AbsenceReply reply) const {
    const fuse_entry_param entry{.entry_timeout = reply.timeout_seconds};
    fuse_reply_entry(request, &entry);
  }
  void operator()(const fuse_file_info& file) const {
    if (file.lock_owner != 0) return send_results(request, encode_passthrough(file));
    fuse_reply_open(request, &file);
  }
  void operator()(const CreateReply& reply) const {
    if (reply.file.lock_owner != 0)
      return send_results(request,
                          std::pair(encode_entry(reply.entry), encode_passthrough(reply.file)));
    fuse_reply_create(request, &reply.entry, &reply.file);
  }
  void operator()(const DataReply& reply) const {
    fuse_reply_buf(request, reply.data.data(), reply.data.size());
  }
  void operator()(SeekReply reply) const {
    if (reply.offset) {
      fuse_reply_lseek(request, static_cast<off_t>(*reply.offset));
    } else {
      fuse_reply_err(request, ENXIO);
    }
  }
  void operator()(const SymlinkReply& reply) const {
    fuse_reply_readlink(request, reply.target.c_str());
  }
  void operator()(WriteReply reply) const { fuse_reply_write(request, reply.byte_count); }
  void operator()(const XattrReply& reply) const {
    if (reply.max_bytes == 0) {
      fuse_reply_xattr(request, reply.data.size());
    } else if (reply.data.size() > reply.max_bytes) {
      fuse_reply_err(request, ERANGE);
    } else {
      fuse_reply_buf(request, reply.data.data(), reply.data.size());
    }
  }
  void operator()(const struct flock& lock) const { fuse_reply_lock(request, &lock); }
  void operator()(const struct statvfs& statistics) const {
    fuse_reply_statfs(request, &statistics);
  }
};

fuse_out_header make_header(const fuse_in_header& request, int error, iovec results) {
  return {.len = static_cast<std::uint32_t>(sizeof(fuse_out_header) + results.iov_len),
          .error = -error,
          .unique = request.unique};
}

}  // namespace

void write_reply(fuse_req_t request, const Reply& reply) {
  std::visit(ReplySender{request}, reply);
}

void write_raw_reply(fuse_session& session, const fuse_in_header& request, int error,
                     iovec results) {
  fuse_out_header header = make_header(request, error, results);
  const std::array parts{iovec{&header, sizeof header}, results};
  std::ignore = writev(fuse_session_fd(&session), parts.data(), parts.size());
}

void write_internal_reply(int device, const fuse_in_header& request, int error, iovec results) {
  const fuse_out_header header = make_header(request, error, results);
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof header);
  bytes += std::string_view(static_cast<const char*>(results.iov_base), results.iov_len);
  std::ignore = write(device, bytes.data(), bytes.size());
}

// A notification has the id 0, and its code in place of the negative error.
void request_resend(int device) {
  constexpr int kNotifyResend = 7;  // FUSE_NOTIFY_RESEND
  write_internal_reply(device, /*request=*/{}, -kNotifyResend);
}

}  // namespace tetherfs::mount
