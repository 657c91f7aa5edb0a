#include "mount/mount.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>
#include <cstring>
#include <string>
#include <system_error>
#include <tuple>

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "client/data/threaded_chunk_client.h"
#include "client/factory.h"
#include "mount/cache/directory_cache.h"
#include "mount/device/device_reader.h"
#include "mount/device/init_flags.h"
#include "mount/device/read_ahead.h"
#include "mount/inode_polling.h"
#include "mount/kernel_types.h"
#include "mount/kernel_version.h"
#include "mount/metrics/mount_metrics.h"
#include "mount/mountpoint.h"
#include "mount/operations/operations.h"
#include "mount/pages/page_connection.h"
#include "mount/root_binding.h"
#include "mount/shutdown_wait.h"
#include "mount/snapshots/snapshot_directory.h"
#include "mount/takeover/daemon_process.h"
#include "mount/takeover/inherited_waits.h"
#include "mount/takeover/reaper_monitor.h"
#include "mount/upcall.h"
#include "runtime/epoll_event_loop.h"
#include "runtime/huge_code_pages.h"
#include "runtime/net/tcp_network.h"
#include "runtime/threads/termination_watcher.h"

namespace tetherfs::mount {
namespace {

namespace fs = std::filesystem;

// Bounds the kernel's read-ahead and write-back upcalls in progress. It is the largest value,
// because those of one unavailable file must not block all others.
constexpr unsigned kMaxBackgroundUpcalls = 65535;
// For the modified pages of running processes, and for the release of registrations.
constexpr std::chrono::seconds kFirstDrainTimeout{25};
constexpr std::chrono::seconds kSecondDrainTimeout{5};
constexpr std::chrono::seconds kFenceReleaseTimeout{2};
constexpr std::chrono::seconds kUnlockTimeout{10};
constexpr std::chrono::seconds kUnmountPollInterval{1};  // While no upcall is read.
constexpr std::size_t kPreloadKeyBytes = 32;
constexpr int kMaxMetricsAttempts = 340;
constexpr std::chrono::milliseconds kMetricsRetryDelay{250};

fuse_lowlevel_ops make_operations() {
  fuse_lowlevel_ops operations{};
  // The writeback cache stays off, because the kernel would trust its own copy of each file's size.
  operations.init = [](void* /*user_data*/, fuse_conn_info* connection) {
    connection->want |= FUSE_CAP_EXPORT_SUPPORT;
    connection->want |= connection->capable & (FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK);
    // The kernel would set its size to 0 at an unknown time after the OPEN.
    connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
    // The parts of one append would overtake each other, and a WRITE that waits for an eviction
    // would hold a background slot that the eviction needs.
    connection->want &= ~FUSE_CAP_ASYNC_DIO;
    // It would add a GETATTR to every read(2). Opens and locks revalidate the pages instead.
    connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
    connection->max_background = kMaxBackgroundUpcalls;
  };
  add_lookup_operations(operations);
  add_name_operations(operations);
  add_link_operations(operations);
  add_attribute_operations(operations);
  add_open_operations(operations);
  add_data_operations(operations);
  add_lock_operations(operations);
  add_xattr_operations(operations);
  add_listing_operations(operations);
  add_preload_operations(operations);
  return operations;
}

fuse_session* create_session(MountState** state, const MountOptions& mount_options) {
  // For the reasons for default_permissions, see journal/mount.md.
  char* options = nullptr;
  const absl::Cleanup free_options = [&options] { std::free(options); };
  fuse_opt_add_opt(&options, "-osubtype=tetherfs,default_permissions,noatime");
  fuse_opt_add_opt_escaped(&options, ("fsname=" + mount_options.source).c_str());
  if (geteuid() == 0) fuse_opt_add_opt(&options, "allow_other");
  for (const std::string& option : mount_options.kernel_options) {
    fuse_opt_add_opt_escaped(&options, option.c_str());
  }
  std::string program = "tetherfs";
  std::array argument_vector{program.data(), options};
  fuse_args arguments{.argc = argument_vector.size(), .argv = argument_vector.data()};
  const fuse_lowlevel_ops operations = make_operations();
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof operations, static_cast<void*>(state));
  fuse_opt_free_args(&arguments);
  if (session == nullptr) throw SetupError("cannot create a FUSE session");
  return session;
}

void encode_options(const MountOptions& options, proto::MountDescription& description) {
  description.set_config_path(options.config_path);
  description.set_is_foreground(options.is_foreground);
  if (options.buffers_without_sync) description.set_buffers_without_sync(true);
  if (!options.metrics_address.empty()) description.set_metrics_address(options.metrics_address);
  if (options.caches_directories ||
      (options.caches_directory_names && description.min_cached_lookup_count() == 0)) {
    description.set_min_cached_lookup_count(options.min_cached_lookup_count);
    description.set_caches_only_directory_names(!options.caches_directories);
  }
  if (options.lock_scope)
    description.set_locks_single_files(options.lock_scope == client::LockScope::kLockedFile);
  if (options.allows_preload && description.preload_key().empty()) {
    std::array<char, kPreloadKeyBytes> key{};
    check(getentropy(key.data(), key.size()) == 0, "getentropy succeeds");
    description.set_preload_key(key.data(), key.size());
  }
}

// Blocks or unblocks the signals of TerminationWatcher in the calling thread.
void set_termination_mask(int operation) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals, signal_number);
  pthread_sigmask(operation, &signals, nullptr);
}

