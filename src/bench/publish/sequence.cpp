#include "bench/publish/sequence.h"

#include <algorithm>
#include <optional>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <fmt/compile.h>

#include "bench/checks.h"

namespace tetherfs::bench {
namespace {

constexpr std::string_view kNamePrefix = "result-";
constexpr std::string_view kTemporarySuffix = ".tmp";
constexpr std::string_view kResultSuffix = ".bam";

// A name of one publisher in the output directory.
struct OutputName {
  std::uint64_t serial = 0;
  bool is_temporary = false;

  bool operator==(const OutputName&) const = default;
};

struct ListedName {
  OutputName name;
  std::size_t page_index = 0;
};

constexpr std::size_t kMaxLiveNames = kRetainedResults + 1;
using OutputNames = absl::InlinedVector<OutputName, kMaxLiveNames>;
using ListedNames = absl::InlinedVector<ListedName, kMaxLiveNames>;

std::string format_name(std::size_t publisher, OutputName name) {
  return fmt::format(FMT_COMPILE("{}{}-{}{}"), kNamePrefix, publisher, name.serial,
                     name.is_temporary ? kTemporarySuffix : kResultSuffix);
}

// Returns the values of progress at which `name` exists.
ProgressRange get_lifetime(OutputName name) {
  if (name.is_temporary) {
    return {get_progress_after_create(name.serial), get_progress_after_rename(name.serial) - 1};
  }
  return {get_progress_after_rename(name.serial),
          get_progress_after_removal(name.serial + kRetainedResults) - 1};
}

// Returns the names that exist throughout `range`.
OutputNames get_live_names(ProgressRange range) {
  const std::uint64_t newest_serial = range.first / get_progress_after_removal(0);
  OutputNames names;
  for (std::uint64_t serial = newest_serial - std::min(newest_serial, kRetainedResults);
       serial <= newest_serial; ++serial) {
    for (const OutputName name : {OutputName{serial, false}, OutputName{serial, true}}) {
      const ProgressRange lifetime = get_lifetime(name);
      const bool is_in_output = !name.is_temporary || !is_staged(serial);
      if (is_in_output && lifetime.first <= range.first && range.last <= lifetime.last) {
        names.push_back(name);
      }
    }
  }
  return names;
}

// The part of a listing that belongs to one publisher.
class PublisherListing {
 public:
  PublisherListing(const Directory& directory, std::size_t publisher, ProgressRange range)
      : directory_(directory), publisher_(publisher), range_(range), page_range_(range) {}

  void add_name(OutputName name, std::size_t page_index) {
    const ProgressRange lifetime = get_lifetime(name);
    if (lifetime.last < range_.first) fail(name, "is listed after its rename or removal");
    if (lifetime.first > range_.last) fail(name, "is listed before its creation");

    if (!names_.empty() && names_.back().page_index != page_index) page_range_ = range_;
    for (const ListedName& other : names_) {
      if (other.page_index != page_index) continue;
      const ProgressRange other_lifetime = get_lifetime(other.name);
      if (other.name == name) fail(name, "is listed twice");
      if (other_lifetime.last < lifetime.first || lifetime.last < other_lifetime.first) {
        fail(name, fmt::format("is listed together with {}, but they never existed together",
                               format_name(publisher_, other.name)));
      }
    }
    page_range_ = {std::max(page_range_.first, lifetime.first),
                   std::min(page_range_.last, lifetime.last)};
    names_.push_back({name, page_index});
  }

  void check_stable_names() const {
    for (const OutputName name : get_live_names(range_)) {
      const auto count = std::ranges::count(names_, name, &ListedName::name);
      if (count != 1) fail(name, count == 0 ? "is not listed" : "is listed twice");
    }
  }

  // Every listed name exists throughout page_range_, so comparing counts suffices.
  void check_snapshot() const {
    for (Progress progress = page_range_.first; progress <= page_range_.last; ++progress) {
      if (get_live_names({progress, progress}).size() == names_.size()) return;
    }
    throw Violation(directory_.path,
                    "the snapshot omits a name of publisher {}, whose progress was {} to {}",
                    publisher_, page_range_.first, page_range_.last);
  }

 private:
  [[noreturn]] void fail(OutputName name, std::string_view problem) const {
    throw Violation(directory_.path, "{} {}", format_name(publisher_, name), problem);
  }

  const Directory& directory_;
  std::size_t publisher_;
  ProgressRange range_;
  ProgressRange page_range_;  // The part of range_ in which all names of the last page exist.
  ListedNames names_;
};

}  // namespace

std::string get_temporary_name(std::size_t publisher, std::uint64_t serial) {
  return format_name(publisher, {.serial = serial, .is_temporary = true});
}

std::string get_result_name(std::size_t publisher, std::uint64_t serial) {
  return format_name(publisher, {.serial = serial, .is_temporary = false});
}

void check_output_listing(const Directory& directory, const Listing& listing,
                          std::span<const ProgressRange> ranges) {
  std::vector<PublisherListing> publishers;
  publishers.reserve(ranges.size());
  for (const ProgressRange& range : ranges) {
    publishers.emplace_back(directory, publishers.size(), range);
  }
  for (std::size_t page_index = 0; page_index < listing.pages.size(); ++page_index) {
    for (const DirectoryEntry& entry : listing.pages[page_index]) {
      std::string_view rest = entry.name;
      const std::optional<std::uint64_t> publisher = consume_number(rest, kNamePrefix);
      const std::optional<std::uint64_t> serial = consume_number(rest, "-");
      if (!publisher || !serial || *publisher >= publishers.size() ||
          !(rest == kResultSuffix || (rest == kTemporarySuffix && !is_staged(*serial)))) {
        throw Violation(directory.path, "{} is listed but does not exist", entry.name);
      }
      publishers[*publisher].add_name({*serial, rest == kTemporarySuffix}, page_index);
    }
  }
  for (const PublisherListing& publisher : publishers) {
    publisher.check_stable_names();
    if (listing.is_snapshot) publisher.check_snapshot();
  }
}

}  // namespace tetherfs::bench
