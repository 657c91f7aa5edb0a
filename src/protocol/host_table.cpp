#include "protocol/host_table.h"

#include <xxhash.h>

#include <algorithm>
#include <string>

namespace tetherfs::protocol {
namespace {

// Returns the index at which `name` is, or would be inserted.
int find_host_index(const proto::HostTable& table, std::string_view name) {
  const auto host = std::partition_point(table.hosts().begin(), table.hosts().end(),
                                         [name](const auto& other) { return other.name() < name; });
  return static_cast<int>(host - table.hosts().begin());
}

}  // namespace

std::uint64_t compute_host_key(std::string_view name) {
  return name.empty() ? 0 : XXH3_64bits(name.data(), name.size()) | 1;
}

std::uint64_t get_host_epoch(const proto::HostTable& table, std::string_view name) {
  const int index = find_host_index(table, name);
  const bool is_listed = index < table.hosts_size() && table.hosts(index).name() == name;
  return is_listed ? table.hosts(index).epoch() : 0;
}

void advance_host_epoch(proto::HostTable& table, std::string_view name, std::uint64_t map_version) {
  const int index = find_host_index(table, name);
  const std::uint64_t epoch = get_host_epoch(table, name);
  if (epoch == 0) {
    table.add_hosts()->set_name(std::string(name));
    auto& hosts = *table.mutable_hosts();
    std::rotate(hosts.pointer_begin() + index, hosts.pointer_end() - 1, hosts.pointer_end());
  }
  table.mutable_hosts(index)->set_epoch(epoch + 1);
  table.set_version(map_version);
}

}  // namespace tetherfs::protocol
