#include <filesystem>
#include <memory>

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "server/config.h"
#include "server/data_directory.h"

namespace tetherfs::cli {

void add_mark_old_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand(
      "mark-old", "Declare that a stopped server's disk was restored from a block-level snapshot");
  add_config_option(command, *config_path, "Server config file");
  set_examples(command, {"tetherfs mark-old --config cluster/server-2/server.toml"});
  set_action(command, [config_path] {
    const server::ServerConfig config = server::load_server_config(*config_path);
    server::mark_data_directory_old(config.data_directory);
    fmt::print("Server {} will recover from its peers at its next start.\n",
               to_underlying(config.server));
    return kExitSuccess;
  });
}

}  // namespace tetherfs::cli
