// One client writes an input. Another reads it and writes an output in another partition.

#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kFileCount = 8;
// A server corrects its clock within this time of a jump, if it reaches its peers.
constexpr std::chrono::seconds kCorrectionTime = 10s;
// Servers ignore a timestamp that is a minute ahead of their clock, which may be 15 s slow.
constexpr std::chrono::seconds kMaxInputLead = 45s;

// Returns whether `file` was written. It holds the attributes of the previous write.
Task<bool> write_file(Checker& checker, std::size_t client_index, Transcript& transcript,
                      Attributes& file) {
  const auto written = co_await transcript.expect_success(
      checker, client_index, "write",
      checker.get_client(client_index)
          .write(make_unlimited_context(), file.id, 0, "data", Via::kHandle));
  if (!written) co_return false;
  if (written->change_time <= file.change_time) {
    transcript.report_violation(checker,
                                fmt::format("change_time went from {} to {} ns",
                                            file.change_time.time_since_epoch().count(),
                                            written->change_time.time_since_epoch().count()));
  }
  file = *written;
  co_return true;
}

Task<void> run_pipeline_step(Checker& checker, std::size_t client_index, Attributes& input,
                             Attributes& output) {
  const WallTime start = get_wall_time();
  Transcript transcript;
  if (!co_await write_file(checker, checker.choose_routing_client(), transcript, input)) co_return;
  const auto content = co_await transcript.expect_success(
      checker, client_index, "read",
      checker.get_client(client_index)
          .read(make_unlimited_context(), input.id, 0, 100, Via::kHandle));
  if (!content || !co_await write_file(checker, client_index, transcript, output)) co_return;

  const Timestamp input_time = content->attributes.modification_time;
  if (output.modification_time >= input_time) {
    checker.add_count_since("ordered_outputs", start);
  } else if (input_time > start + kMaxInputLead || checker.get_context().faults.was_clock_far_off(
                                                       start - kCorrectionTime, get_wall_time())) {
    checker.add_count("older_outputs_with_clock_far_off");
  } else {
    transcript.report_violation(checker,
                                fmt::format("the output is {} us older than its input",
                                            (input_time - output.modification_time) / 1us));
  }
}

Task<void> run_worker(Checker& checker, std::size_t client_index,
                      const std::vector<ObjectId>& directories) {
  std::vector<Attributes> files;
  files.reserve(directories.size());
  for (const ObjectId directory : directories) {
    files.push_back(co_await checker.create_file(directory, checker.generate_name("file")));
  }
  while (checker.is_running()) {
    checker.get_random().shuffle_elements(files);
    co_await run_pipeline_step(checker, client_index, files[0], files[1]);
    for (Attributes& file : files) {
      if (file.change_time <= get_wall_time() + kMaxInputLead) continue;
      // A clock that was far ahead has stamped the file, which would now excuse every output.
      const ObjectId directory = checker.get_random().choose_element(directories);
      file = co_await checker.create_file(directory, checker.generate_name("file"));
    }
    co_await checker.wait_think_time();
  }
}

}  // namespace

Task<void> check_timestamps(Checker& checker) {
  const std::vector<ObjectId> directories =
      co_await checker.create_directories(checker.get_directory(), kFileCount);
  co_await checker.run_workers(
      [&](std::size_t index) { return run_worker(checker, index, directories); });
}

}  // namespace tetherfs::black_box::library
