#pragma once

#include <cstdint>
#include <list>
#include <vector>

#include "client/size_lease.h"
#include "vfs/kernel.h"

namespace tetherfs::proto {
class SavedInode;
}

namespace tetherfs::vfs {

class OpenFile;

// A reply that may still change i_size, or drop the pages beyond some size. Its caller applies it
// whenever it next runs, and no upcall marks that moment.
struct PendingReply {
  enum class Type : std::uint8_t {
    kSetAttributes,  // Or LINK. Sets i_size to `size`, under the inode's lock.
    kWrite,          // Or FALLOCATE. Raises i_size to `size`, under the inode's lock.
    kCreate,         // Sets i_size to `size`.
    kGetAttributes,  // Sets i_size to `size`, unless the inode has changed since the request.
  };

  [[nodiscard]] bool has_inode_lock() const {
    return type == Type::kSetAttributes || type == Type::kWrite;
  }
  // The reply would undo a size outside these limits.
  [[nodiscard]] std::uint64_t get_upper_limit() const {
    return type == Type::kWrite ? UINT64_MAX : size;
  }
  [[nodiscard]] std::uint64_t get_lower_limit() const {
    return type == Type::kGetAttributes || has_set_size ? 0 : size;
  }
  [[nodiscard]] bool conflicts_with(std::uint64_t new_size) const {
    return new_size < get_lower_limit() || new_size > get_upper_limit();
  }

  Type type = Type::kSetAttributes;
  std::uint64_t size = 0;
  ThreadId thread = 0;
  const OpenFile* descriptor = nullptr;   // That of the call. It is only compared.
  std::uint64_t sequence = 0;             // Set by KernelSize.
  bool is_superseded = false;             // The recorded size has changed since.
  bool has_set_size = false;              // The caller may still be dropping pages.
  bool is_watched = false;                // A task waits for `thread`.
  client::SizeLeasePointer size_lease{};  // Held while the reply may lower i_size.
};

// What the daemon knows of one inode's i_size. It performs no I/O.
//
// The recorded size is the one that the daemon has given, or is giving, to the inode. The bounds
// contain i_size, and every size that a pending reply may give it. A cached page is safe from
// truncation only below the lower bound, and may have padding only while the bounds are equal.
class KernelSize {
 public:
  // A size that a caller may have read under the inode's lock before the daemon changed it.
  struct ReplacedSize {
    std::uint64_t size = 0;
    ThreadId thread = 0;  // The one whose upcall caused the change.
    std::uint64_t sequence = 0;
  };

  explicit KernelSize(std::uint64_t size) : size_(size), min_size_(size), max_size_(size) {}

  [[nodiscard]] std::uint64_t get_recorded() const { return size_; }
  [[nodiscard]] std::uint64_t get_min() const { return min_size_; }
  [[nodiscard]] std::uint64_t get_max() const { return max_size_; }
  [[nodiscard]] bool is_exact() const { return min_size_ == max_size_; }
  // Increases with each pending reply and each replaced size.
  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }

  // Changes of the size

  void set_recorded(std::uint64_t size);
  // Call before set_recorded, unless `thread` holds the inode's lock.
  void record_replacement(ThreadId thread);
  // Call when that resize has ended. Until then callers can still read the replaced size, so it is
  // neither retired nor cleared.
  void finish_replacement();
  // Lowers the lower bound ahead of set_recorded.
  void limit_min(std::uint64_t size);
  // Each returns the bound that holds once i_size has been raised or lowered to the recorded size.
  // Call it before that starts, and pass the result to the matching function afterwards.
  [[nodiscard]] std::uint64_t get_min_after_raise() const;
  [[nodiscard]] std::uint64_t get_max_after_lowering() const;
  void finish_raise(std::uint64_t min_size);
  void finish_lowering(std::uint64_t max_size);

  // Pending replies

  // Returns the reply's sequence.
  std::uint64_t add_reply(PendingReply reply);
  [[nodiscard]] std::vector<PendingReply>& get_replies() { return replies_; }
  [[nodiscard]] const PendingReply* find_reply(std::uint64_t sequence) const;
  [[nodiscard]] bool has_conflict(std::uint64_t new_size) const;
  // Returns whether i_size will be the recorded size before the inode's lock is released.
  [[nodiscard]] bool is_set_by_lock_holder() const;
  [[nodiscard]] bool are_conflicts_watched(std::uint64_t new_size) const;

  // The caller waits for a page. It has then set i_size, unless the reply is that to a write.
  void record_page_wait(std::uint64_t sequence);
  // Each records that the matching replies have been applied.
  void confirm_reply(std::uint64_t sequence);
  void confirm_thread(ThreadId thread);
  void confirm_descriptor(const OpenFile& descriptor, PendingReply::Type type);
  // An upcall's caller holds the inode's lock. Keeps the replaced sizes, which it may have read.
  void confirm_lock_holder();
  // Like confirm_lock_holder for a WRITE, which may continue the write(2) of a pending reply. That
  // call raises i_size only after its last WRITE. Returns the size of such a reply, or 0.
  std::uint64_t take_pending_write();

  // Returns the lowest offset from which a caller without the inode's lock may have zeroed pages
  // since the previous call, or may yet do so. UINT64_MAX if there is none.
  std::uint64_t take_truncation_offset();

  // Replaced sizes

  // Returns whether the holder of the inode's lock may have read `size` from i_size. Ignores the
  // sizes that were replaced for `thread`, or before get_sequence returned `min_sequence`.
  [[nodiscard]] bool may_have_had(std::uint64_t size, ThreadId thread = 0,
                                  std::uint64_t min_sequence = 0) const;
  // Considers those that were replaced before get_sequence returned `sequence`.
  [[nodiscard]] bool has_replaced_sizes(std::uint64_t sequence = UINT64_MAX) const {
    return !replaced_sizes_.empty() && replaced_sizes_.front().sequence <= sequence;
  }
  void clear_replaced_sizes();
  // The inode's lock has been free at some time after get_sequence returned `sequence`.
  void retire_replaced_sizes(std::uint64_t sequence);

  // In saved_inodes.cpp.
  void encode(proto::SavedInode& saved) const;
  void restore(const proto::SavedInode& saved);

 private:
  template <typename Predicate>
  void confirm_replies(Predicate is_applied);

  std::uint64_t size_;
  std::uint64_t min_size_;
  std::uint64_t max_size_;
  std::uint64_t sequence_ = 0;
  std::uint64_t truncation_offset_ = UINT64_MAX;  // Of confirmed replies.
  std::vector<PendingReply> replies_;
  std::list<ReplacedSize> replaced_sizes_;
};

}  // namespace tetherfs::vfs
