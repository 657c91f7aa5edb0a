#include "cli/import/tree_importer.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <random>
#include <system_error>
#include <tuple>
#include <utility>

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "base/escape.h"
#include "cli/import/attribute_copy.h"
#include "cli/import/temporary_names.h"
#include "cli/options.h"

namespace tetherfs::cli {
namespace {

constexpr std::size_t kListingBufferBytes = 16384;
// Nobody else can enter a directory before it has its owner and mode.
constexpr DirectoryOptions kInitialDirectoryOptions{.mode = S_IRWXU};

bool is_fatal(Error error) {
  return error == Error::kUnavailable || error == Error::kOutcomeUnknown ||
         error == Error::kNoSpace || error == Error::kQuotaExceeded ||
         error == Error::kIncompatible;
}

std::optional<Attributes> find_object(BlockingClient& client, ObjectId directory,
                                      const std::string& name) {
  const Result<Attributes> object = client.lookup(directory, name);
  if (object.has_error(Error::kNotFound)) return std::nullopt;
  return require_success("look up the target", object);
}

// A late request of a killed import may still create `name` or its temporary file, or write to
// that. So this reports an absent name only after those requests have expired.
std::optional<Attributes> find_entry(const ImportState& state, BlockingClient& client,
                                     ObjectId directory, const std::string& name) {
  const bool is_final = std::chrono::steady_clock::now() >= state.late_request_deadline;
  std::optional<Attributes> object = find_object(client, directory, name);
  if (object || is_final) return object;
  state.wait_for_late_requests();
  return find_object(client, directory, name);
}

// Returns the directory that has the name afterwards, and whether this call has created it. Another
// import can create it first.
std::pair<Attributes, bool> create_or_find_directory(const TargetEntry& target,
                                                     std::string_view action,
                                                     const DirectoryOptions& options) {
  const Result<Attributes> directory =
      target.client.create_directory(target.directory, target.name, options);
  if (directory.has_error(Error::kExists)) {
    const std::optional<Attributes> existing =
        find_object(target.client, target.directory, target.name);
    if (existing && existing->type == ObjectType::kDirectory) return {*existing, false};
  }
  return {require_success(action, directory), true};
}

// Replaces `target.existing`, which is not a directory, in one step. Returns the new directory.
Attributes replace_with_directory(const SourceEntry& source_directory, const TargetEntry& target) {
  BlockingClient& client = target.client;
  // Two imports that shared this name would undo each other's exchange.
  const std::string name =
      make_temporary_name(source_directory, target.name, std::to_string(std::random_device()()));
  const Attributes directory =
      require_success("create the target",
                      client.create_directory(target.directory, name, kInitialDirectoryOptions));
  const auto exchange_names = [&] {
    require_success("replace the target", client.rename(target.directory, name, target.directory,
                                                        target.name, RenameMode::kExchange));
  };
  exchange_names();
  const Result<void> status = client.unlink(target.directory, name);
  if (status.has_error(Error::kIsDirectory)) {
    exchange_names();
    throw std::runtime_error("the target became a directory while it was replaced");
  }
  if (!status.has_error(Error::kNotFound)) require_success("remove the replaced entry", status);
  return directory;
}

// Creates the missing ancestors of `path`.
TargetEntry resolve_target(BlockingClient& client, const std::string& path) {
  std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  std::erase(names, ".");
  if (path.empty() || std::ranges::count(names, "..") > 0) {
    throw std::runtime_error(fmt::format(R"(PATH "{}": expected a path without "..")", path));
  }
  TargetEntry target{
      client, client.get_root(), "",
      require_success("reach the cluster", client.get_attributes(client.get_root()))};
  for (const std::string& name : names) {
    if (!target.existing) {
      target.existing = create_or_find_directory(target, "create a parent of PATH", {}).first;
    }
    target.directory = target.existing->id;
    target.name = name;
    target.existing = find_object(client, target.directory, name);
  }
  if (target.existing && target.existing->type != ObjectType::kDirectory) {
    throw std::runtime_error(fmt::format("PATH {}: not a directory", escape_name(path)));
  }
  return target;
}

// The inode numbers of a mount are object ids.
bool is_mount_of(const SourceEntry& source, ObjectId object) {
  struct statfs status{};
  return source.get_attributes().id == object && fstatfs(source.get_descriptor(), &status) == 0 &&
         status.f_type == FUSE_SUPER_MAGIC;
}

}  // namespace

struct TreeImporter::Directory {
  const SharedDirectory parent;
  const std::string path;  // Of the source, for messages.
  const SourceEntry source;
  const ObjectId target;
  const bool is_new;
  // Its jobs, and its subdirectories that have any.
  std::atomic<std::size_t> pending_count = 1;
  std::atomic<bool> has_failed_entry = false;
};

TreeImporter::TreeImporter(ImportState& state) : state_(state) {
  const std::string path = state.options.source_directory.string();
  // Unlike the entries below it, this path may be a symbolic link.
  const runtime::FileDescriptor root(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!root.is_open()) {
    throw std::runtime_error(
        fmt::format("SOURCE_DIRECTORY {}: {}", escape_name(path), std::strerror(errno)));
  }
  SourceEntry source(root.get(), ".");
  enter_directory(nullptr, path.substr(0, path.find_last_not_of('/') + 1), std::move(source),
                  resolve_target(state.get_client(0), state.options.target_path));
  const Directory& directory = *job_stack_.front().directory;
  target_root_ = directory.target;
  unverified_objects_.load_markers(state.get_client(0), directory.source, target_root_);
  while (threads_.size() < state.options.job_count) {
    threads_.emplace_back(
        [this, &client = state.get_client(threads_.size())] { run_jobs(client); });
  }
}

TreeImporter::~TreeImporter() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  job_added_.notify_all();
}

