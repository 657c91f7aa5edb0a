#include <filesystem>
#include <memory>
#include <vector>

#include <fmt/format.h>

#include "bench/merged_report.h"
#include "cli/commands.h"
#include "cli/options.h"

namespace tetherfs::cli {

void add_bench_merge_command(CLI::App& app) {
  const auto paths = std::make_shared<std::vector<std::filesystem::path>>();
  CLI::App& command = *app.add_subcommand(
      "bench-merge", "Combine the JSON reports of bench processes that had one --start-time");
  command.add_option("REPORT", *paths, "Output of bench --json")
      ->required()
      ->check(CLI::ExistingFile);
  set_examples(command, {"tetherfs bench-merge host-1.json host-2.json"});
  set_action(command, [paths] {
    const auto report = bench::merge_reports(*paths);
    fmt::print("{}\n", report.dump(2));
    return report.at("violations") == 0 ? kExitSuccess : kExitFailure;
  });
}

}  // namespace tetherfs::cli
