// Mounts keep renaming the entries of one directory while others list it with many small reads.
// Each listing must show the names of one instant during the call.
//
// A snapshot round adds hard links until the directory has several pages. If a server fault costs
// such a listing its snapshot while entries are renamed, the listing must fail.

#include <algorithm>
#include <array>
#include <cerrno>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/request_limits.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEntryCount = 24;
constexpr std::size_t kWriterCount = 2;
constexpr std::size_t kMaxConcurrentLinkCount = 256;

struct ListingShape {
  std::size_t link_count = 0;
  int renames_per_writer = 0;
  std::size_t buffer_bytes = 0;
  std::chrono::milliseconds max_listing_interval;
};

std::string make_name(std::size_t entry, int version) {
  return fmt::format("{}-version-{}", entry, version);
}

// Returns the entry of the rename that `writer` makes after `rename_count` others.
std::size_t get_entry(std::size_t writer, int rename_count) {
  return (rename_count * kWriterCount + writer) % kEntryCount;
}

// The listings show whether this succeeded.
Task<void> create_link(Client& client, ObjectId file, ObjectId directory, std::string name) {
  Result<Attributes> result = Error::kOutcomeUnknown;
  while (result.has_error(Error::kOutcomeUnknown)) {
    result = co_await client.create_link({.timeout = std::nullopt}, file, directory, name);
  }
}

class ListingRound final : public Round {
 public:
  ListingRound(const RoundParameters& parameters, const ListingShape& shape)
      : Round(parameters), shape_(shape) {}

  void set_up(MountCaller& caller) override {
    directory_ = create_top_directory(caller);
    const OpenObject directory = caller.open_directory(directory_);
    // Renaming an entry whose file is in another partition takes a transaction.
    const OpenObject origin = caller.open_directory(create_top_directory(caller));
    for (std::size_t entry = 0; entry < kEntryCount; ++entry) {
      const Entry target{directory, make_name(entry, 0)};
      const bool is_moved_in = entry > 0 && get_random().draw_one_in(2);
      inodes_[entry] = caller.create_file(is_moved_in ? Entry{origin, target.name} : target);
      if (is_moved_in) caller.rename({origin, target.name}, target);
    }
    create_links(get_log().get_state().get_client(caller.get_mount_index()), directory.inode);
  }

