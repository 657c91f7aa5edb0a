#include "mount/operations/truncation.h"

#include <sys/syscall.h>

#include "mount/threads/current_call.h"

namespace tetherfs::mount {

Task<Reply> get_capability(Upcall upcall, fuse_ino_t node) {
  MountState& state = upcall.get_state();
  co_await state.sizes.wait_for_lowering(node);
  // Without direct mmap, the refresh would add a query to each write(2).
  if (state.page_cache.has_direct_mmap() && state.sizes.contains(node)) {
    const SystemCall call = co_await wait_for_system_call(upcall);
    // During an extension, the eviction of a modified page whose padding hides a remote append
    // cannot finish.
    if (!call.number || state.page_cache.may_be_modified(node)) {
      co_await state.sizes.start_size_history(node, state.nodes.get_object(node),
                                              upcall.get_thread());
    }
  }
  state.truncation_filter.record_capability_read(node, upcall.get_thread());
  co_return Error::kUnsupported;
}

Task<Result<bool>> should_keep_size(const Upcall& upcall, fuse_ino_t node, std::uint64_t descriptor,
                                    std::uint64_t size) {
  MountState& state = upcall.get_state();
  const bool is_requested = state.truncation_filter.take_capability_read(node, upcall.get_thread());
  // The read may belong to an earlier call, such as a chown(2) that the kernel refused.
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (!is_requested || call.number == SYS_io_submit || call.number == SYS_io_uring_enter) {
    co_return Error::kNotPermitted;
  }
  if (call.number) co_return false;
  // After a failed write, `size` is one that the kernel had. If the file had it during an
  // ftruncate(2), that call can take effect at that instant. Neither then changes the size.
  if (!state.sizes.is_in_size_history(node, size)) co_return false;
  if (size != 0) co_return true;
  // Only a real truncation to zero clears a lost write, or the record of a crashed writer.
  const OpenFile& file = state.descriptors.get_open_file(descriptor);
  const auto current =
      co_await state.client.get_attributes(file.get_context(), file.get_id(), Via::kDescriptor);
  if (!current) co_return current.error();
  co_return current->size != 0;
}

Task<Result<Attributes>> touch_content(const Upcall& upcall, fuse_ino_t node,
                                       std::uint64_t descriptor) {
  MountState& state = upcall.get_state();
  const OpenFile& file = state.descriptors.get_open_file(descriptor);
  const auto status = co_await file.get_file().extend(upcall.get_context(), /*size=*/0);
  if (!status) co_return status.error();
  auto attributes =
      co_await state.client.get_attributes(file.get_context(), file.get_id(), Via::kDescriptor);
  if (attributes) attributes->size = state.sizes.get_size(node);
  co_return attributes;
}

}  // namespace tetherfs::mount
