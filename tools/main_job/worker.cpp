#include "worker.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <random>
#include <thread>

#include "floor_protocol.h"

namespace tetherfs::main_job {
namespace {

// How long after its end an open loop still starts the files of its backlog.
constexpr double kBacklogSeconds = 2;

int get_bucket(double seconds) {
  return static_cast<int>(std::ceil(16 * std::log2(std::max(1.0, seconds * 1e6))));
}

std::string get_file_name(int worker_index, int file_index) {
  return std::to_string(worker_index) + "-" + std::to_string(file_index);
}

// Runs `call`, which returns whether it has succeeded.
void time_call(PhaseReport& report, const char* name, const std::string& path, const auto& call) {
  const double start_time = get_time();
  if (!call()) check_call(false, name + (" " + path));
  report.record_call(name, get_time() - start_time);
}

std::string read_file(const std::string& path, std::size_t max_bytes) {
  const int descriptor = open(path.c_str(), O_RDONLY);
  check_call(descriptor >= 0, "open " + path);
  std::string content(max_bytes, 0);
  std::size_t size = 0;
  for (ssize_t count = 1; count > 0 && size < max_bytes; size += count) {
    count = read(descriptor, &content[size], max_bytes - size);
    check_call(count >= 0, "read " + path);
  }
  check_call(close(descriptor) == 0, "close " + path);
  content.resize(size);
  return content;
}

}  // namespace

double get_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_until(double time) {
  std::this_thread::sleep_for(std::chrono::duration<double>(time - get_time()));
}

int PhaseReport::get_finished_worker_count() const {
  const std::lock_guard lock(mutex_);
  return static_cast<int>(finish_seconds_by_worker_.size());
}

nlohmann::json PhaseReport::to_json() const {
  const std::lock_guard lock(mutex_);
  return {{"start_time", start_time_},
          {"call_histograms", call_histograms_},
          {"histograms_by_scheduled_second", histograms_by_scheduled_second_},
          {"file_counts_by_second", file_counts_by_second_},
          {"file_counts_by_worker", file_counts_by_worker_},
          {"finish_seconds_by_worker", finish_seconds_by_worker_},
          {"errors", errors_},
          {"longest_seconds", longest_seconds_}};
}

void PhaseReport::record_call(const char* name, double seconds) {
  const std::lock_guard lock(mutex_);
  ++call_histograms_[name][get_bucket(seconds)];
}

void PhaseReport::record_file(int worker_index, double scheduled_time,
                              std::optional<double> call_time) {
  const double now = get_time();
  const std::lock_guard lock(mutex_);
  ++histograms_by_scheduled_second_[static_cast<int>(scheduled_time - start_time_)]
                                   [get_bucket(now - scheduled_time)];
  if (!call_time) return;
  ++file_counts_by_second_[static_cast<int>(now - start_time_)];
  ++file_counts_by_worker_[worker_index];
  longest_seconds_ = std::max(longest_seconds_, now - *call_time);
}

void PhaseReport::record_error(const std::string& message) {
  const std::lock_guard lock(mutex_);
  errors_.push_back(message);
}

void PhaseReport::record_finished_worker(int worker_index) {
  const std::lock_guard lock(mutex_);
  finish_seconds_by_worker_[worker_index] = get_time() - start_time_;
}

Worker::Worker(const Job& job, int local_index)
    : job_(job),
      index_(job.host_index * job.get_host_worker_count() + local_index),
      root_(job.mounts[local_index % job.mounts.size()] + "/" + job.name) {}

void Worker::prepare_publication(PhaseReport& report) {
  if (const auto& addresses = job_.floor_addresses; !addresses.empty()) {
    floor_socket_ = connect_to_floor(addresses[index_ % job_.project_count % addresses.size()]);
    return;
  }
  const std::string project = get_project_path(index_);
  for (const std::string& path : {root_, project, project + "/output", get_private_path()}) {
    time_call(report, "mkdir", path, [&] {
      struct stat attributes{};
      return stat(path.c_str(), &attributes) == 0 || mkdir(path.c_str(), 0755) == 0 ||
             errno == EEXIST;
    });
  }
}

void Worker::publish_files(PhaseReport& report) const {
  const double end_time = report.get_start_time() + job_.seconds;
  const double interval = job_.rate > 0 ? job_.get_worker_count() / job_.rate : 0;
  std::mt19937_64 generator(index_);
  double scheduled_time =
      report.get_start_time() + interval * std::uniform_real_distribution<>()(generator);
  for (int file = 0; job_.files > 0 ? file < job_.files : scheduled_time < end_time; ++file) {
    sleep_until(scheduled_time);
    std::optional<double> call_time = get_time();
    if (job_.files == 0 && *call_time > end_time + kBacklogSeconds) {
      call_time.reset();
    } else if (floor_socket_ >= 0) {
      commit_three_times();
    } else {
      publish_file(report, file);
    }
    report.record_file(index_, scheduled_time, call_time);
    scheduled_time = interval > 0 ? scheduled_time + interval : get_time();
  }
}

void Worker::verify_files(PhaseReport& report, const std::vector<int>& file_counts) const {
  const int writer = (index_ + job_.get_host_worker_count()) % job_.get_worker_count();
  for (int file = 0; file < file_counts.at(writer); ++file) {
    const std::string name = get_file_name(writer, file);
    const std::string path = get_project_path(writer) + "/output/" + name;
    const double call_time = get_time();
    if (read_file(path, job_.content_bytes + 1) != make_content(name))
      throw std::runtime_error(path + " has wrong content");
    report.record_file(index_, call_time, call_time);
  }
}

std::string Worker::get_project_path(int worker_index) const {
  return root_ + "/project-" + std::to_string(worker_index % job_.project_count);
}

std::string Worker::get_private_path() const {
  return get_project_path(index_) + "/private-" + std::to_string(index_);
}

std::string Worker::make_content(const std::string& name) const {
  std::mt19937_64 generator(std::hash<std::string>{}(job_.name + name));
  std::vector<std::uint64_t> words(job_.content_bytes / sizeof(std::uint64_t) + 1);
  std::ranges::generate(words, std::ref(generator));
  return {reinterpret_cast<const char*>(words.data()),
          static_cast<std::size_t>(job_.content_bytes)};
}

void Worker::publish_file(PhaseReport& report, int file_index) const {
  const std::string name = get_file_name(index_, file_index);
  const std::string path = get_project_path(index_) + "/output/" + name;
  const std::string temporary_path =
      (file_index % 2 == 1 ? path : get_private_path() + "/" + name) + ".tmp";
  const std::string content = make_content(name);
  int descriptor = -1;
  time_call(report, "create", temporary_path, [&] {
    descriptor = open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0644);
    return descriptor >= 0;
  });
  time_call(report, "write", temporary_path, [&] {
    return write(descriptor, content.data(), content.size()) == std::ssize(content);
  });
  time_call(report, "fsync", temporary_path, [&] { return fsync(descriptor) == 0; });
  time_call(report, "close", temporary_path, [&] { return close(descriptor) == 0; });
  time_call(report, "rename", path,
            [&] { return rename(temporary_path.c_str(), path.c_str()) == 0; });
}

void Worker::commit_three_times() const {
  for (int count = 0; count < 3; ++count) {
    FloorMessage message;
    check_call(write(floor_socket_, &message, sizeof message) == sizeof message &&
                   recv(floor_socket_, &message, FloorMessage::kHeaderBytes, MSG_WAITALL) > 0,
               "commit");
  }
}

}  // namespace tetherfs::main_job
