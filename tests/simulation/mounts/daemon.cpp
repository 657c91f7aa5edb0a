#include "simulation/mounts/daemon.h"

#include <fcntl.h>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {

namespace {

using kernel::Opcode;

const Context kContext{.timeout = std::nullopt};

vfs::Caller get_caller(const kernel::Request& request) {
  return {.thread = request.thread, .is_daemon = request.is_from_daemon};
}

std::uint32_t get_access_mask(int flags) {
  const int access_mode = flags & O_ACCMODE;
  return (access_mode != O_WRONLY ? kAccessRead : 0) | (access_mode != O_RDONLY ? kAccessWrite : 0);
}

}  // namespace

Daemon::~Daemon() {
  file_system_.stop();
  requests_.cancel_all();
}

void Daemon::start_request(Request request, kernel::ReplyHandler on_reply) {
  requests_.spawn(serve_request(std::move(request), std::move(on_reply)));
}

Task<void> Daemon::serve_request(Request request, kernel::ReplyHandler on_reply) {
  const vfs::NodeId node = request.node;
  auto reply = co_await dispatch_request(std::move(request));
  if (reply && reply->node != 0) ++lookup_counts_[reply->node];
  if (const auto reason = reply ? "" : file_system_.take_failure_reason(node); !reason.empty())
    spdlog::info("an upcall of node {:x} fails: {}", node, reason);
  on_reply(std::move(reply));
}

void Daemon::start_page_request(Request request, kernel::ReplyHandler on_reply) {
  requests_.spawn(serve_page_request(std::move(request), std::move(on_reply)));
}

Task<void> Daemon::serve_page_request(Request request, kernel::ReplyHandler on_reply) {
  on_reply(co_await dispatch_page_request(std::move(request)));
}

// The daemon's own descriptors have the handle 0.
Task<Result<kernel::Reply>> Daemon::dispatch_page_request(Request request) {
  vfs::PageFiles& pages = file_system_.get_pages();
  const std::uint64_t handle = request.descriptor.value_or(0);
  Reply reply{.size = request.new_size.value_or(pages.find_inode(request.node)->size),
              .keeps_pages = true};
  if (request.opcode == Opcode::kOpen && !request.is_from_daemon) {
    reply.descriptor = ++descriptor_count_;
    pages.open_handle(request.node, reply.descriptor, request.flags);
  } else if (request.opcode == Opcode::kRelease && handle != 0) {
    co_await pages.release_handle(request.node, handle);
  } else if (request.opcode == Opcode::kGetAttributes && handle != 0) {
    const auto expiry_time = co_await pages.renew_lease(request.node);
    if (!expiry_time) co_return expiry_time.error();
    reply.attribute_timeout = *expiry_time - loop_.get_monotonic_time();
  } else if (request.opcode == Opcode::kRead) {
    auto data = co_await pages.read(request.node, handle,
                                    {.thread = request.thread,
                                     .offset = request.offset,
                                     .length = static_cast<std::uint32_t>(request.length),
                                     .flags = request.flags,
                                     .fills_pages = !request.has_lock_owner});
    if (!data) co_return data.error();
    reply.data = std::move(*data);
  } else if (request.opcode == Opcode::kWrite && request.is_write_back) {
    co_await pages.write_back(request.node, request.offset, request.data);
  } else if (request.opcode == Opcode::kWrite) {
    pages.record_own_write(request.node, request.offset, request.data);
  }
  co_return reply;
}

// Leaves only the last component in `request.name`.
Task<Result<ObjectId>> Daemon::resolve_parent(Request& request) {
  ObjectId parent = directory_;
  for (std::size_t end = 0; (end = request.name.find('/')) != std::string::npos;) {
    const auto directory = co_await client_.lookup(kContext, parent, request.name.substr(0, end));
    if (!directory) co_return directory.error();
    parent = directory->id;
    request.name.erase(0, end + 1);
  }
  co_return parent;
}

// The name of an UNLINK and every new name must be in the top directory.
Task<Result<kernel::Reply>> Daemon::dispatch_request(Request request) {
  const auto parent = co_await resolve_parent(request);
  if (!parent) co_return parent.error();
  switch (request.opcode) {
    case Opcode::kLookup:
      co_return co_await lookup_name(std::move(request), *parent);
    case Opcode::kCreate:
      co_return co_await create_file(std::move(request), *parent);
    case Opcode::kMakeDirectory:
      co_return co_await create_directory(std::move(request), *parent);
    case Opcode::kRename:
      co_return co_await rename_entry(std::move(request), *parent);
    case Opcode::kOpen:
      co_return co_await open_file(std::move(request));
    case Opcode::kLink:
      co_return co_await link_file(std::move(request));
    case Opcode::kGetAttributes:
      co_return co_await get_attributes(std::move(request));
    case Opcode::kSetAttributes:
      co_return co_await set_attributes(std::move(request));
    case Opcode::kRead:
      co_return co_await read_file(std::move(request));
    case Opcode::kGetCapability:
      co_await file_system_.read_capability(get_caller(request), request.node);
      co_return Reply{};
    case Opcode::kForget:
      forget_node(request.node, request.length);
      co_return Reply{};
    default:
      const auto status = co_await execute_command(std::move(request));
      co_return status ? Result<Reply>(Reply{}) : status.error();
  }
}

