#include "client/factory.h"

#include <tuple>
#include <utility>
#include <vector>

#include "base/content_limits.h"
#include "client/cache/cache_view.h"
#include "client/data/buffered_file.h"
#include "client/data/content_reader.h"
#include "client/data/file_table.h"
#include "client/data/publication.h"
#include "client/data/truncation_guard.h"
#include "client/data/writer_requests.h"
#include "client/eviction_guard.h"
#include "client/locks/lock_manager.h"
#include "client/open_reporter.h"
#include "client/operations/handle_batches.h"
#include "client/operations/listings.h"
#include "client/operations/lookups.h"
#include "client/operations/mutations.h"
#include "client/operations/queries.h"
#include "client/operations/sealing.h"
#include "client/operations/xattrs.h"
#include "client/recovery/recovery.h"
#include "client/session.h"
#include "client/snapshots/tree_snapshot_reader.h"
#include "client/trash/trash_operations.h"
#include "runtime/when_all.h"

namespace tetherfs::client {
namespace {

class ClusterClient final : public ExtendedClient {
 public:
  ClusterClient(runtime::EventLoop& loop, runtime::Network& network, const ClientConfig& config,
                const ClientOptions& options, const ChunkClientDecorator& decorate_chunks)
      : session_(loop, network, config, options, decorate_chunks),
        locks_(session_, files_, config.lock_scope) {
    session_.get_host_epoch().set_listener([this, &loop] {
      eviction_guard_.record_eviction(loop.get_monotonic_time());
      files_.revoke_writers();
      locks_.expire_all_locks();
    });
  }

