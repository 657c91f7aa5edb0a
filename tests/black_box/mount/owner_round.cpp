// One mount passes a file with mode 0600 from owner to owner. Several threads on each mount check
// their access through a descriptor, so that the attribute requests of one inode overlap. A
// previous owner must be refused, and the current one admitted.

#include <unistd.h>

#include <cerrno>

#include <fmt/format.h>

#include "black_box/mount/polling_delay.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kChangeCount = 60;
constexpr std::size_t kReadersPerMount = 6;

uid_t get_owner(int version) { return 10'000 + version; }

class OwnerRound final : public Round {
 public:
  using Round::Round;

  void set_up(MountCaller& caller) override {
    path_ = create_top_directory(caller) + "/file";
    const Entry entry{caller.get_top(), path_};
    caller.create_file(entry);
    caller.chmod(entry, 0600);
    caller.chown(entry, get_owner(0));
  }

  void run() override {
    const std::size_t reader_count = kReadersPerMount * get_mount_count();
    std::vector<OpenObject> files(1 + reader_count);  // By worker.
    run_writers_and_readers(
        1, [this](const Worker& worker) { change_owners(worker.caller); }, reader_count,
        [&](const Worker& worker) {
          OpenObject& file = files[worker.index];
          if (!file.descriptor.is_open()) {
            file = *worker.caller.open({worker.caller.get_top(), path_}, O_PATH);
          }
          check_access(worker, file);
          delay_.wait_for_next_poll();
        });
  }

  void audit(MountCaller& caller) override {
    const int minimum = bounds_.get_minimum();
    const uid_t owner = caller.stat({caller.get_top(), path_})->st_uid;
    check_version(bounds_, minimum, static_cast<int>(owner - get_owner(0)), path_);
  }

 private:
  void change_owners(MountCaller& caller) {
    for (int count = 0; count < kChangeCount; ++count) {
      const int version = bounds_.begin_write();
      delay_.reset_delay();
      caller.chown({caller.get_top(), path_}, get_owner(version));
      bounds_.raise_minimum(version);
    }
  }

  void check_access(const Worker& worker, const OpenObject& file) {
    const int minimum = bounds_.get_minimum();
    const int version = worker.random.draw_one_in(2)
                            ? minimum - 1
                            : minimum + static_cast<int>(worker.random.draw_below(2));
    const ScopedUser user(get_owner(version));
    const int error = worker.caller.make_call(
        {fmt::format("faccessat by {}", get_owner(version)), {path_}}, {EACCES},
        [&] { return faccessat(file.descriptor.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS); });
    if (error == 0) return check_version(bounds_, minimum, version, path_);
    if (version == minimum && version == bounds_.get_maximum()) {
      get_log().report_violation(fmt::format("the owner {} was refused", get_owner(version)),
                                 path_);
    }
  }

  std::string path_;
  VersionBounds bounds_;
  PollingDelay delay_{10ms};
};

}  // namespace

std::unique_ptr<Round> make_owner_round(const RoundParameters& parameters) {
  return std::make_unique<OwnerRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
