#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "cli/backup/backup_job.h"

namespace tetherfs::cli {

// What shows that an existing file of the target has the content of an object.
enum class ContentCheck : std::uint8_t {
  kSize,         // Its position says that it is a copy of this content.
  kSizeAndTime,  // An interrupted run may have stored it. Any other version differs in these.
  kBytes,
};

// Copies and verifies single objects of one snapshot. Paths are relative to TARGET.
//
// A file gets its name only after its bytes are synced and its attributes are set, so no name ever
// has a partial version. A failed copy is removed.
class ObjectCopier {
 public:
  using Paths = std::vector<std::string>;

  ObjectCopier(BackupJob& job, const proto::TreeSnapshot& snapshot)
      : job_(job), snapshot_(snapshot) {}

  // Makes all `paths` hard links of one copy of `version`, which is no directory. It keeps the
  // first of `candidates` that passes `check`, and otherwise reads the content from the snapshot.
  Task<void> update_file(const client::ObjectVersion& version, const Paths& paths,
                         const Paths& candidates, ContentCheck check);
  // The directory must have its final entries.
  Task<void> update_directory(const client::ObjectVersion& version, std::string path);

  // These report each difference as a failure.
  Task<void> verify_file(const client::ObjectVersion& version, const Paths& paths);
  Task<void> verify_directory(const client::ObjectVersion& version, const std::string& path);

 private:
  Task<std::optional<SourceEntry>> find_entry(const std::string& path);
  Task<bool> has_content(const SourceEntry& copy, const Attributes& expected, ContentCheck check);
  Task<bool> has_equal_bytes(const SourceEntry& copy, const Attributes& expected);
  // Clears `is_equal` at a difference, and does nothing if it is clear.
  Task<void> compare_segment(const SourceEntry& copy, ObjectId id, ByteRange segment,
                             bool& is_equal);
  // Returns false if `copy` is also the copy of another object.
  bool claim_inode(const SourceEntry& copy);
  Task<void> verify_attributes(const SourceEntry& copy, const client::ObjectVersion& version,
                               const std::string& path);

  Task<SourceEntry> create_copy(const client::ObjectVersion& version, const std::string& path);
  Task<void> create_temporary_copy(const Attributes& attributes, const std::string& path);
  Task<void> write_content(const Attributes& attributes, const std::string& path);
  Task<void> copy_segment(int descriptor, ObjectId id, ByteRange segment);
  void link_copy(const SourceEntry& copy, ObjectId id, const std::string& path) const;
  [[nodiscard]] std::string make_temporary_path(ObjectId id, const std::string& path) const;

  Task<std::vector<ByteRange>> list_data_ranges(const Attributes& attributes);
  Task<std::string> read_range(ObjectId id, ByteRange range);
  Task<std::string> read_link_target(ObjectId id);

  BackupJob& job_;
  const proto::TreeSnapshot& snapshot_;
  std::set<SourceInode> claimed_inodes_;  // Only those with several names.
};

}  // namespace tetherfs::cli
