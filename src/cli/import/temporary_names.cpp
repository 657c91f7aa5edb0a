#include "cli/import/temporary_names.h"

#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <vector>

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/ids.h"
#include "cli/import/import_state.h"

namespace tetherfs::cli {
namespace {

constexpr std::string_view kTemporaryPrefix = ".tetherfs-import-";
constexpr std::size_t kHashDigitCount = 16;
constexpr std::size_t kNameHashOffset = kTemporaryPrefix.size() + kHashDigitCount;
constexpr std::size_t kNameLength = kTemporaryPrefix.size() + (3 * kHashDigitCount);
// Release 34beb6b2 used one 128-bit hash, of the name and the version.
constexpr std::size_t kLegacyNameLength = kTemporaryPrefix.size() + 32;

std::string hash_text(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

std::string make_directory_prefix(const SourceEntry& source_directory) {
  return std::string(kTemporaryPrefix) + hash_source_directory(source_directory);
}

std::string make_legacy_name(const SourceEntry& source_directory, const std::string& name) {
  const std::string text =
      name + '/' +
      describe_version(SourceEntry(source_directory.get_descriptor(), name).get_attributes());
  const XXH128_hash_t hash = XXH3_128bits(text.data(), text.size());
  return fmt::format("{}{:016x}{:016x}", kTemporaryPrefix, hash.high64, hash.low64);
}

bool is_temporary_name(std::string_view name) {
  return name.starts_with(kTemporaryPrefix) &&
         (name.size() == kNameLength || name.size() == kLegacyNameLength) &&
         std::ranges::all_of(name.substr(kTemporaryPrefix.size()), absl::ascii_isxdigit);
}

}  // namespace

// Omits the device number, which differs between the hosts that mount a source.
std::string hash_source_directory(const SourceEntry& source_directory) {
  const SourceInode inode = source_directory.get_inode();
  return hash_text(fmt::format("{}/{}.{}", to_underlying(inode.number), inode.birth_seconds,
                               inode.birth_nanoseconds));
}

std::string describe_version(const Attributes& source) {
  return fmt::format("{}/{}/{}", to_underlying(source.id), source.size,
                     source.change_time.time_since_epoch().count());
}

std::vector<DirectoryEntry> list_temporary_entries(BlockingClient& client, ObjectId directory) {
  std::vector<DirectoryEntry> entries;
  for (DirectoryPage page; !page.is_last;) {
    const std::uint64_t cookie = page.entries.empty() ? 0 : page.entries.back().cookie;
    page = require_success("list the target", client.read_directory(directory, cookie, 4096));
    for (const DirectoryEntry& entry : page.entries) {
      if (entry.name.starts_with(kTemporaryPrefix)) entries.push_back(entry);
    }
  }
  return entries;
}

std::string make_temporary_name(const SourceEntry& source_directory, std::string_view name,
                                std::string_view version) {
  return make_directory_prefix(source_directory) + hash_text(name) + hash_text(version);
}

void remove_temporary_name(BlockingClient& client, ObjectId directory, const std::string& name) {
  const Result<void> status = client.unlink(directory, name);
  if (!status.has_error(Error::kNotFound)) require_success("remove a temporary name", status);
}

void remove_obsolete_temporary_names(BlockingClient& client, const SourceEntry& source_directory,
                                     ObjectId directory) {
  std::vector<DirectoryEntry> entries = list_temporary_entries(client, directory);
  std::erase_if(entries,
                [](const DirectoryEntry& entry) { return !is_temporary_name(entry.name); });
  if (entries.empty()) return;
  const bool has_legacy_name = std::ranges::any_of(
      entries, [](const DirectoryEntry& entry) { return entry.name.size() == kLegacyNameLength; });
  absl::flat_hash_set<std::string> legacy_names;
  absl::flat_hash_set<std::string> name_hashes;
  for (const auto& source : std::filesystem::directory_iterator(source_directory.get_path())) {
    const std::string name = source.path().filename();
    name_hashes.insert(hash_text(name));
    if (has_legacy_name) legacy_names.insert(make_legacy_name(source_directory, name));
    if (is_temporary_name(name)) {
      std::erase_if(entries, [&](const DirectoryEntry& entry) { return entry.name == name; });
    }
  }
  for (const DirectoryEntry& entry : entries) {
    const bool is_obsolete =
        entry.name.size() == kLegacyNameLength
            ? legacy_names.contains(entry.name)
            : entry.name.starts_with(make_directory_prefix(source_directory)) ||
                  name_hashes.contains(entry.name.substr(kNameHashOffset, kHashDigitCount));
    if (!is_obsolete) continue;
    if (entry.type != ObjectType::kDirectory) {
      remove_temporary_name(client, directory, entry.name);
    } else if (const Result<void> status = client.remove_directory(directory, entry.name);
               !status.has_error(Error::kNotFound)) {
      require_success("remove a temporary directory", status);
    }
  }
}

}  // namespace tetherfs::cli
