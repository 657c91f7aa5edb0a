#include "chunk_fixture.h"

#include <algorithm>
#include <random>
#include <utility>

#include <fmt/format.h>

#include "base/namespace_limits.h"
#include "chunk/files/chunk_file.h"
#include "control/placement/placement.h"
#include "protocol/conversions.h"

namespace tetherfs::chunk {
namespace {

constexpr std::uint32_t kShardCount = 3;

rpc::SharedClusterMap make_map(int chunk_group_count) {
  std::vector<proto::ServerInfo> servers(kServerCount);
  for (std::uint32_t id = 1; id <= kServerCount; ++id) {
    servers[id - 1].set_id(id);
    servers[id - 1].set_address(ChunkCluster::get_address(id));
  }
  proto::FileSystemParameters parameters;
  parameters.set_object_number_bits(kDefaultObjectNumberBits);
  parameters.set_orphan_grace_milliseconds(kGracePeriod.count());
  proto::ClusterMap map = control::make_initial_map(servers, kServerCount, 1, parameters);
  while (map.chunk_groups_size() > chunk_group_count) map.mutable_chunk_groups()->RemoveLast();
  return std::make_shared<const proto::ClusterMap>(std::move(map));
}

bool is_file_intact(runtime::Disk& directory, ChunkKey key) {
  proto::ReadChunkRequest range;
  *range.mutable_chunk() = make_chunk_id(kFirstChunkGroup, key);
  range.set_length(directory.open_for_reading(get_chunk_file_name(key))->get_size() -
                   kChunkHeaderBytes);
  const Result<ChunkFileRead> read = read_chunk_file(directory, range);
  return read && read->defect == Defect::kNone;
}

}  // namespace

std::string make_data(std::size_t size, std::uint64_t seed) {
  std::minstd_rand random(seed + 1);
  std::string data(size, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  return data;
}

ChunkCluster::ChunkCluster(std::uint64_t seed, const server::ServerOptions& options,
                           int chunk_group_count)
    : simulation_(seed), options_(options), map_(make_map(chunk_group_count)) {
  // The planner would add chunk groups up to one per server.
  options_.control.busy_poll_interval = 24h;
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    machines_.emplace_back(simulation_.get_random());
    restart_server(server);
  }
  run_for(10s);
  switch_to_new_file("file");
}

void ChunkCluster::switch_to_new_file(const std::string& name) {
  proto::Mutation mutation;
  mutation.mutable_create()->set_directory(to_underlying(kRootId));
  mutation.mutable_create()->set_name(name);
  mutation.mutable_create()->set_type(to_underlying(ObjectType::kFile));
  file_ = ObjectId{send_mutation(mutation).value().mutation().attributes().id()};
}

std::string ChunkCluster::get_address(std::uint32_t server) {
  return fmt::format("server-{}:1", server);
}

void ChunkCluster::stop_server(std::uint32_t server) {
  Machine& machine = get_machine(server);
  if (!machine.process) return;
  machine.process->crash();
  machine.server.reset();
  machine.process.reset();
  machine.store.crash(simulation_.get_random().generate_bits());
  machine.disk.crash();
}

void ChunkCluster::restart_server(std::uint32_t server) {
  stop_server(server);
  Machine& machine = get_machine(server);
  simulation::Process& process = machine.process.emplace(
      simulation_, get_address(server),
      simulation::ProcessOptions{.loop_count = kShardCount, .has_transfer_loops = true});
  runtime::Executor& executor = process.create_executor();
  machine.chunk_writer = &process.create_executor();
  server::ServerRuntime runtime{
      .disk = machine.disk,
      .store = machine.store,
      .log_executor = executor,
      .store_write_executor = executor,
      .store_sync_executor = executor,
      .chunk_executors = {.writers = {machine.chunk_writer}, .readers = {&executor}}};
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    runtime.shards.push_back({process.get_loop(shard), process.get_network(shard),
                              &process.get_transfer_loop(shard),
                              &process.get_transfer_network(shard)});
  }
  machine.server.emplace(std::move(runtime), ServerId{server}, *map_, options_);
}

Task<Result<proto::ChunkReference>> ChunkCluster::start_write(std::string data,
                                                              runtime::Duration timeout) {
  return chunk_client_.write_chunk(file_, 0, SharedBytes(std::move(data)), make_deadline(timeout));
}

Result<proto::ChunkReference> ChunkCluster::write_chunk(std::string data,
                                                        runtime::Duration timeout) {
  return simulation_.run_task(start_write(std::move(data), timeout));
}

Result<std::string> ChunkCluster::read_range(const proto::ChunkReference& chunk,
                                             std::uint32_t offset, std::uint32_t length) {
  return simulation_.run_task(chunk_client_.read_chunk(chunk, offset, length, make_deadline(10s)));
}

Result<std::string> ChunkCluster::read_chunk(const proto::ChunkReference& chunk) {
  return read_range(chunk, 0, chunk.length());
}

