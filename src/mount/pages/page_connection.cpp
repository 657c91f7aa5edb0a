#include "mount/pages/page_connection.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/units.h"
#include "mount/device/signal_watcher.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

constexpr int kMaxUpcallsPerWakeUp = 16;
constexpr std::size_t kBufferBytes = kMebibyte + 64 * kKibibyte;
constexpr std::uint64_t kOwnHandle = 0;
constexpr std::uint64_t kResendBit = std::uint64_t{1} << 63;  // FUSE_UNIQUE_RESEND
constexpr double kEntryTimeoutSeconds = 86400;
// The kernel rounds a timeout up to a tick of at most 10 ms, and uses it during the next one too.
constexpr std::chrono::milliseconds kTimeoutRounding{20};

// See FusePageKernel::write_bytes for S_ISUID.
struct stat make_status(fuse_ino_t node, std::uint64_t size) {
  struct stat status{};
  status.st_ino = node;
  status.st_mode = S_IFREG | S_ISUID | S_IRUSR | S_IWUSR;
  status.st_nlink = 1;
  status.st_size = static_cast<off_t>(size);
  return status;
}

fuse_session* create_session(const fuse_lowlevel_ops& operations, void* user_data, int device) {
  std::string program = "tetherfs";
  std::array argument_vector{program.data()};
  fuse_args arguments{.argc = argument_vector.size(), .argv = argument_vector.data()};
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, user_data);
  fuse_opt_free_args(&arguments);
  const fuse_custom_io io{
      .writev = [](int file, iovec* parts, int count, void*) { return writev(file, parts, count); },
      .read = [](int file, void* buffer, std::size_t size,
                 void*) { return read(file, buffer, size); }};
  check(session != nullptr &&
            fuse_session_custom_io(session, &io, fcntl(device, F_DUPFD_CLOEXEC, 0)) == 0,
        "libfuse creates the session of the page connection");
  // libfuse serves nothing before an INIT. PageDevice has answered the kernel's, so the kernel
  // ignores the reply to this one.
  struct {
    fuse_in_header header{.len = sizeof header + sizeof(fuse_init_in),
                          .opcode = FUSE_INIT,
                          .unique = kResendBit >> 1};
    fuse_init_in arguments{.major = FUSE_KERNEL_VERSION, .minor = FUSE_KERNEL_MINOR_VERSION};
  } init;
  const fuse_buf upcall{.size = sizeof init, .mem = &init};
  fuse_session_process_buf(session, &upcall);
  return session;
}

Task<void> store_reply(Task<PageReply> handler, std::optional<PageReply>& reply,
                       runtime::Notifier& finished) {
  reply = co_await handler;
  finished.notify_all();
}

}  // namespace

PageConnection::PageConnection(runtime::EpollEventLoop& loop, MountState& state,
                               const PageDevice& pages, std::uint64_t min_file_bytes)
    : loop_(loop),
      state_(state),
      files_(state.files.get_pages()),
      device_(pages.device.get()),
      kernel_(loop, pages, fuse_session_fd(&state.session), state.workers, state.descriptors),
      session_(create_session(make_operations(), this, device_), fuse_session_destroy),
      buffer_(kBufferBytes / sizeof(fuse_in_header)) {
  files_.enable(kernel_, min_file_bytes);
}

PageConnection::~PageConnection() {
  state_.upcalls.cancel_all();
  const vfs::PageCounters counters = files_.get_counters();
  spdlog::info("the page cache has had {} opens, {} leases, {} updates and {} bytes read",
               counters.open_count, counters.lease_count, counters.update_count,
               counters.read_bytes);
}

void PageConnection::start_serving() {
  request_resend(device_);
  watcher_.emplace(loop_, device_, runtime::Readiness{.is_readable = true},
                   [this](runtime::Readiness /*readiness*/) { read_upcalls(); });
}

