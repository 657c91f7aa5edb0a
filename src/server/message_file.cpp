#include "server/message_file.h"

#include <xxhash.h>

#include <algorithm>
#include <string_view>

#include <fmt/format.h>

#include "base/big_endian.h"
#include "tetherfs/result.h"

namespace tetherfs::server {
namespace {

constexpr std::size_t kChecksumBytes = sizeof(XXH64_hash_t);

std::string prepend_checksum(std::string_view payload) {
  std::string content;
  append_big_endian(content, XXH3_64bits(payload.data(), payload.size()));
  return content.append(payload);
}

}  // namespace

void write_message_file(runtime::Disk& disk, const std::string& name,
                        const google::protobuf::MessageLite& message) {
  const std::string temporary_name = name + ".tmp";
  const std::unique_ptr<runtime::File> file = disk.open_file(temporary_name);
  file->truncate(0);
  file->write_at(0, prepend_checksum(message.SerializeAsString()));
  file->sync();
  disk.rename_file(temporary_name, name);
  disk.sync_directory();
}

void read_message_file(runtime::Disk& disk, const std::string& name,
                       google::protobuf::MessageLite& message) {
  if (!std::ranges::binary_search(disk.list_files(), name)) {
    throw SetupError(fmt::format("{}: the file is missing", disk.get_path(name)));
  }
  const std::unique_ptr<runtime::File> file = disk.open_file(name);
  std::string content(file->get_size(), '\0');
  content.resize(file->read_at(0, content));
  const std::string payload = content.substr(std::min(kChecksumBytes, content.size()));
  if (content != prepend_checksum(payload) || !message.ParseFromString(payload)) {
    throw SetupError(
        fmt::format("{}: the file is damaged: checksum mismatch", disk.get_path(name)));
  }
}

}  // namespace tetherfs::server
