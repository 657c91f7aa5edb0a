#pragma once

#include <CLI/CLI.hpp>

namespace tetherfs::cli {

// Each function adds one command, which is defined in the file of the same name.
void add_cluster_command(CLI::App& app);
void add_server_command(CLI::App& app);
void add_mark_old_command(CLI::App& app);
void add_force_recovery_command(CLI::App& app);
void add_mount_command(CLI::App& app);
void add_status_command(CLI::App& app);
void add_drain_command(CLI::App& app);  // Also adds its reverse, undrain.
void add_add_server_command(CLI::App& app);
void add_remove_server_command(CLI::App& app);
void add_configure_command(CLI::App& app);
void add_disk_command(CLI::App& app);
void add_project_command(CLI::App& app);
void add_quota_command(CLI::App& app);
void add_usage_command(CLI::App& app);
void add_trash_command(CLI::App& app);
void add_snapshot_command(CLI::App& app);
void add_diff_command(CLI::App& snapshot_command);
void add_backup_command(CLI::App& app);
void add_handle_command(CLI::App& app);
void add_fs_command(CLI::App& app);
void add_incomplete_command(CLI::App& fs_command);
void add_host_command(CLI::App& app);
void add_bench_command(CLI::App& app);
void add_bench_merge_command(CLI::App& app);
void add_key_command(CLI::App& app);
void add_scrub_command(CLI::App& app);
void add_fsck_command(CLI::App& app);
void add_generate_command(CLI::App& app);
void add_top_command(CLI::App& app);
void add_host_list_command(CLI::App& host_command);
void add_import_command(CLI::App& fs_command);
void add_du_command(CLI::App& fs_command);
void add_find_command(CLI::App& fs_command);

}  // namespace tetherfs::cli