// A request without a name is the lookup of a handle.
Task<Result<kernel::Reply>> Daemon::lookup_name(Request request, ObjectId parent) {
  Task<Result<Attributes>> lookup =
      request.name.empty()
          ? client_.get_attributes(kContext, ObjectId{request.node}, Via::kDescriptor)
          : client_.lookup(kContext, parent, request.name);
  const auto file = co_await lookup;
  if (!file) co_return file.error();
  const vfs::NodeId node = to_underlying(file->id);
  co_return Reply{.node = node, .size = file_system_.look_up(get_caller(request), node, *file)};
}

Task<Result<kernel::Reply>> Daemon::create_file(Request request, ObjectId parent) {
  const CreateOptions options{.exclusive = false,
                              .prepares_writes = (request.flags & O_ACCMODE) != O_RDONLY &&
                                                 (request.flags & O_APPEND) == 0};
  const auto result = co_await client_.create_file(kContext, parent, request.name, options);
  if (!result) co_return result.error();
  Result<Attributes> file = result->attributes;
  request.node = to_underlying(file->id);
  if (!result->created) {
    if (!file_system_.can_create_existing(get_caller(request), request.node))
      co_return Error::kStale;
    file = co_await client_.check_access(kContext, file->id, get_access_mask(request.flags));
    if (file && (request.flags & O_TRUNC) != 0)
      file = co_await client_.set_attributes(kContext, file->id, {.size = 0}, Via::kDescriptor);
    if (!file) co_return file.error();
  }
  auto reply = co_await add_descriptor(request, *file, result->created);
  if (!reply) co_return reply;
  reply->node = request.node;
  reply->size = file_system_.create(get_caller(request), request.node, *file,
                                    descriptors_.at(reply->descriptor));
  co_return reply;
}

// The partition is random, so that most directory trees span several.
Task<Result<kernel::Reply>> Daemon::create_directory(Request request, ObjectId parent) {
  const DirectoryOptions options{.partition = static_cast<std::uint16_t>(loop_.generate_random())};
  const auto directory = co_await client_.create_directory(kContext, parent, request.name, options);
  if (!directory) co_return directory.error();
  co_return Reply{};
}

Task<Result<kernel::Reply>> Daemon::rename_entry(Request request, ObjectId parent) {
  // Without an operation id, the request would have the short lifetime of a library's rename.
  Context context = kContext;
  context.operation_id = 1;
  const auto status = co_await client_.rename(context, parent, request.name, directory_,
                                              request.new_name, RenameMode::kReplace);
  if (!status) co_return status.error();
  co_return Reply{};
}

Task<Result<kernel::Reply>> Daemon::open_file(Request request) {
  const auto file = co_await client_.check_access(kContext, ObjectId{request.node},
                                                  get_access_mask(request.flags));
  if (!file) co_return file.error();
  co_return co_await add_descriptor(request, *file, /*is_created=*/false);
}

Task<Result<kernel::Reply>> Daemon::link_file(Request request) {
  file_system_.start_link(get_caller(request), request.node);
  const auto file =
      co_await client_.create_link(kContext, ObjectId{request.node}, directory_, request.new_name);
  if (!file) co_return file.error();
  const std::uint64_t size = co_await file_system_.link(get_caller(request), request.node, *file);
  co_return Reply{.node = request.node, .size = size};
}

Task<Result<kernel::Reply>> Daemon::get_attributes(Request request) {
  const ObjectId id{request.node};
  if (!request.descriptor && !request.is_from_daemon) {
    const auto status = co_await client_.drain_writes(kContext, id);
    if (!status) co_return status.error();
  }
  auto file = co_await client_.get_attributes(kContext, id, Via::kDescriptor);
  if (file) {
    file = co_await file_system_.get_attributes(get_caller(request), request.node, *file,
                                                find_descriptor(request));
  }
  if (!file) co_return file.error();
  co_return Reply{.size = file->size};
}

