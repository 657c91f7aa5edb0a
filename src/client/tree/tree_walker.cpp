#include "client/tree/tree_walker.h"

#include <algorithm>
#include <filesystem>
#include <utility>

#include "base/request_limits.h"

namespace tetherfs::client {
namespace {

// See journal/tree-tools.md.
constexpr std::size_t kWorkerCount = 1024;
constexpr std::size_t kMaxCostPerPartition = 2048;
constexpr std::uint32_t kPageEntries = 512;
constexpr std::size_t kQueryCost = 16;
constexpr std::size_t kRemovalCost = 32;

std::string join_path(const std::string& directory, const std::string& name) {
  return (directory == "/" ? directory : directory + "/") + name;
}

}  // namespace

TreeWalker::TreeWalker(runtime::EventLoop& loop, ExtendedClient& client, Context context,
                       FailureListener on_failure)
    : loop_(loop),
      client_(client),
      context_(std::move(context)),
      on_failure_(std::move(on_failure)),
      budgets_(loop, kMaxCostPerPartition),
      workers_(loop, kWorkerCount) {}

bool TreeWalker::supports_conditional_removal() const {
  return client_.is_feature_active(protocol::Feature::kConditionalRemoval);
}

Task<Result<TreeEntry>> TreeWalker::lookup_top(std::string path) {
  TreeEntry top{.path = "/"};
  const auto root = co_await client_.get_attributes(context_, client_.get_root(), Via::kHandle);
  if (!root) co_return root.error();
  top.attributes = *root;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (!top.is_directory()) co_return Error::kNotDirectory;
    if (name.empty()) continue;
    top = {.parent = top.attributes.id, .path = join_path(top.path, name)};
    if (const auto status = co_await refresh_entry(top); !status) co_return status.error();
  }
  co_return top;
}

Task<Result<void>> TreeWalker::refresh_entry(TreeEntry& entry) {
  const auto reservation = co_await budgets_.reserve_cost(get_partition(entry.parent), kQueryCost);
  const auto attributes = co_await client_.lookup(context_, entry.parent, entry.get_name());
  if (!attributes) co_return attributes.error();
  entry.attributes = *attributes;
  co_return {};
}

Task<Result<void>> TreeWalker::visit_entries(const TreeEntry& directory, Purpose purpose,
                                             Visitor visitor) {
  // An empty directory needs neither a request nor read permission.
  bool is_last = directory.attributes.size == 0;
  for (std::uint64_t cookie = 0; !is_last;) {
    const auto page = co_await fetch_page(directory, cookie);
    if (page.has_error(Error::kStale)) break;
    if (!page) co_return handle_error(directory, page.error());
    if (page->entries.empty()) break;
    is_last = page->entries.size() < kPageEntries;
    cookie = page->entries.back().entry.cookie;
    counters_.listed_count += page->entries.size();
    if (purpose == Purpose::kRemoval) {
      const auto is_unmoved = co_await has_path(directory.attributes.id, directory.path);
      if (is_unmoved.has_error(Error::kStale)) break;
      if (!is_unmoved) co_return handle_error(directory, is_unmoved.error());
      if (!*is_unmoved) {
        report_failure(directory, "it was moved meanwhile, and keeps its remaining entries");
        break;
      }
    }
    const auto status = co_await workers_.run_jobs(page->entries.size(), [&](std::size_t index) {
      const auto& [entry, attributes] = page->entries[index];
      TreeEntry child{directory.attributes.id, join_path(directory.path, entry.name), attributes};
      return page->has_attributes ? visitor(std::move(child))
                                  : lookup_and_visit_entry(std::move(child), visitor);
    });
    if (!status) co_return status;
  }
  co_return {};
}

Task<Result<void>> TreeWalker::remove_entry(const TreeEntry& entry,
                                            bool requires_same_change_time) {
  EntryOperand operand{entry.parent, entry.get_name(), entry.attributes.id};
  if (requires_same_change_time) operand.required_change_time = entry.attributes.change_time;
  const auto reservation =
      co_await budgets_.reserve_cost(get_partition(entry.parent), kRemovalCost);
  Result<void> status;
  if (entry.is_directory()) {
    status = co_await client_.remove_directory_entry(context_, std::move(operand));
  } else if (const auto orphan = co_await client_.remove_file_entry(context_, std::move(operand));
             !orphan) {
    status = orphan.error();
  }
  if (status) ++counters_.removed_count;
  if (status.has_error(Error::kIsDirectory) || status.has_error(Error::kNotDirectory))
    co_return Error::kWouldBlock;
  co_return status;
}

Result<void> TreeWalker::handle_error(const TreeEntry& entry, Error error) {
  if (is_timeout(error)) return error;
  report_failure(entry, get_message(error));
  return {};
}

void TreeWalker::report_failure(const TreeEntry& entry, std::string_view cause) {
  ++counters_.failed_count;
  on_failure_(entry.path, cause);
}

Task<Result<TreeWalker::Page>> TreeWalker::fetch_page(const TreeEntry& directory,
                                                      std::uint64_t after_cookie) {
  const Attributes& attributes = directory.attributes;
  const auto reservation = co_await budgets_.reserve_cost(
      get_partition(attributes.id),
      kQueryCost + std::min<std::uint64_t>(attributes.size, kPageEntries));
  auto entries =
      co_await client_.lookup_entries(context_, attributes.id, after_cookie, kPageEntries);
  if (entries) co_return Page{std::move(*entries)};
  if (!entries.has_error(Error::kAccessDenied)) co_return entries.error();
  // One entry of another project fails lookup_entries for the whole page.
  auto listing =
      co_await client_.read_directory(context_, attributes.id, after_cookie, kPageEntries);
  if (!listing) co_return listing.error();
  Page page{.entries = {}, .has_attributes = false};
  for (DirectoryEntry& entry : listing->entries) page.entries.push_back({std::move(entry), {}});
  co_return page;
}

Task<Result<void>> TreeWalker::lookup_and_visit_entry(TreeEntry entry, const Visitor& visitor) {
  const auto status = co_await refresh_entry(entry);
  if (status.has_error(Error::kNotFound) || status.has_error(Error::kStale)) co_return {};
  if (!status) co_return handle_error(entry, status.error());
  co_return co_await visitor(std::move(entry));
}

// Servers resolve no path above kMaxResolvedPathBytes, so its last names are confirmed one by one.
Task<Result<bool>> TreeWalker::has_path(ObjectId directory, std::string_view path) {
  const auto reservation = co_await budgets_.reserve_cost(get_partition(directory), kRemovalCost);
  while (true) {
    if (path.size() <= kMaxResolvedPathBytes) {
      std::vector<Handle> handles{client_.get_handle(directory)};
      const auto resolved = (co_await client_.resolve_paths(context_, std::move(handles))).front();
      if (resolved) co_return *resolved == path;
      if (!resolved.has_error(Error::kNameTooLong) || path.size() <= 1) co_return resolved.error();
    }
    const auto parent = co_await client_.get_parent(context_, directory);
    if (!parent) co_return parent.error();
    const std::size_t separator = path.rfind('/');
    const auto entry =
        co_await client_.lookup_entry(context_, *parent, std::string(path.substr(separator + 1)));
    if (!entry && !entry.has_error(Error::kNotFound)) co_return entry.error();
    if (!entry || entry->id != directory) co_return false;
    directory = *parent;
    path = path.substr(0, std::max<std::size_t>(separator, 1));
  }
}

}  // namespace tetherfs::client
