#include "base/request_limits.h"
#include "base/units.h"
#include "black_box/mount/cache/path_access.h"
#include "black_box/mount/library_caller.h"

namespace tetherfs::black_box::mount {
namespace {

struct ResolvedEntry {
  ObjectId directory{};
  std::string name;
};

class LibraryAccess final : public PathAccess, private LibraryCaller {
 public:
  using LibraryCaller::LibraryCaller;

  CallResult<Attributes> get_attributes(const Path& path, uid_t user) override {
    return run_read("lookup_path", path, user, &Client::lookup_path, get_absolute_path(path));
  }

  CallResult<std::string> read_file(const Path& path, uid_t user) override {
    uses_handle_ = !uses_handle_;
    if (uses_handle_) {
      const auto content = get_attributes(path, user).and_then([&](const Attributes& file) {
        return run_read("read", path, user, &Client::read, file.id, 0, kMebibyte, Via::kHandle);
      });
      // A handle is stale as soon as its file is replaced.
      if (content || content.error() != ESTALE) return content.map(&FileContent::data);
    }
    const std::filesystem::path components = path;
    return get_attributes(components.parent_path(), user)
        .and_then([&](const Attributes& directory) {
          return run_read("read_file", path, user, &Client::read_file, directory.id,
                          components.filename().string());
        })
        .map(&FileContent::data);
  }

  CallResult<std::string> read_symlink(const Path& path) override {
    return run_read("read_symlink", path, kRootUser, &Client::read_symlink, resolve_object(path));
  }

  CallResult<std::vector<DirectoryEntry>> list_directory(const Path& path) override {
    return run_read("read_directory", path, kRootUser, &Client::read_directory,
                    resolve_object(path), 0, kMaxPageEntries)
        .map(&DirectoryPage::entries);
  }

  void create_file(const Path& path, const std::string& content) override {
    change_entry("create_file", path, &Client::create_file, CreateOptions{.content = content});
  }

  void create_directory(const Path& path) override {
    change_entry("create_directory", path, &Client::create_directory, DirectoryOptions{});
  }

  void create_symlink(const Path& path, const std::string& target) override {
    change_entry("create_symlink", path, &Client::create_symlink, target);
  }

  void create_link(const Path& source, const Path& target) override {
    const auto [directory, name] = resolve_entry(target);
    run_mutation("create_link", target, kRootUser, &Client::create_link, resolve_object(source),
                 directory, name);
  }

  void remove_file(const Path& path) override { change_entry("unlink", path, &Client::unlink); }

  void remove_directory(const Path& path) override {
    change_entry("remove_directory", path, &Client::remove_directory);
  }

  void rename_entry(const Path& source, const Path& target, RenameMode mode) override {
    const auto [directory, name] = resolve_entry(target);
    const ResolvedEntry moved = resolve_entry(source);
    run_mutation("rename to", target, kRootUser, &Client::rename, moved.directory, moved.name,
                 directory, name, mode);
  }

  void set_attributes(const Path& path, const AttributeChanges& changes) override {
    run_mutation("set_attributes", path, kRootUser, &Client::set_attributes, resolve_object(path),
                 changes, Via::kHandle);
  }

  void write_file(const Path& path, std::uint64_t offset, const std::string& data,
                  uid_t user) override {
    run_mutation("write", path, user, &Client::write, resolve_object(path), offset, data,
                 Via::kHandle);
  }

 private:
  ResolvedEntry resolve_entry(const Path& path) {
    const std::size_t separator = path.rfind('/');
    return {resolve_object(path.substr(0, separator)), path.substr(separator + 1)};
  }

  void change_entry(const char* name, const Path& path, auto operation, const auto&... arguments) {
    const ResolvedEntry entry = resolve_entry(path);
    run_mutation(name, path, kRootUser, operation, entry.directory, entry.name, arguments...);
  }

  bool uses_handle_ = false;  // Alternates between the two calls that read a file.
};

}  // namespace

std::unique_ptr<PathAccess> make_library_access(CallLog& log, std::size_t host_index) {
  return std::make_unique<LibraryAccess>(log, host_index);
}

}  // namespace tetherfs::black_box::mount