  void run() override {
    run_writers_and_readers(
        kWriterCount, [this](const Worker& worker) { rename_entries(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          audit(worker.caller);
          if (!is_only_scenario()) worker.random.sleep_up_to(shape_.max_listing_interval);
        });
  }

  void audit(MountCaller& caller) override {
    const OpenObject directory = caller.open_directory(directory_);
    const RenameCounts minimums = get_rename_counts(&VersionBounds::get_minimum);
    const WallTime start = get_wall_time();
    auto listing = caller.list(directory, shape_.buffer_bytes, {EIO});
    if (!listing) return check_failed_listing(start, minimums);
    remove_links(*listing);
    const Versions versions = parse_versions(*listing);
    for (std::size_t writer = 0; writer < kWriterCount; ++writer) {
      check_version(rename_counts_[writer], minimums[writer], count_renames(versions, writer),
                    directory_);
    }
    if (shape_.link_count == 0) return;
    get_log().get_state().add_count("snapshot_listings");
    get_log().get_state().add_count("snapshot_listings_during_faults",
                                    has_fault_since(start) ? 1 : 0);
  }

 private:
  using RenameCounts = std::array<int, kWriterCount>;
  using Versions = std::array<int, kEntryCount>;

  [[nodiscard]] RenameCounts get_rename_counts(int (VersionBounds::*get_bound)() const) const {
    RenameCounts counts{};
    std::ranges::transform(rename_counts_, counts.begin(), get_bound);
    return counts;
  }

  void check_failed_listing(WallTime start, const RenameCounts& minimums) {
    if (shape_.link_count == 0 || !get_context().faults.may_have_lost_snapshot(start) ||
        minimums == get_rename_counts(&VersionBounds::get_maximum)) {
      get_log().report_violation("a listing failed although its snapshot was available",
                                 directory_);
    }
    get_log().get_state().add_count("snapshot_listings_failed");
  }

  Versions parse_versions(const std::vector<DirectoryEntry>& listing) {
    std::array<std::vector<int>, kEntryCount> listed_versions;
    for (const DirectoryEntry& listed : listing) {
      const auto entry = static_cast<std::size_t>(parse_leading_number(listed.name));
      const int version = parse_leading_number(listed.name.substr(listed.name.rfind('-') + 1));
      if (listed.name != make_name(entry, version) || entry >= kEntryCount ||
          listed.id != inodes_[entry]) {
        get_log().report_violation("a listing has a wrong entry: " + listed.name, directory_);
      }
      listed_versions[entry].push_back(version);
    }
    Versions versions{};
    for (std::size_t entry = 0; entry < kEntryCount; ++entry) {
      if (listed_versions[entry].size() != 1) {
        get_log().report_violation(fmt::format("a listing has entry {} with the versions [{}]",
                                               entry, fmt::join(listed_versions[entry], ", ")),
                                   directory_);
      }
      versions[entry] = listed_versions[entry].front();
    }
    return versions;
  }

  // Returns the number of renames by `writer` that `versions` shows. They must be its first ones.
  int count_renames(const Versions& versions, std::size_t writer) {
    Versions expected{};
    int count = 0;
    while (expected[get_entry(writer, count)] < versions[get_entry(writer, count)]) {
      ++expected[get_entry(writer, count++)];
    }
    for (std::size_t entry = writer; entry < kEntryCount; entry += kWriterCount) {
      if (expected[entry] == versions[entry]) continue;
      get_log().report_violation(
          fmt::format("a listing has {}, but lacks an earlier rename of entry {}",
                      make_name(entry, versions[entry]), get_entry(writer, count)),
          directory_);
    }
    return count;
  }

  // A mount makes one link at a time, which would take longer than a short run.
  void create_links(ClientThread& thread, ObjectId directory) const {
    std::vector<std::future<void>> links;
    links.reserve(shape_.link_count);
    for (std::size_t index = 0; index < shape_.link_count; ++index) {
      if (index >= kMaxConcurrentLinkCount) links[index - kMaxConcurrentLinkCount].wait();
      links.push_back(thread.submit([=, file = inodes_[0]](Client& client) {
        return create_link(client, file, directory, fmt::format("link-{}", index));
      }));
    }
    for (const std::future<void>& link : links) link.wait();
  }

  void remove_links(std::vector<DirectoryEntry>& listing) {
    absl::flat_hash_set<std::string> names;
    const std::size_t count = std::erase_if(listing, [&names](const DirectoryEntry& entry) {
      if (!entry.name.starts_with("link-")) return false;
      names.insert(entry.name);
      return true;
    });
    if (count != shape_.link_count || names.size() != count) {
      get_log().report_violation(fmt::format("a listing has {} links with {} names, expected {}",
                                             count, names.size(), shape_.link_count),
                                 directory_);
    }
  }

  void rename_entries(const Worker& worker) {
    const OpenObject directory = worker.caller.open_directory(directory_);
    for (int count = 0; count < shape_.renames_per_writer && !get_context().stop.stop_requested();
         ++count) {
      const std::size_t entry = get_entry(worker.index, count);
      const int version = count / static_cast<int>(kEntryCount / kWriterCount);
      rename_counts_[worker.index].begin_write();
      worker.caller.rename({directory, make_name(entry, version)},
                           {directory, make_name(entry, version + 1)});
      rename_counts_[worker.index].raise_minimum(count + 1);
      worker.random.sleep_up_to(20ms);
    }
  }

  const ListingShape shape_;
  std::string directory_;
  std::array<ObjectId, kEntryCount> inodes_{};
  std::array<VersionBounds, kWriterCount> rename_counts_;
};

}  // namespace

std::unique_ptr<Round> make_listing_round(const RoundParameters& parameters) {
  return std::make_unique<ListingRound>(parameters, ListingShape{0, 60, 256, 40ms});
}

std::unique_ptr<Round> make_snapshot_round(const RoundParameters& parameters) {
  const std::size_t link_count =
      parameters.is_only_scenario ? kMaxPageEntries * 5 : kMaxPageEntries * 9 / 8;
  return std::make_unique<ListingRound>(parameters, ListingShape{link_count, 4000, 32768, 1000ms});
}

}  // namespace tetherfs::black_box::mount
