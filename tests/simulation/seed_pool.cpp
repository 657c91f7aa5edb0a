#include "simulation/seed_pool.h"

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace tetherfs::simulation {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedResult, outcome, trace_hash, counters, probe_hit_counts)

namespace {

// Ends a seed that loops without advancing virtual time. The first limit raises SIGXCPU.
constexpr rlimit kCpuSecondsLimit{.rlim_cur = 300, .rlim_max = 310};

std::string read_file(std::FILE* file) {
  std::fseek(file, 0, SEEK_END);
  std::string content(std::ftell(file), '\0');
  std::fseek(file, 0, SEEK_SET);
  content.resize(std::fread(content.data(), 1, content.size(), file));
  return content;
}

}  // namespace

SeedPool::~SeedPool() {
  for (const auto& [pid, child] : children_) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

void SeedPool::start_seed(std::uint64_t seed) {
  Child child{.seed = seed};
  check(child.output && child.result, "cannot create a temporary file");
  std::fflush(stdout);
  const pid_t pid = fork();
  check(pid >= 0, "cannot create a child process");
  if (pid == 0) run_child(child);
  children_.emplace(pid, std::move(child));
}

FinishedSeed SeedPool::wait_for_seed() {
  int status = 0;
  const auto child = children_.extract(wait(&status));
  check(!child.empty(), "wait returned no running child");
  FinishedSeed finished{.seed = child.mapped().seed,
                        .result = {.outcome = Outcome::kAborted},
                        .output = read_file(child.mapped().output.get())};
  if (status == 0)
    nlohmann::json::parse(read_file(child.mapped().result.get())).get_to(finished.result);
  if (WIFSIGNALED(status)) finished.output += fmt::format("{}\n", strsignal(WTERMSIG(status)));
  return finished;
}

void SeedPool::run_child(const Child& child) const {
  setrlimit(RLIMIT_CPU, &kCpuSecondsLimit);
  dup2(fileno(child.output.get()), STDOUT_FILENO);
  dup2(fileno(child.output.get()), STDERR_FILENO);
  std::setvbuf(stdout, nullptr, _IONBF, 0);
  // An exception must end the child here, not unwind into the parent's code.
  const auto result = [&]() noexcept { return run_seed_(child.seed); }();
  fmt::print(child.result.get(), "{}", nlohmann::json(result).dump());
  std::exit(EXIT_SUCCESS);
}

}  // namespace tetherfs::simulation
