#include <algorithm>
#include <chrono>
#include <deque>
#include <map>
#include <string>

#include <gtest/gtest.h>

#include "base/units.h"
#include "unit/storage/log_server.h"

namespace tetherfs::storage {
namespace {

using Logs = std::map<GroupId, RecoveredLog>;

constexpr std::uint32_t kGroupCount = 4;

LogIndex get_last_index(const RecoveredLog& log) { return log.base.index + log.entries.size(); }

// Writes random batches and crashes at random points. Each recovery must return the state after a
// prefix of the batches that includes every acknowledged one.
class LogCrashModel : public LogServer {
 public:
  explicit LogCrashModel(std::uint64_t seed)
      : LogServer({.segment_bytes = kKibibyte << (seed % 5), .budget_bytes = 16 * kKibibyte},
                  seed) {
    start();
  }

  void run_step() {
    const int choice = random_.generate_below(100);
    if (choice < 70) {
      write_random_batch();
    } else if (choice < 93) {
      simulation.run_for(random_.generate_duration({{}, std::chrono::milliseconds(1)}));
    } else if (choice < 95) {
      check_random_read();
    } else if (choice < 98) {
      schedule_power_loss();
    } else {
      process->crash();
    }
    if (process->is_crashed()) recover();
  }

 private:
  void write_random_batch() {
    Logs logs = possible_states_.back();
    LogBatch batch;
    for (int count = random_.generate_below(5); count > 0; --count) {
      add_random_record(GroupId{random_.generate_below(kGroupCount)}, logs, batch);
    }
    possible_states_.push_back(std::move(logs));
    log->write_batch(batch, process->get_loop(), [this] { possible_states_.pop_front(); });
  }

  void add_random_record(GroupId group, Logs& logs, LogBatch& batch) {
    RecoveredLog& model = logs[group];
    const int choice = random_.generate_below(100);
    if (choice < 70) {
      if (choice < 7) model.entries.resize(random_.generate_below(model.entries.size() + 1));
      // Equal payloads let the sectors of different frames be equal.
      const std::string payload(random_.choose_value({0, 20, 300, 1500}), 'x');
      const LogEntry& entry =
          model.entries.emplace_back(get_last_index(model) + 1, ++last_term_, 1, payload);
      batch.append_entry(group, entry.index, entry.term, entry.kind, entry.payload);
    } else if (choice < 78) {
      model.hard_state = {++last_term_, random_.generate_bits(), "extra"};
      batch.set_hard_state(group, model.hard_state);
    } else if (choice < 97) {
      const auto count = random_.generate_below(std::ssize(model.entries) + 1);
      if (count > 0) model.base = {model.base.index + count, model.entries[count - 1].term};
      model.entries.erase(model.entries.begin(), model.entries.begin() + count);
      batch.compact_log(group, model.base);
    } else if (choice < 99) {
      model.base = {random_.generate_below(get_last_index(model) + 10), ++last_term_};
      model.entries.clear();
      batch.reset_log(group, model.base);
    } else {
      logs.erase(group);
      batch.remove_group(group);
    }
  }

  void check_random_read() {
    disk.schedule_power_loss(0, nullptr);
    write_durably({});
    for (const auto& [group, model] : possible_states_.back()) {
      const auto skipped_count = random_.generate_below(std::ssize(model.entries) + 1);
      const std::vector expected(model.entries.begin() + skipped_count, model.entries.end());
      EXPECT_EQ(read_entries(group, model.base.index + 1 + skipped_count, UINT64_MAX), expected);
    }
  }

  // Reaches the syncs inside a recovery, a new segment and a release.
  void schedule_power_loss() {
    disk.schedule_power_loss(random_.generate_below(6U), [this] {
      has_lost_power_ = true;
      process->crash();
    });
  }

  void recover() {
    while (process->is_crashed()) {
      stop();
      if (std::exchange(has_lost_power_, false) || random_.generate_bool(0.5)) disk.crash();
      if (random_.generate_bool(0.2)) schedule_power_loss();
      start();
    }
    Logs logs;
    for (const GroupId group : log->list_recovered_groups()) {
      logs[group] = log->take_recovered_log(group);
    }
    EXPECT_NE(std::ranges::find(possible_states_, logs), possible_states_.end());
    possible_states_ = {logs};
  }

  simulation::Random& random_ = simulation.get_random();
  // The last acknowledged state, then the state after each later batch.
  std::deque<Logs> possible_states_{Logs{}};
  Term last_term_ = 0;
  bool has_lost_power_ = false;
};

TEST(WriteAheadLogCrashTest, RecoveryReturnsAPrefixWithEveryAcknowledgedBatch) {
  std::uint64_t torn_write_count = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    LogCrashModel model(seed);
    for (int step = 0; step < 1000; ++step) {
      model.run_step();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    torn_write_count += model.disk.get_torn_write_count();
  }
  EXPECT_GT(torn_write_count, 100);
}

}  // namespace
}  // namespace tetherfs::storage
