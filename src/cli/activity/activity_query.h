#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "client/config.h"
#include "protocol/activity.pb.h"

namespace tetherfs::cli {

struct ShardActivity {
  std::uint32_t server = 0;
  proto::GetActivityReply reply;
};

// Asks all shards at once, as GetActivityRequest describes. Warns on standard error about each
// server that is left out, and throws UnavailableError if all are.
[[nodiscard]] std::vector<ShardActivity> query_activity(const client::ClientConfig& config,
                                                        std::chrono::milliseconds sampling_time);

// Returns the keys host, pid, program and mountpoint, with printable values.
[[nodiscard]] nlohmann::ordered_json encode_client(const proto::ClientDescription& client);

// Prints an array of objects that have the same keys, with one aligned column per key.
void print_table(const nlohmann::ordered_json& rows);

}  // namespace tetherfs::cli
