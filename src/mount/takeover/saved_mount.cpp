#include "mount/takeover/saved_mount.h"

#include <chrono>
#include <cstring>
#include <variant>

#include "client/eviction_guard.h"
#include "client/recovery/recovery.h"
#include "mount/cache/directory_cache.h"
#include "mount/poll_schedule.h"
#include "mount/takeover/inherited_waits.h"
#include "mount/upcall.h"
#include "protocol/saved_state.pb.h"
#include "runtime/timer.h"
#include "vfs/pages/page_files.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::seconds kCleanUpInterval{5};
constexpr std::size_t kNodesPerBatch = 2048;

}  // namespace

void SavedMount::attach_store(runtime::StateStore& store) {
  store_ = &store;
  predecessors_.attach_store(store);
  upcalls_.attach_store(store, fuse_session_fd(&state_.session));
  state_.open_retries.attach_store(store, state_.loop.get_monotonic_time());
  inherit_waits(state_, store);
  for (const auto& record : store.peek_records(proto::SAVED_LAPSE_GUARD)) {
    const auto guard = runtime::parse_saved_message<proto::SavedLapseGuard>(record.get_bytes());
    predecessor_contact_time_ = runtime::MonotonicTime(runtime::Duration(guard.contact_time()));
  }
  client::get_eviction_guard(state_.client).attach_store(store, state_.loop.get_monotonic_time());
  state_.client.get_recovery().attach_store(store,
                                            std::bind_front(&UpcallLog::contains, &upcalls_));
  state_.files.attach_store(store, [this](fuse_ino_t node) {
    state_.nodes.get_saved_nodes().mark_changed(node);
    store_->commit();
  });
  attach_threads();
}

Task<void> SavedMount::recover() {
  state_.client.set_pending_changes(true);  // Until the DeviceReader has served them.
  co_await attach_nodes();
  if (state_.directory_cache != nullptr) state_.directory_cache->attach_store(*store_);
  co_await state_.client.get_recovery().recover();
  const std::vector<std::uint64_t> released_descriptors = attach_descriptors();
  state_.files.restore_baselines();
  attach_locks();
  state_.client.get_recovery().finish_recovery();
  for (const std::uint64_t descriptor : released_descriptors) {
    const ObjectId file = state_.descriptors.get_object(descriptor);
    release_descriptor(descriptor);
    state_.locks.release_descriptor_locks(file, descriptor);
  }
  state_.operands.get_refused_renames().attach_store(*store_, predecessor_contact_time_,
                                                     state_.loop.get_monotonic_time());
  store_->commit();
}

Task<void> SavedMount::clean_up_periodically() {
  while (true) {
    co_await sleep_until_poll_time(state_.loop, kCleanUpInterval);
    remove_answered_upcalls();
    predecessors_.remove_exited_processes();
    threads_.mark_saved_keys_changed();
    store_->commit();
    store_->release_unused_memory();
  }
}

