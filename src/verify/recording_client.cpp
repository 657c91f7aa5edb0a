#include "verify/recording_client.h"

#include <limits>
#include <utility>

#include "base/check.h"
#include "verify/recording_directory_reader.h"
#include "verify/recording_file.h"

namespace tetherfs::verify {
namespace {

// Stands for the object of a handle from another file system.
constexpr ObjectId kNeverIssuedId{0};

Result<Reply> convert_conflict(const Result<std::optional<LockRange>>& conflict) {
  if (!conflict) return conflict.error();
  if (conflict->has_value()) return Error::kWouldBlock;
  return Reply();
}

}  // namespace

template <typename ItemCall, typename T>
Task<std::vector<Result<T>>> RecordingClient::record_batch(Credentials credentials,
                                                           std::vector<Handle> handles,
                                                           Task<std::vector<Result<T>>> task) {
  std::vector<std::size_t> indexes;
  indexes.reserve(handles.size());
  for (const Handle& handle : handles) {
    const ObjectId object = handle == get_handle(handle.id) ? handle.id : kNeverIssuedId;
    indexes.push_back(recorder_.history.record_invocation(recorder_.client_label, credentials,
                                                          ItemCall{.object = object}));
  }
  std::vector<Result<T>> results = co_await task;
  check(results.size() == handles.size(), "a batch returns one result per handle");
  for (std::size_t item = 0; item < results.size(); ++item) {
    recorder_.history.record_return(indexes[item], to_reply(results[item]));
  }
  co_return results;
}

Task<Result<DirectoryEntry>> RecordingClient::lookup_entry(Context context, ObjectId directory,
                                                           std::string name) {
  return recorder_.record_call(context.credentials, calls::LookupEntry{directory, name},
                               client_.lookup_entry(context, directory, name));
}

Task<Result<Attributes>> RecordingClient::lookup(Context context, ObjectId directory,
                                                 std::string name) {
  return recorder_.record_call(context.credentials, calls::Lookup{directory, name},
                               client_.lookup(context, directory, name));
}

Task<Result<Attributes>> RecordingClient::lookup_path(Context context, std::string path) {
  return recorder_.record_call(context.credentials, calls::LookupPath{path},
                               client_.lookup_path(context, path));
}

Task<Result<DirectoryPage>> RecordingClient::read_directory(Context context, ObjectId directory,
                                                            std::uint64_t after_cookie,
                                                            std::uint32_t max_entries) {
  return recorder_.record_call(
      context.credentials, calls::ReadDirectory{directory, after_cookie, max_entries},
      client_.read_directory(context, directory, after_cookie, max_entries));
}

Task<Result<CreateResult>> RecordingClient::create_file(Context context, ObjectId directory,
                                                        std::string name, CreateOptions options) {
  return recorder_.record_call(context.credentials, calls::CreateFile{directory, name, options},
                               client_.create_file(context, directory, name, options));
}

Task<Result<Attributes>> RecordingClient::create_directory(Context context, ObjectId directory,
                                                           std::string name,
                                                           DirectoryOptions options) {
  return recorder_.record_call(context.credentials,
                               calls::CreateDirectory{directory, name, options},
                               client_.create_directory(context, directory, name, options));
}

Task<Result<Attributes>> RecordingClient::create_symlink(Context context, ObjectId directory,
                                                         std::string name, std::string target) {
  return recorder_.record_call(context.credentials, calls::CreateSymlink{directory, name, target},
                               client_.create_symlink(context, directory, name, target));
}

Task<Result<Attributes>> RecordingClient::create_link(Context context, ObjectId object,
                                                      ObjectId directory, std::string name) {
  return recorder_.record_call(context.credentials, calls::CreateLink{object, directory, name},
                               client_.create_link(context, object, directory, name));
}

Task<Result<void>> RecordingClient::unlink(Context context, ObjectId directory, std::string name) {
  return recorder_.record_call(context.credentials, calls::Unlink{directory, name},
                               client_.unlink(context, directory, name));
}

Task<Result<void>> RecordingClient::remove_directory(Context context, ObjectId directory,
                                                     std::string name) {
  return recorder_.record_call(context.credentials, calls::RemoveDirectory{directory, name},
                               client_.remove_directory(context, directory, name));
}

Task<Result<void>> RecordingClient::rename(Context context, ObjectId source_directory,
                                           std::string source_name, ObjectId target_directory,
                                           std::string target_name, RenameMode mode) {
  return recorder_.record_call(
      context.credentials,
      calls::Rename{source_directory, source_name, target_directory, target_name, mode},
      client_.rename(context, source_directory, source_name, target_directory, target_name, mode));
}

Task<Result<Attributes>> RecordingClient::get_attributes(Context context, ObjectId object,
                                                         Via via) {
  return recorder_.record_call(context.credentials, calls::GetAttributes{object, via},
                               client_.get_attributes(context, object, via));
}

Task<Result<Attributes>> RecordingClient::set_attributes(Context context, ObjectId object,
                                                         AttributeChanges changes, Via via) {
  return recorder_.record_call(context.credentials, calls::SetAttributes{object, changes, via},
                               client_.set_attributes(context, object, changes, via));
}

Task<Result<Attributes>> RecordingClient::check_access(Context context, ObjectId object,
                                                       std::uint32_t access_mask) {
  return recorder_.record_call(context.credentials, calls::CheckAccess{object, access_mask},
                               client_.check_access(context, object, access_mask));
}

Task<Result<FileContent>> RecordingClient::read(Context context, ObjectId file,
                                                std::uint64_t offset, std::uint32_t length,
                                                Via via) {
  return recorder_.record_call(context.credentials, calls::Read{file, offset, length, via},
                               client_.read(context, file, offset, length, via));
}

Task<Result<FileContent>> RecordingClient::read_file(Context context, ObjectId directory,
                                                     std::string name) {
  return recorder_.record_call(context.credentials, calls::ReadFile{directory, name},
                               client_.read_file(context, directory, name));
}

Task<Result<Attributes>> RecordingClient::write(Context context, ObjectId file,
                                                std::optional<std::uint64_t> offset,
                                                std::string data, Via via) {
  return recorder_.record_call(context.credentials, calls::Write{file, offset, data, via},
                               client_.write(context, file, offset, data, via));
}

Task<Result<std::string>> RecordingClient::read_symlink(Context context, ObjectId symlink) {
  return recorder_.record_call(context.credentials, calls::ReadSymlink{symlink},
                               client_.read_symlink(context, symlink));
}

Task<Result<ObjectId>> RecordingClient::get_parent(Context context, ObjectId directory) {
  return recorder_.record_call(context.credentials, calls::GetParent{directory},
                               client_.get_parent(context, directory));
}

std::unique_ptr<DirectoryReader> RecordingClient::open_directory(Context context,
                                                                 ObjectId directory,
                                                                 ListingOptions options) {
  return make_recording_reader(
      recorder_, context.credentials,
      {directory, options.after_cookie, std::numeric_limits<std::uint32_t>::max()},
      client_.open_directory(context, directory, options));
}

std::unique_ptr<File> RecordingClient::open_file(const Attributes& file,
                                                 std::optional<ExternalCache> cache) {
  return make_recording_file(recorder_, file.id, client_.open_file(file, std::move(cache)));
}

Task<Result<Attributes>> RecordingClient::create_special_file(Context context, ObjectId directory,
                                                              std::string name,
                                                              SpecialFileOptions options) {
  return recorder_.record_call(context.credentials,
                               calls::CreateSpecialFile{directory, name, options},
                               client_.create_special_file(context, directory, name, options));
}

Task<Result<std::string>> RecordingClient::get_xattr(Context context, ObjectId object,
                                                     std::string name, Via via) {
  return recorder_.record_call(context.credentials, calls::GetXattr{object, name, via},
                               client_.get_xattr(context, object, name, via));
}

Task<Result<std::vector<std::string>>> RecordingClient::list_xattrs(Context context,
                                                                    ObjectId object, Via via) {
  return recorder_.record_call(context.credentials, calls::ListXattrs{object, via},
                               client_.list_xattrs(context, object, via));
}

Task<Result<void>> RecordingClient::set_xattr(Context context, ObjectId object, std::string name,
                                              std::string value, XattrCondition condition,
                                              Via via) {
  return recorder_.record_call(context.credentials,
                               calls::SetXattr{object, name, value, condition, via},
                               client_.set_xattr(context, object, name, value, condition, via));
}

Task<Result<void>> RecordingClient::remove_xattr(Context context, ObjectId object, std::string name,
                                                 Via via) {
  return recorder_.record_call(
      context.credentials,
      calls::SetXattr{object, name, std::nullopt, XattrCondition::kMustExist, via},
      client_.remove_xattr(context, object, name, via));
}

Task<Result<void>> RecordingClient::set_lock(Context context, ObjectId file, LockOwner owner,
                                             LockRange range, OnLockConflict on_conflict) {
  return recorder_.record_call(context.credentials, calls::SetLock{file, owner, range},
                               client_.set_lock(context, file, owner, range, on_conflict));
}

Task<Result<std::optional<LockRange>>> RecordingClient::test_lock(Context context, ObjectId file,
                                                                  LockOwner owner,
                                                                  LockRange range) {
  return recorder_.record_call(context.credentials, calls::TestLock{file, owner, range},
                               client_.test_lock(context, file, owner, range), convert_conflict);
}

Task<std::vector<Result<Attributes>>> RecordingClient::open_handles(Context context,
                                                                    std::vector<Handle> handles) {
  return record_batch<calls::GetAttributes>(context.credentials, handles,
                                            client_.open_handles(context, handles));
}

Task<std::vector<Result<std::string>>> RecordingClient::resolve_paths(Context context,
                                                                      std::vector<Handle> handles) {
  return record_batch<calls::ResolvePath>(context.credentials, handles,
                                          client_.resolve_paths(context, handles));
}

}  // namespace tetherfs::verify
