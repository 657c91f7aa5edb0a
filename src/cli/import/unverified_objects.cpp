#include "cli/import/unverified_objects.h"

#include <cstdint>
#include <optional>
#include <string_view>

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "base/ids.h"
#include "cli/import/import_state.h"
#include "cli/import/temporary_names.h"

namespace tetherfs::cli {
namespace {

// The hash of the source's root, a hyphen and the object's id follow it.
constexpr std::string_view kMarkerPrefix = ".tetherfs-import-unverified-";

std::optional<ObjectId> parse_marker(std::string_view name) {
  std::uint64_t id = 0;
  if (!name.starts_with(kMarkerPrefix) ||
      !absl::SimpleAtoi(std::string(name.substr(name.rfind('-') + 1)), &id))
    return std::nullopt;
  return ObjectId{id};
}

}  // namespace

void UnverifiedObjects::load_markers(BlockingClient& client, const SourceEntry& source_root,
                                     ObjectId target_root) {
  directory_ = target_root;
  own_prefix_ = fmt::format("{}{}-", kMarkerPrefix, hash_source_directory(source_root));
  for (const DirectoryEntry& entry : list_temporary_entries(client, directory_)) {
    if (const auto object = parse_marker(entry.name)) objects_.insert(*object);
  }
}

void UnverifiedObjects::add_object(BlockingClient& client, const Attributes& object) {
  if (object.type != ObjectType::kFile || object.link_count < 2) return;
  const std::string name = own_prefix_ + std::to_string(to_underlying(object.id));
  require_success("create a marker", client.create_file(directory_, name, {.exclusive = false}));
  const std::scoped_lock lock(mutex_);
  objects_.insert(object.id);
}

bool UnverifiedObjects::contains_object(ObjectId object) {
  const std::scoped_lock lock(mutex_);
  return objects_.contains(object);
}

void UnverifiedObjects::remove_markers(BlockingClient& client) {
  if (const std::scoped_lock lock(mutex_); objects_.empty()) return;
  for (const DirectoryEntry& entry : list_temporary_entries(client, directory_)) {
    const auto object = parse_marker(entry.name);
    if (object && contains_object(*object) &&
        (entry.name.starts_with(own_prefix_) ||
         client.get_attributes(*object).has_error(Error::kStale))) {
      remove_temporary_name(client, directory_, entry.name);
    }
  }
}

}  // namespace tetherfs::cli
