#include "client/trash/staging_area.h"

#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include <fmt/core.h>

#include "base/request_limits.h"
#include "client/operations/listings.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/trash/restore_plan.h"

namespace tetherfs::client {
namespace {

// A restore whose tree was claimed keeps adding entries until one of its directories is removed.
constexpr int kMaxRemovalAttemptCount = 16;

std::string format_name(std::uint64_t number) {
  return fmt::format("{}{:016x}", kStagingPrefix, number);
}

}  // namespace

std::string StagingArea::get_staging_name(const std::string& target_name) const {
  const std::string key = fmt::format("{}/{}", context_.credentials.uid, target_name);
  return format_name(XXH3_64bits(key.data(), key.size()));
}

std::string StagingArea::make_tree_name() const {
  return format_name(session_.get_loop().generate_random());
}

bool StagingArea::is_own_container(const Attributes& object) const {
  return object.type == ObjectType::kDirectory && (object.mode & (S_IRWXG | S_IRWXO)) == 0 &&
         object.uid == session_.get_effective_uid(context_.credentials);
}

Task<Result<ObjectId>> StagingArea::open_container(EntryOperand staged) {
  auto container = co_await lookup(session_, start_call(), staged.directory, staged.name);
  if (container && container->type != ObjectType::kDirectory) {
    if (const auto status = co_await remove_staged(staged); !status) co_return status.error();
    container = Error::kNotFound;
  }
  if (container.has_error(Error::kNotFound)) {
    container = co_await create_directory(session_, start_call(), staged.directory, staged.name,
                                          {.mode = S_IRWXU});
  }
  if (container.has_error(Error::kExists))
    container = co_await lookup(session_, start_call(), staged.directory, staged.name);
  if (container && !is_own_container(*container)) co_return Error::kNotPermitted;
  if (container) container = co_await copier_.make_private(*container);
  if (!container) co_return container.error();
  co_return container->id;
}

Task<Result<std::vector<DirectoryEntry>>> StagingArea::claim_trees(ObjectId container) {
  auto entries = co_await list_entries(container);
  if (!entries) co_return entries;
  std::vector<DirectoryEntry> trees;
  for (DirectoryEntry& entry : *entries) {
    if (!entry.name.starts_with(kStagingPrefix)) continue;
    const EntryOperand source{container, std::exchange(entry.name, make_tree_name())};
    const EntryOperand target{container, entry.name};
    const auto status =
        co_await rename(session_, start_call(), source, target, RenameMode::kNoReplace);
    if (is_absent(status)) continue;
    if (!status) co_return status.error();
    trees.push_back(std::move(entry));
  }
  co_return trees;
}

Task<Result<void>> StagingArea::remove_staged(EntryOperand staged) {
  const auto object = co_await lookup(session_, start_call(), staged.directory, staged.name);
  if (object.has_error(Error::kNotFound)) co_return {};
  if (!object) co_return object.error();
  const bool is_container = object->type == ObjectType::kDirectory;
  if (is_container) {
    if (!is_own_container(*object)) co_return Error::kNotPermitted;
    const auto trees = co_await claim_trees(object->id);
    if (!trees) co_return is_absent(trees.error()) ? Result<void>() : trees.error();
    for (const DirectoryEntry& tree : *trees) {
      if (const auto status = co_await remove_tree(object->id, tree); !status) co_return status;
    }
  }
  const auto status = co_await remove_entry(session_, start_call(), staged, is_container);
  // Another restore removes the container after its own tree.
  co_return is_absent(status) || status.has_error(Error::kNotEmpty) ? Result<void>() : status;
}

Task<Result<void>> StagingArea::remove_tree(ObjectId directory, DirectoryEntry entry,
                                            EntryHandler handle_entry) {
  const bool is_directory = entry.type == ObjectType::kDirectory;
  const EntryOperand operand{directory, entry.name};
  for (int attempt = 0; attempt < kMaxRemovalAttemptCount; ++attempt) {
    if (is_directory) {
      const auto emptied = co_await empty_directory(entry.id, handle_entry);
      if (!emptied && !is_absent(emptied)) co_return emptied;
    }
    const auto status = co_await remove_entry(session_, start_call(), operand, is_directory);
    if (!status.has_error(Error::kNotEmpty)) co_return is_absent(status) ? Result<void>() : status;
  }
  co_return Error::kWouldBlock;
}

Task<Result<void>> StagingArea::empty_directory(ObjectId directory,
                                                const EntryHandler& handle_entry) {
  auto attributes = co_await get_attributes(session_, start_call(), directory, Via::kHandle);
  if (attributes) attributes = co_await copier_.make_private(*attributes);
  if (!attributes) co_return attributes.error();
  const auto entries = co_await list_entries(directory);
  if (!entries) co_return entries.error();
  const auto start_entry = [&](std::size_t index) {
    const DirectoryEntry& entry = (*entries)[index];
    return handle_entry ? handle_entry(directory, entry) : remove_tree(directory, entry);
  };
  co_return co_await workers_.run_jobs(entries->size(), start_entry);
}

Task<Result<std::vector<DirectoryEntry>>> StagingArea::list_entries(ObjectId directory) {
  std::vector<DirectoryEntry> entries;
  while (true) {
    auto page =
        co_await read_directory(session_, start_call(), directory,
                                entries.empty() ? 0 : entries.back().cookie, kMaxPageEntries);
    if (!page) co_return page.error();
    std::ranges::move(page->entries, std::back_inserter(entries));
    if (page->is_last) co_return entries;
  }
}

}  // namespace tetherfs::client