// Makes `tetherfs host list` show the mount before its first upcall. The client's polls of the
// cluster map then keep a connection open.
Task<void> connect_to_cluster(client::ExtendedClient& client) {
  std::ignore = co_await client.get_space_usage({});
}

// The address was free before the mount, whose callers must not fail now. A thread of a predecessor
// may keep it until its upcall is answered.
Task<void> serve_metrics(MountState& state, std::string address,
                         std::optional<MountMetrics>& metrics) {
  for (int attempt = 1; !metrics; ++attempt) {
    try {
      // The thread of a killed daemon that has the port may be waiting for an upcall.
      std::ignore = tetherfs::metrics::validate_listen_address(address, /*timeout=*/{});
      metrics.emplace(state, address);
    } catch (const SetupError& error) {
      if (attempt == kMaxMetricsAttempts)
        co_return spdlog::error("serving no metrics: {}", error.what());
    }
    co_await runtime::sleep_for(state.loop, kMetricsRetryDelay);
  }
}

// The successor continues as after a crash. Returning the grants only spares others a wait.
Task<void> exit_for_successor(client::ExtendedClient& client) {
  co_await client.close_cache();
  _exit(EXIT_SUCCESS);
}

void prepare_sync(Connection& connection, SyncBarrier& barrier) {
  const std::uint32_t minor_version = get_minor_version(connection.description.init_upcall());
  barrier.set_options({.fuse_minor_version = minor_version,
                       .buffers_without_sync = connection.description.buffers_without_sync()});
  try {
    if (SyncDevice::is_required(minor_version) && !connection.sync_device.is_open())
      connection.sync_device = SyncDevice::create_device();
  } catch (const std::system_error& error) {
    barrier.record_missing_sync_device(error.what());
  }
}

// Returns whether reads can use the page cache, and logs which path they take.
bool prepare_page_device(Connection& connection) {
  proto::MountDescription& description = connection.description;
  if (!description.has_min_page_cache_file_bytes()) {
    spdlog::info("each read is a request to the daemon, because the mount has no --page-cache");
    return false;
  }
  try {
    if (!connection.page_device.is_open())
      connection.page_device = PageDevice::create_device(connection.device.get());
  } catch (const std::system_error& error) {
    spdlog::warn("each read is a request to the daemon, despite --page-cache: {}", error.what());
    return false;
  }
  description.set_has_page_device(true);
  spdlog::info("reads of files from {} bytes on use the page cache",
               description.min_page_cache_file_bytes());
  return true;
}

Task<void> poll_connection(runtime::EventLoop& loop, const Connection& connection,
                           runtime::Callback on_unmount) {
  while (!connection.has_ended()) co_await runtime::sleep_for(loop, kUnmountPollInterval);
  on_unmount();
}

