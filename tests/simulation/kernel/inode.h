#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/kernel/connection.h"

// The kernel's data structures. As in the kernel, their fields are shared by the functions of this
// directory, and a shared_ptr is a counted reference.
namespace tetherfs::simulation::kernel {

inline constexpr std::uint64_t kEndOfFile = std::numeric_limits<std::uint64_t>::max();

struct File;

// struct folio, always of one page.
struct Page {
  Page(std::uint64_t page_index, std::uint64_t size) : index(page_index), bytes(size, '\0') {}

  const std::uint64_t index;
  std::string bytes;
  bool is_attached = true;  // folio->mapping.
  bool is_locked = false;
  bool is_uptodate = false;
  bool is_dirty = false;
  bool is_under_write_back = false;
  // The page table entries. Those in `writable_mappings` permit a store without a fault.
  std::set<std::uint64_t> mappings;
  std::set<std::uint64_t> writable_mappings;
  WaitQueue queue{WaitQueue::Kind::kPage};

  // The remaining fields are not kernel state. They explain the zeros that a reader gets.
  std::optional<std::uint64_t> size_at_truncation;  // At which a truncation removed the page.
};
using PagePointer = std::shared_ptr<Page>;

// fuse_writepage_args, for consecutive pages.
struct WriteBack {
  std::shared_ptr<File> file;
  std::uint64_t first_index = 0;
  std::string data;
  std::vector<PagePointer> pages;  // Empty if the kernel copies pages for write-back.
};

// struct inode, fuse_inode and address_space.
struct Inode : std::enable_shared_from_this<Inode> {
  Inode(Connection& inode_connection, std::uint64_t node_id, std::uint64_t initial_size)
      : connection(inode_connection), node(node_id), size(initial_size) {}

  [[nodiscard]] const KernelOptions& get_options() const { return connection.get_options(); }
  [[nodiscard]] std::uint64_t get_page_size() const { return get_options().page_size; }
  // i_size_write.
  void set_size(std::uint64_t new_size);

  // filemap_get_folio. Returns null if there is none.
  [[nodiscard]] PagePointer find_page(std::uint64_t index) const;
  // find_get_entries. Returns the first page from `first_index` to `last_index`, or null.
  [[nodiscard]] PagePointer find_next_page(std::uint64_t first_index,
                                           std::uint64_t last_index) const;
  // filemap_add_folio. The index must be free. The page is locked.
  [[nodiscard]] PagePointer add_page(std::uint64_t index);
  // __filemap_remove_folio. Other references keep the page and its bytes.
  void remove_page(Page& page);

  Connection& connection;
  const std::uint64_t node;
  std::uint64_t size;
  std::uint64_t lookup_count = 0;
  std::uint64_t attribute_version = 0;
  bool is_size_unstable = false;                   // FUSE_I_SIZE_UNSTABLE.
  runtime::MonotonicTime attribute_expiry_time{};  // i_time. Only the page connection sets it.
  int cached_file_count = 0;                       // iocachectr, if it is positive.
  int passthrough_file_count = 0;                  // iocachectr, if it is negative.
  const Inode* backing_inode = nullptr;            // fb.
  InodeLock lock;
  std::map<std::uint64_t, PagePointer> pages;
  std::uint64_t mapping_count = 0;  // Gives each mapping its id.

  std::vector<std::weak_ptr<File>> mapped_writable_files;  // write_files.
  bool are_writes_blocked = false;                         // FUSE_NOWRITE.
  std::deque<WriteBack> queued_writes;
  std::uint64_t sent_write_count = 0;          // writectr.
  std::set<std::uint64_t> write_back_indexes;  // Of queued and sent writes.
  WaitQueue write_queue;                       // page_waitq.
  std::optional<Error> write_back_error;       // AS_EIO.
  std::uint64_t write_back_error_count = 0;    // wb_err.
};

// struct file and fuse_file. The last reference sends RELEASE, as in fuse_file_put.
struct File : std::enable_shared_from_this<File> {
  File(std::shared_ptr<Inode> file_inode, int open_flags, const Reply& reply);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] Request make_request(Opcode opcode) const;
  // Returns whether read(2) and splice(2) use `backing_file`.
  [[nodiscard]] bool reads_backing_file() const { return backing_file && !uses_direct_io; }

  const std::shared_ptr<Inode> inode;
  const int flags;
  const std::uint64_t descriptor;
  const bool uses_direct_io;
  const bool skips_flush;
  std::shared_ptr<File> backing_file;         // fuse_file.passthrough.
  std::shared_ptr<Inode> user_inode;          // backing_file.user_path.
  std::uint64_t seen_write_back_error_count;  // f_wb_err.
};

// folio_lock and folio_unlock.
Task<void> lock_page(Thread& thread, Page& page);
void unlock_page(Page& page);
// unmap_mapping_folio.
void unmap_page(Page& page);
// __filemap_get_folio with FGP_LOCK and FGP_CREAT.
Task<PagePointer> lock_or_create_page(Thread& thread, Inode& inode, std::uint64_t index);

}  // namespace tetherfs::simulation::kernel
