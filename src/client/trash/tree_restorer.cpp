#include "client/trash/tree_restorer.h"

#include <xxhash.h>

#include <utility>

#include <fmt/core.h>

#include "base/whiteout.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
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
  const bool is_in_place = source_path == target_path;
  top_ = plan_.find_node(is_in_place ? "" : source_path);
  top_target_path_ = is_in_place ? "" : target_path;
  const std::string directory_path = top_target_path_.substr(0, top_target_path_.rfind('/')) + "/";
  const auto directory = co_await lookup_directory(session_, start_call(), directory_path);
  if (!directory) {
    report_.failed_path = directory_path;
    co_return directory.error();
  }
  top_directory_ = *directory;
  if (!top_target_path_.empty()) co_return co_await restore_node(*top_, *directory);
  if (!top_->is_directory()) co_return Error::kIsDirectory;
  co_return co_await restore_children(*top_, *directory);
}

std::string TreeRestorer::get_target_path(const Node& node) const {
  return top_target_path_ + node.path.substr(top_->path.size());
}

std::string TreeRestorer::get_target_name(const Node& node) const {
  const std::string& path = &node == top_ ? top_target_path_ : node.path;
  return path.substr(path.rfind('/') + 1);
}

std::string TreeRestorer::get_staging_name(const Node& node) const {
  const std::string source = node.source != nullptr
                                 ? std::to_string(to_underlying(node.source->attributes.id))
                                 : node.path;
  const std::string key =
      fmt::format("{}/{}/{}", context_.credentials.uid, get_target_name(node), source);
  return fmt::format("{}{:016x}", kStagingPrefix, XXH3_64bits(key.data(), key.size()));
}

Task<Result<void>> TreeRestorer::restore_node(const Node& node, ObjectId directory) {
  if (!status_) co_return status_;
  const auto existing =
      co_await lookup_entry(session_, start_call(), directory, get_target_name(node));
  Result<void> status;
  if (existing.has_error(Error::kNotFound)) {
    status = co_await (node.is_directory() ? restore_directory(node, directory)
                                           : restore_file(node, directory));
  } else if (!existing) {
    status = existing.error();
  } else if (node.is_directory() && existing->type == ObjectType::kDirectory) {
    status = co_await restore_children(node, existing->id);
  } else {
    report_.skipped_paths.push_back({get_target_path(node), Error::kExists});
  }
  if (status_ && !status) {
    report_.failed_path = get_target_path(node);
    // Only a concurrent change of the target causes these.
    const bool is_race = status.error() == Error::kNotFound || status.error() == Error::kExists;
    status_ = is_race ? Error::kWouldBlock : status.error();
  }
  co_return status_;
}

Task<Result<void>> TreeRestorer::restore_children(const Node& node, ObjectId copy) {
  return workers_.run_jobs(node.children.size(), [this, &node, copy](std::size_t index) {
    return restore_node(*node.children[index], copy);
  });
}

Task<Result<void>> TreeRestorer::restore_directory(const Node& node, ObjectId directory) {
  Result<TrashItem> source;
  if (node.source != nullptr) {
    source = *node.source;
  } else {
    source = co_await read_existing_directory(node.path);
  }
  if (!source) co_return source.error();
  const std::string staging_name = get_staging_name(node);
  auto copy = co_await copier_.create_copy(*source, directory, staging_name);
  if (copy.has_error(Error::kExists)) {
    copy = co_await lookup(session_, start_call(), directory, staging_name);
    // Another user must not get the files by creating that name.
    const std::uint32_t uid = session_.get_effective_uid(context_.credentials);
    if (copy && (copy->type != ObjectType::kDirectory ||
                 (copy->uid != uid && copy->uid != source->attributes.uid))) {
      co_return Error::kNotPermitted;
    }
  }
  if (copy) copy = co_await copier_.make_private(*copy);
  if (!copy) co_return copy.error();
  if (const auto status = co_await restore_children(node, copy->id); !status) co_return status;
  if (source->attributes.id == ObjectId{}) source->attributes = *copy;
  co_return co_await publish_copy(node, *source, directory, *copy);
}

// A lost ancestor has no attributes, so its copy stays private.
Task<Result<TrashItem>> TreeRestorer::read_existing_directory(const std::string& path) {
  TrashItem item;
  item.attributes.type = ObjectType::kDirectory;
  const auto directory = co_await lookup_path(session_, start_call(), path + "/");
  if (directory.has_error(Error::kNotFound) && path.starts_with("/#")) co_return item;
  if (!directory) co_return directory.error();
  item.attributes = *directory;
  if (!directory->has_access_acl) co_return item;
  const auto acl = co_await get_xattr(session_, start_call(), directory->id,
                                      std::string(kAccessAclName), Via::kHandle);
  if (!acl) co_return acl.error();
  item.access_acl = *acl;
  co_return item;
}

