#include <sys/stat.h>

#include <optional>

#include "base/content_limits.h"
#include "base/request_limits.h"
#include "property/file_system.h"

namespace tetherfs::property_test {
namespace {

namespace fs = std::filesystem;

// Makes the library calls that correspond to one system call. Each method throws the first Error.
class LibraryCall {
 public:
  LibraryCall(ClientThread& client, ObjectId root, const Call& call)
      : client_(client), root_(root), call_(call) {}

  Value execute() {
    const Name name = resolve_parent(call_.path);
    switch (call_.kind) {
      case CallKind::kMkdir:
        invoke(&Client::create_directory, name.directory, name.name,
               DirectoryOptions{.mode = call_.mode, .umask = call_.umask});
        return {};
      case CallKind::kCreate:
        invoke(&Client::create_file, name.directory, name.name,
               CreateOptions{.mode = call_.mode, .umask = call_.umask});
        return {};
      case CallKind::kSymlink:
        invoke(&Client::create_symlink, name.directory, name.name, call_.target);
        return {};
      case CallKind::kRename: {
        const Name target = resolve_parent(call_.target);
        return invoke(&Client::rename, name.directory, name.name, target.directory, target.name,
                      static_cast<RenameMode>(call_.mode));
      }
      case CallKind::kUnlink:
        return invoke(&Client::unlink, name.directory, name.name);
      case CallKind::kRmdir:
        return invoke(&Client::remove_directory, name.directory, name.name);
      default:
        return execute_on_object(lookup(name));
    }
  }

 private:
  struct Name {
    ObjectId directory{};
    std::string name;
  };

  Value execute_on_object(const Attributes& object) {
    constexpr Via kVia = Via::kHandle;
    switch (call_.kind) {
      case CallKind::kLink: {
        const Name target = resolve_parent(call_.target);
        invoke(&Client::create_link, object.id, target.directory, target.name);
        return {};
      }
      case CallKind::kStat:
        return object;
      case CallKind::kList:
        return list_directory(object.id);
      case CallKind::kReadlink:
        return invoke(&Client::read_symlink, object.id);
      case CallKind::kRead:
        return invoke(&Client::read, object.id, 0, kMaxAtomicWriteBytes, kVia).data;
      case CallKind::kWrite:
        invoke(&Client::write, object.id, call_.offset, call_.data, kVia);
        return {};
      case CallKind::kAppend:
        invoke(&Client::write, object.id, std::nullopt, call_.data, kVia);
        return {};
      case CallKind::kSetXattr:
        return invoke(&Client::set_xattr, object.id, call_.target, call_.data,
                      static_cast<XattrCondition>(call_.mode), kVia);
      case CallKind::kGetXattr:
        return invoke(&Client::get_xattr, object.id, call_.target, kVia);
      case CallKind::kListXattrs:
        return invoke(&Client::list_xattrs, object.id, kVia);
      case CallKind::kRemoveXattr:
        return invoke(&Client::remove_xattr, object.id, call_.target, kVia);
      default:
        invoke(&Client::set_attributes, object.id, get_changes(), kVia);
        return {};
    }
  }

  [[nodiscard]] AttributeChanges get_changes() const {
    if (call_.kind == CallKind::kTruncate) return {.size = call_.offset};
    if (call_.kind == CallKind::kChmod) return {.mode = call_.mode};
    const auto to_change = [](std::uint32_t id) {
      return id == Call::kUnchangedId ? std::nullopt : std::optional(id);
    };
    return {.uid = to_change(call_.uid), .gid = to_change(call_.gid)};
  }

  Listing list_directory(ObjectId directory) {
    Listing listing;
    for (const DirectoryEntry& entry :
         invoke(&Client::read_directory, directory, 0, kMaxPageEntries).entries) {
      listing.emplace(entry.name, entry.type);
    }
    return listing;
  }

  Attributes lookup(const Name& name) {
    if (name.name == ".") return invoke(&Client::get_attributes, name.directory, Via::kHandle);
    return invoke(&Client::lookup, name.directory, name.name);
  }

  Name resolve_parent(const fs::path& path) {
    ObjectId directory = root_;
    for (const fs::path& component : path.parent_path()) {
      directory = lookup({directory, component}).id;
    }
    return {directory, path.filename()};
  }

  // Returns std::monostate for void.
  template <typename T, typename... Parameters, typename... Arguments>
  std::conditional_t<std::is_void_v<T>, std::monostate, T> invoke(
      Task<Result<T>> (Client::*operation)(Context, Parameters...), const Arguments&... arguments) {
    const auto start = [&](Client& client) {
      return (client.*operation)({.credentials = call_.user}, arguments...);
    };
    Result<T> result = client_.submit(start).get();
    if (!result) throw result.error();
    if constexpr (std::is_void_v<T>) {
      return {};
    } else {
      return std::move(*result);
    }
  }

  ClientThread& client_;
  ObjectId root_;
  const Call& call_;
};

class LibraryFileSystem final : public FileSystem {
 public:
  LibraryFileSystem(ClientThread& client, const std::string& name) : client_(client) {
    const Call create{.kind = CallKind::kMkdir, .path = name, .mode = ACCESSPERMS};
    LibraryCall(client, kRootId, create).execute();
    root_ = std::get<Attributes>(LibraryCall(client, kRootId, {.path = name}).execute()).id;
  }

  Outcome execute(const Call& call) override {
    try {
      return LibraryCall(client_, root_, call).execute();
    } catch (const Error& error) {
      return tl::unexpected(to_errno(error));
    }
  }

 private:
  ClientThread& client_;
  ObjectId root_{};
};

}  // namespace

std::unique_ptr<FileSystem> make_library_file_system(ClientThread& client,
                                                     const std::string& name) {
  return std::make_unique<LibraryFileSystem>(client, name);
}

}  // namespace tetherfs::property_test
