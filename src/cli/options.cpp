#include "cli/options.h"

#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <utility>

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "server/config.h"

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

void add_cores_option(CLI::App& command, std::optional<std::uint32_t>& shard_count) {
  command.add_option("--cores", shard_count, "Event loops per server; may change at each start")
      ->check(CLI::Range(1U, server::kMaxShardCount).description(""))
      ->type_name("N");
}

CLI::Validator make_range_validator(double min_value, double max_value) {
  const auto refuse_nan = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? "expected a number, got " + text : "";
  };
  return (CLI::Validator(refuse_nan, "") & CLI::Range(min_value, max_value)).description("");
}

void add_timeout_option(CLI::App& command, double& timeout_seconds, std::string_view description) {
  command.add_option("--timeout-seconds", timeout_seconds, std::string(description))
      ->check(make_range_validator(0.001, kMaxTimeoutSeconds))
      ->capture_default_str();
}

void normalize_arguments(CLI::App& command) {
  const auto refuse_empty = [](const std::string& text) -> std::string {
    return text.empty() ? "expected a value, got an empty argument" : "";
  };
  // CLI11 converts with the base 0.
  const auto remove_leading_zeros = [](std::string text) {
    const std::size_t start = text.find_first_not_of("+- \t");
    while (start < text.size() && text[start] == '0' && absl::ascii_isdigit(text[start + 1]))
      text.erase(start, 1);
    return text;
  };
  for (CLI::Option* option : command.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type_name = option->get_type_name();
    const std::string type = type_name.substr(0, type_name.find(':'));
    const bool is_integer = type == "INT" || type == "UINT" || type == "N" || type == "I";
    if (is_integer) option->transform(remove_leading_zeros);
    if (is_integer || type == "FLOAT" || option->get_positional()) option->check(refuse_empty);
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{}))
    normalize_arguments(*subcommand);
}

// fmt::print would throw if standard error cannot be written.
void print_error(std::string_view message) {
  std::fputs(fmt::format("tetherfs: {}\n", message).c_str(), stderr);
}

}  // namespace tetherfs::cli
