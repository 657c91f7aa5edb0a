#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "simulation/kernel/directory.h"
#include "simulation/kernel/mappings.h"
#include "simulation/kernel/reads.h"
#include "simulation/kernel/writes.h"

namespace tetherfs::simulation::mounts {

using FilePointer = std::shared_ptr<kernel::File>;

struct Boot {
  std::size_t host_index = 0;
  std::uint64_t number = 0;
};

// The system calls of one thread on a model kernel. Copies refer to the same thread.
class Application {
 public:
  // The references must outlive the application.
  Application(runtime::EventLoop& loop, kernel::Directory& directory, kernel::Thread& thread,
              Boot boot)
      : loop_(loop), directory_(directory), thread_(thread), boot_(boot) {}

  [[nodiscard]] std::size_t get_host_index() const { return boot_.host_index; }
  // False for a thread outside the daemon's PID namespace.
  [[nodiscard]] bool is_identified() const { return thread_.is_identified(); }
  [[nodiscard]] std::string format_name() const;
  // Returns how long the thread's last call with a result took, by the clock of its host.
  [[nodiscard]] Duration get_last_call_duration() const { return *last_call_duration_; }
  Task<void> sleep_for(Duration duration);

  Task<Result<FilePointer>> open_file(std::string name, int flags);
  // RELEASE follows when the last reference to `file` is gone.
  Task<Result<void>> close_file(kernel::File& file);
  Task<Result<void>> sync_file(kernel::File& file);
  Task<Result<void>> lock_file(kernel::File& file);
  Task<Result<void>> unlock_file(kernel::File& file);

  Task<Result<kernel::ReadResult>> read_file(kernel::File& file, std::uint64_t offset,
                                             std::uint64_t length);
  Task<Result<kernel::ReadResult>> splice_file(kernel::File& file, std::uint64_t offset,
                                               std::uint64_t length);
  Task<void> advise_dont_need(kernel::File& file);
  Task<Result<void>> write_file(kernel::File& file, std::uint64_t offset, std::string data,
                                kernel::WriteOptions options = {});
  Task<Result<void>> truncate_file(kernel::File& file, std::uint64_t size);
  Task<Result<void>> allocate_range(kernel::File& file, int mode, std::uint64_t offset,
                                    std::uint64_t length);

  // Each returns the size: fstat(2), stat(2) and lseek(2) with SEEK_END.
  Task<Result<std::uint64_t>> stat_file(kernel::File& file);
  Task<Result<std::uint64_t>> stat_name(std::string name);
  Task<Result<std::uint64_t>> seek_to_end(kernel::File& file);
  Task<Result<void>> change_mode(kernel::File& file, std::uint32_t mode);

  Task<Result<void>> link_name(std::string name, std::string new_name);
  Task<Result<void>> rename_name(std::string name, std::string new_name);
  Task<Result<void>> unlink_name(std::string name);
  Task<Result<void>> create_directory(std::string name);
  Task<Result<void>> rename_directory(std::string name, std::string new_name);

  Task<Result<kernel::Mapping>> map_file(kernel::File& file);
  Task<void> unmap_file(const kernel::Mapping& mapping);
  Task<Result<std::string>> load_bytes(const kernel::Mapping& mapping, std::uint64_t offset,
                                       std::uint64_t length);
  Task<Result<void>> store_bytes(const kernel::Mapping& mapping, std::uint64_t offset,
                                 std::string data);

 private:
  template <typename T>
  Task<T> run_call(Task<T> body, kernel::SystemCall call = {kernel::SystemCall::Kind::kOther});
  Task<Result<std::uint64_t>> lookup_and_stat(std::string name);

  runtime::EventLoop& loop_;
  kernel::Directory& directory_;
  kernel::Thread& thread_;
  Boot boot_;
  std::shared_ptr<Duration> last_call_duration_ = std::make_shared<Duration>();
};

}  // namespace tetherfs::simulation::mounts
