#include "bench/mix/model.h"

#include <algorithm>
#include <utility>

#include <fmt/compile.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::string_view kNamePrefix = "task-";

// The entries that a listing of one directory must contain exactly once.
class ExpectedEntries {
 public:
  ExpectedEntries(const Tree& tree, const WorkingDirectory& directory,
                  std::vector<const OwnedEntry*> owned_entries)
      : tree_(tree),
        directory_(directory),
        owned_entries_(std::move(owned_entries)),
        is_seen_(directory.entry_count + owned_entries_.size()) {}

  // Returns false if `entry` has none of the expected names.
  bool mark_seen(const DirectoryEntry& entry) {
    const std::optional<std::size_t> index = find_index(entry.name);
    if (!index) return false;
    const Directory& directory = tree_.get_directory(directory_);
    if (is_seen_[*index]) throw Violation(directory.path, "{} is listed twice", entry.name);
    is_seen_[*index] = true;
    expect_entry_id(directory, entry,
                    *index < directory_.entry_count
                        ? tree_.entry_ids[directory_.first_entry + *index]
                        : owned_entries_[*index - directory_.entry_count]->object->status.id);
    return true;
  }

  void expect_all_seen() const {
    const std::size_t index = std::find(is_seen_.begin(), is_seen_.end(), false) - is_seen_.begin();
    if (index == is_seen_.size()) return;
    const Location location =
        index < directory_.entry_count
            ? tree_.get_entry_location(directory_, directory_.first_entry + index)
            : owned_entries_[index - directory_.entry_count]->location;
    throw Violation(location.directory->path, "{} is not listed", location.name);
  }

 private:
  // Preloaded entries have the first indexes, and owned entries follow.
  [[nodiscard]] std::optional<std::size_t> find_index(std::string_view name) const {
    if (const std::optional<std::size_t> entry = parse_entry_name(name)) {
      const std::size_t index = *entry - directory_.first_entry;
      return index < directory_.entry_count ? std::optional(index) : std::nullopt;
    }
    for (std::size_t index = 0; index < owned_entries_.size(); ++index) {
      if (owned_entries_[index]->location.name == name) return directory_.entry_count + index;
    }
    return std::nullopt;
  }

  const Tree& tree_;
  const WorkingDirectory& directory_;
  std::vector<const OwnedEntry*> owned_entries_;
  std::vector<bool> is_seen_;
};

}  // namespace

Location MixModel::generate_location(const Directory& directory) {
  return {&directory,
          fmt::format(FMT_COMPILE("{}{}-{}.out"), kNamePrefix, client_index_, name_count_++)};
}

Task<void> MixModel::stat_entry(Location location, Status expected) {
  const Status status = expect_success(location, co_await backend_.get_status(location));
  expect_status(location, status, expected);
}

Task<void> MixModel::stat_missing(Location location) {
  expect_not_found(location, co_await backend_.get_status(location));
}

Task<void> MixModel::read_file(Location location, OwnedObject expected) {
  const FileData file = expect_success(location, co_await backend_.read_file(location));
  expect_status(location, file.status, expected.status);
  expect_content(location, file.content,
                 generate_content(expected.content_seed, expected.status.size));
}

Task<void> MixModel::read_symlink(Location location, std::uint64_t content_seed) {
  const std::string target = expect_success(location, co_await backend_.read_symlink(location));
  expect_content(location, target, get_symlink_target(content_seed));
}

Task<void> MixModel::list_directory(const WorkingDirectory& directory) {
  const Directory& address = tree_.get_directory(directory);
  check_listing(directory, expect_listing(address, co_await backend_.list_directory(address)));
}

Task<void> MixModel::create_file(Location location, std::uint64_t content_seed, std::size_t size) {
  const std::string content = generate_content(content_seed, size);
  const ObjectId id = expect_success(location, co_await backend_.write_file(location, content, {}));
  add_entry(std::move(location),
            {{.id = id, .mode = kFileMode, .link_count = 1, .size = size}, content_seed});
}

Task<void> MixModel::overwrite_file(const OwnedEntry& entry, std::uint64_t content_seed,
                                    std::size_t size) {
  OwnedObject& object = *entry.object;
  object.content_seed = content_seed;
  object.status.size = std::max<std::uint64_t>(object.status.size, size);
  const std::string content = generate_content(content_seed, object.status.size);
  const auto id = co_await backend_.write_file(entry.location, content, {.is_exclusive = false});
  expect_id(entry.location, expect_success(entry.location, id), object.status.id);
}