// The upcalls of the daemon's own descriptors are answered at once, so that its calls wait only for
// READs and write-backs.
fuse_lowlevel_ops PageConnection::make_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t /*parent*/, const char* name) {
    get_instance(request).look_up(request, name);
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    PageConnection& self = get_instance(request);
    if (file == nullptr || file->fh == kOwnHandle) return self.send_attributes(request, node);
    self.start_upcall(request, self.renew_lease(node));
  };
  // The kernel takes the size from the reply only to a truncation.
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int /*fields*/,
                          fuse_file_info* /*file*/) {
    get_instance(request).send_attributes(request, node, values->st_size);
  };
  operations.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    get_instance(request).open_file(request, node, file->flags);
  };
  operations.release = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    PageConnection& self = get_instance(request);
    if (file->fh == kOwnHandle) return write_reply(request, EmptyReply{});
    self.start_upcall(request, self.release_file(node, file->fh));
  };
  // Only a READ that bypasses the page cache names a lock owner.
  operations.read = [](fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                       fuse_file_info* file) {
    PageConnection& self = get_instance(request);
    self.start_upcall(request, self.read_file(node, file->fh,
                                              {.thread = fuse_req_ctx(request)->pid,
                                               .offset = static_cast<std::uint64_t>(offset),
                                               .length = static_cast<std::uint32_t>(size),
                                               .flags = file->flags,
                                               .fills_pages = file->lock_owner == 0}));
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, std::size_t size,
                        off_t offset, fuse_file_info* file) {
    PageConnection& self = get_instance(request);
    if (file->writepage)
      return self.start_upcall(request, self.write_back(node, offset, std::string(data, size)));
    if (self.files_.find_inode(node)) self.files_.record_own_write(node, offset, {data, size});
    fuse_reply_write(request, size);
  };
  operations.fsync = [](fuse_req_t request, fuse_ino_t node, int /*is_data_only*/,
                        fuse_file_info* file) {
    PageConnection& self = get_instance(request);
    if (file->fh == kOwnHandle) return write_reply(request, EmptyReply{});
    self.start_upcall(request, self.sync_file(node));
  };
  operations.fallocate = [](fuse_req_t request, fuse_ino_t, int, off_t, off_t, fuse_file_info*) {
    fuse_reply_err(request, 0);
  };
  return operations;
}

PageConnection& PageConnection::get_instance(fuse_req_t request) {
  return *static_cast<PageConnection*>(fuse_req_userdata(request));
}

void PageConnection::read_upcalls() {
  for (int count = 0; count < kMaxUpcallsPerWakeUp; ++count) {
    const ssize_t length = read(device_, buffer_.data(), buffer_.size() * sizeof(fuse_in_header));
    if (length < 0 && errno == ENODEV) {
      spdlog::error("the page connection was aborted, so its files fail until the next mount");
      watcher_->set_interest({});
    }
    if (length < 0) return;
    state_.poller.record_upcall();
    // Its pwrite(2) or ftruncate(2) would install an outdated state.
    if (state_.saved.get_predecessors().must_refuse(buffer_.front())) {
      write_internal_reply(device_, buffer_.front(), EINTR);
      continue;
    }
    const fuse_buf upcall{.size = static_cast<std::size_t>(length), .mem = buffer_.data()};
    fuse_session_process_buf(session_.get(), &upcall);
  }
}

void PageConnection::look_up(fuse_req_t request, const char* name) {
  fuse_ino_t node = 0;
  const auto inode = absl::SimpleAtoi(name, &node) ? files_.find_inode(node) : std::nullopt;
  // A removed inode may still have a pin, whose end needs no more than an entry.
  write_reply(request, fuse_entry_param{.ino = node,
                                        .attr = make_status(node, inode ? inode->size : 0),
                                        .entry_timeout = kEntryTimeoutSeconds});
}

