// Each worker locks a file of its own and closes the descriptor without unlocking. The next call on
// the same mount must find the file unlocked. A lock of an open file description must outlive the
// close of a duplicate.

#include <sys/file.h>

#include <array>
#include <cerrno>

#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

constexpr int kLocksPerWorker = 10;

struct LockMethod {
  const char* name;
  int fcntl_command;  // 0 for flock(2).
};

constexpr auto kLockMethods =
    std::to_array<LockMethod>({{"F_OFD_SETLK", F_OFD_SETLK}, {"F_SETLK", F_SETLK}, {"flock", 0}});

int try_lock(MountCaller& caller, const OpenObject& file, const LockMethod& method,
             AllowedErrors allowed = {}) {
  return caller.make_call({method.name, {file.path}, true}, allowed, [&] {
    struct flock range{.l_type = F_WRLCK};
    return method.fcntl_command == 0 ? flock(file.descriptor.get(), LOCK_EX | LOCK_NB)
                                     : fcntl(file.descriptor.get(), method.fcntl_command, &range);
  });
}

bool is_locked(MountCaller& caller, const OpenObject& file, const LockMethod& method) {
  if (method.fcntl_command == 0) {
    // EIO reports that the lock of another descriptor on this mount has expired.
    if (try_lock(caller, file, method, {EWOULDBLOCK, EIO}) != 0) return true;
    caller.set_lock(file, LockKind::kFlock, false);
    return false;
  }
  struct flock range{.l_type = F_WRLCK};
  caller.make_call({"F_OFD_GETLK", {file.path}}, {},
                   [&] { return fcntl(file.descriptor.get(), F_OFD_GETLK, &range); });
  caller.describe_result(range.l_type == F_UNLCK ? "unlocked" : "locked");
  return range.l_type != F_UNLCK;
}

class LockReleaseRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override { directory_ = create_top_directory(caller); }

  void run() override {
    run_workers(
        get_mount_count(),
        [this](const Worker& worker) {
          const Entry entry{worker.caller.get_top(),
                            fmt::format("{}/{}", directory_, worker.index)};
          worker.caller.create_file(entry);
          for (int count = 0; count < kLocksPerWorker; ++count) {
            check_release(worker.caller, entry,
                          kLockMethods[worker.random.draw_below(kLockMethods.size())]);
          }
        },
        /*has_private_descriptors=*/true);
  }

  void audit(MountCaller& caller) override { caller.stat({caller.get_top(), directory_}); }

 private:
  void check_release(MountCaller& caller, const Entry& entry, const LockMethod& method) {
    const OpenObject observer = *caller.open(entry, O_RDWR);
    OpenObject holder = *caller.open(entry, O_RDWR);
    try_lock(caller, holder, method);
    if (method.fcntl_command != F_SETLK) {
      caller.close({.descriptor =
                        runtime::FileDescriptor(fcntl(holder.descriptor.get(), F_DUPFD_CLOEXEC, 0)),
                    .path = holder.path});
    }
    if (!is_locked(caller, observer, method) &&
        !caller.may_have_been_silent(holder, get_context().lock_lease)) {
      get_log().report_violation("a lock ended before the last close", holder.path);
    }
    caller.close(std::move(holder));
    if (is_locked(caller, observer, method)) {
      get_log().report_violation("a lock remains after the last close", observer.path);
    }
  }

  std::string directory_;
};

}  // namespace

std::unique_ptr<Round> make_lock_release_round(const RoundParameters& parameters) {
  return std::make_unique<LockReleaseRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
