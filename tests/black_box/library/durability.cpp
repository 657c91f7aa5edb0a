// Each client keeps files of all ages, each the result of several acknowledged changes. A file is
// verified at random times, before it is replaced, and at the end.

#include <optional>
#include <utility>

#include <fmt/format.h>

#include "base/content_limits.h"
#include "base/units.h"
#include "black_box/library/promises.h"
#include "black_box/library/retention.h"
#include "black_box/library/transcript.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kDirectoryCount = 16;
constexpr std::size_t kLevelSize = 4;
constexpr std::size_t kInitialBytes = 100;
constexpr std::size_t kFragmentBytes = 12 * kKibibyte;
constexpr const char* kXattrName = "user.name";

struct EntryName {
  ObjectId directory{};
  std::string name;
};

struct StoredFile {
  [[nodiscard]] std::string generate_content() const {
    return simulation::Random(content_seed).generate_bytes(size);
  }

  std::uint64_t content_seed = 0;
  std::size_t size = 0;
  EntryName entry;
  // The name before the rename, and that of the file which this one replaced in its slot.
  std::vector<EntryName> absent_entries;
  Attributes attributes;  // From the last write.
  WallTime start;
  Transcript transcript;
};

class FileLedger {
 public:
  FileLedger(Checker& checker, std::size_t client_index, const std::vector<ObjectId>& directories)
      : checker_(checker),
        client_index_(client_index),
        client_(checker.get_client(client_index)),
        directories_(directories) {}

  Task<void> run() {
    simulation::Random& random = checker_.get_random();
    while (checker_.is_running()) {
      co_await replace_file(files_[choose_replaced_slot(random, kLevelSize)]);
      if (auto& file = random.choose_element(files_)) co_await verify_file(*file);
      co_await checker_.wait_think_time();
    }
    for (std::optional<StoredFile>& file : files_) {
      if (!file) continue;
      co_await verify_file(*file);
      checker_.add_count("files_verified_at_end");
    }
  }

 private:
  template <typename T>
  Task<Result<T>> expect_success(StoredFile& file, std::string call, Task<Result<T>> task) {
    return file.transcript.expect_success(checker_, client_index_, std::move(call),
                                          std::move(task));
  }

  [[nodiscard]] EntryName generate_entry() {
    return {checker_.get_random().choose_element(directories_), checker_.generate_name("file")};
  }

  [[nodiscard]] std::size_t choose_size() const {
    simulation::Random& random = checker_.get_random();
    const std::size_t min_size = random.generate_bool(0.002) ? kMaxChunkBytes
                                 : random.generate_bool(0.4) ? kMaxInlineBytes
                                                             : 0;
    return min_size + kInitialBytes + random.generate_between<std::size_t>(1, 4 * kKibibyte);
  }

  Task<void> replace_file(std::optional<StoredFile>& slot) {
    StoredFile file{.content_seed = checker_.get_random().generate_bits(),
                    .size = choose_size(),
                    .entry = generate_entry(),
                    .start = get_wall_time()};
    if (std::optional<StoredFile> old = std::exchange(slot, std::nullopt)) {
      co_await verify_file(*old);
      if (co_await expect_success(
              file, fmt::format("unlink({})", old->entry.name),
              client_.unlink(context_, old->entry.directory, old->entry.name))) {
        file.absent_entries.push_back(old->entry);
      }
    }
    if (!co_await store_file(file)) co_return;
    checker_.add_count_since(file.size > kMaxInlineBytes ? "chunked_files" : "inline_files",
                             file.start);
    slot = std::move(file);
  }

  Task<bool> store_file(StoredFile& file) {
    const std::string content = file.generate_content();
    const EntryName temporary = generate_entry();
    file.absent_entries.push_back(temporary);
    const auto created =
        co_await expect_success(file, fmt::format("create_file({})", temporary.name),
                                client_.create_file(context_, temporary.directory, temporary.name,
                                                    {.content = content.substr(0, kInitialBytes)}));
    if (!created) co_return false;
    const ObjectId id = created->attributes.id;
    if (!co_await write_content(file, id, content)) co_return false;
    if (!co_await expect_success(file, "set_xattr",
                                 client_.set_xattr(context_, id, kXattrName, file.entry.name,
                                                   XattrCondition::kNone, Via::kHandle))) {
      co_return false;
    }
    co_return (co_await expect_success(
                   file, fmt::format("rename to {}", file.entry.name),
                   client_.rename(context_, temporary.directory, temporary.name,
                                  file.entry.directory, file.entry.name, RenameMode::kNoReplace)))
        .has_value();
  }

  // Sometimes writes a large file in inline fragments, which the servers later compact into a
  // chunk.
  Task<bool> write_content(StoredFile& file, ObjectId id, const std::string& content) {
    const bool is_fragmented =
        file.size < kMaxChunkBytes && checker_.get_random().generate_bool(0.3);
    const std::size_t write_size = is_fragmented ? kFragmentBytes : file.size;
    for (std::size_t offset = kInitialBytes; offset < file.size; offset += write_size) {
      const auto written = co_await expect_success(
          file, fmt::format("write at {}", offset),
          client_.write(context_, id, offset, content.substr(offset, write_size), Via::kHandle));
      if (!written) co_return false;
      file.attributes = *written;
    }
    co_return true;
  }

  Task<void> verify_file(StoredFile& file) {
    const auto content = co_await expect_success(
        file, "read_file", client_.read_file(context_, file.entry.directory, file.entry.name));
    if (!content) co_return;
    Attributes expected = file.attributes;
    expected.change_time = content->attributes.change_time;
    if (content->attributes != expected || content->data != file.generate_content()) {
      file.transcript.report_violation(checker_, "the file differs from what was acknowledged");
    }
    const auto value = co_await expect_success(
        file, "get_xattr", client_.get_xattr(context_, expected.id, kXattrName, Via::kHandle));
    if (value && *value != file.entry.name) {
      file.transcript.report_violation(checker_, "the extended attribute has another value");
    }
    for (const auto& [directory, name] : file.absent_entries) {
      const auto entry =
          co_await file.transcript.record_call(client_index_, fmt::format("lookup_entry({})", name),
                                               client_.lookup_entry(context_, directory, name));
      if (!entry.has_error(Error::kNotFound)) {
        file.transcript.report_violation(checker_, "a removed name must not be found");
      }
    }
    checker_.add_count("verifications");
    if (checker_.get_context().faults.overlaps_fault(file.start, get_wall_time())) {
      checker_.add_count("verifications_after_faults");
    }
  }

  Checker& checker_;
  const std::size_t client_index_;
  Client& client_;
  const std::vector<ObjectId>& directories_;
  const Context context_ = make_unlimited_context();
  std::vector<std::optional<StoredFile>> files_{kRetentionLevelCount * kLevelSize};
};

Task<void> run_worker(Checker& checker, std::size_t client_index,
                      const std::vector<ObjectId>& directories) {
  co_await FileLedger(checker, client_index, directories).run();
}

}  // namespace

Task<void> check_durability(Checker& checker) {
  const std::vector<ObjectId> directories =
      co_await checker.create_directories(checker.get_directory(), kDirectoryCount);
  co_await checker.run_workers(
      [&](std::size_t index) { return run_worker(checker, index, directories); });
}

}  // namespace tetherfs::black_box::library
