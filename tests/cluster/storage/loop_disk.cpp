#include "cluster/storage/loop_disk.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <cstdint>
#include <stdexcept>
#include <system_error>
#include <utility>

#include <fmt/format.h>

#include "cluster/support/process.h"
#include "cluster/support/test_cluster.h"
#include "runtime/disk/posix_disk.h"

namespace tetherfs::cluster_test {
namespace {

namespace fs = std::filesystem;

// EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, which older kernel headers lack.
constexpr auto kShutdownRequest = _IOR('X', 125, std::uint32_t);
constexpr std::uint32_t kWithoutLogFlush = 2;

void run_tool(const Arguments& arguments) {
  const CommandResult result = run_command(arguments);
  if (result.exit_status == 0) return;
  throw std::runtime_error(fmt::format("{}: {}", fmt::join(arguments, " "), result.error_output));
}

}  // namespace

bool prepare_loop_disks() {
  if (::unshare(CLONE_NEWNS) != 0 ||
      ::mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) != 0) {
    return false;
  }
  try {
    const TemporaryDirectory directory;
    const LoopDisk disk(directory.get_path() / "disk", 16);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

LoopDisk::LoopDisk(fs::path path, std::size_t mebibytes)
    : path_(std::move(path)), image_(path_.string() + ".image") {
  fs::create_directories(path_);
  fs::remove(image_);
  run_tool({"/sbin/mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-i", "16384", image_,
            fmt::format("{}m", mebibytes)});
  mount();
}

LoopDisk::~LoopDisk() {
  if (is_frozen_) run_command({"/sbin/fsfreeze", "--unfreeze", path_});
  ::umount2(path_.c_str(), MNT_DETACH);
}

std::size_t LoopDisk::count_chunk_files() const { return cluster_test::count_chunk_files(path_); }

void LoopDisk::mount() const { run_tool({"mount", "-o", "loop", image_, path_}); }

void LoopDisk::unmount() const { run_tool({"umount", path_}); }

void LoopDisk::unmount_lazily() const { run_tool({"umount", "--lazy", path_}); }

void LoopDisk::fail() const {
  if (::ioctl(runtime::open_path(path_, O_RDONLY).get(), kShutdownRequest, &kWithoutLogFlush) !=
      0) {
    throw std::system_error(errno, std::generic_category(), "cannot shut down " + path_.string());
  }
}

void LoopDisk::set_frozen(bool is_frozen) {
  run_tool({"/sbin/fsfreeze", is_frozen ? "--freeze" : "--unfreeze", path_});
  is_frozen_ = is_frozen;
}

std::size_t count_chunk_files(const fs::path& disk) {
  std::size_t file_count = 0;
  std::error_code error;
  for (const fs::directory_entry& group : fs::directory_iterator(disk / "chunks", error)) {
    file_count += std::distance(fs::directory_iterator(group), {});
  }
  return file_count;
}

}  // namespace tetherfs::cluster_test
