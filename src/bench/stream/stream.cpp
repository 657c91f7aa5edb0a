#include "bench/stream/stream.h"

#include <algorithm>
#include <utility>
#include <vector>

#include <fmt/format.h>

#include "base/units.h"
#include "bench/checks.h"
#include "bench/measurement.h"

namespace tetherfs::bench {
namespace {

constexpr std::size_t kDefaultFileBytes = 512 * kMebibyte;
constexpr std::uint32_t kBlockBytes = kMebibyte;

// What the writer of a file leaves for its reader.
struct StreamFile {
  const WorkloadOptions* options = nullptr;
  std::size_t index = 0;
  Location location;
  bool exists = false;
  bool is_synced = false;
  std::uint64_t size = 0;

  // No two blocks are equal, within a run or between runs with different seeds.
  [[nodiscard]] std::string generate_block(std::uint64_t offset, std::size_t length) const {
    return generate_content(options->derive_seed({index, offset}), length);
  }
};

// Each operation closes the file if it fails, because a file must be closed on its own thread.
class StreamWriter final : public WorkloadClient {
 public:
  StreamWriter(Backend& backend, StreamFile& file)
      : backend_(backend),
        file_(file),
        max_size_(file.options->content_bytes.value_or(kDefaultFileBytes)) {}

  Task<void> prepare() override { co_return; }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    if (!file_.exists) return {.name = "create", .task = create_file(), .is_mutation = true};
    const std::size_t length = std::min<std::uint64_t>(kBlockBytes, max_size_ - file_.size);
    return {
        .name = "write", .task = write_block(length), .is_mutation = true, .byte_count = length};
  }

  [[nodiscard]] bool is_finished() const override {
    return file_.exists && file_.size == max_size_;
  }

  std::optional<Operation> generate_final_operation() override {
    if (!writer_) return std::nullopt;
    return Operation{.name = "fsync", .task = sync_and_close(), .is_mutation = true};
  }

 private:
  Task<void> create_file() {
    writer_ = expect_success(file_.location, co_await backend_.open_writer(file_.location));
    file_.exists = true;
  }

  Task<void> write_block(std::size_t length) {
    const Answer<void> answer = co_await writer_->write(file_.generate_block(file_.size, length));
    if (!answer) writer_.reset();
    expect_success(file_.location, answer);
    file_.size += length;
  }

  Task<void> sync_and_close() {
    const std::unique_ptr<SequentialWriter> writer = std::move(writer_);
    expect_success(file_.location, co_await writer->sync());
    file_.is_synced = true;
  }

  Backend& backend_;
  StreamFile& file_;
  std::uint64_t max_size_;
  std::unique_ptr<SequentialWriter> writer_;
};

// Reads until a block is short or wrong, and then closes the file.
class StreamReader final : public WorkloadClient {
 public:
  StreamReader(Backend& backend, const StreamFile& file) : backend_(backend), file_(file) {}

  Task<void> prepare() override { co_return; }

  Operation generate_operation(runtime::Duration /*elapsed*/) override {
    if (!std::exchange(has_started_, true)) return {.name = "open", .task = open_file()};
    const std::size_t length = std::min<std::uint64_t>(kBlockBytes, file_.size - offset_);
    return {.name = "read", .task = read_block(length), .byte_count = length};
  }

  [[nodiscard]] bool is_finished() const override {
    return has_started_ ? !reader_ : !file_.is_synced;
  }

 private:
  Task<void> open_file() {
    reader_ = expect_success(file_.location, co_await backend_.open_reader(file_.location));
  }

  // Always requests a whole block, so that bytes beyond the expected size are detected.
  Task<void> read_block(std::size_t expected_length) {
    std::unique_ptr<SequentialReader> reader = std::move(reader_);
    const std::string data = expect_success(file_.location, co_await reader->read(kBlockBytes));
    expect_content(file_.location, data, file_.generate_block(offset_, expected_length), offset_);
    offset_ += data.size();
    if (data.size() == kBlockBytes) reader_ = std::move(reader);
  }

  Backend& backend_;
  const StreamFile& file_;
  bool has_started_ = false;
  std::unique_ptr<SequentialReader> reader_;
  std::uint64_t offset_ = 0;
};

class StreamWorkload final : public Workload {
 public:
  explicit StreamWorkload(const WorkloadOptions& options) : options_(options) {}

  void preload(ClientPool& /*pool*/, const Directory& root) override {
    root_ = root;
    for (std::size_t index = 0; index < options_.client_count; ++index) {
      files_.push_back({.options = &options_,
                        .index = index,
                        .location = {&root_, fmt::format("stream-{}", index)}});
    }
  }

  std::unique_ptr<WorkloadClient> create_client(ClientContext& context) override {
    readers_.push_back(std::make_unique<StreamReader>(*context.observer, files_[context.index]));
    return std::make_unique<StreamWriter>(*context.backend, files_[context.index]);
  }

  void measure(Measurement& measurement, const WorkloadClients& writers) override {
    BenchmarkResult& result = measurement.get_result();
    const Statistics& statistics = result.statistics;
    measurement.run_on_schedule(writers);
    const Transfer write{.byte_count = statistics.byte_count, .duration = statistics.elapsed};
    runtime::Duration read_start_time = write.duration;
    if (measurement.has_meter() && write.byte_count > 0) {
      const std::chrono::duration<double, std::nano> cpu_time = measurement.sample_usage().cpu_time;
      measurement.add_figure("server_cpu_s_per_gb_written",
                             cpu_time.count() / static_cast<double>(write.byte_count));
      read_start_time = measurement.get_elapsed();
    }
    measurement.run_to_completion(readers_);
    result.bandwidth = {.write = write,
                        .read = {.byte_count = statistics.byte_count - write.byte_count,
                                 .duration = statistics.elapsed - read_start_time}};
  }

  Task<void> clean_up(Backend& backend, const Location& root) override {
    for (const StreamFile& file : files_) {
      if (file.exists) expect_success(file.location, co_await backend.unlink(file.location));
    }
    expect_success(root, co_await backend.remove_directory(root));
  }

 private:
  WorkloadOptions options_;
  Directory root_;
  std::vector<StreamFile> files_;
  WorkloadClients readers_;
};

}  // namespace

std::unique_ptr<Workload> create_stream_workload(const WorkloadOptions& options) {
  return std::make_unique<StreamWorkload>(options);
}

}  // namespace tetherfs::bench
