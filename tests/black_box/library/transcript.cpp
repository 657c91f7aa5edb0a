#include "black_box/library/transcript.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

namespace tetherfs::black_box::library {
namespace {

constexpr std::size_t kMaxLineCount = 12;
// The first lines tell how the subject was made, so they are kept.
constexpr std::ptrdiff_t kKeptLineCount = 5;

std::string format_client(std::size_t index) {
  if (index == kSeparateClient) return "another client";
  const int server = get_pinned_server(index);
  return server == 0 ? fmt::format("client {}", index)
                     : fmt::format("client {} at server {}", index, server);
}

}  // namespace

std::string format_time(WallTime time) {
  return fmt::format("{:%T}.{:03}", fmt::gmtime(time), time.time_since_epoch() / 1ms % 1000);
}

void Transcript::add_line(std::size_t client_index, WallTime start, std::string_view call,
                          std::string_view result) {
  if (lines_.size() == kMaxLineCount) lines_.erase(lines_.begin() + kKeptLineCount);
  lines_.push_back(fmt::format("[{}, {}] {}: {} -> {}", format_time(start),
                               format_time(get_wall_time()), format_client(client_index), call,
                               result));
}

void Transcript::report_violation(const Checker& checker, std::string_view reason) const {
  checker.report_violation(fmt::format("{}:\n  {}\n", reason, fmt::join(lines_, "\n  ")));
}

}  // namespace tetherfs::black_box::library
