#include "runtime/threads/thread_main.h"

#include <pthread.h>

#include <cstdlib>
#include <exception>

#include "base/logger.h"

namespace tetherfs::runtime {

void set_thread_name(const std::string& name) {
  constexpr std::size_t kMaxThreadNameBytes = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxThreadNameBytes).c_str());
}

void run_or_exit(absl::FunctionRef<void()> function) {
  try {
    function();
  } catch (const std::exception& exception) {
    get_logger().critical("stopping the process: {}", exception.what());
    spdlog::default_logger()->flush();
    // Other threads are running, so static destructors must not.
    std::_Exit(EXIT_FAILURE);
  }
}

}  // namespace tetherfs::runtime
