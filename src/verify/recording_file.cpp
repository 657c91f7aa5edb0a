#include "verify/recording_file.h"

#include <utility>

namespace tetherfs::verify {
namespace {

class RecordingFile final : public File {
 public:
  RecordingFile(CallRecorder recorder, ObjectId id, std::unique_ptr<File> file)
      : recorder_(recorder), id_(id), file_(std::move(file)) {}

  Task<Result<std::string>> read(Context context, std::uint64_t offset,
                                 std::uint32_t length) override {
    return file_->read(std::move(context), offset, length);
  }

  Task<Result<void>> write(Context context, std::uint64_t offset, std::string data) override {
    return file_->write(std::move(context), offset, std::move(data));
  }

  Task<Result<void>> flush(Context context) override { return file_->flush(std::move(context)); }

  Task<Result<void>> append(Context context, std::string data) override {
    return recorder_.record_call(context.credentials, calls::Append{id_, data},
                                 file_->append(context, data));
  }

  Task<Result<void>> punch_hole(Context context, std::uint64_t offset,
                                std::uint64_t length) override {
    return recorder_.record_call(context.credentials, calls::PunchHole{id_, offset, length},
                                 file_->punch_hole(context, offset, length));
  }

  Task<Result<void>> extend(Context context, std::uint64_t size) override {
    return recorder_.record_call(context.credentials, calls::Extend{id_, size},
                                 file_->extend(context, size));
  }

  Task<Result<std::optional<std::uint64_t>>> seek(Context context, std::uint64_t offset,
                                                  SeekTarget target) override {
    return recorder_.record_call(context.credentials, calls::Seek{id_, offset, target},
                                 file_->seek(context, offset, target));
  }

 private:
  CallRecorder recorder_;
  ObjectId id_;
  std::unique_ptr<File> file_;
};

}  // namespace

std::unique_ptr<File> make_recording_file(CallRecorder recorder, ObjectId id,
                                          std::unique_ptr<File> file) {
  recorder.opened_at = recorder.history.get_next_event();
  return std::make_unique<RecordingFile>(recorder, id, std::move(file));
}

}  // namespace tetherfs::verify
