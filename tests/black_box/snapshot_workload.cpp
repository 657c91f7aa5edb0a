// Creates and deletes snapshots beside the other workloads. Each must pass fsck, and keep the file
// that was published before it.

#include <chrono>
#include <map>
#include <random>
#include <string>
#include <thread>

#include <fmt/format.h>

#include "base/units.h"
#include "black_box/admin_client.h"
#include "black_box/workload.h"
#include "client/factory.h"
#include "client/snapshots/tree_snapshot_reader.h"
#include "cluster/support/random_bytes.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/net/tcp_network.h"

namespace tetherfs::black_box {

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxSnapshotCount = 3;
constexpr std::uint32_t kFileBytes = 2 * kMebibyte;
constexpr const char* kFileName = "output";

// One client for one task, so that no lease lapses while a command blocks the thread.
class Connection {
 public:
  explicit Connection(const WorkloadContext& context)
      : config_(client::load_client_config(context.client_config)),
        network_(loop_, client::load_key(config_)),
        client_(client::create_client(loop_, network_, config_, {.cache_bytes = 0})) {}

  [[nodiscard]] client::ExtendedClient& get_client() { return *client_; }

  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    Result<T> result;
    runtime::TaskScope scope;
    loop_.post([&] { scope.spawn(store_result(std::move(task), result)); });
    loop_.run();
    return result;
  }

 private:
  template <typename T>
  Task<void> store_result(Task<Result<T>> task, Result<T>& result) {
    result = co_await task;
    loop_.stop();
  }

  client::ClientConfig config_;
  runtime::EpollEventLoop loop_;
  runtime::TcpNetwork network_;
  std::unique_ptr<client::ExtendedClient> client_;
};

Context make_context() { return {.timeout = std::nullopt}; }

std::string make_content(std::uint64_t generation) {
  return cluster_test::make_random_bytes(kFileBytes, generation);
}

// Renames a new file from another partition over the previous one.
Task<Result<void>> publish_file(Client& client, std::string directory_name,
                                std::uint64_t generation) {
  std::ignore =
      co_await client.create_directory(make_context(), client.get_root(), directory_name, {});
  const auto directory = co_await client.lookup(make_context(), client.get_root(), directory_name);
  if (!directory) co_return directory.error();
  const std::string name = std::to_string(generation);
  const auto source = co_await client.create_directory(
      make_context(), directory->id, name, {.partition = static_cast<std::uint32_t>(generation)});
  if (!source) co_return source.error();
  const auto file = co_await client.create_file(make_context(), source->id, kFileName, {});
  if (!file) co_return file.error();
  const auto written = co_await client.write(make_context(), file->attributes.id, 0,
                                             make_content(generation), Via::kHandle);
  if (!written) co_return written.error();
  const auto renamed = co_await client.rename(make_context(), source->id, kFileName, directory->id,
                                              kFileName, RenameMode::kReplace);
  if (!renamed) co_return renamed;
  // The trash would otherwise keep the chunks of the replaced file too.
  std::ignore = co_await client.purge_trash(make_context(), {"/" + directory_name});
  co_return co_await client.remove_directory(make_context(), directory->id, name);
}

Task<Result<std::string>> read_published_file(client::ExtendedClient& client,
                                              std::string snapshot_name,
                                              std::string directory_name) {
  client::TreeSnapshotReader& reader = client.get_snapshot_reader();
  const auto snapshots = co_await reader.list_snapshots(make_context());
  if (!snapshots) co_return snapshots.error();
  const auto snapshot = std::ranges::find(*snapshots, snapshot_name, &proto::TreeSnapshot::name);
  if (snapshot == snapshots->end()) co_return Error::kNotFound;
  client::SnapshotObject object{snapshot->id(), client.get_root()};
  for (const std::string& name : {directory_name, std::string(kFileName)}) {
    const auto child = co_await reader.lookup(make_context(), object, name);
    if (!child) co_return child.error();
    object.id = child->id;
  }
  co_return co_await reader.read(make_context(), object, 0, kFileBytes + 1, Via::kHandle);
}

class SnapshotWorkload {
 public:
  explicit SnapshotWorkload(const WorkloadContext& context)
      : context_(context), random_(context.seed) {}

  WorkloadReport run_rounds() {
    while (!context_.stop.stop_requested()) {
      create_snapshot();
      check_contents();
      if (generations_.size() > kMaxSnapshotCount) delete_random_snapshot();
      std::this_thread::sleep_for(1s);
    }
    while (!generations_.empty()) {
      check_contents();
      context_.admin.repeat_until_success({"fsck", "--snapshot", generations_.begin()->first});
      delete_random_snapshot();
    }
    return report_;
  }

 private:
  // After an unknown outcome, the next generation starts again.
  void create_snapshot() {
    const std::uint64_t generation = ++last_generation_;
    if (Connection connection(context_); !connection.run_task(
            publish_file(connection.get_client(), context_.directory_name, generation))) {
      return;
    }
    const std::string name = fmt::format("{}-{}", context_.directory_name, generation);
    if (context_.admin.run_command({"snapshot", "create", name}).exit_status != 0) return;
    generations_[name] = generation;
    ++report_.counts["created"];
    const auto check =
        context_.admin.run_command({"fsck", "--snapshot", name, "--timeout-seconds=5"});
    if (check.exit_status == 1) throw ViolationError("snapshot", check.output + check.error_output);
  }

  void check_contents() {
    for (const auto& [name, generation] : generations_) {
      Connection connection(context_);
      const Result<std::string> content = connection.run_task(
          read_published_file(connection.get_client(), name, context_.directory_name));
      if (content != make_content(generation)) {
        throw ViolationError("snapshot", fmt::format("snapshot {}: {}", name,
                                                     content ? "the file has other bytes"
                                                             : get_message(content.error())));
      }
      ++report_.counts["checked"];
    }
  }

  // A command that fails may have deleted it.
  void delete_random_snapshot() {
    const auto snapshot = std::next(generations_.begin(),
                                    static_cast<std::ptrdiff_t>(random_() % generations_.size()));
    std::ignore = context_.admin.run_command({"snapshot", "delete", snapshot->first});
    generations_.erase(snapshot);
  }

  const WorkloadContext& context_;
  std::mt19937_64 random_;
  std::map<std::string, std::uint64_t> generations_;  // By the name of the snapshot.
  std::uint64_t last_generation_ = 0;
  WorkloadReport report_;
};

}  // namespace

WorkloadReport run_snapshot_workload(const WorkloadContext& context) {
  return SnapshotWorkload(context).run_rounds();
}

}  // namespace tetherfs::black_box
