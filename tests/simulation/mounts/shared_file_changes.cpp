#include <fcntl.h>

#include <spdlog/spdlog.h>

#include "simulation/mounts/shared_file_scenario.h"

// The operations of SharedFileScenario that change the content.
namespace tetherfs::simulation::mounts {

Task<void> SharedFileScenario::write_random_range(Descriptor& descriptor) {
  const ByteRange range = generate_range(get_random().choose_value({8UL, 2 * get_page_size()}));
  if (range.begin >= max_size_ || (descriptor.file->flags & O_APPEND) != 0) co_return;
  const std::string data = generate_data(range.end - range.begin);
  co_await run_change(descriptor, "write", describe_write("write", range.begin, data),
                      Storage::kBuffered,
                      descriptor.application.write_file(*descriptor.file, range.begin, data));
}

Task<void> SharedFileScenario::append_bytes(Descriptor& descriptor) {
  const std::uint64_t size = history_.get_content().size();
  if (size >= max_size_) co_return co_await truncate_file(descriptor);
  const bool is_append_descriptor = (descriptor.file->flags & O_APPEND) != 0;
  const bool is_size_current = history_.is_size_current(start_view(descriptor));
  const std::string data = generate_data(get_random().generate_between<std::uint64_t>(
      1, get_random().choose_value({8UL, get_page_size()})));
  const std::string_view call_name = is_append_descriptor ? "append" : "extension";
  Change change = describe_write(call_name, size, data);
  change.is_append = change.depends_on_size = is_append_descriptor;
  // The kernel records an append at its own size.
  if (is_append_descriptor && !is_size_current) change.local_range = {};
  co_await run_change(descriptor, call_name, std::move(change),
                      is_append_descriptor ? Storage::kImmediate : Storage::kBuffered,
                      descriptor.application.write_file(*descriptor.file, size, data));
}

// The fsync lets any host make the next change.
Task<void> SharedFileScenario::append_and_store(Descriptor& descriptor) {
  co_await append_bytes(descriptor);
  if (get_random().generate_bool(0.5)) co_await store_random_range(descriptor);
  co_await sync_file(descriptor);
}

// The thread stores only to bytes whose value it has been promised, as a program that coordinates
// through open or locks does.
Task<void> SharedFileScenario::store_random_range(Descriptor& descriptor) {
  if ((descriptor.file->flags & O_ACCMODE) != O_RDWR) co_return;
  if (!co_await ensure_mapping(descriptor)) co_return;
  ByteRange range = generate_range(8);
  const std::uint64_t page_end = (range.begin / get_page_size() + 1) * get_page_size();
  range.end = std::min({range.end, page_end, history_.get_content().size()});
  if (range.begin >= range.end || !history_.is_range_current(start_view(descriptor), range))
    co_return;
  const std::string data = generate_data(range.end - range.begin);
  Change change = describe_write("store", range.begin, data);
  change.is_store = change.depends_on_size = true;
  co_await run_change(descriptor, "store", std::move(change), Storage::kBuffered,
                      descriptor.application.store_bytes(*descriptor.mapping, range.begin, data));
}

Task<void> SharedFileScenario::truncate_file(Descriptor& descriptor) {
  const std::uint64_t old_size = history_.get_content().size();
  // Without holes, every zero is padding.
  const std::uint64_t max_size = mix_ == Mix::kResizes ? old_size : max_size_;
  const std::uint64_t size =
      get_random().generate_bool(0.15) ? 0 : std::min(generate_range(1).begin, max_size);
  Change change{.description = fmt::format("truncation to {}", size),
                .range = {std::min(size, old_size), kernel::kEndOfFile},
                .local_range = {size, kernel::kEndOfFile},
                .changes_size = true,
                .has_barrier = descriptor.application.is_identified(),
                .content = history_.get_content()};
  change.content.resize(size);
  record_truncation(descriptor.application);
  co_await run_change(descriptor, "truncate", std::move(change), Storage::kImmediate,
                      descriptor.application.truncate_file(*descriptor.file, size));
}

Task<void> SharedFileScenario::allocate_random_range(Descriptor& descriptor) {
  const int mode = get_random().choose_value(
      {0, FALLOC_FL_ZERO_RANGE, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE});
  const ByteRange range = generate_range(get_page_size() + 8);
  const std::uint64_t size = history_.get_content().size();
  const std::uint64_t begin = mode == 0 ? std::max(range.begin, size) : range.begin;
  const std::uint64_t end =
      (mode & FALLOC_FL_KEEP_SIZE) != 0 ? std::min(range.end, size) : range.end;
  if (begin >= std::min(end, max_size_) || (descriptor.file->flags & O_APPEND) != 0) co_return;
  Change change = describe_write(fmt::format("fallocate with mode {}", mode), begin,
                                 std::string(end - begin, '\0'));
  // The result depends on the size, and without zeroing an older cached byte may stay.
  change.changes_size = change.changes_size || range.end > size;
  change.depends_on_size = true;
  if (mode == 0) change.local_range = {};
  // Punching a hole does not reveal an extension by another host.
  if ((mode & FALLOC_FL_KEEP_SIZE) != 0)
    change.local_range.end = std::min(end, descriptor.file->inode->size);
  co_await run_change(descriptor, "fallocate", std::move(change), Storage::kImmediate,
                      descriptor.application.allocate_range(*descriptor.file, mode, range.begin,
                                                            range.end - range.begin));
}

// Afterwards a descriptor that has read shows what an open would.
Task<void> SharedFileScenario::sync_file(Descriptor& descriptor) {
  const EventIndex started_at = record_event();
  const auto status = co_await descriptor.application.sync_file(*descriptor.file);
  record_storage(descriptor, check_status(descriptor.application, "fsync", status));
  if (status && descriptor.has_read) descriptor.view.synchronized_at = started_at;
}

Change SharedFileScenario::describe_write(std::string_view call_name, std::uint64_t offset,
                                          std::string_view data) const {
  const std::uint64_t size = history_.get_content().size();
  const std::uint64_t end = offset + data.size();
  Change change{.description = fmt::format("{} of {}+{}", call_name, offset, data.size()),
                .range = {std::min(offset, size), end},
                .local_range = {offset, end},
                .changes_size = end > size,
                .content = history_.get_content()};
  change.content.resize(std::max(size, end));
  change.content.replace(offset, data.size(), data);
  return change;
}

Task<void> SharedFileScenario::run_change(Descriptor& descriptor, std::string_view call_name,
                                          Change change, Storage storage, Task<Result<void>> call) {
  change.host_index = descriptor.application.get_host_index();
  if (is_change_running_ || !history_.commutes_with_unstored_changes(change)) co_return;
  is_change_running_ = true;
  read_count_ = 0;
  --remaining_change_count_;
  change.description += " by " + descriptor.application.format_name();
  change.descriptor_id = descriptor.id;
  const View view = start_view(descriptor);
  change.started_at = record_event();
  spdlog::debug("change: {}", change.description);
  // A truncation to zero clears the error of a lost write, so a later close does not report it.
  if (change.content.empty() && are_faults_active())
    history_.record_possible_loss(change.host_index);
  if (call_name == "truncate" && change.content.empty())
    start_truncation(descriptor.application, get_name());
  history_.add_change(std::move(change));
  const auto status = co_await call;
  read_count_ = 0;
  // Rule K8 refuses an ambiguous truncation of an unidentified call. K9 refuses such a write only
  // after a fault, because the changes of this scenario do not overlap.
  if (status.has_error(Error::kWouldBlock) && !descriptor.application.is_identified() &&
      (call_name == "truncate" || are_faults_active())) {
    count_refusal(call_name);
    history_.remove_last_change();
    is_change_running_ = false;
    co_return;
  }
  // A store beyond the end gives SIGBUS, which only a lost extension explains.
  if (status.has_error(Error::kInvalidArgument) && call_name == "store") {
    const std::uint64_t offset = history_.get_last_change().range.begin;
    history_.remove_last_change();
    is_change_running_ = false;
    co_return check_result(
        descriptor.application,
        [offset, view](const FileHistory& history) -> std::optional<std::string> {
          if (history.may_have_byte(view, offset, std::nullopt)) return std::nullopt;
          return "store gives SIGBUS. " + history.format_candidates(view, offset);
        });
  }
  if (!check_status(descriptor.application, call_name, status)) co_return;
  Change& finished = history_.get_last_change();
  finished.returned_at = record_event();
  if (storage == Storage::kImmediate) finished.stored_at = finished.returned_at;
  if (storage == Storage::kBuffered) record_unstored_write(descriptor.application);
  is_change_running_ = false;
}

}  // namespace tetherfs::simulation::mounts