void SavedMount::prepare_reply(const Upcall& upcall, const Reply& reply) {
  if (store_ == nullptr) return;
  const UpcallHeader& header = upcall.get_header();
  runtime::SavedTable& nodes = state_.nodes.get_saved_nodes();
  // The NodeTable marks its own changes. The permissions of an inode change only with its first
  // reply, with a mutation's, and with one to the daemon's threads.
  if (state_.files.contains(header.node) || header.opcode == FUSE_SETATTR ||
      upcall.get_caller().is_daemon || state_.acls.has_had_acl(header.node) ||
      (header.node == FUSE_ROOT_ID && !nodes.contains(FUSE_ROOT_ID))) {
    nodes.mark_changed(header.node);
  }
  const auto* opened = std::get_if<fuse_file_info>(&reply);
  if (const auto* entry = std::get_if<fuse_entry_param>(&reply)) {
    nodes.mark_changed(entry->ino);
  } else if (const auto* created = std::get_if<CreateReply>(&reply)) {
    nodes.mark_changed(created->entry.ino);
    opened = &created->file;
  }
  if (opened != nullptr) {
    opening_upcall_ = header.id;
    descriptors_.mark_changed(opened->fh);
  }

  switch (header.opcode) {
    case FUSE_LOOKUP:
    case FUSE_OPEN:
    case FUSE_LINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      threads_.mark_changed(upcall.get_thread());
      break;
    case FUSE_READDIR:
      if (state_.descriptors.get_stream(get_descriptor(upcall)).take_page_change())
        listings_.mark_changed(get_descriptor(upcall));
      break;
    case FUSE_WRITE:
      if (const ObjectId file = state_.nodes.get_object(header.node);
          state_.wal_indexes.has_lost_pages(file)) {
        lock_owners_.mark_changed(to_underlying(file));
      }
      break;
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      descriptors_.mark_changed(get_descriptor(upcall));
      listings_.mark_changed(get_descriptor(upcall));
      [[fallthrough]];
    case FUSE_FLUSH:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      lock_owners_.mark_changed(to_underlying(state_.nodes.get_object(header.node)));
      break;
    default:
      break;
  }
  store_->commit();
}

void SavedMount::remove_answered_upcalls() {
  upcalls_.remove_answered_upcalls(
      [this](std::uint64_t id) { state_.client.get_recovery().finish_operation(id); });
}

void SavedMount::release_descriptor(std::uint64_t descriptor) {
  const auto remove_descriptor = [this, descriptor] {
    state_.descriptors.remove(descriptor);
    descriptors_.mark_changed(descriptor);
  };
  if (vfs::OpenFile* file = state_.descriptors.find_open_file(descriptor))
    return state_.files.release(*file, remove_descriptor);
  const ObjectId object = state_.descriptors.get_object(descriptor);
  remove_descriptor();
  state_.files.get_pages().record_own_release(object);
}

// Millions of nodes take longer than the lease of a lock, so the client must run in between.
Task<void> SavedMount::attach_nodes() {
  const auto encode = [this](fuse_ino_t node, proto::SavedNode& saved) {
    const auto permissions = state_.permissions.find_permissions(node);
    if (node == FUSE_ROOT_ID ? !state_.permissions.contains(node)
                             : !state_.nodes.encode(node, saved))
      return false;
    if (permissions) {
      saved.set_mode(permissions->mode);
      saved.set_uid(permissions->uid);
      saved.set_gid(permissions->gid);
    }
    if (node == FUSE_ROOT_ID) saved.set_is_cached_root(state_.sealed_inodes.is_caching_enabled());
    saved.set_has_had_acl(state_.acls.has_had_acl(node));
    saved.set_is_retained_fifo(state_.retained_fifos.contains(node));
    if (state_.files.contains(node)) state_.files.encode_inode(node, *saved.mutable_inode());
    return true;
  };
  const auto restore = [this](fuse_ino_t node, const proto::SavedNode& saved) {
    const ObjectId object{saved.object()};
    if (node != FUSE_ROOT_ID) state_.nodes.restore(node, saved);
    const PermissionRefresher::Permissions permissions{saved.mode(), saved.uid(), saved.gid()};
    state_.permissions.restore(node, saved.mode() != 0 ? std::optional(permissions) : std::nullopt);
    if (saved.has_had_acl()) state_.acls.record_mode(node, {.has_access_acl = true});
    if (saved.is_retained_fifo()) state_.client.retain(state_.retained_fifos[node] = object);
    if (saved.has_inode()) state_.files.restore_inode(node, object, saved.inode());
    if (node == FUSE_ROOT_ID) state_.sealed_inodes.record_root(saved.is_cached_root());
  };
  auto restore_batch = state_.nodes.get_saved_nodes().attach_in_batches<proto::SavedNode>(
      *store_, proto::SAVED_NODE, encode, restore);
  while (restore_batch(kNodesPerBatch)) co_await runtime::sleep_for(state_.loop, {});
}