  Task<Result<DirectoryEntry>> lookup_entry(Context context, ObjectId directory,
                                            std::string name) override {
    return client::lookup_entry(session_, start_call(context), directory, std::move(name));
  }
  Task<Result<Attributes>> lookup(Context context, ObjectId directory, std::string name) override {
    const Call call = start_call(context);
    return merge_attributes(call.deadline,
                            client::lookup(session_, call, directory, std::move(name)));
  }
  Task<Result<Attributes>> lookup_path(Context context, std::string path) override {
    const Call call = start_call(context);
    return merge_attributes(call.deadline, client::lookup_path(session_, call, std::move(path)));
  }
  Task<Result<ObjectId>> lookup_directory(Context context, std::string path) override {
    return client::lookup_directory(session_, start_call(context), std::move(path));
  }
  Task<Result<DirectoryPage>> read_directory(Context context, ObjectId directory,
                                             std::uint64_t after_cookie,
                                             std::uint32_t max_entries) override {
    return client::read_directory(session_, start_call(context), directory, after_cookie,
                                  max_entries);
  }
  Task<Result<std::vector<EntryWithAttributes>>> lookup_entries(
      Context context, ObjectId directory, std::uint64_t after_cookie,
      std::uint32_t max_entries) override {
    const std::uint64_t sequence = files_.get_sequence();
    const Call call = start_call(context);
    auto entries =
        co_await client::lookup_entries(session_, call, directory, after_cookie, max_entries);
    if (!entries) co_return entries;
    for (EntryWithAttributes& entry : *entries) {
      if (files_.needs_drain_before_merge(entry.attributes) &&
          !co_await files_.drain(call, entry.attributes.id))
        co_return Error::kUnavailable;
      files_.merge_attributes(entry.attributes, sequence);
    }
    co_return entries;
  }
  [[nodiscard]] std::unique_ptr<DirectoryReader> open_directory(Context context, ObjectId directory,
                                                                ListingOptions options) override {
    return client::open_directory(session_, std::move(context), directory, options);
  }
  Task<Result<CreateResult>> create_file(Context context, ObjectId directory, std::string name,
                                         CreateOptions options) override {
    return files_.create_file(start_call(context), directory, std::move(name), std::move(options));
  }
  Task<Result<CreateResult>> create_file_entry(
      Context context, EntryOperand entry, CreateOptions options,
      std::vector<EntryOperand> prefetched_entries) override {
    Call call = start_call(context);
    call.prefetched_entries = std::move(prefetched_entries);
    return files_.create_file(std::move(call), entry.directory, std::move(entry.name),
                              std::move(options));
  }
  Task<Result<Attributes>> create_directory(Context context, ObjectId directory, std::string name,
                                            DirectoryOptions options) override {
    const Call call = start_call(context);
    co_await files_.get_inputs().drain_inputs(call.deadline);
    co_return co_await client::create_directory(session_, call, directory, std::move(name),
                                                options);
  }
  Task<Result<Attributes>> create_symlink(Context context, ObjectId directory, std::string name,
                                          std::string target) override {
    const Call call = start_call(context);
    co_await files_.get_inputs().drain_inputs(call.deadline);
    co_return co_await client::create_symlink(session_, call, directory, std::move(name),
                                              std::move(target));
  }
  Task<Result<Attributes>> create_special_file(Context context, ObjectId directory,
                                               std::string name,
                                               SpecialFileOptions options) override {
    const Call call = start_call(context);
    co_await files_.get_inputs().drain_inputs(call.deadline);
    co_return co_await client::create_special_file(session_, call, directory, std::move(name),
                                                   options);
  }
  Task<Result<Attributes>> create_link(Context context, ObjectId object, ObjectId directory,
                                       std::string name) override {
    // No timeout may fail a link that has been applied.
    return merge_attributes(runtime::kNoDeadline,
                            publish_by_link(session_, files_, start_call(context), object,
                                            {directory, std::move(name)}));
  }
  Task<Result<void>> unlink(Context context, ObjectId directory, std::string name) override {
    EntryOperand entry{directory, std::move(name)};
    const auto orphan = co_await unlink_file(session_, start_call(context), std::move(entry));
    if (!orphan) co_return orphan.error();
    co_return {};
  }
  Task<Result<void>> remove_directory(Context context, ObjectId directory,
                                      std::string name) override {
    return remove_directory_entry(std::move(context), {directory, std::move(name)});
  }
  Task<Result<ObjectId>> remove_file_entry(Context context, EntryOperand entry) override {
    return unlink_file(session_, start_call(context), std::move(entry));
  }
  Task<Result<void>> remove_directory_entry(Context context, EntryOperand entry) override {
    return client::remove_entry(session_, start_call(context), std::move(entry),
                                /*is_directory=*/true);
  }
  Task<Result<void>> rename(Context context, ObjectId source_directory, std::string source_name,
                            ObjectId target_directory, std::string target_name,
                            RenameMode mode) override {
    return rename_entry(std::move(context), {source_directory, std::move(source_name)},
                        {target_directory, std::move(target_name)}, mode);
  }
  Task<Result<void>> rename_entry(Context context, EntryOperand source, EntryOperand target,
                                  RenameMode mode) override {
    return publish_by_rename(session_, files_, start_call(context), std::move(source),
                             std::move(target), mode);
  }
  Task<Result<void>> wait_for_writers(Context context, ObjectId object) override {
    return flush_other_writers(session_, files_.get_poller(), start_call(context).deadline, object,
                               proto::WriterBarrier::PUBLICATION);
  }
  Task<Result<Attributes>> clear_privilege_bits(Context context, ObjectId object) override {
    const Call call = start_call(context);
    co_return co_await files_.mutate(call, object,
                                     client::clear_privilege_bits(session_, call, object));
  }
  Task<Result<Attributes>> get_attributes(Context context, ObjectId object, Via via) override {
    const Call call = start_call(context);
    return merge_attributes(call.deadline, client::get_attributes(session_, call, object, via));
  }
  Task<Result<Attributes>> set_attributes(Context context, ObjectId object,
                                          AttributeChanges changes, Via via) override {
    return files_.set_attributes(start_call(context), object, changes, via);
  }
  Task<Result<Attributes>> check_access(Context context, ObjectId object,
                                        std::uint32_t access_mask) override {
    const Call call = start_call(context);
    return merge_attributes(call.deadline, client::get_attributes(session_, call, object,
                                                                  Via::kDescriptor, access_mask));
  }
  Task<Result<FileContent>> read(Context context, ObjectId file, std::uint64_t offset,
                                 std::uint32_t length, Via via) override {
    const Call call = start_call(context);
    if (const auto drained = co_await files_.drain(call, file); !drained) co_return drained.error();
    co_return co_await files_.get_lock_leases().run_fenced(
        file, call.deadline, content_.read(call, file, offset, length, via));
  }
  Task<Result<FileContent>> read_file(Context context, ObjectId directory,
                                      std::string name) override {
    const Call call = start_call(context);
    if (files_.has_running_writer()) {
      const auto entry = co_await client::lookup_entry(session_, call, directory, name);
      if (!entry) co_return entry.error();
      const auto drained = co_await files_.drain(call, entry->id);
      if (!drained) co_return drained.error();
    }
    auto file = co_await content_.read_file(call, directory, name);
    if (!file) co_return file;
    get_cache().get_release_policy().record_use(file->attributes.id);
    const auto held =
        co_await files_.get_lock_leases().confirm_lease(file->attributes.id, call.deadline);
    if (!held) co_return held.error();
    co_return file;
  }
  Task<Result<Attributes>> write(Context context, ObjectId file,
                                 std::optional<std::uint64_t> offset, std::string data,
                                 Via via) override {
    // The truncation guard waits for servers before client::write checks this.
    if (data.size() > kMaxAtomicWriteBytes) co_return Error::kFileTooLarge;
    const Call call = start_call(context);
    WriteTarget target{.file = file,
                       .via = via,
                       .lease = files_.get_lock_leases().get_write_lease(file),
                       .appends = !offset};
    const auto send_write = [&](TruncationLimit limit) {
      target.truncation_limit = limit;
      return files_.mutate(call, file,
                           client::write(session_, call, target, offset.value_or(0), data));
    };
    co_return co_await run_with_truncation_guard<Attributes>(
        session_, call, file, session_.get_loop().get_monotonic_time(), send_write);
  }
  Task<Result<Attributes>> truncate_empty_file(Context context, ObjectId file) override {
    return files_.truncate_empty_file(start_call(context), file);
  }
  Task<Result<void>> accept_file(Context context, ObjectId file) override {
    return client::accept_file(session_, files_, start_call(context), file);
  }
  Task<Result<std::string>> read_symlink(Context context, ObjectId symlink) override {
    return client::read_symlink(session_, start_call(context), symlink);
  }
  Task<Result<ObjectId>> get_last_parent(Context context, ObjectId directory) override {
    return client::get_parent(session_, start_call(context), directory, Via::kDescriptor);
  }
  Task<Result<ObjectId>> get_parent(Context context, ObjectId directory) override {
    return client::get_parent(session_, start_call(context), directory);
  }
  Task<Result<void>> seal_tree(Context context, ObjectId object, SealReport* report) override {
    return client::seal_tree(session_, std::move(context), object, report);
  }
  Task<Result<void>> remove_sealed_tree(Context context, ObjectId directory,
                                        std::string name) override {
    return client::remove_sealed_tree(session_, start_call(context), directory, std::move(name));
  }
  Task<Result<TrashListing>> list_trash(Context context, TrashSelection selection) override {
    return client::list_trash(session_, std::move(context), std::move(selection));
  }
  Task<Result<void>> restore_trash(Context context, TrashSelection selection,
                                   RestoreOptions options, RestoreReport* report) override {
    return client::restore_trash(session_, content_, std::move(context), std::move(selection),
                                 std::move(options), report);
  }
  Task<Result<std::uint64_t>> purge_trash(Context context, TrashSelection selection) override {
    return client::purge_trash(session_, std::move(context), std::move(selection));
  }
  [[nodiscard]] std::uint64_t get_recovery_version() const override {
    return session_.get_recovery_version();
  }
  Task<Result<ProjectQuotas>> get_quotas(Context context, ObjectId object) override {
    return client::get_quotas(session_, start_call(context), object);
  }
  Task<Result<SpaceUsage>> get_space_usage(Context context) override {
    return client::get_space_usage(session_, start_call(context));
  }
  Task<std::vector<Result<Attributes>>> open_handles(Context context,
                                                     std::vector<Handle> handles) override {
    const std::uint64_t sequence = files_.get_sequence();
    const Call call = start_call(context);
    auto results = co_await client::open_handles(session_, call, std::move(handles));
    for (Result<Attributes>& attributes : results) {
      if (attributes && files_.needs_drain_before_merge(*attributes) &&
          !co_await files_.drain(call, attributes->id))
        attributes = Error::kUnavailable;
      if (attributes) files_.merge_attributes(*attributes, sequence);
    }
    co_return results;
  }
  Task<std::vector<Result<std::string>>> resolve_paths(Context context,
                                                       std::vector<Handle> handles) override {
    return client::resolve_paths(session_, start_call(context), std::move(handles));
  }

