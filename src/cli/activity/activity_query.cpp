#include "cli/activity/activity_query.h"

#include <algorithm>
#include <map>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "base/error_table.h"
#include "base/escape.h"
#include "cli/admin_connection.h"
#include "cli/cluster_health.h"
#include "cli/options.h"
#include "runtime/when_all.h"

namespace tetherfs::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds kRequestTimeout{5};

Task<Result<proto::Response>> query_shard(AdminConnection& connection, rpc::Endpoint shard,
                                          std::chrono::milliseconds sampling_time) {
  proto::Request request;
  request.mutable_get_activity()->set_sampling_milliseconds(sampling_time.count());
  Result<proto::Response> response = co_await connection.pool.call(
      shard, request, connection.loop.get_monotonic_time() + sampling_time + kRequestTimeout);
  if (response && response->error() != 0) co_return decode_error(response->error());
  co_return response;
}

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::vector<ShardActivity> query_activity(const client::ClientConfig& config,
                                          std::chrono::milliseconds sampling_time) {
  const ClusterHealth health = collect_cluster_health(config);
  AdminConnection connection(config);
  std::map<std::uint32_t, Error> errors;
  std::vector<std::uint32_t> servers;
  std::vector<Task<Result<proto::Response>>> queries;
  for (const ServerHealth& server : health.servers) {
    const ServerId id{server.info.id()};
    if (server.error) errors[server.info.id()] = *server.error;
    connection.pool.set_address(id, server.info.address());
    for (ShardIndex shard = 0; shard < server.status.shard_count() && !server.error; ++shard) {
      servers.push_back(server.info.id());
      queries.push_back(query_shard(connection, {id, shard}, sampling_time));
    }
  }
  auto responses = connection.run_task(runtime::when_all(connection.loop, std::move(queries)));
  std::vector<ShardActivity> shards;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (responses[index]) {
      shards.push_back({servers[index], std::move(*responses[index]->mutable_activity())});
    } else {
      errors[servers[index]] = responses[index].error();
    }
  }
  for (const auto& [server, error] : errors) {
    print_error(fmt::format("server {} is left out: {}", server, get_message(error)));
  }
  if (shards.empty()) throw UnavailableError("no server has reported its activity");
  return shards;
}

Json encode_client(const proto::ClientDescription& client) {
  const auto encode_text = [](const std::string& text) {
    return text.empty() ? Json() : Json(escape_name(text));
  };
  return {{"host", encode_text(client.host())},
          {"pid", client.process_id() == 0 ? Json() : Json(client.process_id())},
          {"program", encode_text(client.program())},
          {"mountpoint", encode_text(client.mountpoint())}};
}

void print_table(const Json& rows) {
  if (rows.empty()) return;
  std::vector<std::string> lines(rows.size() + 1);
  for (const auto& column : rows.front().items()) {
    std::vector<std::string> cells{absl::AsciiStrToUpper(
        absl::StrReplaceAll(column.key(), {{"_per_second", "/s"}, {"mebibytes", "MiB"}}))};
    for (const Json& row : rows) cells.push_back(format_cell(row[column.key()]));
    const std::size_t width = std::ranges::max(cells, {}, &std::string::size).size();
    for (std::size_t index = 0; index < lines.size(); ++index) {
      lines[index] += column.value().is_number() ? fmt::format("{:>{}}  ", cells[index], width)
                                                 : fmt::format("{:<{}}  ", cells[index], width);
    }
  }
  for (const std::string& line : lines) {
    fmt::print("{}\n", line.substr(0, line.find_last_not_of(' ') + 1));
  }
}

}  // namespace tetherfs::cli
