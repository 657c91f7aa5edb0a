#include "cli/import/leaf_importer.h"

#include <fmt/core.h>

#include "base/content_limits.h"
#include "base/ids.h"
#include "cli/import/attribute_copy.h"
#include "cli/import/content_copy.h"
#include "cli/import/temporary_names.h"

namespace tetherfs::cli {
namespace {

// Nobody else can open an object before it has its owner and mode.
constexpr std::uint32_t kInitialMode = 0600;

void rename_to_target(const TargetEntry& target, const std::string& temporary_name) {
  const RenameMode mode = target.existing ? RenameMode::kReplace : RenameMode::kNoReplace;
  require_success(
      "rename the temporary file",
      target.client.rename(target.directory, temporary_name, target.directory, target.name, mode));
}

// Returns whether one request can create the object with its content.
bool is_creation_atomic(const SourceEntry& source) {
  const Attributes& attributes = source.get_attributes();
  return attributes.type != ObjectType::kFile || attributes.size == 0 ||
         (attributes.size <= kMaxInlineBytes &&
          source.list_data_ranges() == std::vector{ByteRange{0, attributes.size}});
}

}  // namespace

bool LeafImporter::import_entry(const SourceEntry& source_directory, const SourceEntry& source,
                                const TargetEntry& target) {
  const Attributes& attributes = source.get_attributes();
  const std::string temporary_name =
      make_temporary_name(source_directory, target.name, describe_version(attributes));
  std::promise<ObjectId> promise;
  std::shared_future<ObjectId> object = promise.get_future();
  bool is_first_name = true;
  if (attributes.link_count > 1) {
    const std::scoped_lock lock(mutex_);
    const auto [group, is_new] = link_groups_.try_emplace(
        source.get_inode(), LinkGroup{object, attributes.change_time, attributes.link_count});
    // Without birth times, this can also be a new file with a deleted one's inode number.
    if (group->second.change_time != attributes.change_time) {
      throw std::runtime_error("the source changed after another of its names was imported");
    }
    is_first_name = is_new;
    object = group->second.object;
    if (--group->second.remaining_name_count == 0) link_groups_.erase(group);
  }
  if (is_first_name) {
    try {
      promise.set_value(import_object(source, target, temporary_name));
    } catch (const std::exception&) {
      promise.set_exception(std::current_exception());
    }
  }
  if (target.existing && target.existing->id == object.get()) return false;
  if (const ObjectId id = object.get(); !is_first_name)
    import_link(source, target, temporary_name, id);
  return true;
}

ObjectId LeafImporter::import_object(const SourceEntry& source, const TargetEntry& target,
                                     const std::string& temporary_name) {
  const auto xattrs = source.read_xattrs(state_.options.ignored_xattr_names);
  const auto finish_object = [&](const Attributes& object, bool is_new) {
    copy_attributes(state_, target.client, source.get_attributes(), xattrs, object, is_new);
    return object.id;
  };
  if (target.existing) {
    if (validate_existing(source, target) && claim_object(source, *target.existing)) {
      // The names of a verified source are unchanged, since a change would have raised its time.
      if (!is_verified(source, *target.existing) && target.existing->link_count > 1) {
        state_.wait_for_late_requests();
        unverified_objects_.add_object(target.client, *target.existing);
      }
      return finish_object(*target.existing, /*is_new=*/false);
    }
    require_overwrite();
    state_.wait_for_late_requests();
    unverified_objects_.add_object(target.client, *target.existing);
  }
  const bool is_atomic = is_creation_atomic(source);
  if (is_atomic && !target.existing) {
    return finish_object(create_object(source, target, target.name), /*is_new=*/true);
  }
  Attributes object;
  if (is_atomic) {
    remove_temporary_name(target.client, target.directory, temporary_name);
    object = create_object(source, target, temporary_name);
  } else {
    object = open_temporary_file(source, target, temporary_name);
    copy_content(state_, source, object);
    object = require_success("read the target", target.client.get_attributes(object.id));
  }
  finish_object(object, /*is_new=*/true);
  rename_to_target(target, temporary_name);
  return object.id;
}

// After an interruption, this name can have an equivalent object and the first name a new one.
void LeafImporter::import_link(const SourceEntry& source, const TargetEntry& target,
                               const std::string& temporary_name, ObjectId object) {
  const std::string& name = target.existing ? temporary_name : target.name;
  if (target.existing) {
    if (!validate_existing(source, target)) require_overwrite();
    state_.wait_for_late_requests();
    unverified_objects_.add_object(target.client, *target.existing);
    remove_temporary_name(target.client, target.directory, name);
  }
  require_success("create the hard link",
                  target.client.create_link(object, target.directory, name));
  if (target.existing) rename_to_target(target, name);
}

bool LeafImporter::validate_existing(const SourceEntry& source, const TargetEntry& target) {
  if (target.existing->type == ObjectType::kDirectory) {
    throw std::runtime_error("the target is a directory and the source is not; remove the target");
  }
  const Attributes& existing = *target.existing;
  const Attributes& expected = source.get_attributes();
  // Changing the attributes of an object with more names would change those of another entry.
  if (existing.type != expected.type || existing.link_count > expected.link_count) return false;
  if (expected.type == ObjectType::kSymlink) {
    return require_success("read the target", target.client.read_symlink(existing.id)) ==
           source.read_link_target();
  }
  if (expected.type != ObjectType::kFile) return existing.device == expected.device;
  return (is_verified(source, existing) && !state_.options.should_compare_content) ||
         has_same_content(state_, source, existing);
}

// The change time reveals a program that has restored the modification time.
bool LeafImporter::is_verified(const SourceEntry& source, const Attributes& target) {
  const Attributes& expected = source.get_attributes();
  return target.size == expected.size && target.modification_time == expected.modification_time &&
         target.change_time > expected.change_time &&
         !unverified_objects_.contains_object(target.id);
}

bool LeafImporter::claim_object(const SourceEntry& source, const Attributes& object) {
  if (object.link_count == 1) return true;
  const std::scoped_lock lock(mutex_);
  return source_of_object_.try_emplace(object.id, source.get_inode()).first->second ==
         source.get_inode();
}

void LeafImporter::require_overwrite() const {
  if (state_.options.should_overwrite) return;
  throw std::runtime_error("the target exists and differs; --overwrite replaces it");
}

Attributes LeafImporter::create_object(const SourceEntry& source, const TargetEntry& target,
                                       const std::string& name) {
  constexpr const char* kAction = "create the target";
  const Attributes& attributes = source.get_attributes();
  BlockingClient& client = target.client;
  if (attributes.type == ObjectType::kSymlink) {
    return require_success(
        kAction, client.create_symlink(target.directory, name, source.read_link_target()));
  }
  if (attributes.type != ObjectType::kFile) {
    const SpecialFileOptions options{attributes.type, kInitialMode, attributes.device};
    return require_success(kAction, client.create_special_file(target.directory, name, options));
  }
  const std::string content = source.read_range({0, attributes.size});
  source.validate_unchanged();
  const Attributes file =
      require_success(kAction, client.create_file(target.directory, name, {kInitialMode, content}))
          .attributes;
  if (!content.empty() &&
      require_success("read the target", client.read(file.id, 0, kMaxInlineBytes)).data !=
          content) {
    throw std::runtime_error("verification failed: the target differs");
  }
  state_.counters.copied_bytes += content.size();
  return file;
}

Attributes LeafImporter::open_temporary_file(const SourceEntry& source, const TargetEntry& target,
                                             const std::string& name) {
  const auto create_file = [&](bool is_exclusive) {
    const CreateOptions options{.mode = kInitialMode, .exclusive = is_exclusive};
    return require_success("create a temporary file",
                           target.client.create_file(target.directory, name, options));
  };
  const auto [file, is_new] = create_file(/*is_exclusive=*/false);
  // Any other user who has created the file may hold it open.
  const bool has_trusted_owner =
      file.uid == state_.credentials.uid || file.uid == source.get_attributes().uid;
  if (is_new || (file.type == ObjectType::kFile && file.link_count == 1 && has_trusted_owner)) {
    return make_writable(state_, target.client, file);
  }
  remove_temporary_name(target.client, target.directory, name);
  return create_file(/*is_exclusive=*/true).attributes;
}

}  // namespace tetherfs::cli
