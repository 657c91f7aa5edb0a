#include <string>

#include "base/limits.h"
#include "mount/kernel_types.h"
#include "mount/operations.h"
#include "mount/upcall.h"

// A directory offset is the cookie of the last entry that was returned.
namespace tetherfs::mount {
namespace {

constexpr std::uint64_t kDotCookie = 1;
constexpr std::uint64_t kDotDotCookie = 2;

// Reads the page after `after_cookie`, including "." and "..".
Task<Result<DirectoryPage>> read_page(const Upcall& upcall, ObjectId directory,
                                      std::uint64_t after_cookie) {
  Client& client = upcall.get_client();
  const Context context = upcall.get_context();
  auto page = co_await client.read_directory(context, directory, after_cookie, kMaxPageEntries);
  if (!page || after_cookie >= kDotDotCookie) co_return page;
  const auto parent = co_await client.get_parent(context, directory);
  if (!parent) co_return parent.error();
  page->entries.insert(page->entries.begin(),
                       {{".", directory, ObjectType::kDirectory, kDotCookie},
                        {"..", *parent, ObjectType::kDirectory, kDotDotCookie}});
  co_return page;
}

// Returns as many of `entries` as fit in `max_bytes`, in the kernel's format.
std::string encode_entries(const Upcall& upcall, std::span<const DirectoryEntry> entries,
                           std::size_t max_bytes) {
  std::string buffer(max_bytes, '\0');
  std::size_t used_bytes = 0;
  for (const DirectoryEntry& entry : entries) {
    const struct stat values = to_stat({.id = entry.id, .type = entry.type});
    const std::size_t entry_bytes =
        fuse_add_direntry(upcall.get_request(), buffer.data() + used_bytes, max_bytes - used_bytes,
                          entry.name.c_str(), &values, static_cast<off_t>(entry.cookie));
    if (entry_bytes > max_bytes - used_bytes) break;
    used_bytes += entry_bytes;
  }
  buffer.resize(used_bytes);
  return buffer;
}

Task<Reply> read_directory(Upcall upcall, ObjectId directory, std::uint64_t descriptor,
                           std::uint64_t after_cookie, std::size_t max_bytes) {
  DirectoryStream& stream = upcall.get_state().descriptors.get_stream(descriptor);
  // rewinddir(3) must show the current entries.
  if (after_cookie == 0 || !stream.find_entries(after_cookie)) {
    auto page = co_await read_page(upcall, directory, after_cookie);
    if (!page) co_return to_entry_error(page.error());
    stream.set_page(after_cookie, std::move(*page));
  }
  const auto entries = stream.find_entries(after_cookie);
  // The server sent an empty page that is not the last.
  if (!entries) co_return Error::kIncompatible;
  co_return DataReply{encode_entries(upcall, *entries, max_bytes)};
}

}  // namespace

void add_listing_operations(fuse_lowlevel_ops& operations) {
  operations.readdir = [](fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                          fuse_file_info* file) {
    Upcall::serve(request, read_directory, to_object_id(node), file->fh, offset, size);
  };
}

}  // namespace tetherfs::mount
