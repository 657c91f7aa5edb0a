#include "client/data/buffered_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/content_limits.h"
#include "client/data/file_reader.h"
#include "client/operations/queries.h"
#include "runtime/task_scope.h"
#include "runtime/timer.h"

namespace tetherfs::client {
namespace {

using Mutation = FileWriter::UnbufferedMutation;
using Release = FileWriter::Release;

// Outlasts a failover.
constexpr std::chrono::seconds kUnwrittenCloseTimeout{2};

// Unchanged bytes at the end must not extend the file.
void trim_unchanged_suffix(std::string& baseline, std::string& data) {
  const std::size_t length =
      data.rend() - std::mismatch(data.rbegin(), data.rend(), baseline.rbegin()).first;
  data.resize(length);
  baseline.resize(length);
}

class BufferedFile final : public ExtendedFile {
 public:
  // `is_writable` is set only for a descriptor of the mount, which has waited for other writers.
  BufferedFile(Session& session, FileTable& files, ContentReader& content, const Attributes& file,
               std::optional<ExternalCaches::Entry> cache, bool is_writable)
      : session_(session),
        files_(files),
        content_(content),
        id_(file.id),
        state_(files.open(file)),
        is_writable_descriptor_(is_writable),
        has_private_cache_(cache && cache->cache.is_writable && !cache->is_page_cache),
        follows_other_writers_(std::exchange(state_->is_new, false) || is_writable),
        is_writer_(is_writable || has_private_cache_) {
    if (is_writable_descriptor_) ++state_->writable_descriptor_count;
    // The library has no mode, so the first File of a created file counts as its writer.
    const bool is_page_cache = cache && cache->is_page_cache;
    has_fence_ = is_writable_descriptor_ ||
                 (follows_other_writers_ && !is_page_cache && state_->fence.is_held());
    set_fence_user(has_fence_);
    if (!cache) return;
    cache_position_ = external_caches_.add_cache(std::move(*cache));
    writer_.handle_cache_change();
  }
  BufferedFile(const BufferedFile&) = delete;
  BufferedFile& operator=(const BufferedFile&) = delete;
  ~BufferedFile() override {
    if (cache_position_) external_caches_.remove_cache(*cache_position_);
    if (is_writable_descriptor_) --state_->writable_descriptor_count;
    if (is_writer_ && state_->writable_descriptor_count == 0) writer_.request_release();
    if (is_writer_) writer_.handle_cache_change();
    set_fence_user(false);
    session_.get_cache().get_release_policy().record_use(id_);
  }

  Task<Result<std::string>> read(Context context, std::uint64_t offset,
                                 std::uint32_t length) override {
    offset = std::min(offset, kMaxFileBytes);
    const Call call = start_call(context);
    if (has_private_cache_ && !is_revoked()) {
      writer_.record_credentials(call.credentials);
      auto status = co_await acquire_fence(call);
      if (status) status = co_await follow_other_writers(call);
      if (status && !is_revoked()) status = co_await writer_.prepare_fill(call.deadline);
      if (!status) co_return status.error();
    }
    auto data = co_await files_.get_lock_leases().run_fenced(id_, call.deadline,
                                                             read_range(call, offset, length));
    // A writer would take a rerun's bytes for its own.
    if (is_writer_ && is_revoked()) co_return Error::kWriterRevoked;
    co_return data;
  }

  Task<Result<void>> write(Context context, std::uint64_t offset, std::string data) override {
    return buffer(std::move(context), offset, std::move(data), /*baseline=*/{});
  }

  Task<Result<void>> write_synchronously(Context context, std::uint64_t offset,
                                         std::string data) override {
    const auto status = co_await buffer(context, offset, std::move(data), /*baseline=*/{},
                                        /*is_synchronous=*/true);
    if (!status) co_return status;
    co_return co_await commit_synchronous_write(start_call(context));
  }

