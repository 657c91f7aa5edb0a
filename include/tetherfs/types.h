#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace tetherfs {

// Names one object for its whole life and is also st_ino. It is never reused within a file system,
// under the assumptions of docs/guarantees.md.
enum class ObjectId : std::uint64_t {};
inline constexpr ObjectId kRootId{1};

// Chosen at random when a file system is formatted.
enum class FileSystemId : std::uint64_t {};

using Timestamp = std::chrono::sys_time<std::chrono::nanoseconds>;

// The values are wire and disk numbers, equal to the file type bits of st_mode shifted right by 12.
enum class ObjectType : std::uint8_t {
  kFifo = 1,
  kCharacterDevice = 2,
  kDirectory = 4,
  kBlockDevice = 6,
  kFile = 8,
  kSymlink = 10,
  kSocket = 12,
};

struct IdRange {
  std::uint32_t first_id = 0;
  std::uint32_t id_count = 0;

  bool operator==(const IdRange&) const = default;
};

// The ids that a user namespace maps, as the file system stores them.
struct UserNamespace {
  std::vector<IdRange> uid_ranges;
  std::vector<IdRange> gid_ranges;

  bool operator==(const UserNamespace&) const = default;
};

struct Credentials {
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  std::vector<std::uint32_t> supplementary_groups;
  // The caller is privileged over each object whose uid and gid this maps, like the root of a
  // container.
  UserNamespace user_namespace{};

  bool operator==(const Credentials&) const = default;
};

// The caller of one operation.
struct Context {
  Credentials credentials;
  // How long to retry while the partition is unavailable. Empty retries without limit.
  std::optional<std::chrono::milliseconds> timeout = std::chrono::seconds(30);
  // Applications leave it 0. A mount names its upcall here, which another daemon may repeat.
  std::uint64_t operation_id = 0;
};

struct Attributes {
  ObjectId id{};
  ObjectType type = ObjectType::kFile;
  std::uint32_t mode = 0;  // Permission, setuid, setgid and sticky bits.
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;
  // For a directory, 2 plus its subdirectory count. 0 once the last name is removed.
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;  // For a directory, its entry count.
  Timestamp access_time;   // Reads do not update it.
  Timestamp modification_time;
  Timestamp change_time;              // Strictly increases with every change to the object.
  std::uint64_t allocated_bytes = 0;  // The size without holes.
  std::uint64_t device = 0;           // The dev_t of a device file.
  // Differs whenever a file's size or bytes differ. Compare it only for equality.
  std::uint64_t content_version = 0;
  bool has_writers = false;     // A client may hold unstored bytes of the file.
  bool is_sealed = false;       // See Client::seal_tree.
  bool has_access_acl = false;  // The group bits of `mode` are then the mask of that ACL.
  bool has_default_acl = false;

  bool operator==(const Attributes&) const = default;
};

struct SealReport {
  std::uint64_t sealed_object_count = 0;  // By this call, also if it failed.
  std::string
      failed_path;  // Of the object that caused the error. Empty, or "/" and a relative path.
};

// Sets a timestamp to `value`, or to the server's time if `value` is empty.
struct TimeChange {
  std::optional<Timestamp> value;

  bool operator==(const TimeChange&) const = default;
};

struct AttributeChanges {
  std::optional<std::uint32_t> mode;
  std::optional<std::uint32_t> uid;
  std::optional<std::uint32_t> gid;
  std::optional<std::uint64_t> size;
  std::optional<TimeChange> access_time;
  std::optional<TimeChange> modification_time;

  bool operator==(const AttributeChanges&) const = default;
};

struct DirectoryEntry {
  std::string name;
  ObjectId id{};
  ObjectType type = ObjectType::kFile;
  // Position of the entry in every listing of its directory, in [3, 2^63).
  std::uint64_t cookie = 0;

  bool operator==(const DirectoryEntry&) const = default;
};

struct DirectoryPage {
  std::vector<DirectoryEntry> entries;  // In ascending cookie order, without "." and "..".
  bool is_last = false;
  std::uint64_t version = 0;  // For ListingOptions. Only a DirectoryReader's pages have one.
};

// Attributes and bytes that were read at the same instant.
struct FileContent {
  Attributes attributes;
  std::string data;
};

// In bytes of file data, each of which is stored once per replica.
struct SpaceUsage {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
};

// An empty limit is no limit.
struct QuotaUsage {
  std::uint64_t byte_count = 0;
  std::uint64_t file_count = 0;
  std::optional<std::uint64_t> max_bytes;
  std::optional<std::uint64_t> max_files;
};

// The project of an object, and the quotas that cover the caller's files there.
struct ProjectQuotas {
  std::uint64_t project_id = 0;  // 0 outside all projects.
  std::optional<QuotaUsage> project;
  std::optional<QuotaUsage> user;
  std::optional<QuotaUsage> user_in_project;
  QuotaUsage file_system;  // Its max_files is the count of object numbers.
};

// The values are wire numbers.
enum class RenameMode : std::uint8_t {
  kReplace = 0,
  kNoReplace = 1,
  kExchange = 2,
  // As the first two, and atomically give the source name to a new character device with the number
  // 0, which overlayfs takes for a removed name.
  kReplaceWithWhiteout = 3,
  kNoReplaceWithWhiteout = 4,
};

// The values are wire numbers.
enum class FileNaming : std::uint8_t {
  kNamed = 0,
  // As O_TMPFILE. The file has no name until Client::create_link publishes it. Until then only
  // Via::kDescriptor reaches it, and it is deleted unless a File or Client::retain holds it.
  kUnnamed = 1,
  kNeverNamed = 2,  // As O_TMPFILE with O_EXCL: create_link gives Error::kStale.
};

// How a call reaches its object.
enum class Via : std::uint8_t {
  // Permissions are checked, and an object without a name is stale.
  kHandle,
  // The caller has opened the object, so read and write permissions are not checked again, and the
  // object stays usable after its last name is removed.
  kDescriptor,
};

// Bits of an access mask, equal to R_OK, W_OK and X_OK.
inline constexpr std::uint32_t kAccessRead = 4;
inline constexpr std::uint32_t kAccessWrite = 2;
inline constexpr std::uint32_t kAccessExecute = 1;

}  // namespace tetherfs