Task<void> recover_and_serve(MountState& state, const Connection& connection,
                             runtime::Callback on_unmount, runtime::Callback start_serving,
                             BackgroundStart* background) {
  runtime::TaskScope poll;
  poll.spawn(poll_connection(state.loop, connection, std::move(on_unmount)));
  co_await state.saved.recover();
  poll.cancel_all();
  start_serving();
  state.polls.spawn(connect_to_cluster(state.client));
  state.polls.spawn(poll_owners(state));
  state.polls.spawn(poll_directory_paths(state));
  state.polls.spawn(state.bind_sources.refresh_periodically());
  state.polls.spawn(state.saved.clean_up_periodically());
  if (state.sync_barrier.has_writers()) co_await state.sync_barrier.arm();
  if (background != nullptr) background->finish();
}

Task<bool> drain_writes(MountState& state, const ShutdownWait& wait, std::chrono::seconds timeout) {
  if (wait.is_abandoned()) co_return false;
  co_return (co_await state.client.drain_writes({.timeout = timeout}, std::nullopt)).has_value();
}

Task<void> shut_down(MountState& state, runtime::EpollEventLoop& loop, const Connection& connection,
                     ShutdownWait& wait, bool& are_writes_stored) {
  const std::uint64_t lost_write_count = state.client.get_lost_write_count();
  co_await wait.run_task(state.client.drain_buffers());
  state.polls.cancel_all();
  // The kernel's modified pages arrive as upcalls, so those are answered during the first drain.
  state.is_draining = true;
  const bool is_first_drained = co_await drain_writes(state, wait, kFirstDrainTimeout);
  connection.write_reaper(Connection::kNoSuccessor);
  state.is_stopping = true;
  state.upcalls.cancel_all();
  state.reconnector.stop();
  state.files.stop();
  // Stores the writes that were accepted during the first drain.
  co_await wait.run_task(state.client.drain_buffers());
  const bool is_drained =
      co_await drain_writes(state, wait, kSecondDrainTimeout) && is_first_drained;
  if (!is_drained) spdlog::error("writes may be lost: the cluster has not confirmed them");
  are_writes_stored = is_drained && state.client.get_lost_write_count() == lost_write_count;
  co_await state.sync_barrier.stop(is_drained);
  co_await state.client.wait_for_cancelled_mutations();
  // Only now, so that no change of a process that believes it holds a lock follows the unlock.
  if (!co_await state.client.release_all_locks({.timeout = kUnlockTimeout})) {
    spdlog::error(
        "file locks remain until they expire: the cluster did not release them within {} s",
        kUnlockTimeout.count());
  }
  // A fence that remains only delays the next truncation of its file.
  std::ignore = co_await state.client.release_fences({.timeout = kFenceReleaseTimeout});
  co_await state.syscall_threads.stop();
  co_await state.client.close_cache();
  co_await state.workers.wait_until_idle();
  loop.stop();
}

}  // namespace

// A subdirectory keeps the node id and generation that it has on every other mount.
Mount::Mount(const fs::path& path, const Handle& root, const MountOptions& options)
    : path_(path),

      mount_session_(create_session(&state_, options), fuse_session_destroy),
      session_(create_session(&state_, options), fuse_session_destroy) {
  set_termination_mask(SIG_BLOCK);
  proto::MountDescription& description = connection_.description;
  encode_options(options, description);
  description.set_mountpoint(path);
  if (options.min_page_cache_file_bytes)
    description.set_min_page_cache_file_bytes(*options.min_page_cache_file_bytes);
  description.set_key_restrictions(options.key_restrictions);
  description.set_file_system(to_underlying(root.file_system));
  description.set_root_object(to_underlying(root.id));
  description.set_root_node(root.id == kRootId ? NodeTable::make_root_node(root.file_system)
                                               : to_underlying(root.id));
  connection_.state_file = runtime::create_memory_file("tetherfs-state");
  connection_.control_file = runtime::create_memory_file("tetherfs-control");
  const BoundRoot bound_root{description.root_node(),
                             to_entry({.id = root.id}, root.file_system).generation};
  if (!mount_with_bound_root(*session_, path, bound_root, [&] { connect_session(); })) {
    // The handle of an unbound root would open another directory on the next such mount.
    if (root.id != kRootId) {
      throw SetupError(fmt::format("cannot mount a subdirectory on {}: that requires CAP_SYS_ADMIN",
                                   path.string()));
    }
    while (has_disconnected_mount(path)) detach_mount(path);
    description.set_root_node(FUSE_ROOT_ID);
    mount_session_.reset(create_session(&state_, options));
    session_.reset(create_session(&state_, options));
    connect_session();
  }
  description.set_device_number(read_device_number(path).value_or(0));
}

