#include "simulation/restores/file_checker.h"

#include <algorithm>
#include <utility>

#include <fmt/core.h>

#include "base/ids.h"
#include "base/units.h"
#include "client/factory.h"
#include "simulation/outcome.h"

namespace tetherfs::simulation {

namespace {

// Two random serials are this close with a probability of 2^-31.
constexpr std::uint64_t kMinSerialDistance = std::uint64_t{1} << 16;

template <typename T>
T get_value(Result<T> result, std::string_view call_name) {
  if (result) return std::move(*result);
  throw SeedFailure(Outcome::kNoProgress,
                    fmt::format("{} failed: {}", call_name, get_message(result.error())));
}

template <typename T>
std::string_view describe_result(const Result<T>& result) {
  return result ? "success" : get_message(result.error());
}

std::uint64_t get_distance(ObjectId first, ObjectId second) {
  return to_underlying(std::max(first, second)) - to_underlying(std::min(first, second));
}

}  // namespace

ClientMachine::ClientMachine(Simulation& simulation, const std::string& address,
                             const proto::ClusterMap& cluster_map, Duration wall_offset)
    : process_(simulation, address) {
  set_wall_offset(wall_offset);
  client::ClientConfig config{.file_system =
                                  FileSystemId{cluster_map.parameters().file_system_id()}};
  for (const proto::ServerInfo& server : cluster_map.servers()) {
    config.servers.push_back({ServerId{server.id()}, server.address()});
  }
  client_ = client::create_client(process_.get_loop(), process_.get_network(), config, {});
}

void FileChecker::create_directories(Client& client, std::uint32_t partition_count) {
  for (std::uint32_t partition = 0; partition < partition_count; ++partition) {
    const Result<Attributes> directory = simulation_.run_task(
        client.create_directory({}, kRootId, std::to_string(partition), {.partition = partition}));
    directories_.push_back(get_value(directory, "create_directory").id);
  }
}

void FileChecker::create_files(Client& client, FileSet& files) {
  for (const ObjectId directory : directories_) {
    FileRecord record{.directory = directory, .name = fmt::format("file-{}", records_.size())};
    // The larger size needs a chunk.
    record.content = record.name;
    record.content.resize(simulation_.get_random().choose_value<std::size_t>({20, 40 * kKibibyte}));
    const ObjectId id =
        get_value(simulation_.run_task(client.create_file({}, directory, record.name, {})),
                  "create_file")
            .attributes.id;
    get_value(simulation_.run_task(client.write({}, id, 0, record.content, Via::kHandle)), "write");
    for (const auto& [other_id, other] : records_) {
      if (get_distance(id, other_id) >= kMinSerialDistance || std::ranges::count(files, other_id))
        continue;
      throw SeedFailure(
          Outcome::kViolation,
          fmt::format("{} has the id {}, and the discarded {} had the id {}", record.name,
                      to_underlying(id), other.name, to_underlying(other_id)));
    }
    files.push_back(id);
    records_.emplace(id, std::move(record));
  }
}

void FileChecker::check_files(Client& client, const FileSet& files) {
  for (const auto& [id, record] : records_) {
    const Result<FileContent> content =
        simulation_.run_task(client.read_file({}, record.directory, record.name));
    const Result<Attributes> attributes =
        simulation_.run_task(client.get_attributes({}, id, Via::kHandle));
    const bool should_exist = std::ranges::count(files, id) > 0;
    if (should_exist ? attributes && content && content->attributes.id == id &&
                           content->data == record.content
                     : attributes.has_error(Error::kStale) && content.has_error(Error::kNotFound)) {
      continue;
    }
    throw SeedFailure(Outcome::kViolation,
                      fmt::format("{} should be {}, but its name gives \"{}\" and its id \"{}\"",
                                  record.name, should_exist ? "intact" : "absent",
                                  describe_result(content), describe_result(attributes)));
  }
}

}  // namespace tetherfs::simulation
