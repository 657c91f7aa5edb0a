#include "mount/locks/wal_index_guard.h"

#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include "runtime/when_all.h"

namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kUserLockByte = 128;  // UNIX_SHM_DMS in SQLite.
constexpr std::string_view kIndexSuffix = "-shm";
// The tokens of other flock owners are descriptors, which start at 1.
constexpr LockOwner kMountOwner{0, LockKind::kFlock};
constexpr int kMaxSearchAttempts = 1000;
const Context kRootContext{.timeout = std::nullopt};

}  // namespace

bool WalIndexGuard::is_user_lock(const LockRange& range) {
  return range.mode != LockMode::kUnlocked && range.first_byte == kUserLockByte &&
         range.last_byte == kUserLockByte;
}

Task<Result<void>> WalIndexGuard::admit_lock(Context context, ObjectId file,
                                             std::uint64_t descriptor, OnLockConflict on_conflict) {
  Result<std::vector<ObjectId>> database_files = Error::kWouldBlock;
  for (int attempt = 0;
       database_files.has_error(Error::kWouldBlock) && attempt < kMaxSearchAttempts; ++attempt) {
    // The caller may be below a directory that it may not search, and root may be squashed.
    database_files = co_await find_database_files(context, file);
    if (database_files.has_error(Error::kAccessDenied)) {
      database_files = co_await find_database_files(kRootContext, file);
    }
  }
  if (!database_files) co_return database_files.error();
  if (database_files->empty()) co_return {};
  indexes_[file].database_files = *database_files;
  indexes_[file].descriptors.insert(descriptor);
  const auto status = co_await client_.set_lock(kRootContext, file, kMountOwner,
                                                {LockMode::kExclusive}, on_conflict);
  if (!status) co_return status;
  // SQLite takes no lock on the log. This one fences its writes if the mount's locks expire.
  for (const ObjectId log : std::span(*database_files).subspan(1)) {
    const auto fenced = co_await client_.set_lock(kRootContext, log, kMountOwner,
                                                  {LockMode::kExclusive}, OnLockConflict::kWait);
    if (!fenced) co_return fenced;
  }
  for (const ObjectId database_file : *database_files) {
    // New attributes make the client drop the extents that it has cached.
    std::ignore = co_await client_.get_attributes(kRootContext, database_file, Via::kDescriptor);
    co_await page_cache_.evict(database_file);
  }
  co_return {};
}

Task<void> WalIndexGuard::release_descriptor(ObjectId file, std::uint64_t descriptor) {
  auto index = indexes_.find(file);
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
    unlocks.push_back(
        client_.set_lock(kRootContext, locked_file, kMountOwner, {}, OnLockConflict::kFail));
  }
  indexes_.erase(index);
  co_await runtime::when_all(loop_, std::move(unlocks));
}

Task<Result<std::vector<ObjectId>>> WalIndexGuard::find_database_files(Context context,
                                                                       ObjectId file) {
  const Result<std::string> path =
      (co_await client_.resolve_paths(context, {client_.get_handle(file)})).front();
  std::vector<ObjectId> database_files;
  if (path.has_error(Error::kStale) || (path && !path->ends_with(kIndexSuffix))) {
    co_return database_files;
  }
  if (!path) co_return path.error();
  const std::size_t name_offset = path->rfind('/') + 1;
  std::string name = path->substr(name_offset);
  const auto directory = co_await client_.lookup_directory(context, path->substr(0, name_offset));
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
  name.resize(name.size() - kIndexSuffix.size());
  for (const char* suffix : {"", "-wal"}) {
    const auto database_file = co_await client_.lookup(context, *directory, name + suffix);
    if (database_file.has_error(Error::kNotFound)) break;
    if (!database_file) co_return database_file.error();
    database_files.push_back(database_file->id);
  }
  co_return database_files;
}

}  // namespace tetherfs::mount