void PageConnection::send_attributes(fuse_req_t request, fuse_ino_t node, std::uint64_t size,
                                     runtime::MonotonicTime expiry_time) {
  struct stat status = make_status(node, size);
  if (node == FUSE_ROOT_ID) status.st_mode = S_IFDIR | S_IRWXU;
  const runtime::MonotonicTime start_time = loop_.get_monotonic_time() + kTimeoutRounding;
  const std::chrono::duration<double> timeout = std::max(expiry_time, start_time) - start_time;
  fuse_reply_attr(request, &status, timeout.count());
}

// The handle is the upcall's id, so that a successor repeats the same one.
void PageConnection::open_file(fuse_req_t request, fuse_ino_t node, int flags) {
  fuse_file_info reply{};
  reply.keep_cache = true;
  if (const pid_t thread = fuse_req_ctx(request)->pid; tgkill(getpid(), thread, 0) != 0) {
    if (!files_.find_inode(node)) return write_reply(request, Error::kStale);
    reply.fh = buffer_.front().unique & ~kResendBit;
    files_.open_handle(node, reply.fh, flags);
  }
  fuse_reply_open(request, &reply);
}

void PageConnection::start_upcall(fuse_req_t request, Task<PageReply> handler) {
  if (!files_.find_inode(buffer_.front().nodeid)) return write_reply(request, Error::kStale);
  state_.upcalls.spawn(answer_upcall(request, std::move(handler)));
}

Task<void> PageConnection::answer_upcall(fuse_req_t request, Task<PageReply> handler) {
  absl::Cleanup answer_at_shutdown = [request] { fuse_reply_err(request, ENOTCONN); };
  const fuse_in_header header = buffer_.front();
  if (state_.is_stopping || (state_.is_draining && header.opcode == FUSE_READ)) co_return;
  std::optional<PageReply> reply;
  runtime::Notifier finished(loop_);
  runtime::TaskScope scope;
  scope.spawn(store_reply(std::move(handler), reply, finished));
  if (!reply) {
    const SignalWatcher watcher(loop_, request, CancelOn::kFatalSignal,
                                [&finished] { finished.notify_all(); });
    co_await finished.wait();
  }
  scope.cancel_all();
  std::move(answer_at_shutdown).Cancel();
  if (!reply) reply = InterruptedReply{};
  if (const auto* expiry_time = std::get_if<runtime::MonotonicTime>(&*reply)) {
    send_attributes(request, header.nodeid, /*size=*/0, *expiry_time);
  } else {
    write_reply(request, std::get<Reply>(*reply));
  }
  state_.poller.record_reply();
}

Task<PageReply> PageConnection::renew_lease(fuse_ino_t node) {
  const auto admitted = co_await state_.wal_indexes.admit_io(files_.find_inode(node)->file);
  if (!admitted) co_return admitted.error();
  const auto expiry_time = co_await files_.renew_lease(node);
  if (!expiry_time) co_return expiry_time.error();
  co_return *expiry_time;
}

Task<PageReply> PageConnection::read_file(fuse_ino_t node, std::uint64_t handle,
                                          vfs::ReadRequest request) {
  const ObjectId file = files_.find_inode(node)->file;
  auto data = co_await files_.read(node, handle, request);
  if (data.has_error(Error::kWouldBlock)) co_return InterruptedReply{};
  data = state_.wal_indexes.complete_read(file, request, std::move(data));
  if (!data) co_return data.error();
  co_return DataReply{std::move(*data)};
}

Task<PageReply> PageConnection::write_back(fuse_ino_t node, std::uint64_t offset,
                                           std::string data) {
  state_.wal_indexes.record_write_back(files_.find_inode(node)->file, offset, data);
  co_await files_.write_back(node, offset, data);
  co_return WriteReply{data.size()};
}

Task<PageReply> PageConnection::release_file(fuse_ino_t node, std::uint64_t handle) {
  co_await files_.release_handle(node, handle);
  co_return EmptyReply{};
}

Task<PageReply> PageConnection::sync_file(fuse_ino_t node) {
  co_return make_empty_reply(co_await files_.sync(node));
}

}  // namespace tetherfs::mount
