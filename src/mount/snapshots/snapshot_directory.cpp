#include "mount/snapshots/snapshot_directory.h"

#include <fcntl.h>

#include <array>
#include <cerrno>
#include <optional>
#include <span>
#include <utility>

#include <absl/cleanup/cleanup.h>

#include "mount/device/init_flags.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::mount {

namespace {

template <typename Arguments>
const Arguments& get_arguments(const fuse_in_header& header) {
  return *reinterpret_cast<const Arguments*>(&header + 1);
}

// Returns the errno value, or 0, of an upcall for a node of a snapshot that needs no query. None
// may get ENOSYS, after which the kernel would not send that opcode for any node.
std::optional<int> find_fixed_result(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_FLUSH:
    case FUSE_FSYNC:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return 0;
    // Nobody can have an exclusive lock, so a shared one needs no record.
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return get_arguments<fuse_lk_in>(header).lk.type == F_WRLCK ? ENOLCK : 0;
    case FUSE_IOCTL:
      return ENOTTY;
    case FUSE_COPY_FILE_RANGE:  // The kernel then copies through READ.
      return EOPNOTSUPP;
    case FUSE_CREATE:
    case FUSE_FALLOCATE:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETATTR:
    case FUSE_SETXATTR:
    case FUSE_SYMLINK:
    case FUSE_TMPFILE:
    case FUSE_UNLINK:
    case FUSE_WRITE:
      return EROFS;
    default:
      return std::nullopt;
  }
}

// The same for an upcall for a live node, if its other operand is in a snapshot.
std::optional<int> find_operand_error(const fuse_in_header& header) {
  if (header.opcode == FUSE_LINK &&
      SnapshotNodes::is_snapshot_node(get_arguments<fuse_link_in>(header).oldnodeid)) {
    return EXDEV;
  }
  // fuse_rename2_in starts with the same field.
  if ((header.opcode == FUSE_RENAME || header.opcode == FUSE_RENAME2) &&
      SnapshotNodes::is_snapshot_node(get_arguments<fuse_rename_in>(header).newdir)) {
    return EROFS;
  }
  return std::nullopt;
}

Task<std::optional<Reply>> run_handler(Task<Reply> handler) { co_return co_await handler; }

// Sends the reply at once, because a cancellation in between would leak the node of an entry.
Task<void> send_reply(fuse_req_t request, Task<std::optional<Reply>> handler,
                      std::optional<SignalWatcher>& watcher, bool& is_answered,
                      runtime::Notifier& ended) {
  const std::optional<Reply> reply = co_await handler;
  watcher.reset();
  is_answered = true;
  reply ? write_reply(request, *reply) : fuse_reply_none(request);
  ended.notify_all();
}

}  // namespace

SnapshotDirectory::SnapshotDirectory(MountState& state, runtime::StateStore& store,
                                     std::string init_upcall)
    : state_(state),
      nodes_(store, state.loop.generate_random()),
      session_(nullptr, fuse_session_destroy) {
  std::string program = "tetherfs";
  std::array argument_vector{program.data()};
  fuse_args arguments{.argc = argument_vector.size(), .argv = argument_vector.data()};
  const fuse_lowlevel_ops operations = make_operations();
  session_.reset(fuse_session_new(&arguments, &operations, sizeof operations, &session_data_));
  fuse_opt_free_args(&arguments);
  if (!session_ || !attach_device(*session_, fuse_session_fd(&state.session)))
    throw SetupError("cannot create the FUSE session of .snapshots");
  // libfuse serves nothing before an INIT. The kernel ignores a second reply to it.
  const fuse_buf init{.size = init_upcall.size(), .mem = init_upcall.data()};
  fuse_session_process_buf(session_.get(), &init);
  session_data_.state = &state;
}

SnapshotDirectory& SnapshotDirectory::get_directory(fuse_req_t request) {
  return *static_cast<SessionData*>(fuse_req_userdata(request))->directory;
}

template <typename Handler, typename... Arguments>
void SnapshotDirectory::serve_request(fuse_req_t request, Handler handler, Arguments... arguments) {
  SnapshotDirectory& self = get_directory(request);
  const Upcall upcall(request);
  self.tasks_.spawn(self.answer_upcall(
      upcall, run_handler((self.operations_.*handler)(upcall, std::move(arguments)...))));
}

