#include "client/data/buffered_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <utility>

#include "client/data/file_reader.h"

namespace tetherfs::client {
namespace {

class BufferedFile final : public File {
 public:
  BufferedFile(Session& session, FileTable& files, ContentReader& content, const Attributes& file,
               std::optional<ExternalCache> cache)
      : session_(session),
        files_(files),
        content_(content),
        id_(file.id),
        state_(files.open(file)) {
    writer_->abandons_overdue_writes = cache && cache->write_back;
    if (cache) cache_registration_ = files_.add_external_cache(*state_, std::move(*cache));
    // A failure that nobody has seen is reported even to a File that is opened later.
    const auto& failure = state_->failure;
    if (failure && failure->is_reported) ignored_failure_ = failure->sequence;
  }
  BufferedFile(const BufferedFile&) = delete;
  BufferedFile& operator=(const BufferedFile&) = delete;
  ~BufferedFile() override {
    if (cache_registration_) files_.remove_external_cache(*state_, *cache_registration_);
    session_.get_cache().get_release_policy().record_use(id_);
  }

  Task<Result<std::string>> read(Context context, std::uint64_t offset,
                                 std::uint32_t length) override {
    offset = std::min(offset, kMaxFileBytes);
    const Call call = start_call(context);
    co_return co_await files_.get_lock_leases().run_fenced(id_, call.deadline,
                                                           read_range(call, offset, length));
  }

  Task<Result<void>> write(Context context, std::uint64_t offset, std::string data) override {
    return buffer(std::move(context), offset, std::move(data), /*baseline=*/{},
                  /*max_truncation_time=*/std::nullopt);
  }

  Task<Result<void>> write_changes(Context context, std::uint64_t offset, std::string baseline,
                                   std::string data) override {
    return write_page_changes(std::move(context), offset, std::move(baseline), std::move(data),
                              /*read_change_time=*/std::nullopt);
  }

  Task<Result<void>> write_page_changes(Context context, std::uint64_t offset, std::string baseline,
                                        std::string data,
                                        std::optional<Timestamp> read_change_time) {
    if (baseline.size() != data.size()) co_return Error::kInvalidArgument;
    // Unchanged bytes at the end must not extend the file.
    const std::size_t length =
        data.rend() - std::mismatch(data.rbegin(), data.rend(), baseline.rbegin()).first;
    data.resize(length);
    baseline.resize(length);
    if (length > 0) files_.record_write_back(*state_);
    std::optional<Timestamp> max_truncation_time;
    if (read_change_time && state_->buffer.get_reporter().is_enabled())
      max_truncation_time = state_->outage_tracker.get_max_truncation_time(*read_change_time);
    co_return co_await buffer(std::move(context), offset, std::move(data), std::move(baseline),
                              max_truncation_time);
  }

  Task<Result<void>> append(Context context, std::string data) override {
    const Call call = start_call(context);
    if (const auto flushed = co_await flush(call); !flushed) co_return flushed;
    WriteTarget target = get_write_target();
    target.appends = true;
    co_return co_await mutate(call, client::write(session_, call, target, 0, std::move(data)));
  }

  Task<Result<void>> flush(Context context) override {
    co_return co_await flush(start_call(context));
  }

  Task<Result<void>> punch_hole(Context context, std::uint64_t offset,
                                std::uint64_t length) override {
    const Call call = start_call(context);
    co_return co_await mutate(
        call, client::punch_hole(session_, call, get_write_target(), offset, length));
  }

  Task<Result<void>> extend(Context context, std::uint64_t size) override {
    const Call call = start_call(context);
    co_return co_await mutate(call, client::extend(session_, call, get_write_target(), size));
  }

  Task<Result<std::optional<std::uint64_t>>> seek(Context context, std::uint64_t offset,
                                                  SeekTarget target) override {
    const Call call = start_call(context);
    if (const auto drained = co_await files_.drain(call, id_); !drained) co_return drained.error();
    co_return co_await content_.seek(call, id_, offset, target);
  }

  void abandon_writes(WriteCondition condition) {
    state_->buffer.abandon_writes(*writer_, condition, state_->committed.attributes);
  }

 private:
  Call start_call(Context& context) const { return session_.start_call(std::move(context)); }

