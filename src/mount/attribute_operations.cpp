#include "base/limits.h"
#include "mount/kernel_types.h"
#include "mount/operations.h"
#include "mount/upcall.h"

// The kernel does not say whether fstat, fchmod, fchown or futimens came through a descriptor, so
// these operations always reach orphans.
namespace tetherfs::mount {
namespace {

// The kernel passes a descriptor when it needs only the size, for a read or a seek. Any other
// GETATTR may be a stat, whose times must not change again when buffered writes commit.
Task<Reply> get_attributes(Upcall upcall, ObjectId object, bool has_descriptor) {
  upcall.get_state().threads.record_get_attributes(upcall.get_thread());
  auto created = upcall.get_state().descriptors.take_creation(upcall.get_thread(), object);
  Client& client = upcall.get_client();
  const Context context = upcall.get_context_without_groups();
  if (has_descriptor) {
    upcall.get_state().page_cache.record_reader(object, upcall.get_thread());
  } else {
    const auto drained = co_await client.drain_writes(context, object);
    if (!drained) co_return drained.error();
  }
  const auto attributes = co_await client.get_attributes(context, object, Via::kDescriptor);
  if (created && attributes.has_error(Error::kStale)) {
    created->link_count = 0;
    co_return *created;
  }
  if (!attributes) co_return attributes.error();
  co_return *attributes;
}

// Before a write through the page cache or an fallocate, the kernel clears setuid and setgid with a
// chmod in the writer's name, which servers refuse unless that is the owner. A chmod(2) by another
// user never gets here, because the kernel refuses it.
Task<Result<Attributes>> clear_privilege_bits(const Upcall& upcall, ObjectId object,
                                              std::uint32_t mode) {
  const Context root{.timeout = std::nullopt};
  const auto current = co_await upcall.get_client().get_attributes(root, object, Via::kDescriptor);
  if (!current || current->mode == mode) co_return current;
  if ((current->mode ^ mode) != (current->mode & ~mode & (S_ISUID | S_ISGID)))
    co_return Error::kNotPermitted;
  co_return co_await upcall.get_client().set_attributes(root, object, {.mode = mode},
                                                        Via::kDescriptor);
}

Task<Reply> set_attributes(Upcall upcall, ObjectId object, AttributeChanges changes,
                           bool has_descriptor) {
  // Via::kDescriptor would skip the write permission that truncate(2) requires.
  const Via via = changes.size && !has_descriptor ? Via::kHandle : Via::kDescriptor;
  auto attributes =
      co_await upcall.get_client().set_attributes(upcall.get_context(), object, changes, via);
  if (attributes.has_error(Error::kNotPermitted) && changes.mode) {
    attributes = co_await clear_privilege_bits(upcall, object, *changes.mode);
  }
  if (!attributes) co_return attributes.error();
  if (!changes.size) co_return *attributes;
  upcall.get_state().page_cache.record_truncation(*attributes);
  co_return TruncateReply{*attributes};
}

// The inode counts are 0, which means that there is no fixed number of them.
Task<Reply> get_file_system_statistics(Upcall upcall) {
  constexpr std::uint64_t kBlockBytes = 4 * kKibibyte;
  const auto usage =
      co_await upcall.get_client().get_space_usage(upcall.get_context_without_groups());
  if (!usage) co_return usage.error();
  struct statvfs statistics{};
  statistics.f_bsize = statistics.f_frsize = kBlockBytes;
  statistics.f_blocks = usage->total_bytes / kBlockBytes;
  statistics.f_bfree = statistics.f_bavail = usage->available_bytes / kBlockBytes;
  statistics.f_namemax = kMaxNameBytes;
  co_return statistics;
}

}  // namespace

void add_attribute_operations(fuse_lowlevel_ops& operations) {
  operations.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* file) {
    Upcall::serve(request, get_attributes, get_object(request, node), file != nullptr);
  };
  operations.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* values, int fields,
                          fuse_file_info* file) {
    Upcall::serve(request, set_attributes, get_object(request, node),
                  to_attribute_changes(*values, fields), file != nullptr);
  };
  operations.statfs = [](fuse_req_t request, fuse_ino_t) {
    Upcall::serve(request, get_file_system_statistics);
  };
}

}  // namespace tetherfs::mount
