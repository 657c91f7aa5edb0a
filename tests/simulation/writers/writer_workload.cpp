#include "simulation/writers/writer_workload.h"

#include <algorithm>
#include <memory>
#include <tuple>
#include <utility>

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/probe.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::simulation::writers {

using namespace std::chrono_literals;

// A job's own cache of modified records, which it gives to the client as an ExternalCache.
class WriterWorkload::RecordCache {
 public:
  RecordCache(runtime::EventLoop& loop, std::string data)
      : changed_(loop), data_(std::move(data)) {}

  // Returns when all records that are modified now have reached `file`.
  static Task<void> evict(std::shared_ptr<RecordCache> cache) {
    while (cache->is_evicting_) co_await cache->changed_.wait();
    cache->is_filled = false;
    cache->is_evicting_ = true;
    const absl::Cleanup finish_eviction = [&cache] {
      cache->is_evicting_ = false;
      cache->changed_.notify_all();
    };
    const Context context{.timeout = std::nullopt};
    while (!cache->modified_records.empty()) {
      const int record = cache->modified_records.extract(cache->modified_records.begin()).value();
      std::ignore =
          co_await cache->file->write_changes(context, record * cache->data_.size(),
                                              std::string(cache->data_.size(), '\0'), cache->data_);
    }
  }

  File* file = nullptr;
  bool is_filled = false;
  std::set<int> modified_records;

 private:
  runtime::Notifier changed_;
  const std::string data_;
  bool is_evicting_ = false;
};

template <typename T>
bool WriterWorkload::check_status(const Output& output, std::string_view call_name,
                                  const Result<T>& result) {
  if (result) return true;
  const std::string_view message = get_message(result.error());
  spdlog::info("{}: {} fails: {}", output.name, call_name, message);
  ++counters_[fmt::format("writers.error.{}", message)];
  if (!on_loss_)
    report_violation(output, fmt::format("{} failed without a fault: {}", call_name, message));
  return false;
}

void WriterWorkload::check_results() const {
  if (violation_) throw SeedFailure(Outcome::kViolation, *violation_);
}

Task<void> WriterWorkload::create_directories(WriterNode& node, Output& output) {
  ObjectId parent = kRootId;
  for (ObjectId* id : {&output.directory, &output.inner_directory}) {
    const auto directory = co_await node.get_client().create_directory(
        context_, parent, output.name, {.partition = random_.generate_below(1000U)});
    check(directory.has_value(), "the directories are created before any fault");
    parent = *id = directory->id;
  }
}

Task<void> WriterWorkload::run_attempt(Output& output, Attempt& attempt) {
  runtime::EventLoop& loop = attempt.node.get_process().get_loop();
  spdlog::info("{}: attempt {} starts on {}, cache: {}", output.name, attempt.number,
               attempt.node.get_process().get_address(), attempt.uses_cache);
  if (!co_await prepare_output(output, attempt)) co_return;
  std::shared_ptr<RecordCache> cache;
  std::optional<ExternalCache> external_cache;
  if (attempt.uses_cache) {
    cache = std::make_shared<RecordCache>(loop, output.make_record(attempt));
    external_cache = {.evict = [cache] { return RecordCache::evict(cache); }, .is_writable = true};
  }
  const auto file = attempt.node.get_client().open_file(*output.file, std::move(external_cache));
  if (cache) cache->file = file.get();
  attempt.has_started = true;

  const auto max_delay = random_.choose_value<Duration>({2ms, 50ms, 500ms, 2s});
  const int record_count = random_.generate_between(1, kMaxRecordCount);
  bool has_lost_writes = false;
  for (int record = 0; record < record_count && !attempt.is_superseded; ++record) {
    const auto status = co_await write_record(output, attempt, *file, cache.get(), record);
    if (status && has_lost_writes && !cache)
      report_violation(output, "a File accepted a write after a loss");
    has_lost_writes |= status.has_error(Error::kNoSpace) || status.has_error(Error::kWriterRevoked);
    co_await runtime::sleep_for(loop, random_.generate_duration({0ms, max_delay}));
  }
  std::optional<std::uint64_t> late_store_truncation_count;
  if (cache) {
    co_await runtime::sleep_for(loop, random_.choose_value<Duration>({0s, 2s, 13s}));
    // A mapping accepts a store even after a rerun has begun.
    if (cache->is_filled && output.truncating_attempt > attempt.number && !output.is_truncating) {
      cache->modified_records.insert(kLateRecord);
      late_store_truncation_count = output.truncation_count;
    }
    co_await RecordCache::evict(cache);
  }
  if (random_.generate_bool(0.15)) co_return;
  const auto flushed = co_await file->flush(context_);
  attempt.has_succeeded = check_status(output, "flush", flushed);
  // No server knows of a revoked mapping's store until its loss is reported, which a publication
  // may precede.
  if (late_store_truncation_count == output.truncation_count &&
      !(flushed.has_error(Error::kWriterRevoked) && output.may_be_published)) {
    output.accepted_records.try_emplace(kLateRecord, attempt.number);
  }
  for (const auto& [record, number] : output.accepted_records) {
    if (flushed && number == attempt.number) output.flushed_records[record] = number;
  }
  if (flushed.has_error(Error::kNoSpace)) on_loss_(attempt.node, output);
  if (flushed.has_error(Error::kWriterRevoked)) co_await publish_failed_output(output, attempt);
}

Task<void> WriterWorkload::start_idle_job(WriterNode& node, Output& output,
                                          std::unique_ptr<File>& file) {
  Client& client = node.get_client();
  const auto created = co_await client.create_file(context_, output.inner_directory, "out",
                                                   {.prepares_writes = random_.generate_bool(0.5)});
  if (!check_status(output, "create_file", created)) co_return;
  file = client.open_file(created->attributes, std::nullopt);
  auto status = co_await file->write(context_, 0, "first");
  if (status) status = co_await file->flush(context_);
  if (check_status(output, "a write", status)) output.file = created->attributes;
}

Task<void> WriterWorkload::truncate_output(WriterNode& node, Output& output) {
  if (!output.file) co_return;
  const auto file = co_await node.get_client().set_attributes(context_, output.file->id,
                                                              {.size = 0}, Via::kHandle);
  if (check_status(output, "a truncation", file)) ++output.truncation_count;
}

Task<void> WriterWorkload::finish_idle_job(Output& output, std::unique_ptr<File>& file) {
  // The second write follows a revocation that the client knows of.
  for (int count = 0; count < 2 && output.truncation_count > 0; ++count) {
    hit_probe<"writers.idle_job_resumed">();
    const auto status = co_await (random_.generate_bool(0.5) ? file->write(context_, 0, "late")
                                                             : file->append(context_, "late"));
    if (status) report_violation(output, "a paused job has changed the output of its rerun");
  }
  file.reset();
}

Task<bool> WriterWorkload::prepare_output(Output& output, Attempt& attempt) {
  client::ExtendedClient& client = attempt.node.get_client();
  if (!output.file) {
    const auto created = co_await client.create_file(
        context_, output.inner_directory, "out", {.prepares_writes = random_.generate_bool(0.7)});
    if (check_status(output, "create_file", created)) output.file = created->attributes;
    co_return created.has_value();
  }
  if (random_.generate_bool(0.3)) co_return true;
  // Only the barrier of an open covers external caches.
  if (std::ranges::any_of(output.attempts, &Attempt::uses_cache)) {
    auto file = co_await client.get_attributes(context_, output.file->id, Via::kHandle);
    if (file) file = co_await client.wait_for_writers(context_, *file);
    if (!check_status(output, "an open", file)) co_return false;
  }
  output.start_truncation();
  const auto file =
      co_await client.set_attributes(context_, output.file->id, {.size = 0}, Via::kHandle);
  if (check_status(output, "a truncation", file)) output.finish_truncation(attempt);
  co_return file.has_value();
}

Task<Result<void>> WriterWorkload::write_record(Output& output, Attempt& attempt, File& file,
                                                RecordCache* cache, int record) {
  Result<void> status;
  if (cache == nullptr) {
    attempt.running_record = record;
    status =
        co_await file.write(context_, record * output.record_size, output.make_record(attempt));
    attempt.running_record.reset();
    if (!status) output.undefined_records.insert(record);
  } else {
    if (!cache->is_filled) {
      const auto data = co_await file.read(context_, 0, 1);
      if (!data) status = data.error();
      cache->is_filled = data.has_value();
    }
    if (status && !attempt.is_superseded) cache->modified_records.insert(record);
  }
  if (check_status(output, "a write", status) && !attempt.is_superseded) {
    spdlog::info("{}: attempt {} has written record {}", output.name, attempt.number, record);
    output.accepted_records[record] = attempt.number;
  }
  co_return status;
}

// The job ignores the error of its flush.
Task<void> WriterWorkload::publish_failed_output(Output& output, Attempt& attempt) {
  const bool has_rerun = output.truncating_attempt > attempt.number && !output.is_truncating;
  if (!has_rerun || output.may_be_published) co_return;
  const std::uint64_t truncation_count = output.truncation_count;
  const std::uint64_t link_count = ++link_count_;
  ++output.unfinished_publication_count;
  const auto linked = co_await attempt.node.get_client().create_link(
      context_, output.file->id, output.directory, fmt::format("link-{}", link_count));
  if (!linked.has_error(Error::kOutcomeUnknown)) --output.unfinished_publication_count;
  if (output.may_be_published || output.truncation_count != truncation_count) co_return;
  hit_probe<"writers.failed_job_tried_to_publish">();
  if (linked) report_violation(output, "a failed job has published the output of its rerun");
}

Task<void> WriterWorkload::publish_output(WriterNode& node, Output& output, std::string_view kind) {
  if (!output.file) co_return;
  const Output::Records records = output.accepted_records;
  const std::uint64_t truncation_count = output.truncation_count;
  const bool is_truncating = output.is_truncating;
  spdlog::info("{}: {} starts a publication by {}", output.name, node.get_process().get_address(),
               kind);
  Result<void> status;
  if (kind == "directory") {
    status = co_await rename_directory(node, output);
  } else {
    output.may_be_published = true;
    ++output.unfinished_publication_count;
    status = co_await (kind == "link" ? link_file(node, output) : rename_file(node, output));
    if (!status.has_error(Error::kOutcomeUnknown)) --output.unfinished_publication_count;
  }
  if (status.has_error(Error::kFileAbandoned)) hit_probe<"writers.abandoned_file_refused">();
  if (status.has_error(Error::kWriteLost)) hit_probe<"writers.incomplete_file_refused">();
  // A writable open revokes the silent writer, although no rerun supersedes it.
  if (status.has_error(Error::kFileAbandoned) && random_.generate_bool(0.7)) {
    const auto file =
        co_await node.get_client().get_attributes(context_, output.file->id, Via::kHandle);
    if (file) std::ignore = co_await node.get_client().wait_for_writers(context_, *file);
  }
  // Another publisher may have taken the name.
  if (status.has_error(Error::kNotFound) || !check_status(output, kind, status)) co_return;
  const auto content = co_await read_output(node, output);
  if (!content || is_truncating || output.truncation_count != truncation_count) co_return;
  ++counters_[fmt::format("writers.publications.{}", kind)];
  if (const auto missing = output.find_missing_record(*content, records))
    report_violation(output, fmt::format("after a publication by {}, {}", kind, *missing));
}

Task<void> WriterWorkload::check_final_state(WriterNode& node, Output& output) {
  if (!output.file || output.is_truncating) co_return;
  const auto content = co_await read_output(node, output);
  if (!content) co_return;
  auto error = output.find_missing_record(*content, output.flushed_records);
  if (!error) error = output.find_stale_record(*content);
  if (error) report_violation(output, fmt::format("at the end, {}", *error));

  const Attempt& last = output.attempts.back();
  const bool has_replaced_all = last.number == 1 || last.number == output.truncating_attempt;
  if (!last.has_succeeded || !has_replaced_all || !output.undefined_records.empty()) co_return;
  const auto status = co_await link_file(node, output);
  if (status && last.number > 1) hit_probe<"writers.rerun_published">();
  // A cache keeps its registration after a truncation or a flush.
  const bool may_be_abandoned = std::ranges::any_of(output.attempts, &Attempt::has_crashed);
  // A client that is cut off cannot order a write-back against the truncation.
  const bool may_be_marked = std::ranges::any_of(output.attempts, [](const Attempt& attempt) {
    return attempt.uses_cache && !attempt.has_succeeded;
  });
  if ((status.has_error(Error::kWriteLost) && !may_be_marked) ||
      (status.has_error(Error::kFileAbandoned) && !may_be_abandoned)) {
    report_violation(output, fmt::format("the complete output cannot be published: {}",
                                         get_message(status.error())));
  }
}

Task<Result<void>> WriterWorkload::rename_file(WriterNode& node, Output& output) {
  Client& client = node.get_client();
  const auto status = co_await client.rename(context_, output.inner_directory, "out",
                                             output.directory, "done", RenameMode::kReplace);
  if (!status.has_error(Error::kNotFound)) co_return status;
  co_return co_await client.rename(context_, output.directory, "done", output.inner_directory,
                                   "out", RenameMode::kReplace);
}

Task<Result<void>> WriterWorkload::rename_directory(WriterNode& node, Output& output) {
  Client& client = node.get_client();
  const std::string new_name = output.name + "-done";
  const auto status = co_await client.rename(context_, kRootId, output.name, kRootId, new_name,
                                             RenameMode::kReplace);
  if (!status.has_error(Error::kNotFound)) co_return status;
  co_return co_await client.rename(context_, kRootId, new_name, kRootId, output.name,
                                   RenameMode::kReplace);
}

Task<Result<void>> WriterWorkload::link_file(WriterNode& node, Output& output) {
  const auto linked = co_await node.get_client().create_link(
      context_, output.file->id, output.directory, fmt::format("link-{}", ++link_count_));
  co_return linked ? Result<void>() : linked.error();
}

Task<Result<std::string>> WriterWorkload::read_output(WriterNode& node, const Output& output) {
  auto content = co_await node.get_client().read(
      context_, output.file->id, 0, (kLateRecord + 1) * output.record_size, Via::kHandle);
  if (!check_status(output, "a read", content)) co_return content.error();
  co_return std::move(content->data);
}

void WriterWorkload::report_violation(const Output& output, std::string_view message) {
  spdlog::info("violation: {}: {}", output.name, message);
  if (!violation_) violation_ = fmt::format("{}: {}", output.name, message);
}

}  // namespace tetherfs::simulation::writers