  [[nodiscard]] WriteTarget get_write_target() const {
    return {.file = id_, .lease = files_.get_lock_leases().get_write_lease(id_)};
  }

  Task<Result<std::string>> read_range(const Call& call, std::uint64_t offset,
                                       std::uint32_t length) {
    const WriteBuffer& buffer = state_->buffer;
    const std::uint64_t buffered_end_offset =
        std::clamp(buffer.get_end_offset(), offset, offset + length);
    if (!buffer.is_empty() && buffer.has_only_writes_of(*writer_)) {
      const std::uint64_t cache_epoch = state_->cache_epoch;
      const std::vector<WriteBuffer::Piece> pieces = buffer.copy_range(offset, length);
      auto data = co_await reader_.read(call, offset, length, cache_epoch);
      if (!data || (pieces.empty() && offset + data->size() >= buffered_end_offset)) co_return data;
      // After a commit or a truncation, `data` may be newer than `pieces`.
      if (state_->cache_epoch == cache_epoch) {
        data->resize(std::max(data->size(), buffered_end_offset - offset));
        for (const auto& piece : pieces)
          data->replace(piece.offset - offset, piece.data.size(), piece.data);
        files_.record_buffered_read(id_);
        co_return data;
      }
    } else if (!buffer.has_overlap(offset, length)) {
      auto data = co_await reader_.read(call, offset, length, state_->cache_epoch);
      if (!data || offset + data->size() >= buffered_end_offset) co_return data;
    }
    if (const auto drained = co_await files_.drain(call, id_); !drained) co_return drained.error();
    co_return co_await reader_.read(call, offset, length, state_->cache_epoch);
  }

  Result<void> report_failure() {
    auto& failure = state_->failure;
    if (!failure || failure->sequence == ignored_failure_) return {};
    failure->is_reported = true;
    return failure->error;
  }

  Task<Result<void>> buffer(Context context, std::uint64_t offset, std::string data,
                            std::string baseline, std::optional<Timestamp> max_truncation_time) {
    if (!is_valid_range(offset, data.size())) co_return Error::kFileTooLarge;
    if (const auto status = report_failure(); !status) co_return status;
    const Call call = start_call(context);
    auto status =
        co_await files_.write(call, state_, writer_, offset, data, baseline, max_truncation_time);
    // The commit may clear these bits, and a stat after the write must show that.
    if (status && (state_->committed.attributes.mode & (S_ISUID | S_ISGID)) != 0) {
      status = co_await files_.drain(call, id_);
    }
    if (const auto reported = report_failure(); !reported) co_return reported;
    co_return status;
  }

  Task<Result<void>> flush(const Call& call) {
    const auto drained = co_await files_.drain(call, id_);
    const auto status = report_failure();
    co_return status ? drained : status;
  }

  Task<Result<void>> mutate(const Call& call, Task<Result<Attributes>> mutation) {
    const auto attributes = co_await files_.mutate(call, id_, std::move(mutation));
    if (!attributes) co_return attributes.error();
    co_return {};
  }

  Session& session_;
  FileTable& files_;
  ContentReader& content_;
  const ObjectId id_;
  const std::shared_ptr<FileState> state_;
  const std::shared_ptr<Writer> writer_ = std::make_shared<Writer>();
  std::optional<FileTable::CacheRegistration> cache_registration_;
  std::uint64_t ignored_failure_ = 0;  // A WriteFailure::sequence.
  FileReader reader_{content_, id_, state_->read_change_time};
};

}  // namespace

std::unique_ptr<File> open_buffered_file(Session& session, FileTable& files, ContentReader& content,
                                         const Attributes& file,
                                         std::optional<ExternalCache> cache) {
  return std::make_unique<BufferedFile>(session, files, content, file, std::move(cache));
}

Task<Result<void>> write_page_changes(File& file, Context context, std::uint64_t offset,
                                      std::string baseline, std::string data,
                                      std::optional<Timestamp> read_change_time) {
  return dynamic_cast<BufferedFile&>(file).write_page_changes(
      std::move(context), offset, std::move(baseline), std::move(data), read_change_time);
}

void abandon_writes(File& file, WriteCondition condition) {
  dynamic_cast<BufferedFile&>(file).abandon_writes(condition);
}

}  // namespace tetherfs::client
