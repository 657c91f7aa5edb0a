// Fails a process that would exit successfully with outputs that it has not finished.
#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "base/check.h"
#include "tetherfs/tetherfs.h"

namespace {

std::atomic<int> unfinished_output_count = 0;

void replace_successful_status(int status, void* /*argument*/) {
  const int output_count = unfinished_output_count;
  if (static_cast<unsigned char>(status) != 0 || output_count <= 0) return;
  (void)std::fprintf(stderr, "tetherfs: exit status %d, because of unpublished outputs: %d\n",
                     TETHERFS_UNFINISHED_OUTPUT_STATUS, output_count);
  // glibc continues with the remaining handlers, and uses the status of the last call.
  std::exit(TETHERFS_UNFINISHED_OUTPUT_STATUS);
}

}  // namespace

void tetherfs_add_unfinished_outputs(int count) {
  static std::once_flag has_handlers;
  std::call_once(has_handlers, [] {
    tetherfs::check(on_exit(replace_successful_status, nullptr) == 0 &&
                        pthread_atfork(nullptr, nullptr, [] { unfinished_output_count = 0; }) == 0,
                    "glibc registers the handlers of exit and fork");
  });
  unfinished_output_count += count;
}