Result<proto::Response> ChunkCluster::call_replica(std::uint32_t server, proto::Request request) {
  request.set_group(to_underlying(kFirstChunkGroup));
  return simulation_.run_task(
      chunk_client_.call_replica(ServerId{server}, request, make_deadline(10s)));
}

Result<proto::Response> ChunkCluster::call_replica_as_server(std::uint32_t server,
                                                             proto::Request request) {
  constexpr std::uint32_t kSender = kServerCount + 1;
  simulation::Process sender(simulation_, get_address(kSender));
  rpc::ClusterChunkClient chunk_client(sender.get_loop(), sender.get_network(),
                                       {.endpoint = rpc::Endpoint{ServerId{kSender}}}, router_);
  request.set_group(to_underlying(kFirstChunkGroup));
  return simulation_.run_task(
      chunk_client.call_replica(ServerId{server}, request, runtime::kNoDeadline));
}

Result<void> ChunkCluster::commit_chunk(const proto::ChunkReference& chunk) {
  proto::Mutation mutation;
  mutation.mutable_write()->set_object(to_underlying(file_));
  mutation.mutable_write()->set_appends(true);
  proto::Extent& extent = *mutation.mutable_write()->add_extents();
  extent.set_length(chunk.length());
  *extent.mutable_slice()->mutable_chunk() = chunk;
  const Result<proto::Response> response = send_mutation(mutation);
  return response ? Result<void>() : response.error();
}

proto::ChunkReference ChunkCluster::append_chunk(std::string data) {
  const proto::ChunkReference chunk = write_chunk(std::move(data)).value();
  EXPECT_TRUE(commit_chunk(chunk));
  run_for(100ms);
  return chunk;
}

void ChunkCluster::truncate_file() {
  proto::Mutation mutation;
  mutation.mutable_set_attributes()->set_object(to_underlying(file_));
  mutation.mutable_set_attributes()->set_size(0);
  ASSERT_TRUE(send_mutation(mutation));
}

Result<proto::Response> ChunkCluster::send_mutation(proto::Mutation mutation) {
  mutation.mutable_id()->set_client(1);
  mutation.mutable_id()->set_sequence(++last_sequence_);
  mutation.mutable_id()->set_first_send_time(
      protocol::encode_time(client_.get_loop().get_wall_time()));
  proto::Request request;
  *request.mutable_mutation() = std::move(mutation);
  return simulation_.run_task(router_.call(std::move(request), make_deadline(10s)));
}

runtime::MonotonicTime ChunkCluster::make_deadline(runtime::Duration timeout) {
  return client_.get_loop().get_monotonic_time() + timeout;
}

std::unique_ptr<runtime::Disk> ChunkCluster::open_directory(std::uint32_t server) {
  return get_machine(server)
      .disk.open_subdirectory(server::kChunkDirectoryName)
      ->open_subdirectory(std::to_string(to_underlying(kFirstChunkGroup)));
}

std::vector<std::string> ChunkCluster::list_files(std::uint32_t server) {
  return open_directory(server)->list_files();
}

proto::ReplicaStatus ChunkCluster::get_status(std::uint32_t server) {
  const auto statuses = get_machine(server).server->get_replica_statuses();
  return *std::ranges::find(statuses, to_underlying(kFirstChunkGroup),
                            &proto::ReplicaStatus::group);
}

void ChunkCluster::flip_byte(std::uint32_t server, const proto::ChunkReference& chunk,
                             std::size_t file_offset) {
  const auto file = open_directory(server)->open_file(get_chunk_file_name(get_key(chunk.id())));
  std::string byte(1, '\0');
  ASSERT_EQ(file->read_at(file_offset, byte), 1);
  byte[0] ^= 1;
  file->write_at(file_offset, byte);
  file->sync();
}

void ChunkCluster::remove_file(std::uint32_t server, const proto::ChunkReference& chunk) {
  open_directory(server)->remove_file(get_chunk_file_name(get_key(chunk.id())));
}

void ChunkCluster::expect_replicated(std::size_t chunk_count) {
  for (std::uint32_t server = 1; server <= kServerCount; ++server) {
    SCOPED_TRACE(get_address(server));
    EXPECT_EQ(get_status(server).chunk_count(), chunk_count);
    EXPECT_EQ(get_status(server).missing_chunk_count(), 0);
    EXPECT_EQ(list_files(server).size(), chunk_count);
    EXPECT_EQ(list_files(server), list_files(1));
    const auto directory = open_directory(server);
    for (const ChunkKey key : list_chunk_files(*directory).chunks) {
      EXPECT_TRUE(is_file_intact(*directory, key)) << get_chunk_file_name(key);
    }
  }
}

std::uint64_t ChunkCluster::get_counter(std::uint32_t server, const std::string& name) {
  std::uint64_t total = 0;
  for (ShardIndex shard = 0; shard < kShardCount; ++shard) {
    total += get_machine(server).server->get_shard_status(shard).counters().at(name);
  }
  return total;
}

}  // namespace tetherfs::chunk
