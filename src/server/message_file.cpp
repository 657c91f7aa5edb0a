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

bool try_read_message_file(runtime::Disk& disk, const std::string& name,
                           google::protobuf::MessageLite& message) {
  message.Clear();
  if (!disk.has_file(name)) return false;
  const std::unique_ptr<runtime::File> file = disk.open_for_reading(name);
  std::string content(file->get_size(), '\0');
  content.resize(file->read_at(0, content));
  const std::string payload = content.substr(std::min(kChecksumBytes, content.size()));
  return content == prepend_checksum(payload) && message.ParseFromString(payload);
}

void read_message_file(runtime::Disk& disk, const std::string& name,
                       google::protobuf::MessageLite& message) {
  if (try_read_message_file(disk, name, message)) return;
  throw SetupError(fmt::format("{}: the file is {}", disk.get_path(name),
                               disk.has_file(name) ? "corrupt: checksum mismatch" : "missing"));
}

}  // namespace tetherfs::server
