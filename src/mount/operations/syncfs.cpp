#include "mount/operations/syncfs.h"

#include <cerrno>
#include <utility>

#include <absl/cleanup/cleanup.h>

namespace tetherfs::mount {

Task<void> serve_syncfs(MountState& state, fuse_in_header request) {
  int error = ENOTCONN;
  const absl::Cleanup send_reply = [&] {
    write_raw_reply(state.session, request, error);
    state.saved.get_upcalls().record_reply(request.unique);
  };
  if (state.is_stopping) co_return;
  if (!co_await state.sync_barrier.wait_for_writes()) co_return;
  const std::uint64_t lost_write_count = state.client.get_lost_write_count();
  error =
      std::exchange(state.synced_lost_write_count, lost_write_count) == lost_write_count ? 0 : EIO;
  if (error != 0) log_io_error("syncfs", state.mountpoint.native(), get_message(Error::kWriteLost));
}

}  // namespace tetherfs::mount