void SavedMount::attach_threads() {
  const auto encode = [this](pid_t thread, proto::SavedThread& saved) {
    const bool has_lookup = state_.threads.encode(thread, saved);
    state_.operands.encode(thread, saved);
    saved.set_call_signature(state_.threads.get_call_signature(thread));
    return has_lookup || saved.operand_entry().parent() != 0 || saved.refused_link_source() != 0;
  };
  const auto restore = [this](pid_t thread, const proto::SavedThread& saved) {
    state_.threads.restore(thread, saved);
    state_.operands.restore(thread, saved);
    state_.threads.set_call_signature(thread, saved.call_signature());
  };
  threads_.attach<proto::SavedThread>(*store_, proto::SAVED_THREAD, encode, restore);
}

std::vector<std::uint64_t> SavedMount::attach_descriptors() {
  std::vector<std::uint64_t> released_descriptors;
  DescriptorTable& table = state_.descriptors;
  table.set_last_descriptor(store_->get_first_number());
  const auto encode = [this, &table](std::uint64_t descriptor, proto::SavedDescriptor& saved) {
    if (!table.contains(descriptor)) return false;
    saved.set_object(to_underlying(table.get_object(descriptor)));
    saved.set_mode(table.get_mode_at_open(descriptor));
    saved.set_upcall(opening_upcall_);
    if (const vfs::OpenFile* file = table.find_open_file(descriptor))
      vfs::FileSystem::encode_descriptor(*file, saved);
    return true;
  };
  const auto restore = [&](std::uint64_t descriptor, const proto::SavedDescriptor& saved) {
    if (saved.file().is_released()) {
      released_descriptors.push_back(descriptor);
    } else if (upcalls_.contains(saved.upcall())) {
      return descriptors_.mark_changed(descriptor);
    }
    table.restore(descriptor, ObjectId{saved.object()},
                  saved.has_file() ? state_.files.restore_descriptor(saved) : nullptr,
                  saved.mode());
  };
  descriptors_.attach<proto::SavedDescriptor>(*store_, proto::SAVED_DESCRIPTOR, encode, restore);

  const auto encode_listing = [&table](std::uint64_t descriptor, proto::SavedListing& saved) {
    return table.contains(descriptor) && table.get_stream(descriptor).encode(saved);
  };
  const auto restore_listing = [&](std::uint64_t descriptor, const proto::SavedListing& saved) {
    table.get_stream(descriptor).restore(saved);
  };
  listings_.attach<proto::SavedListing>(*store_, proto::SAVED_LISTING, encode_listing,
                                        restore_listing);
  return released_descriptors;
}

void SavedMount::attach_locks() {
  const auto encode = [this](std::uint64_t file, proto::SavedLockOwners& saved) {
    state_.locks.encode(ObjectId{file}, saved);
    state_.wal_indexes.encode(ObjectId{file}, state_.descriptors, saved);
    return saved.ByteSizeLong() > 0;
  };
  const auto restore = [this](std::uint64_t file, const proto::SavedLockOwners& saved) {
    state_.locks.restore(ObjectId{file}, saved);
    state_.wal_indexes.restore(ObjectId{file}, saved);
  };
  lock_owners_.attach<proto::SavedLockOwners>(*store_, proto::SAVED_LOCK_OWNERS, encode, restore);
  state_.descriptors.visit_descriptors([this](std::uint64_t descriptor, ObjectId file) {
    if (lock_owners_.contains(to_underlying(file)) || state_.client.get_recovery().has_locks(file))
      state_.locks.restore_descriptor(file, descriptor);
  });
}

std::uint64_t SavedMount::get_descriptor(const Upcall& upcall) const {
  std::uint64_t descriptor = 0;
  std::memcpy(&descriptor, &upcalls_.get_bytes(upcall.get_header().id)[sizeof(fuse_in_header)],
              sizeof descriptor);
  return descriptor;
}

}  // namespace tetherfs::mount
