#include <algorithm>
#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/options.h"
#include "cli/projects/project_client.h"
#include "cli/trust_policy_client.h"
#include "runtime/tls/key_authority.h"

namespace tetherfs::cli {
namespace {

namespace fs = std::filesystem;
using runtime::Certificate;
using runtime::format_key_id;
using runtime::KeyId;
using runtime::Role;

// Keeps a certificate well within the input that a server accepts before authentication.
constexpr std::size_t kMaxProjectCount = 32;

struct KeyArguments {
  fs::path config_path;
  double timeout_seconds = 30;
  fs::path key_path;
  std::string key_id;
  Role role = Role::kClient;
  std::uint32_t server = 0;
  bool squashes_root = false;
  bool is_read_only = false;
  std::vector<std::string> project_names;
  std::string label;
  bool revokes_old_key = false;
  bool is_json = false;
};

// The keys of one cluster: those that the authority has issued, and their state in the cluster.
class KeyCommands {
 public:
  explicit KeyCommands(const KeyArguments& arguments)
      : arguments_(arguments),
        config_(client::load_client_config(arguments.config_path)),
        cluster_(config_, std::chrono::duration<double>(arguments.timeout_seconds)) {}

  void issue_key();
  void list_keys();
  void revoke_key();
  void rotate_key();
  void rotate_authority();

 private:
  [[nodiscard]] runtime::KeyAuthority open_authority() const {
    return {config_.authority_directory, config_.file_system};
  }
  void limit_to_projects(runtime::Principal& principal) const;
  [[noreturn]] void revoke_unknown_key(KeyId id, const std::string& message) const;
  void retire_authority(KeyId id) const;

