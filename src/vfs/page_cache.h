#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "vfs/services.h"

// Tracks and evicts what the kernel caches of files' bytes: rule K4 of journal/kernel-rules.md.
//
// An eviction makes the kernel write back and drop pages. It waits for their READs, and for a
// truncation if one is modified, so the caller must not hold Inode::size_mutex.
namespace tetherfs::vfs {

// Returns whether a process may have stored to a page through a mapping.
[[nodiscard]] inline bool may_be_modified(const Inode& inode) {
  return inode.baselines.get_byte_count() > 0;
}

// Call when an upcall arrives that puts bytes into pages.
void record_fill(Inode& inode);
// The pages of `length` bytes from `offset` get `data`, followed by zeros.
void record_page_content(Services& services, Inode& inode, std::uint64_t offset, std::size_t length,
                         std::string_view data);
// Call when the last descriptor that can modify pages is released.
void drop_baselines(Services& services, Inode& inode);

// Versions

// The next refresh_pages then evicts.
void reset_page_version(Inode& inode);
// Call before a change through `inode`, which the pages of the file's other inodes do not get.
void reset_alias_versions(Services& services, const Inode& inode);
// This client has changed the file from `previous_version`. Empty means that writes were lost.
void advance_page_version(Inode& inode, std::optional<std::uint64_t> previous_version,
                          std::uint64_t version);
enum class Eviction : std::uint8_t { kAllPages, kChangedPages };
// Evicts the pages unless they are known to be as new as `version`.
Task<void> refresh_pages(Services& services, InodePointer inode, std::uint64_t version,
                         Eviction eviction = Eviction::kAllPages);

// Concurrent calls share an eviction.
Task<void> evict_all_pages(Services& services, InodePointer inode);
// Like evict_all_pages, but may keep each page of a writable mapping whose baseline the file still
// has, and does not write that back. An eviction discards the bytes of a read that has pinned it.
Task<void> evict_changed_pages(Services& services, InodePointer inode);

// Like write_back_file, during an upcall other than a truncation whose caller holds the inode's
// lock.
Task<void> write_back_locked_inode(Services& services, InodePointer inode);

// Each covers the inodes of `file` that have a descriptor.

// Also waits for the WRITEs of the evicted pages.
Task<void> evict_file(Services& services, ObjectId file);
Task<void> evict_range(Services& services, ObjectId file, std::uint64_t offset,
                       std::uint64_t length);
// Returns once the WRITEs of all modified pages are answered. Keeps the pages if possible.
Task<void> write_back_file(Services& services, ObjectId file);

}  // namespace tetherfs::vfs
