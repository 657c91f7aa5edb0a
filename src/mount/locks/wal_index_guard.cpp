#include "mount/locks/wal_index_guard.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include <absl/strings/str_split.h>

#include "base/logger.h"
#include "mount/mount_paths.h"
#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kUserLockByte = 128;            // UNIX_SHM_DMS in SQLite.
constexpr std::uint32_t kLmdbMagicNumber = 0xBEEFC0DE;  // At the start of the lock file.
// A mount learns of the last close(2) only after that has returned.
constexpr std::chrono::seconds kReleaseTimeout{1};
// The tokens of other flock owners are descriptors, which start at 1.
constexpr LockOwner kMountOwner{0, LockKind::kFlock};
constexpr int kMaxSearchAttempts = 1000;
const Context kRootContext{.timeout = std::nullopt};

// Programs call flock(2) on LMDB's files, so the mount locks their last byte instead. The users of
// a deleted lock file and those of its successor must conflict.
LockOwner get_lmdb_owner(ObjectId lock_file) {
  return {to_underlying(lock_file), LockKind::kFcntl};
}

bool starts_with_lmdb_magic_number(std::string_view data) {
  return data.size() >= sizeof kLmdbMagicNumber &&
         std::memcmp(data.data(), &kLmdbMagicNumber, sizeof kLmdbMagicNumber) == 0;
}

std::vector<std::string> list_sqlite_names(std::string_view index_name) {
  constexpr std::string_view kSuffix = "-shm";
  if (!index_name.ends_with(kSuffix)) return {};
  const std::string name(index_name.substr(0, index_name.size() - kSuffix.size()));
  return {name, name + "-wal"};
}

std::vector<std::string> list_lmdb_names(std::string_view index_name) {
  constexpr std::string_view kSuffix = "-lock";  // With MDB_NOSUBDIR.
  if (index_name == "lock.mdb") return {"data.mdb"};
  if (!index_name.ends_with(kSuffix)) return {};
  return {std::string(index_name.substr(0, index_name.size() - kSuffix.size()))};
}

// Returns the directory that the kernel has at `path`, which may be outdated. Needs no permission.
std::optional<ObjectId> find_cached_directory(NodeTable& nodes, const std::string& path) {
  fuse_ino_t node = FUSE_ROOT_ID;
  for (const auto name : absl::StrSplit(path, '/', absl::SkipEmpty())) {
    const auto child = nodes.get_directories().find_node({node, std::string(name)});
    if (!child) return std::nullopt;
    node = *child;
  }
  return nodes.get_object(node);
}

}  // namespace

// After an expiry, the first user on another mount truncates the index. A user on this one reads
// its mapping before it requests the lock that reports the expiry.
WalIndexGuard::WalIndexGuard(runtime::EventLoop& loop, client::ExtendedClient& client,
                             vfs::FileSystem& files, NodeTable& nodes)
    : loop_(loop), client_(client), file_system_(files), nodes_(nodes) {
  file_system_.set_size_retention(
      [this](ObjectId file) { return is_sqlite_index(file) && has_page_copies(file); });
}

WalIndexGuard::~WalIndexGuard() { file_system_.set_size_retention(nullptr); }

bool WalIndexGuard::is_user_lock(const LockRange& range) {
  return range.mode != LockMode::kUnlocked && range.first_byte == kUserLockByte &&
         range.last_byte == kUserLockByte;
}

