#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <optional>
#include <stdexcept>
#include <string_view>

#include <CLI/CLI.hpp>

namespace tetherfs::cli {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsage = 2;
inline constexpr int kExitStale = 3;
inline constexpr int kExitUnavailable = 4;

inline constexpr double kMaxTimeoutSeconds = 1e6;

// A timeout passed. Gives kExitUnavailable.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Runs `action` if `command` is selected, after all arguments are parsed. Its result is the exit
// status. An exception is printed as "tetherfs: <message>" and gives kExitFailure. The variables
// that receive the options must live until then, so `action` usually holds them in a shared_ptr.
void set_action(CLI::App& command, std::function<int()> action);

// Appends one command line per element of `examples` to the --help text.
void set_examples(CLI::App& command, std::initializer_list<std::string_view> examples);

// Adds the required option --config FILE.
void add_config_option(CLI::App& command, std::filesystem::path& config_path,
                       std::string_view description = "Client config file");

void add_json_flag(CLI::App& command, bool& is_json);

// As CLI::Range, but also refuses NaN.
[[nodiscard]] CLI::Validator make_range_validator(double min_value, double max_value);

// Adds --timeout-seconds, whose default is the current value of `timeout_seconds`.
void add_timeout_option(CLI::App& command, double& timeout_seconds,
                        std::string_view description = "How long to retry while unavailable");

void add_cores_option(CLI::App& command, std::optional<std::uint32_t>& shard_count);

// Call once all commands are added. Makes the integer arguments of `command` and of its subcommands
// decimal despite a leading zero, and refuses an empty number or positional argument. An integer
// must have the default type name, "N" or "I".
void normalize_arguments(CLI::App& command);

// Prints "tetherfs: <message>" to standard error.
void print_error(std::string_view message);

}  // namespace tetherfs::cli
