#include "simulation/mounts/publication_scenario.h"

#include <fcntl.h>

#include <algorithm>
#include <tuple>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"

namespace tetherfs::simulation::mounts {

namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxOutputCount = 5;
constexpr int kStepCountPerThread = 20;

}  // namespace

Task<void> PublicationScenario::run_thread(Application application) {
  Random& random = get_random();
  for (int step = 0; step < kStepCountPerThread; ++step) {
    co_await application.sleep_for(4 * generate_pause());
    if (outputs_.empty() || (outputs_.size() < kMaxOutputCount && random.generate_bool(0.1)))
      co_await create_output(application);
    Output& output = random.generate_bool(0.5) ? outputs_.back() : random.choose_element(outputs_);
    OutputFile& file = random.choose_element(output.files);
    if (file.opened_at == 0 || random.generate_bool(0.3)) {
      co_await write_file(application, output, file);
    } else if (file.written_size > 0 && random.generate_bool(file.is_writing ? 0.2 : 0.7)) {
      co_await publish_output(application, output);
    }
    co_await check_file(application, output, file);
  }
}

// By now the revoked writers are connected again, or have been restarted.
Task<void> PublicationScenario::check_final_state(Application application) {
  for (Output& output : outputs_) {
    co_await publish_output(application, output);
    for (OutputFile& file : output.files) co_await write_file(application, output, file);
    co_await publish_output(application, output);
    for (const OutputFile& file : output.files) co_await check_file(application, output, file);
  }
}

Task<void> PublicationScenario::create_output(Application application) {
  Output& output = outputs_.emplace_back(Output{fmt::format("{}.{}", get_name(), outputs_.size())});
  std::vector<std::string> directories;
  switch (get_random().generate_below(4)) {
    case 1:
      directories = {""};
      output.files = {{""}};
      output.is_staged = true;
      break;
    case 2:
      directories = {""};
      output.files = {{"/first"}, {"/second"}};
      break;
    case 3:
      directories = {"", "/outer", "/outer/inner"};
      output.files = {{"/outer/inner/file"}};
      break;
    default:
      output.files = {{""}};
  }
  for (const std::string& suffix : directories) {
    const auto status = co_await application.create_directory(output.name + ".tmp" + suffix);
    if (!check_status(application, "mkdir", status)) co_return;
  }
  output.state = State::kTemporary;
}

// The next writer may start as soon as the last write has returned, or the daemon has been killed.
Task<void> PublicationScenario::write_file(Application application, Output& output,
                                           OutputFile& file) {
  if (output.state != State::kTemporary || file.is_writing || file.is_truncating) co_return;
  Random& random = get_random();
  const EventIndex opened_at = record_event();
  const std::string path = output.get_temporary_name() + file.suffix;
  const EventIndex first_open_at =
      file.mapper_opens.empty() ? opened_at : *file.mapper_opens.begin();
  file = {.suffix = file.suffix,
          .mapper_opens = std::move(file.mapper_opens),
          .open_times = std::move(file.open_times),
          .failed_hosts = std::move(file.failed_hosts),
          .host_index = application.get_host_index(),
          .content = generate_data(random.generate_between<std::uint64_t>(1, 4 * get_page_size())),
          .opened_at = opened_at,
          .first_open_at = first_open_at,
          .is_truncating = true,
          .is_writing = true};
  file.open_times[file.host_index] = get_fault_log().get_time();
  absl::Cleanup finish_writing = [&file] { file.is_writing = false; };
  const bool uses_mapping = random.generate_bool(0.4);
  if (uses_mapping) file.mapper_opens.insert(opened_at);
  const absl::Cleanup forget_mapper = [&file, opened_at] { file.mapper_opens.erase(opened_at); };
  spdlog::debug("{}: writes {} bytes to {}", application.format_name(), file.content.size(), path);
  start_truncation(application, path);
  const auto descriptor =
      co_await application.open_file(path, (uses_mapping ? O_RDWR : O_WRONLY) | O_CREAT | O_TRUNC);
  if (!check_unfenced_status(application, "open", path, descriptor)) co_return;
  file.is_truncating = false;
  file.failed_hosts.erase(application.get_host_index());
  std::optional<kernel::Mapping> mapping;
  bool is_written = false;
  if (uses_mapping) {
    auto result = co_await application.map_file(**descriptor);
    if (check_status(application, "mmap", result)) mapping = std::move(*result);
    if (mapping) is_written = co_await store_parts(application, *mapping, file);
  } else {
    is_written = co_await write_parts(application, **descriptor, file);
  }
  std::move(finish_writing).Invoke();
  if (random.generate_bool(0.15)) co_await publish_output(application, output);
  co_await application.sleep_for(random.choose_value<Duration>({0ms, 5ms, 50ms}));
  if (mapping) co_await application.unmap_file(*mapping);
  const auto status = co_await application.close_file(**descriptor);
  if (!status) file.failed_hosts.insert(application.get_host_index());
  if (check_status(application, "close", status) && file.opened_at == opened_at)
    file.is_closed = is_written;
}

