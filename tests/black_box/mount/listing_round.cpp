// Mounts keep renaming the entries of one directory while others list it with many small reads.
// Each listing must show every entry under exactly one name, and that name must be current.

#include <array>
#include <cstdio>

#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kEntryCount = 24;
constexpr std::size_t kWriterCount = 2;
constexpr int kRenamesPerWriter = 60;
constexpr std::size_t kListingBufferBytes = 256;

std::string make_name(std::size_t entry, int version) {
  return fmt::format("entry-{}-version-{}", entry, version);
}

class ListingRound final : public Round {
 public:
  explicit ListingRound(const RoundParameters& parameters)
      : Round(parameters, promises::kAtomicRename) {}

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
    run_writers_and_readers(
        kWriterCount, [this](const Worker& worker) { rename_entries(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          audit(worker.caller);
          worker.random.sleep_up_to(40ms);
        });
  }

  void audit(MountCaller& caller) override {
    const OpenObject directory = caller.open_directory(directory_);
    std::array<int, kEntryCount> minimums{};
    std::ranges::transform(bounds_, minimums.begin(), &VersionBounds::get_minimum);
    std::array<std::vector<int>, kEntryCount> versions;
    for (const DirectoryEntry& listed : caller.list(directory, kListingBufferBytes)) {
      std::size_t entry = 0;
      int version = 0;
      if (std::sscanf(listed.name.c_str(), "entry-%zu-version-%d", &entry, &version) != 2 ||
          entry >= kEntryCount || listed.id != inodes_[entry]) {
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
  void rename_entries(const Worker& worker) {
    const OpenObject directory = worker.caller.open_directory(directory_);
    for (int count = 0; count < kRenamesPerWriter; ++count) {
      const std::size_t entry =
          worker.random.draw_below(kEntryCount / kWriterCount) * kWriterCount + worker.index;
      const int version = bounds_[entry].begin_write();
      worker.caller.rename({directory, make_name(entry, version - 1)},
                           {directory, make_name(entry, version)});
      bounds_[entry].raise_minimum(version);
      worker.random.sleep_up_to(20ms);
    }
  }

  std::string directory_;
  std::array<ObjectId, kEntryCount> inodes_{};
  std::array<VersionBounds, kEntryCount> bounds_;
};

}  // namespace

std::unique_ptr<Round> make_listing_round(const RoundParameters& parameters) {
  return std::make_unique<ListingRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