Task<Result<void>> TreeRestorer::restore_file(const Node& node, ObjectId directory) {
  const TrashItem& source = *node.source;
  Result<void> refusal = options_.includes_incomplete_files ? Result<void>() : source.status;
  if (is_device(source.attributes) && !is_whiteout(source.attributes) &&
      session_.get_effective_uid(context_.credentials) != 0)
    refusal = Error::kNotPermitted;
  if (!refusal) {
    report_.skipped_paths.push_back({get_target_path(node), refusal.error()});
    co_return {};
  }
  if (source.attributes.link_count > 0 && source.status) {
    const auto status = co_await link_file(node, source.attributes.id, directory);
    if (!needs_copy(status)) co_return status;
  }
  runtime::FifoMutex::Guard guard;
  LinkedFile* file = nullptr;
  if (plan_.list_links(node).size() > 1) {
    file = &linked_files_.try_emplace(source.attributes.id, runtime::FifoMutex(session_.get_loop()))
                .first->second;
    guard = co_await file->mutex.lock();
    if (!file->copy) {
      const auto earlier_copy = co_await find_earlier_copy(node);
      if (!earlier_copy) co_return earlier_copy.error();
      file->copy = *earlier_copy;
    }
    if (file->copy) {
      if (const auto status = co_await remove_partial_copy(node, directory); !status)
        co_return status;
      const auto status = co_await link_file(node, *file->copy, directory);
      if (!needs_copy(status)) co_return status;
    }
  }
  const auto copy = co_await copy_file(node, directory);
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

Task<Result<ObjectId>> TreeRestorer::copy_file(const Node& node, ObjectId directory) {
  const std::string staging_name = get_staging_name(node);
  auto copy = co_await copier_.create_copy(*node.source, directory, staging_name);
  if (copy.has_error(Error::kExists)) {
    const auto removed = co_await remove_partial_copy(node, directory);
    if (!removed) co_return removed.error();
    copy = co_await copier_.create_copy(*node.source, directory, staging_name);
  }
  if (!copy) co_return copy.error();
  const auto status = co_await publish_copy(node, *node.source, directory, *copy);
  if (!status) co_return status.error();
  co_return copy->id;
}

Task<Result<void>> TreeRestorer::remove_partial_copy(const Node& file, ObjectId directory) {
  const EntryOperand staged{directory, get_staging_name(file)};
  const auto status = co_await remove_entry(session_, start_call(), staged, /*is_directory=*/false);
  co_return status.has_error(Error::kNotFound) ? Result<void>() : status;
}

Task<Result<void>> TreeRestorer::publish_copy(const Node& node, const TrashItem& source,
                                              ObjectId directory, const Attributes& copy) {
  const auto has_group = co_await copier_.copy_attributes(source, copy);
  if (!has_group) co_return has_group.error();
  proto::Mutation mutation;
  proto::RenameRequest& request = *mutation.mutable_rename();
  request.set_source_directory(to_underlying(directory));
  request.set_source_name(get_staging_name(node));
  // A concurrent restore may have put its partial copy under that name.
  request.set_expected_source(to_underlying(copy.id));
  request.set_target_directory(to_underlying(directory));
  request.set_target_name(get_target_name(node));
  request.set_mode(to_underlying(RenameMode::kNoReplace));
  *request.mutable_host() = session_.get_host();
  const auto reply =
      co_await session_.send_mutation(start_call(), get_partition(directory), std::move(mutation));
  if (!reply) co_return reply.error();
  if (!*has_group) report_.restricted_paths.push_back(get_target_path(node));
  ++report_.restored_count;
  co_return {};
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
  Result<Attributes> directory = Attributes{.id = top_directory_};
  if (&node != top_) directory = co_await lookup_target(*node.parent);
  if (!directory || (&node == top_ && top_target_path_.empty())) co_return directory;
  const auto object = co_await lookup(session_, start_call(), directory->id, get_target_name(node));
  if (!object.has_error(Error::kNotFound) || !node.is_directory()) co_return object;
  co_return co_await lookup(session_, start_call(), directory->id, get_staging_name(node));
}

}  // namespace tetherfs::client
