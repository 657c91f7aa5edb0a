#pragma once

#include <filesystem>
#include <utility>

#include "tetherfs/blocking_directory_reader.h"
#include "tetherfs/blocking_file.h"
#include "tetherfs/client.h"
#include "tetherfs/client_options.h"
#include "tetherfs/client_thread.h"

namespace tetherfs {

// Runs the operations of Client, which documents them, and waits for each result. Thread-safe:
// concurrent calls share connections and do not wait for each other.
class BlockingClient {
 public:
  // Every call uses `context`. Throws SetupError for an unusable config file.
  explicit BlockingClient(const std::filesystem::path& config_path, Context context = {},
                          const ClientOptions& options = {})
      : context_(std::move(context)), thread_(config_path, options) {}

  Result<DirectoryEntry> lookup_entry(ObjectId directory, std::string name) {
    return call(&Client::lookup_entry, directory, std::move(name));
  }
  Result<Attributes> lookup(ObjectId directory, std::string name) {
    return call(&Client::lookup, directory, std::move(name));
  }
  Result<Attributes> lookup_path(std::string path) {
    return call(&Client::lookup_path, std::move(path));
  }
  Result<ObjectId> lookup_directory(std::string path) {
    return call(&Client::lookup_directory, std::move(path));
  }
  Result<DirectoryPage> read_directory(ObjectId directory, std::uint64_t after_cookie,
                                       std::uint32_t max_entries) {
    return call(&Client::read_directory, directory, after_cookie, max_entries);
  }
  Result<std::vector<EntryWithAttributes>> lookup_entries(ObjectId directory,
                                                          std::uint64_t after_cookie,
                                                          std::uint32_t max_entries) {
    return call(&Client::lookup_entries, directory, after_cookie, max_entries);
  }
  // The result must be destroyed before this client.
  [[nodiscard]] BlockingDirectoryReader open_directory(ObjectId directory,
                                                       const ListingOptions& options = {}) {
    return {thread_, context_, directory, options};
  }
  Result<CreateResult> create_file(ObjectId directory, std::string name,
                                   CreateOptions options = {}) {
    return call(&Client::create_file, directory, std::move(name), std::move(options));
  }
  Result<Attributes> create_directory(ObjectId directory, std::string name,
                                      DirectoryOptions options = {}) {
    return call(&Client::create_directory, directory, std::move(name), options);
  }
  Result<Attributes> create_symlink(ObjectId directory, std::string name, std::string target) {
    return call(&Client::create_symlink, directory, std::move(name), std::move(target));
  }
  Result<Attributes> create_special_file(ObjectId directory, std::string name,
                                         SpecialFileOptions options) {
    return call(&Client::create_special_file, directory, std::move(name), options);
  }
  Result<Attributes> create_link(ObjectId object, ObjectId directory, std::string name) {
    return call(&Client::create_link, object, directory, std::move(name));
  }
  Result<void> unlink(ObjectId directory, std::string name) {
    return call(&Client::unlink, directory, std::move(name));
  }
  Result<void> remove_directory(ObjectId directory, std::string name) {
    return call(&Client::remove_directory, directory, std::move(name));
  }
  Result<void> rename(ObjectId source_directory, std::string source_name, ObjectId target_directory,
                      std::string target_name, RenameMode mode = RenameMode::kReplace) {
    return call(&Client::rename, source_directory, std::move(source_name), target_directory,
                std::move(target_name), mode);
  }

