#include "vfs/pages/page_users.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/probe.h"
#include "vfs/pages/page_updates.h"
#include "vfs/pages/program_format.h"
#include "vfs/pages/saved_page_inodes.h"

namespace tetherfs::vfs {
namespace {

// Each keeps an inode in the kernel, which can still reclaim its pages.
constexpr std::size_t kMaxUnusedInodeCount = 8192;
// An open must not wait for an unavailable chunk.
constexpr std::chrono::seconds kFormatTimeout{1};

// A sealed file has the page cache of the mount's own inode. A file with a writer would keep losing
// its pages.
bool can_start_use(const Services& services, const OpenFile& descriptor, const Attributes& file) {
  return !descriptor.is_writable() && descriptor.uses_direct_io() && !file.is_sealed &&
         !descriptor.is_for_execution() && !file.has_writers &&
         file.size >= services.pages->min_file_bytes &&
         !services.pages->kernel->has_descriptors(file.id);
}

void mark_unused(Services& services, PageInode& inode) {
  PageTable& pages = *services.pages;
  if (inode.unused_position) pages.unused_nodes.erase(*inode.unused_position);
  inode.unused_position = pages.unused_nodes.insert(pages.unused_nodes.end(), inode.node);
  if (pages.unused_nodes.size() > kMaxUnusedInodeCount)
    remove_page_inode(services, pages.find_inode(pages.unused_nodes.front()));
}

Task<void> register_inode(Services& services, PageInodePointer inode) {
  const runtime::FifoMutex::Guard guard = co_await inode->update_mutex.lock();
  inode->backing_id = co_await services.pages->kernel->add_inode(inode->node);
  commit_page_inode(services, *inode);
}

Task<void> unregister_inode(Services& services, PageInodePointer inode) {
  PageTable& pages = *services.pages;
  const runtime::FifoMutex::Guard update_guard = co_await inode->update_mutex.lock();
  const runtime::FifoMutex::Guard size_guard = co_await inode->size_mutex.lock();
  pages.inodes.erase(inode->node);
  // The kernel reuses the backing id, which a successor must not close again.
  commit_page_inode(services, *inode);
  co_await pages.kernel->remove_inode(inode->node, inode->backing_id);
}

PageInodePointer get_or_add_inode(Services& services, const Attributes& file) {
  PageTable& pages = *services.pages;
  if (const auto entry = pages.inodes_by_file.find(file.id); entry != pages.inodes_by_file.end())
    return entry->second;
  const auto inode = std::make_shared<PageInode>(services.loop, ++pages.last_node, file.id,
                                                 services.get_page_bytes());
  inode->size = file.size;
  inode->version = file.content_version;
  pages.inodes_by_file[file.id] = pages.inodes[inode->node] = inode;
  mark_unused(services, *inode);
  services.background.spawn(register_inode(services, inode));
  return inode;
}

// The pages of a running program must keep their bytes after an overwrite, so they belong to the
// mount's own inode. Shared libraries, scripts and data files may have an execute bit too.
Task<bool> can_be_started(Services& services, OpenFile& descriptor, Attributes file) {
  if ((file.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) co_return false;
  const auto entry = services.pages->inodes_by_file.find(file.id);
  if (entry != services.pages->inodes_by_file.end() &&
      entry->second->non_program_version == file.content_version) {
    co_return false;
  }
  const ReadFunction read_range = [&descriptor](std::uint64_t offset, std::uint32_t length) {
    Context context = descriptor.get_context();
    context.timeout = kFormatTimeout;
    return descriptor.get_file().read(std::move(context), offset, length);
  };
  if (co_await may_be_program(read_range)) co_return true;
  get_or_add_inode(services, file)->non_program_version = file.content_version;
  co_return false;
}

Task<void> try_start_use(Services& services, OpenFile& descriptor, Attributes file) {
  if (co_await can_be_started(services, descriptor, file)) co_return;
  const PageInodePointer inode = get_or_add_inode(services, file);
  if (inode->backing_id == 0) co_await inode->update_mutex.lock();
  if (!inode->unused_position) co_return;  // It is used, or has been removed.
  if (inode->backing_id == 0) co_return remove_page_inode(services, inode);
  if (!can_start_use(services, descriptor, file)) co_return;
  inode->credentials = descriptor.get_context().credentials;
  if (services.client.has_buffered_writes(file.id)) inode->reset_version();
  start_use(services, inode, file);
}

// A write-back does not identify the mapping that has modified its page. A revoked writer therefore
// keeps that role while it may have a mapping, so that the client rejects those write-backs.
bool can_replace_writer(const PageInode& inode, const OpenFile& descriptor) {
  return descriptor.can_modify_pages() &&
         (inode.writer == nullptr || !inode.writer->get_file().is_revoked());
}

void update_writer(Services& services, PageInode& inode) {
  inode.writer = nullptr;
  for (const PageInode::Descriptor& descriptor : inode.descriptors) {
    if (can_replace_writer(inode, *descriptor.file)) inode.writer = descriptor.file;
  }
  if (inode.writer != nullptr) return;
  inode.has_all_baselines = false;
  services.pages->baseline_bytes -= inode.baselines.get_byte_count();
  inode.baselines.finish_eviction(inode.baselines.start_eviction());
}

bool has_readable_handle(const PageInode& inode) {
  return std::ranges::any_of(inode.handles,
                             [](const auto& entry) { return entry.second.is_readable; });
}

bool is_needed(const PageInode& inode, const OpenFile& file) {
  if (file.can_modify_pages() && inode.write_back_count > 0) return true;
  if (&file == inode.writer && std::ranges::any_of(inode.handles, [](const auto& entry) {
        return entry.second.is_writable;
      }))
    return true;
  return file.needs_reader_watch() && has_readable_handle(inode) &&
         std::ranges::none_of(inode.descriptors, [&](const PageInode::Descriptor& other) {
           return other.file != &file && other.file->needs_reader_watch();
         });
}

auto find_descriptor(PageInode& inode, const OpenFile& file) {
  return std::ranges::find(inode.descriptors, &file, &PageInode::Descriptor::file);
}

void erase_descriptor(Services& services, PageInode& inode, const OpenFile& file) {
  inode.descriptors.erase(find_descriptor(inode, file));
  const auto has_same_inode = [&](const PageInode::Descriptor& other) {
    return other.file->get_inode() == file.get_inode();
  };
  if (std::ranges::none_of(inode.descriptors, has_same_inode)) file.get_inode()->page_inode.reset();
  update_writer(services, inode);
}

}  // namespace

Task<void> attach_descriptor(Services& services, OpenFile& descriptor, Attributes file) {
  PageTable& pages = *services.pages;
  if (pages.kernel == nullptr) co_return;
  if (!pages.find_used_inode(file.id) && can_start_use(services, descriptor, file))
    co_await try_start_use(services, descriptor, file);
  const PageInodePointer inode = pages.find_used_inode(file.id);
  if (!inode || find_descriptor(*inode, descriptor) != inode->descriptors.end()) co_return;
  ++pages.counters.open_count;
  add_descriptor(inode, descriptor);
  pages.saved_inodes.mark_changed(inode->node);
  if (descriptor.can_modify_pages() && !inode->has_all_baselines) {
    hit_probe<"pages.writer_attached">();
    // An update that has begun without a writer may rewrite the whole last page.
    co_await inode->update_mutex.lock();
    co_await evict_mapped_pages(services, file.id);
    inode->has_all_baselines = true;
    pages.saved_inodes.mark_changed(inode->node);
  }
  std::ignore = co_await synchronize_pages(services, inode);
}

void release_attached_descriptor(Services& services, OpenFile& descriptor,
                                 runtime::Callback on_unused) {
  const PageInodePointer inode = descriptor.get_inode()->page_inode;
  if (!inode) return on_unused();
  find_descriptor(*inode, descriptor)->on_unused = std::move(on_unused);
  update_users(services, inode);
}

void detach_descriptor(Services& services, OpenFile& descriptor) {
  const PageInodePointer inode = descriptor.get_inode()->page_inode;
  if (!inode || find_descriptor(*inode, descriptor) == inode->descriptors.end()) return;
  erase_descriptor(services, *inode, descriptor);
  update_users(services, inode);
}

void update_users(Services& services, const PageInodePointer& inode) {
  PageTable& pages = *services.pages;
  const auto is_unused = [&](const PageInode::Descriptor& descriptor) {
    return descriptor.on_unused && !is_needed(*inode, *descriptor.file);
  };
  for (auto position = std::ranges::find_if(inode->descriptors, is_unused);
       position != inode->descriptors.end();
       position = std::ranges::find_if(inode->descriptors, is_unused)) {
    runtime::Callback on_unused = std::move(position->on_unused);
    erase_descriptor(services, *inode, *position->file);
    on_unused();
  }
  pages.saved_inodes.mark_changed(inode->node);
  if (!inode->is_used() || !inode->descriptors.empty() || !inode->handles.empty() ||
      pages.kernel->has_descriptors(inode->file)) {
    return;
  }
  // No descriptor remains to be told of their loss.
  if (services.client.has_buffered_writes(inode->file) || inode->update_mutex.is_locked())
    inode->reset_version();
  inode->reader.reset();
  mark_unused(services, *inode);
}

bool has_readers(const PageInode& inode) {
  return has_readable_handle(inode) ||
         std::ranges::any_of(inode.descriptors, [](const PageInode::Descriptor& descriptor) {
           return descriptor.file->is_readable();
         });
}

void start_use(Services& services, const PageInodePointer& inode, const Attributes& file) {
  if (const auto position = std::exchange(inode->unused_position, std::nullopt))
    services.pages->unused_nodes.erase(*position);
  inode->reader = open_reader(services, *inode, file);
}

void add_descriptor(const PageInodePointer& inode, OpenFile& descriptor) {
  inode->descriptors.push_back({.file = &descriptor});
  descriptor.get_inode()->page_inode = inode;
  if (can_replace_writer(*inode, descriptor)) inode->writer = &descriptor;
  if (descriptor.needs_reader_watch()) inode->credentials = descriptor.get_context().credentials;
}

void remove_page_inode(Services& services, const PageInodePointer& inode) {
  PageTable& pages = *services.pages;
  if (const auto position = std::exchange(inode->unused_position, std::nullopt)) {
    pages.unused_nodes.erase(*position);
    pages.inodes_by_file.erase(inode->file);
  }
  services.background.spawn(unregister_inode(services, inode));
}

std::shared_ptr<client::ExtendedFile> open_reader(Services& services, const PageInode& inode,
                                                  const Attributes& file) {
  return services.client.open_descriptor(
      file, {.credentials = inode.credentials, .cache = make_external_cache(services, file.id)});
}

}  // namespace tetherfs::vfs
