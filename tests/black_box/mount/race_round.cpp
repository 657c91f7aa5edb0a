// Mounts start conflicting calls at the same instant. Exactly one must succeed, and the tree must
// show its effect alone.

#include <algorithm>
#include <array>
#include <barrier>
#include <cerrno>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRacesPerRound = 8;

// The same name in two directories, which are usually in different partitions.
struct Operands {
  MountCaller& caller;
  Entry first;
  Entry second;
};

Entry get_child(const Entry& entry, const std::string& path) {
  return {entry.directory, entry.name + "/" + path};
}

bool exists(const Operands& operands, const Entry& entry) {
  return operands.caller.stat(entry, {ENOENT}).has_value();
}

// Returns whether the call succeeded.
using Attempt = std::function<bool()>;

struct RaceKind {
  std::string_view description;
  std::string_view promise;
  bool has_two_contestants = false;
  void (*set_up)(const Operands&);
  // Opens what the attempt needs before the race starts.
  Attempt (*prepare)(const Operands&, std::size_t contestant);
  bool (*shows_winner)(const Operands&, std::size_t winner);
};

void create_first_file(const Operands& operands) { operands.caller.create_file(operands.first); }
void create_first_directory(const Operands& operands) { operands.caller.mkdir(operands.first); }

Attempt prepare_claim(const Operands& operands, std::size_t /*contestant*/) {
  return [&] { return operands.caller.rename(operands.first, operands.second, 0, {ENOENT}) == 0; };
}

bool shows_claim(const Operands& operands, std::size_t /*winner*/) {
  return !exists(operands, operands.first) && exists(operands, operands.second);
}

// Contestant 0 makes a file, 1 a directory, and the others a hard link.
Attempt prepare_creation(const Operands& operands, std::size_t contestant) {
  return [&operands, contestant] {
    MountCaller& caller = operands.caller;
    if (contestant == 0) {
      return caller.open(operands.second, O_RDONLY | O_CREAT | O_EXCL, {EEXIST}).has_value();
    }
    if (contestant == 1) return caller.mkdir(operands.second, {EEXIST}) == 0;
    return caller.link(operands.first, operands.second, {EEXIST}) == 0;
  };
}

bool shows_creation(const Operands& operands, std::size_t winner) {
  const struct stat created = *operands.caller.stat(operands.second);
  return S_ISDIR(created.st_mode) == (winner == 1) &&
         operands.caller.stat(operands.first)->st_nlink == (winner < 2 ? 1 : 2);
}

Attempt prepare_unlink(const Operands& operands, std::size_t /*contestant*/) {
  return [&] { return operands.caller.unlink(operands.first, {ENOENT}) == 0; };
}

bool shows_unlink(const Operands& operands, std::size_t /*winner*/) {
  return !exists(operands, operands.first);
}

Attempt prepare_removal_or_insertion(const Operands& operands, std::size_t contestant) {
  if (contestant == 0)
    return [&] { return operands.caller.rmdir(operands.first, {ENOTEMPTY}) == 0; };
  return [&] { return operands.caller.mkdir(get_child(operands.first, "child"), {ENOENT}) == 0; };
}

bool shows_removal_or_insertion(const Operands& operands, std::size_t winner) {
  return winner == 0 ? !exists(operands, operands.first)
                     : exists(operands, get_child(operands.first, "child"));
}

void create_two_subtrees(const Operands& operands) {
  for (const Entry& entry : {operands.first, operands.second}) {
    operands.caller.mkdir(entry);
    operands.caller.mkdir(get_child(entry, "inner"));
  }
}

// Each moves its subtree into the other one. The descriptor keeps the kernel from failing the call
// by a lookup, so that the servers must detect the cycle.
Attempt prepare_crossing_move(const Operands& operands, std::size_t contestant) {
  const Entry& own = contestant == 0 ? operands.first : operands.second;
  const Entry& other = contestant == 0 ? operands.second : operands.first;
  const auto target = std::make_shared<OpenObject>(
      operands.caller.open_directory(get_child(other, "inner").get_path()));
  return [&operands, &own, target] {
    return operands.caller.rename(own, {*target, "moved"}, 0, {EINVAL}) == 0;
  };
}

bool shows_crossing_move(const Operands& operands, std::size_t winner) {
  const Entry& moved = winner == 0 ? operands.first : operands.second;
  const Entry& other = winner == 0 ? operands.second : operands.first;
  return !exists(operands, moved) && exists(operands, get_child(other, "inner/moved/inner"));
}