Task<Result<void>> WalIndexGuard::admit_lock(Context context, ObjectId file,
                                             std::uint64_t descriptor, OnLockConflict on_conflict) {
  const auto database_files = co_await search_database_files(context, file, list_sqlite_names);
  if (!database_files) co_return database_files.error();
  if (database_files->empty()) co_return {};
  indexes_[file].database_files = *database_files;
  indexes_[file].owner = kMountOwner;
  indexes_[file].descriptors.insert(descriptor);
  const auto status = co_await client_.set_lock(kRootContext, file, kMountOwner,
                                                {LockMode::kExclusive}, on_conflict);
  if (!status) co_return status;
  // SQLite takes no lock on the log. This one fences its writes if the mount's locks expire.
  for (const ObjectId log : std::span(*database_files).subspan(1)) {
    const auto fenced =
        co_await client_.set_lock(kRootContext, log, kMountOwner, {LockMode::kExclusive},
                                  OnLockConflict::kWaitWithoutDetection);
    if (!fenced) co_return fenced;
  }
  for (const ObjectId database_file : *database_files) {
    // New attributes make the client drop the extents that it has cached.
    std::ignore = co_await client_.get_attributes(kRootContext, database_file, Via::kDescriptor);
    co_await file_system_.evict_pages(database_file);
  }
  co_return {};
}

bool WalIndexGuard::is_sqlite_index(ObjectId file) const {
  const auto index = indexes_.find(file);
  return index != indexes_.end() && index->second.is_sqlite();
}

void WalIndexGuard::record_grant(ObjectId file, const LockRange& range) {
  // LMDB also locks the byte whose offset is its pid.
  if (range.mode == LockMode::kExclusive &&
      (is_sqlite_index(file) ? is_user_lock(range) : is_lmdb_user_lock(range))) {
    page_copies_.erase(file);
  }
}

void WalIndexGuard::record_write_back(ObjectId file, std::uint64_t offset, std::string_view data) {
  // A new lock file becomes an index only after the write-back of its magic number.
  if (indexes_.contains(file) || page_copies_.contains(file) ||
      (offset == 0 && lmdb_users_.contains(file) && starts_with_lmdb_magic_number(data))) {
    page_copies_[file].record_pages(offset, data);
  }
}

void WalIndexGuard::record_write(ObjectId file, std::uint64_t offset, std::string_view data) {
  if (has_page_copies(file)) page_copies_[file].record_write(offset, data);
}

Result<std::string> WalIndexGuard::complete_read(ObjectId file, const vfs::ReadRequest& request,
                                                 Result<std::string> data) {
  if (data) apply_page_copies(file, request.offset, *data);
  // A failed page fill raises SIGBUS. Unlike LMDB, SQLite starts each transaction with a lock,
  // which fails if another mount may have used the database.
  if (!request.fills_pages || !is_sqlite_index(file)) return data;
  if (data) {
    page_copies_[file].record_pages(request.offset, *data);
  } else if (auto copy = page_copies_[file].find_range(request.offset, request.length)) {
    return std::move(*copy);
  }
  return data;
}

bool WalIndexGuard::has_lost_pages(ObjectId file) const {
  return has_page_copies(file) && client_.get_loss_count(file) > 0;
}

void WalIndexGuard::apply_page_copies(ObjectId file, std::uint64_t offset,
                                      std::string& data) const {
  if (has_lost_pages(file)) page_copies_.at(file).apply_to(offset, data);
}

bool WalIndexGuard::has_corrupt_index(ObjectId file) const {
  const auto index = indexes_.find(file);
  return corrupt_indexes_.contains(file) || (index != indexes_.end() && index->second.is_corrupt);
}

Task<Result<void>> WalIndexGuard::admit_io(ObjectId file) {
  if (!has_corrupt_index(file)) co_return {};
  if (corrupt_indexes_.contains(file)) {
    get_logger().warn("object {} is inaccessible, because its index file has lost a write",
                      to_underlying(file));
    co_return Error::kOutcomeUnknown;
  }
  // A mapping of the database must not outlast the valid pages of its index.
  co_await file_system_.evict_pages(indexes_.at(file).database_files.front());
  co_return {};
}

bool WalIndexGuard::is_lmdb_user_lock(const LockRange& range) {
  return range.mode != LockMode::kUnlocked && range.last_byte == 0;
}

Task<Result<void>> WalIndexGuard::admit_lmdb_user(Context context, ObjectId file,
                                                  std::uint64_t descriptor, LockMode mode) {
  const auto status = co_await lock_lmdb_files(std::move(context), file, descriptor, mode);
  if (status) {
    refused_descriptors_.erase(descriptor);
  } else {
    refused_descriptors_.insert(descriptor);
  }
  co_return status;
}

