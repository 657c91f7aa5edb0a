#include "server/disks/disk_registry.h"

#include <optional>
#include <tuple>
#include <utility>
#include <variant>

#include "runtime/task_scope.h"
#include "runtime/timer.h"
#include "server/message_file.h"
#include "server/server.h"
#include "storage/background.h"

namespace tetherfs::server {
namespace {

constexpr const char* kRegistryFileName = "disks";

// The log's executor is the only other user of the data directory.
Task<void> store_registry(runtime::EventLoop& loop, chunk::DiskSet& disks,
                          const ServerRuntime& runtime, proto::DiskRegistry registry) {
  auto write_file = [&disk = runtime.disk, registry] {
    write_message_file(disk, kRegistryFileName, registry);
    return std::monostate();
  };
  co_await storage::run_in_background(runtime.log_executor, loop, std::move(write_file));
  disks.record_stored_registry(std::move(registry));
}

}  // namespace

proto::DiskRegistry read_disk_registry(runtime::Disk& data_directory) {
  proto::DiskRegistry registry;
  std::ignore = try_read_message_file(data_directory, kRegistryFileName, registry);
  return registry;
}

Task<void> watch_disks(runtime::EventLoop& loop, chunk::DiskSet& disks,
                       const ServerRuntime& runtime) {
  runtime::TaskScope writer;
  while (true) {
    disks.record_builtin_space(runtime.get_disk_space());
    co_await runtime::sleep_for(loop, chunk::kDiskTickInterval);
    disks.tick();
    if (writer.get_task_count() > 0) continue;
    if (std::optional<proto::DiskRegistry> registry = disks.find_unstored_registry()) {
      writer.spawn(store_registry(loop, disks, runtime, std::move(*registry)));
    }
  }
}

}  // namespace tetherfs::server