Mount::Mount(Handover handover, const MountOptions& options)
    : path_(handover.connection.description.mountpoint()),
      connection_(std::move(handover.connection)),
      handover_socket_(std::move(handover.socket)),
      was_predecessor_unresponsive_(handover.was_predecessor_unresponsive),
      mount_session_(nullptr, fuse_session_destroy),
      session_(create_session(&state_, {}), fuse_session_destroy) {
  set_termination_mask(SIG_BLOCK);
  encode_options(options, connection_.description);
  if (!attach_device(*session_, connection_.device.get()))
    throw SetupError(fmt::format("cannot use the FUSE device of {}", path_.string()));
  process_init_upcall();
}

void Mount::connect_session() {
  fuse_buf init{};
  const absl::Cleanup free_buffer = [&init] { std::free(init.mem); };
  // libfuse prints the cause.
  if (fuse_session_mount(mount_session_.get(), path_.c_str()) != 0 ||
      !attach_device(*session_, fuse_session_fd(mount_session_.get())) ||
      fuse_session_receive_buf(session_.get(), &init) <= 0) {
    throw SetupError(fmt::format("cannot mount on {}", path_.string()));
  }
  connection_.device =
      runtime::FileDescriptor(fcntl(fuse_session_fd(session_.get()), F_DUPFD_CLOEXEC, 0));
  connection_.description.set_init_upcall(init.mem, init.size);
  process_init_upcall();
}

// libfuse serves nothing before an INIT. The kernel ignores a successor's reply to it.
void Mount::process_init_upcall() {
  std::string bytes = connection_.description.init_upcall();
  const fuse_buf init{.size = bytes.size(), .mem = bytes.data()};
  // The handle of an unbound root is equal for all file systems, and opens without an upcall.
  has_direct_mmap_ = negotiate_init_flags(
      init, /*refuses_handles=*/connection_.description.root_node() == FUSE_ROOT_ID,
      /*uses_passthrough=*/connection_.description.has_min_page_cache_file_bytes() &&
          geteuid() == 0);
  fuse_session_process_buf(session_.get(), &init);
}

// libfuse unmounts by path. After a lazy unmount or a move, that may name another file system.
Mount::~Mount() {
  if (handover_socket_.is_open()) return;  // The predecessor's reaper is still responsible.
  const bool is_topmost = read_device_number(path_) == connection_.description.device_number() &&
                          !connection_.has_ended();
  // An open device would make the unmount wait for upcalls.
  connection_.page_device.device = {};
  session_.reset();
  connection_.device = {};
  try {
    if (is_topmost && mount_session_) fuse_session_unmount(mount_session_.get());
    if (is_topmost && !mount_session_) detach_mount(path_);
  } catch (const std::exception& error) {
    spdlog::error("{}", error.what());
  }
}

