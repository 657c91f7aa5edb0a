#include "black_box/progress_check.h"

#include <algorithm>
#include <chrono>
#include <functional>
#include <future>
#include <random>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include <fmt/core.h>

#include "base/content_limits.h"
#include "tetherfs/blocking_client.h"

namespace tetherfs::black_box {
namespace {

constexpr std::chrono::seconds kTimeout{30};

void run_concurrently(std::uint32_t count, const std::function<void(std::uint32_t)>& run_step) {
  std::vector<std::future<void>> steps(count);
  for (std::uint32_t index = 0; index < count; ++index) {
    steps[index] = std::async(std::launch::async, run_step, index);
  }
  for (std::future<void>& step : steps) step.get();
}

class ProgressCheck {
 public:
  ProgressCheck(const std::filesystem::path& client_config, std::string condition)
      : client_(client_config, {.timeout = kTimeout}, {.cache_bytes = 0}),
        condition_(std::move(condition)) {}

  void run_operations(std::uint32_t partition_count) {
    std::vector<ObjectId> directories(partition_count);
    run_concurrently(partition_count, [&](std::uint32_t partition) {
      const auto create = [&] {
        return client_.create_directory(kRootId, get_name(partition), {.partition = partition});
      };
      directories[partition] = require_creation(create).id;
    });
    run_concurrently(partition_count,
                     [&](std::uint32_t partition) { transfer_chunk(directories[partition]); });
    run_concurrently(partition_count, [&](std::uint32_t source) {
      run_concurrently(partition_count, [&](std::uint32_t target) {
        move_directory(directories[source], directories[target],
                       fmt::format("{}-{}", source, target));
      });
    });
    run_concurrently(partition_count, [&](std::uint32_t partition) {
      require_success("remove_directory", client_.remove_directory(kRootId, get_name(partition)));
    });
  }

 private:
  template <typename T>
  T require_success(std::string_view operation, Result<T> result) const {
    if (!result) {
      throw ViolationError("availability", fmt::format("{} failed {}: {}", operation, condition_,
                                                       get_message(result.error())));
    }
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // The workloads may have used up the object numbers until their orphans are collected.
  template <typename Create, typename T = std::invoke_result_t<Create>::value_type>
  T require_creation(Create create) const {
    Result<T> result = Error::kNoSpace;
    std::ignore = cluster_test::wait_until(
        [&] {
          result = create();
          return !result.has_error(Error::kNoSpace);
        },
        kTimeout);
    return require_success("a creation", std::move(result));
  }

  [[nodiscard]] std::string get_name(std::uint32_t partition) const {
    return fmt::format("progress-{}-{}", run_id_, partition);
  }

  void transfer_chunk(ObjectId directory) {
    const ObjectId file =
        require_creation([&] { return client_.create_file(directory, "file"); }).attributes.id;
    require_success("write", client_.write(file, 0, std::string(kMaxInlineBytes + 1, 'x')));
    require_success("read_file", client_.read_file(directory, "file"));
    require_success("unlink", client_.unlink(directory, "file"));
  }

  void move_directory(ObjectId source, ObjectId target, const std::string& name) {
    require_creation([&] { return client_.create_directory(source, name); });
    require_success("rename", client_.rename(source, name, target, name));
    require_success("read_directory", client_.read_directory(target, 0, 1));
    require_success("remove_directory", client_.remove_directory(target, name));
  }

  BlockingClient client_;
  std::string condition_;
  unsigned run_id_ = std::random_device()();
};

}  // namespace

void check_progress(const std::filesystem::path& client_config, const AdminClient& admin,
                    const std::string& condition) {
  const nlohmann::json groups = admin.get_status().at("groups");
  const auto partition_count =
      std::count_if(groups.begin(), groups.end(),
                    [](const nlohmann::json& group) { return group.at("kind") == "partition"; });
  ProgressCheck(client_config, condition).run_operations(partition_count);
}

}  // namespace tetherfs::black_box
