#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <memory>
#include <string>

#include <fmt/core.h>

#include "base/units.h"
#include "cli/commands.h"
#include "cli/import/tree_importer.h"
#include "cli/options.h"
#include "client/process_credentials.h"

namespace tetherfs::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint32_t kMaxJobCount = 1024;

std::string describe_progress(const ImportCounters& counters, Clock::time_point start_time) {
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  const auto entry_count =
      static_cast<double>(counters.created_entry_count + counters.existing_entry_count);
  const double mebibytes = static_cast<double>(counters.copied_bytes) / kMebibyte;
  return fmt::format(
      "{} entries created, {} already present, {} failed; {:.1f} MiB copied and verified in "
      "{:.1f} s ({:.0f} entries/s, {:.1f} MiB/s)",
      counters.created_entry_count.load(), counters.existing_entry_count.load(),
      counters.failed_entry_count.load(), mebibytes, seconds, entry_count / seconds,
      mebibytes / seconds);
}

int import_tree(ImportState& state) {
  const Clock::time_point start_time = Clock::now();
  const std::chrono::seconds progress_interval(isatty(STDERR_FILENO) == 1 ? 2 : 10);
  TreeImporter importer(state);
  while (!importer.wait_for_end(progress_interval)) {
    std::fputs((describe_progress(state.counters, start_time) + '\n').c_str(), stderr);
  }
  fmt::print("{}\n", describe_progress(state.counters, start_time));
  if (const std::optional<Error> error = importer.get_fatal_error()) {
    throw RequestError("finish the import, which the same command resumes", *error);
  }
  if (state.counters.failed_entry_count == 0) return kExitSuccess;
  print_error("the import is incomplete; correct the above errors and repeat the command");
  return kExitFailure;
}

int run_import(const ImportOptions& options) {
  ImportState state{.options = options, .credentials = client::get_process_credentials()};
  const Context context{.credentials = state.credentials,
                        .timeout = std::chrono::ceil<std::chrono::milliseconds>(
                            std::chrono::duration<double>(options.timeout_seconds))};
  while (state.clients.size() < ImportState::kClientCount) {
    state.clients.emplace_back(options.config_path, context, ClientOptions{.cache_bytes = 0});
  }
  try {
    return import_tree(state);
  } catch (const RequestError& error) {
    if (!error.is_timeout()) throw;
    throw UnavailableError(error.what());
  }
}

}  // namespace

void add_import_command(CLI::App& fs_command) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command = *fs_command.add_subcommand(
      "import", "Copy and verify a local tree in parallel; repeating the command resumes it");
  add_config_option(command, options->config_path);
  command.add_option("SOURCE_DIRECTORY", options->source_directory, "A local directory")
      ->required();
  command
      .add_option("PATH", options->target_path,
                  "The directory that becomes its copy, from the root of the file system")
      ->required();
  command.add_option("--jobs", options->job_count, "Entries that are imported at a time")
      ->check(CLI::Range(1U, kMaxJobCount).description(""))
      ->capture_default_str();
  command.add_flag("--overwrite", options->should_overwrite,
                   "Replace an existing entry that differs from the source, instead of failing");
  command.add_flag("--compare-content", options->should_compare_content,
                   "Also read the existing files that have the size and time of their source");
  command.add_flag("--ignore-owners", options->should_ignore_owners,
                   "Let the calling user own the new entries");
  command
      .add_option("--ignore-xattr", options->ignored_xattr_names,
                  "Drop the extended attribute NAME; may be repeated")
      ->allow_extra_args(false)
      ->type_name("NAME");
  add_timeout_option(command, options->timeout_seconds);
  set_examples(command,
               {"tetherfs fs import --config client.toml /nfs/genomes /reference/genomes"});
  set_action(command, [options] { return run_import(*options); });
}

}  // namespace tetherfs::cli