Task<Result<kernel::Reply>> Daemon::set_attributes(Request request) {
  const AttributeChanges changes{.mode = request.new_mode, .size = request.new_size};
  const auto file = co_await file_system_.set_attributes(
      kContext, request.thread, request.node, changes, find_descriptor(request),
      client_.set_attributes(kContext, ObjectId{request.node}, changes, Via::kDescriptor));
  if (!file) co_return file.error();
  co_return Reply{.size = file->size};
}

Task<Result<kernel::Reply>> Daemon::read_file(Request request) {
  auto data = co_await file_system_.read(*find_descriptor(request),
                                         {.thread = request.thread,
                                          .offset = request.offset,
                                          .length = static_cast<std::uint32_t>(request.length),
                                          .flags = request.flags,
                                          .fills_pages = !request.has_lock_owner});
  if (!data) co_return data.error();
  co_return Reply{.data = std::move(*data)};
}

// The lock of a descriptor remains only after an unlock has failed.
Task<Result<void>> Daemon::release_file(Request request) {
  vfs::OpenFile& descriptor = *descriptors_.extract(*request.descriptor).mapped();
  file_system_.release(descriptor, [this, file = ObjectId{request.node}] {
    open_files_.erase(open_files_.find(file));
  });
  co_await file_system_.wait_for_resize(request.node);
  request.opcode = Opcode::kUnlock;
  co_return co_await execute_command(std::move(request));
}

Task<Result<void>> Daemon::execute_command(Request request) {
  switch (request.opcode) {
    case Opcode::kWrite:
      return file_system_.write(kContext, *find_descriptor(request),
                                {.thread = request.thread,
                                 .offset = request.offset,
                                 .data = std::move(request.data),
                                 .flags = request.flags,
                                 .is_write_back = request.is_write_back,
                                 .fills_pages = !request.has_lock_owner});
    case Opcode::kAllocate:
      return file_system_.allocate(kContext, *find_descriptor(request),
                                   {.thread = request.thread,
                                    .mode = request.flags,
                                    .offset = request.offset,
                                    .length = request.length});
    case Opcode::kFlush:
      return file_system_.flush(kContext, request.thread, *find_descriptor(request));
    case Opcode::kSync:
      return file_system_.sync(kContext, request.thread, *find_descriptor(request));
    case Opcode::kRelease:
      return release_file(std::move(request));
    case Opcode::kLock:
    case Opcode::kUnlock:
      return client_.set_lock(
          kContext, ObjectId{request.node}, LockOwner{*request.descriptor, LockKind::kFlock},
          {.mode = request.opcode == Opcode::kLock ? LockMode::kExclusive : LockMode::kUnlocked},
          OnLockConflict::kWait);
    default:
      return client_.unlink(kContext, directory_, request.name);
  }
}

Task<Result<kernel::Reply>> Daemon::add_descriptor(Request request, Attributes file,
                                                   bool is_created) {
  vfs::OpenRequest open_request{
      .thread = request.thread, .flags = request.flags, .is_created = is_created};
  if (file.size >= min_cached_file_bytes_ && !file.has_writers) open_request.flags |= O_DIRECT;
  const bool is_writable = (request.flags & O_ACCMODE) != O_RDONLY;
  if (is_writable) {
    open_request.resolution_time =
        open_retries_.start_open(request.thread, file.id, loop_.get_monotonic_time());
  }
  const auto descriptor = co_await file_system_.open(request.node, file, open_request);
  if (descriptor.has_error(Error::kStale)) {
    open_retries_.record_stale_reply(request.thread, file.id, loop_.get_monotonic_time());
  } else if (is_writable) {
    open_retries_.finish_call(request.thread, loop_.get_monotonic_time());
  }
  if (!descriptor) co_return descriptor.error();
  descriptors_.emplace(++descriptor_count_, *descriptor);
  open_files_.insert(file.id);
  if (const int backing_id = file_system_.get_pages().find_backing_id(file.id); backing_id != 0) {
    co_return Reply{.descriptor = descriptor_count_,
                    .uses_direct_io = vfs::FileSystem::is_writable(**descriptor),
                    .backing_id = backing_id};
  }
  co_return Reply{.descriptor = descriptor_count_,
                  .uses_direct_io = vfs::FileSystem::uses_direct_io(**descriptor),
                  .keeps_pages = true};
}

void Daemon::forget_node(vfs::NodeId node, std::uint64_t lookup_count) {
  lookup_counts_.at(node) -= lookup_count;
  if (lookup_counts_.at(node) > 0) return;
  lookup_counts_.erase(node);
  file_system_.forget(node);
}

vfs::OpenFile* Daemon::find_descriptor(const Request& request) const {
  return request.descriptor ? descriptors_.at(*request.descriptor) : nullptr;
}

}  // namespace tetherfs::simulation::mounts
