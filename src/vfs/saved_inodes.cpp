#include "vfs/saved_inodes.h"

#include <cstring>
#include <utility>

#include "protocol/conversions.h"
#include "protocol/saved_state.pb.h"
#include "vfs/open_file.h"
#include "vfs/padding.h"

namespace tetherfs::vfs {

void KernelSize::encode(proto::SavedInode& saved) const {
  saved.set_recorded_size(size_);
  saved.set_min_size(min_size_);
  saved.set_max_size(max_size_);
  for (const PendingReply& reply : replies_) {
    // That of a lowering has set the size, or never will, once the daemon's threads have stopped.
    if (reply.type == PendingReply::Type::kGetAttributes) continue;
    proto::SavedInode::PendingReply& saved_reply = *saved.add_pending_replies();
    saved_reply.set_type(to_underlying(reply.type));
    saved_reply.set_size(reply.size);
    saved_reply.set_thread(reply.thread);
  }
  for (const ReplacedSize& replaced : replaced_sizes_) saved.add_replaced_sizes(replaced.size);
}

void KernelSize::restore(const proto::SavedInode& saved) {
  size_ = saved.recorded_size();
  min_size_ = saved.min_size();
  max_size_ = saved.max_size();
  // Any page may have been zeroed or refilled under a write(2), so the next WRITE evicts its pages.
  truncation_offset_ = 0;
  // A saved reply may never have been written, so its confirmation must not narrow the bounds.
  for (const auto& reply : saved.pending_replies()) {
    add_reply({.type = static_cast<PendingReply::Type>(reply.type()),
               .size = reply.size(),
               .thread = reply.thread(),
               .is_superseded = true});
  }
  for (const std::uint64_t size : saved.replaced_sizes())
    replaced_sizes_.push_back({.size = size, .sequence = ++sequence_});
}

void OpenFile::encode(proto::SavedDescriptor& saved) const {
  proto::SavedDescriptor::File& file = *saved.mutable_file();
  file.set_node(inode_->node);
  file.set_open_flags(open_flags_);
  file.set_is_released(is_released_);
  file.set_uses_direct_io(uses_direct_io_);
  protocol::encode(credentials_, *file.mutable_credentials());
  file.set_error_count_at_open(file_->get_error_count_at_open());
}

void PageBaselines::save_pages(runtime::StateStore& store, runtime::StateStore::RecordType type,
                               std::uint64_t node, std::uint64_t offset, std::uint64_t length) {
  for (std::uint64_t index = offset / page_bytes_; index * page_bytes_ < offset + length; ++index) {
    const auto entry = pages_.find(index);
    if (entry == pages_.end()) continue;
    Page& page = entry->second;
    const std::optional<std::string> content = std::exchange(page.unsaved_bytes, std::nullopt);
    if (!content) continue;
    page.record = store.add_record(type, node, sizeof index + content->size());
    char* const bytes = page.record.get_bytes().data();
    std::memcpy(bytes, &index, sizeof index);
    content->copy(bytes + sizeof index, content->size());
  }
}

void PageBaselines::restore_page(runtime::StateStore::Record record) {
  std::uint64_t index = 0;
  const char* const bytes = record.get_bytes().data();
  std::memcpy(&index, bytes, sizeof index);
  pages_[index] = {.record = std::move(record)};
}

void encode_inode(const Inode& inode, proto::SavedInode& saved) {
  inode.size.encode(saved);
  saved.mutable_padded_pages()->Add(inode.padded_pages.begin(), inode.padded_pages.end());
  for (const ThreadId thread : list_readers(inode)) saved.add_readers(thread);
  saved.set_has_unobservable_reader(inode.has_unobservable_reader);
  saved.set_may_have_pages(inode.may_have_pages);
  saved.set_has_grown(inode.has_grown);
  saved.set_has_capability_read(inode.has_capability_read);
  saved.set_is_size_refreshed(inode.is_size_refreshed);
  saved.set_has_size_watch(inode.size_watch != nullptr);
  if (inode.program_version) saved.set_program_version(*inode.program_version);
}

// The version of the pages stays unknown, so the next open evicts them.
void restore_inode(Inode& inode, const proto::SavedInode& saved, runtime::MonotonicTime now) {
  inode.size.restore(saved);
  inode.padded_pages.insert(saved.padded_pages().begin(), saved.padded_pages().end());
  for (const ThreadId thread : saved.readers())
    inode.readers[{thread, nullptr}] = ++inode.reader_count;
  inode.has_unobservable_reader = saved.has_unobservable_reader();
  inode.may_have_pages = saved.may_have_pages();
  inode.has_grown = saved.has_grown();
  inode.has_capability_read = saved.has_capability_read();
  inode.is_size_refreshed = saved.is_size_refreshed();
  inode.had_size_watch = saved.has_size_watch();
  inode.is_read = true;
  inode.padding_detach_time = inode.capability_read_time = now;
  if (saved.has_program_version()) inode.program_version = saved.program_version();
}

void save_baselines(Services& services, Inode& inode, std::uint64_t offset, std::uint64_t length) {
  if (services.store != nullptr)
    inode.baselines.save_pages(*services.store, proto::SAVED_BASELINE, inode.node, offset, length);
}

void restore_baselines(Services& services) {
  for (auto& record : services.store->take_records(proto::SAVED_BASELINE)) {
    const InodePointer inode = services.inodes.find_inode(record.get_key());
    if (!inode || inode->mappable_descriptor_count == 0) continue;
    inode->baselines.restore_page(std::move(record));
    services.baseline_bytes += services.get_page_bytes();
  }
}

}  // namespace tetherfs::vfs