  Task<Result<void>> write_changes(Context context, std::uint64_t offset, std::string baseline,
                                   std::string data) override {
    if (baseline.size() != data.size()) co_return Error::kInvalidArgument;
    trim_unchanged_suffix(baseline, data);
    co_return co_await buffer(std::move(context), offset, std::move(data), std::move(baseline));
  }

  Task<Result<void>> append(Context context, std::string data) override {
    const Call call = start_call(context);
    if (const auto status = co_await acquire_fence(call); !status)
      co_return co_await fail_write(call, status.error());
    const WriterFence::Change running_change(state_->fence);
    const Mutation mutation = [&](RerunGuard guard) {
      WriteTarget target = get_write_target(guard);
      target.appends = true;
      return client::write(session_, call, target, 0, data);
    };
    const auto change =
        co_await commit_write(call, writer_.commit_unbuffered(call, running_change, mutation));
    if (!change) co_return change.error();
    append_end_offset_ = change->attributes.size;
    files_.get_lost_writes().record_append(id_, change->attributes.size - data.size(), data.size());
    co_return {};
  }

  Task<Result<void>> write_conditionally(Context context, std::uint64_t offset, std::string data,
                                         WriteCondition condition) override {
    const Call call = start_call(context);
    if (const auto status = co_await acquire_fence(call); !status)
      co_return co_await fail_write(call, status.error());
    const WriterFence::Change running_change(state_->fence);
    const Mutation mutation = [&](RerunGuard guard) {
      WriteTarget target = get_write_target(guard);
      target.expected_size = condition.expected_size;
      target.expected_change_time = condition.expected_change_time;
      target.max_truncation_time = condition.max_truncation_time;
      return client::write(session_, call, target, offset, data);
    };
    const auto change =
        co_await commit_write(call, writer_.commit_fenced(running_change, mutation));
    if (!change) co_return change.error();
    files_.get_lost_writes().record_write(id_, offset, data.size());
    co_return {};
  }

  std::optional<std::uint64_t> take_append_end_offset() override {
    return std::exchange(append_end_offset_, std::nullopt);
  }

  Task<Result<void>> flush(Context context) override {
    const Call call = start_call(context);
    const auto drained =
        co_await writer_.drain(call.deadline, state_->select_release(Release::kAlways));
    if (const auto status = get_status(); !status) {
      files_.get_lost_writes().acknowledge_loss(id_);
      co_return status;
    }
    if (!drained) co_return drained;
    co_return co_await files_.get_lost_writes().take_error(call, id_);
  }

  Task<Result<void>> flush_while_progressing(Context context) override {
    const WriteBuffer& buffer = writer_.get_buffer();
    while (true) {
      const std::uint64_t block_count = buffer.get_removed_block_count();
      const auto status = co_await flush(context);
      if (!status.has_error(Error::kUnavailable) || buffer.get_removed_block_count() == block_count)
        co_return status;
    }
  }

  Task<Result<void>> punch_hole(Context context, std::uint64_t offset,
                                std::uint64_t length) override {
    const Call call = start_call(context);
    const Mutation mutation = [&](RerunGuard guard) {
      return client::punch_hole(session_, call, get_write_target(guard), offset, length);
    };
    co_return co_await mutate(call, mutation);
  }

  Task<Result<void>> extend(Context context, std::uint64_t size) override {
    const Call call = start_call(context);
    const Mutation mutation = [&](RerunGuard guard) {
      return client::extend(session_, call, get_write_target(guard), size);
    };
    co_return co_await mutate(call, mutation);
  }

  Task<Result<std::optional<std::uint64_t>>> seek(Context context, std::uint64_t offset,
                                                  SeekTarget target) override {
    const Call call = start_call(context);
    if (const auto drained = co_await writer_.drain(call.deadline); !drained)
      co_return drained.error();
    co_return co_await reader_.seek(call, offset, target);
  }

