#include "client/trash/tree_restorer.h"

#include <sys/stat.h>

#include <functional>
#include <tuple>
#include <utility>

#include "base/whiteout.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/operations/xattrs.h"
#include "tetherfs/acl.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kWorkerCount = 128;

bool is_device(const Attributes& object) {
  return object.type == ObjectType::kCharacterDevice || object.type == ObjectType::kBlockDevice;
}

// Returns whether a link has failed for a reason that does not prevent a copy.
bool needs_copy(const Result<void>& link_status) {
  return link_status.has_error(Error::kStale) || link_status.has_error(Error::kSealedLinkSource) ||
         link_status.has_error(Error::kCrossesQuota);
}

// Returns whether an existing directory refuses a name, which does not concern the other names.
bool is_refusal(const Result<void>& status) {
  return status.has_error(Error::kSealed) || status.has_error(Error::kAccessDenied);
}

}  // namespace

TreeRestorer::TreeRestorer(Session& session, ContentReader& content, const Context& context,
                           const RestorePlan& plan, const RestoreOptions& options,
                           RestoreReport& report)
    : session_(session),
      context_(context),
      plan_(plan),
      options_(options),
      report_(report),
      workers_(session.get_loop(), kWorkerCount),
      copier_(session, content, context, workers_, report.copied_byte_count) {}

Task<Result<void>> TreeRestorer::restore_tree(const std::string& source_path,
                                              const std::string& target_path) {
  // A restore in place starts at the root, and so also creates the removed ancestors.
  is_in_place_ = source_path == target_path;
  top_ = plan_.find_node(is_in_place_ ? "" : source_path);
  top_target_path_ = is_in_place_ ? "" : target_path;
  const std::string directory_path = top_target_path_.substr(0, top_target_path_.rfind('/')) + "/";
  const auto directory = co_await lookup_directory(session_, start_call(), directory_path);
  if (!directory) {
    report_.failed_path = directory_path;
    co_return directory.error();
  }
  top_directory_ = *directory;
  Result<void> status = Error::kIsDirectory;
  if (!top_target_path_.empty()) {
    status = co_await restore_node(*top_, *directory);
  } else if (top_->is_directory()) {
    status = co_await restore_children(*top_, *directory);
  }
  if (status) status = refusal_;
  co_return status;
}

std::string TreeRestorer::get_target_path(const Node& node) const {
  return top_target_path_ + node.path.substr(top_->path.size());
}

std::string TreeRestorer::get_target_name(const Node& node) const {
  const std::string& path = &node == top_ ? top_target_path_ : node.path;
  return path.substr(path.rfind('/') + 1);
}

EntryOperand TreeRestorer::get_staged_entry(const Node& node, ObjectId directory) const {
  return {directory, staging_.get_staging_name(get_target_name(node))};
}

Result<void> TreeRestorer::check_selected(const TrashItem& file) const {
  if (is_device(file.attributes) && !is_whiteout(file.attributes) &&
      session_.get_effective_uid(context_.credentials) != 0) {
    return Error::kNotPermitted;
  }
  return options_.includes_incomplete_files ? Result<void>() : file.status;
}

TreeRestorer::LinkedFile* TreeRestorer::find_linked_file(const Node& file) {
  if (plan_.list_links(file).size() <= 1) return nullptr;
  return &linked_files_
              .try_emplace(file.source->attributes.id, runtime::FifoMutex(session_.get_loop()))
              .first->second;
}

Result<void> TreeRestorer::record_status(const Node& node, Result<void> status) {
  if (status_ && !status) {
    report_.failed_path = get_target_path(node);
    // Only a concurrent change of the target causes these.
    const bool is_race = status.error() == Error::kNotFound || status.error() == Error::kExists;
    status_ = is_race ? Error::kWouldBlock : status.error();
  }
  return status_;
}

Task<Result<void>> TreeRestorer::restore_node(const Node& node, ObjectId directory) {
  if (!status_) co_return status_;
  if (is_in_place_ && node.unnamed_directory) {
    co_return co_await restore_children(node, *node.unnamed_directory);
  }
  auto existing = co_await lookup_entry(session_, start_call(), directory, get_target_name(node));
  Result<void> status;
  if (existing.has_error(Error::kNotFound)) {
    status = co_await (node.is_directory() ? restore_directory(node, directory)
                                           : restore_file(node, directory, Visibility::kPublished));
    if (is_refusal(status) && status_) {
      if (refusal_) report_.failed_path = get_target_path(node);
      refusal_ = refusal_ ? status : refusal_;
      co_return {};
    }
    if (!status.has_error(Error::kExists) || !status_) co_return record_status(node, status);
    existing = co_await lookup_entry(session_, start_call(), directory, get_target_name(node));
  }
  if (!existing) co_return record_status(node, existing.error());
  // An earlier attempt's copy has no use now, and counts toward the quotas.
  status = co_await staging_.remove_staged(get_staged_entry(node, directory));
  if (!status && !is_refusal(status) && status.error() != Error::kNotPermitted)
    co_return record_status(node, status);
  if (node.is_directory() && existing->type == ObjectType::kDirectory)
    co_return co_await restore_children(node, existing->id);
  report_.skipped_paths.push_back({get_target_path(node), Error::kExists});
  co_return status_;
}

