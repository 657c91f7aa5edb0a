#include "chunk/repair/fetch_window.h"

#include <chrono>

#include <gtest/gtest.h>

#include "base/content_limits.h"

namespace tetherfs::chunk {
namespace {

using namespace std::chrono_literals;

TEST(FetchWindowTest, GrowsAlthoughOneSourceHasAHigherLatency) {
  FetchWindow window;
  runtime::MonotonicTime now;
  FetchWindow::Read read;
  for (int index = 0; index < 20; ++index) {
    read = window.try_start_read(now, kMaxChunkBytes).value_or(FetchWindow::Read());
    now += index == 0 ? 1ms : 40ms;
    window.finish_read(now, read, /*has_succeeded=*/true);
  }
  EXPECT_EQ(read.byte_count, kMaxChunkBytes);
}

}  // namespace
}  // namespace tetherfs::chunk
