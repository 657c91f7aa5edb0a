#include "vfs/pages/saved_page_inodes.h"

#include <memory>
#include <utility>

#include "protocol/conversions.h"
#include "protocol/saved_pages.pb.h"
#include "protocol/saved_state.pb.h"
#include "vfs/pages/page_updates.h"
#include "vfs/pages/page_users.h"

namespace tetherfs::vfs {
namespace {

bool encode_inode(const PageTable& pages, NodeId node, proto::SavedPageInode& saved) {
  const PageInodePointer inode = pages.find_inode(node);
  if (!inode) return false;
  saved.set_file(to_underlying(inode->file));
  saved.set_backing_id(inode->backing_id);
  saved.set_max_size(inode->size);
  saved.set_is_used(inode->is_used());
  protocol::encode(inode->credentials, *saved.mutable_credentials());
  for (const auto& [number, handle] : inode->handles)
    (*saved.mutable_handles())[number] = handle.is_writable;
  saved.set_has_all_baselines(inode->has_all_baselines);
  return true;
}

// The version stays unknown, so the first synchronization evicts the pages.
void restore_inode(Services& services, NodeId node, const proto::SavedPageInode& saved) {
  PageTable& pages = *services.pages;
  const auto inode = std::make_shared<PageInode>(services.loop, node, ObjectId{saved.file()},
                                                 services.get_page_bytes());
  pages.inodes[node] = inode;
  inode->backing_id = saved.backing_id();
  if (!saved.is_used()) return;
  pages.inodes_by_file[inode->file] = inode;
  inode->size = saved.max_size();
  inode->is_size_known = false;
  inode->may_have_pages = true;
  inode->detachment_time = services.get_time();
  inode->credentials = protocol::decode(saved.credentials());
  for (const auto& [number, is_writable] : saved.handles())
    inode->handles[number] = {.is_writable = is_writable};
  inode->has_all_baselines = saved.has_all_baselines();
  start_use(services, inode, {.id = inode->file});
}

// This client has no pin for the predecessor's lease.
Task<void> resume_inode(Services& services, PageInodePointer inode) {
  co_await services.pages->kernel->end_lease(inode->node);
  update_users(services, inode);
  co_await synchronize_pages(services, inode->file);
}

}  // namespace

void commit_page_inode(Services& services, const PageInode& inode) {
  services.pages->saved_inodes.mark_changed(inode.node);
  if (services.store != nullptr) services.store->commit();
}

void save_page_baselines(Services& services, PageInode& inode, std::uint64_t offset,
                         std::uint64_t length) {
  if (services.store == nullptr) return;
  inode.baselines.save_pages(*services.store, proto::SAVED_PAGE_BASELINE, inode.node, offset,
                             length);
  services.store->commit();
}

void restore_page_inodes(Services& services, const std::vector<OpenFile*>& descriptors) {
  PageTable& pages = *services.pages;
  pages.last_node += services.store->get_first_number();
  pages.saved_inodes.attach<proto::SavedPageInode>(
      *services.store, proto::SAVED_PAGE_INODE, std::bind_front(encode_inode, std::cref(pages)),
      std::bind_front(restore_inode, std::ref(services)));
  for (OpenFile* descriptor : descriptors) {
    if (const PageInodePointer inode = pages.find_used_inode(descriptor->get_inode()->file))
      add_descriptor(inode, *descriptor);
  }
  for (auto& record : services.store->take_records(proto::SAVED_PAGE_BASELINE)) {
    const PageInodePointer inode = pages.find_inode(record.get_key());
    if (!inode || inode->writer == nullptr) continue;
    inode->baselines.restore_page(std::move(record));
    pages.baseline_bytes += services.get_page_bytes();
  }
  for (const auto& [node, inode] : std::map(pages.inodes)) {
    if (inode->writer == nullptr) inode->has_all_baselines = false;
    if (inode->is_used()) {
      services.background.spawn(resume_inode(services, inode));
    } else {
      remove_page_inode(services, inode);
    }
  }
}

}  // namespace tetherfs::vfs
