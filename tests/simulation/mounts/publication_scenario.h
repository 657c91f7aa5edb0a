#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "simulation/mounts/scenario.h"

namespace tetherfs::simulation::mounts {

// Threads write a temporary file, or several below a temporary directory, with write(2) or through
// a mapping. At any time, any thread of any host publishes the output by a rename or a link, or
// writes a file of it again from the start, as the rerun of a job does.
//
// A published file must have every byte that its last writer had written when the call began, even
// if that writer's daemon has been killed, and no byte of an earlier writer. The call may refuse an
// output only if one of its files is open or has failed, or if a host has had a fault since the
// file's last open. It may also refuse the output of another host's rerun to a host that
// may have been revoked, or whose close has failed, since its own last open of the file.
class PublicationScenario final : public Scenario {
 public:
  using Scenario::Scenario;

  Task<void> run_thread(Application application) override;
  Task<void> check_final_state(Application application) override;

 private:
  struct OutputFile {
    std::string suffix;  // Its path below the output, if that is a directory.
    // The opens of the writers that use a mapping and have not yet closed it. A store that
    // one of them loses may follow a later truncation, and marks the file.
    std::set<EventIndex> mapper_opens{};
    std::map<std::size_t, Duration> open_times{};  // By host, that of its last writer.
    std::set<std::size_t> failed_hosts{};  // A close has failed since their last truncation.
    // The remaining fields are those of the last writer.
    std::size_t host_index = 0;
    std::string content{};
    EventIndex opened_at = 0;
    EventIndex first_open_at = 0;  // Also of `mapper_opens` at that time.
    std::uint64_t written_size = 0;
    std::uint64_t published_size = 0;  // `written_size` when the last publication began.
    bool is_truncating = false;        // Stays set if the outcome is unknown.
    bool is_writing = false;
    bool is_closed = false;  // All calls have succeeded.
  };
  enum class State : std::uint8_t { kCreating, kTemporary, kPublishing, kPublished };
  struct Output {
    [[nodiscard]] bool is_directory() const { return !files.front().suffix.empty(); }
    [[nodiscard]] std::string get_temporary_name() const {
      return name + (is_staged ? ".tmp/file" : ".tmp");
    }

    std::string name;
    std::vector<OutputFile> files{};
    bool is_staged = false;  // A single file in a directory of its own, often in another partition.
    State state = State::kCreating;  // Stays kPublishing if the outcome is unknown.
  };

  Task<void> create_output(Application application);
  Task<void> write_file(Application application, Output& output, OutputFile& file);
  Task<bool> write_parts(Application application, kernel::File& descriptor, OutputFile& file);
  Task<bool> store_parts(Application application, const kernel::Mapping& mapping, OutputFile& file);
  Task<void> publish_output(Application application, Output& output);
  Task<void> check_file(Application application, const Output& output, const OutputFile& file);

  std::deque<Output> outputs_;
};

}  // namespace tetherfs::simulation::mounts
