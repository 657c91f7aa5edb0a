#pragma once

#include <memory>

#include "tetherfs/client_thread.h"
#include "tetherfs/directory_reader.h"

namespace tetherfs {

// Runs the operations of DirectoryReader, which documents them, and waits for each result. For one
// thread at a time.
class BlockingDirectoryReader {
 public:
  // `thread` must outlive this object.
  BlockingDirectoryReader(ClientThread& thread, const Context& context, ObjectId directory,
                          const ListingOptions& options);
  BlockingDirectoryReader(BlockingDirectoryReader&&) = default;
  ~BlockingDirectoryReader();

  Result<DirectoryPage> read_page();
  [[nodiscard]] bool is_snapshot() const { return reader_->is_snapshot(); }

 private:
  ClientThread& thread_;
  std::unique_ptr<DirectoryReader> reader_;  // Created, read and destroyed on `thread_`.
};

}  // namespace tetherfs
