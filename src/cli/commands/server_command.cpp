#include <filesystem>
#include <memory>

#include "cli/allocator.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "server/config.h"
#include "server/daemon.h"

namespace tetherfs::cli {

void add_server_command(CLI::App& app) {
  const auto config_path = std::make_shared<std::filesystem::path>();
  CLI::App& command =
      *app.add_subcommand("server", "Run one server in the foreground until SIGTERM");
  add_config_option(command, *config_path, "Server config file");
  set_examples(command, {"tetherfs server --config cluster/server-1/server.toml"});
  set_action(command, [config_path] {
    start_background_purging();
    server::run_daemon(server::load_server_config(*config_path));
    return kExitSuccess;
  });
}

}  // namespace tetherfs::cli
