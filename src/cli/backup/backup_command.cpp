#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <set>
#include <stdexcept>

#include <fmt/core.h>

#include "base/config_file.h"
#include "base/escape.h"
#include "cli/backup/backup_runner.h"
#include "cli/commands.h"
#include "cli/disk_report.h"
#include "cli/system_call.h"
#include "mount/mountpoint.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "lock";

struct BackupArguments {
  fs::path config_path;
  fs::path source_path;
  fs::path target_path;
  double timeout_seconds = 120;
  bool should_compare = false;
  bool accepts_new_source = false;
};

[[noreturn]] void throw_path_error(const fs::path& path, std::string_view cause) {
  throw std::runtime_error(fmt::format("{}: {}", escape_name(path.native()), cause));
}

// The inode number of a live object is its id.
ObjectId identify_source(const fs::path& path, FileSystemId file_system) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0)
    throw_path_error(path, std::generic_category().message(errno));
  if (!S_ISDIR(status.st_mode)) throw_path_error(path, "SOURCE_DIRECTORY is no directory");
  std::array<char, 64> buffer{};
  const ssize_t length =
      getxattr(path.c_str(), mount::kFileSystemXattrName, buffer.data(), buffer.size());
  if (length < 0) {
    throw_path_error(path,
                     "SOURCE_DIRECTORY must be on a TetherFS mount of release 0.4.0 or later, and "
                     "outside .snapshots");
  }
  if (std::string_view(buffer.data(), length) != format_config_id(to_underlying(file_system)))
    throw_path_error(path, "its mount belongs to another cluster than the file of --config");
  return ObjectId{status.st_ino};
}

