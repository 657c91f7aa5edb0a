#include <functional>
#include <memory>

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include "base/escape.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "cli/tree/tree_command.h"
#include "client/tree/tree_usage.h"

namespace tetherfs::cli {
namespace {

struct DuArguments {
  std::filesystem::path config_path;
  std::string path;
  std::uint32_t depth = 0;
  bool is_json = false;
};

using Rows = std::optional<std::vector<client::TreeUsage>>;

Task<Result<void>> measure_rows(std::uint32_t depth, Rows& rows, client::TreeWalker& walker,
                                client::TreeEntry top) {
  auto result = co_await client::measure_tree(walker, std::move(top), depth);
  if (!result) co_return result.error();
  rows = std::move(*result);
  co_return {};
}

void print_json(const std::vector<client::TreeUsage>& rows) {
  using Json = nlohmann::ordered_json;
  Json json = Json::array();
  for (const client::TreeUsage& row : rows)
    json.push_back({{"path", row.path}, {"bytes", row.bytes}, {"entries", row.entry_count}});
  fmt::print("{}\n", json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace));
}

void print_table(const std::vector<client::TreeUsage>& rows) {
  fmt::print("{:>16} {:>11}  {}\n", "BYTES", "ENTRIES", "PATH");
  for (const client::TreeUsage& row : rows)
    fmt::print("{:>16} {:>11}  {}\n", row.bytes, row.entry_count, escape_name(row.path));
}

int run_du(const DuArguments& arguments) {
  Rows rows;
  const int exit_status =
      run_tree_command(arguments.config_path, arguments.path,
                       std::bind_front(measure_rows, arguments.depth, std::ref(rows)));
  if (rows) (arguments.is_json ? print_json : print_table)(*rows);
  return exit_status;
}

}  // namespace

void add_du_command(CLI::App& fs_command) {
  const auto arguments = std::make_shared<DuArguments>();
  CLI::App& command =
      *fs_command.add_subcommand("du", "Count the bytes and entries of a tree, in parallel");
  add_config_option(command, arguments->config_path);
  command.add_option("PATH", arguments->path, "Path from the root of the file system")->required();
  command
      .add_option("--depth", arguments->depth,
                  "Also list the directories up to N levels below PATH")
      ->type_name("N");
  add_json_flag(command, arguments->is_json);
  set_examples(command, {"tetherfs fs du --config client.toml /labs --depth 2"});
  set_action(command, [arguments] { return run_du(*arguments); });
}

}  // namespace tetherfs::cli
