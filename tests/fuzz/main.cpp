// Usage: tetherfs_fuzzer --target=NAME [--planted-bug=NAME] [libFuzzer options and directories]
// libFuzzer provides main(), and ignores arguments that start with two dashes.
#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <map>
#include <string>

#include <CLI/CLI.hpp>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include "cli/planted_bug_option.h"
#include "fuzz/targets.h"
#include "simulation/runtime/random.h"

namespace tetherfs::fuzz {
namespace {

using Target = void (*)(Input&);

Target selected_target = nullptr;

void parse_arguments(int argument_count, char** arguments) {
  const std::map<std::string, Target> targets = {{"frames", fuzz_frames},
                                                 {"session", fuzz_session},
                                                 {"handle", fuzz_handle},
                                                 {"corrupt_log", fuzz_corrupt_log},
                                                 {"forged_log", fuzz_forged_log},
                                                 {"chunk_file", fuzz_chunk_file},
                                                 {"raft_node", fuzz_raft_node},
                                                 {"client_requests", fuzz_client_requests},
                                                 {"tls_handshake", fuzz_tls_handshake}};
  CLI::App app("Fuzzes a decoder of TetherFS. -help=1 lists the options of libFuzzer.");
  app.allow_extras();
  app.set_help_flag("--help");
  std::string target_name;
  app.add_option("--target", target_name)->required()->check(CLI::IsMember(targets));
#ifdef TETHERFS_PLANTED_BUGS
  std::string planted_bug_name;
  cli::add_planted_bug_option(app, planted_bug_name);
#endif
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error));
  }
  selected_target = targets.at(target_name);
}

}  // namespace
}  // namespace tetherfs::fuzz

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.
extern "C" {

std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  tetherfs::fuzz::parse_arguments(*argument_count, *arguments);
  spdlog::set_level(spdlog::level::critical);
  google::protobuf::SetLogHandler(nullptr);
  return 0;
}

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tetherfs::fuzz::Input input(data, size);
  tetherfs::fuzz::selected_target(input);
  return 0;
}

// An input is a list of choices that is consumed from its end, so random bytes in front of it add
// random steps to its run. That reaches long runs without a stored corpus.
std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                    unsigned seed) {
  tetherfs::simulation::Random random(seed);
  if (random.generate_bool(0.5)) return LLVMFuzzerMutate(data, size, max_size);
  const std::size_t kept_size = random.generate_below(std::min(size, max_size) + 1);
  const std::string prefix = random.generate_bytes(random.generate_below(max_size - kept_size + 1));
  std::memmove(data + prefix.size(), data + size - kept_size, kept_size);
  std::ranges::copy(prefix, data);
  return prefix.size() + kept_size;
}
}
// NOLINTEND(readability-identifier-naming)
