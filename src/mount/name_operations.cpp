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

Task<Reply> create_directory(Upcall upcall, NodeEntry entry, mode_t mode) {
  const auto directory = co_await upcall.get_client().create_directory(
      upcall.get_context(), get_directory(upcall, entry), entry.name, {.mode = mode & ALLPERMS});
  if (directory) {
    upcall.get_state().nodes.get_directories().set_entry(to_underlying(directory->id),
                                                         {entry.parent, entry.name});
  }
  co_return make_entry_reply(upcall, directory);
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

Task<Reply> remove_entry(Upcall upcall, NodeEntry entry, bool is_directory) {
  Client& client = upcall.get_client();
  const ObjectId directory = get_directory(upcall, entry);
  const auto status =
      co_await (is_directory ? client.remove_directory(upcall.get_context(), directory, entry.name)
                             : client.unlink(upcall.get_context(), directory, entry.name));
  if (!status) co_return to_entry_error(status.error());
  upcall.get_state().nodes.record_removal(entry);
  co_return EmptyReply{};
}

Result<RenameMode> to_rename_mode(unsigned flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return RenameMode::kExchange;
  return Error::kInvalidArgument;
}

Task<Reply> rename_entry(Upcall upcall, NodeEntry source, NodeEntry target, unsigned flags) {
  const auto mode = to_rename_mode(flags);
  if (!mode) co_return mode.error();
  const auto status = co_await upcall.get_client().rename(
      upcall.get_context(), get_directory(upcall, source), source.name,
      get_directory(upcall, target), target.name, *mode);
  if (!status) co_return to_entry_error(status.error());
  upcall.get_state().nodes.record_rename(source, target, *mode == RenameMode::kExchange);
  co_return EmptyReply{};
}

}  // namespace

void add_name_operations(fuse_lowlevel_ops& operations) {
  operations.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                        dev_t device) {
    Upcall::serve(request, create_node, get_object(request, parent), name, mode, device);
  };
  operations.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    Upcall::serve(request, create_directory, NodeEntry{parent, name}, mode);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    Upcall::serve(request, create_symlink, get_object(request, parent), name, target);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, create_link, get_object(request, node), get_object(request, parent),
                  name);
  };
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, remove_entry, NodeEntry{parent, name}, /*is_directory=*/false);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, remove_entry, NodeEntry{parent, name}, /*is_directory=*/true);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                         fuse_ino_t target_parent, const char* target_name, unsigned flags) {
    Upcall::serve(request, rename_entry, NodeEntry{source_parent, source_name},
                  NodeEntry{target_parent, target_name}, flags);
  };
}

}  // namespace tetherfs::mount
