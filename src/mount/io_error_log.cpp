#include "mount/io_error_log.h"

#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "mount/mount_paths.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

constexpr std::chrono::milliseconds kPathTimeout{200};
// Read-ahead can fail tens of thousands of READs at once.
constexpr std::uint64_t kMaxLinesPerSecond = 100;

struct OperationRow {
  fuse_opcode opcode;
  std::string_view name;
  std::optional<std::size_t> name_offset{};  // Of the entry's name within the arguments.
};

constexpr auto kOperations = std::to_array<OperationRow>({
    {FUSE_LOOKUP, "lookup", 0},
    {FUSE_GETATTR, "stat"},
    {FUSE_SETATTR, "change of the attributes or the size"},
    {FUSE_READLINK, "readlink"},
    {FUSE_SYMLINK, "symlink", 0},
    {FUSE_MKNOD, "mknod", sizeof(fuse_mknod_in)},
    {FUSE_MKDIR, "mkdir", sizeof(fuse_mkdir_in)},
    {FUSE_UNLINK, "unlink", 0},
    {FUSE_RMDIR, "rmdir", 0},
    {FUSE_RENAME, "rename", sizeof(fuse_rename_in)},
    {FUSE_RENAME2, "rename", sizeof(fuse_rename2_in)},
    {FUSE_LINK, "link"},
    {FUSE_OPEN, "open"},
    {FUSE_CREATE, "open", sizeof(fuse_create_in)},
    {FUSE_TMPFILE, "open with O_TMPFILE"},
    {FUSE_READ, "read"},
    {FUSE_WRITE, "write"},
    {FUSE_FLUSH, "close"},
    {FUSE_FSYNC, "fsync"},
    {FUSE_FALLOCATE, "fallocate"},
    {FUSE_LSEEK, "lseek"},
    {FUSE_STATFS, "statfs"},
    {FUSE_OPENDIR, "opendir"},
    {FUSE_READDIR, "readdir"},
    {FUSE_GETLK, "lock test"},
    {FUSE_SETLK, "lock"},
    {FUSE_SETLKW, "lock"},
    {FUSE_GETXATTR, "getxattr"},
    {FUSE_SETXATTR, "setxattr"},
    {FUSE_LISTXATTR, "listxattr"},
    {FUSE_REMOVEXATTR, "removexattr"},
});

OperationRow find_operation(std::uint32_t opcode) {
  const auto* row = std::ranges::find(kOperations, opcode, &OperationRow::opcode);
  return row != kOperations.end() ? *row : OperationRow{{}, "operation"};
}

std::string quote_path(std::string_view path) {
  return fmt::format("\"{}\"", absl::Utf8SafeCHexEscape(std::string(path)));
}

Task<std::string> describe_operand(MountState& state, Operand operand) {
  const ObjectId object = state.nodes.get_object(operand.node);
  const std::vector handles{state.client.get_handle(object)};
  const Context context{.timeout = kPathTimeout};
  const auto paths =
      co_await resolve_mount_paths(state.client, context, state.nodes.get_root_object(), handles);
  if (const Result<std::string>& relative_path = paths.front()) {
    std::filesystem::path path = state.mountpoint;
    if (*relative_path != "/") path += *relative_path;
    if (!operand.name.empty()) path /= operand.name;
    co_return quote_path(path.native());
  }
  const std::string inode = fmt::format("inode {}", to_underlying(object));
  co_return operand.name.empty() ? inode : fmt::format("{} in {}", quote_path(operand.name), inode);
}

Task<void> count_errors_for_a_second(MountState& state) {
  const absl::Cleanup log_count = [&state] {
    const std::uint64_t count = std::exchange(state.recent_io_error_count, 0);
    if (count > kMaxLinesPerSecond)
      spdlog::warn("{} further calls failed with EIO within a second", count - kMaxLinesPerSecond);
  };
  co_await runtime::sleep_for(state.loop, std::chrono::seconds(1));
}

}  // namespace

Operand parse_operand(std::string_view upcall) {
  fuse_in_header header{};
  std::memcpy(&header, upcall.data(), sizeof header);
  const std::string_view arguments = upcall.substr(sizeof header);
  Operand operand{.node = header.nodeid};
  if (header.opcode == FUSE_LINK) std::memcpy(&operand.node, arguments.data(), sizeof operand.node);
  if (const auto offset = find_operation(header.opcode).name_offset)
    operand.name = arguments.substr(*offset, arguments.find('\0', *offset) - *offset);
  return operand;
}

Task<void> log_io_error(const Upcall& upcall, Operand operand, Error error) {
  MountState& state = upcall.get_state();
  std::string_view reason = state.files.take_failure_reason(operand.node);
  if (state.recent_io_error_count++ == 0) state.upcalls.spawn(count_errors_for_a_second(state));
  if (state.recent_io_error_count > kMaxLinesPerSecond) co_return;
  if (reason.empty() || error != Error::kUnavailable) reason = get_message(error);
  const std::string file = co_await describe_operand(state, std::move(operand));
  log_io_error(find_operation(upcall.get_header().opcode).name, file, reason);
}

void log_io_error(std::string_view operation, std::string_view file, std::string_view reason) {
  spdlog::warn("{} of {} fails with EIO: {}", operation, file, reason);
}

}  // namespace tetherfs::mount
