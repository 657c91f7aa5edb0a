#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "bench/handle_storm/saved_handles.h"

namespace tetherfs::bench {

// Shared by all clients, across threads.
struct HandleCounts {
  std::atomic<std::uint64_t> storm_handles = 0;
  std::atomic<std::uint64_t> wrong_objects = 0;
  std::atomic<std::uint64_t> false_stale_errors = 0;
};

// One client of handle-storm. During a storm it uses each of its handles once, in batches, and is
// then finished. At other times it reads through one random handle per operation.
class HandleUser final : public WorkloadClient {
 public:
  HandleUser(const SavedHandles& handles, HandleCounts& counts, const ClientContext& context,
             std::uint64_t seed);

  // Call these while the client is not running.
  void begin_storm() { storm_position_ = 0; }
  void end_storm() { storm_position_.reset(); }

  Task<void> prepare() override;
  Operation generate_operation(runtime::Duration elapsed) override;
  [[nodiscard]] bool is_finished() const override;

 private:
  [[nodiscard]] std::size_t get_handle_count() const;
  [[nodiscard]] const SavedHandle& get_file(std::size_t position) const;

  Task<void> use_batch(std::size_t begin, std::size_t end);
  Task<void> use_handle(const SavedHandle& file);
  // These return a description of a wrong answer, or "".
  Task<std::string> read_file(const SavedHandle& file);
  [[nodiscard]] std::string check_attributes(const SavedHandle& file, Via via,
                                             const Result<Attributes>& answer);

  const SavedHandles& handles_;
  HandleCounts& counts_;
  const ClientContext& context_;
  Library& library_;
  std::span<const SavedHandle> open_files_;
  std::span<const SavedHandle> deleted_files_;
  std::mt19937_64 random_;
  std::optional<std::size_t> storm_position_;
};

}  // namespace tetherfs::bench
