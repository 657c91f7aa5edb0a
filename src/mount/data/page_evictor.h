#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include <asio/thread_pool.hpp>

#include "mount/fuse.h"
#include "runtime/event_loop.h"

namespace tetherfs::mount {

// The event loop lowers it if it learns of a truncation meanwhile.
using SharedSize = std::shared_ptr<std::atomic<std::uint64_t>>;

struct Eviction {
  std::uint64_t offset = 0;
  std::uint64_t length = 0;  // 0 extends to the end of the file.
  // read(2) takes its pages before it reads the size. The eviction lasts until none of these
  // threads can be between those steps with an evicted page.
  std::vector<pid_t> reader_threads;
  SharedSize min_size;  // If not null, finally raises the kernel's size of the file to this.
};

// Makes the kernel write back and drop pages. That blocks until the READ and WRITE upcalls on those
// pages are answered, so it runs on other threads. It also makes the kernel forget the file's
// attributes, and ignore those in the reply to every upcall that it has already sent.
class PageEvictor {
 public:
  PageEvictor(runtime::EventLoop& loop, fuse_session& session) : loop_(loop), session_(session) {}

  // `on_finished` runs on the event loop.
  void start(std::vector<fuse_ino_t> nodes, Eviction eviction, runtime::Callback on_finished);

 private:
  static constexpr std::size_t kThreadCount = 8;

  runtime::EventLoop& loop_;
  fuse_session& session_;
  asio::thread_pool threads_{kThreadCount};
};

}  // namespace tetherfs::mount