  Task<Result<std::string>> get_xattr(Context context, ObjectId object, std::string name,
                                      Via via) override {
    return client::get_xattr(session_, start_call(context), object, std::move(name), via);
  }
  Task<Result<std::vector<std::string>>> list_xattrs(Context context, ObjectId object,
                                                     Via via) override {
    return client::list_xattrs(session_, start_call(context), object, via);
  }
  Task<Result<void>> set_xattr(Context context, ObjectId object, std::string name,
                               std::string value, XattrCondition condition, Via via) override {
    return files_.set_xattr(start_call(context), object, std::move(name), std::move(value),
                            condition, via);
  }
  Task<Result<void>> remove_xattr(Context context, ObjectId object, std::string name,
                                  Via via) override {
    return files_.set_xattr(start_call(context), object, std::move(name), std::nullopt,
                            XattrCondition::kNone, via);
  }

  Task<Result<void>> set_lock(Context context, ObjectId file, LockOwner owner, LockRange range,
                              OnLockConflict on_conflict) override {
    return locks_.set_lock(start_call(context), file, owner, range, on_conflict);
  }
  Task<Result<std::optional<LockRange>>> test_lock(Context context, ObjectId file, LockOwner owner,
                                                   LockRange range) override {
    return locks_.test_lock(start_call(context), file, owner, range);
  }
  Task<void> announce_unlock(ObjectId file, LockOwner owner) override {
    return locks_.announce_unlock(file, owner);
  }
  Task<Result<void>> release_all_locks(Context context) override {
    return locks_.release_all_locks(start_call(context));
  }

