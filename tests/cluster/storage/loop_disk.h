#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

namespace tetherfs::cluster_test {

// Moves the process into a mount namespace of its own, so that its mounts and their loop devices
// end with it. Call it before starting a cluster. Returns false if the process cannot mount a
// LoopDisk.
[[nodiscard]] bool prepare_loop_disks();

// An ext4 file system on a loop device. Every method throws std::runtime_error on failure.
class LoopDisk {
 public:
  // Creates the directory `path` if it is absent, and mounts the file system there.
  LoopDisk(std::filesystem::path path, std::size_t mebibytes);
  LoopDisk(const LoopDisk&) = delete;
  LoopDisk& operator=(const LoopDisk&) = delete;
  ~LoopDisk();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] const std::filesystem::path& get_image_path() const { return image_; }
  [[nodiscard]] std::size_t count_chunk_files() const;

  void mount() const;
  // Fails if a process uses the disk.
  void unmount() const;
  void unmount_lazily() const;
  // Shuts the file system down: it loses its unsynced data, and gives EIO until it is mounted
  // again.
  void fail() const;
  // While frozen, every change of the file system blocks.
  void set_frozen(bool is_frozen);

 private:
  std::filesystem::path path_;
  std::filesystem::path image_;
  bool is_frozen_ = false;
};

// Returns the number of files in the directory "chunks" of a data disk or a data directory.
[[nodiscard]] std::size_t count_chunk_files(const std::filesystem::path& disk);

}  // namespace tetherfs::cluster_test
