#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tetherfs/client.h"
#include "verify/call_recorder.h"

namespace tetherfs::verify {

// Passes every call to `client` and records it in `recorder`, labelled with `client_label`. Both
// must outlive this object. Destroying it, or one of its Tasks, leaves the calls that were in
// progress in the history with an unknown outcome.
//
// Buffered I/O, lookup_entries, lookup_directory and release_all_locks are not recorded.
class RecordingClient final : public Client {
 public:
  RecordingClient(Client& client, HistoryRecorder& recorder, std::uint32_t client_label)
      : client_(client), recorder_{recorder, client_label} {}

  Task<Result<DirectoryEntry>> lookup_entry(Context context, ObjectId directory,
                                            std::string name) override;
  Task<Result<Attributes>> lookup(Context context, ObjectId directory, std::string name) override;
  Task<Result<Attributes>> lookup_path(Context context, std::string path) override;
  Task<Result<DirectoryPage>> read_directory(Context context, ObjectId directory,
                                             std::uint64_t after_cookie,
                                             std::uint32_t max_entries) override;
  Task<Result<CreateResult>> create_file(Context context, ObjectId directory, std::string name,
                                         CreateOptions options) override;
  Task<Result<Attributes>> create_directory(Context context, ObjectId directory, std::string name,
                                            DirectoryOptions options) override;
  Task<Result<Attributes>> create_symlink(Context context, ObjectId directory, std::string name,
                                          std::string target) override;
  Task<Result<Attributes>> create_link(Context context, ObjectId object, ObjectId directory,
                                       std::string name) override;
  Task<Result<void>> unlink(Context context, ObjectId directory, std::string name) override;
  Task<Result<void>> remove_directory(Context context, ObjectId directory,
                                      std::string name) override;
  Task<Result<void>> rename(Context context, ObjectId source_directory, std::string source_name,
                            ObjectId target_directory, std::string target_name,
                            RenameMode mode) override;

  Task<Result<Attributes>> get_attributes(Context context, ObjectId object, Via via) override;
  Task<Result<Attributes>> set_attributes(Context context, ObjectId object,
                                          AttributeChanges changes, Via via) override;
  Task<Result<Attributes>> check_access(Context context, ObjectId object,
                                        std::uint32_t access_mask) override;
  Task<Result<FileContent>> read(Context context, ObjectId file, std::uint64_t offset,
                                 std::uint32_t length, Via via) override;
  Task<Result<FileContent>> read_file(Context context, ObjectId directory,
                                      std::string name) override;
  Task<Result<Attributes>> write(Context context, ObjectId file,
                                 std::optional<std::uint64_t> offset, std::string data,
                                 Via via) override;
  Task<Result<std::string>> read_symlink(Context context, ObjectId symlink) override;
  Task<Result<ObjectId>> get_parent(Context context, ObjectId directory) override;
  // The model has no sealed objects.
  Task<Result<void>> seal_tree(Context /*context*/, ObjectId /*object*/,
                               SealReport* /*report*/) override {
    co_return Error::kUnsupported;
  }
  Task<Result<void>> remove_sealed_tree(Context /*context*/, ObjectId /*directory*/,
                                        std::string /*name*/) override {
    co_return Error::kUnsupported;
  }
  Task<Result<TrashListing>> list_trash(Context context, TrashSelection selection) override {
    return client_.list_trash(std::move(context), std::move(selection));
  }
  // Its mutations would be missing from the history.
  Task<Result<void>> restore_trash(Context /*context*/, TrashSelection /*selection*/,
                                   RestoreOptions /*options*/, RestoreReport* /*report*/) override {
    co_return Error::kUnsupported;
  }
  Task<Result<std::uint64_t>> purge_trash(Context context, TrashSelection selection) override {
    return client_.purge_trash(std::move(context), std::move(selection));
  }
  Task<Result<ProjectQuotas>> get_quotas(Context context, ObjectId object) override {
    return client_.get_quotas(std::move(context), object);
  }
  Task<Result<SpaceUsage>> get_space_usage(Context context) override {
    return client_.get_space_usage(std::move(context));
  }

  Task<Result<ObjectId>> lookup_directory(Context context, std::string path) override {
    return client_.lookup_directory(std::move(context), std::move(path));
  }
  Task<void> close_cache() override { return client_.close_cache(); }
  [[nodiscard]] ClientCounters get_counters() const override { return client_.get_counters(); }

  void retain(ObjectId object) override { client_.retain(object); }
  void release(ObjectId object) override { client_.release(object); }

  Task<Result<std::vector<EntryWithAttributes>>> lookup_entries(
      Context context, ObjectId directory, std::uint64_t after_cookie,
      std::uint32_t max_entries) override {
    return client_.lookup_entries(std::move(context), directory, after_cookie, max_entries);
  }
  [[nodiscard]] std::unique_ptr<DirectoryReader> open_directory(Context context, ObjectId directory,
                                                                ListingOptions options) override;
  Task<Result<Attributes>> create_special_file(Context context, ObjectId directory,
                                               std::string name,
                                               SpecialFileOptions options) override;
  Task<Result<std::string>> get_xattr(Context context, ObjectId object, std::string name,
                                      Via via) override;
  Task<Result<std::vector<std::string>>> list_xattrs(Context context, ObjectId object,
                                                     Via via) override;
  Task<Result<void>> set_xattr(Context context, ObjectId object, std::string name,
                               std::string value, XattrCondition condition, Via via) override;
  Task<Result<void>> remove_xattr(Context context, ObjectId object, std::string name,
                                  Via via) override;
  Task<Result<void>> set_lock(Context context, ObjectId file, LockOwner owner, LockRange range,
                              OnLockConflict on_conflict) override;
  Task<Result<std::optional<LockRange>>> test_lock(Context context, ObjectId file, LockOwner owner,
                                                   LockRange range) override;
  Task<Result<void>> release_all_locks(Context context) override {
    return client_.release_all_locks(std::move(context));
  }

  [[nodiscard]] std::unique_ptr<File> open_file(const Attributes& file,
                                                std::optional<ExternalCache> cache) override;
  Task<Result<void>> drain_writes(Context context, std::optional<ObjectId> file) override {
    return client_.drain_writes(std::move(context), file);
  }

  [[nodiscard]] ObjectId get_root() const override { return client_.get_root(); }
  [[nodiscard]] Handle get_handle(ObjectId object) const override {
    return client_.get_handle(object);
  }
  Task<std::vector<Result<Attributes>>> open_handles(Context context,
                                                     std::vector<Handle> handles) override;
  Task<std::vector<Result<std::string>>> resolve_paths(Context context,
                                                       std::vector<Handle> handles) override;

 private:
  template <typename ItemCall, typename T>
  Task<std::vector<Result<T>>> record_batch(Credentials credentials, std::vector<Handle> handles,
                                            Task<std::vector<Result<T>>> task);

  Client& client_;
  CallRecorder recorder_;
};

}  // namespace tetherfs::verify