bool TreeImporter::wait_for_end(std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return import_ended_.wait_for(lock, timeout, [this] { return has_ended(); });
}

std::optional<Error> TreeImporter::get_fatal_error() {
  const std::scoped_lock lock(mutex_);
  return fatal_error_;
}

bool TreeImporter::has_ended() const {
  return running_job_count_ == 0 && (job_stack_.empty() || is_stopping_);
}

void TreeImporter::run_jobs(BlockingClient& client) {
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait(lock, [this] { return !job_stack_.empty() || is_stopping_ || has_ended(); });
    if (job_stack_.empty() || is_stopping_) break;
    const Job job = std::move(job_stack_.back());
    job_stack_.pop_back();
    ++running_job_count_;
    lock.unlock();
    const bool is_done = try_action(job.directory->path + '/' + job.name, [&] {
      job.name.empty() ? list_entries(job.directory) : import_entry(client, job);
    });
    if (!is_done) job.directory->has_failed_entry = true;
    for (Directory* directory = job.directory.get();
         directory != nullptr && --directory->pending_count == 0 && !get_fatal_error();
         directory = directory->parent.get()) {
      try_action(directory->path + '/', [&] { finish_directory(client, *directory); });
    }
    lock.lock();
    --running_job_count_;
  }
  job_added_.notify_all();
  import_ended_.notify_all();
}

void TreeImporter::add_jobs(std::vector<Job> jobs) {
  const std::scoped_lock lock(mutex_);
  for (Job& job : jobs) {
    job_stack_.push_back(std::move(job));
    job_added_.notify_one();
  }
}

// The job for the next entries goes below these, so one buffer per directory is on the stack.
void TreeImporter::list_entries(const SharedDirectory& directory) {
  alignas(dirent64) std::array<char, kListingBufferBytes> buffer{};
  const ssize_t length =
      getdents64(directory->source.get_descriptor(), buffer.data(), buffer.size());
  if (length < 0) throw std::system_error(errno, std::generic_category(), "cannot list the source");
  if (length == 0) return;
  std::vector<Job> jobs{{directory, ""}};
  for (ssize_t offset = 0; offset < length;) {
    const auto* entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
    const std::string name = entry->d_name;
    if (name != "." && name != "..") jobs.push_back({directory, name});
    offset += entry->d_reclen;
  }
  directory->pending_count += jobs.size();
  add_jobs(std::move(jobs));
}

void TreeImporter::import_entry(BlockingClient& client, const Job& job) {
  const Directory& directory = *job.directory;
  SourceEntry source(directory.source.get_descriptor(), job.name);
  const TargetEntry target{
      client, directory.target, job.name,
      directory.is_new ? std::nullopt : find_entry(state_, client, directory.target, job.name)};
  if (source.get_attributes().type != ObjectType::kDirectory) {
    ImportCounters& counters = state_.counters;
    ++(leaves_.import_entry(directory.source, source, target) ? counters.created_entry_count
                                                              : counters.existing_entry_count);
  } else if (is_mount_of(source, target_root_)) {
    throw std::runtime_error("cannot import the target directory into itself");
  } else {
    enter_directory(job.directory, directory.path + '/' + job.name, std::move(source), target);
  }
}

void TreeImporter::enter_directory(SharedDirectory parent, std::string path, SourceEntry source,
                                   const TargetEntry& target) {
  Attributes object;
  bool is_new = false;
  if (!target.existing) {
    std::tie(object, is_new) =
        create_or_find_directory(target, "create the target", kInitialDirectoryOptions);
  } else if (target.existing->type == ObjectType::kDirectory) {
    object = *target.existing;
  } else if (state_.options.should_overwrite) {
    state_.wait_for_late_requests();
    unverified_objects_.add_object(target.client, *target.existing);
    object = replace_with_directory(parent->source, target);
    is_new = true;
  } else {
    throw std::runtime_error("the target is not a directory; --overwrite replaces it");
  }
  if (!is_new) object = make_writable(state_, target.client, object);
  if (parent) ++parent->pending_count;
  add_jobs({{std::make_shared<Directory>(std::move(parent), std::move(path), std::move(source),
                                         object.id, is_new),
             ""}});
}

void TreeImporter::finish_directory(BlockingClient& client, const Directory& directory) {
  if (!directory.parent && state_.counters.failed_entry_count == 0)
    unverified_objects_.remove_markers(client);
  if (!directory.is_new && !directory.has_failed_entry) {
    remove_obsolete_temporary_names(client, directory.source, directory.target);
  }
  copy_attributes(state_, client, directory.source.get_attributes(),
                  directory.source.read_xattrs(state_.options.ignored_xattr_names),
                  require_success("read the target", client.get_attributes(directory.target)),
                  directory.is_new);
  ++(directory.is_new ? state_.counters.created_entry_count : state_.counters.existing_entry_count);
}

bool TreeImporter::try_action(const std::string& path, const std::function<void()>& action) {
  try {
    action();
    return true;
  } catch (const std::exception& error) {
    const auto* request_error = dynamic_cast<const RequestError*>(&error);
    if (request_error != nullptr && is_fatal(request_error->get_error())) {
      const std::scoped_lock lock(mutex_);
      if (fatal_error_) return false;
      fatal_error_ = request_error->get_error();
      is_stopping_ = true;
    }
    ++state_.counters.failed_entry_count;
    print_error(fmt::format("{}: {}", escape_name(path), error.what()));
    return false;
  }
}

}  // namespace tetherfs::cli
