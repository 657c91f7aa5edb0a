// Derives the manual pages and the shell completions from the parser's own definitions.

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/mount_helper.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

using CommandVisitor = std::function<void(const std::string& path, const CLI::App& command)>;

// An empty group hides a command or an option from --help.
std::vector<const CLI::App*> list_subcommands(const CLI::App& command) {
  return command.get_subcommands([](const CLI::App* child) { return !child->get_group().empty(); });
}

std::vector<const CLI::Option*> list_options(const CLI::App& command) {
  return command.get_options(
      [](const CLI::Option* option) { return !option->get_group().empty(); });
}

// Visits `command`, whose words are `path`, and then its descendants.
void visit_commands(const std::string& path, const CLI::App& command, const CommandVisitor& visit) {
  visit(path, command);
  for (const CLI::App* child : list_subcommands(command)) {
    visit_commands(path + ' ' + child->get_name(), *child, visit);
  }
}

// The zero-width prefix keeps a line from being read as a request.
std::string escape_roff(const std::string& text) {
  return "\\&" +
         absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"'", "\\(aq"}, {"\n", "\n\\&"}});
}

std::string format_option_syntax(const CLI::Option& option) {
  const bool has_value = !option.get_positional() && option.get_items_expected_max() > 0;
  const std::string type_name = option.get_type_name();
  return option.get_name() + (has_value ? ' ' + (type_name.empty() ? "VALUE" : type_name) : "");
}

void print_manual_item(const std::string& term, const std::string& description) {
  fmt::print(".TP\n\\fB{}\\fR\n{}\n", escape_roff(term), escape_roff(description));
}

void print_manual_section(const std::string& path, const CLI::App& command) {
  fmt::print(".SS \"{}\"\n{}.\n", escape_roff(path), escape_roff(command.get_description()));
  for (const CLI::Option* option : list_options(command)) {
    if (option == command.get_help_ptr()) continue;
    std::string description = option->get_description();
    if (option->get_required()) description += " (required)";
    if (!option->get_default_str().empty())
      description += fmt::format(" (default: {})", option->get_default_str());
    print_manual_item(format_option_syntax(*option), description);
  }
  if (command.get_footer().empty()) return;
  // A subcommand inherits the examples of its parent.
  const CLI::App* parent = command.get_parent();
  if (parent != nullptr && parent->get_footer() == command.get_footer()) return;
  fmt::print(".PP\n.EX\n{}\n.EE\n", escape_roff(command.get_footer()));
}

void print_manual(const CLI::App& app) {
  fmt::print(R"(.TH TETHERFS 1 "" "tetherfs {}" "User Commands"
.nh
.ad l
.SH NAME
tetherfs \- replicated network file system with persistent handles
.SH SYNOPSIS
.B tetherfs
.IR COMMAND " [" OPTION "...] [" ARGUMENT ...]
.SH COMMANDS
)",
             TETHERFS_VERSION);
  visit_commands("tetherfs", app, print_manual_section);
  fmt::print(".SH EXIT STATUS\n");
  print_manual_item(std::to_string(kExitSuccess), "Success.");
  print_manual_item(std::to_string(kExitFailure), "Failure, or a check has found a problem.");
  print_manual_item(std::to_string(kExitUsage), "Invalid command line.");
  print_manual_item(std::to_string(kExitStale), "Stale handle.");
  print_manual_item(std::to_string(kExitUnavailable), "The cluster did not answer in time.");
  fmt::print(".SH SEE ALSO\n.BR mount.tetherfs (8),\n.I /usr/share/doc/tetherfs/README.md\n");
}

void print_mount_manual(const CLI::App& /*app*/) {
  fmt::print(R"(.TH MOUNT.TETHERFS 8 "" "tetherfs {}" "System Administration"
.nh
.ad l
.SH NAME
mount.tetherfs \- mount a TetherFS file system
.SH SYNOPSIS
.B mount \-t tetherfs
.IR CLIENT_CONFIG [: /PATH "] " MOUNTPOINT
.RB [ \-o
.IR OPTION ,...]
.SH DESCRIPTION
Starts a daemon that serves the mount and logs to syslog.
Succeeds without a change if the mountpoint already has this mount.
Replaces a mount whose daemon has exited.
.SH OPTIONS
)",
             TETHERFS_VERSION);
  for (const auto& [syntax, description] : describe_mount_options()) {
    print_manual_item(syntax, description);
  }
  fmt::print(R"(.SH EXIT STATUS
0 on success, 1 for an invalid option, and 32 if the mount fails.
.SH EXAMPLES
In /etc/fstab:
.PP
.EX
/etc/tetherfs/client.toml /data tetherfs _netdev,nofail 0 0
.EE
.PP
In an autofs map, where a key among the options could add further options:
.PP
.EX
* \-fstype=tetherfs :/etc/tetherfs/client.toml:/projects/&
.EE
.SH SEE ALSO
.BR tetherfs (1),
.BR mount (8),
.BR fstab (5)
)");
}

void print_completion_case(const std::string& path, const CLI::App& command) {
  std::vector<std::string> subcommands;
  for (const CLI::App* child : list_subcommands(command)) subcommands.push_back(child->get_name());
  std::vector<std::string> options;
  for (const CLI::Option* option : list_options(command)) {
    for (const std::string& name : option->get_lnames()) options.push_back("--" + name);
  }
  fmt::print("    '{}') subcommands='{}' options='{}' ;;\n", path, absl::StrJoin(subcommands, " "),
             absl::StrJoin(options, " "));
}

void print_bash_completion(const CLI::App& app) {
  fmt::print(
      "# Generated by: tetherfs generate bash-completion\n"
      "_tetherfs_describe_command() {{\n  case $1 in\n");
  visit_commands("tetherfs", app, print_completion_case);
  fmt::print("{}", R"script(    *) return 1 ;;
  esac
}

_tetherfs_complete() {
  local command=tetherfs subcommands options word current=${COMP_WORDS[COMP_CWORD]}
  _tetherfs_describe_command "$command"
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if _tetherfs_describe_command "$command $word"; then command+=" $word"; fi
  done
  if [[ $current == -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "$options" -- "$current")
  else
    mapfile -t COMPREPLY < <(compgen -W "$subcommands" -- "$current")
  fi
}

complete -o default -F _tetherfs_complete tetherfs
)script");
}

}  // namespace

void add_generate_command(CLI::App& app) {
  static const std::map<std::string, void (*)(const CLI::App&)> printers{
      {"manual", print_manual},
      {"mount-manual", print_mount_manual},
      {"bash-completion", print_bash_completion}};
  const auto document = std::make_shared<std::string>();
  CLI::App& command =
      *app.add_subcommand("generate", "Print a manual page or the shell completion");
  command.add_option("DOCUMENT", *document, "manual, mount-manual or bash-completion")
      ->required()
      ->check(CLI::IsMember(printers).description(""));
  set_examples(command, {"tetherfs generate manual | man -l -",
                         "source <(tetherfs generate bash-completion)"});
  set_action(command, [&app, document] {
    printers.at (*document)(app);
    return kExitSuccess;
  });
}

}  // namespace tetherfs::cli