  [[nodiscard]] std::unique_ptr<File> open_file(const Attributes& file,
                                                std::optional<ExternalCache> cache) override {
    return open_buffered_file(session_, files_, content_, file, std::move(cache));
  }
  Task<Result<void>> drain_writes(Context context, std::optional<ObjectId> file) override {
    const Call call = start_call(context);
    if (!file) co_return co_await files_.drain_all(call);
    const auto state = files_.find(*file);
    if (!state) co_return {};
    // A library File may have the registration of its creation, although it has not written.
    co_return co_await state->writer.drain(
        call.deadline, state->writable_descriptor_count == 0
                           ? FileWriter::Release::kAlways
                           : state->select_release(FileWriter::Release::kAfterWrites));
  }

  [[nodiscard]] MetadataCache& get_cache() override { return session_.get_cache(); }
  Task<void> drain_buffers() override { return files_.drain_buffers(); }
  Task<Result<Attributes>> prepare_writable_open(Context context, Attributes file,
                                                 WritableOpen open) override {
    return files_.prepare_writable_open(start_call(context), file, open);
  }
  Task<Result<void>> prepare_truncation(
      Context context, ObjectId file,
      std::optional<runtime::MonotonicTime> resolution_time) override {
    return files_.prepare_truncation(start_call(context), file, resolution_time);
  }
  void set_start_time(std::uint64_t operation_id,
                      std::optional<runtime::MonotonicTime> time) override {
    if (!time) files_.remove_incomplete_operands(operation_id);
    eviction_guard_.set_start_time(operation_id, time);
  }
  [[nodiscard]] EvictionGuard& get_eviction_guard() { return eviction_guard_; }
  [[nodiscard]] LapseGuard& get_lapse_guard() { return session_.get_lapse_guard(); }
  [[nodiscard]] std::vector<ObjectId> list_incomplete_operands(
      std::uint64_t operation_id) const override {
    return files_.list_incomplete_operands(operation_id);
  }
  Task<Result<std::vector<ListedWriter>>> list_writers(Context context, ObjectId file) override {
    return client::list_writers(session_, start_call(context), file);
  }
  void set_pending_changes(bool has_pending_changes) override {
    files_.get_poller().set_pending_changes(has_pending_changes);
  }
  Task<void> confirm_fence(Context context, ObjectId file) override {
    return files_.confirm_fence(start_call(context).deadline, file);
  }
  Task<Result<void>> release_fences(Context context) override {
    return files_.release_fences(start_call(context));
  }
  Task<Result<Attributes>> wait_for_writers(Context context, Attributes file) override {
    return files_.wait_for_writers(start_call(context), file);
  }
  void set_lock_listener(std::function<Task<void>()> listener) override {
    files_.set_lock_listener(std::move(listener));
  }
  Task<Result<Attributes>> wait_for_unmapped_pages(Context context, ObjectId file) override {
    return files_.wait_for_unmapped_pages(start_call(context), file);
  }
  Task<Result<SizeLeasePointer>> acquire_size_lease(ObjectId file) override {
    return session_.get_size_leases().acquire_lease(file);
  }
  [[nodiscard]] SizeLeasePointer prepare_truncation_lease(ObjectId file) override {
    return session_.get_size_leases().prepare_truncation_lease(file);
  }
  Task<bool> prefetch_path(Context context, ObjectId directory, std::string path) override {
    return client::prefetch_path(session_, start_call(context), directory, std::move(path));
  }
  [[nodiscard]] std::unique_ptr<SizeWatch> watch_size(ObjectId file,
                                                      SizeWatch::Refresh refresh) override {
    return session_.get_size_watches().add_watch(file, std::move(refresh));
  }
  Task<std::vector<ObjectId>> confirm_size_watches(runtime::MonotonicTime deadline) override {
    return session_.get_size_watches().confirm_watches(deadline);
  }
  Task<Result<runtime::MonotonicTime>> pin_grant(Attributes file,
                                                 std::function<Task<void>()> end_use) override {
    LockLeases& locks = session_.get_lock_leases();
    if (const auto held = co_await locks.confirm_lease(file.id, runtime::kNoDeadline); !held)
      co_return held.error();
    const Credentials caller;
    const auto grant = CacheView(get_cache(), caller).find_attributes(file.id);
    if (!grant || grant->value.content_version != file.content_version)
      co_return runtime::MonotonicTime();
    const runtime::MonotonicTime end_time =
        session_.get_grant_pins().add_pin(file.id, grant->expiry, std::move(end_use));
    if (locks.get_lease(file.id) == 0) co_return end_time;
    co_return std::min(end_time, locks.get_next_expiry_time());
  }
  [[nodiscard]] std::unique_ptr<ExtendedFile> open_descriptor(const Attributes& file,
                                                              DescriptorOptions options) override {
    return client::open_descriptor(session_, files_, content_, file, std::move(options));
  }
  [[nodiscard]] bool has_buffered_writes(ObjectId object) const override {
    const auto state = files_.find(object);
    return state && !state->writer.get_buffer().is_empty();
  }
  [[nodiscard]] std::uint64_t get_loss_count(ObjectId file) const override {
    const auto state = files_.find(file);
    return state ? state->writer.get_errors().get_count() : 0;
  }
  [[nodiscard]] bool is_feature_active(protocol::Feature feature) const override {
    return session_.is_feature_active(feature);
  }
  [[nodiscard]] std::uint64_t get_lost_write_count() const override {
    return files_.get_lost_writes().get_loss_count();
  }
  Task<void> wait_for_cancelled_mutations() override {
    return session_.wait_for_cancelled_mutations();
  }
  [[nodiscard]] LockFence& get_lock_fence() override { return session_.get_lock_fence(); }

