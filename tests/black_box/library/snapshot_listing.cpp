// Clients rename entries of a large directory while others list it in many pages.

#include <cstdint>
#include <utility>

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "black_box/library/promises.h"
#include "black_box/library/transcript.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box::library {
namespace {

// Servers keep snapshots only of directories with at least 1024 entries.
constexpr std::size_t kEntryCount = 1100;
constexpr std::uint32_t kPageEntryCount = 100;

// The entry with index I is named "I.VERSION", and each rename increments its version.
struct EntryVersions {
  std::uint64_t acknowledged = 0;
  std::uint64_t sent = 0;
};

std::string format_name(std::size_t index, std::uint64_t version) {
  return fmt::format("{}.{}", index, version);
}

class ListingChecker {
 public:
  explicit ListingChecker(Checker& checker)
      : checker_(checker), directory_(checker.get_directory().get_id()) {}

  // The entries are hard links, which use up no object numbers.
  Task<void> create_entries() {
    const ObjectId file = (co_await checker_.create_file(directory_, format_name(0, 0))).id;
    std::vector<Task<void>> links;
    for (std::size_t index = 1; index < kEntryCount; ++index) {
      links.push_back(create_link(file, format_name(index, 0)));
    }
    co_await runtime::when_all(checker_.get_loop(), std::move(links));
  }

  Task<void> run_worker(std::size_t client_index) {
    std::vector<Task<void>> tasks;
    tasks.push_back(rename_entries(client_index));
    tasks.push_back(list_repeatedly(client_index));
    return runtime::when_all(checker_.get_loop(), std::move(tasks));
  }

 private:
  struct Listing {
    std::size_t client_index = 0;
    WallTime start;
    std::vector<EntryVersions> versions_at_start;
    std::vector<std::vector<std::uint64_t>> listed_versions{kEntryCount};
  };

  Task<void> create_link(ObjectId file, std::string name) {
    Client& client = checker_.get_client(0);
    Result<Attributes> result = Error::kOutcomeUnknown;
    while (result.has_error(Error::kOutcomeUnknown)) {
      result = co_await client.create_link(context_, file, directory_, name);
    }
  }

  Task<void> rename_entries(std::size_t client_index) {
    Client& client = checker_.get_client(client_index);
    while (checker_.is_running()) {
      co_await checker_.wait_think_time();
      const std::size_t index = checker_.get_random().generate_below(kEntryCount);
      EntryVersions& versions = versions_[index];
      if (versions.sent != versions.acknowledged) continue;
      const std::string source = format_name(index, versions.sent);
      const std::string target = format_name(index, ++versions.sent);
      if (co_await transcripts_[index].expect_success(
              checker_, client_index, fmt::format("rename({}, {})", source, target),
              client.rename(context_, directory_, source, directory_, target,
                            RenameMode::kNoReplace))) {
        ++versions.acknowledged;
      }
    }
  }

  Task<void> list_repeatedly(std::size_t client_index) {
    while (checker_.is_running()) {
      co_await list_directory(client_index);
      for (int count = 0; count < 8; ++count) co_await checker_.wait_think_time();
    }
  }

  // Reads no more than one page ahead, and slowly, so that faults fall between the pages.
  Task<void> list_directory(std::size_t client_index) {
    Listing listing{client_index, get_wall_time(), versions_};
    const std::unique_ptr<DirectoryReader> reader =
        checker_.get_client(client_index)
            .open_directory(context_, directory_,
                            {.max_page_entries = kPageEntryCount, .max_read_ahead_bytes = 0});
    for (bool is_last = false; !is_last;) {
      const auto page = co_await reader->read_page();
      if (page.has_error(Error::kSnapshotLost) &&
          checker_.get_context().faults.may_have_lost_snapshot(listing.start)) {
        co_return checker_.add_count("lost_snapshots");
      }
      if (!page) {
        checker_.report_violation(fmt::format("read_page -> {}", get_message(page.error())));
        co_return;
      }
      for (const DirectoryEntry& entry : page->entries) {
        const std::pair<std::string, std::string> parts = absl::StrSplit(entry.name, '.');
        listing.listed_versions.at(std::stoul(parts.first)).push_back(std::stoull(parts.second));
      }
      is_last = page->is_last;
      co_await runtime::sleep_for(checker_.get_loop(), 10ms);
    }
    check_listing(listing);
  }

  void check_listing(const Listing& listing) {
    checker_.add_count_since("snapshots", listing.start);
    for (std::size_t index = 0; index < kEntryCount; ++index) {
      const std::uint64_t min_version = listing.versions_at_start[index].acknowledged;
      const std::uint64_t max_version = versions_[index].sent;
      if (min_version != max_version) {
        checker_.add_count("renames_during_snapshots");
      }
      const std::vector<std::uint64_t>& listed = listing.listed_versions[index];
      if (listed.size() == 1 && listed[0] >= min_version && listed[0] <= max_version) continue;
      transcripts_[index].add_line(listing.client_index, listing.start, "listing",
                                   fmt::format("versions [{}]", fmt::join(listed, ", ")));
      transcripts_[index].report_violation(
          checker_, fmt::format("entry {} must be listed once, with a version from {} to {}", index,
                                min_version, max_version));
    }
  }

  Checker& checker_;
  const ObjectId directory_;
  const Context context_ = make_unlimited_context();
  std::vector<EntryVersions> versions_{kEntryCount};
  std::vector<Transcript> transcripts_{kEntryCount};
};

}  // namespace

Task<void> check_snapshot_listing(Checker& checker) {
  ListingChecker listings(checker);
  co_await listings.create_entries();
  co_await checker.run_workers([&](std::size_t index) { return listings.run_worker(index); });
}

}  // namespace tetherfs::black_box::library
