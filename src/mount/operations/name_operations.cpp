#include <cstdio>
#include <string>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/whiteout.h"
#include "mount/cache/directory_cache.h"
#include "mount/kernel_types.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/tree/rename.h"
#include "mount/upcall.h"

namespace tetherfs::mount {
namespace {

Task<Reply> create_node(Upcall upcall, ObjectId directory, std::string name, mode_t mode,
                        dev_t device) {
  if (!S_ISREG(mode)) {
    const SpecialFileOptions options{.type = to_object_type(mode),
                                     .mode = mode & ALLPERMS,
                                     .device = device,
                                     .umask = upcall.get_umask()};
    co_return upcall.make_mutation_reply(co_await upcall.get_client().create_special_file(
        upcall.get_context(), directory, std::move(name), options));
  }
  const auto file = co_await upcall.get_client().create_file(
      upcall.get_context(), directory, std::move(name),
      {.mode = mode & ALLPERMS, .umask = upcall.get_umask()});
  if (!file) co_return to_entry_error(file.error());
  co_return upcall.make_entry(file->attributes);
}

Task<Reply> create_directory(Upcall upcall, NodeEntry entry, mode_t mode) {
  const auto directory = co_await upcall.get_client().create_directory(
      upcall.get_context(), get_directory(upcall, entry), entry.name,
      {.mode = mode & ALLPERMS, .umask = upcall.get_umask()});
  if (!directory) co_return to_entry_error(directory.error());
  // Another client may already have moved the directory to an entry that the kernel has looked up.
  NodeTable& nodes = upcall.get_state().nodes;
  const fuse_ino_t node = nodes.add_directory_node(directory->id);
  nodes.get_directories().attach(node, directory->id, entry);
  // overlayfs renames the directory without another LOOKUP, and the last one has found nothing.
  upcall.get_call().finish_call();
  co_return upcall.make_entry(*directory, node);
}

Task<Reply> create_symlink(Upcall upcall, ObjectId directory, std::string name,
                           std::string target) {
  co_return upcall.make_mutation_reply(co_await upcall.get_client().create_symlink(
      upcall.get_context(), directory, std::move(name), std::move(target)));
}

// Makes the OperandTracker know a directory that the kernel has found without a LOOKUP.
Task<Result<DirectoryCache::Operands>> confirm_operands(const Upcall& upcall,
                                                        std::optional<NodeEntry> source,
                                                        const NodeEntry& target) {
  MountState& state = upcall.get_state();
  if (state.directory_cache == nullptr) co_return DirectoryCache::Operands{};
  auto operands =
      co_await state.directory_cache->confirm_operands(upcall, std::move(source), target);
  if (operands && operands->target != 0) {
    const Attributes directory{.id = ObjectId{operands->target}, .type = ObjectType::kDirectory};
    std::ignore =
        state.operands.record_lookup(upcall.get_thread(), target, directory, /*is_repeated=*/false);
  }
  co_return operands;
}

// Returns `entry` with the condition under which it may be removed. See OperandTracker.
Task<client::EntryOperand> start_removal(const Upcall& upcall, const NodeEntry& entry) {
  MountState& state = upcall.get_state();
  const DentryTable& dentries = state.nodes.get_directories();
  std::optional<ObjectId> directory;
  if (const auto node = dentries.find_node(entry)) directory = state.nodes.get_object(*node);
  directory = state.operands.start_removal(upcall.get_thread(), entry, directory);
  if (directory && !dentries.find_hashed_node(entry)) {
    // The kernel may mark a directory as deleted that already is.
    const auto attributes = co_await state.client.get_attributes(
        upcall.get_context_without_groups(), *directory, Via::kHandle);
    if (attributes.has_error(Error::kStale)) directory.reset();
  }
  co_return client::EntryOperand{get_directory(upcall, entry), entry.name, directory};
}

// `entry` is null for a rename that replaces nothing.
Task<Error> to_removal_error(const Upcall& upcall, const NodeEntry* entry, Error error) {
  if (error != Error::kWouldBlock) {
    bind_saved_state(upcall, SystemCall{});
    co_return to_entry_error(error);
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  if (entry != nullptr) upcall.get_state().operands.record_refusal(upcall.get_thread(), *entry);
  bind_saved_state(upcall, call);
  co_return Error::kStale;
}

void record_removal(const Upcall& upcall, const NodeEntry& entry) {
  upcall.get_state().prefetcher.record_removal({get_directory(upcall, entry), entry.name});
  upcall.get_state().nodes.record_removal(entry);
  bind_saved_state(upcall, SystemCall{});
}

Task<Reply> remove_file(Upcall upcall, NodeEntry entry) {
  const auto file = upcall.get_state().operands.find_file(upcall.get_thread(), entry);
  const auto orphan = co_await upcall.get_client().remove_file_entry(
      upcall.get_context(), {get_directory(upcall, entry), entry.name});
  if (!orphan) co_return co_await to_removal_error(upcall, &entry, orphan.error());
  record_removal(upcall, entry);
  if (file && *file != *orphan)
    co_await upcall.get_state().link_counts.prepare_removal(*file, upcall.get_thread());
  co_return EmptyReply{};
}

Task<Reply> remove_directory(Upcall upcall, NodeEntry entry) {
  const auto cached = co_await confirm_operands(upcall, /*source=*/std::nullopt, entry);
  if (!cached) co_return co_await to_removal_error(upcall, &entry, cached.error());
  client::EntryOperand operand = co_await start_removal(upcall, entry);
  // After EINTR or ENOENT the kernel invalidates the entry.
  const absl::Cleanup suspect_entry = [&, &dentries = upcall.get_state().nodes.get_directories()] {
    dentries.suspect_entry(entry);
  };
  const auto status =
      co_await upcall.get_client().remove_directory_entry(upcall.get_context(), std::move(operand));
  if (!status) co_return co_await to_removal_error(upcall, &entry, status.error());
  record_removal(upcall, entry);
  co_return EmptyReply{};
}

Result<RenameMode> to_rename_mode(unsigned flags) {
  if (flags == 0) return RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) return RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) return RenameMode::kExchange;
  if (flags == RENAME_WHITEOUT) return RenameMode::kReplaceWithWhiteout;
  if (flags == (RENAME_WHITEOUT | RENAME_NOREPLACE)) return RenameMode::kNoReplaceWithWhiteout;
  return Error::kInvalidArgument;
}

// overlayfs tests RENAME_WHITEOUT at each mount, between two temporary names in its work directory.
// No later rename of an overlay has that form. See journal/overlayfs.md.
Task<bool> is_overlay_probe(const Upcall& upcall, const NodeEntry& source,
                            const NodeEntry& target) {
  const Dentry* parent = upcall.get_state().nodes.get_directories().find(source.parent);
  if (parent == nullptr || parent->entry.name != "work" || source.parent != target.parent ||
      !source.name.starts_with('#') || !target.name.starts_with('#')) {
    co_return false;
  }
  const auto directory = co_await upcall.get_client().get_attributes(
      upcall.get_context_without_groups(), get_directory(upcall, source), Via::kDescriptor);
  co_return directory && (directory->mode & ACCESSPERMS) == 0;
}

void update_refused_renames(const Upcall& upcall, const NodeEntry& source, Result<void> status) {
  MountState& state = upcall.get_state();
  if (status) return state.operands.get_refused_renames().remove_source(source);
  for (const ObjectId object : state.client.list_incomplete_operands(upcall.get_header().id)) {
    state.operands.get_refused_renames().record_refusal(upcall.get_thread(), object, source,
                                                        state.loop.get_monotonic_time());
  }
}

Task<Reply> rename_entry(Upcall upcall, NodeEntry source, NodeEntry target, unsigned flags) {
  if (DentryWalker* walker = upcall.find_walker())
    co_return make_empty_reply(walker->answer_rename());
  const auto mode = to_rename_mode(flags);
  if (!mode) co_return mode.error();
  if (flags == RENAME_WHITEOUT) {
    const bool is_probe = co_await is_overlay_probe(upcall, source, target);
    if (is_probe) {
      spdlog::warn(
          "refusing an overlayfs mount by thread {}: TetherFS cannot hold its upperdir and "
          "workdir. "
          "Put them on a local file system; lowerdir may be on TetherFS",
          upcall.get_thread());
      co_return Error::kInvalidArgument;
    }
  }
  const bool may_replace = remove_whiteout_flag(*mode) == RenameMode::kReplace;
  const NodeEntry* replaced_entry = may_replace ? &target : nullptr;
  const auto cached = co_await confirm_operands(upcall, source, target);
  if (!cached) co_return co_await to_removal_error(upcall, replaced_entry, cached.error());
  const auto file = upcall.get_state().operands.find_file(upcall.get_thread(), target);
  RenameOperand source_operand{
      source, {get_directory(upcall, source), source.name}, cached->source};
  RenameOperand target_operand{target, co_await start_removal(upcall, target), cached->target};
  if (!may_replace) target_operand.operand.required_object.reset();
  const auto status =
      co_await rename_and_move_dentries(upcall, source_operand, target_operand, *mode);
  update_refused_renames(upcall, source, status);
  if (!status) co_return co_await to_removal_error(upcall, replaced_entry, status.error());
  bind_saved_state(upcall, SystemCall{});
  upcall.get_state().prefetcher.record_rename(
      upcall.get_permitted_context(target_operand.operand.directory, kAccessExecute).credentials,
      source_operand.operand, target_operand.operand);
  upcall.get_state().nodes.record_rename(source, target, *mode == RenameMode::kExchange);
  if (file && may_replace) {
    co_await upcall.get_state().link_counts.prepare_removal(*file, upcall.get_thread());
  }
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
  operations.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, remove_file, NodeEntry{parent, name});
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    Upcall::serve(request, remove_directory, NodeEntry{parent, name});
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t source_parent, const char* source_name,
                         fuse_ino_t target_parent, const char* target_name, unsigned flags) {
    Upcall::serve(request, rename_entry, NodeEntry{source_parent, source_name},
                  NodeEntry{target_parent, target_name}, flags);
  };
}

}  // namespace tetherfs::mount