fuse_lowlevel_ops SnapshotDirectory::make_operations() {
  fuse_lowlevel_ops operations{};
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    if (parent != FUSE_ROOT_ID)
      return serve_request(request, &SnapshotOperations::lookup_entry, std::string(name));
    SnapshotDirectory& self = get_directory(request);
    const Upcall upcall(request);
    self.tasks_.spawn(
        self.answer_upcall(upcall, self.lookup_list(upcall, std::move(self.resume_lookup_))));
  };
  operations.getattr = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* /*file*/) {
    serve_request(request, &SnapshotOperations::get_attributes);
  };
  operations.open =
      operations.opendir = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* file) {
        serve_request(request, &SnapshotOperations::open_object, *file);
      };
  operations.readdir = [](fuse_req_t request, fuse_ino_t /*node*/, std::size_t size, off_t offset,
                          fuse_file_info* /*file*/) {
    serve_request(request, &SnapshotOperations::read_directory, offset, size);
  };
  operations.read = [](fuse_req_t request, fuse_ino_t /*node*/, std::size_t size, off_t offset,
                       fuse_file_info* /*file*/) {
    serve_request(request, &SnapshotOperations::read_file, offset, size);
  };
  operations.lseek = [](fuse_req_t request, fuse_ino_t /*node*/, off_t offset, int whence,
                        fuse_file_info* /*file*/) {
    serve_request(request, &SnapshotOperations::seek_in_file, offset, whence);
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t /*node*/) {
    serve_request(request, &SnapshotOperations::read_symlink);
  };
  operations.getxattr = [](fuse_req_t request, fuse_ino_t /*node*/, const char* name,
                           std::size_t size) {
    serve_request(request, &SnapshotOperations::get_xattr, std::string(name), size);
  };
  operations.listxattr = [](fuse_req_t request, fuse_ino_t /*node*/, std::size_t size) {
    serve_request(request, &SnapshotOperations::list_xattrs, size);
  };
  operations.getlk = [](fuse_req_t request, fuse_ino_t /*node*/, fuse_file_info* /*file*/,
                        struct flock* lock) {
    lock->l_type = F_UNLCK;
    fuse_reply_lock(request, lock);
  };
  return operations;
}

Task<void> SnapshotDirectory::answer_upcall(Upcall upcall, Task<std::optional<Reply>> handler) {
  const std::uint64_t id = upcall.get_header().id;
  bool is_answered = false;
  bool is_signalled = false;
  running_upcalls_.insert(id);
  const absl::Cleanup end_upcall = [&] {
    running_upcalls_.erase(id);
    if (!is_answered) fuse_reply_err(upcall.get_request(), is_signalled ? EINTR : ENOTCONN);
  };
  runtime::Notifier ended(state_.loop);
  std::optional<SignalWatcher> watcher;
  watcher.emplace(state_.loop, upcall.get_request(), CancelOn::kFatalSignal, [&] {
    is_signalled = true;
    ended.notify_all();
  });
  runtime::TaskScope scope;
  scope.spawn(send_reply(upcall.get_request(), std::move(handler), watcher, is_answered, ended));
  if (!is_answered) co_await ended.wait();
}

Task<std::optional<Reply>> SnapshotDirectory::lookup_list(Upcall upcall,
                                                          std::function<void()> resume) {
  const auto real_entry = co_await state_.client.lookup_entry(
      upcall.get_context(), state_.nodes.get_root_object(), std::string(kSnapshotDirectoryName));
  if (real_entry.has_error(Error::kNotFound)) co_return SnapshotOperations::make_list_entry();
  running_upcalls_.erase(upcall.get_header().id);
  state_.current_header = upcall.get_header();
  resume();
  co_return std::nullopt;
}

bool SnapshotDirectory::serve_upcall(const fuse_buf& upcall, const Dispatch& dispatch) {
  const auto& header = *static_cast<const fuse_in_header*>(upcall.mem);
  if (state_.is_stopping) return false;
  return SnapshotNodes::is_snapshot_node(header.nodeid) ? serve_snapshot_node(upcall)
                                                        : serve_live_node(upcall, dispatch);
}

bool SnapshotDirectory::serve_snapshot_node(const fuse_buf& upcall) {
  auto& header = *static_cast<fuse_in_header*>(upcall.mem);
  if (header.opcode == FUSE_FORGET) {
    nodes_.remove_references(header.nodeid, get_arguments<fuse_forget_in>(header).nlookup);
    return false;
  }
  if (header.opcode == FUSE_STATFS) {
    header.nodeid = state_.current_header.node = FUSE_ROOT_ID;
    return false;
  }
  if (const std::optional<int> error = find_fixed_result(header)) {
    write_raw_reply(state_.session, header, *error);
    state_.saved.get_upcalls().record_reply(header.unique);
  } else {
    fuse_session_process_buf(session_.get(), &upcall);
  }
  return true;
}

bool SnapshotDirectory::serve_live_node(const fuse_buf& upcall, const Dispatch& dispatch) {
  const auto& header = *static_cast<const fuse_in_header*>(upcall.mem);
  if (header.opcode == FUSE_BATCH_FORGET) {
    const auto& batch = get_arguments<fuse_batch_forget_in>(header);
    for (const fuse_forget_one& item :
         std::span(reinterpret_cast<const fuse_forget_one*>(&batch + 1), batch.count)) {
      nodes_.remove_references(item.nodeid, item.nlookup);
    }
    return false;
  }
  if (const std::optional<int> error = find_operand_error(header)) {
    write_raw_reply(state_.session, header, *error);
    state_.saved.get_upcalls().record_reply(header.unique);
    return true;
  }
  if (header.opcode == FUSE_LOOKUP && header.nodeid == FUSE_ROOT_ID &&
      &get_arguments<char>(header) == kSnapshotDirectoryName) {
    const auto* first_byte = static_cast<const char*>(upcall.mem);
    resume_lookup_ = [dispatch,
                      bytes = std::vector(first_byte, first_byte + header.len)]() mutable {
      dispatch({.size = bytes.size(), .mem = bytes.data()});
    };
  } else if (header.opcode != FUSE_INTERRUPT ||
             !running_upcalls_.contains(get_arguments<fuse_interrupt_in>(header).unique)) {
    return false;
  }
  fuse_session_process_buf(session_.get(), &upcall);
  return true;
}

}  // namespace tetherfs::mount
