#include <fcntl.h>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "simulation/mounts/limits.h"
#include "simulation/mounts/shared_file_scenario.h"

// The operations of SharedFileScenario that do not change the content.
namespace tetherfs::simulation::mounts {

namespace {

// A call that asks for the size must see every change that was stored before it began.
View refresh_view(View view) {
  view.synchronized_at = view.started_at;
  return view;
}

// Its destruction records the time for which the host has requested or held a lock.
[[nodiscard]] auto start_lock_record(FaultLog& faults, const Application& application) {
  return absl::Cleanup(
      [&faults, host_index = application.get_host_index(), request_time = faults.get_time()] {
        faults.record_lock(host_index, request_time);
      });
}

}  // namespace

Task<void> SharedFileScenario::read_random_range(Descriptor& descriptor) {
  const ByteRange range = generate_range(
      get_random().choose_value({get_page_size() / 4, get_page_size(), 3 * get_page_size()}));
  const bool is_splice = !descriptor.file->uses_direct_io &&
                         (descriptor.file->flags & O_DIRECT) == 0 &&
                         get_random().generate_bool(0.25);
  co_await read_range(descriptor, range, is_splice);
}

// Only the first reads after a change has started or ended can race it.
Task<void> SharedFileScenario::read_near_change(Descriptor& descriptor) {
  constexpr int kMaxReadCount = 6;
  // A writer that has locked the page after the last one may be yet to send its WRITE.
  const kernel::Inode& inode = *descriptor.file->inode;
  const std::uint64_t next_index = inode.size / get_page_size() + 1;
  if (inode.size > 0 && inode.find_page(next_index) && inode.find_page(next_index)->is_locked) {
    const ByteRange range{inode.size - 1, inode.size + get_page_size()};
    co_await descriptor.application.advise_dont_need(*descriptor.file);
    co_await read_range(descriptor, range);
    co_return;
  }
  if (read_count_++ >= kMaxReadCount) co_return;
  if (get_random().generate_bool(0.4))
    co_await descriptor.application.advise_dont_need(*descriptor.file);
  co_await read_random_range(descriptor);
}

// A lock on another file shows a read(2) what an open would.
Task<void> SharedFileScenario::read_under_other_lock(Descriptor& descriptor) {
  Application& application = descriptor.application;
  const auto lock_file = co_await application.open_file(get_name() + ".lock", O_RDONLY | O_CREAT);
  if (!check_status(application, "open", lock_file)) co_return;
  const View view = refresh_view(start_view(descriptor));
  const auto lock_record = start_lock_record(get_fault_log(), application);
  auto status = co_await application.lock_file(**lock_file);
  if (!check_status(application, "lock", status)) co_return;
  const View earlier_view = std::exchange(descriptor.view, view);
  co_await read_range(descriptor, generate_range(get_page_size()));
  descriptor.view = earlier_view;
  status = co_await application.unlock_file(**lock_file);
  check_status(application, "unlock", status);
}

Task<std::optional<std::string>> SharedFileScenario::read_range(Descriptor& descriptor,
                                                                ByteRange range, bool is_splice) {
  if ((descriptor.file->flags & O_ACCMODE) == O_WRONLY) co_return std::nullopt;
  Application& application = descriptor.application;
  const std::string call = fmt::format("{} of {}+{}", is_splice ? "splice" : "read", range.begin,
                                       range.end - range.begin);
  spdlog::debug("{}: {}", application.format_name(), call);
  const bool has_lease = !is_splice && descriptor.file->reads_backing_file();
  const View view = has_lease ? refresh_view(start_view(descriptor)) : start_view(descriptor);
  const View size_view = is_splice ? view : refresh_view(view);
  const auto read = is_splice ? &Application::splice_file : &Application::read_file;
  const auto result =
      co_await (application.*read)(*descriptor.file, range.begin, range.end - range.begin);
  if (!check_read_status(application,
                         has_lease                         ? "leased_read"
                         : descriptor.file->uses_direct_io ? "direct_read"
                                                           : "cached_read",
                         result)) {
    co_return std::nullopt;
  }
  // A splice at i_size sends no upcall, so a writable descriptor does not count as a reader.
  descriptor.has_read |=
      !is_splice || !result->data.empty() || (descriptor.file->flags & O_ACCMODE) == O_RDONLY;
  const bool is_padding_permitted = may_have_padding(application, *result);
  check_result(
      application,
      [=, data = result->data](const FileHistory& history) -> std::optional<std::string> {
        std::uint64_t offset = range.begin;
        for (const char byte : data) {
          if (!history.may_have_byte(view, offset, byte) &&
              (byte != '\0' || !is_padding_permitted)) {
            return fmt::format("{} gives {:#04x}. {}", call, static_cast<std::uint8_t>(byte),
                               history.format_candidates(view, offset));
          }
          ++offset;
        }
        if (offset == range.end || history.may_have_byte(size_view, offset, std::nullopt))
          return std::nullopt;
        return fmt::format("{} ends early. {}", call, history.format_candidates(size_view, offset));
      });
  co_return result->data;
}

// A byte beyond the end reads as zero, or gives SIGBUS. After fstat, that needs a later truncation.
Task<void> SharedFileScenario::load_random_range(Descriptor& descriptor) {
  if (!co_await ensure_mapping(descriptor)) co_return;
  Application& application = descriptor.application;
  const View view = start_view(descriptor);
  View size_view = view;
  if (get_random().generate_bool(0.5)) {
    const auto size = co_await application.stat_file(*descriptor.file);
    if (check_status(application, "fstat", size)) size_view = refresh_view(view);
  }
  const std::uint64_t begin = generate_range(1).begin;
  const std::uint64_t length = get_page_size() - begin % get_page_size();
  spdlog::debug("{}: load of {}+{}", application.format_name(), begin, length);
  const auto bytes = co_await application.load_bytes(*descriptor.mapping, begin, length);
  const bool is_beyond_end = bytes.has_error(Error::kInvalidArgument);
  if (!is_beyond_end && !check_read_status(application, "load", bytes)) co_return;
  check_result(application, [=](const FileHistory& history) -> std::optional<std::string> {
    for (std::uint64_t offset = begin; offset < begin + length; ++offset) {
      const char byte = is_beyond_end ? '\0' : (*bytes)[offset - begin];
      if (!is_beyond_end && history.may_have_byte(view, offset, byte)) continue;
      if (byte == '\0' && history.may_have_byte(size_view, offset, std::nullopt)) continue;
      return fmt::format(
          "load gives {}. {}",
          is_beyond_end ? "SIGBUS" : fmt::format("{:#04x}", static_cast<std::uint8_t>(byte)),
          history.format_candidates(byte == '\0' ? size_view : view, offset));
    }
    return std::nullopt;
  });
}

Task<bool> SharedFileScenario::ensure_mapping(Descriptor& descriptor) {
  if (!descriptor.mapping && (descriptor.file->flags & O_ACCMODE) != O_WRONLY) {
    auto mapping = co_await descriptor.application.map_file(*descriptor.file);
    if (mapping) descriptor.mapping = std::move(*mapping);
  }
  co_return descriptor.mapping.has_value();
}

Task<void> SharedFileScenario::query_size(Descriptor& descriptor) {
  Application& application = descriptor.application;
  const std::string_view call_name = get_random().choose_value({"fstat", "stat", "lseek"});
  spdlog::debug("{}: {}", application.format_name(), call_name);
  const View view = refresh_view(start_view(descriptor));
  Task<Result<std::uint64_t>> call = call_name == "fstat" ? application.stat_file(*descriptor.file)
                                     : call_name == "stat"
                                         ? application.stat_name(get_name())
                                         : application.seek_to_end(*descriptor.file);
  const auto size = co_await call;
  if (check_status(application, call_name, size)) check_size(descriptor, call_name, view, *size);
}

Task<void> SharedFileScenario::change_mode(Descriptor& descriptor) {
  const auto status = co_await descriptor.application.change_mode(
      *descriptor.file, get_random().choose_value({0600, 0644}));
  check_unfenced_status(descriptor.application, "chmod", get_name(), status);
}

Task<void> SharedFileScenario::link_and_unlink(Descriptor& descriptor) {
  Application& application = descriptor.application;
  const std::string link_name = fmt::format("{}.link-{}", get_name(), ++link_count_);
  pending_link_name_ = link_name;
  auto status = co_await application.link_name(get_name(), link_name);
  if (pending_link_name_ == link_name) pending_link_name_.reset();
  if (status.has_error(Error::kExists)) co_return;  // See open_pending_link.
  if (!check_unfenced_status(application, "link", get_name(), status)) co_return;
  status = co_await application.unlink_name(link_name);
  check_unfenced_status(application, "unlink", get_name(), status);
}

// For rule K10: the CREATE may find the new link, whose inode the kernel already has.
Task<void> SharedFileScenario::open_pending_link(Descriptor& descriptor) {
  if (!pending_link_name_) co_return;
  const auto file =
      co_await descriptor.application.open_file(*pending_link_name_, O_RDONLY | O_CREAT);
  check_status(descriptor.application, "open_of_link", file);
}

// A lock shows what an open would, and an unlock stores the changes.
Task<void> SharedFileScenario::run_locked_operations(Descriptor& descriptor) {
  if (descriptor.has_lock) co_return;
  Application& application = descriptor.application;
  const View view = refresh_view(start_view(descriptor));
  const auto lock_record = start_lock_record(get_fault_log(), application);
  auto status = co_await application.lock_file(*descriptor.file);
  if (!check_status(application, "lock", status)) co_return;
  descriptor.view = view;
  descriptor.has_lock = true;
  check_kernel_size(descriptor, "i_size after lock");
  for (int count = get_random().generate_between(1, 3); count > 0; --count) {
    co_await run_operation(descriptor);
  }
  descriptor.has_lock = false;
  status = co_await application.unlock_file(*descriptor.file);
  // After a fault, an unlock that succeeds may only be acknowledging the loss of the lock.
  const bool is_unlocked = check_status(application, "unlock", status);
  if (!is_unlocked || !are_faults_active()) record_storage(descriptor, is_unlocked);
}

// Page faults and copy_file_range(2) use the kernel's size without an upcall. A concurrent append
// may raise it too far, which their READs correct.
void SharedFileScenario::check_kernel_size(const Descriptor& descriptor,
                                           std::string_view call_name) {
  const kernel::File& file = *descriptor.file;
  const std::uint64_t size = (file.backing_file ? *file.backing_file : file).inode->size;
  if (size > history_.get_content().size() && history_.has_concurrent_append(descriptor.view))
    return;
  check_size(descriptor, call_name, descriptor.view, size);
}

void SharedFileScenario::check_size(const Descriptor& descriptor, std::string_view call_name,
                                    View view, std::uint64_t size) {
  check_result(
      descriptor.application,
      [=, call = std::string(call_name)](const FileHistory& history) -> std::optional<std::string> {
        if (history.may_have_size(view, size)) return std::nullopt;
        const std::uint64_t offset = std::min<std::uint64_t>(size, history.get_content().size());
        return fmt::format("{} gives the size {}. {}", call, size,
                           history.format_candidates(view, offset));
      });
}

}  // namespace tetherfs::simulation::mounts