std::optional<ObjectId> find_directory_id(const fs::path& path, FileSystemId file_system) {
  try {
    return identify_source(path, file_system);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

// Adds `directory` and its ancestors in the cluster.
Task<void> add_ancestors(SnapshotSession& session, ObjectId directory, std::set<ObjectId>& ids) {
  while (ids.insert(directory).second) {
    const Result<ObjectId> parent =
        co_await session.get_client().get_parent(session.get_objects().get_context(), directory);
    if (parent.has_error(Error::kUnavailable)) throw_snapshot_error(parent.error());
    if (!parent) {
      throw std::runtime_error(
          fmt::format("cannot check whether SOURCE_DIRECTORY and TARGET overlap: {}",
                      get_message(parent.error())));
    }
    directory = *parent;
  }
}

// Follows the cluster's parent links, because a --subdir mount or a bind mount hides ancestors.
Task<void> check_ancestors(SnapshotSession& session, const fs::path& target_path, ObjectId source,
                           ObjectId target_directory, bool is_target) {
  std::set<ObjectId> ids;
  co_await add_ancestors(session, target_directory, ids);
  if (ids.contains(source))
    throw_path_error(target_path, "TARGET must be outside SOURCE_DIRECTORY");
  if (!is_target) co_return;
  ids.clear();
  co_await add_ancestors(session, source, ids);
  if (ids.contains(target_directory))
    throw_path_error(target_path, "SOURCE_DIRECTORY must be outside TARGET");
}

void refuse_overlap(const BackupArguments& arguments, FileSystemId file_system, ObjectId source) {
  const bool has_target = fs::exists(arguments.target_path);
  fs::path path = fs::weakly_canonical(fs::absolute(arguments.target_path));
  while (!fs::exists(path)) path = path.parent_path();
  const std::optional<ObjectId> directory = find_directory_id(path, file_system);
  if (!directory) return;
  // A session runs only one command.
  SnapshotSession session(arguments.config_path, arguments.timeout_seconds);
  session.run_command(
      check_ancestors(session, arguments.target_path, source, *directory, has_target),
      [] { return "reading the ancestors of TARGET"; });
}

// The copy has setuid programs and directories of other users, so the first run makes TARGET
// private.
void prepare_target(const fs::path& path) {
  if (mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST)
    throw_path_error(path, "cannot create TARGET: " + std::generic_category().message(errno));
  if (!fs::is_directory(path)) throw_path_error(path, "TARGET is no directory");
  if (load_backup_state(path)) return;
  for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
    // The first run may have been interrupted before it had saved its state.
    const std::string name = entry.path().filename();
    if (name != "lost+found" && name != kLockFileName && !name.starts_with(kNextStateFileName))
      throw_path_error(path, "TARGET must be empty, or have the state file of an earlier backup");
  }
  check_system_call("set the owner of TARGET", chown(path.c_str(), 0, 0));
  check_system_call("set the mode of TARGET", chmod(path.c_str(), S_IRWXU));
}

runtime::FileDescriptor lock_target(const fs::path& path, int flags) {
  runtime::FileDescriptor lock(check_system_call(
      "open the lock file of TARGET",
      open((path / kLockFileName).c_str(), flags | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR)));
  const int status = flock(lock.get(), LOCK_EX | LOCK_NB);
  if (status != 0 && errno == EWOULDBLOCK)
    throw_path_error(path, "another backup command uses this TARGET");
  check_system_call("lock TARGET", status);
  return lock;
}

[[noreturn]] void throw_source_mismatch(const BackupArguments& arguments,
                                        const BackupState& state) {
  throw_path_error(
      arguments.target_path,
      fmt::format("it is the backup of another directory, which was at {}. Use another TARGET, or "
                  "replace this backup with backup run --new-source",
                  state.source_label));
}

std::string format_counters(const BackupCounters& counters) {
  return fmt::format("{} entries done, {} copied, {} compared, {} failed", counters.entry_count,
                     format_size(counters.copied_bytes), format_size(counters.verified_bytes),
                     counters.failed_count);
}

// Prints the progress, and returns the summary.
std::string run_with_progress(SnapshotSession& session, BackupRunner& runner, Task<void> command) {
  const auto start_time = std::chrono::steady_clock::now();
  const BackupCounters& counters = runner.get_counters();
  session.run_command(std::move(command), [&] {
    return counters.entry_count == 0 && counters.compared_object_count > 0
               ? fmt::format("{} changed objects read", counters.compared_object_count)
               : format_counters(counters);
  });
  const std::chrono::duration<double> duration = std::chrono::steady_clock::now() - start_time;
  return fmt::format("{} in {:.1f} s", format_counters(counters), duration.count());
}

int run_backup(const BackupArguments& arguments) {
  if (geteuid() != 0) throw std::runtime_error("backup run needs root, to keep the owners");
  SnapshotSession session(arguments.config_path, arguments.timeout_seconds);
  const FileSystemId file_system = session.get_caller().get_config().file_system;
  const ObjectId source = identify_source(arguments.source_path, file_system);
  refuse_overlap(arguments, file_system, source);
  prepare_target(arguments.target_path);
  const runtime::FileDescriptor lock = lock_target(arguments.target_path, O_RDWR | O_CREAT);
  clear_write_error(arguments.target_path);

  const std::optional<BackupState> saved_state = load_backup_state(arguments.target_path);
  BackupState state = saved_state.value_or(BackupState());
  if (!saved_state) state.id = session.get_loop().generate_random();
  if (saved_state && (state.file_system != file_system || state.source != source)) {
    if (!arguments.accepts_new_source) throw_source_mismatch(arguments, state);
    state.needs_comparison = true;
  }
  state.file_system = file_system;
  state.source = source;
  state.source_label = escape_name(fs::absolute(arguments.source_path).native());
  state.needs_comparison |=
      arguments.should_compare ||
      (!state.base_snapshot.empty() && !fs::is_directory(arguments.target_path / kDataDirectory));
  // The next run must find a snapshot that this one creates.
  if (!saved_state) save_backup_state(arguments.target_path, state);

  BackupRunner runner(session, arguments.target_path, std::move(state));
  const std::string summary = run_with_progress(session, runner, runner.run_backup());
  const BackupCounters& counters = runner.get_counters();
  fmt::print("Copied snapshot {}: {}.\n", runner.get_base_snapshot(), summary);
  if (counters.incomplete_count > 0)
    fmt::print("Files that had a writer, and may be incomplete: {}.\n", counters.incomplete_count);
  if (counters.failed_count == 0) return kExitSuccess;
  print_error("the backup is incomplete; the next run compares every file with its copy");
  return kExitFailure;
}

int verify_backup(const BackupArguments& arguments) {
  if (!load_backup_state(arguments.target_path))
    throw_path_error(arguments.target_path, "TARGET has no backup");
  const runtime::FileDescriptor lock = lock_target(arguments.target_path, O_RDONLY);
  BackupState state = load_backup_state(arguments.target_path).value();
  SnapshotSession session(arguments.config_path, arguments.timeout_seconds);
  const FileSystemId file_system = session.get_caller().get_config().file_system;
  if (identify_source(arguments.source_path, file_system) != state.source ||
      file_system != state.file_system) {
    throw_source_mismatch(arguments, state);
  }
  BackupRunner runner(session, arguments.target_path, state);
  const std::string summary = run_with_progress(session, runner, runner.verify_backup());
  const bool is_equal = runner.get_counters().failed_count == 0;
  fmt::print("The copy {} snapshot {}: {}.\n", is_equal ? "equals" : "differs from",
             runner.get_base_snapshot(), summary);
  if (is_equal) return kExitSuccess;
  state.needs_comparison = true;
  clear_write_error(arguments.target_path);
  save_backup_state(arguments.target_path, state);
  print_error("the next backup run compares every file, and repairs the copy");
  return kExitFailure;
}

CLI::App& add_subcommand(CLI::App& parent, const char* name, const char* description,
                         BackupArguments& arguments) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments.config_path, "Admin config file");
  add_timeout_option(command, arguments.timeout_seconds);
  command.add_option("SOURCE_DIRECTORY", arguments.source_path, "A directory on a mount")
      ->required();
  command.add_option("TARGET", arguments.target_path, "A directory on another file system")
      ->required();
  return command;
}

}  // namespace

void add_backup_command(CLI::App& app) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& command =
      *app.add_subcommand("backup", "Keep a consistent copy of a tree on another file system");
  command.require_subcommand(1);
  set_examples(command,
               {"tetherfs backup run --config admin.toml /mnt/tetherfs/labs /backup/labs",
                "tetherfs backup verify --config admin.toml /mnt/tetherfs/labs /backup/labs",
                "tetherfs fs import --config client.toml /backup/labs/data /labs"});

  CLI::App& run = add_subcommand(
      command, "run", "Make TARGET/data a copy of a new snapshot. Resumes, or copies the changes",
      *arguments);
  run.add_flag("--compare", arguments->should_compare,
               "Compare every file with its copy, and repair the differences");
  run.add_flag("--new-source", arguments->accepts_new_source,
               "Replace the backup of another directory or cluster. Deletes what the source lacks");
  set_action(run, [arguments] { return run_backup(*arguments); });

  CLI::App& verify =
      add_subcommand(command, "verify",
                     "Compare all of TARGET/data with the snapshot of the last run", *arguments);
  set_action(verify, [arguments] { return verify_backup(*arguments); });
}

}  // namespace tetherfs::cli
