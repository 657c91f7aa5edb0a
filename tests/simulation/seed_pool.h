#pragma once

#include <sys/types.h>

#include <cstdint>
#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "simulation/outcome.h"

namespace tetherfs::simulation {

struct FinishedSeed {
  std::uint64_t seed = 0;
  SeedResult result;
  std::string output;  // Standard output and standard error.
};

// Runs each seed in a child process, so that an abort fails only that seed.
class SeedPool {
 public:
  using SeedFunction = std::function<SeedResult(std::uint64_t seed)>;

  explicit SeedPool(SeedFunction run_seed) : run_seed_(std::move(run_seed)) {}
  // Kills the children that are still running.
  ~SeedPool();

  void start_seed(std::uint64_t seed);
  [[nodiscard]] std::size_t get_running_count() const { return children_.size(); }
  // Waits for any child. At least one must be running.
  [[nodiscard]] FinishedSeed wait_for_seed();

 private:
  using TemporaryFile = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

  struct Child {
    std::uint64_t seed = 0;
    TemporaryFile output{std::tmpfile(), &std::fclose};
    TemporaryFile result{std::tmpfile(), &std::fclose};
  };

  [[noreturn]] void run_child(const Child& child) const;

  SeedFunction run_seed_;
  std::map<pid_t, Child> children_;
};

}  // namespace tetherfs::simulation
