#include "server/daemon.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <deque>
#include <filesystem>
#include <memory>
#include <string>
#include <system_error>
#include <tuple>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/config_file.h"
#include "base/corruption.h"
#include "base/units.h"
#include "metrics/endpoint.h"
#include "protocol/cluster_map.h"
#include "runtime/descriptor_limit.h"
#include "runtime/disk/pinned_directory.h"
#include "runtime/disk/posix_disk.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/executor_pool.h"
#include "runtime/net/tcp_listener.h"
#include "runtime/net/tcp_network.h"
#include "runtime/program_path.h"
#include "runtime/threads/background_pool.h"
#include "runtime/threads/thread_executor.h"
#include "runtime/threads/time_slice.h"
#include "runtime/tls/tls_context.h"
#include "server/data_directory.h"
#include "server/descriptor_budget.h"
#include "server/disk_state_file.h"
#include "server/disks/disk_attacher.h"
#include "server/metrics/server_metrics.h"
#include "server/recovery/address_check.h"
#include "server/recovery/mount_record.h"
#include "server/recovery/quarantine.h"
#include "server/recovery/version_record.h"
#include "server/server.h"
#include "server/sessions/run_timer.h"
#include "server/space/disk_reserve.h"

namespace tetherfs::server {
namespace {

// For reads, and again for writes. The threads mostly wait, so this is the disk's queue depth.
constexpr std::size_t kChunkThreadCount = 8;
constexpr std::size_t kStoreReadThreadCount = 8;

constexpr timespec kSpaceCheckInterval{.tv_nsec = 100'000'000};

// Writes a message with the configured paths of the server's directories.
class MessageFormatter final : public spdlog::custom_flag_formatter {
 public:
  void format(const spdlog::details::log_msg& message, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    output.append(
        runtime::translate_pinned_paths({message.payload.data(), message.payload.size()}));
  }
  [[nodiscard]] std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<MessageFormatter>();
  }
};

void configure_logging(spdlog::level::level_enum level) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<MessageFormatter>('v').set_pattern("%Y-%m-%dT%H:%M:%S.%e%z %l %v");
  spdlog::set_formatter(std::move(formatter));
  spdlog::set_level(level);
}

// Threads inherit the mask, so only sigtimedwait receives these signals.
sigset_t block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

runtime::Duration read_cpu_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::shared_ptr<runtime::TlsContext> load_key(const ServerConfig& config) {
  auto context = std::make_shared<runtime::TlsContext>(config.key_file, config.file_system);
  const runtime::Principal expected{.role = runtime::Role::kServer, .server = config.server};
  if (context->get_principal() == expected) return context;
  throw SetupError(fmt::format("{}: expected {}, got {}", config.key_file.string(),
                               runtime::describe_principal(expected),
                               runtime::describe_principal(context->get_principal())));
}

// Replaces the process image and keeps the pid. Returns only after an error.
void execute_server(const ServerConfig& config) {
  execl(runtime::get_program_path(), program_invocation_name, "server", "--config",
        config.path.c_str(), nullptr);
}

// Huge pages save up to a sixth of the CPU time: see journal/page-cache.md. Each arena then takes
// megabytes, so their number is limited. jemalloc reads its options only when a process starts.
void restart_with_allocator_options(const ServerConfig& config) {
  constexpr const char* kVariable = "MALLOC_CONF";
  if (std::getenv(kVariable) != nullptr) return;
  // A small budget cannot afford them, nor free pages that are kept for the default 10 s.
  const char* page_option =
      config.memory_budget_bytes >= 512 * kMebibyte ? "thp:always" : "dirty_decay_ms:500";
  setenv(kVariable, fmt::format("{},narenas:{}", page_option, 2 * config.shard_count + 4).c_str(),
         1);
  execute_server(config);
}

// Callable on any thread. For the data this is a crash, but the server needs no supervisor.
[[noreturn]] void restart_process(const ServerConfig& config) {
  spdlog::warn("restarting to recover from the other servers");
  execute_server(config);
  abort_process("cannot restart the server: " + std::generic_category().message(errno));
}