  Result<Attributes> get_attributes(ObjectId object, Via via = Via::kHandle) {
    return call(&Client::get_attributes, object, via);
  }
  Result<Attributes> set_attributes(ObjectId object, AttributeChanges changes,
                                    Via via = Via::kHandle) {
    return call(&Client::set_attributes, object, changes, via);
  }
  Result<Attributes> check_access(ObjectId object, std::uint32_t access_mask) {
    return call(&Client::check_access, object, access_mask);
  }
  Result<FileContent> read(ObjectId file, std::uint64_t offset, std::uint32_t length,
                           Via via = Via::kHandle) {
    return call(&Client::read, file, offset, length, via);
  }
  Result<FileContent> read_file(ObjectId directory, std::string name) {
    return call(&Client::read_file, directory, std::move(name));
  }
  Result<Attributes> write(ObjectId file, std::optional<std::uint64_t> offset, std::string data,
                           Via via = Via::kHandle) {
    return call(&Client::write, file, offset, std::move(data), via);
  }
  Result<std::string> read_symlink(ObjectId symlink) {
    return call(&Client::read_symlink, symlink);
  }
  Result<ObjectId> get_parent(ObjectId directory) { return call(&Client::get_parent, directory); }
  Result<SpaceUsage> get_space_usage() { return call(&Client::get_space_usage); }
  Result<void> seal_tree(ObjectId object, SealReport* report = nullptr) {
    return call(&Client::seal_tree, object, report);
  }
  Result<void> remove_sealed_tree(ObjectId directory, std::string name) {
    return call(&Client::remove_sealed_tree, directory, std::move(name));
  }
  Result<ProjectQuotas> get_quotas(ObjectId object) { return call(&Client::get_quotas, object); }

  Result<TrashListing> list_trash(TrashSelection selection) {
    return call(&Client::list_trash, std::move(selection));
  }
  Result<void> restore_trash(TrashSelection selection, RestoreOptions options = {},
                             RestoreReport* report = nullptr) {
    return call(&Client::restore_trash, std::move(selection), std::move(options), report);
  }
  Result<std::uint64_t> purge_trash(TrashSelection selection) {
    return call(&Client::purge_trash, std::move(selection));
  }

  Result<std::string> get_xattr(ObjectId object, std::string name, Via via = Via::kHandle) {
    return call(&Client::get_xattr, object, std::move(name), via);
  }
  Result<std::vector<std::string>> list_xattrs(ObjectId object, Via via = Via::kHandle) {
    return call(&Client::list_xattrs, object, via);
  }
  Result<void> set_xattr(ObjectId object, std::string name, std::string value,
                         XattrCondition condition = XattrCondition::kNone, Via via = Via::kHandle) {
    return call(&Client::set_xattr, object, std::move(name), std::move(value), condition, via);
  }
  Result<void> remove_xattr(ObjectId object, std::string name, Via via = Via::kHandle) {
    return call(&Client::remove_xattr, object, std::move(name), via);
  }

  Result<void> set_lock(ObjectId file, LockOwner owner, LockRange range,
                        OnLockConflict on_conflict = OnLockConflict::kFail) {
    return call(&Client::set_lock, file, owner, range, on_conflict);
  }
  Result<std::optional<LockRange>> test_lock(ObjectId file, LockOwner owner, LockRange range) {
    return call(&Client::test_lock, file, owner, range);
  }
  Result<void> release_all_locks() { return call(&Client::release_all_locks); }

  // The result must be destroyed before this client.
  [[nodiscard]] BlockingFile open_file(const Attributes& file) { return {thread_, context_, file}; }

  [[nodiscard]] ClientCounters get_counters();

  void retain(ObjectId object);
  void release(ObjectId object);

  [[nodiscard]] ObjectId get_root() const { return thread_.get_client().get_root(); }
  [[nodiscard]] Handle get_handle(ObjectId object) const {
    return thread_.get_client().get_handle(object);
  }
  std::vector<Result<Attributes>> open_handles(std::vector<Handle> handles) {
    return call(&Client::open_handles, std::move(handles));
  }
  std::vector<Result<std::string>> resolve_paths(std::vector<Handle> handles) {
    return call(&Client::resolve_paths, std::move(handles));
  }

 private:
  template <typename Value, typename... Parameters, typename... Arguments>
  Value call(Task<Value> (Client::*operation)(Context, Parameters...), Arguments&&... arguments) {
    const auto start_operation = [&](Client& client) {
      return (client.*operation)(context_, std::forward<Arguments>(arguments)...);
    };
    return thread_.submit(start_operation).get();
  }

  const Context context_;
  ClientThread thread_;
};

}  // namespace tetherfs
