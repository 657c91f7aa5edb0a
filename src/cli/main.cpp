#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <exception>
#include <string>
#include <system_error>

#include <CLI/CLI.hpp>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/commands.h"
#include "cli/commands/mount_command.h"
#include "cli/mount_helper.h"
#include "cli/options.h"
#include "cli/planted_bug_option.h"
#include "runtime/descriptor_limit.h"

namespace tetherfs::cli {
namespace {

void add_commands(CLI::App& app) {
  add_cluster_command(app);
  add_server_command(app);
  add_mark_old_command(app);
  add_force_recovery_command(app);
  add_mount_command(app);
  add_status_command(app);
  add_top_command(app);
  add_drain_command(app);
  add_add_server_command(app);
  add_remove_server_command(app);
  add_configure_command(app);
  add_disk_command(app);
  add_project_command(app);
  add_quota_command(app);
  add_usage_command(app);
  add_trash_command(app);
  add_snapshot_command(app);
  add_backup_command(app);
  add_key_command(app);
  add_handle_command(app);
  add_fs_command(app);
  add_host_command(app);
  add_bench_command(app);
  add_bench_merge_command(app);
  add_scrub_command(app);
  add_fsck_command(app);
  add_generate_command(app);
}

// Keeps sockets and files from getting the numbers 0 to 2. Input and output still fail with EBADF.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0)
      ::open("/dev/null", descriptor == STDOUT_FILENO ? O_RDONLY : O_WRONLY);
  }
}

// Returns `exit_status`, or kExitFailure in place of a success whose output was not written.
int flush_output(int exit_status) {
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return exit_status;
  print_error("cannot write standard output: " + std::generic_category().message(errno));
  return exit_status == kExitSuccess ? kExitFailure : exit_status;
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("TetherFS, a replicated network file system with persistent handles", "tetherfs");
  app.set_version_flag("--version", "tetherfs " TETHERFS_VERSION);
  app.require_subcommand(1);
  add_commands(app);
  normalize_arguments(app);
#ifdef TETHERFS_PLANTED_BUGS
  std::string planted_bug_name;
  add_planted_bug_option(app, planted_bug_name);
#endif
  set_examples(app, {"tetherfs cluster start /tmp/cluster",
                     "tetherfs mount --config /tmp/cluster/client.toml /mnt/tetherfs",
                     "tetherfs COMMAND --help"});
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const UnavailableError& error) {
    print_error(error.what());
    return kExitUnavailable;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitSuccess : kExitUsage;
  }
  return kExitSuccess;
}

// The command line is that of the mount, and was parsed by its first daemon.
int run_role(mount::ProcessRole role) {
#ifdef TETHERFS_PLANTED_BUGS
  CLI::App app;
  std::string planted_bug_name;
  add_planted_bug_option(app, planted_bug_name);
  app.parse(std::vector<std::string>());
#endif
  return run_mount_process(role);
}

}  // namespace
}  // namespace tetherfs::cli

int main(int argument_count, char** arguments) {
  try {
    tetherfs::cli::reserve_standard_descriptors();
    spdlog::set_default_logger(spdlog::stderr_logger_mt("tetherfs"));
    tetherfs::runtime::raise_descriptor_limit();
    if (const auto role = tetherfs::mount::find_process_role())
      return tetherfs::cli::run_role(*role);
    if (argument_count > 0 && tetherfs::cli::is_mount_helper_name(arguments[0])) {
      return tetherfs::cli::run_mount_helper(argument_count, arguments);
    }
    return tetherfs::cli::flush_output(tetherfs::cli::run_command_line(argument_count, arguments));
  } catch (const std::exception& error) {
    tetherfs::cli::print_error(error.what());
    return tetherfs::cli::kExitFailure;
  }
}
