#pragma once

#include <memory>
#include <utility>

#include "tetherfs/client_thread.h"
#include "tetherfs/file.h"

namespace tetherfs {

// Runs the operations of File, which documents them, and waits for each result. Thread-safe.
class BlockingFile {
 public:
  // Every call uses `context`. `thread` must outlive this object.
  BlockingFile(ClientThread& thread, Context context, const Attributes& file);
  BlockingFile(BlockingFile&&) = default;
  // Waits for buffered writes, as flush does, but cannot report an error.
  ~BlockingFile();

  Result<std::string> read(std::uint64_t offset, std::uint32_t length) {
    return call(&File::read, offset, length);
  }
  Result<void> write(std::uint64_t offset, std::string data) {
    return call(&File::write, offset, std::move(data));
  }
  Result<void> append(std::string data) { return call(&File::append, std::move(data)); }
  Result<void> flush() { return call(&File::flush); }
  Result<void> punch_hole(std::uint64_t offset, std::uint64_t length) {
    return call(&File::punch_hole, offset, length);
  }
  Result<void> extend(std::uint64_t size) { return call(&File::extend, size); }
  Result<std::optional<std::uint64_t>> seek(std::uint64_t offset, SeekTarget target) {
    return call(&File::seek, offset, target);
  }

 private:
  template <typename Value, typename... Parameters, typename... Arguments>
  Value call(Task<Value> (File::*operation)(Context, Parameters...), Arguments&&... arguments) {
    const auto start_operation = [&](Client& /*client*/) {
      return (*file_.*operation)(context_, std::forward<Arguments>(arguments)...);
    };
    return thread_.submit(start_operation).get();
  }

  ClientThread& thread_;
  Context context_;
  ObjectId id_;
  std::unique_ptr<File> file_;  // Created, used and destroyed on `thread_`.
};

}  // namespace tetherfs
