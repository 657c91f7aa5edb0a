#include "server/config.h"

#include <algorithm>
#include <chrono>
#include <fstream>
#include <limits>
#include <sstream>

#include <fmt/format.h>

#include "base/config_file.h"
#include "base/units.h"
#include "chunk/disks/disk_set.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/threads/processor_load.h"
#include "server/memory_budget.h"

namespace tetherfs::server {
namespace {

constexpr std::string_view kChunkDirectoriesKey = "chunk_directories";
constexpr std::chrono::seconds kMaxDiskTimeout = std::chrono::days(1);
constexpr std::size_t kMaxMebibytes = std::size_t{1} << 24;
constexpr std::size_t kSegmentsPerLogBudget = 8;
constexpr std::uint32_t kMaxSpreadDepth = 1000;
constexpr int kMaxBatchingMicroseconds = 5000;
constexpr int kMaxDuplicateDelayMilliseconds = 1000;
constexpr int kMaxVersionSyncMilliseconds = 1000;
constexpr std::chrono::seconds kMaxScrubPeriod = std::chrono::years(10);

spdlog::level::level_enum get_log_level(const ConfigTable& table) {
  if (!table.has_key("log_level")) return ServerConfig{}.log_level;
  const std::string name = table.get_string("log_level");
  const spdlog::level::level_enum level = spdlog::level::from_str(name);
  if (level < spdlog::level::debug || level > spdlog::level::err) {
    table.throw_error("log_level",
                      fmt::format("expected debug, info, warning or error, got \"{}\"", name));
  }
  return level;
}

bool get_sends_effects(const ConfigTable& table) {
  if (!table.has_key("followers")) return false;
  const std::string name = table.get_string("followers");
  if (name != "run-commands" && name != "apply-effects") {
    table.throw_error("followers",
                      fmt::format("expected run-commands or apply-effects, got \"{}\"", name));
  }
  return name == "apply-effects";
}

std::size_t get_bytes(const ConfigTable& table, std::string_view key,
                      std::size_t default_mebibytes) {
  return table.get_integer<std::size_t>(key, 1, kMaxMebibytes, default_mebibytes) * kMebibyte;
}

void load_budgets(const ConfigTable& table, ServerConfig& config) {
  const std::size_t default_mebibytes = get_default_memory_budget(config.shard_count) / kMebibyte;
  divide_memory_budget(get_bytes(table, "cache_mebibytes", default_mebibytes), config);

  storage::LogOptions& log = config.options.log;
  log.budget_bytes = get_bytes(table, "wal_mebibytes", log.budget_bytes / kMebibyte);
  log.segment_bytes = std::min(log.segment_bytes, log.budget_bytes / kSegmentsPerLogBudget);
}

void load_commit_protocol(const ConfigTable& table, metadata::ServiceOptions& options) {
  if (!table.has_key("commit_protocol")) return;
  const std::string name = table.get_string("commit_protocol");
  if (name != "parallel" && name != "home") {
    table.throw_error("commit_protocol",
                      fmt::format("expected parallel or home, got \"{}\"", name));
  }
  options.commits_in_parallel = name == "parallel";
}

void load_scrub_options(const ConfigTable& table, ServerOptions& options) {
  using std::chrono::seconds;
  const seconds period(table.get_integer<std::int64_t>(
      "scrub_period_seconds", 1, kMaxScrubPeriod.count(), options.chunk.scrub_period / seconds(1)));
  options.chunk.scrub_period = options.replication.scrub_period = period;
}

std::vector<std::filesystem::path> get_chunk_directories(const ConfigTable& table) {
  std::vector<std::filesystem::path> directories;
  for (const std::filesystem::path& path : table.get_paths(kChunkDirectoriesKey)) {
    if (std::ranges::count(directories, normalize_directory(path)) > 0) {
      table.throw_error(kChunkDirectoriesKey, fmt::format("{} is listed twice", path.string()));
    }
    directories.push_back(normalize_directory(path));
  }
  if (directories.size() > chunk::kMaxDataDiskCount) {
    table.throw_error(kChunkDirectoriesKey,
                      fmt::format("expected at most {} paths, got {}", chunk::kMaxDataDiskCount,
                                  directories.size()));
  }
  return directories;
}

void load_disk_options(const ConfigTable& table, ServerConfig& config) {
  config.chunk_directories = get_chunk_directories(table);
  chunk::ServiceOptions& options = config.options.chunk;
  for (chunk::DiskRates* rates : {&options.builtin_disk_rates, &options.data_disk_rates}) {
    rates->scrub_bytes_per_second =
        get_bytes(table, "scrub_mebibytes_per_second", rates->scrub_bytes_per_second / kMebibyte);
    rates->repair_bytes_per_second = get_bytes(table, "repair_mebibytes_per_second_per_disk",
                                               rates->repair_bytes_per_second / kMebibyte);
  }
  options.disk_timeout = std::chrono::seconds(
      table.get_integer<std::int64_t>("disk_timeout_seconds", 2, kMaxDiskTimeout.count(),
                                      options.disk_timeout / std::chrono::seconds(1)));
}

// Returns `text`, a valid config, with `directory` as the first of its chunk directories.
std::string insert_chunk_directory(std::string text, const std::filesystem::path& directory) {
  const toml::value<std::string> value(directory.string());
  std::ostringstream quoted_path;
  quoted_path << toml::toml_formatter(value, toml::format_flags::none);
  const std::string element = fmt::format("\n  {},", quoted_path.str());
  const toml::table table = toml::parse(text);
  const toml::node* array = table.get(kChunkDirectoriesKey);
  if (array == nullptr) {
    return fmt::format("{}{}{} = [{}\n]\n", text, text.ends_with('\n') ? "" : "\n",
                       kChunkDirectoriesKey, element);
  }
  std::size_t offset = 0;
  for (auto line = array->source().begin.line; line > 1; --line)
    offset = text.find('\n', offset) + 1;
  return text.insert(text.find('[', offset) + 1, element);
}

ConfigTable load_table(const std::filesystem::path& path) {
  return ConfigTable::load(path, {"file_system_id",
                                  "server_id",
                                  "listen_address",
                                  "data_directory",
                                  "key_file",
                                  "cores",
                                  "cache_mebibytes",
                                  "wal_mebibytes",
                                  "followers",
                                  "scrub_period_seconds",
                                  "scrub_mebibytes_per_second",
                                  "log_level",
                                  "feature_version",
                                  "offload_busy_percent",
                                  "directory_spread_depth",
                                  "commit_protocol",
                                  "batching_microseconds",
                                  "commit_interval_microseconds",
                                  "version_sync_milliseconds",
                                  "metrics_address",
                                  "test_duplicate_delay_ms",
                                  kChunkDirectoriesKey,
                                  "repair_mebibytes_per_second_per_disk",
                                  "disk_timeout_seconds"});
}

}  // namespace

std::filesystem::path normalize_directory(const std::filesystem::path& directory) {
  return (std::filesystem::absolute(directory) / "").lexically_normal().parent_path();
}

std::vector<std::filesystem::path> load_chunk_directories(const std::filesystem::path& path) {
  return get_chunk_directories(load_table(path));
}

ServerConfig load_server_config(const std::filesystem::path& path) {
  const ConfigTable table = load_table(path);
  const std::uint32_t cpu_count = std::min(runtime::count_usable_processors(), kMaxShardCount);
  ServerConfig config{
      .path = path,
      .file_system = FileSystemId{table.get_id("file_system_id")},
      .server = ServerId{table.get_integer<std::uint32_t>(
          "server_id", 1, std::numeric_limits<std::uint32_t>::max())},
      .listen_address = table.get_address("listen_address"),
      .data_directory = path.parent_path() / table.get_string("data_directory"),
      .key_file = table.get_path("key_file", kServerKeyFileName),
      .shard_count = table.get_integer<std::uint32_t>("cores", 1, kMaxShardCount, cpu_count),
      .log_level = get_log_level(table),
  };
  config.options.feature_version =
      table.get_integer<std::uint32_t>("feature_version", protocol::kMinFeatureVersion,
                                       protocol::kMaxFeatureVersion, protocol::kMaxFeatureVersion);
  if (table.has_key("metrics_address"))
    config.metrics_address = table.get_string("metrics_address");
  if (table.has_key("test_duplicate_delay_ms")) {
    config.options.duplicate_request_delay = std::chrono::milliseconds(
        table.get_integer<int>("test_duplicate_delay_ms", 0, kMaxDuplicateDelayMilliseconds));
  }
  std::uint32_t& spread_depth = config.options.metadata.directory_spread_depth;
  spread_depth =
      table.get_integer<std::uint32_t>("directory_spread_depth", 0, kMaxSpreadDepth, spread_depth);
  runtime::Duration& batching_interval = config.options.rpc_server.batching_interval;
  batching_interval = std::chrono::microseconds(
      table.get_integer<std::int64_t>("batching_microseconds", 0, kMaxBatchingMicroseconds,
                                      batching_interval / std::chrono::microseconds(1)));
  runtime::Duration& commit_interval = config.options.replication.commits.max_interval;
  commit_interval = std::chrono::microseconds(
      table.get_integer<std::int64_t>("commit_interval_microseconds", 0, kMaxBatchingMicroseconds,
                                      commit_interval / std::chrono::microseconds(1)));
  config.version_sync_interval = std::chrono::milliseconds(
      table.get_integer<std::int64_t>("version_sync_milliseconds", 0, kMaxVersionSyncMilliseconds,
                                      config.version_sync_interval.count()));
  config.options.replication.sends_effects = get_sends_effects(table);
  std::uint32_t& busy_percent = config.options.offload_busy_percent;
  busy_percent = table.get_integer<std::uint32_t>("offload_busy_percent", 0, 100, busy_percent);
  load_commit_protocol(table, config.options.metadata);
  load_budgets(table, config);
  load_scrub_options(table, config.options);
  load_disk_options(table, config);
  return config;
}

void write_server_config(const std::filesystem::path& path, const ServerConfig& config) {
  write_config_file(
      path, toml::table{{"file_system_id", format_config_id(to_underlying(config.file_system))},
                        {"server_id", to_underlying(config.server)},
                        {"listen_address", config.listen_address},
                        {"data_directory", config.data_directory.string()}});
}

void add_configured_chunk_directory(const std::filesystem::path& path,
                                    const std::filesystem::path& directory) {
  const std::filesystem::path target = std::filesystem::canonical(path);
  std::ifstream stream(target, std::ios::binary);
  const std::string text =
      insert_chunk_directory({std::istreambuf_iterator<char>(stream), {}}, directory);
  const std::unique_ptr<runtime::Disk> parent = runtime::open_posix_disk(target.parent_path());
  const std::string temporary_name = target.filename().string() + ".tmp";
  const std::unique_ptr<runtime::File> file = parent->open_file(temporary_name);
  runtime::copy_owner(target, parent->get_path(temporary_name));
  std::filesystem::permissions(parent->get_path(temporary_name),
                               std::filesystem::status(target).permissions());
  file->truncate(0);
  file->write_at(0, text);
  file->sync();
  parent->rename_file(temporary_name, target.filename());
  parent->sync_directory();
}

void set_configured_shard_count(const std::filesystem::path& path, std::uint32_t shard_count) {
  (void)load_server_config(path);
  toml::table table = toml::parse_file(path.string());
  if (table["cores"].value<std::uint32_t>() == shard_count) return;
  table.insert_or_assign("cores", shard_count);
  write_config_file(path, table);
}

}  // namespace tetherfs::server