void restart_on_corruption(const ServerConfig& config) {
  set_corruption_handler([&config](const std::string& cause) {
    spdlog::error("{}", cause);
    request_quarantine(config.data_directory);
    restart_process(config);
  });
}

// The directory of the config file may be read-only.
void update_backup(const ServerConfig& config, const proto::ClusterMap& cluster_map) {
  try {
    // An old disk may be an empty mount point, whose maps are no evidence against the real disk.
    const bool is_old = is_disk_old(*runtime::open_posix_disk(config.data_directory));
    write_server_backup(get_backup_path(config.path), cluster_map, /*has_started=*/true,
                        is_old ? ServerId{} : config.server);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot update the backup of the cluster map: {}", error.what());
  }
}

// The event loops and executors of a server, and its listening socket.
class Threads {
 public:
  Threads(const ServerConfig& config, const DescriptorBudget& descriptors)
      : store_snapshot_executor_("store-snapshot", config.shard_count) {
    const auto budget = std::make_shared<runtime::ConnectionBudget>(descriptors.max_connections);
    const std::shared_ptr<runtime::TlsContext> key = load_key(config);
    std::vector<runtime::TcpNetwork*> networks;
    networks.reserve(config.shard_count);
    while (shards_.size() < config.shard_count) {
      networks.push_back(&shards_.emplace_back(key, budget).network);
    }
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      shards_[index].transfer_network.set_next_network(*networks[(index + 1) % networks.size()]);
    }
    try {
      listener_ = std::make_unique<runtime::TcpListener>(listener_loop_, config.listen_address,
                                                         networks, descriptors.listener);
    } catch (const SetupError& error) {
      throw SetupError(fmt::format("{}: {}", config.path.string(), error.what()));
    }
  }

  ServerRuntime make_runtime(runtime::Disk& disk, storage::KeyValueStore& store,
                             const DiskReserve& reserve) {
    std::vector<ShardRuntime> shards;
    shards.reserve(shards_.size());
    for (ShardThread& shard : shards_) {
      shards.push_back({shard.loop, shard.network, &shard.transfer_loop, &shard.transfer_network});
    }
    return {.shards = std::move(shards),
            .disk = disk,
            .store = store,
            .log_executor = log_executor_,
            .store_write_executor = store_write_executor_,
            .store_sync_executor = store_sync_executor_,
            .store_read_executors = store_readers_.get_executors(),
            .store_snapshot_executor = &store_snapshot_executor_,
            .chunk_executors = {chunk_writers_.get_executors(), chunk_readers_.get_executors()},
            .get_cpu_time = std::bind_front(read_cpu_clock, CLOCK_PROCESS_CPUTIME_ID),
            .get_thread_cpu_time = std::bind_front(read_cpu_clock, CLOCK_THREAD_CPUTIME_ID),
            .get_disk_space = [&reserve] { return reserve.get_space(); },
            .measure_disk_space = [&reserve] { return reserve.measure_space(); },
            .get_store_free_bytes = [&reserve] { return reserve.get_store_free_bytes(); }};
  }

  void follow_descriptor_limit() {
    shards_.front().network.set_max_connections(get_max_connections(shards_.size()));
  }

  void start_shards() {
    log_executor_.post(runtime::request_short_time_slice);
    listener_loop_.start("listener");
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      shards_[index].loop.start(fmt::format("shard-{}", index));
      shards_[index].transfer_loop.start(fmt::format("transfer-{}", index));
    }
  }

  void stop_all() {
    listener_loop_.stop();
    listener_loop_.join();
    for (ShardThread& shard : shards_) shard.loop.stop();
    for (ShardThread& shard : shards_) shard.transfer_loop.stop();
    for (ShardThread& shard : shards_) shard.loop.join();
    for (ShardThread& shard : shards_) shard.transfer_loop.join();
    // Peers and clients fail over sooner if connections are refused while the executors finish.
    listener_.reset();
    log_executor_.stop();
    store_write_executor_.stop();
    store_sync_executor_.stop();
    store_snapshot_executor_.stop();
    store_readers_.stop_all();
    chunk_writers_.stop_all();
    chunk_readers_.stop_all();
  }

 private:
  struct ShardThread {
    ShardThread(std::shared_ptr<runtime::TlsContext> key,
                std::shared_ptr<runtime::ConnectionBudget> budget)
        : network(loop, key, budget),
          transfer_network(transfer_loop, std::move(key), std::move(budget)) {
      network.set_next_network(transfer_network);
      network.set_transfer_network(transfer_network);
    }

    runtime::EpollEventLoop loop;
    runtime::EpollEventLoop transfer_loop;
    runtime::TcpNetwork network;
    runtime::TcpNetwork transfer_network;
  };

  std::deque<ShardThread> shards_;
  // A burst of connections must not delay a shard, least of all that of the root.
  runtime::EpollEventLoop listener_loop_;
  std::unique_ptr<runtime::TcpListener> listener_;
  runtime::ThreadExecutor log_executor_{"wal"};
  runtime::ThreadExecutor store_write_executor_{"store-write"};
  runtime::ThreadExecutor store_sync_executor_{"store-sync"};
  runtime::BackgroundPool store_snapshot_executor_;
  runtime::ExecutorPool store_readers_{"store-read", kStoreReadThreadCount};
  runtime::ExecutorPool chunk_writers_{"chunk-write", kChunkThreadCount};
  runtime::ExecutorPool chunk_readers_{"chunk-read", kChunkThreadCount};
};