  // Makes this a descriptor that a predecessor has opened, and that may have written.
  void restore(std::uint64_t error_count_at_open) {
    descriptor_.error_count_at_open = error_count_at_open;
    has_written_ = is_writable_descriptor_;
    if (is_revoked()) external_caches_.revoke_cache(cache_position_.value());
  }

  [[nodiscard]] std::uint64_t get_error_count_at_open() const override {
    return descriptor_.error_count_at_open;
  }

  Task<Result<void>> prepare_page_fill(Context context) override {
    if (is_writer_ && is_revoked()) co_return Error::kWriterRevoked;
    const auto status = co_await writer_.prepare_fill(start_call(context).deadline);
    // A reader is not affected by another descriptor that can no longer write.
    const bool is_final =
        status.has_error(Error::kWriterRevoked) || status.has_error(Error::kSealed);
    if (is_final && !is_writer_) co_return {};
    co_return status;
  }

  Task<void> write_back(Context context, std::uint64_t offset, std::string baseline,
                        std::string data) override {
    const Call call = start_call(context);
    trim_unchanged_suffix(baseline, data);
    Descriptor descriptor = descriptor_;
    descriptor.shares_pages = true;
    std::ignore = co_await writer_.write_back(call, descriptor, offset, data, baseline);
    // Any write-back may be that of a munmap(2). A predecessor may have buffered all of `data`.
    std::ignore = co_await writer_.drain_with_later_writes(call.deadline);
  }

  void record_lost_pages() override { writer_.record_lost_pages(); }

  Task<Result<void>> commit_writes(Context context) override {
    const bool may_have_bytes = has_written_ || external_caches_.needs_registration();
    if (!may_have_bytes) context.timeout = kUnwrittenCloseTimeout;
    const auto drained =
        co_await writer_.drain(start_call(context).deadline, Release::kAfterWrites);
    const auto status = get_status();
    co_return status&& may_have_bytes ? drained : status;
  }

  void keep_fence(const Credentials& credentials) override {
    state_->fence.enable(credentials);
    set_fence_user(true);
    has_fence_ = state_->fence.is_held();
  }

  Task<void> release_fence() override {
    if (!is_fence_user_) co_return;
    set_fence_user(false);
    has_fence_ = false;
    std::ignore = co_await state_->fence.wait_for_release(session_.get_loop().get_monotonic_time() +
                                                          kFenceReleaseTimeout);
  }

  Task<Result<void>> prepare_truncation(Context context) override {
    const Call call = start_call(context);
    if (const auto status = co_await acquire_fence(call); !status) co_return status;
    const WriterFence::Change running_change(state_->fence);
    co_return co_await prepare_mutation(call);
  }

  [[nodiscard]] bool is_revoked() const override {
    return writer_.get_errors().is_revoked(descriptor_.error_count_at_open);
  }

 private:
  Call start_call(Context& context) const { return session_.start_call(std::move(context)); }

  [[nodiscard]] Result<void> get_status() const {
    return writer_.get_errors().get_status(descriptor_.error_count_at_open);
  }

  Task<Result<void>> commit_synchronous_write(Call call) {
    const auto drained =
        co_await writer_.drain(call.deadline, state_->select_release(Release::kAlways));
    const auto status = get_status();
    co_return status ? drained : status;
  }

  [[nodiscard]] WriteTarget get_write_target(RerunGuard guard) const {
    return {.file = id_,
            .lease = files_.get_lock_leases().get_write_lease(id_),
            .max_truncation_time = guard.max_truncation_time,
            .fence = guard.fence};
  }

