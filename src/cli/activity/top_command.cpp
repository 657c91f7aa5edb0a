#include <pwd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <tuple>

#include <fmt/core.h>

#include "base/escape.h"
#include "base/ids.h"
#include "base/units.h"
#include "cli/activity/activity_query.h"
#include "cli/commands.h"
#include "cli/options.h"
#include "client/process_credentials.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;
using Samples = std::vector<proto::RequestSample>;

// Bounds the requests for paths.
constexpr std::size_t kMaxDirectorySampleCount = 2048;
constexpr std::chrono::seconds kPathTimeout{2};
constexpr const char* kRemovedDirectory = "(removed)";

struct TopArguments {
  std::filesystem::path config_path;
  double seconds = 3;
  std::size_t row_count = 10;
  std::optional<std::size_t> depth;
  std::string sort_key = "requests";
  bool is_json = false;
};

struct Load {
  double request_count = 0;
  double mutation_count = 0;
  double received_bytes = 0;
  double sent_bytes = 0;
  std::map<std::string, double> counts_by_operation;
};

void add_sample(const proto::RequestSample& sample, Load& load) {
  load.request_count += sample.weight();
  load.mutation_count += sample.is_mutation() ? sample.weight() : 0;
  load.received_bytes += sample.weight() * static_cast<double>(sample.received_bytes());
  load.sent_bytes += sample.weight() * static_cast<double>(sample.sent_bytes());
  load.counts_by_operation[sample.operation()] += sample.weight();
}

// A mount sends update_writer as a consequence of other calls.
std::string get_main_operation(const Load& load) {
  const auto get_rank = [](const auto& item) {
    return std::pair(item.first != "update_writer", item.second);
  };
  return std::ranges::max_element(load.counts_by_operation, {}, get_rank)->first;
}

// Returns the busiest rows. `get_key` returns the columns that identify the row of a sample, or
// null to omit it.
Json rank_samples(const TopArguments& arguments, const Samples& samples, bool shows_bytes,
                  const std::function<Json(const proto::RequestSample&)>& get_key) {
  std::map<Json, Load> loads_by_key;
  for (const proto::RequestSample& sample : samples) {
    if (Json key = get_key(sample); !key.is_null()) add_sample(sample, loads_by_key[key]);
  }
  std::vector<std::pair<Json, Load>> loads(loads_by_key.begin(), loads_by_key.end());
  std::ranges::sort(loads, std::greater(), [&](const auto& item) {
    const Load& load = item.second;
    if (arguments.sort_key == "bytes" && shows_bytes) return load.received_bytes + load.sent_bytes;
    return arguments.sort_key == "mutations" ? load.mutation_count : load.request_count;
  });
  loads.resize(std::min(loads.size(), arguments.row_count));
  const auto get_rate = [&](double total) {
    return std::round(10 * total / arguments.seconds) / 10;
  };
  Json rows = Json::array();
  for (const auto& [key, load] : loads) {
    Json row{{"requests_per_second", get_rate(load.request_count)},
             {"mutations_per_second", get_rate(load.mutation_count)}};
    if (shows_bytes) {
      row["write_mebibytes_per_second"] = get_rate(load.received_bytes / kMebibyte);
      row["read_mebibytes_per_second"] = get_rate(load.sent_bytes / kMebibyte);
    }
    row["main_operation"] = get_main_operation(load);
    row.update(key);
    rows.push_back(std::move(row));
  }
  return rows;
}

Json get_user_key(const proto::RequestSample& sample) {
  if (!sample.has_uid()) return {};
  return {{"uid", sample.uid()}, {"host", encode_client(sample.client())["host"]}};
}

// Systematic sampling by weight, which keeps the expected sum of every subset.
Samples select_object_samples(Samples samples) {
  std::erase_if(samples, [](const proto::RequestSample& sample) { return sample.object() == 0; });
  if (samples.size() <= kMaxDirectorySampleCount) return samples;
  double total_weight = 0;
  for (const proto::RequestSample& sample : samples) total_weight += sample.weight();
  const double step = total_weight / kMaxDirectorySampleCount;
  Samples selected;
  double remainder = step / 2;
  for (proto::RequestSample& sample : samples) {
    remainder += sample.weight();
    if (remainder < step) continue;
    sample.set_weight(step * std::floor(remainder / step));
    remainder -= sample.weight();
    selected.push_back(std::move(sample));
  }
  return selected;
}

std::string truncate_path(const std::string& path, std::optional<std::size_t> depth) {
  std::size_t end = 0;
  for (std::size_t level = 0; depth && level < *depth && end != std::string::npos; ++level) {
    end = path.find('/', end + 1);
  }
  return depth ? path.substr(0, end) : path;
}

