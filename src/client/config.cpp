#include "client/config.h"

#include <sys/utsname.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <limits>
#include <utility>

#include <fmt/core.h>

#include "base/config_file.h"
#include "base/units.h"

namespace tetherfs::client {
namespace {

constexpr std::size_t kMaxCacheMebibytes = 1 << 20;

toml::array encode_servers(std::span<const SeedServer> servers) {
  toml::array array;
  for (const SeedServer& server : servers) {
    array.push_back(toml::table{{"id", to_underlying(server.id)}, {"address", server.address}});
  }
  return array;
}

proto::ClientDescription describe_process() {
  utsname system{};
  uname(&system);
  proto::ClientDescription description;
  description.set_host(system.nodename);
  description.set_process_id(getpid());
  description.set_program(program_invocation_short_name);
  return description;
}

}  // namespace

ClientConfig load_client_config(const std::filesystem::path& path) {
  const ConfigTable root = ConfigTable::load(
      path, {"file_system_id", "servers", "key_file", "authority_directory", "cache_mib"});
  ClientConfig config{
      .file_system = FileSystemId{root.get_id("file_system_id")},
      .key_file = root.get_path("key_file", path.stem() += ".key"),
      .authority_directory = root.get_path("authority_directory", "authority"),
      .cache_bytes = kMebibyte * root.get_integer<std::size_t>("cache_mib", 0, kMaxCacheMebibytes,
                                                               kDefaultCacheBytes / kMebibyte),
      .source_path = std::filesystem::absolute(path),
      .description = describe_process(),
      .host = read_host_identity()};
  for (const ConfigTable& server : root.get_tables("servers", {"id", "address"})) {
    const ServerId id{
        server.get_integer<std::uint32_t>("id", 1, std::numeric_limits<std::uint32_t>::max())};
    if (std::ranges::count(config.servers, id, &SeedServer::id) != 0) {
      server.throw_error("id", fmt::format("server {} is listed twice", to_underlying(id)));
    }
    config.servers.push_back({.id = id, .address = server.get_address("address")});
  }
  return config;
}

void write_client_config(const std::filesystem::path& path, const ClientConfig& config) {
  toml::table table{{"file_system_id", format_config_id(to_underlying(config.file_system))},
                    {"servers", encode_servers(config.servers)}};
  if (!config.key_file.empty()) table.insert("key_file", config.key_file.string());
  if (config.cache_bytes != kDefaultCacheBytes) {
    table.insert("cache_mib", static_cast<std::int64_t>(config.cache_bytes / kMebibyte));
  }
  if (!config.authority_directory.empty()) {
    table.insert("authority_directory", config.authority_directory.string());
  }
  write_config_file(path, table);
}

void set_configured_servers(const std::filesystem::path& path,
                            std::span<const SeedServer> servers) {
  (void)load_client_config(path);
  toml::table table = toml::parse_file(path.string());
  const toml::array array = encode_servers(servers);
  if (*table.get_as<toml::array>("servers") == array) return;
  table.insert_or_assign("servers", array);
  write_config_file(path, table);
}

std::shared_ptr<runtime::TlsContext> load_key(const ClientConfig& config) {
  auto context = std::make_shared<runtime::TlsContext>(config.key_file, config.file_system);
  const runtime::Role role = context->get_principal().role;
  if (role == runtime::Role::kClient || role == runtime::Role::kAdmin) return context;
  throw SetupError(fmt::format("{}: expected a client or admin key, got {}",
                               config.key_file.string(),
                               runtime::describe_principal(context->get_principal())));
}

}  // namespace tetherfs::client
