#include "runtime/descriptor_limit.h"

#include <chrono>
#include <mutex>
#include <thread>

#include <spdlog/spdlog.h>

namespace tetherfs::runtime {

bool pause_if_descriptor_shortage(std::error_code error) {
  constexpr std::chrono::milliseconds kRetryDelay(10);
  if (!is_descriptor_shortage(error)) return false;
  static std::once_flag is_logged;
  std::call_once(is_logged, [&] {
    spdlog::error("waiting for a descriptor: {}; the limit (RLIMIT_NOFILE) is {}", error.message(),
                  get_descriptor_limit());
  });
  std::this_thread::sleep_for(kRetryDelay);
  return true;
}

}  // namespace tetherfs::runtime