  [[nodiscard]] Recovery& get_recovery() override { return recovery_; }
  Task<void> close_cache() override {
    // The successor of a mount keeps its fences.
    std::vector<Task<void>> tasks;
    tasks.push_back(session_.close_cache());
    if (!files_.is_mount()) tasks.push_back(release_library_fences());
    co_await runtime::when_all(session_.get_loop(), std::move(tasks));
  }
  [[nodiscard]] ClientCounters get_counters() const override { return session_.get_counters(); }

  void retain(ObjectId object) override { open_reporter_.retain(object); }
  void release(ObjectId object) override { open_reporter_.release(object); }
  [[nodiscard]] runtime::Duration get_orphan_grace_period() const override {
    return session_.get_orphan_grace_period();
  }

  [[nodiscard]] const runtime::Principal& get_principal() const override {
    return session_.get_principal();
  }
  [[nodiscard]] TreeSnapshotReader& get_snapshot_reader() override { return snapshots_; }
  [[nodiscard]] ObjectId get_root() const override { return session_.get_root(); }

  [[nodiscard]] Handle get_handle(ObjectId object) const override {
    return {.file_system = session_.get_file_system(), .id = object};
  }

 private:
  Call start_call(Context& context) const {
    constexpr std::uint64_t kFirstSequence = 1;  // HostEpoch refuses it after any eviction.
    Call call = session_.start_call(std::move(context));
    if (eviction_guard_.may_precede_eviction(call.operation_id)) call.sequence = kFirstSequence;
    return call;
  }

