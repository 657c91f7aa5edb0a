#include "simulation/mounts/application.h"

#include <type_traits>

#include <fmt/format.h>

#include "runtime/timer.h"
#include "simulation/kernel/attributes.h"
#include "simulation/kernel/descriptors.h"
#include "simulation/kernel/eviction.h"

namespace tetherfs::simulation::mounts {

using CallKind = kernel::SystemCall::Kind;

template <typename T>
Task<T> Application::run_call(Task<T> body, kernel::SystemCall call) {
  const runtime::MonotonicTime start_time = loop_.get_monotonic_time();
  thread_.enter_call(call);
  if constexpr (std::is_void_v<T>) {
    co_await body;
    thread_.leave_call();
  } else {
    T result = co_await body;
    thread_.leave_call();
    *last_call_duration_ = loop_.get_monotonic_time() - start_time;
    co_return result;
  }
}

std::string Application::format_name() const {
  return fmt::format("host-{} thread {}", boot_.host_index, thread_.get_id());
}

Task<void> Application::sleep_for(Duration duration) {
  co_await runtime::sleep_for(loop_, duration);
}

Task<Result<FilePointer>> Application::open_file(std::string name, int flags) {
  return run_call(directory_.open_name(thread_, std::move(name), flags));
}

Task<Result<void>> Application::close_file(kernel::File& file) {
  return run_call(kernel::flush_file(thread_, file));
}

Task<Result<void>> Application::sync_file(kernel::File& file) {
  return run_call(kernel::sync_file(thread_, file));
}

Task<Result<void>> Application::lock_file(kernel::File& file) {
  return run_call(kernel::change_lock(thread_, file, kernel::Opcode::kLock));
}

Task<Result<void>> Application::unlock_file(kernel::File& file) {
  return run_call(kernel::change_lock(thread_, file, kernel::Opcode::kUnlock));
}

Task<Result<kernel::ReadResult>> Application::read_file(kernel::File& file, std::uint64_t offset,
                                                        std::uint64_t length) {
  return run_call(kernel::read_file(thread_, file, offset, length), {CallKind::kRead});
}

Task<Result<kernel::ReadResult>> Application::splice_file(kernel::File& file, std::uint64_t offset,
                                                          std::uint64_t length) {
  return run_call(kernel::splice_file(thread_, file, offset, length));
}

Task<void> Application::advise_dont_need(kernel::File& file) {
  return run_call(kernel::advise_dont_need(
      thread_, *(file.backing_file ? *file.backing_file : file).inode, /*offset=*/0, /*length=*/0));
}

Task<Result<void>> Application::write_file(kernel::File& file, std::uint64_t offset,
                                           std::string data, kernel::WriteOptions options) {
  return run_call(kernel::write_file(thread_, file, offset, std::move(data), options),
                  {options.is_asynchronous ? CallKind::kAsyncWrite : CallKind::kWrite,
                   options.has_append_flag});
}

Task<Result<void>> Application::truncate_file(kernel::File& file, std::uint64_t size) {
  return run_call(kernel::truncate_file(thread_, *file.inode, &file, size), {CallKind::kTruncate});
}

Task<Result<void>> Application::allocate_range(kernel::File& file, int mode, std::uint64_t offset,
                                               std::uint64_t length) {
  return run_call(kernel::allocate_range(thread_, file, mode, offset, length));
}

Task<Result<std::uint64_t>> Application::stat_file(kernel::File& file) {
  return run_call(kernel::get_attributes(thread_, *file.inode, nullptr));
}

Task<Result<std::uint64_t>> Application::stat_name(std::string name) {
  return run_call(lookup_and_stat(std::move(name)));
}

Task<Result<std::uint64_t>> Application::seek_to_end(kernel::File& file) {
  return run_call(kernel::seek_to_end(thread_, file), {CallKind::kSeek});
}

Task<Result<void>> Application::change_mode(kernel::File& file, std::uint32_t mode) {
  return run_call(kernel::change_permissions(thread_, *file.inode, mode));
}

Task<Result<void>> Application::link_name(std::string name, std::string new_name) {
  return run_call(directory_.link_name(thread_, std::move(name), std::move(new_name)));
}

Task<Result<void>> Application::rename_name(std::string name, std::string new_name) {
  return run_call(directory_.rename_name(thread_, std::move(name), std::move(new_name)));
}

Task<Result<void>> Application::unlink_name(std::string name) {
  return run_call(directory_.unlink_name(thread_, std::move(name)));
}

Task<Result<void>> Application::create_directory(std::string name) {
  return run_call(directory_.create_directory(thread_, std::move(name)));
}

Task<Result<void>> Application::rename_directory(std::string name, std::string new_name) {
  return run_call(directory_.rename_directory(thread_, std::move(name), std::move(new_name)));
}

Task<Result<kernel::Mapping>> Application::map_file(kernel::File& file) {
  return run_call(kernel::map_file(thread_, file));
}

Task<void> Application::unmap_file(const kernel::Mapping& mapping) {
  return run_call(kernel::unmap_file(thread_, mapping));
}

Task<Result<std::string>> Application::load_bytes(const kernel::Mapping& mapping,
                                                  std::uint64_t offset, std::uint64_t length) {
  return kernel::load_bytes(thread_, mapping, offset, length);
}

Task<Result<void>> Application::store_bytes(const kernel::Mapping& mapping, std::uint64_t offset,
                                            std::string data) {
  return kernel::store_bytes(thread_, mapping, offset, std::move(data));
}

Task<Result<std::uint64_t>> Application::lookup_and_stat(std::string name) {
  const auto inode = co_await directory_.lookup_name(thread_, std::move(name));
  if (!inode) co_return inode.error();
  co_return co_await kernel::get_attributes(thread_, **inode, nullptr);
}

}  // namespace tetherfs::simulation::mounts
