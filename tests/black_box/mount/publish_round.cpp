// One mount writes temporary files and renames each over the same name, sometimes before closing
// it. Some begin as O_TMPFILE files, and the preload library makes some of the renames.
// Readers on all mounts must always find that name, and read one whole, current version.
// Some read it through a hard link, which only two replacements during the call may refuse.

#include <algorithm>
#include <array>
#include <utility>

#include <fmt/format.h>

#include "black_box/mount/round.h"

namespace tetherfs::black_box::mount {
namespace {

using namespace std::chrono_literals;

constexpr int kVersionCount = 16;

// Mostly inline data, often one chunk, and rarely several.
std::size_t draw_size(Random& random) {
  if (random.draw_one_in(100)) return 4'200'000 + random.draw_below(1'000'000);
  return random.draw_one_in(4) ? 33'000 + random.draw_below(300'000) : 16 + random.draw_below(8000);
}

class PublishRound final : public Round {
 public:
  explicit PublishRound(const RoundParameters& parameters)
      : Round(parameters), content_seed_(parameters.seed) {}

  void set_up(MountCaller& caller) override {
    output_directory_ = create_top_directory(caller);
    staging_directory_ = create_top_directory(caller);
    caller.create_file(get_published_entry(caller), make_content(0));
  }

  void run() override {
    run_writers_and_readers(
        1, [this](const Worker& worker) { publish_versions(worker); }, get_mount_count(),
        [this](const Worker& worker) {
          // As on ext4, the kernel itself fails a link whose source is replaced on the same mount.
          const bool is_on_writer_mount = worker.index == get_mount_count();
          !is_on_writer_mount&& worker.random.draw_one_in(3) ? check_hard_link(worker)
                                                             : audit(worker.caller);
          worker.random.sleep_up_to(10ms);
        });
  }

  void audit(MountCaller& caller) override {
    check_content(caller, get_published_entry(caller), bounds_.get_minimum());
  }

 private:
  void check_hard_link(const Worker& worker) {
    MountCaller& caller = worker.caller;
    const Entry link{caller.get_top(), fmt::format("{}/link-{}", staging_directory_, worker.index)};
    const int minimum = bounds_.get_minimum();
    if (caller.link(get_published_entry(caller), link, {ESTALE}) != 0) {
      if (bounds_.get_maximum() >= minimum + 2) return;
      get_log().report_violation("link gave ESTALE without two replacements", link.name);
    }
    check_content(caller, link, minimum);
    caller.unlink(link);
  }

  void check_content(MountCaller& caller, const Entry& entry, int minimum) {
    const OpenObject file = *caller.open(entry, O_RDONLY);
    const auto content = caller.read_possible_orphan(file);
    if (!content && bounds_.get_maximum() > minimum) return;
    if (!content) get_log().report_violation("the published file is stale", file.path);
    const int version = parse_leading_number(*content);
    const std::string expected = make_content(version);
    if (*content != expected) {
      get_log().report_violation(
          fmt::format("read {} bytes that differ at offset {} from the {} bytes of version {}",
                      content->size(),
                      std::ranges::mismatch(*content, expected).in1 - content->begin(),
                      expected.size(), version),
          file.path);
    }
    check_version(bounds_, minimum, version, file.path);
  }

  [[nodiscard]] Entry get_published_entry(const MountCaller& caller) const {
    return {caller.get_top(), output_directory_ + "/output"};
  }

  // Starts with the version in decimal.
  [[nodiscard]] std::string make_content(int version) const {
    Random random(content_seed_ + version);
    const std::size_t size = draw_size(random);
    return fmt::format("{} {}", version, random.draw_bytes(size));
  }

  void publish_versions(const Worker& worker) {
    MountCaller& caller = worker.caller;
    const std::array directories = {caller.open_directory(output_directory_),
                                    caller.open_directory(staging_directory_)};
    for (int version = 1; version < kVersionCount; ++version) {
      const Entry temporary{directories[worker.random.draw_below(2)], "temporary"};
      const bool is_unnamed = worker.random.draw_one_in(4);
      OpenObject file = is_unnamed ? *caller.open({temporary.directory, "."}, O_WRONLY | O_TMPFILE)
                                   : *caller.open(temporary, O_WRONLY | O_CREAT | O_EXCL);
      const std::string content = make_content(version);
      const std::size_t split = 1 + worker.random.draw_below(content.size() - 1);
      caller.write(file, std::string_view(content).substr(0, split), 0);
      caller.write(file, std::string_view(content).substr(split), static_cast<off_t>(split));
      if (is_unnamed) caller.link_descriptor(file, temporary);
      if (worker.random.draw_one_in(2)) caller.close(std::exchange(file, {}));
      bounds_.begin_write();
      const Entry output{directories[0], "output"};
      if (get_context().has_all_features && worker.random.draw_one_in(2)) {
        caller.rename_with_preload_library(temporary, output);
      } else {
        caller.rename(temporary, output);
      }
      bounds_.raise_minimum(version);
      worker.random.sleep_up_to(40ms);
    }
  }

  std::uint64_t content_seed_;
  std::string output_directory_;
  std::string staging_directory_;
  VersionBounds bounds_;
};

}  // namespace

std::unique_ptr<Round> make_publish_round(const RoundParameters& parameters) {
  return std::make_unique<PublishRound>(parameters);
}

}  // namespace tetherfs::black_box::mount