  Task<void> release_library_fences() {
    std::ignore = co_await release_fences({.timeout = kFenceReleaseTimeout});
  }

  Task<Result<Attributes>> merge_attributes(runtime::MonotonicTime deadline,
                                            Task<Result<Attributes>> query) {
    const std::uint64_t sequence = files_.get_sequence();
    auto attributes = co_await query;
    if (attributes && files_.needs_drain_before_merge(*attributes)) {
      const Call call{.deadline = deadline};
      if (!co_await files_.drain(call, attributes->id)) co_return Error::kUnavailable;
    }
    if (attributes) files_.merge_attributes(*attributes, sequence);
    co_return attributes;
  }

  EvictionGuard eviction_guard_;
  Session session_;
  OpenReporter open_reporter_{session_};
  ContentReader content_{session_};
  TreeSnapshotReader snapshots_{session_};
  FileTable files_{session_, content_, open_reporter_};
  LockManager locks_;
  Recovery recovery_{session_, open_reporter_, files_, locks_};
};

}  // namespace

EvictionGuard& get_eviction_guard(ExtendedClient& client) {
  return dynamic_cast<ClusterClient&>(client).get_eviction_guard();
}

LapseGuard& get_lapse_guard(ExtendedClient& client) {
  return dynamic_cast<ClusterClient&>(client).get_lapse_guard();
}

std::unique_ptr<ExtendedClient> create_client(runtime::EventLoop& loop, runtime::Network& network,
                                              const ClientConfig& config,
                                              const ClientOptions& options,
                                              const ChunkClientDecorator& decorate_chunks) {
  return std::make_unique<ClusterClient>(loop, network, config, options, decorate_chunks);
}

}  // namespace tetherfs::client