Task<Result<void>> WalIndexGuard::admit_lmdb_initializer(Context context, ObjectId file,
                                                         std::uint64_t descriptor) {
  if (!indexes_.contains(file)) {
    // The file may belong to another program, so the lock that refreshes the data file is brief.
    const auto data_files = co_await search_database_files(context, file, list_lmdb_names);
    if (data_files && !data_files->empty()) {
      const LockOwner owner = get_lmdb_owner(file);
      const auto status = co_await lock_last_byte(data_files->front(), owner);
      if (!status) {
        refused_descriptors_.insert(descriptor);
        co_return status;
      }
      if (!indexes_.contains(file)) {
        std::ignore = co_await client_.set_lock(kRootContext, data_files->front(), owner, {},
                                                OnLockConflict::kFail);
      }
    }
  }
  std::set<std::uint64_t>& users = lmdb_users_[file];
  users.insert(descriptor);
  // The concurrent attempts keep the mount's locks, even if `descriptor` is closed first.
  if (const auto index = indexes_.find(file); index != indexes_.end())
    users.insert(index->second.descriptors.begin(), index->second.descriptors.end());
  co_return {};
}

Task<Result<void>> WalIndexGuard::lock_lmdb_files(Context context, ObjectId file,
                                                  std::uint64_t descriptor, LockMode mode) {
  auto content =
      co_await client_.read(context, file, /*offset=*/0, sizeof kLmdbMagicNumber, Via::kDescriptor);
  // LMDB cannot use an unreadable lock file, and another program must still get its lock.
  if (!content) co_return {};
  apply_page_copies(file, /*offset=*/0, content->data);
  if (!starts_with_lmdb_magic_number(content->data)) co_return {};
  const auto database_files = co_await search_database_files(context, file, list_lmdb_names);
  if (!database_files) co_return database_files.error();
  if (database_files->empty()) co_return co_await require_name(context, file);
  // Another mount has initialized the file, and may have lost its stores to it.
  if (mode == LockMode::kShared && !lmdb_users_.contains(file)) co_return Error::kWouldBlock;
  const LockOwner owner = get_lmdb_owner(file);
  Index& index = indexes_[file];
  index.database_files = *database_files;
  index.owner = owner;
  index.descriptors.insert(descriptor);
  if (lmdb_users_.contains(file)) lmdb_users_[file].insert(descriptor);
  for (const ObjectId locked_file : {file, database_files->front()}) {
    const auto status = co_await lock_last_byte(locked_file, owner);
    if (!status) co_return status;
  }
  co_return co_await require_name(context, file);
}

// The users of a deleted lock file's successor may have committed since it was initialized.
Task<Result<void>> WalIndexGuard::require_name(Context context, ObjectId lock_file) {
  const auto file = co_await client_.get_attributes(context, lock_file, Via::kDescriptor);
  if (!file || file->link_count == 0) co_return Error::kWouldBlock;
  co_return {};
}

Task<void> WalIndexGuard::release_descriptor(ObjectId file, std::uint64_t descriptor) {
  refused_descriptors_.erase(descriptor);
  if (const auto users = lmdb_users_.find(file); users != lmdb_users_.end()) {
    users->second.erase(descriptor);
    if (users->second.empty()) lmdb_users_.erase(users);
  }
  auto index = indexes_.find(file);
  if (index == indexes_.end() && !lmdb_users_.contains(file)) page_copies_.erase(file);
  if (index == indexes_.end() || !index->second.descriptors.contains(descriptor)) co_return;
  // SQLite closes the index before the log, whose writes may still be buffered.
  for (const ObjectId database_file : std::vector(index->second.database_files)) {
    std::ignore = co_await client_.drain_writes(kRootContext, database_file);
  }
  index = indexes_.find(file);
  index->second.descriptors.erase(descriptor);
  if (!index->second.descriptors.empty()) co_return;
  // The unlocks start together, so that none follows a later admit_lock.
  std::vector<Task<Result<void>>> unlocks;
  index->second.database_files.push_back(file);
  for (const ObjectId locked_file : index->second.database_files) {
    unlocks.push_back(client_.set_lock(kRootContext, locked_file, index->second.owner, {},
                                       OnLockConflict::kFail));
  }
  indexes_.erase(index);
  if (!lmdb_users_.contains(file)) page_copies_.erase(file);
  absl::erase_if(corrupt_indexes_, [file](const auto& entry) { return entry.second == file; });
  co_await runtime::when_all(loop_, std::move(unlocks));
}

