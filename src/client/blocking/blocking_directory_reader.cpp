#include "tetherfs/blocking_directory_reader.h"

namespace tetherfs {
namespace {

Task<std::unique_ptr<DirectoryReader>> open_reader(Client& client, const Context& context,
                                                   ObjectId directory,
                                                   const ListingOptions& options) {
  co_return client.open_directory(context, directory, options);
}

Task<void> close_reader(std::unique_ptr<DirectoryReader>& reader) {
  reader.reset();
  co_return;
}

}  // namespace

BlockingDirectoryReader::BlockingDirectoryReader(ClientThread& thread, const Context& context,
                                                 ObjectId directory, const ListingOptions& options)
    : thread_(thread),
      reader_(thread
                  .submit([&](Client& client) {
                    return open_reader(client, context, directory, options);
                  })
                  .get()) {}

BlockingDirectoryReader::~BlockingDirectoryReader() {
  if (reader_) thread_.submit([this](Client& /*client*/) { return close_reader(reader_); }).wait();
}

Result<DirectoryPage> BlockingDirectoryReader::read_page() {
  return thread_.submit([this](Client& /*client*/) { return reader_->read_page(); }).get();
}

}  // namespace tetherfs
