#include "simulation/kernel/descriptors.h"

#include <fcntl.h>

#include "base/check.h"
#include "simulation/kernel/eviction.h"
#include "simulation/kernel/write_back.h"

namespace tetherfs::simulation::kernel {

namespace {

Task<Result<void>> send_file_request(Thread& thread, File& file, Opcode opcode) {
  const Request request = file.make_request(opcode);
  const auto reply = co_await file.inode->connection.send(thread, request);
  if (!reply) co_return reply.error();
  co_return {};
}

// file_check_and_advance_wb_err.
Result<void> take_unseen_write_back_error(File& file) {
  Inode& inode = *file.inode;
  if (file.seen_write_back_error_count == inode.write_back_error_count) return {};
  file.seen_write_back_error_count = inode.write_back_error_count;
  return std::exchange(inode.write_back_error, std::nullopt).value_or(Error::kUnavailable);
}

}  // namespace

Task<Result<std::shared_ptr<File>>> open_inode(Thread& thread, Inode& inode, int flags) {
  Request request{
      .opcode = Opcode::kOpen, .node = inode.node, .flags = flags & ~(O_CREAT | O_EXCL | O_TRUNC)};
  const auto reply = co_await inode.connection.send(thread, std::move(request));
  if (!reply) co_return reply.error();
  co_return co_await finish_open(thread, inode, flags, *reply);
}

Task<std::shared_ptr<File>> finish_open(Thread& thread, Inode& inode, int flags, Reply reply) {
  auto file = std::make_shared<File>(inode.shared_from_this(),
                                     flags & ~(O_CREAT | O_EXCL | O_TRUNC), reply);
  // fuse_file_io_open, which would fail with EIO.
  if (reply.backing_id == 0) {
    check(inode.backing_inode == nullptr, "all descriptors of an inode pass through, or none");
    if (!reply.uses_direct_io) ++inode.cached_file_count;
  } else {
    const std::shared_ptr<Inode> backing =
        inode.connection.get_backing_inodes().at(reply.backing_id);
    check(inode.cached_file_count == 0 &&
              (inode.backing_inode == nullptr || inode.backing_inode == backing.get()),
          "all descriptors of an inode pass through to the same backing file");
    ++inode.passthrough_file_count;
    inode.backing_inode = backing.get();
    file->backing_file = *co_await open_inode(thread, *backing, flags);
    file->backing_file->user_inode = file->inode;
  }
  if (!reply.keeps_pages) co_await invalidate_pages(thread, inode);
  co_return file;
}

Task<Result<void>> sync_file(Thread& thread, File& file) {
  Inode& inode = *file.inode;
  co_await inode.lock.lock(thread);
  co_await write_and_wait(thread, inode);
  co_await wait_for_sent_writes(thread, inode);
  Result<void> status = take_unseen_write_back_error(file);
  if (status) status = co_await send_file_request(thread, file, Opcode::kSync);
  inode.lock.unlock();
  co_return status;
}

Task<Result<void>> flush_file(Thread& thread, File& file) {
  if (file.skips_flush) co_return {};
  Inode& inode = *file.inode;
  co_await write_and_wait(thread, inode);
  co_await inode.lock.lock(thread);
  co_await wait_for_sent_writes(thread, inode);
  inode.lock.unlock();
  const auto status = take_write_back_error(inode);
  if (!status) co_return status;
  co_return co_await send_file_request(thread, file, Opcode::kFlush);
}

Task<Result<void>> change_lock(Thread& thread, File& file, Opcode opcode) {
  return send_file_request(thread, file, opcode);
}

}  // namespace tetherfs::simulation::kernel