Task<Result<void>> WalIndexGuard::lock_last_byte(ObjectId file, LockOwner owner) {
  const LockRange range{.mode = LockMode::kExclusive, .first_byte = kLastLockByte};
  const auto status = co_await client_.set_lock({.timeout = kReleaseTimeout}, file, owner, range,
                                                OnLockConflict::kWaitWithoutDetection);
  if (status) co_return status;
  co_return co_await client_.set_lock(kRootContext, file, owner, range, OnLockConflict::kFail);
}

Task<Result<std::vector<ObjectId>>> WalIndexGuard::search_database_files(Context context,
                                                                         ObjectId file,
                                                                         NameFunction list_names) {
  Result<std::vector<ObjectId>> database_files = Error::kWouldBlock;
  for (int attempt = 0;
       database_files.has_error(Error::kWouldBlock) && attempt < kMaxSearchAttempts; ++attempt) {
    // The caller may be below a directory that it may not search, and root may be squashed.
    database_files = co_await find_database_files(context, file, list_names);
    if (database_files.has_error(Error::kAccessDenied)) {
      database_files = co_await find_database_files(kRootContext, file, list_names);
    }
  }
  co_return database_files;
}

Task<Result<std::vector<ObjectId>>> WalIndexGuard::find_database_files(Context context,
                                                                       ObjectId file,
                                                                       NameFunction list_names) {
  const Result<std::string> path =
      (co_await client_.resolve_paths(context, {client_.get_handle(file)})).front();
  std::vector<ObjectId> database_files;
  if (path.has_error(Error::kStale)) co_return database_files;
  if (!path) co_return path.error();
  const std::size_t name_offset = path->rfind('/') + 1;
  const std::string name = path->substr(name_offset);
  const std::vector<std::string> database_names = list_names(name);
  if (database_names.empty()) co_return database_files;
  const std::string directory_path = path->substr(0, name_offset);
  auto directory = co_await client_.lookup_directory(context, directory_path);
  if (directory.has_error(Error::kAccessDenied)) {
    const std::vector handles{client_.get_handle(file)};
    const Result<std::string> mount_path =
        (co_await resolve_mount_paths(client_, context, nodes_.get_root_object(), handles)).front();
    if (!mount_path) co_return Error::kAccessDenied;
    const auto cached_directory =
        find_cached_directory(nodes_, mount_path->substr(0, mount_path->rfind('/')));
    if (!cached_directory) co_return Error::kAccessDenied;
    const auto entry = co_await client_.lookup_entry(context, *cached_directory, name);
    if (entry && entry->id == file) directory = *cached_directory;
  }
  Result<Attributes> index;
  if (directory) {
    index = co_await client_.lookup(context, *directory, name);
  } else {
    index = directory.error();
  }
  if (index.has_error(Error::kNotFound) || index.has_error(Error::kNotDirectory) ||
      index.has_error(Error::kStale) || (index && index->id != file)) {
    co_return Error::kWouldBlock;
  }
  if (!index) co_return index.error();
  for (const std::string& database_name : database_names) {
    const auto database_file = co_await client_.lookup(context, *directory, database_name);
    if (database_file.has_error(Error::kNotFound)) break;
    if (!database_file) co_return database_file.error();
    database_files.push_back(database_file->id);
  }
  co_return database_files;
}

}  // namespace tetherfs::mount