// Returns the printable path of each object if it is a directory, and otherwise that of its parent.
std::map<ObjectId, std::string> resolve_directories(const TopArguments& arguments,
                                                    const Samples& samples) {
  BlockingClient client(arguments.config_path,
                        {.credentials = client::get_process_credentials(), .timeout = kPathTimeout},
                        {.cache_bytes = 0});
  std::map<ObjectId, std::string> directories;
  std::vector<Handle> handles;
  for (const proto::RequestSample& sample : samples) {
    const ObjectId id{sample.object()};
    if (directories.emplace(id, "").second) handles.push_back(client.get_handle(id));
  }
  const std::vector<Result<Attributes>> objects = client.open_handles(handles);
  const std::vector<Result<std::string>> paths = client.resolve_paths(handles);
  for (std::size_t index = 0; index < handles.size(); ++index) {
    std::string& directory = directories[handles[index].id];
    if (!paths[index] || !objects[index]) {
      const bool is_removed = paths[index].has_error(Error::kStale);
      directory = is_removed ? kRemovedDirectory : "(unknown)";
      continue;
    }
    std::filesystem::path path = *paths[index];
    if (objects[index]->type != ObjectType::kDirectory) path = path.parent_path();
    directory = escape_name(truncate_path(path.string(), arguments.depth));
  }
  return directories;
}

// A removed file has no path. It was created in the partition of its directory, so its samples are
// divided among the directories of that partition in which the same client and user change names.
void attribute_removed_files(Samples& samples, const std::map<ObjectId, std::string>& directories) {
  using Source = std::tuple<std::string, std::uint32_t, GroupId>;
  const auto get_source = [](const proto::RequestSample& sample) {
    return Source(sample.client().SerializeAsString(), sample.uid(),
                  get_partition(ObjectId{sample.object()}));
  };
  std::map<Source, std::vector<std::uint64_t>> changed_directories;
  const auto changes_name = [](const proto::RequestSample& sample) {
    return sample.operation() == "create" || sample.operation() == "remove" ||
           sample.operation() == "rename";
  };
  for (const proto::RequestSample& sample : samples) {
    if (changes_name(sample)) changed_directories[get_source(sample)].push_back(sample.object());
  }
  std::map<Source, std::size_t> attributed_counts;
  for (proto::RequestSample& sample : samples) {
    if (changes_name(sample) || directories.at(ObjectId{sample.object()}) != kRemovedDirectory)
      continue;
    const Source source = get_source(sample);
    const std::vector<std::uint64_t>& candidates = changed_directories[source];
    if (!candidates.empty())
      sample.set_object(candidates[attributed_counts[source]++ % candidates.size()]);
  }
}

int print_top(const TopArguments& arguments) {
  const std::chrono::milliseconds sampling_time(std::lround(1000 * arguments.seconds));
  Samples samples;
  for (const ShardActivity& shard :
       query_activity(client::load_client_config(arguments.config_path), sampling_time)) {
    for (const proto::RequestSample& sample : shard.reply.samples()) {
      if (sample.operation() != "get_activity") samples.push_back(sample);
    }
  }
  Json tables;
  tables["clients"] =
      rank_samples(arguments, samples, /*shows_bytes=*/true,
                   [](const auto& sample) { return encode_client(sample.client()); });
  tables["users"] = rank_samples(arguments, samples, /*shows_bytes=*/false, get_user_key);
  for (Json& row : tables["users"]) {
    const passwd* user = getpwuid(row["uid"].get<uid_t>());
    row["user"] = user == nullptr ? Json() : Json(escape_name(user->pw_name));
  }
  Samples object_samples = select_object_samples(std::move(samples));
  const auto directories = resolve_directories(arguments, object_samples);
  attribute_removed_files(object_samples, directories);
  tables["directories"] =
      rank_samples(arguments, object_samples, /*shows_bytes=*/false, [&](const auto& sample) {
        return Json{{"directory", directories.at(ObjectId{sample.object()})}};
      });
  if (arguments.is_json) {
    fmt::print("{}\n", tables.dump(2));
    return kExitSuccess;
  }
  fmt::print("Requests that reached the servers in {} s\n", arguments.seconds);
  for (const auto& table : tables.items()) {
    fmt::print("\nBusiest {}:{}\n", table.key(), table.value().empty() ? " none" : "");
    print_table(table.value());
  }
  return kExitSuccess;
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto arguments = std::make_shared<TopArguments>();
  CLI::App& command = *app.add_subcommand(
      "top", "Sample the load, and show the busiest clients, users and directories");
  add_config_option(command, arguments->config_path);
  add_json_flag(command, arguments->is_json);
  command.add_option("--seconds", arguments->seconds, "How long to sample")
      ->check(make_range_validator(0.1, 60))
      ->capture_default_str();
  command.add_option("--rows", arguments->row_count, "Rows per table")
      ->check(CLI::Range(1, 10'000).description(""))
      ->capture_default_str();
  command.add_option("--depth", arguments->depth, "Add up the directories below this depth")
      ->check(CLI::Range(1, 1000).description(""));
  command
      .add_option("--sort", arguments->sort_key, "requests, mutations, or bytes for the clients")
      ->check(CLI::IsMember({"requests", "mutations", "bytes"}).description(""))
      ->capture_default_str();
  set_examples(command, {"tetherfs top --config admin.toml",
                         "watch -n 1 tetherfs top --config admin.toml --depth 2"});
  set_action(command, [arguments] { return print_top(*arguments); });
}

}  // namespace tetherfs::cli