constexpr auto kRaceKinds = std::to_array<RaceKind>({
    {"claims of a file", promises::kAtomicRename, false, create_first_file, prepare_claim,
     shows_claim},
    {"claims of a directory", promises::kAtomicRename, false, create_first_directory, prepare_claim,
     shows_claim},
    {"crossing moves", promises::kAtomicRename, true, create_two_subtrees, prepare_crossing_move,
     shows_crossing_move},
    {"exclusive creations", promises::kLinearizability, false, create_first_file, prepare_creation,
     shows_creation},
    {"unlinks", promises::kLinearizability, false, create_first_file, prepare_unlink, shows_unlink},
    {"a removal and an insertion", promises::kLinearizability, true, create_first_directory,
     prepare_removal_or_insertion, shows_removal_or_insertion},
});

const RaceKind& draw_kind(Random& random, std::string_view promise) {
  while (true) {
    const RaceKind& kind = kRaceKinds[random.draw_below(kRaceKinds.size())];
    if (kind.promise == promise) return kind;
  }
}

enum class Outcome : std::uint8_t { kNotStarted, kUnknown, kSucceeded, kFailed };

class RaceRound final : public Round {
 public:
  explicit RaceRound(const RoundParameters& parameters)
      : Round(parameters),
        kind_(draw_kind(get_random(), parameters.promise)),
        contestant_count_(kind_.has_two_contestants ? 2 : get_mount_count() + 1) {
    outcomes_.fill(std::vector<Outcome>(contestant_count_));
  }

  void set_up(MountCaller& caller) override {
    first_directory_ = create_top_directory(caller);
    second_directory_ = create_top_directory(caller);
    for_each_race(caller,
                  [this](const Operands& operands, std::size_t) { kind_.set_up(operands); });
  }

  void run() override {
    std::barrier start(static_cast<std::ptrdiff_t>(contestant_count_));
    run_workers(contestant_count_, [&](const Worker& worker) {
      const absl::Cleanup leave = [&] { start.arrive_and_drop(); };
      for_each_race(worker.caller, [&](const Operands& operands, std::size_t race) {
        worker.random.sleep_up_to(20ms);
        const Attempt attempt = kind_.prepare(operands, worker.index);
        start.arrive_and_wait();
        worker.random.sleep_up_to(500us);
        Outcome& outcome = outcomes_[race][worker.index];
        outcome = Outcome::kUnknown;
        outcome = attempt() ? Outcome::kSucceeded : Outcome::kFailed;
      });
    });
  }

  void audit(MountCaller& caller) override {
    for_each_race(caller, [this](const Operands& operands, std::size_t race) {
      audit_race(operands, outcomes_[race]);
    });
  }

 private:
  void for_each_race(MountCaller& caller,
                     const std::function<void(const Operands&, std::size_t)>& function) const {
    const OpenObject first = caller.open_directory(first_directory_);
    const OpenObject second = caller.open_directory(second_directory_);
    for (std::size_t race = 0; race < kRacesPerRound; ++race) {
      const std::string name = fmt::format("race-{}", race);
      function({caller, {first, name}, {second, name}}, race);
    }
  }

  void audit_race(const Operands& operands, const std::vector<Outcome>& outcomes) {
    const auto require = [&](bool condition, std::string_view problem) {
      if (condition) return;
      get_log().report_violation(fmt::format("in a race of {}, {}", kind_.description, problem),
                                 operands.first.get_path());
    };
    const auto success_count = std::ranges::count(outcomes, Outcome::kSucceeded);
    require(success_count <= 1, "several calls succeeded");
    if (success_count == 1) {
      const auto winner = std::ranges::find(outcomes, Outcome::kSucceeded) - outcomes.begin();
      require(kind_.shows_winner(operands, winner), "the tree differs from the results");
    } else if (std::ranges::count(outcomes, Outcome::kUnknown) == 0) {
      require(std::ranges::count(outcomes, Outcome::kFailed) == 0, "every call failed");
    } else if (kind_.promise == promises::kAtomicRename) {
      // A rename of unknown outcome may take effect between the two lookups, but only once.
      require(exists(operands, operands.first) || exists(operands, operands.second),
              "neither name remains");
    }
  }

  const RaceKind& kind_;
  std::size_t contestant_count_;
  std::string first_directory_;
  std::string second_directory_;
  std::array<std::vector<Outcome>, kRacesPerRound> outcomes_;
};

}  // namespace

std::unique_ptr<Round> make_race_round(const RoundParameters& parameters) {
  return std::make_unique<RaceRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
