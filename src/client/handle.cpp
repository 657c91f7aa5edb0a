#include "tetherfs/handle.h"

#include <xxhash.h>

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include "base/big_endian.h"
#include "base/ids.h"

// A handle is a version byte, then three big-endian 64-bit fields: the file system id, the object
// id, and the XXH3 checksum of all bytes before it.
namespace tetherfs {
namespace {

constexpr char kHandleVersion = 1;
constexpr std::size_t kFileSystemOffset = 1;
constexpr std::size_t kObjectOffset = 9;
constexpr std::size_t kHandleBytes = 25;

}  // namespace

std::string encode_handle(const Handle& handle) {
  std::string bytes(1, kHandleVersion);
  append_big_endian(bytes, to_underlying(handle.file_system));
  append_big_endian(bytes, to_underlying(handle.id));
  append_big_endian(bytes, XXH3_64bits(bytes.data(), bytes.size()));
  return absl::BytesToHexString(bytes);
}

Result<Handle> decode_handle(std::string_view text) {
  if (text.size() != 2 * kHandleBytes || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return Error::kInvalidHandle;
  }
  const std::string bytes = absl::HexStringToBytes({text.data(), text.size()});
  const std::string_view fields = bytes;
  const Handle handle{
      .file_system = FileSystemId{read_big_endian(fields.substr(kFileSystemOffset))},
      .id = ObjectId{read_big_endian(fields.substr(kObjectOffset))}};
  // Comparing the encodings checks the version and the checksum.
  if (encode_handle(handle) != text) return Error::kInvalidHandle;
  return handle;
}

}  // namespace tetherfs