Task<Result<void>> TreeRestorer::restore_children(const Node& node, ObjectId copy) {
  return workers_.run_jobs(node.children.size(), [this, &node, copy](std::size_t index) {
    return restore_node(*node.children[index], copy);
  });
}

// The claim precedes the creation, so two restores do not take each other's trees.
Task<Result<void>> TreeRestorer::restore_directory(const Node& node, ObjectId directory) {
  const EntryOperand staged = get_staged_entry(node, directory);
  const auto container = co_await staging_.open_container(staged);
  if (!container) co_return container.error();
  const auto claimed_trees = co_await staging_.claim_trees(*container);
  const EntryOperand tree{*container, staging_.make_tree_name()};
  Result<Attributes> copy = Error::kWouldBlock;
  if (claimed_trees) copy = co_await create_staged_directory(node, tree);
  if (!copy) {
    const Error error = claimed_trees ? copy.error() : claimed_trees.error();
    co_return is_absent(error) ? Error::kWouldBlock : error;
  }

  Result<void> status;
  for (const DirectoryEntry& claimed_tree : *claimed_trees) {
    if (status) status = co_await salvage_tree(node, *container, claimed_tree);
  }
  // A directory must be writable to move to another parent.
  Result<std::optional<std::uint32_t>> mode;
  if (status) mode = co_await fill_directory(node, /*stays_writable=*/true);
  if (!mode) status = mode.error();
  const EntryOperand target{directory, get_target_name(node)};
  if (status)
    status = co_await rename(session_, start_call(), tree, target, RenameMode::kNoReplace);
  if (!status) co_return co_await explain_failure(status, tree, copy->id);
  ++report_.restored_count;
  if (const std::optional<std::uint32_t> final_mode = *mode) {
    const auto change = co_await set_attributes(session_, start_call(), copy->id,
                                                {.mode = final_mode}, Via::kHandle);
    if (!change) co_return change.error();
  }
  co_return co_await staging_.remove_staged(staged);
}

Task<Result<void>> TreeRestorer::explain_failure(Result<void> status, EntryOperand staged,
                                                 ObjectId object) {
  if (!is_absent(status)) co_return status;
  const auto entry = co_await lookup_entry(session_, start_call(), staged.directory, staged.name);
  if (entry ? entry->id == object : !is_absent(entry.error())) co_return status;
  if (status_.has_error(Error::kStale)) status_ = Error::kWouldBlock;
  co_return Error::kWouldBlock;
}

Task<Result<void>> TreeRestorer::build_node(const Node& node, ObjectId directory) {
  if (!status_) co_return status_;
  if (!node.is_directory()) {
    if (staged_objects_.erase(&node) != 0) co_return {};
    co_return record_status(node, co_await restore_file(node, directory, Visibility::kStaged));
  }
  const EntryOperand entry{directory, get_target_name(node)};
  const auto copy = co_await create_staged_directory(node, entry);
  if (!copy) co_return record_status(node, copy.error());
  const auto mode = co_await fill_directory(node, /*stays_writable=*/false);
  if (!mode) co_return record_status(node, mode.error());
  ++report_.restored_count;
  co_return {};
}

Task<Result<Attributes>> TreeRestorer::create_staged_directory(const Node& node,
                                                               EntryOperand entry) {
  if (const auto staged = staged_objects_.find(&node); staged != staged_objects_.end())
    co_return staged->second;
  auto copy = co_await create_directory(session_, start_call(), entry.directory, entry.name,
                                        {.mode = S_IRWXU});
  if (copy) staged_objects_[&node] = *copy;
  co_return copy;
}