  Task<Result<std::string>> read_range(const Call& call, std::uint64_t offset,
                                       std::uint32_t length) {
    const WriteBuffer& buffer = writer_.get_buffer();
    const std::uint64_t buffered_end_offset =
        std::clamp(buffer.get_end_offset(), offset, offset + length);
    if (!buffer.is_empty() && buffer.has_only_writes_of(descriptor_.id)) {
      const std::uint64_t extent_epoch = get_read_epoch();
      const std::vector<WriteBuffer::Piece> pieces = buffer.copy_range(offset, length);
      auto data = co_await reader_.read_while_writing(call, offset, length, extent_epoch,
                                                      buffer.get_end_offset());
      if (!data || (pieces.empty() && offset + data->size() >= buffered_end_offset)) co_return data;
      // During or after a commit, and after a truncation, `data` may be newer than `pieces`.
      if (get_read_epoch() == extent_epoch && !writer_.is_committing()) {
        data->resize(std::max(data->size(), buffered_end_offset - offset));
        for (const auto& piece : pieces)
          data->replace(piece.offset - offset, piece.data.size(), piece.data);
        files_.get_inputs().record_read(id_);
        co_return data;
      }
    } else if (!buffer.has_overlap(offset, length)) {
      auto data = co_await reader_.read(call, offset, length, get_read_epoch());
      if (!data || offset + data->size() >= buffered_end_offset) co_return data;
    }
    if (const auto drained = co_await writer_.drain(call.deadline); !drained)
      co_return drained.error();
    co_return co_await reader_.read(call, offset, length, get_read_epoch());
  }

  // A lock may guard any file, so no extents are used across a grant.
  [[nodiscard]] std::uint64_t get_read_epoch() const {
    return state_->cache.get_extent_epoch() + files_.get_revalidation_count();
  }

  void set_fence_user(bool is_user) {
    if (std::exchange(is_fence_user_, is_user) == is_user) return;
    if (is_user) {
      state_->fence.add_user();
      if (!files_.is_mount()) files_.get_recent_outputs().add_file(state_->cache.get_attributes());
    } else {
      state_->fence.remove_user();
    }
  }

  // Client::open_file sends no request, so this and the next function precede the first change.
  Task<Result<void>> acquire_fence(const Call& call) {
    if (has_fence_ || is_revoked()) co_return {};
    const runtime::MonotonicTime start_time = session_.get_loop().get_monotonic_time();
    if (const auto loaded = co_await session_.load_cluster_map(call.deadline); !loaded)
      co_return loaded;
    state_->fence.enable(call.credentials);
    set_fence_user(true);
    const auto status = co_await writer_.acquire_fence(call, start_time);
    if (status) has_fence_ = true;
    co_return status;
  }

  Task<Result<void>> follow_other_writers(const Call& call) {
    if (follows_other_writers_ || is_revoked()) co_return {};
    const std::uint64_t start_sequence = files_.get_sequence();
    auto file = co_await get_attributes(session_, call, id_, Via::kDescriptor);
    if (!file) co_return file.error();
    files_.merge_attributes(*file, start_sequence);
    if (file = co_await files_.wait_for_writers(call, *file); !file) co_return file.error();
    follows_other_writers_ = is_writer_ = true;
    co_return {};
  }

  Task<Result<void>> buffer(Context context, std::uint64_t offset, std::string data,
                            std::string baseline, bool is_synchronous = false) {
    if (!is_valid_range(offset, data.size())) co_return Error::kFileTooLarge;
    if (data.empty()) co_return get_status();
    const Call call = start_call(context);
    is_writer_ = has_written_ = true;
    Descriptor descriptor = descriptor_;
    descriptor.is_synchronous = is_synchronous;
    Result<void> status;
    if (has_private_cache_ && (!baseline.empty() || external_caches_.is_storing())) {
      status = co_await writer_.write_back(call, descriptor_, offset, data, baseline);
    } else {
      if (!has_fence_) status = co_await acquire_fence(call);
      std::optional<WriterFence::Change> first_change;
      if (status && !follows_other_writers_) {
        first_change.emplace(state_->fence);
        status = co_await follow_other_writers(call);
      }
      if (!status) co_return co_await fail_write(call, status.error());
      status = co_await writer_.write(call, descriptor, offset, data, baseline);
    }
    // The commit may clear these bits, and a stat after the write must show that.
    if (status && (state_->cache.get_attributes().mode & (S_ISUID | S_ISGID)) != 0) {
      status = co_await writer_.drain(call.deadline);
      if (const auto committed = get_status(); !committed) co_return committed;
    }
    co_return status;
  }

