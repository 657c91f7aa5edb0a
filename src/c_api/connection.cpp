#include "c_api/connection.h"

#include <pthread.h>

#include <chrono>
#include <fstream>
#include <shared_mutex>
#include <string>

#include "client/process_credentials.h"
#include "runtime/threads/fork_lock.h"

namespace tetherfs::c_api {
namespace {

constexpr unsigned kFileTypeShift = 12;

// umask(2) can read the mask only by changing it, which would affect other threads.
std::uint32_t read_umask() {
  constexpr std::string_view kLabel = "Umask:";
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kLabel)) return std::stoul(line.substr(kLabel.size()), nullptr, 8);
  }
  throw SetupError("/proc/self/status: cannot read the umask");
}

// Shared while a Connection is constructed or destroyed. A destruction waits for the event loops,
// so a fork takes this before their locks.
std::shared_mutex lifecycle_mutex;

void prepare_fork() {
  lifecycle_mutex.lock();
  runtime::ForkLock::prepare_fork();
}

void resume_parent() {
  runtime::ForkLock::resume_parent();
  lifecycle_mutex.unlock();
}

void resume_child() {
  runtime::ForkLock::resume_child();
  // glibc recognizes the exclusive holder by its thread id, which has changed.
  std::construct_at(&lifecycle_mutex);
}

[[gnu::constructor]] void register_fork_handlers() {
  pthread_atfork(prepare_fork, resume_parent, resume_child);
}

void destroy_connection(Connection* connection) {
  const std::shared_lock lock(lifecycle_mutex);
  delete connection;
}

}  // namespace

std::shared_ptr<Connection> Connection::open_connection(const std::filesystem::path& config_path,
                                                        Context context, std::uint32_t umask) {
  std::shared_lock lock(lifecycle_mutex);
  auto* const connection = new Connection(config_path, std::move(context), umask);
  lock.unlock();
  return {connection, destroy_connection};
}

TetherfsAttributes Connection::convert_attributes(const Attributes& attributes) const {
  TetherfsAttributes result{
      .id = static_cast<std::uint64_t>(attributes.id),
      .size = attributes.size,
      .allocated_bytes = attributes.allocated_bytes,
      .modification_time_ns = attributes.modification_time.time_since_epoch().count(),
      .change_time_ns = attributes.change_time.time_since_epoch().count(),
      .mode = static_cast<std::uint32_t>(attributes.type) << kFileTypeShift | attributes.mode,
      .uid = attributes.uid,
      .gid = attributes.gid,
      .link_count = attributes.link_count};
  encode_handle(get_client().get_handle(attributes.id))
      .copy(result.handle, sizeof result.handle - 1);
  return result;
}

extern "C" {

int tetherfs_open_client(const char* config_path, std::int64_t timeout_ms,
                         TetherfsClient** client) try {
  constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);
  Context context{.credentials = client::get_process_credentials(), .timeout = std::nullopt};
  if (timeout_ms >= 0 && timeout_ms < kMaxTimeout.count()) context.timeout.emplace(timeout_ms);
  *client = new TetherfsClient{
      Connection::open_connection(config_path, std::move(context), read_umask())};
  return 0;
} catch (const std::exception& error) {
  return report_error(EINVAL, error.what());
}

int tetherfs_reopen_client(const TetherfsClient* original, TetherfsClient** client) try {
  *client = new TetherfsClient{original->connection->open_copy()};
  return 0;
} catch (const std::exception& error) {
  return report_error(EINVAL, error.what());
}

void tetherfs_close_client(TetherfsClient* client) { free_object(client); }
}

}  // namespace tetherfs::c_api
