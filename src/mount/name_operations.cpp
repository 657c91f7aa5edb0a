#include <cstdio>
#include <string>

#include "mount/kernel_types.h"
#include "mount/operations.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

Reply make_entry_reply(const Upcall& upcall, const Result<Attributes>& attributes) {
  if (!attributes) return to_entry_error(attributes.error());
  return upcall.make_entry(*attributes);
}

Reply make_status_reply(const Result<void>& status) {
  if (!status) return to_entry_error(status.error());
  return EmptyReply{};
}

// The kernel looks up "." to resolve a file handle, and ".." to reconnect a directory to the root.
Task<Reply> lookup_by_handle(Upcall upcall, ObjectId object, bool is_parent) {
  Client& client = upcall.get_client();
  const Context context = upcall.get_context_without_groups();
  if (is_parent) {
    const auto parent = co_await client.get_parent(context, object);
    if (!parent) co_return parent.error();
    object = *parent;
  }
  const auto attributes = co_await client.get_attributes(context, object, Via::kHandle);
  if (!attributes) co_return attributes.error();
  co_return upcall.make_entry(*attributes);
}

Task<Reply> lookup(Upcall upcall, ObjectId directory, std::string name) {
  if (name == "." || name == "..")
    co_return co_await lookup_by_handle(upcall, directory, name == "..");
  const auto attributes =
      co_await upcall.get_client().lookup(upcall.get_context(), directory, name);
  if (!attributes) co_return to_entry_error(attributes.error());
  fuse_entry_param entry = upcall.make_entry(*attributes);
  if (upcall.get_state().threads.record_lookup(upcall.get_thread(), directory, name,
                                               attributes->id)) {
    entry.ino |= kAliasBit;
  }
  co_return entry;
}

Task<Reply> create_node(Upcall upcall, ObjectId directory, std::string name, mode_t mode,
                        dev_t device) {
  if (!S_ISREG(mode)) {
    const SpecialFileOptions options{
        .type = to_object_type(mode), .mode = mode & ALLPERMS, .device = device};
    co_return make_entry_reply(
        upcall, co_await upcall.get_client().create_special_file(upcall.get_context(), directory,
                                                                 std::move(name), options));
  }
  const auto file = co_await upcall.get_client().create_file(
      upcall.get_context(), directory, std::move(name), {.mode = mode & ALLPERMS});
  if (!file) co_return to_entry_error(file.error());
  co_return upcall.make_entry(file->attributes);
}

Task<Reply> create_directory(Upcall upcall, ObjectId directory, std::string name, mode_t mode) {
  co_return make_entry_reply(
      upcall, co_await upcall.get_client().create_directory(
                  upcall.get_context(), directory, std::move(name), {.mode = mode & ALLPERMS}));
}

Task<Reply> create_symlink(Upcall upcall, ObjectId directory, std::string name,
                           std::string target) {
  co_return make_entry_reply(
      upcall, co_await upcall.get_client().create_symlink(upcall.get_context(), directory,
                                                          std::move(name), std::move(target)));
}

Task<Reply> create_link(Upcall upcall, ObjectId object, ObjectId directory, std::string name) {
  co_return make_entry_reply(upcall, co_await upcall.get_client().create_link(
                                         upcall.get_context(), object, directory, std::move(name)));
}

Task<Reply> unlink_entry(Upcall upcall, ObjectId directory, std::string name) {
  co_return make_status_reply(
      co_await upcall.get_client().unlink(upcall.get_context(), directory, std::move(name)));
}

Task<Reply> remove_directory(Upcall upcall, ObjectId directory, std::string name) {
  co_return make_status_reply(co_await upcall.get_client().remove_directory(
      upcall.get_context(), directory, std::move(name)));
}

Result<RenameMode> to_rename_mode(unsigned flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return RenameMode::kExchange;
  return Error::kInvalidArgument;
}

Task<Reply> rename_entry(Upcall upcall, ObjectId source_directory, std::string source_name,
                         ObjectId target_directory, std::string target_name, unsigned flags) {
  const auto mode = to_rename_mode(flags);
  if (!mode) co_return mode.error();
  co_return make_status_reply(co_await upcall.get_client().rename(
      upcall.get_context(), source_directory, std::move(source_name), target_directory,
      std::move(target_name), *mode));
}

}  // namespace

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, lookup, to_object_id(parent), name);
  };
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device) {
    Upcall::serve(request, create_node, to_object_id(parent), name, mode, device);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    Upcall::serve(request, create_directory, to_object_id(parent), name, mode);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    Upcall::serve(request, create_symlink, to_object_id(parent), name, target);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, create_link, to_object_id(node), to_object_id(parent), name);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, unlink_entry, to_object_id(parent), name);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, remove_directory, to_object_id(parent), name);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                         fuse_ino_t target_parent, const char* target_name, unsigned flags) {
    Upcall::serve(request, rename_entry, to_object_id(source_parent), source_name,
                  to_object_id(target_parent), target_name, flags);
  };
}

}  // namespace tetherfs::mount
