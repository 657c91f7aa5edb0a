#include "runtime/net/spill_queue.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <span>
#include <system_error>

#include "base/logger.h"

namespace tetherfs::runtime {
namespace {

using RecordLength = std::uint64_t;

// Not every file system supports O_TMPFILE.
FileDescriptor create_unnamed_file(const std::filesystem::path& directory) {
  std::string path = directory / "tetherfs-spill-XXXXXX";
  FileDescriptor file(::mkostemp(path.data(), O_CLOEXEC));
  if (file.is_open()) ::unlink(path.c_str());
  return file;
}

// Calls `transfer`, which is pread or pwrite, until all of `bytes` are done. Advances `offset`.
template <typename Transfer, typename Byte>
bool transfer_all(Transfer transfer, const FileDescriptor& file, std::span<Byte> bytes,
                  std::uint64_t& offset) {
  while (!bytes.empty()) {
    const ssize_t byte_count =
        transfer(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (byte_count == 0) errno = EIO;
    if (byte_count <= 0) return false;
    bytes = bytes.subspan(byte_count);
    offset += byte_count;
  }
  return true;
}

void log_failure(std::string_view action, const std::filesystem::path& directory) {
  get_logger().warn("cannot {} a temporary file in {}: {}", action, directory.string(),
                    std::generic_category().message(errno));
}

}  // namespace

bool SpillQueue::push_record(std::string_view record) {
  if (!file_.is_open()) file_ = create_unnamed_file(directory_);
  const RecordLength length = record.size();
  std::uint64_t offset = write_offset_;
  if (!file_.is_open() ||
      !transfer_all(::pwrite, file_, std::as_bytes(std::span(&length, 1)), offset) ||
      !transfer_all(::pwrite, file_, std::span(record), offset)) {
    log_failure("write", directory_);
    return false;
  }
  write_offset_ = offset;
  return true;
}

std::optional<std::string> SpillQueue::pop_record() {
  RecordLength length = 0;
  std::uint64_t offset = read_offset_;
  const bool has_length =
      transfer_all(::pread, file_, std::as_writable_bytes(std::span(&length, 1)), offset);
  std::string record(has_length ? length : 0, '\0');
  if (!has_length || !transfer_all(::pread, file_, std::span(record), offset)) {
    log_failure("read", directory_);
    return std::nullopt;
  }
  read_offset_ = offset;
  if (is_empty()) clear();
  return record;
}

void SpillQueue::clear() {
  file_ = FileDescriptor();
  read_offset_ = write_offset_ = 0;
}

}  // namespace tetherfs::runtime
