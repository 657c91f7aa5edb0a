#pragma once

#include <string>
#include <vector>

// mount.tetherfs, which mount(8) runs for the type "tetherfs". It is a link to the tetherfs
// program.
namespace tetherfs::cli {

struct MountOptionDescription {
  std::string syntax;
  std::string description;
};

// `program_path` is argv[0].
[[nodiscard]] bool is_mount_helper_name(const char* program_path);

// Returns an exit status of mount(8).
[[nodiscard]] int run_mount_helper(int argument_count, char** arguments);

// Describes every option of -o, for the manual page.
[[nodiscard]] std::vector<MountOptionDescription> describe_mount_options();

}  // namespace tetherfs::cli
