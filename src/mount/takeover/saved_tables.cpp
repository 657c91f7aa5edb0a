// The functions with which SavedMount encodes and restores the tables of a MountState.

#include <array>
#include <cstring>

#include "client/locks/lock_conversions.h"
#include "mount/upcall.h"
#include "protocol/saved_state.pb.h"
#include "vfs/open_file.h"

namespace tetherfs::mount {
namespace {

void encode_entry(const NodeEntry& entry, proto::SavedEntry& saved) {
  saved.set_parent(entry.parent);
  saved.set_name(entry.name);
}

NodeEntry decode_entry(const proto::SavedEntry& saved) { return {saved.parent(), saved.name()}; }

std::optional<ObjectId> decode_object(std::uint64_t id) {
  return id != 0 ? std::optional(ObjectId{id}) : std::nullopt;
}

}  // namespace

bool NodeTable::encode(fuse_ino_t node, proto::SavedNode& saved) const {
  const auto record = nodes_.find(node);
  if (record == nodes_.end() || record->second.reference_count == 0) return false;
  saved.set_object(to_underlying(get_object(node)));
  saved.set_reference_count(record->second.reference_count);
  if (const std::optional<Pin>& pin = record->second.pin) {
    saved.mutable_pin()->set_parent(to_underlying(pin->entry.first));
    saved.mutable_pin()->set_name(pin->entry.second);
    saved.set_pin_parent_node(pin->parent);
    const auto latest = pinned_nodes_.find(pin->entry);
    saved.set_is_latest_pin(latest != pinned_nodes_.end() && latest->second == node);
  }
  directories_.encode(node, saved);
  return true;
}

void NodeTable::restore(fuse_ino_t node, const proto::SavedNode& saved) {
  const ObjectId object{saved.object()};
  if (!is_portable(node)) alias_objects_.emplace(node, object);
  if (is_alias(node)) aliases_.emplace(object, node);
  Node& record = nodes_[node];
  record.reference_count = saved.reference_count();
  if (saved.has_pin()) {
    const EntryKey entry(ObjectId{saved.pin().parent()}, saved.pin().name());
    record.pin = {entry, saved.pin_parent_node()};
    if (saved.is_latest_pin()) pinned_nodes_[entry] = node;
  }
  if (saved.has_dentry()) directories_.restore(node, saved);
}

void DentryTable::encode(fuse_ino_t node, proto::SavedNode& saved_node) const {
  const auto record = dentries_.find(node);
  if (record == dentries_.end()) return;
  const Dentry& dentry = record->second;
  proto::SavedNode::Dentry& saved = *saved_node.mutable_dentry();
  encode_entry(dentry.entry, *saved.mutable_entry());
  saved.set_is_hashed(dentry.is_hashed);
  saved.set_is_pinned(dentry.is_pinned);
  saved.set_is_private(dentry.is_private);
  saved.set_is_obsolete(dentry.is_obsolete);
  saved.set_needs_last_parent(dentry.needs_last_parent);
  saved.set_is_verified(dentry.is_verified());
  saved.mutable_former_ancestors()->Add(dentry.former_ancestors.begin(),
                                        dentry.former_ancestors.end());
}

void DentryTable::restore(fuse_ino_t node, const proto::SavedNode& saved_node) {
  const proto::SavedNode::Dentry& saved = saved_node.dentry();
  const Dentry& dentry = dentries_[node] = {
      .object = ObjectId{saved_node.object()},
      .entry = decode_entry(saved.entry()),
      .is_hashed = saved.is_hashed(),
      .is_pinned = saved.is_pinned(),
      .is_private = saved.is_private(),
      .is_obsolete = saved.is_obsolete(),
      .needs_last_parent = saved.needs_last_parent(),
      .former_ancestors = {saved.former_ancestors().begin(), saved.former_ancestors().end()},
      .suspected_by = saved.is_verified() ? ObservationId{} : start_observation()};
  if (node != to_underlying(dentry.object)) ++alias_count_;
  if (dentry.is_hashed || !find_node(dentry.entry)) nodes_by_entry_[dentry.entry] = node;
  nodes_by_object_.emplace(dentry.object, node);
}

bool ThreadTracker::encode(pid_t thread, proto::SavedThread& saved) {
  const Thread& state = threads_[thread];
  if (const std::optional<Lookup>& lookup = state.last_lookup) {
    saved.mutable_last_entry()->set_parent(to_underlying(lookup->directory));
    saved.mutable_last_entry()->set_name(lookup->name);
    saved.set_last_node(lookup->node);
    saved.set_previous_node(lookup->previous_node.value_or(0));
  }
  saved.set_last_found_object(to_underlying(state.last_found_object.value_or(ObjectId{})));
  saved.set_is_repeating_open(state.is_repeating_open);
  return state.last_lookup || state.is_repeating_open;
}

void ThreadTracker::restore(pid_t thread, const proto::SavedThread& saved) {
  Thread& state = threads_[thread];
  if (saved.has_last_entry()) {
    state.last_lookup = {
        ObjectId{saved.last_entry().parent()}, saved.last_entry().name(), saved.last_node(),
        saved.previous_node() != 0 ? std::optional(saved.previous_node()) : std::nullopt};
  }
  state.last_found_object = decode_object(saved.last_found_object());
  state.is_repeating_open = saved.is_repeating_open();
}

void OperandTracker::encode(pid_t thread, proto::SavedThread& saved) {
  const Thread& state = threads_[thread];
  encode_entry(state.last_entry, *saved.mutable_operand_entry());
  saved.set_operand_file(to_underlying(state.file.value_or(ObjectId{})));
  saved.set_operand_directory(to_underlying(state.directory.value_or(ObjectId{})));
  if (state.refused_entry) encode_entry(*state.refused_entry, *saved.mutable_refused_entry());
  saved.set_may_have_ended(state.may_have_ended);
  saved.set_refused_link_source(to_underlying(state.refused_link_source.value_or(ObjectId{})));
  for (const auto& [object, entry] : state.link_sources) {
    proto::SavedThread::LinkSource& source = *saved.add_link_sources();
    source.set_object(to_underlying(object));
    encode_entry(entry, *source.mutable_entry());
  }
}

void OperandTracker::restore(pid_t thread, const proto::SavedThread& saved) {
  Thread& state = threads_[thread];
  state.last_entry = decode_entry(saved.operand_entry());
  state.file = decode_object(saved.operand_file());
  state.directory = decode_object(saved.operand_directory());
  if (saved.has_refused_entry()) state.refused_entry = decode_entry(saved.refused_entry());
  state.may_have_ended = saved.may_have_ended();
  state.refused_link_source = decode_object(saved.refused_link_source());
  for (const proto::SavedThread::LinkSource& source : saved.link_sources())
    state.link_sources.emplace_back(ObjectId{source.object()}, decode_entry(source.entry()));
}

void DescriptorTable::restore(std::uint64_t descriptor, ObjectId object, vfs::OpenFile* file,
                              std::uint32_t mode) {
  if (open_counts_[object]++ == 0) client_.retain(object);
  Descriptor& record = descriptors_[descriptor];
  record.object = object;
  record.file = file;
  record.mode = mode;
  if (file != nullptr && file->is_writable()) writable_files_.emplace(descriptor, file);
  record_writer(descriptor, /*lock_owner=*/0);
}

bool DirectoryStream::encode(proto::SavedListing& saved) const {
  saved.set_version(version_);
  saved.set_page_start(page_start_);
  saved.set_is_last(page_.is_last);
  std::string& bytes = *saved.mutable_entries();
  for (const DirectoryEntry& entry : page_.entries) {
    const std::array numbers{entry.cookie, to_underlying(entry.id)};
    bytes.append(reinterpret_cast<const char*>(numbers.data()), sizeof numbers);
    bytes += static_cast<char>(entry.type);
    bytes += static_cast<char>(entry.name.size());
    bytes += entry.name;
  }
  return has_snapshot_;
}

void DirectoryStream::restore(const proto::SavedListing& saved) {
  has_snapshot_ = true;
  version_ = saved.version();
  page_start_ = saved.page_start();
  page_.is_last = saved.is_last();
  for (std::string_view bytes = saved.entries(); !bytes.empty();) {
    std::array<std::uint64_t, 2> numbers{};
    bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(numbers.data()), sizeof numbers));
    const std::string_view name = bytes.substr(2, static_cast<unsigned char>(bytes.at(1)));
    page_.entries.push_back(
        {std::string(name), ObjectId{numbers[1]}, static_cast<ObjectType>(bytes[0]), numbers[0]});
    if (numbers[0] <= kDotDotCookie) prefix_.push_back(page_.entries.back());
    page_byte_count_ += sizeof(DirectoryEntry) + name.size();
    bytes.remove_prefix(2 + name.size());
  }
}

