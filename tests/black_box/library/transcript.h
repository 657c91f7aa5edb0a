#pragma once

#include <cstddef>
#include <deque>
#include <limits>
#include <string>
#include <string_view>
#include <utility>

#include "black_box/library/checker.h"
#include "verify/call_recorder.h"
#include "verify/history_format.h"

namespace tetherfs::black_box::library {

// The client index of a client that is not one of the checker's.
inline constexpr std::size_t kSeparateClient = std::numeric_limits<std::size_t>::max();

// Returns the time of day in UTC, with milliseconds.
[[nodiscard]] std::string format_time(WallTime time);

// The latest calls that concern one subject, which a violation prints.
class Transcript {
 public:
  // Awaits `task`, and adds a line with its interval, `call` and its result.
  template <typename T>
  Task<Result<T>> record_call(std::size_t client_index, std::string call, Task<Result<T>> task) {
    const WallTime start = get_wall_time();
    Result<T> result = co_await task;
    add_line(client_index, start, call, verify::format_result(verify::to_reply(result)));
    co_return result;
  }

  // Like record_call, for a call without a timeout. Reports any error that is no permitted failure.
  template <typename T>
  Task<Result<T>> expect_success(Checker& checker, std::size_t client_index, std::string call,
                                 Task<Result<T>> task) {
    const WallTime start = get_wall_time();
    Result<T> result = co_await record_call(client_index, std::move(call), std::move(task));
    if (result) co_return result;
    if (std::is_same_v<T, CreateResult>
            ? checker.is_permitted_creation_failure(result.error(), start)
            : checker.is_permitted_failure(result.error(), start)) {
      checker.add_count(result.has_error(Error::kNoSpace) ? "no_space" : "unknown_outcomes");
    } else {
      report_violation(checker, "the last call must succeed");
    }
    co_return result;
  }

  void add_line(std::size_t client_index, WallTime start, std::string_view call,
                std::string_view result);
  void report_violation(const Checker& checker, std::string_view reason) const;

 private:
  std::deque<std::string> lines_;
};

}  // namespace tetherfs::black_box::library
