#include <fcntl.h>

#include <optional>
#include <string>

#include "mount/kernel_types.h"
#include "mount/operations.h"
#include "mount/upcall.h"

// A write is durable and visible to every client when it returns. FLUSH and FSYNC therefore have no
// callback, which the kernel treats as success.
namespace tetherfs::mount {
namespace {

Task<Reply> read_file(Upcall upcall, ObjectId file, std::uint64_t offset, std::uint32_t length) {
  auto content = co_await upcall.get_client().read(upcall.get_context_without_groups(), file,
                                                   offset, length, Via::kDescriptor);
  if (!content) co_return content.error();
  co_return DataReply{std::move(content->data)};
}

Task<Reply> write_file(Upcall upcall, ObjectId file, std::optional<std::uint64_t> offset,
                       std::string data) {
  const std::size_t byte_count = data.size();
  const auto attributes = co_await upcall.get_client().write(
      upcall.get_context_without_groups(), file, offset, std::move(data), Via::kDescriptor);
  if (!attributes) co_return attributes.error();
  co_return WriteReply{byte_count};
}

Task<Reply> read_symlink(Upcall upcall, ObjectId symlink) {
  auto target =
      co_await upcall.get_client().read_symlink(upcall.get_context_without_groups(), symlink);
  if (!target) co_return target.error();
  co_return SymlinkReply{std::move(*target)};
}

}  // namespace

void add_data_operations(fuse_lowlevel_ops& operations) {
  operations.read = [](fuse_req_t request, fuse_ino_t node, std::size_t size, off_t offset,
                       fuse_file_info*) {
    Upcall::serve(request, read_file, to_object_id(node), offset, size);
  };
  operations.write = [](fuse_req_t request, fuse_ino_t node, const char* data, std::size_t size,
                        off_t offset, fuse_file_info* file) {
    // For an append, `offset` is the kernel's copy of the size, which may be out of date.
    const bool is_append = (file->flags & O_APPEND) != 0;
    Upcall::serve(request, write_file, to_object_id(node),
                  is_append ? std::nullopt : std::optional(offset), std::string(data, size));
  };
  operations.readlink = [](fuse_req_t request, fuse_ino_t node) {
    Upcall::serve(request, read_symlink, to_object_id(node));
  };
}

}  // namespace tetherfs::mount
