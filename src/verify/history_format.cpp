#include "verify/history_format.h"

#include <array>
#include <vector>

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/ids.h"
#include "base/whiteout.h"
#include "verify/model/tree.h"

namespace tetherfs::verify {
namespace {

using Fields = std::vector<std::string>;

// In the order of the alternatives of Call.
constexpr auto kCallNames = std::to_array<std::string_view>({"lookup_entry",
                                                             "lookup",
                                                             "lookup_path",
                                                             "read_directory",
                                                             "create_file",
                                                             "create_directory",
                                                             "create_symlink",
                                                             "create_link",
                                                             "unlink",
                                                             "remove_directory",
                                                             "rename",
                                                             "get_attributes",
                                                             "set_attributes",
                                                             "check_access",
                                                             "read",
                                                             "read_file",
                                                             "write",
                                                             "read_symlink",
                                                             "get_parent",
                                                             "resolve_path",
                                                             "create_special_file",
                                                             "append",
                                                             "punch_hole",
                                                             "extend",
                                                             "seek",
                                                             "get_xattr",
                                                             "list_xattrs",
                                                             "set_xattr",
                                                             "set_lock",
                                                             "test_lock"});
static_assert(kCallNames.size() == std::variant_size_v<Call>);

std::string quote_content(std::string_view content) {
  constexpr std::size_t kMaxShownBytes = 64;
  if (content.size() <= kMaxShownBytes) return quote_bytes(content);
  return fmt::format("{}... ({} bytes)", quote_bytes(content.substr(0, kMaxShownBytes)),
                     content.size());
}

// Appends the arguments other than the object, the directory, the name and the Via.
template <typename Arguments>
void append_details(Fields& /*fields*/, const Arguments& /*call*/) {}

void append_details(Fields& fields, const calls::LookupPath& call) {
  fields.push_back(quote_bytes(call.path));
}

void append_details(Fields& fields, const calls::ReadDirectory& call) {
  fields.push_back(fmt::format("after {:#x}, at most {}", call.after_cookie, call.max_entries));
}

void append_details(Fields& fields, const calls::CreateFile& call) {
  fields.push_back(
      fmt::format("{:04o}, {}", call.options.mode, quote_content(call.options.content)));
  if (!call.options.exclusive) fields.emplace_back("non-exclusive");
  if (call.options.naming == FileNaming::kUnnamed) fields.emplace_back("unnamed");
  if (call.options.naming == FileNaming::kNeverNamed) fields.emplace_back("never-named");
}

void append_details(Fields& fields, const calls::CreateDirectory& call) {
  fields.push_back(fmt::format("{:04o}", call.options.mode));
}

void append_details(Fields& fields, const calls::CreateSymlink& call) {
  fields.push_back(quote_content(call.target));
}

void append_details(Fields& fields, const calls::Rename& call) {
  fields = {format_id(call.source_directory), quote_bytes(call.source_name),
            format_id(call.target_directory), quote_bytes(call.target_name)};
  if (leaves_whiteout(call.mode)) fields.emplace_back("whiteout");
  if (remove_whiteout_flag(call.mode) == RenameMode::kNoReplace) fields.emplace_back("no-replace");
  if (call.mode == RenameMode::kExchange) fields.emplace_back("exchange");
}

void append_details(Fields& fields, const calls::SetAttributes& call) {
  const AttributeChanges& changes = call.changes;
  if (changes.mode) fields.push_back(fmt::format("mode {:04o}", *changes.mode));
  if (changes.uid) fields.push_back(fmt::format("uid {}", *changes.uid));
  if (changes.gid) fields.push_back(fmt::format("gid {}", *changes.gid));
  if (changes.size) fields.push_back(fmt::format("size {}", *changes.size));
  if (changes.access_time) fields.emplace_back(changes.access_time->value ? "atime" : "atime now");
  if (changes.modification_time) {
    fields.emplace_back(changes.modification_time->value ? "mtime" : "mtime now");
  }
}

void append_details(Fields& fields, const calls::CheckAccess& call) {
  fields.push_back(fmt::format("mask {}", call.access_mask));
}

template <typename RangeCall>
  requires requires(RangeCall call) { call.length; }
void append_details(Fields& fields, const RangeCall& call) {
  fields.push_back(fmt::format("offset {}, length {}", call.offset, call.length));
}

void append_details(Fields& fields, const calls::Write& call) {
  fields.push_back(call.offset ? fmt::format("offset {}", *call.offset) : "append");
  fields.push_back(quote_content(call.data));
}

void append_details(Fields& fields, const calls::CreateSpecialFile& call) {
  fields.push_back(fmt::format("{}, {:04o}, device {}", format_type(call.options.type),
                               call.options.mode, call.options.device));
}

void append_details(Fields& fields, const calls::Append& call) {
  fields.push_back(quote_content(call.data));
}

void append_details(Fields& fields, const calls::Extend& call) {
  fields.push_back(fmt::format("size {}", call.size));
}

void append_details(Fields& fields, const calls::Seek& call) {
  fields.push_back(
      fmt::format("{} from {}", call.target == SeekTarget::kData ? "data" : "hole", call.offset));
}

void append_details(Fields& fields, const calls::GetXattr& call) {
  fields.push_back(quote_bytes(call.key));
}

void append_details(Fields& fields, const calls::SetXattr& call) {
  fields.push_back(quote_bytes(call.key));
  fields.push_back(call.value ? quote_content(*call.value) : "no value");
  if (call.condition == XattrCondition::kMustBeAbsent) fields.emplace_back("must be absent");
  if (call.condition == XattrCondition::kMustExist) fields.emplace_back("must exist");
}

template <typename LockCall>
  requires requires(LockCall call) { call.owner; }
void append_details(Fields& fields, const LockCall& call) {
  constexpr auto kModeNames = std::to_array<std::string_view>({"unlocked", "shared", "exclusive"});
  fields.push_back(fmt::format("{} owner {}, {} {}-{}",
                               call.owner.kind == LockKind::kFlock ? "flock" : "fcntl",
                               call.owner.token, kModeNames.at(to_underlying(call.range.mode)),
                               call.range.first_byte, call.range.last_byte));
}

std::string format_call(const Call& call) {
  Fields fields;
  std::visit(
      [&fields](const auto& arguments) {
        if constexpr (requires { arguments.object; }) fields.push_back(format_id(arguments.object));
        if constexpr (requires { arguments.directory; }) {
          fields.push_back(format_id(arguments.directory));
        }
        if constexpr (requires { arguments.name; }) fields.push_back(quote_bytes(arguments.name));
        append_details(fields, arguments);
        if constexpr (requires { arguments.via; }) {
          if (arguments.via == Via::kDescriptor) fields.emplace_back("descriptor");
        }
      },
      call);
  return fmt::format("{}({})", get_name(call), fmt::join(fields, ", "));
}

std::string format_reply(std::monostate /*reply*/) { return "ok"; }
std::string format_reply(ObjectId id) { return format_id(id); }
std::string format_reply(const std::string& path) { return quote_bytes(path); }

std::string format_reply(std::optional<std::uint64_t> offset) {
  return offset ? std::to_string(*offset) : "none";
}

std::string format_reply(const std::vector<std::string>& names) {
  Fields fields;
  for (const std::string& name : names) fields.push_back(quote_bytes(name));
  return fmt::format("[{}]", fmt::join(fields, ", "));
}

std::string format_reply(const DirectoryEntry& entry) {
  return fmt::format("{} = {} {}", quote_bytes(entry.name), format_type(entry.type),
                     format_id(entry.id));
}

std::string format_reply(const Attributes& attributes) {
  return fmt::format("{} {} (mode {:04o}, owner {}:{}, links {}, size {})",
                     format_type(attributes.type), format_id(attributes.id), attributes.mode,
                     attributes.uid, attributes.gid, attributes.link_count, attributes.size);
}

std::string format_reply(const DirectoryPage& page) {
  Fields fields;
  for (const DirectoryEntry& entry : page.entries) fields.push_back(format_reply(entry));
  if (!page.is_last) fields.emplace_back("...");
  return fmt::format("[{}]", fmt::join(fields, ", "));
}

std::string format_reply(const CreateResult& result) {
  return (result.created ? "created " : "existing ") + format_reply(result.attributes);
}

std::string format_reply(const FileContent& content) {
  return quote_content(content.data) + " of " + format_reply(content.attributes);
}

}  // namespace

std::string format_id(ObjectId id) {
  if (is_placeholder(id)) return "?";
  return fmt::format("{}:{}", to_underlying(get_partition(id)), to_underlying(id) & kMaxSerial);
}

std::string_view get_name(const Call& call) { return kCallNames[call.index()]; }

std::string_view format_type(ObjectType type) {
  switch (type) {
    case ObjectType::kDirectory:
      return "directory";
    case ObjectType::kFile:
      return "file";
    case ObjectType::kSymlink:
      return "symlink";
    case ObjectType::kFifo:
      return "fifo";
    case ObjectType::kCharacterDevice:
      return "character device";
    case ObjectType::kBlockDevice:
      return "block device";
    case ObjectType::kSocket:
      return "socket";
  }
  return "invalid type";
}

std::string quote_bytes(std::string_view bytes) {
  return '"' + absl::CHexEscape({bytes.data(), bytes.size()}) + '"';
}

std::string format_result(const Result<Reply>& result) {
  if (!result) return fmt::format("error: {}", get_message(result.error()));
  return std::visit([](const auto& reply) { return format_reply(reply); }, *result);
}

std::string format_operation(const Operation& operation) {
  const std::string returned_at =
      operation.returned_at == kNeverReturned ? "never" : std::to_string(operation.returned_at);
  return fmt::format("[{}, {}] client {} as {}:{}: {} -> {}", operation.invoked_at, returned_at,
                     operation.client, operation.credentials.uid, operation.credentials.gid,
                     format_call(operation.call), format_result(operation.result));
}

}  // namespace tetherfs::verify
