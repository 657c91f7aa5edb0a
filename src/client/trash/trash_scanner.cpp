#include "client/trash/trash_scanner.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <set>
#include <span>
#include <tuple>
#include <utility>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/access.h"
#include "base/error_table.h"
#include "base/namespace_limits.h"
#include "base/request_limits.h"
#include "client/operations/handle_batches.h"
#include "client/operations/queries.h"
#include "client/run_concurrently.h"
#include "protocol/conversions.h"
#include "protocol/trash.h"

namespace tetherfs::client {
namespace {

constexpr int kRenewalsPerHoldPeriod = 4;

// Both paths must be normalized.
bool is_at_or_below(std::string_view path, std::string_view top) {
  return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/');
}

bool are_on_one_branch(std::string_view first, std::string_view second) {
  return is_at_or_below(first, second) || is_at_or_below(second, first);
}

TrashItem decode_item(const proto::ListTrashReply::Item& message) {
  TrashItem item;
  item.removal_time = protocol::decode_time(message.key().removal_time());
  if (message.record().has_remover_uid()) item.remover_uid = message.record().remover_uid();
  item.attributes = protocol::decode(message.attributes());
  item.project = message.key().project();
  item.parent = ObjectId{message.record().directory()};
  item.name = message.record().name();
  item.directory_version = message.record().directory_version();
  item.access_acl = message.access_acl();
  item.status = decode_status(message.content_error());
  item.may_be_incomplete = !item.status && !item.is_directory();
  return item;
}

}  // namespace

Result<std::string> normalize_trash_path(std::string_view path) {
  if (!path.starts_with('/')) return Error::kInvalidArgument;
  const std::vector<std::string> names = absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
  std::string normalized;
  for (const std::string& name : names) {
    if (name.size() > kMaxNameBytes) return Error::kNameTooLong;
    if (!is_entry_name(name)) return Error::kInvalidArgument;
    normalized.append("/").append(name);
  }
  return normalized;
}

TrashScanner::TrashScanner(Session& session, Context context, TrashSelection selection)
    : session_(session), context_(std::move(context)), selection_(std::move(selection)) {
  base_request_.set_min_time(protocol::encode_time(std::max(selection_.min_time, Timestamp())));
}

Task<Result<void>> TrashScanner::select_projects() {
  const auto path = normalize_trash_path(selection_.path);
  if (!path) co_return path.error();
  if (selection_.max_time && *selection_.max_time < selection_.min_time)
    co_return Error::kInvalidArgument;
  selection_.path = *path;
  if (const auto status = co_await fetch_current_map(); !status) co_return status;
  if (selection_.searches_all_projects || path->empty() || path->starts_with("/#")) co_return {};

  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_get_usage()->set_omits_counters(true);
  const auto response =
      co_await session_.send_to_any_server(std::move(request), start_call().deadline);
  if (response.has_error(Error::kUnavailable)) co_return response.error();
  if (!response) co_return {};  // The key may not list the projects.
  const auto& projects = response->usage().table().projects();
  std::vector<Handle> roots;
  for (const proto::Project& project : projects)
    roots.push_back({session_.get_file_system(), ObjectId{project.root()}});
  const auto root_paths = co_await resolve_paths(session_, start_call(), std::move(roots));
  for (int index = 0; index < projects.size(); ++index) {
    const Result<std::string>& root_path = root_paths[index];
    if (root_path && *root_path != "/" && !are_on_one_branch(*root_path, *path)) {
      base_request_.add_skipped_projects(projects[index].id());
    }
  }
  co_return {};
}

// An idle client may not know the newest partitions.
Task<Result<void>> TrashScanner::fetch_current_map() {
  proto::Request request;
  request.set_group(to_underlying(kControlGroup));
  request.mutable_get_cluster_map()->set_from_control_group(true);
  auto response = co_await session_.send_to_any_server(std::move(request), start_call().deadline);
  if (!response) co_return response.error();
  session_.adopt_cluster_map(
      std::make_shared<const proto::ClusterMap>(std::move(*response->mutable_cluster_map())));
  co_return {};
}

Task<void> TrashScanner::renew_holds() {
  std::vector<Task<void>> renewals;
  for (const auto map = session_.get_cluster_map(); const auto& partition : map->partitions()) {
    renewals.push_back(renew_partition_holds(GroupId{partition.group()}));
  }
  co_await runtime::when_all(session_.get_loop(), std::move(renewals));
}

Task<void> TrashScanner::renew_partition_holds(GroupId partition) {
  proto::Query query;
  (*query.mutable_list_trash() = base_request_).set_holds_entries(true);
  const auto hold_period = protocol::get_trash_hold_period(*session_.get_cluster_map());
  const Call call{.credentials = context_.credentials};
  while (true) {
    co_await runtime::sleep_for(session_.get_loop(), hold_period / kRenewalsPerHoldPeriod);
    std::ignore = co_await session_.send_query(call, partition, query);
  }
}

Task<Result<std::vector<TrashItem>>> TrashScanner::scan_entries(bool holds_entries) {
  directories_.clear();
  interior_directories_.clear();
  ancestries_.clear();
  anchor_paths_.clear();
  sealed_ = {};
  proto::ListTrashRequest directory_request = base_request_;
  directory_request.set_content(proto::ListTrashRequest::DIRECTORIES);
  directory_request.set_holds_entries(holds_entries);
  auto status = co_await scan_partitions(directory_request);

  Items directories;
  for (const auto& [id, directory] : directories_) directories.push_back(directory);
  proto::ListTrashRequest file_request = base_request_;
  file_request.set_content(proto::ListTrashRequest::NON_DIRECTORIES);
  const auto is_sealed = [](const TrashItem& item) { return item.attributes.is_sealed; };
  if (selection_.max_time && std::ranges::none_of(directories, is_sealed)) {
    file_request.set_max_time(protocol::encode_time(*selection_.max_time));
  }
  if (status) status = co_await select_items(std::move(directories));
  if (status) status = co_await scan_partitions(file_request);

  // A stale anchor may have been removed after the directories were read.
  while (status && std::exchange(has_new_stale_anchor_, false)) {
    directories_.merge(interior_directories_);
    ancestries_.clear();
    status = co_await scan_partitions(directory_request);
    if (status) status = co_await select_items(std::exchange(items_with_stale_anchor_, {}));
  }
  if (!status) co_return status.error();
  for (TrashItem& item : std::exchange(items_with_stale_anchor_, {})) {
    // The caller may have lacked search permission.
    if (session_.get_effective_uid(context_.credentials) != 0) break;
    const Ancestry& ancestry = trace_ancestry(item.parent);
    add_if_selected(std::move(item), fmt::format("/#{}", to_underlying(ancestry.anchor)), ancestry);
  }
  std::ranges::sort(selected_items_, {}, [](const TrashItem& item) {
    return std::tie(item.path, item.removal_time, item.attributes.id);
  });
  co_return std::exchange(selected_items_, {});
}

const TrashItem* TrashScanner::find_removed_directory(ObjectId id) const {
  const auto directory = directories_.find(id);
  return directory == directories_.end() ? nullptr : &directory->second;
}

std::optional<ObjectId> TrashScanner::find_unnamed_directory(const std::string& path) const {
  const auto directory = unnamed_directories_.find(path);
  if (directory == unnamed_directories_.end()) return std::nullopt;
  return directory->second;
}

Task<Result<void>> TrashScanner::scan_partitions(proto::ListTrashRequest request) {
  std::vector<Task<Result<void>>> scans;
  for (const auto map = session_.get_cluster_map(); const auto& partition : map->partitions()) {
    scans.push_back(scan_partition(GroupId{partition.group()}, request));
  }
  co_return co_await run_concurrently(session_.get_loop(), std::move(scans));
}

Task<Result<void>> TrashScanner::scan_partition(GroupId partition,
                                                proto::ListTrashRequest request) {
  proto::Query query;
  *query.mutable_list_trash() = request;
  while (true) {
    const Call call = start_call();
    const auto reply = co_await session_.send_query(call, partition, query);
    if (!reply) co_return reply.error();
    const proto::ListTrashReply& page = reply->list_trash();
    if (page.expired_time() != 0 && page.expired_time() >= request.min_time()) {
      expired_time_ =
          std::max(expired_time_, std::optional(protocol::decode_time(page.expired_time())));
    }
    Items files;
    for (const auto& message : page.items()) {
      TrashItem item = decode_item(message);
      if (item.is_directory()) {
        directories_[ObjectId{message.key().object()}] = std::move(item);
        ancestries_.clear();
      } else {
        files.push_back(std::move(item));
      }
    }
    const auto status = co_await select_items(std::move(files));
    if (!status || !page.has_next_key()) co_return status;
    *query.mutable_list_trash()->mutable_first_key() = page.next_key();
  }
}

Task<Result<void>> TrashScanner::select_items(Items items) {
  if (const auto status = co_await resolve_anchors(items); !status) co_return status;
  for (TrashItem& item : items) {
    const Ancestry& ancestry = trace_ancestry(item.parent);
    const Result<std::string>& anchor_path = anchor_paths_.at(ancestry.anchor);
    if (anchor_path) {
      add_if_selected(std::move(item), *anchor_path, ancestry);
    } else if (anchor_path.error() == Error::kStale) {
      items_with_stale_anchor_.push_back(std::move(item));
    }
  }
  co_return {};
}

Task<Result<void>> TrashScanner::resolve_anchors(const Items& items) {
  std::set<ObjectId> anchors;
  for (const TrashItem& item : items) anchors.insert(trace_ancestry(item.parent).anchor);
  std::vector<Handle> handles;
  for (const ObjectId anchor : anchors) {
    if (!anchor_paths_.contains(anchor)) handles.push_back({session_.get_file_system(), anchor});
  }
  for (std::size_t first = 0; first < handles.size(); first += kMaxAttributeBatch) {
    const auto batch =
        std::span(handles).subspan(first, std::min(kMaxAttributeBatch, handles.size() - first));
    const auto paths =
        co_await resolve_paths(session_, start_call(), std::vector(batch.begin(), batch.end()));
    std::vector<Task<Result<void>>> additions;
    additions.reserve(batch.size());
    for (std::size_t index = 0; index < batch.size(); ++index)
      additions.push_back(add_anchor(batch[index].id, paths[index]));
    const auto status = co_await run_concurrently(session_.get_loop(), std::move(additions));
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> TrashScanner::add_anchor(ObjectId id, Result<std::string> path) {
  if (path.has_error(Error::kNameTooLong)) path = co_await abbreviate_path(id);
  // Such a directory is in a removed sealed tree that the servers have yet to empty.
  if (path.has_error(Error::kNotFound)) {
    const auto status = co_await read_interior_directories(id);
    path = status ? Error::kStale : status.error();
  }
  if (path && *path == "/") path->clear();
  if (path && !are_on_one_branch(*path, selection_.path)) path = Error::kAccessDenied;
  if (path && session_.get_effective_uid(context_.credentials) != 0) {
    if (const auto status = co_await check_searchable(id); !status) path = status.error();
  }
  if (!path && path.error() != Error::kStale && path.error() != Error::kAccessDenied)
    co_return path.error();
  has_new_stale_anchor_ |= path.has_error(Error::kStale);
  anchor_paths_.try_emplace(id, std::move(path));
  co_return {};
}

Task<Result<void>> TrashScanner::read_interior_directories(ObjectId directory) {
  while (!directories_.contains(directory) && !interior_directories_.contains(directory)) {
    proto::Request request;
    request.mutable_get_project()->set_object(to_underlying(directory));
    request.mutable_get_project()->set_includes_name(true);
    const auto response = co_await session_.send_request(get_partition(directory),
                                                         std::move(request), start_call().deadline);
    if (!response) co_return response.error();
    if (response->project().name().empty()) break;
    const auto attributes = co_await get_attributes(session_, start_call(), directory,
                                                    Via::kDescriptor, kAccessExecute);
    // The chain then ends here, so the caller sees nothing below.
    if (attributes.has_error(Error::kAccessDenied)) break;
    if (!attributes) co_return attributes.error();
    if (!attributes->is_sealed) break;  // A forced recovery has lost an ancestor.
    TrashItem& item = interior_directories_[directory];
    item.attributes.id = directory;
    item.parent = ObjectId{response->project().last_parent()};
    item.name = response->project().name();
    item.is_linked = true;
    directory = item.parent;
  }
  co_return {};
}

Task<Result<void>> TrashScanner::check_searchable(ObjectId directory) {
  std::vector<ObjectId> checked;
  for (ObjectId id = directory; !searchable_directories_.contains(id);) {
    const auto attributes =
        co_await get_attributes(session_, start_call(), id, Via::kDescriptor, kAccessExecute);
    if (!attributes) co_return attributes.error();
    checked.push_back(id);
    const auto parent = co_await get_parent(session_, start_call(), id, Via::kDescriptor);
    if (!parent) co_return parent.error();
    if (std::exchange(id, *parent) == *parent) break;
  }
  searchable_directories_.insert(checked.begin(), checked.end());
  co_return {};
}

Task<Result<std::string>> TrashScanner::abbreviate_path(ObjectId directory) {
  std::vector<ObjectId> chain = {directory};
  while (!long_path_prefixes_.contains(chain.back())) {
    const auto parent = co_await get_parent(session_, start_call(), chain.back(), Via::kDescriptor);
    if (!parent) co_return parent.error();
    if (*parent == chain.back()) break;
    chain.push_back(*parent);
  }
  const auto known = long_path_prefixes_.find(chain.back());
  std::string prefix = known == long_path_prefixes_.end() ? "" : known->second;
  // Searches for the first ancestor with a path.
  std::size_t low = known == long_path_prefixes_.end() ? 1 : chain.size();
  for (std::size_t high = chain.size() - 1; low < high;) {
    const std::size_t middle = (low + high) / 2;
    std::vector<Handle> handles(1, {session_.get_file_system(), chain[middle]});
    auto paths = co_await resolve_paths(session_, start_call(), std::move(handles));
    if (paths.front().has_error(Error::kNameTooLong)) {
      low = middle + 1;
      continue;
    }
    if (!paths.front()) co_return paths.front().error();
    prefix = std::move(*paths.front());
    high = middle;
  }
  for (const ObjectId id : chain | std::views::take(low)) long_path_prefixes_[id] = prefix;
  const std::string path = fmt::format("{}/#{}", prefix, to_underlying(directory));
  unnamed_directories_[path] = directory;
  co_return path;
}

const TrashScanner::Ancestry& TrashScanner::trace_ancestry(ObjectId directory) {
  std::vector<const TrashItem*> chain;
  std::set<ObjectId> visited;  // A forced recovery may leave a cycle.
  while (!ancestries_.contains(directory) && visited.insert(directory).second) {
    const TrashItem* item = find_removed_directory(directory);
    if (item == nullptr) break;
    chain.push_back(item);
    directory = item->parent;
  }
  const Ancestry* parent = &ancestries_.try_emplace(directory, Ancestry{directory}).first->second;
  for (const TrashItem* item : std::views::reverse(chain)) {
    Ancestry ancestry{parent->anchor,
                      item,
                      parent,
                      parent->path_length + 1 + item->name.size(),
                      parent->path_prefix,
                      parent->sealed_tree_time,
                      parent->has_linked_directory || item->is_linked};
    if (ancestry.path_prefix.size() <= selection_.path.size())
      ancestry.path_prefix += "/" + item->name;
    if (item->attributes.is_sealed && !ancestry.sealed_tree_time)
      ancestry.sealed_tree_time = item->removal_time;
    parent = &ancestries_.try_emplace(item->attributes.id, std::move(ancestry)).first->second;
  }
  return *parent;
}

void TrashScanner::add_if_selected(TrashItem item, const std::string& anchor_path,
                                   const Ancestry& ancestry) {
  const Timestamp removal_time = item.attributes.is_sealed
                                     ? ancestry.sealed_tree_time.value_or(item.removal_time)
                                     : item.removal_time;
  if (!is_at_or_below(anchor_path + ancestry.path_prefix + "/" + item.name, selection_.path) ||
      removal_time > selection_.max_time.value_or(Timestamp::max())) {
    return;
  }
  item.path = anchor_path + std::string(ancestry.path_length, '/') + "/" + item.name;
  for (const Ancestry* link = &ancestry; link->directory != nullptr; link = link->parent) {
    const std::string& name = link->directory->name;
    name.copy(&item.path[anchor_path.size() + link->parent->path_length + 1], name.size());
  }
  if (item.is_directory() && item.attributes.is_sealed) {
    ++sealed_.count;
    if (item.attributes.size != 0) sealed_.unfinished_path = item.path;
  }
  if (ancestry.has_linked_directory && sealed_.unfinished_path.empty())
    sealed_.unfinished_path = item.path;
  if (!item.status.has_error(Error::kNotPermitted)) selected_items_.push_back(std::move(item));
}

}  // namespace tetherfs::client
