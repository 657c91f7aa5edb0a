#include "simulation/mounts/shared_file_scenario.h"

#include <fcntl.h>

#include <spdlog/spdlog.h>

namespace tetherfs::simulation::mounts {

namespace {

// Repeats each value a random number of times, often zero, so that scenarios differ in their mix.
template <typename T>
std::vector<T> generate_mix(Random& random, std::initializer_list<T> values) {
  std::vector<T> mix{random.choose_value(values)};
  for (const T& value : values) mix.insert(mix.end(), random.choose_value({0, 0, 1, 1, 4}), value);
  return mix;
}

}  // namespace

SharedFileScenario::SharedFileScenario(Environment& environment, std::string name, Mix mix)
    : Scenario(environment, std::move(name)),
      mix_(mix),
      max_size_(get_page_size() * get_random().choose_value({2, 3, 6})),
      remaining_operation_count_(get_random().choose_value({60, 300, 600})),
      remaining_change_count_(get_random().choose_value({10, 25})) {
  using Self = SharedFileScenario;
  read_operations_ = generate_mix<Operation>(
      get_random(), {&Self::read_random_range, &Self::load_random_range, &Self::query_size,
                     &Self::query_size, &Self::change_mode, &Self::link_and_unlink,
                     &Self::run_locked_operations, &Self::read_under_other_lock, &Self::sync_file});
  if (get_random().generate_bool(0.3)) {
    read_operations_.insert(
        read_operations_.end(),
        {&Self::link_and_unlink, &Self::open_pending_link, &Self::open_pending_link});
  }
  read_operations_.insert(read_operations_.end(), 4, &Self::read_random_range);
  change_operations_ = generate_mix<Operation>(
      get_random(), {&Self::write_random_range, &Self::append_bytes, &Self::store_random_range,
                     &Self::truncate_file, &Self::allocate_random_range, &Self::sync_file});
  change_operations_.push_back(&Self::append_bytes);
  open_flags_ = generate_mix(get_random(), {O_RDONLY, O_WRONLY, O_RDWR, O_RDWR | O_DIRECT});
  open_flags_.insert(open_flags_.end(), {O_RDONLY, O_RDONLY, O_RDWR, O_WRONLY | O_APPEND});
  if (mix == Mix::kResizes) focus_on_resizes();
}

void SharedFileScenario::focus_on_resizes() {
  using Self = SharedFileScenario;
  max_size_ = 3 * get_page_size();
  remaining_operation_count_ = 20000;
  remaining_change_count_ = 60;
  read_operations_ = {&Self::read_near_change};
  change_operations_ = {&Self::truncate_file, &Self::append_and_store, &Self::append_and_store};
  open_flags_ = {O_RDONLY, O_RDONLY, O_RDWR, O_RDWR, O_WRONLY | O_APPEND};
}

Task<void> SharedFileScenario::run_thread(Application application) {
  Random& random = get_random();
  while (remaining_operation_count_-- > 0 && remaining_change_count_ > 0) {
    co_await application.sleep_for(generate_pause());
    auto descriptor =
        co_await open_descriptor(application, random.choose_element(open_flags_) | O_CREAT);
    if (!descriptor) continue;
    for (int count = mix_ == Mix::kResizes ? 400 : random.choose_value({2, 8, 40}); count > 0;
         --count) {
      if (remaining_operation_count_-- <= 0) break;
      co_await run_operation(*descriptor);
      co_await application.sleep_for(generate_pause());
    }
    co_await close_descriptor(*descriptor);
  }
}

Task<void> SharedFileScenario::check_final_state(Application application) {
  auto descriptor = co_await open_descriptor(application, O_RDONLY | O_CREAT);
  if (!descriptor) co_return;
  const auto content = co_await read_range(*descriptor, {0, history_.get_content().size() + 1});
  if (!final_content_) final_content_ = content;
  if (content && content != final_content_)
    report_violation(application, "the final content differs from that on another host");
  co_await close_descriptor(*descriptor);
}

std::optional<std::string> SharedFileScenario::find_deferred_violation() const {
  for (const SuspectResult& result : suspect_results_) {
    FileHistory history = result.history;
    if (are_faults_active()) history.mark_lost_changes(history_);
    if (const auto violation = result.check(history))
      return fmt::format("{}, {}: {}", get_name(), result.thread_name, *violation);
  }
  return std::nullopt;
}

// Only the end of the run shows which changes were never reported as stored.
void SharedFileScenario::check_result(const Application& application, ResultCheck check) {
  const auto violation = check(history_);
  if (!violation) return;
  spdlog::info("possible violation in {}, {}: {}", get_name(), application.format_name(),
               *violation);
  suspect_results_.push_back({application.format_name(), history_, std::move(check)});
}

auto SharedFileScenario::open_descriptor(Application application, int flags)
    -> Task<std::optional<Descriptor>> {
  const EventIndex now = record_event();
  const View view{.host_index = application.get_host_index(),
                  .started_at = now,
                  .synchronized_at = now,
                  .barrier_at = (flags & O_ACCMODE) != O_RDONLY ? now : 0};
  spdlog::debug("{}: open with flags {:#o}", application.format_name(), flags);
  auto file = co_await open_scenario_file(application, flags);
  const bool is_open = (flags & O_ACCMODE) == O_RDONLY
                           ? check_status(application, "open", file)
                           : check_unfenced_status(application, "open", get_name(), file);
  if (!is_open) co_return std::nullopt;
  Descriptor descriptor{application, std::move(*file), ++descriptor_count_, view};
  check_kernel_size(descriptor, "i_size after open");
  co_return descriptor;
}

Task<void> SharedFileScenario::run_operation(Descriptor& descriptor) {
  const int access_mode = descriptor.file->flags & O_ACCMODE;
  const bool is_change = access_mode != O_RDONLY && !is_change_running_ &&
                         remaining_change_count_ > 0 && get_random().generate_bool(0.5);
  const Operation operation =
      get_random().choose_element(is_change ? change_operations_ : read_operations_);
  return (this->*operation)(descriptor);
}

Task<void> SharedFileScenario::close_descriptor(Descriptor& descriptor) {
  if (descriptor.mapping) co_await descriptor.application.unmap_file(*descriptor.mapping);
  const auto status = co_await descriptor.application.close_file(*descriptor.file);
  record_storage(descriptor, check_status(descriptor.application, "close", status));
}

void SharedFileScenario::record_storage(Descriptor& descriptor, bool has_succeeded) {
  if (has_succeeded) return history_.record_storage(descriptor.id, record_event());
  descriptor.id = ++descriptor_count_;
}

View SharedFileScenario::start_view(const Descriptor& descriptor) const {
  View view = descriptor.view;
  view.started_at = record_event();
  return view;
}

// Half of the ranges lie near the end of the file, where the padding is.
ByteRange SharedFileScenario::generate_range(std::uint64_t max_length) const {
  Random& random = get_random();
  const std::uint64_t size = history_.get_content().size();
  const std::uint64_t begin = random.generate_bool(0.5)
                                  ? random.generate_below(size + 1)
                                  : random.generate_between(size - std::min(size, get_page_size()),
                                                            size + get_page_size() / 4);
  return {begin, begin + random.generate_between<std::uint64_t>(1, max_length)};
}

}  // namespace tetherfs::simulation::mounts
