// Workers on all mounts increment a counter under a file lock, through descriptors that stay open.
// No two acknowledged increments may write the same value, and none may be lost. A lock may expire
// during a fault, but its holder must then get EIO.

#include <cerrno>
#include <set>

#include <fmt/format.h>

#include "black_box/contact_monitor.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kIncrementsPerWorker = 20;

std::string format_counter(int value) { return fmt::format("{:08}", value); }

class LockRound final : public Round {
 public:
  explicit LockRound(const RoundParameters& parameters)
      : Round(parameters),
        kind_(get_random().draw_one_in(2) ? LockKind::kFlock : LockKind::kOpenFileDescription) {}

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/counter";
    caller.create_file({caller.get_top(), path_}, format_counter(0));
  }

  void run() override {
    run_workers(
        get_mount_count() + 1,
        [this](const Worker& worker) {
          ContactMonitor contact;
          const OpenObject file = *worker.caller.open({worker.caller.get_top(), path_}, O_RDWR);
          for (int count = 0; count < kIncrementsPerWorker; ++count) {
            const WallTime start = get_wall_time();
            const bool is_incremented = try_increment(worker, file);
            contact.record_answer(start);
            if (is_incremented) continue;
            if (!has_fault_since(file.opened_at) ||
                !contact.may_have_missed(get_context().lock_lease)) {
              get_log().report_violation("a lock expired although its mount was in contact", path_);
            }
            return get_log().get_state().add_count("expired_locks");
          }
        },
        /*has_private_descriptors=*/true);
  }

  void audit(MountCaller& caller) override {
    const int minimum = bounds_.get_minimum();
    const std::string content = caller.read_file({caller.get_top(), path_});
    check_version(bounds_, minimum, parse_counter(content), path_);
  }

 private:
  int parse_counter(const std::string& content) {
    const int value = parse_leading_number(content);
    if (content != format_counter(value)) get_log().report_violation("the counter is torn", path_);
    return value;
  }

  // Returns false after EIO.
  bool try_increment(const Worker& worker, const OpenObject& file) {
    MountCaller& caller = worker.caller;
    worker.random.sleep_up_to(20ms);
    const WallTime lock_start = get_wall_time();
    if (caller.set_lock(file, kind_, true, {EIO}) != 0) return false;
    const auto content = caller.read(file, {EIO});
    if (!content) {
      const std::chrono::seconds lease = get_context().lock_lease;
      if (get_wall_time() - lock_start < lease || !caller.may_have_been_silent(file, lease)) {
        get_log().report_violation("a locked read failed without a lease period of silence", path_);
      }
      return false;
    }
    const int value = parse_counter(*content) + 1;
    worker.random.sleep_up_to(100ms);
    bounds_.begin_write();
    if (caller.write(file, format_counter(value), 0, {EIO}) != 0) return false;
    // Unlocking must store the write by itself. The fsync only reports whether it did.
    caller.set_lock(file, kind_, false);
    if (caller.fsync(file, {EIO}) != 0) return false;
    bounds_.raise_minimum(value);
    const std::scoped_lock lock(mutex_);
    if (!acknowledged_values_.insert(value).second) {
      get_log().report_violation(fmt::format("two lock holders wrote the value {}", value), path_);
    }
    return true;
  }

  LockKind kind_;
  std::string path_;
  VersionBounds bounds_;  // The maximum counts the attempts.
  std::mutex mutex_;
  std::set<int> acknowledged_values_;
};

}  // namespace

std::unique_ptr<Round> make_lock_round(const RoundParameters& parameters) {
  return std::make_unique<LockRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
