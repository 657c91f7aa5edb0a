// Each client opens a file, which another client unlinks. The file must be stale by handle,
// and keep its content through the descriptor for several grace periods.

#include <utility>

#include "base/content_limits.h"
#include "base/units.h"
#include "black_box/contact_monitor.h"
#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "runtime/timer.h"

namespace tetherfs::black_box::library {
namespace {

constexpr int kHeldPeriodCount = 3;
constexpr runtime::Duration kReadInterval = 100ms;

class OpenOrphan {
 public:
  OpenOrphan(Checker& checker, std::size_t client_index)
      : checker_(checker),
        client_index_(client_index),
        client_(checker.get_client(client_index)),
        content_(checker.generate_name("content") +
                 std::string(checker.get_random().choose_value({0UL, kMaxInlineBytes}), '.')) {}

  Task<void> create_and_hold(ObjectId directory) {
    const std::string name = checker_.generate_name("file");
    const Attributes attributes = co_await checker_.create_file(directory, name);
    id_ = attributes.id;
    const std::unique_ptr<File> file = client_.open_file(attributes, std::nullopt);
    const std::size_t remover = checker_.choose_routing_client();
    if (!co_await transcript_.expect_success(
            checker_, client_index_, "write",
            client_.write(context_, id_, 0, content_, Via::kDescriptor)) ||
        !co_await transcript_.expect_success(
            checker_, remover, "unlink",
            checker_.get_client(remover).unlink(context_, directory, name))) {
      co_return;
    }
    co_await read_repeatedly();
    const auto by_handle =
        co_await transcript_.record_call(client_index_, "get_attributes by handle",
                                         client_.get_attributes(context_, id_, Via::kHandle));
    if (!by_handle.has_error(Error::kStale)) {
      transcript_.report_violation(checker_, "an orphan must be stale by handle");
    }
  }

 private:
  Task<void> read_repeatedly() {
    const std::chrono::seconds grace = checker_.get_context().orphan_grace;
    const WallTime unlink_time = get_wall_time();
    while (get_wall_time() - unlink_time < kHeldPeriodCount * grace) {
      if (!checker_.is_running()) co_return;
      const WallTime start = get_wall_time();
      const auto content = co_await transcript_.record_call(
          client_index_, "read", client_.read(context_, id_, 0, kMebibyte, Via::kDescriptor));
      contact_.record_answer(start);
      if (content.has_error(Error::kStale) && contact_.may_have_missed(grace)) {
        checker_.add_count("freed_without_contact");
        co_return;
      }
      if (!content || content->data != content_) {
        transcript_.report_violation(checker_, "an open file must keep its content");
      }
      co_await runtime::sleep_for(checker_.get_loop(), kReadInterval);
    }
    checker_.add_count_since("held_for_three_periods", unlink_time);
  }

  Checker& checker_;
  const std::size_t client_index_;
  Client& client_;
  const Context context_ = make_unlimited_context();
  const std::string content_;
  ObjectId id_{};
  ContactMonitor contact_;
  Transcript transcript_;
};

Task<void> run_worker(Checker& checker, std::size_t client_index,
                      const std::vector<ObjectId>& directories) {
  while (checker.is_running()) {
    co_await OpenOrphan(checker, client_index)
        .create_and_hold(checker.get_random().choose_element(directories));
  }
}

}  // namespace

Task<void> check_open_orphans(Checker& checker) {
  const std::vector<ObjectId> directories =
      co_await checker.create_directories(checker.get_directory(), 8);
  co_await checker.run_workers(
      [&](std::size_t index) { return run_worker(checker, index, directories); });
}

}  // namespace tetherfs::black_box::library