  const KeyArguments& arguments_;
  client::ClientConfig config_;
  TrustPolicyClient cluster_;
};

Role get_role(const Certificate& key) { return key.get_subject().principal.role; }

void KeyCommands::limit_to_projects(runtime::Principal& principal) const {
  const std::vector<std::string>& names = arguments_.project_names;
  if (names.size() > kMaxProjectCount) {
    throw SetupError(
        fmt::format("--project: a key can have at most {} projects", kMaxProjectCount));
  }
  const ProjectClient client{arguments_.config_path, arguments_.timeout_seconds};
  std::string root_prefix;
  for (const std::string& name : names) {
    const auto [project, path] = client.find_project(name);
    const std::string prefix = fs::path(path) / "";
    if (principal.projects.empty()) {
      principal.root = ObjectId{project.root()};
      root_prefix = prefix;
    } else if (!prefix.starts_with(root_prefix)) {
      throw SetupError(
          fmt::format("--project {}: not inside the key's first project, {}", name, names.front()));
    }
    principal.projects.push_back(project.id());
  }
}

void KeyCommands::issue_key() {
  runtime::Principal principal{.role = arguments_.role,
                               .server = ServerId{arguments_.server},
                               .squashes_root = arguments_.squashes_root,
                               .is_read_only = arguments_.is_read_only};
  if ((principal.role == Role::kServer) != (arguments_.server != 0)) {
    throw SetupError("--role server and --server require each other");
  }
  if (principal.squashes_root && principal.role != Role::kClient) {
    throw SetupError("--root-squash requires --role client");
  }
  if ((principal.is_read_only || !arguments_.project_names.empty()) &&
      principal.role != Role::kClient) {
    throw SetupError("--project and --read-only require --role client");
  }
  if (fs::exists(arguments_.key_path)) {
    throw SetupError(fmt::format("{}: the file exists; `tetherfs key rotate` replaces a key",
                                 arguments_.key_path.string()));
  }
  limit_to_projects(principal);
  const Certificate key =
      open_authority().issue_key(arguments_.key_path, principal, arguments_.label);
  fmt::print("{}\n", format_key_id(key.get_id()));
}

void KeyCommands::list_keys() {
  constexpr const char* kRowFormat = "{:<16}  {:<7}  {:<16}  {:<31}  {}\n";
  const std::vector<Certificate> keys = open_authority().list_certificates();
  const std::set<KeyId> revoked_keys = cluster_.fetch_revoked_keys();
  auto json = nlohmann::ordered_json::array();
  std::string text = fmt::format(kRowFormat, "ID", "STATE", "AUTHORITY", "KIND", "LABEL");
  for (const Certificate& key : keys) {
    const auto& [file_system, id, principal, label] = key.get_subject();
    const char* state = is_revoked(key, revoked_keys) ? "revoked" : "valid";
    text += fmt::format(kRowFormat, format_key_id(id), state, format_key_id(key.get_issuer_id()),
                        runtime::describe_principal(principal), label);
    json.push_back({{"id", format_key_id(id)},
                    {"state", state},
                    {"authority", format_key_id(key.get_issuer_id())},
                    {"role", runtime::get_role_name(principal.role)},
                    {"server", to_underlying(principal.server)},
                    {"root_squash", principal.squashes_root},
                    {"read_only", principal.is_read_only},
                    {"project_ids", principal.projects},
                    {"label", label}});
  }
  if (arguments_.is_json) text = nlohmann::ordered_json{{"keys", json}}.dump(2) + '\n';
  fmt::print("{}", text);
}

void KeyCommands::revoke_key() {
  const std::optional<KeyId> id = runtime::parse_key_id(arguments_.key_id);
  const std::vector<Certificate> keys = open_authority().list_certificates();
  const auto key = std::ranges::find(keys, id.value_or(KeyId{}), &Certificate::get_id);
  const std::string unknown_key_message =
      fmt::format("{} has issued no key with id \"{}\"; see `tetherfs key list`",
                  config_.authority_directory.string(), arguments_.key_id);
  if (id.value_or(KeyId{}) == KeyId{}) throw SetupError(unknown_key_message);
  if (id == runtime::load_key_file(config_.key_file).certificate.get_id()) {
    throw SetupError(fmt::format("{} holds key {}, which this command uses; rotate it first",
                                 config_.key_file.string(), arguments_.key_id));
  }
  // A restored directory lacks the later keys. The command still fails, as the id may be mistyped.
  if (key == keys.end()) revoke_unknown_key(id.value_or(KeyId{}), unknown_key_message);
  if (get_role(*key) == Role::kAuthority) return retire_authority(key->get_id());
  cluster_.revoke_keys(open_authority(), {key->get_id()});
}

void KeyCommands::revoke_unknown_key(KeyId id, const std::string& message) const {
  const Certificate own_key = runtime::load_key_file(config_.key_file).certificate;
  if (id == own_key.get_issuer_id()) throw SetupError(message);
  cluster_.revoke_keys(open_authority(), {id});
  throw SetupError(message + ". The id is revoked all the same, in case its record is lost");
}

void KeyCommands::retire_authority(KeyId id) const {
  runtime::KeyAuthority authority = open_authority();
  runtime::Key signing_key = authority.get_signing_key();
  if (id == signing_key.certificate.get_id()) {
    throw SetupError("this authority signs new keys; run `tetherfs key rotate-authority` first");
  }
  for (const Certificate& key : cluster_.list_valid_keys(authority)) {
    if (key.get_issuer_id() != id || key.get_id() == id) continue;
    throw SetupError(fmt::format("this authority signed key {}; rotate or revoke that first",
                                 describe_key(key)));
  }
  cluster_.revoke_keys(authority, {id});
  std::erase_if(signing_key.authorities, [id](const auto& each) { return each.get_id() == id; });
  authority.set_signing_key(std::move(signing_key));
}

void KeyCommands::rotate_key() {
  const Certificate old_key =
      runtime::load_key_file(arguments_.key_path, config_.file_system).certificate;
  if (get_role(old_key) == Role::kAuthority) {
    throw SetupError("use `tetherfs key rotate-authority` for the key of an authority");
  }
  if (get_role(old_key) == Role::kServer)
    cluster_.require_clients_to_trust_authority(open_authority());
  const runtime::KeyDescription& subject = old_key.get_subject();
  const runtime::KeyAuthority authority = open_authority();
  // An earlier rotation of this file may have failed between the replacement and the revocation.
  std::vector<KeyId> revocations = authority.list_pending_revocations(subject.id);
  if (arguments_.revokes_old_key) revocations.push_back(subject.id);
  const KeyId new_id =
      authority.issue_key(arguments_.key_path, subject.principal, subject.label, revocations)
          .get_id();
  fmt::print("{}\n", format_key_id(new_id));
  if (!revocations.empty()) {
    absl::Cleanup report_failure = [&] {
      print_error(fmt::format("{} has a new key, but key {} may still be valid; repeat the command",
                              arguments_.key_path.string(), format_key_id(revocations.front())));
    };
    cluster_.revoke_keys(authority, revocations);
    std::move(report_failure).Cancel();
    for (const KeyId id : revocations) authority.clear_pending_revocations(id);
    authority.clear_pending_revocations(new_id);
  }
  if (arguments_.revokes_old_key) return;
  fmt::print(stderr, "Copy {} to its hosts, then run: tetherfs key revoke --config {} {}\n",
             arguments_.key_path.string(), arguments_.config_path.string(),
             format_key_id(subject.id));
}

// The servers trust the new authority before it signs anything. An interruption between the two
// steps leaves a trusted authority whose private key no longer exists.
void KeyCommands::rotate_authority() {
  runtime::KeyAuthority authority = open_authority();
  const std::vector<Certificate>& trusted = authority.get_signing_key().authorities;
  runtime::Key key = runtime::generate_authority_key(config_.file_system);
  key.authorities.insert(key.authorities.end(), trusted.begin(), trusted.end());
  cluster_.add_authority(key.certificate);
  authority.set_signing_key(key);
  fmt::print("{}\n", format_key_id(key.certificate.get_id()));
}

CLI::App& add_action(CLI::App& parent, const std::shared_ptr<KeyArguments>& arguments,
                     const char* name, const char* description, void (KeyCommands::*action)()) {
  CLI::App& command = *parent.add_subcommand(name, description);
  add_config_option(command, arguments->config_path, "Admin config file");
  if (action != &KeyCommands::issue_key) add_timeout_option(command, arguments->timeout_seconds);
  set_action(command, [arguments, action] {
    (KeyCommands(*arguments).*action)();
    return kExitSuccess;
  });
  return command;
}

void add_issue_action(CLI::App& parent, const std::shared_ptr<KeyArguments>& arguments) {
  CLI::App& command = add_action(parent, arguments, "issue",
                                 "Write a new key file and print its id", &KeyCommands::issue_key);
  command.add_option("FILE", arguments->key_path, "The key file to create")->required();
  const std::map<std::string, Role> roles = {
      {"client", Role::kClient}, {"admin", Role::kAdmin}, {"server", Role::kServer}};
  command
      .add_option_function<std::string>(
          "--role",
          [arguments, roles](const std::string& name) { arguments->role = roles.at(name); },
          "Default: client")
      ->check(CLI::IsMember(roles));
  command.add_option("--server", arguments->server, "The server id of a server key");
  command.add_flag("--root-squash", arguments->squashes_root,
                   "Servers treat user and group 0 as 65534");
  command.add_flag("--read-only", arguments->is_read_only, "Servers refuse all changes");
  command
      .add_option("--project", arguments->project_names,
                  "Limit the key to this project. Repeat it for projects inside that one")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option("--label", arguments->label, "Shown by `key list`");
  set_examples(command,
               {"tetherfs key issue --config admin.toml --root-squash --label lab lab.key",
                "tetherfs key issue --config admin.toml --project oncology --read-only guest.key"});
}

}  // namespace

void add_key_command(CLI::App& app) {
  const auto arguments = std::make_shared<KeyArguments>();
  CLI::App& command = *app.add_subcommand("key", "Issue, list, revoke and rotate keys");
  command.require_subcommand(1);
  add_issue_action(command, arguments);

  CLI::App& list = add_action(command, arguments, "list", "Show every key that has been issued",
                              &KeyCommands::list_keys);
  add_json_flag(list, arguments->is_json);
  set_examples(list, {"tetherfs key list --config admin.toml"});

  CLI::App& revoke =
      add_action(command, arguments, "revoke",
                 "Refuse a key from now on, and close its connections", &KeyCommands::revoke_key);
  revoke.add_option("ID", arguments->key_id, "As shown by `key list`")->required();
  set_examples(revoke, {"tetherfs key revoke --config admin.toml 5be0a1c94d27f683"});

  CLI::App& rotate =
      add_action(command, arguments, "rotate",
                 "Replace a key file with a new key of the same kind, and print its id",
                 &KeyCommands::rotate_key);
  rotate.add_option("FILE", arguments->key_path, "The key file to replace")->required();
  rotate.add_flag("--revoke", arguments->revokes_old_key,
                  "Also revoke the old key. Use it if FILE is the only copy");
  set_examples(rotate, {"tetherfs key rotate --config admin.toml --revoke server-1/server.key"});

  CLI::App& rotate_authority = add_action(command, arguments, "rotate-authority",
                                          "Sign later keys with a new authority, and print its id",
                                          &KeyCommands::rotate_authority);
  set_examples(rotate_authority, {"tetherfs key rotate-authority --config admin.toml"});
}

}  // namespace tetherfs::cli
