#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// All threads open one file, and make random calls on it. One change runs at a time, while the
// other threads read, map, stat, seek, chmod, link and lock. FileHistory checks each size and byte.
class SharedFileScenario final : public Scenario {
 public:
  enum class Mix : std::uint8_t { kRandom, kResizes };

  SharedFileScenario(Environment& environment, std::string name, Mix mix);

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application application) override;

 private:
  struct Descriptor {
    Application application;
    FilePointer file;
    std::uint64_t id = 0;
    View view;
    std::optional<kernel::Mapping> mapping{};
    bool has_read = false;
    bool has_lock = false;
  };
  using Operation = Task<void> (SharedFileScenario::*)(Descriptor&);
  // Compares one result with a history, and returns the violation, if any.
  using ResultCheck = std::function<std::optional<std::string>(const FileHistory&)>;
  // A result that is wrong unless a change has been lost.
  struct SuspectResult {
    std::string thread_name;
    FileHistory history;  // When the call returned.
    ResultCheck check;
  };

  [[nodiscard]] std::optional<std::string> find_deferred_violation() const override;
  void check_result(const Application& application, ResultCheck check);
  Task<std::optional<Descriptor>> open_descriptor(Application application, int flags);
  // Reads then race appends and truncations far more often than in a random mix.
  void focus_on_resizes();
  Task<void> run_operation(Descriptor& descriptor);
  // Call after an fsync, an unlock or a close. Each reports a loss only once.
  void record_storage(Descriptor& descriptor, bool has_succeeded);
  Task<void> close_descriptor(Descriptor& descriptor);
  [[nodiscard]] View start_view(const Descriptor& descriptor) const;
  [[nodiscard]] ByteRange generate_range(std::uint64_t max_length) const;

  // In shared_file_reads.cpp.
  Task<void> read_random_range(Descriptor& descriptor);
  // Returns the bytes, unless the call has failed.
  Task<std::optional<std::string>> read_range(Descriptor& descriptor, ByteRange range,
                                              bool is_splice = false);
  Task<void> read_near_change(Descriptor& descriptor);
  Task<void> read_under_other_lock(Descriptor& descriptor);
  Task<void> load_random_range(Descriptor& descriptor);
  Task<bool> ensure_mapping(Descriptor& descriptor);
  Task<void> query_size(Descriptor& descriptor);
  Task<void> change_mode(Descriptor& descriptor);
  Task<void> link_and_unlink(Descriptor& descriptor);
  Task<void> open_pending_link(Descriptor& descriptor);
  Task<void> run_locked_operations(Descriptor& descriptor);
  void check_kernel_size(const Descriptor& descriptor, std::string_view call_name);
  void check_size(const Descriptor& descriptor, std::string_view call_name, View view,
                  std::uint64_t size);

  // In shared_file_changes.cpp.
  Task<void> write_random_range(Descriptor& descriptor);
  Task<void> append_and_store(Descriptor& descriptor);
  Task<void> append_bytes(Descriptor& descriptor);
  Task<void> store_random_range(Descriptor& descriptor);
  Task<void> truncate_file(Descriptor& descriptor);
  Task<void> allocate_random_range(Descriptor& descriptor);
  Task<void> sync_file(Descriptor& descriptor);
  [[nodiscard]] Change describe_write(std::string_view call_name, std::uint64_t offset,
                                      std::string_view data) const;
  enum class Storage : std::uint8_t { kBuffered, kImmediate };
  // Awaits `call`, unless another change is running or `change` has no certain result.
  Task<void> run_change(Descriptor& descriptor, std::string_view call_name, Change change,
                        Storage storage, Task<Result<void>> call);

  FileHistory history_;
  std::vector<SuspectResult> suspect_results_;
  std::optional<std::string> final_content_;  // As the first host has read it.
  std::vector<Operation> read_operations_;
  std::vector<Operation> change_operations_;
  std::vector<int> open_flags_;
  const Mix mix_;
  std::uint64_t max_size_;
  int remaining_operation_count_;
  int remaining_change_count_;
  int read_count_ = 0;  // Since a change has started or ended.
  // Stays set after a change that failed or whose daemon was killed.
  bool is_change_running_ = false;
  std::uint64_t descriptor_count_ = 0;
  std::uint64_t link_count_ = 0;
  std::optional<std::string> pending_link_name_;  // Of the latest link(2), while it runs.
};

}  // namespace tetherfs::simulation::mounts
