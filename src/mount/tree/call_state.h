#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "mount/tree/dentry_table.h"

namespace tetherfs::mount {

// Infers from one thread's LOOKUPs and GETATTRs how far its system call has got. FUSE does not mark
// the end of a call, so each result may also describe the start of the next one.
//
// A path walk sends GETATTR for a directory before each lookup in it and before "..". A mutation
// then takes the kernel's locks, looks up its names, and sends GETATTR again for each parent. Only
// rename(2) looks up two names with no GETATTR between them. With the DirectoryCache, the kernel
// omits both upcalls for a cached directory, but never the GETATTR that follows its LOOKUP.
class CallState {
 public:
  struct Lookup {
    NodeEntry entry;
    fuse_ino_t directory = 0;            // The node in the reply, if that is a directory.
    std::optional<Attributes> object{};  // The last successful result.
  };

  struct Check {
    fuse_ino_t node = 0;
    ObservationId start{};
  };

  enum class Phase : std::uint8_t {
    kUnlocked,
    kAfterLookup,  // The previous upcall returned this directory.
    kRepeated,     // The previous upcall was the same, as for the check of O_CREAT under the lock.
    kUnderDirectoryLock,
    kUnderRenameLock,
    kRestart,  // The call has used an outdated ".." or operand, and must get ESTALE.
  };

  [[nodiscard]] Phase record_get_attributes(fuse_ino_t node);
  // Call if that GETATTR is known to be a permission check of a rename(2) under its locks.
  void record_locked_rename_check() { is_locked_rename_check_ = true; }
  [[nodiscard]] bool is_locked_rename_check() const { return is_locked_rename_check_; }
  // False if the next result cannot be kRestart.
  [[nodiscard]] bool may_restart() const {
    return outdated_parent_ != 0 || outdated_check_ || has_visited_outdated_parent_ ||
           has_outdated_source_;
  }
  // True from kRestart until the repeated call first looks up a name, so it cannot have a lock yet.
  [[nodiscard]] bool is_repeating_walk() const { return is_repeating_walk_; }
  // Call if that GETATTR is answered although the directory has left the dentry `parent`.
  void record_outdated_parent(fuse_ino_t parent) { outdated_parent_ = parent; }
  // Stores the directory of that GETATTR and the start of its check, and returns the previous
  // value. The dentry may get another outdated parent before the thread follows "..".
  std::optional<Check> exchange_outdated_check(std::optional<Check> check) {
    return std::exchange(outdated_check_, check);
  }

  // Call if that GETATTR gets ESTALE instead.
  void record_restart() {
    finish_call();
    is_repeating_walk_ = true;
  }

  // If the previous upcall was a LOOKUP of `entry`, which may have invalidated a dentry, returns
  // its directory node or 0.
  [[nodiscard]] std::optional<fuse_ino_t> find_repeated_result(const NodeEntry& entry) const {
    return is_after_lookup_ && lookup_.entry == entry ? std::optional(lookup_.directory)
                                                      : std::nullopt;
  }
  // Returns false if the LOOKUP must get ESTALE.
  [[nodiscard]] bool start_lookup(const NodeEntry& entry);
  // The current lookup has the results of the previous upcall, if that was of the same entry. The
  // other one directly preceded them, so it is of a rename's source.
  [[nodiscard]] Lookup& get_lookup() { return lookup_; }
  [[nodiscard]] const std::optional<Lookup>& get_source_lookup() const { return source_lookup_; }
  // Makes the next result kRestart, if that GETATTR is the first permission check of a rename(2).
  void record_outdated_source() { has_outdated_source_ = true; }
  // `invalidated_node` is a directory that this reply makes the kernel unhash, or 0.
  void finish_lookup(fuse_ino_t directory, fuse_ino_t invalidated_node);
  // The kernel repeats a lookup that invalidated a dentry. Returns that node once, or 0.
  [[nodiscard]] fuse_ino_t take_invalidated_node();
  // If the current lookup is part of a rename between two directories, returns the other one, or 0.
  [[nodiscard]] fuse_ino_t get_other_parent() const;

  // Returns the directory node that the thread's last two lookups found at `entry`, or 0 for
  // another result. Returns nothing if neither was of `entry`.
  [[nodiscard]] std::optional<fuse_ino_t> find_result(const NodeEntry& entry) const;

  // Call for each READLINK. The walk may continue in a directory that needs no GETATTR.
  void record_symlink() { is_after_lookup_ = false; }

  // Call if a RENAME gets ESTALE, because it would wait for the writers of `entries`.
  void record_blocked_rename(std::vector<NodeEntry> entries) {
    record_restart();
    blocked_entries_ = std::move(entries);
  }
  [[nodiscard]] bool has_blocked_rename() const { return !blocked_entries_.empty(); }
  [[nodiscard]] std::vector<NodeEntry> take_blocked_entries() {
    return std::exchange(blocked_entries_, {});
  }

  // Call for each RENAME and MKDIR.
  void finish_call() { *this = {}; }

 private:
  static constexpr std::size_t kMaxLockedCheckCount = 4;  // Two parents and two directories.

  Lookup lookup_;
  std::optional<Lookup> source_lookup_;  // Directly preceded `lookup_`.
  bool is_after_lookup_ = false;
  fuse_ino_t last_get_attributes_node_ = 0;
  fuse_ino_t invalidated_node_ = 0;
  // The GETATTRs that a mutation would send next, in order.
  absl::InlinedVector<fuse_ino_t, kMaxLockedCheckCount> locked_nodes_;
  fuse_ino_t outdated_parent_ = 0;
  std::optional<Check> outdated_check_;
  std::vector<NodeEntry> blocked_entries_;
  bool has_visited_outdated_parent_ = false;
  bool has_outdated_source_ = false;
  bool is_locked_rename_check_ = false;
  bool is_restarting_ = false;
  bool is_repeating_walk_ = false;
};

}  // namespace tetherfs::mount