Task<Result<std::optional<std::uint32_t>>> TreeRestorer::fill_directory(const Node& node,
                                                                        bool stays_writable) {
  const Attributes copy = staged_objects_.extract(&node).mapped();
  Result<TrashItem> source;
  if (node.source != nullptr) {
    source = *node.source;
  } else {
    source = co_await read_existing_directory(node.path);
  }
  if (!source) co_return source.error();
  const auto build_child = [&](std::size_t index) {
    return build_node(*node.children[index], copy.id);
  };
  if (const auto status = co_await workers_.run_jobs(node.children.size(), build_child); !status)
    co_return status.error();

  if (source->attributes.id == ObjectId{}) source->attributes = copy;
  const bool defers_mode =
      stays_writable && copy.uid != 0 && (source->attributes.mode & S_IWUSR) == 0;
  if (defers_mode) source->attributes.mode |= S_IWUSR;
  const auto has_group = co_await copier_.copy_attributes(*source, copy);
  if (!has_group) co_return has_group.error();
  if (!*has_group) report_.restricted_paths.push_back(get_target_path(node));
  if (!defers_mode) co_return std::nullopt;
  const auto attributes = co_await get_attributes(session_, start_call(), copy.id, Via::kHandle);
  if (!attributes) co_return attributes.error();
  co_return attributes->mode & ~std::uint32_t{S_IWUSR};
}

// A directory that has only an id in its path has no attributes, so its copy stays private.
Task<Result<TrashItem>> TreeRestorer::read_existing_directory(const std::string& path) {
  TrashItem item;
  item.attributes.type = ObjectType::kDirectory;
  const auto directory = co_await lookup_path(session_, start_call(), path + "/");
  if (directory.has_error(Error::kNotFound) && path.find("/#") != std::string::npos) co_return item;
  if (!directory) co_return directory.error();
  item.attributes = *directory;
  if (!directory->has_access_acl) co_return item;
  const auto acl = co_await get_xattr(session_, start_call(), directory->id,
                                      std::string(kAccessAclName), Via::kHandle);
  if (!acl) co_return acl.error();
  item.access_acl = *acl;
  co_return item;
}

Task<Result<void>> TreeRestorer::restore_file(const Node& node, ObjectId directory,
                                              Visibility visibility) {
  const TrashItem& source = *node.source;
  if (visibility == Visibility::kPublished) {
    const auto status = co_await staging_.remove_staged(get_staged_entry(node, directory));
    if (!status) co_return status;
  }
  if (const Result<void> refusal = check_selected(source); !refusal) {
    report_.skipped_paths.push_back({get_target_path(node), refusal.error()});
    co_return {};
  }
  if (source.attributes.link_count > 0 && source.status) {
    const auto status = co_await link_file(node, source.attributes.id, directory);
    if (!needs_copy(status)) co_return status;
  }
  runtime::FifoMutex::Guard guard;
  LinkedFile* file = find_linked_file(node);
  if (file != nullptr) {
    guard = co_await file->mutex.lock();
    if (!file->copy) {
      const auto earlier_copy = co_await find_earlier_copy(node);
      if (!earlier_copy) co_return earlier_copy.error();
      file->copy = *earlier_copy;
    }
    if (file->copy) {
      const auto status = co_await link_file(node, *file->copy, directory);
      if (!needs_copy(status)) co_return status;
    }
  }
  const auto copy = co_await copy_file(node, directory, visibility);
  if (!copy) co_return copy.error();
  if (file != nullptr) file->copy = *copy;
  co_return {};
}

Task<Result<void>> TreeRestorer::link_file(const Node& node, ObjectId file, ObjectId directory) {
  const auto linked =
      co_await create_link(session_, start_call(), file, directory, get_target_name(node));
  if (!linked) co_return linked.error();
  ++report_.restored_count;
  co_return {};
}

Task<Result<ObjectId>> TreeRestorer::copy_file(const Node& node, ObjectId directory,
                                               Visibility visibility) {
  const bool needs_rename = visibility == Visibility::kPublished;
  const EntryOperand entry = needs_rename ? get_staged_entry(node, directory)
                                          : EntryOperand{directory, get_target_name(node)};
  const auto copy = co_await copier_.create_copy(*node.source, directory, entry.name);
  if (!copy) co_return copy.has_error(Error::kExists) ? Error::kWouldBlock : copy.error();
  Result<void> status = co_await copier_.copy_content(*node.source, *copy);
  Result<bool> has_group = true;
  if (status) has_group = co_await copier_.copy_attributes(*node.source, *copy);
  if (!has_group) status = has_group.error();
  if (status && needs_rename) {
    proto::Mutation mutation;
    proto::RenameRequest& request = *mutation.mutable_rename();
    request.set_source_directory(to_underlying(directory));
    request.set_source_name(entry.name);
    // A concurrent restore may have put its partial copy under that name.
    request.set_expected_source(to_underlying(copy->id));
    request.set_target_directory(to_underlying(directory));
    request.set_target_name(get_target_name(node));
    request.set_mode(to_underlying(RenameMode::kNoReplace));
    *request.mutable_host() = session_.get_host();
    const auto reply = co_await session_.send_mutation(start_call(), get_partition(directory),
                                                       std::move(mutation));
    if (!reply) status = reply.error();
  }
  if (!status) co_return (co_await explain_failure(status, entry, copy->id)).error();
  if (!*has_group) report_.restricted_paths.push_back(get_target_path(node));
  ++report_.restored_count;
  co_return copy->id;
}