// Returns null if `config` has no metrics_address.
std::unique_ptr<metrics::Endpoint> start_metrics_endpoint(const ServerConfig& config,
                                                          const Server& server) {
  if (config.metrics_address.empty()) return nullptr;
  try {
    return std::make_unique<metrics::Endpoint>(
        config.metrics_address,
        std::bind_front(&ServerMetrics::collect_metrics, std::make_shared<ServerMetrics>(server)));
  } catch (const SetupError& error) {
    throw SetupError(fmt::format("{}: metrics_address: {}", config.path.string(), error.what()));
  }
}

// `config.data_directory` is the path of `pinned_data`.
void run_server(const ServerConfig& config, const runtime::PinnedDirectory& pinned_data) {
  const DescriptorBudget descriptors =
      divide_descriptors(runtime::raise_descriptor_limit(), config.shard_count);
  std::signal(SIGPIPE, SIG_IGN);
  const sigset_t termination_signals = block_termination_signals();

  prctl(PR_SET_NAME, program_invocation_short_name);  // It is "exe" after execute_server.

  DataDirectory directory(config.data_directory, get_backup_path(config.path), config.file_system,
                          config.server);
  // A removed server runs until it has offered its chunk files to their groups. On an old disk, it
  // also retains its replicas for a forced recovery.
  if (protocol::is_server_removed(directory.get_cluster_map(), config.server) &&
      !has_chunk_files(config.data_directory) &&
      std::ranges::none_of(config.chunk_directories, has_chunk_files) &&
      !is_disk_old(directory.get_disk())) {
    throw SetupError(fmt::format(
        "{}: server {} was removed from the cluster; use add-server to give this machine a new id",
        config.path.string(), to_underlying(config.server)));
  }
  validate_own_address(config, directory.get_cluster_map(), load_key(config),
                       /*may_be_copy=*/!directory.get_old_disk_evidence().empty() ||
                           is_disk_old(directory.get_disk()));
  // A restart cannot cure corruption that is reported while new files are created.
  if (directory.has_storage()) restart_on_corruption(config);
  DiskReserve reserve(config.data_directory);
  const std::unique_ptr<runtime::Disk> disk = reserve.wrap_disk(directory.get_disk());
  storage::RocksDbOptions store_options = config.rocksdb;
  store_options.max_open_files = descriptors.max_store_files;
  ServerOptions options = config.options;
  reserve.configure_storage(options.log, store_options);
  std::ignore = disk->open_subdirectory(kStoreDirectoryName);
  const runtime::PinnedDirectory pinned_store(directory.get_store_path());
  const std::unique_ptr<storage::KeyValueStore> store =
      storage::open_rocksdb_store(pinned_store.get_path(), store_options);
  VersionRecord version_record(config);
  runtime::MachineLoadMonitor machine_load;
  Threads threads(config, descriptors);
  ServerRuntime runtime = threads.make_runtime(*disk, *store, reserve);
  runtime.get_machine_load = [&machine_load] { return machine_load.get_load(); };
  runtime.last_run_time = directory.read_last_run_time();
  runtime.old_disk_evidence = directory.get_old_disk_evidence();
  runtime.min_log_position = directory.read_min_log_position();
  runtime.recorded_version = version_record.read_version();
  runtime.on_disk_current = std::bind_front(&VersionRecord::start_recording, &version_record);
  runtime.on_log_position_durable = [&](std::uint64_t position) {
    directory.record_log_position(position);
    version_record.record_position(position);
  };
  runtime.backup = directory.get_backup();
  runtime.restart_server = [&config] { restart_process(config); };
  runtime.is_store_verifiable = true;
  runtime.remove_quarantine = [&config] { remove_quarantined_storage(config.data_directory); };
  runtime.on_map_stored = std::bind_front(update_backup, std::cref(config));
  runtime.discard_storage = [&config] { request_quarantine(config.data_directory); };
  Server server(std::move(runtime), config.server, directory.get_cluster_map(), options);
  DiskAttacher attacher(config, server.get_disks(), reserve);
  const absl::Cleanup stop_threads = [&threads] { threads.stop_all(); };
  const std::unique_ptr<metrics::Endpoint> endpoint = start_metrics_endpoint(config, server);
  directory.record_start(*disk);
  update_backup(config, directory.get_cluster_map());
  restart_on_corruption(config);
  reserve.reallocate_released_bytes();
  attacher.attach_initial_disks();
  threads.start_shards();
  spdlog::info("server {} of file system {} is listening on {} with {} shards",
               to_underlying(config.server), format_config_id(to_underlying(config.file_system)),
               config.listen_address, config.shard_count);

  reserve.set_phase(DiskReserve::Phase::kServing);
  RunTimer run_timer(runtime::BootClock::now());
  int signal_number = 0;
  while ((signal_number = sigtimedwait(&termination_signals, nullptr, &kSpaceCheckInterval)) < 0) {
    if (pinned_data.is_replaced() || pinned_store.is_replaced()) {
      // Waiting for the threads could block on a full disk. For the data this is a crash.
      spdlog::critical(
          "{}: the directory or its store was replaced or mounted over while the server was "
          "running; "
          "start the server again, and only after its disk is mounted",
          config.data_directory.string());
      spdlog::default_logger()->flush();
      std::_Exit(EXIT_FAILURE);
    }
    reserve.refresh();
    machine_load.refresh_load();
    threads.follow_descriptor_limit();
    directory.refresh_witness();
    if (run_timer.poll_timer(runtime::BootClock::now()))
      directory.record_run_time(std::chrono::system_clock::now());
  }
  reserve.set_phase(DiskReserve::Phase::kStopping);
  spdlog::info("stopping on SIG{}", sigabbrev_np(signal_number));
}

}  // namespace

void run_daemon(const ServerConfig& config) {
  restart_with_allocator_options(config);
  configure_logging(config.log_level);
  check_and_record_mount_point(config);
  if (!std::filesystem::exists(config.data_directory)) {
    // This throws unless the server can recover into a new directory.
    const DataDirectory new_directory(config.data_directory, get_backup_path(config.path),
                                      config.file_system, config.server);
  }
  // Otherwise a disk that is mounted late would get the writes and removals of another store.
  const runtime::PinnedDirectory pinned_data(config.data_directory);
  ServerConfig pinned_config = config;
  pinned_config.data_directory = pinned_data.get_path();
  try {
    run_server(pinned_config, pinned_data);
  } catch (const std::runtime_error& error) {
    throw SetupError(runtime::translate_pinned_paths(error.what()));
  }
}

}  // namespace tetherfs::server
