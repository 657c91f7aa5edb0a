#include "verify/recording_directory_reader.h"

#include <optional>
#include <utility>

namespace tetherfs::verify {
namespace {

class RecordingDirectoryReader final : public DirectoryReader {
 public:
  RecordingDirectoryReader(CallRecorder recorder, Credentials credentials,
                           calls::ReadDirectory call, std::unique_ptr<DirectoryReader> reader)
      : recorder_(recorder),
        credentials_(std::move(credentials)),
        call_(call),
        reader_(std::move(reader)) {}

  Task<Result<DirectoryPage>> read_page() override {
    return listing_index_ ? read_later_page(*listing_index_) : read_first_page();
  }

  // The history has one contiguous range of cookies per listing.
  void seek_after(std::uint64_t cookie) override {
    reader_->seek_after(cookie);
    call_.after_cookie = cookie;
    is_contiguous_ = !listing_index_;
  }

 private:
  Task<Result<DirectoryPage>> read_first_page() {
    HistoryRecorder& history = recorder_.history;
    const std::size_t index =
        history.record_invocation(recorder_.client_label, credentials_, call_);
    Result<DirectoryPage> page = co_await reader_->read_page();
    history.record_return(index, to_reply(page));
    if (page) listing_index_ = index;
    co_return page;
  }

  Task<Result<DirectoryPage>> read_later_page(std::size_t index) {
    Result<DirectoryPage> page = co_await reader_->read_page();
    if (page && is_contiguous_) recorder_.history.extend_listing(index, *page);
    co_return page;
  }

  CallRecorder recorder_;
  Credentials credentials_;
  calls::ReadDirectory call_;
  std::unique_ptr<DirectoryReader> reader_;
  std::optional<std::size_t> listing_index_;
  bool is_contiguous_ = true;
};

}  // namespace

std::unique_ptr<DirectoryReader> make_recording_reader(CallRecorder recorder,
                                                       Credentials credentials,
                                                       calls::ReadDirectory call,
                                                       std::unique_ptr<DirectoryReader> reader) {
  return std::make_unique<RecordingDirectoryReader>(recorder, std::move(credentials), call,
                                                    std::move(reader));
}

}  // namespace tetherfs::verify
