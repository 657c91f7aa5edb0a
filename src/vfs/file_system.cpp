#include "vfs/file_system.h"

#include <fcntl.h>

#include <algorithm>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include "base/planted_bug.h"
#include "protocol/conversions.h"
#include "protocol/saved_state.pb.h"
#include "vfs/attributes.h"
#include "vfs/open_file.h"
#include "vfs/page_cache.h"
#include "vfs/pages/page_updates.h"
#include "vfs/pages/page_users.h"
#include "vfs/pages/saved_page_inodes.h"
#include "vfs/reads.h"
#include "vfs/reply_barrier.h"
#include "vfs/resize.h"
#include "vfs/revalidation.h"
#include "vfs/running_programs.h"
#include "vfs/saved_inodes.h"
#include "vfs/size_poller.h"
#include "vfs/size_watching.h"
#include "vfs/truncation.h"
#include "vfs/writes.h"

namespace tetherfs::vfs {
namespace {

bool has_writable_alias(const Services& services, const Inode& inode) {
  return std::ranges::any_of(services.inodes.list_open_inodes(inode.file), [&](const auto& alias) {
    return alias.get() != &inode && alias->writable_descriptor_count > 0;
  });
}

}  // namespace

struct FileSystem::Parts {
  PageTable page_table;
  Services services;
  PageFiles pages{services};
  std::vector<OpenFile*> restored_descriptors{};
  SizePoller size_poller{services};
  absl::flat_hash_map<const OpenFile*, std::unique_ptr<OpenFile>> descriptors{};
};

FileSystem::FileSystem(runtime::EventLoop& loop, client::ExtendedClient& client, Kernel& kernel)
    : parts_(new Parts{{}, {loop, client, kernel}}) {
  parts_->services.pages = &parts_->page_table;
  client.set_lock_listener([this] { return revalidate_open_files(parts_->services); });
}

// A task of the client may keep a page inode, whose Files must not outlive the client.
FileSystem::~FileSystem() {
  stop();
  for (const auto& [node, inode] : parts_->page_table.inodes) {
    inode->handles.clear();
    inode->reader.reset();
  }
}

PageFiles& FileSystem::get_pages() const { return parts_->pages; }

std::uint64_t FileSystem::look_up(Caller caller, NodeId node, const Attributes& file) {
  const InodePointer inode = parts_->services.inodes.get_or_add_inode(node, file);
  inode->is_forgotten = false;
  record_return(*inode, caller.thread);
  if (is_planted(PlantedBug::kNoReplyDiscard) && !caller.is_daemon) return file.size;
  prepare_conditional_reply(parts_->services, inode, caller, inode->size.get_recorded());
  return inode->size.get_recorded();
}

void FileSystem::start_link(Caller caller, NodeId node) {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  if (!inode) return;
  record_lock_holder(*inode);
  record_return(*inode, caller.thread);
}

Task<std::uint64_t> FileSystem::link(Caller caller, NodeId node, Attributes file) {
  const InodePointer inode = parts_->services.inodes.get_or_add_inode(node, file);
  return prepare_locked_reply(parts_->services, inode, caller.thread, file.size, nullptr);
}

std::uint64_t FileSystem::create(Caller caller, NodeId node, const Attributes& file,
                                 const OpenFile* descriptor) {
  const InodePointer inode = parts_->services.inodes.get_or_add_inode(node, file);
  inode->is_forgotten = false;
  if (parts_->services.kernel.can_observe(caller.thread)) {
    inode->size.add_reply({.type = PendingReply::Type::kCreate,
                           .size = inode->size.get_recorded(),
                           .thread = caller.thread,
                           .descriptor = descriptor});
  }
  return inode->size.get_recorded();
}

// Rule K10. The kernel applies the reply unconditionally, and without the inode's lock.
bool FileSystem::can_create_existing(Caller caller, NodeId node) const {
  return !contains(node) || is_planted(PlantedBug::kCreateReusesInode) ||
         parts_->services.kernel.can_observe(caller.thread);
}

bool FileSystem::needs_new_inode(NodeId node, const Attributes& file) const {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  // A descriptor from before the seal could store to the pages that later readers fill.
  return inode && (is_overwritten_program(*inode, file) ||
                   (file.is_sealed && inode->mappable_descriptor_count > 0));
}

void FileSystem::forget(NodeId node) { parts_->services.inodes.remove_inode(node); }

Task<Result<Attributes>> FileSystem::get_attributes(Caller caller, NodeId node, Attributes file,
                                                    OpenFile* descriptor) {
  const InodePointer inode = parts_->services.inodes.get_or_add_inode(node, file);
  if (!caller.is_daemon && !record_file_use(*inode)) {
    record_return(*inode, caller.thread);
    co_await wait_for_reader_watch(parts_->services, inode);
  }
  co_return co_await serve_get_attributes(parts_->services, inode, caller, file, descriptor);
}

Task<Result<Attributes>> FileSystem::set_attributes(Context context, ThreadId thread, NodeId node,
                                                    AttributeChanges changes, OpenFile* descriptor,
                                                    Task<Result<Attributes>> change) {
  Services& services = parts_->services;
  const InodePointer inode = services.inodes.find_inode(node);
  if (!inode) co_return co_await change;
  record_lock_holder(*inode);
  record_return(*inode, thread);
  if (changes.size) {
    co_await write_back_mapped_pages(services, inode->file);
    // It is a part of the truncation, because the reply must directly follow serve_truncation.
    PageChange page_change(services, inode->file);
    const auto file =
        co_await serve_truncation(services, inode, std::move(context), thread, descriptor,
                                  *changes.size, page_change.run_truncation(std::move(change)));
    co_return file;
  }
  inode->has_capability_read = false;
  // The write-back of an earlier store through a mapping would replace the time.
  if (changes.modification_time) co_await write_back_locked_inode(services, inode);
  auto file = co_await change;
  if (file)
    file->size = co_await prepare_locked_reply(services, inode, thread, file->size, descriptor);
  co_return file;
}

Task<void> FileSystem::read_capability(Caller caller, NodeId node) {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  // Only the calls that use a descriptor need a preparation.
  if (inode && inode->descriptor_count > 0 && !caller.is_daemon)
    co_await serve_capability_read(parts_->services, inode, caller.thread);
}

// Page faults and copy_file_range(2) use i_size without an upcall. If it stays too large, their
// READs fail.
Task<Result<OpenFile*>> FileSystem::open(NodeId node, Attributes file, OpenRequest request) {
  Services& services = parts_->services;
  const bool is_writable = (request.flags & O_ACCMODE) != O_RDONLY;
  if (is_writable || (file.has_writers && !request.is_created)) {
    const Context context{.credentials = request.credentials, .timeout = std::nullopt};
    const auto current =
        co_await (is_writable ? services.client.prepare_writable_open(
                                    context, file, {request.is_created, request.resolution_time})
                              : services.client.wait_for_unmapped_pages(context, file.id));
    if (!current) co_return current.error();
    file = *current;
  }
  if ((request.flags & O_ACCMODE) == O_RDONLY && needs_new_inode(node, file))
    co_return Error::kStale;
  const bool is_known = contains(node);
  const InodePointer inode = services.inodes.get_or_add_inode(node, file);
  if (!is_known) inode->is_forgotten = true;
  record_return(*inode, request.thread);
  const bool has_writers = inode->writable_descriptor_count > 0;
  auto descriptor = std::make_unique<OpenFile>(services, inode, file, request);
  // A CREATE of an existing file has truncated it without a SETATTR.
  if ((request.flags & O_TRUNC) != 0) co_await refresh_alias_sizes(services, inode);
  // A write through an alias since the query of `file` has found no descriptor of this inode.
  if (has_writable_alias(services, *inode)) {
    if (const auto current = co_await services.query_attributes(file.id)) file.size = current->size;
  }
  if (!is_planted(PlantedBug::kOpenKeepsOldSize))
    std::ignore = co_await synchronize_size(services, inode, file.size, request.thread);
  if (has_writers) {
    co_await prepare_later_writes(services, inode, request.thread);
  } else if (inode->writable_descriptor_count <= 1) {
    inode->size.clear_replaced_sizes();
  }
  if (!is_planted(PlantedBug::kOpenKeepsOldPages))
    co_await refresh_pages(services, inode, file.content_version, Eviction::kChangedPages);
  start_reader_watch(services, inode, file.content_version);
  record_file_use(*inode);
  if (is_writable && (request.flags & O_APPEND) == 0 &&
      !services.kernel.can_observe(request.thread)) {
    start_size_watch(services, inode);
    std::ignore = co_await confirm_size_watch(services, inode);
  }
  if ((request.flags & O_ACCMODE) != O_WRONLY) co_await wait_for_reader_watch(services, inode);
  absl::Cleanup undo_attachment = [&] { detach_descriptor(services, *descriptor); };
  do {
    // The reply to a CREATE must not overtake a resize of a watch.
    while (inode->is_forgotten && inode->size_mutex.is_locked()) co_await inode->size_mutex.lock();
    co_await attach_descriptor(services, *descriptor, file);
  } while (inode->is_forgotten && inode->size_mutex.is_locked());
  std::move(undo_attachment).Cancel();
  descriptor->finish_open();
  parts_->size_poller.start_polling();
  OpenFile* const pointer = descriptor.get();
  parts_->descriptors.emplace(pointer, std::move(descriptor));
  co_return pointer;
}

Context FileSystem::get_context(const OpenFile& descriptor) { return descriptor.get_context(); }

bool FileSystem::is_writable(const OpenFile& descriptor) { return descriptor.is_writable(); }

bool FileSystem::uses_direct_io(const OpenFile& descriptor) { return descriptor.uses_direct_io(); }

Task<Result<std::string>> FileSystem::read(OpenFile& descriptor, ReadRequest request) {
  const InodePointer inode = descriptor.get_inode();
  // The refresh of the watch may wait for the pages that a READ keeps locked.
  if (!record_file_use(*inode) && !request.fills_pages) {
    record_return(*inode, request.thread);
    co_await wait_for_reader_watch(parts_->services, inode);
  }
  co_return co_await serve_read(parts_->services, descriptor, request);
}

void FileSystem::start_cached_write(OpenFile& descriptor, std::uint64_t offset,
                                    std::uint64_t length) {
  descriptor.start_cached_write(offset, length);
}

void FileSystem::finish_cached_write(OpenFile& descriptor) { descriptor.finish_cached_write(); }

Task<Result<void>> FileSystem::write(Context context, OpenFile& descriptor, WriteRequest request) {
  record_file_use(*descriptor.get_inode());
  return serve_write(parts_->services, std::move(context), descriptor, std::move(request));
}

// A FLUSH proves nothing about other callers: recent kernels do not take the inode's lock for it.
Task<Result<void>> FileSystem::flush(Context context, ThreadId thread, OpenFile& descriptor) {
  Inode& inode = *descriptor.get_inode();
  record_return(inode, thread);
  if (!descriptor.is_writable()) co_return {};
  if (inode.page_inode) co_await write_back_mapped_pages(parts_->services, inode.file);
  co_return co_await descriptor.get_file().commit_writes(std::move(context));
}

// MPI-IO readers call fsync(2) to see what another host has synced.
Task<Result<void>> FileSystem::sync(Context context, ThreadId thread, OpenFile& descriptor) {
  Services& services = parts_->services;
  const InodePointer& inode = descriptor.get_inode();
  record_lock_holder(*inode);
  record_return(*inode, thread);
  record_file_use(*inode);
  co_await write_back_mapped_pages(services, inode->file);
  const auto status = co_await descriptor.get_file().flush(std::move(context));
  if (!status ||
      (descriptor.is_writable() && !inode->is_read && !inode->may_have_pages && !inode->page_inode))
    co_return status;
  const auto file = co_await services.query_attributes(inode->file);
  if (!file) co_return file.error();
  std::ignore = co_await synchronize_size(services, inode, file->size, thread);
  inode->size.clear_replaced_sizes();
  co_await refresh_pages(services, inode, file->content_version, Eviction::kChangedPages);
  co_return {};
}

Task<Result<void>> FileSystem::allocate(Context context, OpenFile& descriptor,
                                        AllocateRequest request) {
  return serve_allocation(parts_->services, std::move(context), descriptor, request);
}

Task<Result<std::optional<std::uint64_t>>> FileSystem::seek(OpenFile& descriptor,
                                                            std::uint64_t offset,
                                                            SeekTarget target) {
  const InodePointer& inode = descriptor.get_inode();
  record_lock_holder(*inode);
  record_file_use(*inode);
  // A store through a mapping may have filled a hole.
  co_await write_back_locked_inode(parts_->services, inode);
  co_return co_await descriptor.get_file().seek(descriptor.get_context(), offset, target);
}

void FileSystem::release(OpenFile& descriptor, runtime::Callback on_destroyed) {
  descriptor.mark_released();
  release_attached_descriptor(
      parts_->services, descriptor,
      [this, &descriptor, on_destroyed = std::move(on_destroyed)]() mutable {
        parts_->descriptors.erase(&descriptor);
        on_destroyed();
      });
}

Task<void> FileSystem::wait_for_resize(NodeId node) {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  if (inode && inode->descriptor_count == 0 && inode->size_mutex.is_locked())
    co_await inode->size_mutex.lock();
}

Task<void> FileSystem::evict_pages(ObjectId file) { return evict_file(parts_->services, file); }

Task<void> FileSystem::refresh_size(Attributes file) {
  return synchronize_open_inodes(parts_->services, file);
}

void FileSystem::set_size_retention(std::function<bool(ObjectId)> keeps_size) {
  parts_->services.keeps_size = std::move(keeps_size);
}

void FileSystem::set_max_queried_inode_count(std::size_t count) {
  parts_->services.max_queried_inode_count = count;
}

bool FileSystem::contains(NodeId node) const {
  return parts_->services.inodes.find_inode(node) != nullptr;
}

std::uint64_t FileSystem::get_recorded_size(NodeId node) const {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  return inode ? inode->size.get_recorded() : 0;
}

std::string_view FileSystem::take_failure_reason(NodeId node) {
  const InodePointer inode = parts_->services.inodes.find_inode(node);
  return inode ? std::exchange(inode->failure_reason, {}) : std::string_view();
}

void FileSystem::record_lost_pages() {
  for (const auto& [pointer, descriptor] : parts_->descriptors) {
    if (may_be_modified(*descriptor->get_inode())) descriptor->get_file().record_lost_pages();
  }
  for (const auto& [node, inode] : parts_->page_table.inodes) {
    if (inode->baselines.get_byte_count() > 0) inode->writer->get_file().record_lost_pages();
  }
}

void FileSystem::stop() {
  parts_->services.client.set_lock_listener(nullptr);
  parts_->services.background.cancel_all();
  end_watches(parts_->services);
}

void FileSystem::attach_store(runtime::StateStore& store,
                              std::function<void(NodeId)> commit_inode) {
  parts_->services.store = &store;
  parts_->services.commit_inode = std::move(commit_inode);
}

void FileSystem::encode_inode(NodeId node, proto::SavedInode& saved) const {
  vfs::encode_inode(*parts_->services.inodes.find_inode(node), saved);
}

void FileSystem::encode_descriptor(const OpenFile& descriptor, proto::SavedDescriptor& saved) {
  descriptor.encode(saved);
}

void FileSystem::restore_inode(NodeId node, ObjectId file, const proto::SavedInode& saved) {
  vfs::restore_inode(*parts_->services.inodes.get_or_add_inode(node, {.id = file}), saved,
                     parts_->services.get_time());
}

OpenFile* FileSystem::restore_descriptor(const proto::SavedDescriptor& saved) {
  const proto::SavedDescriptor::File& open = saved.file();
  const Attributes file{.id = ObjectId{saved.object()}, .mode = saved.mode()};
  const OpenRequest request{
      .flags = open.open_flags(),
      .credentials = protocol::decode(open.credentials()),
      .restored = RestoredOpen{open.uses_direct_io(), open.error_count_at_open()}};
  const InodePointer inode = parts_->services.inodes.get_or_add_inode(open.node(), file);
  const std::optional<std::uint64_t> program_version = inode->program_version;
  auto descriptor = std::make_unique<OpenFile>(parts_->services, inode, file, request);
  inode->program_version = program_version;
  if (parts_->descriptors.empty())
    parts_->services.background.spawn(restore_watches(parts_->services));
  OpenFile* const pointer = descriptor.get();
  parts_->descriptors.emplace(pointer, std::move(descriptor));
  parts_->size_poller.start_polling();
  parts_->restored_descriptors.push_back(pointer);
  return pointer;
}

void FileSystem::restore_baselines() {
  vfs::restore_baselines(parts_->services);
  restore_page_inodes(parts_->services, std::exchange(parts_->restored_descriptors, {}));
}

}  // namespace tetherfs::vfs
