#include "cli/backup/backup_state.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/config_file.h"
#include "base/ids.h"
#include "cli/system_call.h"
#include "runtime/file_descriptor.h"

namespace tetherfs::cli {
namespace {

constexpr const char* kFileName = "state";
constexpr int kFormatVersion = 1;
constexpr std::array<std::string_view, 6> kPhaseNames{"idle",        "first-copy", "comparison",
                                                      "preparation", "detachment", "update"};

runtime::FileDescriptor open_target(const std::filesystem::path& target) {
  return runtime::FileDescriptor(
      check_system_call("open TARGET", open(target.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)));
}

}  // namespace

std::optional<BackupState> load_backup_state(const std::filesystem::path& target) {
  if (!std::filesystem::exists(target / kFileName)) return std::nullopt;
  const ConfigTable table =
      ConfigTable::load(target / kFileName,
                        {"format_version", "id", "file_system", "source", "source_label", "phase",
                         "base_snapshot", "snapshot_time", "pending_snapshot", "needs_comparison"});
  std::ignore = table.get_integer<int>("format_version", kFormatVersion, kFormatVersion);
  const auto* phase = std::ranges::find(kPhaseNames, table.get_string("phase"));
  if (phase == kPhaseNames.end()) table.throw_error("phase", "is unknown");
  const bool is_idle = phase == kPhaseNames.begin();
  return BackupState{
      .id = table.get_id("id"),
      .file_system = FileSystemId{table.get_id("file_system")},
      .source = ObjectId{table.get_id("source")},
      .source_label = table.get_string("source_label"),
      .phase = static_cast<BackupPhase>(phase - kPhaseNames.begin()),
      .base_snapshot = table.has_key("base_snapshot") ? table.get_string("base_snapshot") : "",
      .snapshot_time = table.has_key("snapshot_time") ? table.get_string("snapshot_time") : "",
      .pending_snapshot = is_idle ? "" : table.get_string("pending_snapshot"),
      .needs_comparison = table.get_integer<int>("needs_comparison", 0, 1) == 1};
}

void save_backup_state(const std::filesystem::path& target, const BackupState& state) {
  toml::table table{{"format_version", kFormatVersion},
                    {"id", format_config_id(state.id)},
                    {"file_system", format_config_id(to_underlying(state.file_system))},
                    {"source", format_config_id(to_underlying(state.source))},
                    {"source_label", state.source_label},
                    {"phase", kPhaseNames.at(static_cast<std::size_t>(state.phase))},
                    {"needs_comparison", state.needs_comparison ? 1 : 0}};
  if (!state.base_snapshot.empty()) table.insert("base_snapshot", state.base_snapshot);
  if (!state.pending_snapshot.empty()) table.insert("pending_snapshot", state.pending_snapshot);
  if (!state.snapshot_time.empty()) table.insert("snapshot_time", state.snapshot_time);
  const runtime::FileDescriptor directory = open_target(target);
  std::filesystem::remove(target / kNextStateFileName);
  write_config_file(target / kNextStateFileName, table);
  check_system_call("sync TARGET", syncfs(directory.get()));
  std::filesystem::rename(target / kNextStateFileName, target / kFileName);
  check_system_call("sync TARGET", fsync(directory.get()));
  // Reserves an inode and a block for the next call, which must also succeed on a full TARGET.
  std::error_code ignored_error;
  std::filesystem::copy_file(target / kFileName, target / kNextStateFileName, ignored_error);
}

void clear_write_error(const std::filesystem::path& target) {
  const runtime::FileDescriptor directory = open_target(target);
  if (syncfs(directory.get()) != 0) check_system_call("sync TARGET", syncfs(directory.get()));
}

}  // namespace tetherfs::cli