  // Runs `commit`, which stores bytes without buffering them.
  Task<Result<FileChange>> commit_write(const Call& call, Task<Result<FileChange>> commit) {
    if (const auto prepared = co_await prepare_mutation(call); !prepared)
      co_return co_await fail_write(call, prepared.error());
    if (const auto status = get_status(); !status)
      co_return co_await fail_write(call, status.error());
    const auto change = co_await files_.apply_change(call, id_, std::move(commit));
    if (change || change.has_error(Error::kWouldBlock)) co_return change;
    co_return co_await fail_write(call, change.error());
  }

  // Returns `error`, for a write that has failed outside FileWriter::write.
  Task<Error> fail_write(const Call& call, Error error) {
    writer_.record_credentials(call.credentials);
    co_await writer_.handle_failed_write(call, descriptor_, error);
    co_return error;
  }

  // An unbuffered mutation names no registration, so the client must notice the revocation of one.
  Task<Result<void>> prepare_mutation(const Call& call) {
    auto status = co_await follow_other_writers(call);
    if (status) status = co_await writer_.drain(call.deadline);
    if (status) status = co_await writer_.wait_until_confirmed(call.deadline);
    if (is_revoked()) co_return Error::kWriterRevoked;
    co_return status;
  }

  Task<Result<void>> mutate(const Call& call, const Mutation& mutation) {
    if (const auto status = co_await acquire_fence(call); !status) co_return status;
    const WriterFence::Change running_change(state_->fence);
    if (const auto status = co_await prepare_mutation(call); !status) co_return status;
    const auto attributes = co_await files_.mutate(
        call, id_, writer_.commit_unbuffered(call, running_change, mutation));
    if (!attributes) co_return attributes.error();
    co_return {};
  }

  Session& session_;
  FileTable& files_;
  ContentReader& content_;
  const ObjectId id_;
  const std::shared_ptr<FileState> state_;
  FileWriter& writer_ = state_->writer;
  ExternalCaches& external_caches_ = state_->cache.get_external_caches();
  Descriptor descriptor_ = files_.make_descriptor(*state_);
  const bool is_writable_descriptor_;
  const bool has_private_cache_;  // A writable one, which is filled by `read`.
  bool follows_other_writers_;
  bool is_writer_;
  bool has_written_ = false;
  bool has_fence_ = false;  // It needs no acquisition, which the servers may also have refused.
  bool is_fence_user_ = false;
  std::optional<std::uint64_t> append_end_offset_;
  std::optional<ExternalCaches::Position> cache_position_;
  FileReader reader_{content_, id_};
};

}  // namespace

std::unique_ptr<File> open_buffered_file(Session& session, FileTable& files, ContentReader& content,
                                         const Attributes& file,
                                         std::optional<ExternalCache> cache) {
  std::optional<ExternalCaches::Entry> entry;
  if (cache) entry = {.cache = std::move(*cache)};
  return std::make_unique<BufferedFile>(session, files, content, file, std::move(entry),
                                        /*is_writable=*/false);
}

std::unique_ptr<ExtendedFile> open_descriptor(Session& session, FileTable& files,
                                              ContentReader& content, const Attributes& file,
                                              DescriptorOptions options) {
  ExternalCaches::Entry entry{.cache = std::move(options.cache),
                              .is_page_cache = true,
                              .on_change = std::move(options.on_change)};
  files.mark_as_mount();
  const auto state = files.open(file);
  if (options.is_writable) {
    state->writer.record_credentials(options.credentials);
    state->fence.enable(options.credentials);
  }
  auto descriptor = std::make_unique<BufferedFile>(session, files, content, file, std::move(entry),
                                                   options.is_writable);
  if (options.restored_error_count) descriptor->restore(*options.restored_error_count);
  return descriptor;
}

}  // namespace tetherfs::client
