// Mounts keep renaming the entries of one directory while others list it with many small reads.
// Each listing must show every entry under exactly one name, and that name must be current.
//
// A snapshot round adds hard links until the directory has two pages. A fault may cost such a
// listing its snapshot, and only the links, which are never renamed, are checked then.

#include <algorithm>
#include <array>
#include <cerrno>

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/limits.h"
#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEntryCount = 24;
constexpr std::size_t kWriterCount = 2;

struct ListingShape {
  std::size_t link_count = 0;
  int renames_per_writer = 0;
  std::size_t buffer_bytes = 0;
  std::chrono::milliseconds max_listing_interval;
};

std::string make_name(std::size_t entry, int version) {
  return fmt::format("{}-version-{}", entry, version);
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
      const bool is_moved_in = get_random().draw_one_in(2);
      inodes_[entry] = caller.create_file(is_moved_in ? Entry{origin, target.name} : target);
      if (is_moved_in) caller.rename({origin, target.name}, target);
    }
  }

  void run() override {
    create_links();
    if (!has_all_links()) return;
    run_writers_and_readers(
        kWriterCount, [this](const Worker& worker) { rename_entries(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          audit(worker.caller);
          worker.random.sleep_up_to(shape_.max_listing_interval);
        });
  }

  void audit(MountCaller& caller) override {
    if (!has_all_links()) return;
    const OpenObject directory = caller.open_directory(directory_);
    std::array<int, kEntryCount> minimums{};
    std::ranges::transform(bounds_, minimums.begin(), &VersionBounds::get_minimum);
    std::array<std::vector<int>, kEntryCount> versions;
    const WallTime start = WallTime::clock::now();
    std::vector<DirectoryEntry> listing = caller.list(directory, shape_.buffer_bytes);
    remove_links(listing);
    if (shape_.link_count > 0) {
      const bool is_exempt = get_context().faults.overlaps_fault(start, WallTime::clock::now());
      get_log().get_state().add_count(is_exempt ? "snapshot_listings_exempt"
                                                : "snapshot_listings_checked");
      if (is_exempt) return;
    }
    for (const DirectoryEntry& listed : listing) {
      const auto entry = static_cast<std::size_t>(parse_leading_number(listed.name));
      const int version = parse_leading_number(listed.name.substr(listed.name.rfind('-') + 1));
      if (listed.name != make_name(entry, version) || entry >= kEntryCount ||
          listed.id != inodes_[entry]) {
        get_log().report_violation("a listing has a wrong entry: " + listed.name, directory_);
      }
      versions[entry].push_back(version);
    }
    for (std::size_t entry = 0; entry < kEntryCount; ++entry) {
      const std::string path = Entry{directory, make_name(entry, minimums[entry])}.get_path();
      if (versions[entry].size() != 1) {
        get_log().report_violation(fmt::format("a listing has entry {} with the versions [{}]",
                                               entry, fmt::join(versions[entry], ", ")),
                                   path);
      }
      check_version(bounds_[entry], minimums[entry], versions[entry].front(), path);
    }
  }

 private:
  [[nodiscard]] bool has_all_links() const {
    return std::ranges::min(next_links_) >= shape_.link_count;
  }

  // This may take longer than a daemon lives, so it resumes after a kill.
  void create_links() {
    const std::stop_token& stop = get_context().stop;
    while (!has_all_links() && !stop.stop_requested()) {
      run_workers(next_links_.size(), [&](const Worker& worker) {
        const OpenObject directory = worker.caller.open_directory(directory_);
        std::size_t& link = next_links_[worker.index];
        for (; link < shape_.link_count && !stop.stop_requested(); link += next_links_.size()) {
          worker.caller.link({directory, make_name(link % kEntryCount, 0)},
                             {directory, fmt::format("link-{}", link)}, {EEXIST});
        }
      });
    }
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
      const std::size_t entry =
          worker.random.draw_below(kEntryCount / kWriterCount) * kWriterCount + worker.index;
      const int version = bounds_[entry].begin_write();
      worker.caller.rename({directory, make_name(entry, version - 1)},
                           {directory, make_name(entry, version)});
      bounds_[entry].raise_minimum(version);
      worker.random.sleep_up_to(20ms);
    }
  }

  const ListingShape shape_;
  std::array<std::size_t, 3> next_links_{0, 1, 2};  // By worker.
  std::string directory_;
  std::array<ObjectId, kEntryCount> inodes_{};
  std::array<VersionBounds, kEntryCount> bounds_;
};

}  // namespace

std::unique_ptr<Round> make_listing_round(const RoundParameters& parameters) {
  return std::make_unique<ListingRound>(parameters, ListingShape{0, 60, 256, 40ms});
}

std::unique_ptr<Round> make_snapshot_round(const RoundParameters& parameters) {
  return std::make_unique<ListingRound>(parameters,
                                        ListingShape{kMaxPageEntries * 9 / 8, 4000, 32768, 1000ms});
}

}  // namespace tetherfs::black_box::mount