Task<Result<void>> TreeRestorer::salvage_tree(const Node& node, ObjectId directory,
                                              DirectoryEntry tree) {
  return staging_.remove_tree(directory, std::move(tree),
                              std::bind_front(&TreeRestorer::salvage_entry, this, std::cref(node)));
}

Task<Result<void>> TreeRestorer::salvage_entry(const Node& parent, ObjectId directory,
                                               DirectoryEntry entry) {
  const Node* node = plan_.find_node(parent.path + "/" + entry.name);
  if (node != nullptr && node->is_directory() && entry.type == ObjectType::kDirectory) {
    const EntryOperand target{staged_objects_.at(&parent).id, entry.name};
    const auto copy = co_await create_staged_directory(*node, target);
    if (!copy) co_return is_absent(copy.error()) ? Error::kWouldBlock : copy.error();
    co_return co_await salvage_tree(*node, directory, std::move(entry));
  }
  if (node != nullptr && !node->is_directory()) {
    const auto is_salvaged = co_await salvage_file(*node, directory, entry);
    if (is_salvaged.value_or(false)) co_return {};
    if (!is_salvaged && !is_absent(is_salvaged.error())) co_return is_salvaged.error();
  }
  co_return co_await staging_.remove_tree(directory, std::move(entry));
}

// The further names of a file are removed, and linked again.
Task<Result<bool>> TreeRestorer::salvage_file(const Node& node, ObjectId directory,
                                              DirectoryEntry entry) {
  const TrashItem& source = *node.source;
  if (!check_selected(source) || source.attributes.link_count > 0 ||
      staged_objects_.contains(&node))
    co_return false;
  runtime::FifoMutex::Guard guard;
  LinkedFile* file = find_linked_file(node);
  if (file != nullptr) guard = co_await file->mutex.lock();
  if (file != nullptr && file->copy) co_return false;
  const auto object = co_await get_attributes(session_, start_call(), entry.id, Via::kHandle);
  if (!object) co_return object.error();
  if (object->link_count > plan_.list_links(node).size()) co_return false;
  const auto is_copy = co_await copier_.is_copy(source, *object);
  if (!is_copy.value_or(false)) co_return is_copy;
  if (!salvaged_files_.insert(object->id).second) co_return false;
  const EntryOperand old_entry{directory, entry.name};
  const EntryOperand new_entry{staged_objects_.at(node.parent).id, entry.name};
  const auto status =
      co_await rename(session_, start_call(), old_entry, new_entry, RenameMode::kNoReplace);
  if (!status) co_return status.error();
  staged_objects_[&node] = *object;
  if (file != nullptr) file->copy = object->id;
  if (object->gid != source.attributes.gid)
    report_.restricted_paths.push_back(get_target_path(node));
  co_return true;
}

Task<Result<std::optional<ObjectId>>> TreeRestorer::find_earlier_copy(const Node& file) {
  for (const Node* link : plan_.list_links(file)) {
    const auto object = co_await lookup_target(*link);
    if (object.has_error(Error::kNotFound) || object.has_error(Error::kNotDirectory)) continue;
    if (!object) co_return object.error();
    const auto is_copy = co_await copier_.is_copy(*file.source, *object);
    if (!is_copy) co_return is_copy.error();
    if (*is_copy) co_return object->id;
  }
  co_return std::nullopt;
}

Task<Result<Attributes>> TreeRestorer::lookup_target(const Node& node) {
  if (is_in_place_ && node.unnamed_directory) co_return Attributes{.id = *node.unnamed_directory};
  Result<Attributes> directory = Attributes{.id = top_directory_};
  if (&node != top_) directory = co_await lookup_target(*node.parent);
  if (!directory || (&node == top_ && top_target_path_.empty())) co_return directory;
  co_return co_await lookup(session_, start_call(), directory->id, get_target_name(node));
}

}  // namespace tetherfs::client
