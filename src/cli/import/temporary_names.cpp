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
// Release 34beb6b2 used one 128-bit hash, and removed every such name that the source lacked.
constexpr std::size_t kLegacyNameLength = kTemporaryPrefix.size() + 32;

std::string hash_text(std::string_view text) {
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

// Omits the device number, which differs between the hosts that mount a source.
std::string make_directory_prefix(const SourceEntry& source_directory) {
  const SourceInode inode = source_directory.get_inode();
  return std::string(kTemporaryPrefix) +
         hash_text(fmt::format("{}/{}.{}", to_underlying(inode.number), inode.birth_seconds,
                               inode.birth_nanoseconds));
}

bool is_temporary_name(std::string_view name) {
  return name.starts_with(kTemporaryPrefix) &&
         (name.size() == kNameLength || name.size() == kLegacyNameLength) &&
         std::ranges::all_of(name.substr(kTemporaryPrefix.size()), absl::ascii_isxdigit);
}

std::vector<DirectoryEntry> list_temporary_entries(BlockingClient& client, ObjectId directory) {
  std::vector<DirectoryEntry> entries;
  for (DirectoryPage page; !page.is_last;) {
    const std::uint64_t cookie = page.entries.empty() ? 0 : page.entries.back().cookie;
    page = require_success("list the target", client.read_directory(directory, cookie, 4096));
    for (const DirectoryEntry& entry : page.entries) {
      if (is_temporary_name(entry.name)) entries.push_back(entry);
    }
  }
  return entries;
}

}  // namespace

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
  if (entries.empty()) return;
  absl::flat_hash_set<std::string> name_hashes;
  for (const auto& source : std::filesystem::directory_iterator(source_directory.get_path())) {
    const std::string name = source.path().filename();
    name_hashes.insert(hash_text(name));
    if (is_temporary_name(name)) {
      std::erase_if(entries, [&](const DirectoryEntry& entry) { return entry.name == name; });
    }
  }
  for (const DirectoryEntry& entry : entries) {
    if (entry.name.size() == kNameLength &&
        !entry.name.starts_with(make_directory_prefix(source_directory)) &&
        !name_hashes.contains(entry.name.substr(kNameHashOffset, kHashDigitCount))) {
      continue;
    }
    if (entry.type != ObjectType::kDirectory) {
      remove_temporary_name(client, directory, entry.name);
    } else if (const Result<void> status = client.remove_directory(directory, entry.name);
               !status.has_error(Error::kNotFound)) {
      require_success("remove a temporary directory", status);
    }
  }
}

}  // namespace tetherfs::cli