bool Mount::serve(client::ClientConfig config, BackgroundStart* background) {
  config.host.has_asynchronous_unmap = is_kernel_older_than("6.16");
  proto::MountDescription& description = connection_.description;
  describe_process(description);  // The process may have forked.
  if (description.locks_single_files()) config.lock_scope = client::LockScope::kLockedFile;
  protect_from_memory_shortage();
  runtime::map_code_with_huge_pages();
  if (config.description) {
    config.description->set_process_id(getpid());
    config.logs_slow_calls = true;
    config.description->set_mountpoint(path_.string());
  }
  runtime::StateStore store(
      runtime::FileDescriptor(fcntl(connection_.state_file.get(), F_DUPFD_CLOEXEC, 0)));
  runtime::EpollEventLoop loop;
  const auto key = client::load_key(config);
  runtime::TcpNetwork network(loop, key);
  const auto client =
      client::create_client(loop, network, config, {}, [&](rpc::ClusterChunkClient& local_client) {
        return std::make_unique<client::ThreadedChunkClient>(loop, config, local_client);
      });
  MountState state{loop, *client, *session_, path_};
  state_ = &state;
  state.preload_key = description.preload_key();
  // Root passes the kernel's permission checks, so only an upcall can refuse it.
  if (key->get_principal().squashes_root) state.sealed_inodes.record_root(/*is_sealed=*/false);
  if (has_acl_flag(description.init_upcall())) state.acls.enable_acls();
  state.nodes.set_root(ObjectId{description.root_object()}, description.root_node());
  state.syscall_threads.set_mount_device(description.device_number());
  if (has_direct_mmap_) state.kernel.set_direct_mmap();
  if (mount_session_) raise_read_ahead(path_);
  prepare_sync(connection_, state.sync_barrier);
  std::optional<DirectoryCache> directory_cache;
  if (description.min_cached_lookup_count() > 0) {
    directory_cache.emplace(
        state,
        DirectoryCache::Options{.min_lookup_count = description.min_cached_lookup_count(),
                                .caches_attributes = !description.caches_only_directory_names(),
                                .squashes_root = key->get_principal().squashes_root});
  }
  std::optional<PageConnection> pages;
  if (prepare_page_device(connection_))
    pages.emplace(loop, state, connection_.page_device, description.min_page_cache_file_bytes());
  if (was_predecessor_unresponsive_) inherit_last_activity(state, store);
  state.saved.attach_store(store);
  SnapshotDirectory snapshots(state, store, description.init_upcall());

  std::optional<MountMetrics> metrics;
  std::optional<DeviceReader> reader;
  std::optional<SyncDeviceReader> sync_reader;
  runtime::TaskScope tasks;
  const ReaperMonitor reaper(loop, connection_, [&] {
    if (!state.is_stopping) tasks.spawn(exit_for_successor(*client));
  });
  handover_socket_ = {};
  if (background != nullptr) BackgroundStart::detach_daemon();

  bool are_writes_stored = false;
  ShutdownWait shutdown_wait(loop);
  runtime::TaskScope shutdown;
  const auto start_sync_reader = [&] {
    if (connection_.sync_device.is_open() && !sync_reader)
      sync_reader.emplace(loop, connection_.sync_device, state.sync_barrier);
  };
  // During the recovery, start_serving calls it again.
  const auto start_shutdown = [&] {
    if (connection_.has_ended()) {
      state.sync_barrier.record_unmount();
      start_sync_reader();
    }
    shutdown_wait.start_timer();
    if (reader && shutdown.get_task_count() == 0)
      shutdown.spawn(shut_down(state, loop, connection_, shutdown_wait, are_writes_stored));
  };
  const runtime::TerminationWatcher termination(loop, [&] {
    shutdown_wait.record_signal();
    start_shutdown();
    if (reader || !shutdown_wait.is_abandoned()) return;
    spdlog::error("writes may be lost: the cluster has not confirmed those of the predecessor");
    loop.stop();
  });
  set_termination_mask(SIG_UNBLOCK);
  const auto start_serving = [&] {
    if (!description.metrics_address().empty())
      tasks.spawn(serve_metrics(state, description.metrics_address(), metrics));
    if (pages) pages->start_serving();
    reader.emplace(loop, state, snapshots, start_shutdown);
    start_sync_reader();
    if (shutdown_wait.is_started()) start_shutdown();
  };
  loop.post([&] {
    tasks.spawn(recover_and_serve(state, connection_, start_shutdown, start_serving, background));
  });
  loop.run();
  return are_writes_stored;
}

}  // namespace tetherfs::mount