Task<void> MixModel::create_symlink(Location location, std::uint64_t content_seed) {
  const std::string target = get_symlink_target(content_seed);
  const ObjectId id = expect_success(location, co_await backend_.create_symlink(location, target));
  add_entry(std::move(location),
            {{.id = id, .type = ObjectType::kSymlink, .link_count = 1, .size = target.size()},
             content_seed});
}

Task<void> MixModel::create_link(const OwnedEntry& source, Location target) {
  expect_success(target, co_await backend_.create_link(source.location, target));
  ++source.object->status.link_count;
  files_.push_back({std::move(target), source.object});
}

Task<void> MixModel::create_directory(Location location) {
  const ObjectId id = expect_success(location, co_await backend_.create_directory(location));
  add_entry(std::move(location),
            {{.id = id, .type = ObjectType::kDirectory, .mode = kDirectoryMode, .link_count = 1}});
}

Task<void> MixModel::set_mode(const OwnedEntry& entry, std::uint32_t mode) {
  expect_success(entry.location, co_await backend_.set_mode(entry.location, mode));
  entry.object->status.mode = mode;
}

Task<void> MixModel::remove_entry(const OwnedEntry& entry) {
  Task<Answer<void>> removal = entry.object->status.type == ObjectType::kDirectory
                                   ? backend_.remove_directory(entry.location)
                                   : backend_.unlink(entry.location);
  expect_success(entry.location, co_await removal);
  last_removed_ = entry.location;
  erase_entry(entry);
}

Task<void> MixModel::move_entry(const OwnedEntry& source, Location target) {
  expect_success(source.location, co_await backend_.rename(source.location, target));
  last_removed_ = std::exchange(get_mutable_entry(source).location, std::move(target));
}

Task<void> MixModel::replace_entry(const OwnedEntry& source, const OwnedEntry& target) {
  co_await move_entry(source, target.location);
  erase_entry(target);
}

std::vector<OwnedEntry>& MixModel::get_entries(ObjectType type) {
  return type == ObjectType::kDirectory ? directories_ : files_;
}

void MixModel::add_entry(Location location, const OwnedObject& object) {
  get_entries(object.status.type)
      .push_back({std::move(location), std::make_shared<OwnedObject>(object)});
}

void MixModel::erase_entry(const OwnedEntry& entry) {
  --entry.object->status.link_count;
  std::vector<OwnedEntry>& entries = get_entries(entry.object->status.type);
  std::swap(get_mutable_entry(entry), entries.back());
  entries.pop_back();
}

OwnedEntry& MixModel::get_mutable_entry(const OwnedEntry& entry) {
  std::vector<OwnedEntry>& entries = get_entries(entry.object->status.type);
  return entries[&entry - entries.data()];
}

bool MixModel::is_name_of_peer(std::string_view name) const {
  const std::optional<std::uint64_t> owner = consume_number(name, kNamePrefix);
  return owner && *owner != client_index_ && *owner < options_.client_count &&
         options_.get_project(*owner) == options_.get_project(client_index_) &&
         consume_number(name, "-") && name == ".out";
}

// The expected entries do not change during the listing, so the check holds across pages.
void MixModel::check_listing(const WorkingDirectory& working_directory,
                             const Listing& listing) const {
  const Directory& directory = tree_.get_directory(working_directory);
  std::vector<const OwnedEntry*> owned_entries;
  for (const std::vector<OwnedEntry>* entries : {&files_, &directories_}) {
    for (const OwnedEntry& entry : *entries) {
      if (entry.location.directory == &directory) owned_entries.push_back(&entry);
    }
  }
  ExpectedEntries expected(tree_, working_directory, std::move(owned_entries));
  const bool is_shared = &working_directory == &tree_.shared_directory;
  for (const std::vector<DirectoryEntry>& page : listing.pages) {
    for (const DirectoryEntry& entry : page) {
      if (!expected.mark_seen(entry) && (is_shared || !is_name_of_peer(entry.name))) {
        throw Violation(directory.path, "{} is listed but does not exist", entry.name);
      }
    }
  }
  expected.expect_all_seen();
}

}  // namespace tetherfs::bench
