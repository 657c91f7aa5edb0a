#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "mount/cache/cached_entries.h"
#include "mount/cache/system_call.h"

namespace tetherfs::mount {

// What one thread's current call may have taken from the kernel's cache of entries. It does no I/O.
//
// rmdir(2) and rename(2) find their operands under the locks of the parents, after the last GETATTR
// of their walks. A cached entry needs no LOOKUP there, except for a target that may be replaced.
// The kernel then acts on that node: it marks it as deleted, moves it, or fails the call for its
// type. A new object assumes the worst, as it must for a call that a predecessor has begun.
class CallerHistory {
 public:
  using Sequence = CachedEntries::Sequence;

  struct Operand {
    bool is_ambiguous = false;   // The call must be repeated, with a LOOKUP of each component.
    fuse_ino_t cached_node = 0;  // The node that the kernel has, if it may have sent no LOOKUP.
  };

  [[nodiscard]] bool is_identified() const { return identification_sequence_ != 0; }
  [[nodiscard]] bool may_be_rename() const { return may_be_rename_; }
  [[nodiscard]] std::size_t get_signature() const { return signature_; }
  [[nodiscard]] const NodeEntry& get_last_entry() const { return lookups_[0].entry; }
  // Returns that of the thread's last recorded upcall.
  [[nodiscard]] Sequence get_last_sequence() const {
    return std::max({identification_sequence_, step_sequence_, lookups_[0].sequence});
  }

  // Call for each GETATTR that may be the first of a call.
  void record_call(const SystemCall& call, Sequence sequence);
  // Call before the reply to each GETATTR of a directory, and to each READLINK.
  void record_walk_step(Sequence sequence, bool is_root = false);
  // Call both for each LOOKUP. `directory` is 0 for any other result.
  void start_lookup(const NodeEntry& entry, Sequence sequence);
  void finish_lookup(fuse_ino_t directory, bool has_found_object);
  // Call before the reply to each MKDIR, RMDIR and RENAME.
  void finish_call(Sequence sequence);

  // Call for each RMDIR and RENAME without an operand in the root. Each GETATTR of the root has
  // then preceded the search for the operands, even if the start of the call is unknown.
  void discard_steps_before_root() { call_sequence_ = std::max(call_sequence_, root_sequence_); }
  // For the entry of an RMDIR, and for each of a RENAME.
  [[nodiscard]] Operand find_operand(const CachedEntries& entries, const NodeEntry& entry) const;
  // For a LOOKUP that finds `node` at another entry than the kernel has. Returns whether the kernel
  // may hold that node or a child of it as the source of a rename(2). It would then decide by
  // itself that the operands are equal or form a cycle.
  [[nodiscard]] bool may_hold_source_at(const CachedEntries& entries, fuse_ino_t node) const;
  // For a GETATTR of `directory`, once its entries are confirmed or cancelled. Returns whether a
  // rename(2) may be about to fail with ENOTDIR, for a source that has left its entry.
  [[nodiscard]] bool may_have_outdated_source(const CachedEntries& entries,
                                              fuse_ino_t directory) const;
  // If true, `directory` must get no attribute timeout while the call lasts. The kernel would omit
  // that GETATTR, or the one that shows that the previous LOOKUP was not of an operand.
  [[nodiscard]] bool needs_get_attributes(const CachedEntries& entries, fuse_ino_t directory) const;

 private:
  struct Lookup {
    NodeEntry entry;
    Sequence sequence = 0;
    fuse_ino_t directory = 0;
    bool has_found_object = false;
  };

  bool may_be_rename_ = true;
  bool may_replace_ = true;
  std::size_t signature_ = kUnknownSignature;
  Sequence identification_sequence_ = 0;
  Sequence call_sequence_ = 0;  // Not later than the call's search for its operands.
  Sequence step_sequence_ = 0;
  Sequence root_sequence_ = 0;     // Of the last GETATTR of the root.
  std::array<Lookup, 2> lookups_;  // Of different entries, the latest first.
};

}  // namespace tetherfs::mount
