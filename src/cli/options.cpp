#include "cli/options.h"

#include <string>
#include <utility>

#include <fmt/format.h>

namespace tetherfs::cli {

void set_action(CLI::App& command, std::function<int()> action) {
  command.callback([action = std::move(action)] {
    if (const int exit_status = action(); exit_status != kExitSuccess) {
      throw CLI::RuntimeError(exit_status);
    }
  });
}

void set_examples(CLI::App& command, std::initializer_list<std::string_view> examples) {
  command.footer(fmt::format("Examples:\n  {}", fmt::join(examples, "\n  ")));
}

void add_config_option(CLI::App& command, std::filesystem::path& config_path,
                       std::string_view description) {
  command.add_option("--config", config_path, std::string(description))
      ->required()
      ->type_name("FILE");
}

void add_json_flag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print one JSON object");
}

void add_timeout_option(CLI::App& command, double& timeout_seconds) {
  constexpr double kMaxTimeoutSeconds = 1e6;
  command.add_option("--timeout-seconds", timeout_seconds, "How long to retry while unavailable")
      ->check(CLI::Range(0.001, kMaxTimeoutSeconds).description(""))
      ->capture_default_str();
}

void print_error(std::string_view message) { fmt::print(stderr, "tetherfs: {}\n", message); }

}  // namespace tetherfs::cli
