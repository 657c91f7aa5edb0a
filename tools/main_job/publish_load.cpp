// The workers of one client host, which run_host.py drives. The first line of the standard input is
// a Job, as JSON. Each further line starts a phase, whose report is then one line of the output.
#include <deque>
#include <functional>
#include <iostream>
#include <memory>
#include <thread>

#include "worker.h"

namespace tetherfs::main_job {
namespace {

using Phase = std::function<void(Worker&, PhaseReport&)>;

nlohmann::json run_phase(std::deque<Worker>& workers, const Phase& phase, double start_time,
                         double deadline) {
  // A worker whose call blocks outlives the phase.
  const auto report = std::make_shared<PhaseReport>(start_time);
  for (Worker& worker : workers) {
    std::thread([&worker, phase, report] {
      sleep_until(report->get_start_time());
      try {
        phase(worker, *report);
      } catch (const std::exception& error) {
        report->record_error(error.what());
      }
      report->record_finished_worker(worker.get_index());
    }).detach();
  }
  const auto count_running_workers = [&] {
    return std::ssize(workers) - report->get_finished_worker_count();
  };
  while (count_running_workers() > 0 && get_time() < deadline) sleep_until(get_time() + 0.1);
  if (const auto count = count_running_workers(); count > 0)
    report->record_error(std::to_string(count) + " workers did not finish before the timeout");
  return report->to_json();
}

Phase make_phase(const nlohmann::json& command) {
  if (command.at("phase") == "prepare") return &Worker::prepare_publication;
  if (command.at("phase") == "publish") return &Worker::publish_files;
  const auto file_counts = std::make_shared<std::vector<int>>(command.at("file_counts"));
  return [file_counts](Worker& worker, PhaseReport& report) {
    worker.verify_files(report, *file_counts);
  };
}

[[noreturn]] void serve_commands() {
  std::string line;
  std::getline(std::cin, line);
  const auto job = nlohmann::json::parse(line).get<Job>();
  std::deque<Worker> workers;
  for (int index = 0; index < job.get_host_worker_count(); ++index)
    workers.emplace_back(job, index);
  while (std::getline(std::cin, line)) {
    const auto command = nlohmann::json::parse(line);
    const double start_time = command.at("start_time");
    const double deadline = start_time + job.seconds + job.timeout_seconds;
    std::cout << run_phase(workers, make_phase(command), start_time, deadline) << '\n'
              << std::flush;
  }
  std::quick_exit(0);  // A blocked worker may still use `job`.
}

}  // namespace
}  // namespace tetherfs::main_job

int main() try { tetherfs::main_job::serve_commands(); } catch (const std::exception& error) {
  std::cerr << "tetherfs_publish_load: " << error.what() << '\n';
  return 1;
}
