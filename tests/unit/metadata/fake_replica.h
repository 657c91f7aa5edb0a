#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/units.h"
#include "replication/replica.h"
#include "runtime/future.h"
#include "runtime/timer.h"

namespace tetherfs::metadata {

class MapRowStore final : public storage::RowStore {
 public:
  std::optional<std::string_view> get(storage::RowKey row, std::string_view column) override {
    const auto cell = cells_.find({row, std::string(column)});
    if (cell == cells_.end()) return std::nullopt;
    return cell->second;
  }
  void put(storage::RowKey row, std::string_view column, std::string_view value) override {
    cells_[{row, std::string(column)}] = value;
  }
  void erase(storage::RowKey row, std::string_view column) override {
    cells_.erase({row, std::string(column)});
  }
  void declare_row_empty(storage::RowKey row) override {
    check(count_cells(row) == 0, "a row that is declared empty has no cell");
  }
  void scan_row(storage::RowKey row, std::string_view first_column, CellVisitor visitor) override {
    scan_table(row, first_column, [&](std::uint64_t id, auto column, auto value) {
      return id == row.id && visitor(column, value);
    });
  }
  void scan_table(storage::RowKey row, std::string_view column, TableVisitor visitor) override {
    for (auto cell = cells_.lower_bound({row, std::string(column)});
         cell != cells_.end() && cell->first.first.table == row.table; ++cell) {
      ++scanned_cell_count;
      if (!visitor(cell->first.first.id, cell->first.second, cell->second)) return;
    }
  }

  bool prefetch_cells(storage::RowKey /*row*/, std::string_view /*column*/,
                      std::size_t /*cell_count*/) override {
    return !load_rows;
  }
  Task<void> wait_for_prefetches() override { return load_rows(); }

  int count_cells(storage::RowKey row) {
    int cell_count = 0;
    scan_row(row, {}, [&](auto /*column*/, auto /*value*/) { return ++cell_count > 0; });
    return cell_count;
  }

  std::size_t scanned_cell_count = 0;
  std::function<Task<void>()> load_rows;  // If set, no row counts as cached.

 private:
  std::map<std::pair<storage::RowKey, std::string>, std::string> cells_;
};

// A group that commits each proposal after a fixed delay.
class FakeReplica final : public replication::Replica {
 public:
  static constexpr std::size_t kMaxCommandBytes = 4 * kMebibyte;
  static constexpr auto kRoundTrip = std::chrono::milliseconds(1);

  FakeReplica(runtime::EventLoop& loop, GroupId group) : loop_(loop), group_(group) {}

  void start(replication::StateMachine& state_machine) {
    state_machine_ = &state_machine;
    state_machine.load();
    state_machine.on_leadership_gained(term_);
  }

  // Discards uncommitted proposals and all state that is not in the store.
  void fail_over() {
    ++term_;
    state_machine_->on_leadership_lost();
    start(*state_machine_);
  }

  // The state of a replica that receives no further entries.
  struct Image {
    MapRowStore store;
    LogIndex applied_index;
  };

  Image capture_image() const { return {store_, applied_index_}; }

  // Loses every entry after `image` within the term, as a snapshot that includes memory does.
  void restore_image(const Image& image) {
    store_ = image.store;
    applied_index_ = image.applied_index;
    state_machine_->load();
  }

  // Ends the leadership, but lets the pending proposals commit.
  void step_down() { state_machine_->on_leadership_lost(); }

  // Loses every entry after `image`.
  void force_recovery(const Image& image, std::uint64_t history_id) {
    proto::ForceRecoveryRequest request;
    request.mutable_membership()->set_recovery_term(history_id);
    ++term_;
    state_machine_->on_leadership_lost();
    store_ = image.store;
    applied_index_ = image.applied_index;
    state_machine_->load();
    for (const std::string& command : state_machine_->make_recovery_commands(request)) {
      state_machine_->apply(++applied_index_, command);
    }
    start(*state_machine_);
  }

  void set_commit_delay(runtime::Duration delay) { commit_delay_ = delay; }
  // Lets requests run between the applications of pipelined commands.
  void set_commit_interval(runtime::Duration interval) { commit_interval_ = interval; }

  const std::string& get_last_command() const { return last_command_; }

  GroupId get_group() const override { return group_; }
  MapRowStore& get_store() override { return store_; }
  LogIndex get_applied_index() const override { return applied_index_; }
  LogIndex get_fully_replicated_index() const override { return applied_index_; }
  Term get_applying_term() const override { return term_; }
  proto::Membership get_applied_membership() const override { return {}; }
  std::optional<ServerId> get_leader() const override { return ServerId{1}; }
  std::optional<Term> get_leader_term() const override { return term_; }

  Task<Result<std::any>> propose(Term term, std::string command) override {
    if (term != term_) co_return Error::kNotLeader;
    if (command.size() > kMaxCommandBytes) co_return Error::kInvalidArgument;
    if (is_overloaded) co_return Error::kOverloaded;
    last_command_ = command;
    const runtime::Promise<Result<std::any>> applied(loop_);
    last_commit_time_ =
        std::max(loop_.get_monotonic_time() + commit_delay_, last_commit_time_ + commit_interval_);
    loop_.add_timer(last_commit_time_, [=, this] {
      if (term != term_) return applied.set_value(Error::kInterrupted);
      applied.set_value(
          Result<std::any>(tl::in_place, state_machine_->apply(++applied_index_, command)));
    });
    co_return co_await applied.get_future();
  }

  Task<Result<void>> wait_for_read_barrier() override {
    co_await runtime::sleep_for(loop_, kRoundTrip);
    co_return {};
  }

  runtime::MonotonicTime get_leadership_proof_time() override {
    return loop_.get_monotonic_time() - kRoundTrip;
  }
  runtime::MonotonicTime get_earlier_lease_expiry() const override { return earlier_lease_expiry; }

  runtime::MonotonicTime earlier_lease_expiry;
  bool is_overloaded = false;

 private:
  runtime::EventLoop& loop_;
  GroupId group_;
  MapRowStore store_;
  replication::StateMachine* state_machine_ = nullptr;
  Term term_ = 1;
  LogIndex applied_index_ = 0;
  std::string last_command_;
  runtime::Duration commit_delay_ = kRoundTrip;
  runtime::Duration commit_interval_{};
  runtime::MonotonicTime last_commit_time_;
};

}  // namespace tetherfs::metadata