Task<bool> PublicationScenario::write_parts(Application application, kernel::File& descriptor,
                                            OutputFile& file) {
  while (file.written_size < file.content.size()) {
    const std::string part = file.content.substr(
        file.written_size, get_random().generate_between<std::uint64_t>(1, 2 * get_page_size()));
    const auto status = co_await application.write_file(descriptor, file.written_size, part);
    if (!check_status(application, "write", status)) co_return false;
    file.written_size += part.size();
    record_unstored_write(application);
    co_await application.sleep_for(generate_pause());
  }
  co_return true;
}

Task<bool> PublicationScenario::store_parts(Application application, const kernel::Mapping& mapping,
                                            OutputFile& file) {
  file.is_truncating = true;
  auto status = co_await application.truncate_file(*mapping.file, file.content.size());
  if (!check_status(application, "truncate", status)) co_return false;
  file.is_truncating = false;
  while (file.written_size < file.content.size()) {
    const std::string part = file.content.substr(file.written_size, get_page_size());
    status = co_await application.store_bytes(mapping, file.written_size, part);
    if (!check_status(application, "store", status)) co_return false;
    file.written_size += part.size();
    record_unstored_write(application);
    co_await application.sleep_for(generate_pause());
  }
  co_return true;
}

Task<void> PublicationScenario::publish_output(Application application, Output& output) {
  const auto is_opened = [](const OutputFile& file) {
    return file.opened_at != 0 && !file.is_truncating;
  };
  if (output.state != State::kTemporary || !std::ranges::all_of(output.files, is_opened)) co_return;
  output.state = State::kPublishing;
  for (OutputFile& file : output.files) file.published_size = file.written_size;
  const bool is_closed = std::ranges::all_of(output.files, &OutputFile::is_closed);
  const std::string source = output.get_temporary_name();
  const std::string_view call_name =
      output.is_directory() ? "directory_rename" : get_random().choose_value({"rename", "link"});
  spdlog::debug("{}: {} of {}", application.format_name(), call_name, source);
  Task<Result<void>> call = call_name == "link" ? application.link_name(source, output.name)
                            : call_name == "rename"
                                ? application.rename_name(source, output.name)
                                : application.rename_directory(source, output.name);
  const auto status = co_await call;
  if (check_unfenced_status(application, call_name, source, status))
    output.state = State::kPublished;
  if (!status.has_error(Error::kWriteLost) && !status.has_error(Error::kFileAbandoned)) co_return;
  hit_probe<"simulator.mount_publication_refused">();
  output.state = State::kTemporary;
  const auto follows_faults = [this](const OutputFile& file) {
    return file.first_open_at > get_last_host_fault();
  };
  const auto may_have_failure_mark = [&](const OutputFile& file) {
    const std::size_t host_index = application.get_host_index();
    const auto open_time = file.open_times.find(host_index);
    return status.has_error(Error::kWriteLost) && file.host_index != host_index &&
           open_time != file.open_times.end() &&
           (file.failed_hosts.contains(host_index) ||
            get_fault_log().may_be_revoked(host_index,
                                           {open_time->second, get_fault_log().get_time()}));
  };
  if (is_closed && std::ranges::all_of(output.files, follows_faults) &&
      std::ranges::none_of(output.files, may_have_failure_mark)) {
    report_violation(application, fmt::format("{} of the complete output {} fails: {}", call_name,
                                              source, get_message(status.error())));
  }
  // A writable open revokes the silent writer, although no rerun supersedes it.
  if (get_random().generate_bool(0.3)) co_return;
  for (const OutputFile& file : output.files) {
    const auto descriptor = co_await application.open_file(source + file.suffix, O_WRONLY);
    if (descriptor) std::ignore = co_await application.close_file(**descriptor);
  }
  if (status.has_error(Error::kFileAbandoned)) co_await publish_output(application, output);
}

Task<void> PublicationScenario::check_file(Application application, const Output& output,
                                           const OutputFile& file) {
  if (output.state < State::kTemporary) co_return;
  const bool must_exist = output.state == State::kPublished;
  const bool was_closed = must_exist && file.is_closed;
  const std::string path = output.name + file.suffix;
  const auto descriptor = co_await application.open_file(path, O_RDONLY);
  if (descriptor.has_error(Error::kNotFound)) {
    if (must_exist) report_violation(application, "the published file is absent: " + path);
    co_return;
  }
  if (!check_status(application, "open", descriptor)) co_return;
  if (output.state == State::kTemporary)
    co_return report_violation(application, "a refused publication has created " + path);
  const auto result = co_await application.read_file(**descriptor, 0, 5 * get_page_size());
  if (!check_status(application, "published_read", result)) co_return;
  const std::string& data = result->data;
  const std::uint64_t required_size = was_closed ? file.content.size() : file.published_size;
  const auto equal_size =
      static_cast<std::uint64_t>(std::ranges::mismatch(data, file.content).in1 - data.begin());
  if (equal_size < required_size || data.size() > file.content.size()) {
    report_violation(
        application,
        fmt::format("{} is published with {} bytes, of which the first {} are right. "
                    "Expected at least {} right bytes, and at most {} bytes",
                    path, data.size(), equal_size, required_size, file.content.size()));
  }
}

}  // namespace tetherfs::simulation::mounts
