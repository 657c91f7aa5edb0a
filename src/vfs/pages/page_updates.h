#pragma once

#include <cstdint>
#include <optional>

#include "vfs/pages/page_inode.h"
#include "vfs/services.h"

// Applies the changes of a file to its page inode, with the calls that a local writer would make.
//
// A reader takes a reference to a page, then reads i_size, and then copies. So the padded last page
// is not evicted but rewritten in place, and i_size is raised only after that.
//
// Each update runs to its end even if its Task is destroyed. The functions that take an ObjectId do
// nothing unless that file has a used page inode.
namespace tetherfs::vfs {

// Makes the size and the pages at least as new as the file was during the call. Returns those
// attributes.
Task<Result<Attributes>> synchronize_pages(Services& services, PageInodePointer inode);
Task<void> synchronize_pages(Services& services, ObjectId file);

// A change of a file by this mount. Construct it before the change, and call one function
// afterwards. If the upcall is cancelled, the change is applied in the background.
class PageChange {
 public:
  PageChange(Services& services, ObjectId file) : services_(services), file_(file) {}
  PageChange(const PageChange&) = delete;
  PageChange& operator=(const PageChange&) = delete;
  ~PageChange();

  // Runs `truncation` while no lowering is in progress, and applies it.
  Task<Result<Attributes>> run_truncation(Task<Result<Attributes>> truncation);
  Task<void> apply_write(std::uint64_t offset, std::uint64_t end_offset);
  // The change may have had any effect on the content.
  Task<void> apply_unknown_change();

 private:
  // Returns null unless the page inode must be updated now.
  [[nodiscard]] PageInodePointer start_application();

  Services& services_;
  const ObjectId file_;
  bool is_applied_ = false;
};

// For a READ that has found the end of the file below i_size. Returns once i_size may have been
// lowered, or false if the daemon's own call on the inode waits for that READ's page.
Task<bool> wait_for_lowering(Services& services, PageInodePointer inode, runtime::Duration timeout);

// Returns once the WRITEs of all modified pages are answered.
Task<void> write_back_mapped_pages(Services& services, ObjectId file);
// Also evicts all pages if any can be modified, so that the next store needs a READ.
Task<void> evict_mapped_pages(Services& services, ObjectId file);
// For a file whose attributes are unavailable. Skips the pages of unanswered READs, which are read
// again.
Task<void> evict_filled_mapped_pages(Services& services, ObjectId file);

// This client has changed the file from `previous_version`. Empty means that writes were lost.
void record_own_commit(Services& services, std::optional<std::uint64_t> previous_version,
                       const Attributes& file);

}  // namespace tetherfs::vfs
