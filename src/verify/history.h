#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "tetherfs/client.h"

namespace tetherfs::verify {

// The arguments of each Client and File method. A batch is recorded as one call per item.
namespace calls {

struct LookupEntry {
  ObjectId directory{};
  std::string name;
};

struct Lookup {
  ObjectId directory{};
  std::string name;
};

struct LookupPath {
  std::string path;
};

// Also records the pages of a DirectoryReader, together.
struct ReadDirectory {
  ObjectId directory{};
  std::uint64_t after_cookie = 0;
  std::uint32_t max_entries = 0;
};

struct CreateFile {
  ObjectId directory{};
  std::string name;
  CreateOptions options;
};

struct CreateDirectory {
  ObjectId directory{};
  std::string name;
  DirectoryOptions options;
};

struct CreateSymlink {
  ObjectId directory{};
  std::string name;
  std::string target;
};

struct CreateSpecialFile {
  ObjectId directory{};
  std::string name;
  SpecialFileOptions options;
};

struct CreateLink {
  ObjectId object{};
  ObjectId directory{};
  std::string name;
};

struct Unlink {
  ObjectId directory{};
  std::string name;
};

struct RemoveDirectory {
  ObjectId directory{};
  std::string name;
};

struct Rename {
  ObjectId source_directory{};
  std::string source_name;
  ObjectId target_directory{};
  std::string target_name;
  RenameMode mode = RenameMode::kReplace;
};

// Also records an item of open_handles, with Via::kHandle.
struct GetAttributes {
  ObjectId object{};
  Via via = Via::kHandle;
};

struct SetAttributes {
  ObjectId object{};
  AttributeChanges changes;
  Via via = Via::kHandle;
};

struct CheckAccess {
  ObjectId object{};
  std::uint32_t access_mask = 0;
};

struct Read {
  ObjectId object{};
  std::uint64_t offset = 0;
  std::uint32_t length = 0;
  Via via = Via::kHandle;
};

struct ReadFile {
  ObjectId directory{};
  std::string name;
};

struct Write {
  ObjectId object{};
  std::optional<std::uint64_t> offset;
  std::string data;
  Via via = Via::kHandle;
};

struct Append {
  ObjectId object{};
  std::string data;
};

// Of at most 1 GiB, so that it is atomic.
struct PunchHole {
  ObjectId object{};
  std::uint64_t offset = 0;
  std::uint64_t length = 0;
};

struct Extend {
  ObjectId object{};
  std::uint64_t size = 0;
};

struct Seek {
  ObjectId object{};
  std::uint64_t offset = 0;
  SeekTarget target = SeekTarget::kData;
};

struct GetXattr {
  ObjectId object{};
  std::string key;
  Via via = Via::kHandle;
};

struct ListXattrs {
  ObjectId object{};
  Via via = Via::kHandle;
};

// Also records remove_xattr, without a value and with XattrCondition::kMustExist.
struct SetXattr {
  ObjectId object{};
  std::string key;
  std::optional<std::string> value;
  XattrCondition condition = XattrCondition::kNone;
  Via via = Via::kHandle;
};

struct SetLock {
  ObjectId object{};
  LockOwner owner;
  LockRange range;
};

// A conflict is recorded as Error::kWouldBlock.
struct TestLock {
  ObjectId object{};
  LockOwner owner;
  LockRange range;
};

struct ReadSymlink {
  ObjectId object{};
};

struct GetParent {
  ObjectId directory{};
};

struct ResolvePath {
  ObjectId object{};
};

}  // namespace calls

using Call =
    std::variant<calls::LookupEntry, calls::Lookup, calls::LookupPath, calls::ReadDirectory,
                 calls::CreateFile, calls::CreateDirectory, calls::CreateSymlink, calls::CreateLink,
                 calls::Unlink, calls::RemoveDirectory, calls::Rename, calls::GetAttributes,
                 calls::SetAttributes, calls::CheckAccess, calls::Read, calls::ReadFile,
                 calls::Write, calls::ReadSymlink, calls::GetParent, calls::ResolvePath,
                 calls::CreateSpecialFile, calls::Append, calls::PunchHole, calls::Extend,
                 calls::Seek, calls::GetXattr, calls::ListXattrs, calls::SetXattr, calls::SetLock,
                 calls::TestLock>;

// The value that the Client method returned; std::monostate stands for void.
using Reply = std::variant<std::monostate, DirectoryEntry, Attributes, DirectoryPage, CreateResult,
                           FileContent, std::string, ObjectId, std::optional<std::uint64_t>,
                           std::vector<std::string>>;

// A position in the total order of all invocations and returns.
using EventIndex = std::uint64_t;
inline constexpr EventIndex kNeverReturned = std::numeric_limits<EventIndex>::max();

struct Operation {
  std::uint32_t client = 0;  // Distinct for each Client that takes locks.
  Credentials credentials;
  Call call;
  // An abandoned or still running call keeps these defaults.
  Result<Reply> result = Error::kOutcomeUnknown;
  EventIndex invoked_at = 0;
  EventIndex returned_at = kNeverReturned;
  EventIndex opened_at = 0;  // For a call of a File, the first event after its open.
  // Set by the checker: the files whose marks can explain the error of this rename or link.
  std::vector<ObjectId> marked_files{};
};

// Every operation since the file system was formatted, in the order of invocation.
using History = std::vector<Operation>;

}  // namespace tetherfs::verify
