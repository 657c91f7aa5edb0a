#include "base/logger.h"

#include <memory>
#include <tuple>

#include <spdlog/sinks/stdout_sinks.h>

namespace tetherfs {
namespace {

// The loggers must outlive a client with static storage duration.
[[gnu::constructor(101)]] void create_loggers() { std::ignore = get_logger().level(); }

}  // namespace

spdlog::logger& get_logger() {
  spdlog::logger* default_logger = spdlog::default_logger_raw();
  if (default_logger != nullptr && !default_logger->name().empty()) return *default_logger;
  static spdlog::logger error_logger("tetherfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  if (default_logger != nullptr) error_logger.set_level(default_logger->level());
  return error_logger;
}

}  // namespace tetherfs
