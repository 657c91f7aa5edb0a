// Each client writes a temporary file without a flush and renames it over its published name. The
// other clients must always find one whole version there, and none older than one that was
// acknowledged or read.

#include <algorithm>
#include <cstring>
#include <tuple>
#include <utility>

#include <fmt/format.h>

#include "base/content_limits.h"
#include "base/request_limits.h"
#include "base/units.h"
#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"

namespace tetherfs::black_box::library {
namespace {

constexpr std::uint32_t kMaxContentBytes = 256 * kKibibyte;

// Three parts of equal size. The first starts with `version`, and the second is all zeros.
std::string generate_content(std::uint64_t version) {
  simulation::Random random(version);
  const std::size_t part_size =
      sizeof(version) + random.generate_below(random.choose_value({1000UL, 2 * kMaxInlineBytes}));
  std::string content = random.generate_bytes(3 * part_size);
  std::memcpy(content.data(), &version, sizeof(version));
  content.replace(part_size, part_size, part_size, '\0');
  return content;
}

struct PublishedName {
  std::string name;
  std::uint64_t min_version = 0;  // The newest that was acknowledged or read.
  Transcript transcript;
};

class PublicationChecker {
 public:
  explicit PublicationChecker(Checker& checker)
      : checker_(checker), directory_(checker.get_directory().get_id()) {}

  Task<void> create_names() {
    temporary_directories_ = co_await checker_.create_directories(checker_.get_directory(), 4);
    temporary_directories_.push_back(directory_);
    for (std::size_t index = 0; index < checker_.get_client_count(); ++index) {
      names_.push_back({.name = checker_.generate_name("published")});
      const Attributes file = co_await checker_.create_file(directory_, names_.back().name);
      Result<Attributes> written = Error::kOutcomeUnknown;
      while (written.has_error(Error::kOutcomeUnknown)) {
        written = co_await checker_.get_client(0).write(context_, file.id, 0, generate_content(0),
                                                        Via::kHandle);
      }
    }
  }

  Task<void> run_worker(std::size_t client_index) {
    for (std::uint64_t version = 1; checker_.is_running(); ++version) {
      co_await publish_version(client_index, version);
      for (int count = 0; count < 3; ++count) {
        co_await read_version(client_index, checker_.get_random().choose_element(names_));
      }
      co_await list_names(client_index);
      co_await checker_.wait_think_time();
    }
  }

 private:
  Task<void> publish_version(std::size_t client_index, std::uint64_t version) {
    Client& client = checker_.get_client(client_index);
    PublishedName& published = names_[client_index];
    const auto expect_success = [&](std::string_view call, auto task) {
      return published.transcript.expect_success(
          checker_, client_index, fmt::format("{} of version {}", call, version), std::move(task));
    };
    const WallTime start = get_wall_time();
    const ObjectId directory = checker_.get_random().choose_element(temporary_directories_);
    const std::string name = checker_.generate_name("temporary");
    const auto created =
        co_await expect_success("create_file", client.create_file(context_, directory, name, {}));
    if (!created) co_return;

    const std::string content = generate_content(version);
    const std::size_t part_size = content.size() / 3;
    std::unique_ptr<File> file = client.open_file(created->attributes, std::nullopt);
    for (const std::size_t offset : {2 * part_size, 0UL}) {
      // A failure must make the rename fail.
      std::ignore = co_await file->write(context_, offset, content.substr(offset, part_size));
    }
    if (checker_.get_random().generate_bool(0.5)) file.reset();
    if (co_await expect_success("rename",
                                rename_with_retry(client, directory, name, published.name))) {
      published.min_version = std::max(published.min_version, version);
      checker_.add_count_since("versions", start);
    }
  }

  // A timeout may interrupt the flush or the rename. The writes must remain buffered, and
  // Error::kUnavailable must leave the source name in place.
  Task<Result<void>> rename_with_retry(Client& client, ObjectId directory, std::string source,
                                       std::string target) {
    const Context first_context{.timeout = checker_.get_random().choose_value({2ms, 50ms, 300ms})};
    const auto first = co_await client.rename(first_context, directory, source, directory_, target,
                                              RenameMode::kReplace);
    const bool is_unknown = first.has_error(Error::kOutcomeUnknown);
    if (!is_unknown && !first.has_error(Error::kUnavailable)) co_return first;
    checker_.add_count("renames_repeated_after_timeout");
    const auto second = co_await client.rename(context_, directory, source, directory_, target,
                                               RenameMode::kReplace);
    co_return is_unknown&& second.has_error(Error::kNotFound) ? Result<void>() : second;
  }

  Task<Result<std::string>> read_content(Client& client, std::string name) {
    if (checker_.get_random().generate_bool(0.5)) {
      const auto content = co_await client.read_file(context_, directory_, name);
      if (!content) co_return content.error();
      co_return content->data;
    }
    const auto attributes =
        co_await client.lookup_path(context_, checker_.get_directory().get_path() + "/" + name);
    if (!attributes) co_return attributes.error();
    co_return co_await client.open_file(*attributes, std::nullopt)
        ->read(context_, 0, kMaxContentBytes);
  }

  Task<void> read_version(std::size_t client_index, PublishedName& published) {
    const WallTime start = get_wall_time();
    const std::uint64_t min_version = published.min_version;
    const auto content = co_await read_content(checker_.get_client(client_index), published.name);
    // A replaced file is kept only for a client that reaches its partition within the grace period.
    if (content.has_error(Error::kStale) &&
        get_wall_time() - start >= checker_.get_context().orphan_grace) {
      co_return;
    }
    checker_.add_count_since("reads", start);
    std::uint64_t version = 0;
    if (content) std::memcpy(&version, content->data(), std::min(sizeof(version), content->size()));
    if (content && version >= min_version && *content == generate_content(version)) {
      published.min_version = std::max(published.min_version, version);
      co_return;
    }
    published.transcript.add_line(
        client_index, start, fmt::format("read of {}", published.name),
        content ? fmt::format("{} bytes of version {}", content->size(), version)
                : std::string(get_message(content.error())));
    published.transcript.report_violation(
        checker_, fmt::format("expected the whole content of version {} or later", min_version));
  }

  // A listing with attributes reads the objects of other partitions after the entries.
  Task<void> list_names(std::size_t client_index) {
    const WallTime start = get_wall_time();
    const auto entries = co_await checker_.get_client(client_index)
                             .lookup_entries(context_, directory_, 0, kMaxPageEntries);
    for (PublishedName& published : names_) {
      const auto get_name = [](const EntryWithAttributes& listed) { return listed.entry.name; };
      if (entries && std::ranges::count(*entries, published.name, get_name) == 1) continue;
      published.transcript.add_line(client_index, start, "lookup_entries",
                                    entries ? "other names" : get_message(entries.error()));
      published.transcript.report_violation(checker_,
                                            fmt::format("{} must be listed once", published.name));
    }
  }

  Checker& checker_;
  const ObjectId directory_;
  const Context context_ = make_unlimited_context();
  std::vector<ObjectId> temporary_directories_;
  std::vector<PublishedName> names_;  // By the index of the writing client.
};

}  // namespace

Task<void> check_publication(Checker& checker) {
  PublicationChecker publications(checker);
  co_await publications.create_names();
  co_await checker.run_workers([&](std::size_t index) { return publications.run_worker(index); });
}

}  // namespace tetherfs::black_box::library