void KernelLocks::encode(ObjectId file, proto::SavedLockOwners& saved) const {
  for (auto entry = latest_descriptors_.lower_bound({file, 0});
       entry != latest_descriptors_.end() && entry->first.first == file; ++entry) {
    (*saved.mutable_latest_descriptors())[entry->first.second] = entry->second;
  }
}

void KernelLocks::restore(ObjectId file, const proto::SavedLockOwners& saved) {
  for (const auto& [owner, descriptor] : saved.latest_descriptors())
    latest_descriptors_[{file, owner}] = descriptor;
}

// It may already be closed, with its RELEASE in the kernel's queue.
void KernelLocks::restore_descriptor(ObjectId file, std::uint64_t descriptor) {
  add_locking_descriptor(descriptor);
  record_flush(file, descriptor);
}

void WalIndexGuard::encode(ObjectId file, const DescriptorTable& descriptors,
                           proto::SavedLockOwners& saved) const {
  if (const auto entry = indexes_.find(file); entry != indexes_.end()) {
    const Index& index = entry->second;
    proto::SavedLockOwners::Index& saved_index = *saved.mutable_index();
    for (const ObjectId id : index.database_files)
      saved_index.add_database_files(to_underlying(id));
    saved_index.mutable_descriptors()->Add(index.descriptors.begin(), index.descriptors.end());
    *saved_index.mutable_owner() = client::encode_owner(/*client_id=*/0, index.owner);
    saved_index.set_keeps_pages(!index.is_corrupt);
  }
  if (has_lost_pages(file)) {
    const IndexPages::PageMap& pages = page_copies_.at(file).get_pages();
    saved.mutable_page_copies()->insert(pages.begin(), pages.end());
  }
  if (const auto users = lmdb_users_.find(file); users != lmdb_users_.end())
    saved.mutable_lmdb_users()->Add(users->second.begin(), users->second.end());
  for (const std::uint64_t descriptor : refused_descriptors_) {
    if (descriptors.get_object(descriptor) == file) saved.add_refused_descriptors(descriptor);
  }
}

void WalIndexGuard::restore(ObjectId file, const proto::SavedLockOwners& saved) {
  if (saved.has_index()) {
    Index& index = indexes_[file];
    for (const std::uint64_t id : saved.index().database_files())
      index.database_files.push_back(ObjectId{id});
    index.descriptors.insert(saved.index().descriptors().begin(),
                             saved.index().descriptors().end());
    index.owner = client::decode_owner(saved.index().owner());
    index.is_corrupt = !saved.index().keeps_pages() &&
                       client_.get_loss_count(file) > saved.index().initial_failure_count();
    if (index.is_corrupt) {
      for (const ObjectId id : index.database_files) corrupt_indexes_[id] = file;
    }
  }
  for (const auto& [offset, bytes] : saved.page_copies())
    page_copies_[file].record_pages(offset, bytes);
  for (const std::uint64_t descriptor : saved.lmdb_users()) lmdb_users_[file].insert(descriptor);
  refused_descriptors_.insert(saved.refused_descriptors().begin(),
                              saved.refused_descriptors().end());
}

}  // namespace tetherfs::mount
