// Every mount opens a file, and one removes it with its directory. The descriptors must keep
// working for longer than the servers keep an orphan that nobody reports.

#include <cerrno>
#include <latch>

#include <absl/cleanup/cleanup.h>

#include "black_box/contact_monitor.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kGracePeriodCount = 3;

class OrphanRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    // Inline or in a chunk.
    content_ = std::string(get_random().draw_one_in(2) ? 100 : 100'000, 'o') + directory_;
    caller.create_file(get_entry(caller), content_);
  }

  void run() override {
    std::latch all_opened(static_cast<std::ptrdiff_t>(get_mount_count()));
    run_workers(get_mount_count(), [&](const Worker& worker) {
      ContactMonitor contact;
      const OpenObject file = [&] {
        const absl::Cleanup arrive = [&] { all_opened.count_down(); };
        return *worker.caller.open(get_entry(worker.caller), O_RDONLY | O_DIRECT);
      }();
      all_opened.wait();
      if (worker.index > 0) return keep_reading(worker, file, contact);
      worker.caller.unlink(get_entry(worker.caller));
      worker.caller.rmdir({worker.caller.get_top(), directory_});
      is_removed_ = true;
    });
  }

  void audit(MountCaller& caller) override {
    if (is_removed_ && caller.stat({caller.get_top(), directory_}, {ENOENT})) {
      get_log().report_violation("a removed directory exists", directory_);
    }
  }

 private:
  [[nodiscard]] Entry get_entry(const MountCaller& caller) const {
    return {caller.get_top(), directory_ + "/file"};
  }

  void keep_reading(const Worker& worker, const OpenObject& file, ContactMonitor& contact) {
    const WallTime end = file.opened_at + kGracePeriodCount * get_context().orphan_grace;
    while (WallTime::clock::now() < end && !get_context().stop.stop_requested()) {
      worker.random.sleep_up_to(300ms);
      const WallTime start = get_wall_time();
      const auto content = worker.caller.read_possible_orphan(file);
      contact.record_answer(start);
      if (!content && contact.may_have_missed(get_context().orphan_grace)) return;
      if (content != content_) get_log().report_violation("an orphan lost its content", file.path);
    }
  }

  std::string directory_;
  std::string content_;
  bool is_removed_ = false;
};

}  // namespace

std::unique_ptr<Round> make_orphan_round(const RoundParameters& parameters) {
  return std::make_unique<OrphanRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
