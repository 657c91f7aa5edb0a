#include "bench/hot_directory/expected_entries.h"

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::string_view kPreloadedPrefix = "file-";
constexpr std::string_view kAddedPrefix = "client-";

// Unlike Backend::list_directory, it keeps only the pages that were read ahead in memory.
Task<void> visit_entries(Backend& backend, const Directory& directory,
                         std::function<void(const DirectoryEntry&)> visit) {
  Library& library = *backend.get_library();
  const auto reader = library.get_client().open_directory(library.get_context(), directory.id, {});
  while (true) {
    const DirectoryPage page = expect_success({&directory, "."}, co_await reader->read_page());
    std::ranges::for_each(page.entries, std::ref(visit));
    if (page.is_last) co_return;
  }
}

void expect_entry_count(const Directory& directory, std::string_view kind, std::uint64_t actual,
                        std::uint64_t expected) {
  if (actual != expected) {
    throw Violation(directory.path, "expected {} {} entries, got {}", expected, kind, actual);
  }
}

}  // namespace

void ExpectedEntries::preload(ClientPool& pool, const Directory& root) {
  pool.run_pipelined(1, [&](Backend& backend, std::size_t /*index*/) {
    return create_checked_directory(backend, {&root, "hot"}, directory_);
  });
  pool.run_bulk_load(preloaded_ids_.size(), [this](Backend& backend, std::size_t index) {
    return create_file(backend, index);
  });
  pool.run_pipelined(
      1, [this](Backend& backend, std::size_t /*index*/) { return learn_cookies(backend); });
}

Task<void> ExpectedEntries::create_file(Backend& backend, std::size_t index) {
  preloaded_ids_[index] = co_await create_empty_file(backend, get_preloaded_location(index));
}

Task<void> ExpectedEntries::learn_cookies(Backend& backend) {
  std::uint64_t cookie = 0;
  co_await visit_entries(backend, directory_, [&](const DirectoryEntry& entry) {
    check_cookie_order(entry, cookie);
    if (check_preloaded_entry(entry)) preloaded_cookies_.push_back(cookie);
  });
  expect_entry_count(directory_, "preloaded", preloaded_cookies_.size(), preloaded_ids_.size());
}

Location ExpectedEntries::get_preloaded_location(std::size_t index) const {
  return {&directory_, fmt::format("{}{}", kPreloadedPrefix, index)};
}

Location ExpectedEntries::get_added_location(std::size_t client_index, std::uint64_t serial) const {
  return {&directory_, fmt::format("{}{}-{}", kAddedPrefix, client_index, serial)};
}

void ExpectedEntries::check_page(std::size_t client_index, std::uint64_t after_cookie,
                                 const DirectoryPage& page) const {
  std::uint64_t cookie = after_cookie;
  std::uint64_t preloaded_count = 0;
  for (const DirectoryEntry& entry : page.entries) {
    check_cookie_order(entry, cookie);
    if (check_preloaded_entry(entry)) {
      ++preloaded_count;
    } else if (const AddedName name = parse_added_name(entry); name.client_index == client_index) {
      check_added_id(entry, name);
    }
  }
  const auto end = page.is_last ? preloaded_cookies_.end()
                                : std::ranges::upper_bound(preloaded_cookies_, cookie);
  expect_entry_count(directory_, "preloaded", preloaded_count,
                     end - std::ranges::upper_bound(preloaded_cookies_, after_cookie));
}

Task<void> ExpectedEntries::check_whole_directory(Backend& backend) const {
  std::uint64_t cookie = 0;
  std::uint64_t preloaded_count = 0;
  std::uint64_t added_count = 0;
  co_await visit_entries(backend, directory_, [&](const DirectoryEntry& entry) {
    check_cookie_order(entry, cookie);
    if (check_preloaded_entry(entry)) {
      ++preloaded_count;
    } else if (check_added_id(entry, parse_added_name(entry))) {
      ++added_count;
    }
  });
  std::uint64_t acknowledged_count = 0;
  for (const AddedEntries& added : added_entries_)
    acknowledged_count += added.acknowledged_ids.size();
  expect_entry_count(directory_, "preloaded", preloaded_count, preloaded_ids_.size());
  expect_entry_count(directory_, "added", added_count, acknowledged_count);
}

bool ExpectedEntries::check_preloaded_entry(const DirectoryEntry& entry) const {
  std::string_view name = entry.name;
  const auto index = consume_number(name, kPreloadedPrefix);
  if (!index || *index >= preloaded_ids_.size() || !name.empty()) return false;
  expect_entry_id(directory_, entry, preloaded_ids_[*index]);
  return true;
}

ExpectedEntries::AddedName ExpectedEntries::parse_added_name(const DirectoryEntry& entry) const {
  std::string_view name = entry.name;
  const auto client_index = consume_number(name, kAddedPrefix);
  const auto serial = consume_number(name, "-");
  if (!client_index || !serial || !name.empty() || *client_index >= added_entries_.size() ||
      *serial >= added_entries_[*client_index].started_count) {
    throw Violation(directory_.path, "unexpected entry {}", entry.name);
  }
  return {.client_index = *client_index, .serial = *serial};
}

bool ExpectedEntries::check_added_id(const DirectoryEntry& entry, const AddedName& name) const {
  const std::vector<ObjectId>& ids = added_entries_[name.client_index].acknowledged_ids;
  if (name.serial >= ids.size()) return false;
  expect_entry_id(directory_, entry, ids[name.serial]);
  return true;
}

// A name has one cookie, so ascending cookies also exclude a duplicate.
void ExpectedEntries::check_cookie_order(const DirectoryEntry& entry,
                                         std::uint64_t& previous_cookie) const {
  if (entry.cookie <= previous_cookie) {
    throw Violation(directory_.path, "entry {} has cookie {}, which is not above {}", entry.name,
                    entry.cookie, previous_cookie);
  }
  previous_cookie = entry.cookie;
}

}  // namespace tetherfs::bench
