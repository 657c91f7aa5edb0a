#include "simulation/stripe_checker.h"

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "chunk/catalog.h"
#include "chunk/files/chunk_file.h"
#include "protocol/stripe.h"
#include "raft/membership.h"

namespace tetherfs::simulation {

namespace {

struct ListedFragment {
  ServerNode& node;
  proto::FragmentRecord record;
  std::uint32_t length = 0;

  [[nodiscard]] std::string get_directory() const {
    return chunk::get_directory_name(GroupId{record.id().group()}, chunk::FileKind::kFragment);
  }
  [[nodiscard]] std::string get_path() const {
    return fmt::format("{}/{}/{}", server::kChunkDirectoryName, get_directory(),
                       chunk::get_chunk_file_name(chunk::get_key(record.id())));
  }
  [[nodiscard]] SimulatedDisk& get_files() const {
    return node.get_data_disks().get_files(record.disk());
  }
  [[nodiscard]] bool is_available() const {
    return !node.is_disabled() && node.get_data_disks().is_in_use(record.disk()) &&
           get_files().has_file(get_path());
  }
};

struct Listing {
  std::vector<ListedFragment> fragments;
  std::vector<proto::StripeRecord> stripes;
  std::uint64_t replicated_count = 0;
  bool has_all_groups = true;
};

// The catalog of a deposed leader may list fragments that its successor has deleted.
bool has_current_term(Cluster& cluster, GroupId group, const ServerNode& leader) {
  std::map<ServerId, proto::ReplicaStatus> replicas;
  for (const ServerNode& node : cluster.get_nodes()) {
    if (!node.is_running()) continue;
    for (const proto::ReplicaStatus& status : node.get_server().get_replica_statuses()) {
      if (GroupId{status.group()} == group) replicas[node.get_id()] = status;
    }
  }
  const proto::ReplicaStatus& status = replicas[leader.get_id()];
  return status.is_serving() && raft::has_majority(status.membership(), [&](ServerId voter) {
           return replicas[voter].term() == status.term() && !replicas[voter].is_recovering();
         });
}

Listing list_fragments(Cluster& cluster) {
  Listing listing;
  for (const proto::GroupPlacement& placement : cluster.get_newest_map().chunk_groups()) {
    const GroupId group{placement.group()};
    const ServerNode* leader = cluster.find_leader(group);
    if (leader == nullptr || !has_current_term(cluster, group, *leader)) {
      listing.has_all_groups = false;
      continue;
    }
    chunk::Catalog catalog(leader->get_server().get_store(group));
    catalog.load();
    listing.replicated_count += catalog.get_replicated_count();
    for (const chunk::ChunkKey key : catalog.get_stripes().list_stripes({}, SIZE_MAX)) {
      const auto stripe = catalog.get_stripes().find_stripe(key).value_or(proto::StripeRecord());
      listing.stripes.push_back(stripe);
      for (const proto::FragmentRecord& fragment : stripe.fragments()) {
        listing.fragments.push_back(
            {cluster.get_nodes().at(fragment.server() - 1), fragment, stripe.fragment_length()});
      }
    }
  }
  return listing;
}

bool is_intact(const ListedFragment& fragment) {
  proto::ReadChunkRequest range;
  *range.mutable_chunk() = fragment.record.id();
  range.set_length(fragment.length);
  const auto chunks = fragment.get_files().open_subdirectory(server::kChunkDirectoryName);
  const auto read =
      chunk::read_chunk_file(*chunks->open_subdirectory(fragment.get_directory()), range);
  return read && read->reply.checksum() == fragment.record.checksum();
}

}  // namespace

void check_fragments_exist(Cluster& cluster, const std::set<ServerId>& replaced_servers) {
  for (const ListedFragment& fragment : list_fragments(cluster).fragments) {
    if (fragment.get_files().has_file(fragment.get_path()) ||
        (fragment.record.disk() == chunk::kBuiltinDisk &&
         replaced_servers.contains(fragment.node.get_id()))) {
      continue;
    }
    throw SeedFailure(Outcome::kViolation,
                      fmt::format("{} lacks the listed fragment {}", fragment.node.get_address(),
                                  fragment.get_path()));
  }
}

bool are_fragments_available(Cluster& cluster) {
  const Listing listing = list_fragments(cluster);
  return listing.has_all_groups &&
         std::ranges::all_of(listing.fragments, &ListedFragment::is_available);
}

std::string describe_unfinished_coding(Cluster& cluster) {
  const Listing listing = list_fragments(cluster);
  if (!listing.has_all_groups) return "a chunk group has no leader\n";
  std::string text;
  if (listing.replicated_count > 0)
    text += fmt::format("{} chunks are replicated\n", listing.replicated_count);
  for (const proto::StripeRecord& stripe : listing.stripes) {
    if (protocol::are_codes_equal(stripe.code(), cluster.get_newest_map().coding().code()))
      continue;
    text += fmt::format("stripe {} has another code\n", stripe.id().ShortDebugString());
  }
  std::set<std::pair<ServerId, std::string>> listed_files;
  for (const ListedFragment& fragment : listing.fragments) {
    listed_files.emplace(fragment.node.get_id(), fragment.get_path());
    if (fragment.is_available() && is_intact(fragment) && !fragment.record.is_corrupt()) continue;
    text +=
        fmt::format("{}: {} is not repaired\n", fragment.node.get_address(), fragment.get_path());
  }
  for (const ServerNode& node : cluster.get_nodes()) {
    for (const std::string& path : node.list_chunk_files()) {
      if (node.is_disabled() || listed_files.contains({node.get_id(), path})) continue;
      text += fmt::format("{}: {} is not listed\n", node.get_address(), path);
    }
  }
  return text;
}

}  // namespace tetherfs::simulation
