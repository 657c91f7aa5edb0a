// The daemon's side of preload/ioctls.h. The kernel learns of these mutations as it does of another
// client's. Any process can send the ioctls, so their arguments are untrusted.
#include <linux/capability.h>
#include <linux/fuse.h>
#include <sys/syscall.h>

#include <cstdio>
#include <cstring>
#include <string>

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "client/recovery/recovery.h"
#include "mount/operations/operations.h"
#include "mount/threads/current_call.h"
#include "mount/threads/mount_table.h"
#include "mount/threads/user_namespace.h"
#include "mount/upcall.h"
#include "preload/ioctls.h"

namespace tetherfs::mount {
namespace {

template <typename T>
std::string encode_struct(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

// The kernel takes the size of `input` from the ioctl's number.
template <typename T>
T decode_struct(const void* input) {
  T value;
  std::memcpy(&value, input, sizeof value);
  return value;
}

DataReply make_ioctl_reply(int result, const std::string& output = {}) {
  return {encode_struct(fuse_ioctl_out{.result = result}) + output};
}

template <typename T>
Reply make_mutation_reply(const Result<T>& result) {
  if (result.has_error(Error::kOutcomeUnknown))
    return make_ioctl_reply(preload::kUnknownOutcomeResult);
  if (!result) return result.error();
  return make_ioctl_reply(preload::kSuccessResult);
}

// The servers refuse an invalid name.
std::string decode_name(const preload::EntryName& name) {
  return {name.data(), strnlen(name.data(), name.size())};
}

preload::DirectoryToken make_token(const MountState& state, ObjectId directory) {
  preload::DirectoryToken token{.directory = to_underlying(directory)};
  check(HMAC(EVP_sha256(), state.preload_key.data(), static_cast<int>(state.preload_key.size()),
             reinterpret_cast<const unsigned char*>(&token.directory), sizeof token.directory,
             token.signature.data(), nullptr) != nullptr,
        "OpenSSL computes an HMAC");
  return token;
}

bool is_token_valid(const MountState& state, const preload::DirectoryToken& token) {
  const preload::DirectoryToken expected = make_token(state, ObjectId{token.directory});
  return CRYPTO_memcmp(token.signature.data(), expected.signature.data(), token.signature.size()) ==
         0;
}

// Returns false unless the kernel would let the caller do in `directory` what the servers will. It
// sends an ioctl through a read-only mount too, and the servers take the user id 0 for privileged.
Task<bool> confirm_write_access(const Upcall& upcall, ObjectId directory) {
  MountState& state = upcall.get_state();
  const pid_t thread = upcall.get_thread();
  const Context context = upcall.get_context_without_groups();
  if (state.client.get_recovery().has_inherited_result(context.operation_id)) co_return true;
  if (context.credentials.uid == 0 &&
      (!has_capability(thread, CAP_DAC_OVERRIDE) || !has_capability(thread, CAP_FOWNER))) {
    co_return false;
  }
  const SystemCall call = co_await wait_for_system_call(upcall);
  const std::optional<dev_t> device = state.syscall_threads.get_mount_device();
  if (call.number != SYS_ioctl || !device) co_return false;
  const auto inspect_descriptor = [=] {
    const auto descriptor = static_cast<int>(call.arguments[0]);
    return is_open_on_writable_mount(thread, descriptor, *device, to_underlying(directory)) ? 1 : 0;
  };
  co_return co_await state.workers.start(inspect_descriptor) == 1;
}

Task<Reply> get_token(Upcall upcall, ObjectId directory) {
  if (!co_await confirm_write_access(upcall, directory)) co_return Error::kNotPermitted;
  co_return make_ioctl_reply(preload::kSuccessResult,
                             encode_struct(make_token(upcall.get_state(), directory)));
}

Task<Reply> unlink_file(Upcall upcall, client::EntryOperand entry) {
  if (!co_await confirm_write_access(upcall, entry.directory)) co_return Error::kNotPermitted;
  co_return make_mutation_reply(co_await upcall.get_client().remove_file_entry(
      upcall.get_unprivileged_context(), std::move(entry)));
}

Task<Reply> rename_file(Upcall upcall, ObjectId directory, preload::RenameRequest request) {
  client::ExtendedClient& client = upcall.get_client();
  client::EntryOperand source{directory, decode_name(request.source_name)};
  client::EntryOperand target{directory, decode_name(request.target_name)};
  if (request.flags != 0 && request.flags != RENAME_NOREPLACE) co_return Error::kInvalidArgument;
  if (request.target.directory != 0) {
    if (!is_token_valid(upcall.get_state(), request.target)) co_return Error::kAccessDenied;
    target.directory = ObjectId{request.target.directory};
  }
  if (!co_await confirm_write_access(upcall, directory)) co_return Error::kNotPermitted;
  const Context context = upcall.get_unprivileged_context();
  // A directory is left to the kernel, which then moves its dentry and the mounts below it. So is
  // an open file, whose dentry gives its path in /proc.
  if (!client.get_recovery().has_inherited_result(context.operation_id)) {
    const auto entry = co_await client.lookup_entry(context, directory, source.name);
    if (!entry) co_return entry.error();
    if (entry->type == ObjectType::kDirectory) co_return Error::kIsDirectory;
    if (upcall.get_state().descriptors.is_open(entry->id) ||
        upcall.get_state().operands.may_have_path_descriptor(entry->id)) {
      co_return Error::kUnsupported;
    }
  }
  const RenameMode mode = request.flags == 0 ? RenameMode::kReplace : RenameMode::kNoReplace;
  co_return make_mutation_reply(
      co_await client.rename_entry(context, std::move(source), std::move(target), mode));
}

void serve_ioctl(fuse_req_t request, fuse_ino_t node, unsigned command, unsigned flags,
                 const void* input) {
  const Upcall upcall(request);
  // The groups of a caller without a thread id are inferred from the kernel's permission checks.
  const bool is_allowed = !upcall.get_state().preload_key.empty() &&
                          (flags & FUSE_IOCTL_DIR) != 0 && upcall.get_thread() != kUnknownThread;
  if (is_allowed && command == preload::kGetTokenIoctl) {
    Upcall::serve(request, get_token, get_object(request, node));
  } else if (is_allowed && command == preload::kUnlinkIoctl) {
    const std::string name = decode_name(decode_struct<preload::EntryName>(input));
    Upcall::serve(request, unlink_file, client::EntryOperand{get_object(request, node), name});
  } else if (is_allowed && command == preload::kRenameIoctl) {
    Upcall::serve(request, rename_file, get_object(request, node),
                  decode_struct<preload::RenameRequest>(input));
  } else {
    upcall.send_reply(UnknownIoctlReply{});
  }
}

}  // namespace

void add_preload_operations(fuse_lowlevel_ops& operations) {
  operations.ioctl = [](fuse_req_t request, fuse_ino_t node, unsigned command, void* /*address*/,
                        fuse_file_info* /*file*/, unsigned flags, const void* input,
                        std::size_t /*input_bytes*/, std::size_t /*output_bytes*/) {
    serve_ioctl(request, node, command, flags, input);
  };
}

}  // namespace tetherfs::mount
