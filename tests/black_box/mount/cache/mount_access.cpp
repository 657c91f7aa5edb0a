#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>

#include "black_box/mount/cache/path_access.h"

namespace tetherfs::black_box::mount {
namespace {

class MountAccess final : public PathAccess {
 public:
  explicit MountAccess(MountCaller& caller) : caller_(caller), top_(caller.get_top()) {}

  CallResult<Attributes> get_attributes(const Path& path, uid_t user) override {
    const ScopedUser scoped_user(user);
    return caller_.stat({top_, path}, {ENOENT, EACCES}).map(to_attributes);
  }

  CallResult<std::string> read_file(const Path& path, uid_t user) override {
    const ScopedUser scoped_user(user);
    return caller_.open({top_, path}, O_RDONLY, {ENOENT, EACCES})
        .and_then([this](const OpenObject& file) { return caller_.read(file, {ESTALE}); });
  }

  CallResult<std::string> read_symlink(const Path& path) override {
    std::array<char, PATH_MAX + 1> target{};
    caller_.make_call({"readlink", {path}}, {}, [&] {
      return readlinkat(top_.descriptor.get(), path.c_str(), target.data(), PATH_MAX);
    });
    return target.data();
  }

  CallResult<std::vector<DirectoryEntry>> list_directory(const Path& path) override {
    return caller_.list(*caller_.open({top_, path}, O_PATH));
  }

  void create_file(const Path& path, const std::string& content) override {
    caller_.create_file({top_, path}, content);
  }

  void create_directory(const Path& path) override { caller_.mkdir({top_, path}); }

  void create_symlink(const Path& path, const std::string& target) override {
    caller_.make_call(
        {.name = "symlink", .paths = {path}, .is_mutation = true, .creates_object = true}, {},
        [&] { return symlinkat(target.c_str(), top_.descriptor.get(), path.c_str()); });
  }

  void create_link(const Path& source, const Path& target) override {
    caller_.link({top_, source}, {top_, target});
  }

  void remove_file(const Path& path) override { caller_.unlink({top_, path}); }
  void remove_directory(const Path& path) override { caller_.rmdir({top_, path}); }

  void rename_entry(const Path& source, const Path& target, RenameMode mode) override {
    caller_.rename({top_, source}, {top_, target}, static_cast<unsigned>(mode));
  }

  void set_attributes(const Path& path, const AttributeChanges& changes) override {
    if (changes.mode) return caller_.chmod({top_, path}, *changes.mode);
    if (changes.uid) return caller_.chown({top_, path}, *changes.uid);
    const OpenObject file = *caller_.open({top_, path}, O_WRONLY);
    caller_.make_call({changes.size ? "ftruncate" : "futimens", {path}, true}, {}, [&] {
      if (changes.size) return ftruncate(file.descriptor.get(), static_cast<off_t>(*changes.size));
      const std::time_t seconds =
          std::chrono::system_clock::to_time_t(*changes.modification_time->value);
      const std::array times = {timespec{.tv_nsec = UTIME_OMIT}, timespec{.tv_sec = seconds}};
      return futimens(file.descriptor.get(), times.data());
    });
  }

  void write_file(const Path& path, std::uint64_t offset, const std::string& data,
                  uid_t user) override {
    const ScopedUser scoped_user(user);
    OpenObject file = *caller_.open({top_, path}, O_WRONLY);
    caller_.write(file, data, static_cast<off_t>(offset));
    caller_.close(std::move(file));
  }

 private:
  MountCaller& caller_;
  const OpenObject& top_;
};

}  // namespace

std::unique_ptr<PathAccess> make_mount_access(MountCaller& caller) {
  return std::make_unique<MountAccess>(caller);
}

}  // namespace tetherfs::black_box::mount
