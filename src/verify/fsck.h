#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "protocol/cluster.pb.h"
#include "rpc/routing/caller.h"
#include "runtime/event_loop.h"
#include "tetherfs/task.h"

namespace tetherfs::verify {

enum class DefectKind : std::uint8_t {
  kMissingRoot,
  kDanglingEntry,            // An entry names an object that does not exist.
  kLinkMismatch,             // An entry lacks its parent link, or a parent link its entry.
  kWrongType,                // An entry's type differs from its object's.
  kWrongLinkCount,           // link_count disagrees with the links or the subdirectories.
  kWrongDirectorySize,       // A directory's size is not its entry count.
  kWrongCookieOrder,         // A directory's cookies do not ascend within [3, 2^63).
  kContentSizeMismatch,      // An object's extents do not sum to its allocated bytes.
  kUnreachableDirectory,     // A directory's parent links form a cycle or end outside the root.
  kEntryInRemovedDirectory,  // An entry belongs to no existing, named directory.
  kInvalidExtent,            // Extents overlap, end beyond the size or are malformed.
  kWrongChunkUse,            // A file's count of a chunk's bytes disagrees with its extents.
  kMissingChunk,             // An extent references a chunk that its group does not list.
  kChunkMismatch,            // A referenced chunk is listed with another owner or length.
  kInvalidStripe,            // A stripe's record disagrees with the locations of its chunks.
  kMisplacedFragments,       // A server or a failure domain has too many of a stripe's fragments.
  kAliasedDirectory,         // Several entries name a directory, or any names the root.
  kUnsealedEntry,            // An entry of a sealed directory names an object that is not sealed.
  kWriterMismatch,  // A file's registrations and marks disagree with its record or the index.
  kWrongProject,    // An object lacks the project of its parent, and no retag is pending.
  kWrongUsage,      // A partition's usage counters disagree with its objects.
  kTrashMismatch,   // An object's trash entries disagree with its record or the index.
  kInvalidAcl,
  kOrphanQueueMismatch,
};

// Returns the name used in reports, such as "dangling_entry".
[[nodiscard]] std::string_view get_name(DefectKind kind);

struct Defect {
  DefectKind kind = DefectKind::kMissingRoot;
  ObjectId object{};
  std::string description;  // Printable ASCII: names are escaped.

  bool operator==(const Defect&) const = default;
};

struct FsckOptions {
  // How long to retry one request before its group counts as unavailable.
  runtime::Duration request_timeout = std::chrono::seconds(30);
  // Of the first scan. See metadata::SumSketch.
  std::uint32_t sketch_width = 4096;
  // Bounds the suspect objects in memory. Each further such number costs one more scan.
  std::size_t max_suspect_count = 4'000'000;
  std::filesystem::path spill_directory = "/var/tmp";
  // Checks this snapshot instead of the live tree, without orphans, projects, usage and indexes.
  std::optional<proto::TreeSnapshot> snapshot{};
};

struct FsckReport {
  // Records seen by the scan. Under load they belong to no single instant.
  std::uint64_t object_count = 0;  // Includes directories and orphans.
  std::uint64_t directory_count = 0;
  std::uint64_t entry_count = 0;
  std::uint64_t orphan_count = 0;
  std::uint64_t intent_count = 0;
  std::uint64_t incomplete_file_count = 0;  // With a lost write or an abandoned mark.
  std::uint64_t allocated_bytes = 0;        // Of all files and symbolic links.
  std::uint64_t chunk_count = 0;            // Listed by the chunk groups.
  std::uint64_t chunk_bytes = 0;            // Of one replica of each.
  std::uint64_t referenced_chunk_count = 0;
  std::uint64_t stripe_count = 0;
  // Objects whose records disagreed but which changed during the check, and so were not judged.
  std::uint64_t changed_count = 0;
  std::uint64_t unchecked_usage_count = 0;  // The same for the usage counters of partitions.
  // 1 if all records agreed, and otherwise more.
  std::uint64_t scan_count = 0;

  std::vector<Defect> defects;
  // They have bytes in a stripe that lacks too many fragments to be decoded.
  std::set<ObjectId> unreadable_files;
  // If any group is listed, the check is incomplete.
  std::vector<GroupId> unavailable_groups;
  bool has_spill_failed = false;  // The check is then incomplete too.
  // No walk from some directory reached the root, but each raced with a rename.
  bool has_unconfirmed_cycle = false;

  // Returns the number of chunks that await their write's commit or their collection.
  [[nodiscard]] std::uint64_t get_unreferenced_chunk_count() const {
    return chunk_count - std::min(chunk_count, referenced_chunk_count);
  }

  [[nodiscard]] bool is_consistent() const {
    return defects.empty() && unreadable_files.empty() && unavailable_groups.empty() &&
           !has_spill_failed && !has_unconfirmed_cycle;
  }
};

// Scans every partition of `map` in parallel and checks the tree. Changes nothing, and reports no
// false defect while clients change the tree. Memory is proportional to the number of directories
// whose parent is in another partition.
//
// 1. Each leader sums up the records of each object so that those that agree cancel out. It looks
//    up the chunks of each page in their groups. The bytes of chunks are not read.
// 2. Another scan and a lookup of each name judge the other objects, between two linearizable
//    reads of their change times. A defect is reported only if that time has not changed
//    and no extent was written during that scan.
Task<FsckReport> run_fsck(runtime::EventLoop& loop, rpc::Caller& caller, proto::ClusterMap map,
                          FsckOptions options = {});

// Returns the counts and one line per defect and unavailable group.
[[nodiscard]] std::string format_report(const FsckReport& report);

}  // namespace tetherfs::verify
