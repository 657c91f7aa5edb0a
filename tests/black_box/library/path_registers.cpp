#include "black_box/library/path_registers.h"

#include <array>
#include <utility>

#include <fmt/format.h>

namespace tetherfs::black_box::library {
namespace {

constexpr const char* kAncestorName = "ancestor";
constexpr const char* kFileName = "file";
constexpr const char* kResolvedValue = "resolved";
constexpr std::uint32_t kUnprivilegedId = 1000;

Result<void> discard_value(const Result<Attributes>& result) {
  return result ? Result<void>() : result.error();
}

// A change of an ancestor makes the path fail with `error` at each odd version.
class AncestorRegister : public PathRegister {
 public:
  explicit AncestorRegister(Error error) : error_(error) {}

  Task<void> set_up(Checker& checker, Directory directory) override {
    const Directory ancestor = co_await checker.create_directory(directory, kAncestorName);
    const Directory other_parent = co_await checker.create_directory(directory, "other-parent");
    parent_ids_ = {directory.get_id(), other_parent.get_id()};
    ancestor_id_ = ancestor.get_id();
    path_ = (co_await checker.create_directory(ancestor, "leaf")).get_path();
  }

  Task<Result<std::string>> read_value(Client& client, Context context) const override {
    context.credentials = {.uid = kUnprivilegedId, .gid = kUnprivilegedId};
    const auto leaf = co_await client.lookup_directory(context, path_);
    if (!leaf) co_return leaf.error();
    co_return std::string(kResolvedValue);
  }

  [[nodiscard]] std::string get_value(int version) const override {
    return std::string(version % 2 == 0 ? kResolvedValue : get_message(error_));
  }
  [[nodiscard]] std::string get_path() const override { return path_; }

 protected:
  [[nodiscard]] ObjectId get_parent_id(int version) const { return parent_ids_[version % 2]; }
  [[nodiscard]] ObjectId get_ancestor_id() const { return ancestor_id_; }

 private:
  Error error_;
  std::array<ObjectId, 2> parent_ids_{};
  ObjectId ancestor_id_{};
  std::string path_;
};

class MovedAncestor final : public AncestorRegister {
 public:
  MovedAncestor() : AncestorRegister(Error::kNotFound) {}

  Task<Result<void>> write_version(Checker& /*checker*/, Client& client,
                                   int version) const override {
    return client.rename(make_unlimited_context(), get_parent_id(version - 1), kAncestorName,
                         get_parent_id(version), kAncestorName, RenameMode::kNoReplace);
  }
};

class AncestorMode final : public AncestorRegister {
 public:
  AncestorMode() : AncestorRegister(Error::kAccessDenied) {}

  Task<Result<void>> write_version(Checker& /*checker*/, Client& client,
                                   int version) const override {
    const AttributeChanges changes{.mode = version % 2 == 0 ? 0755 : 0700};
    co_return discard_value(co_await client.set_attributes(
        make_unlimited_context(), get_ancestor_id(), changes, Via::kHandle));
  }
};

// The content of a file is the version.
class ContentRegister : public PathRegister {
 public:
  Task<void> set_up(Checker& checker, Directory directory) override {
    directory_ = std::move(directory);
    file_id_ = (co_await checker.create_file(directory_.get_id(), kFileName, get_value(0))).id;
  }

  Task<Result<std::string>> read_value(Client& client, Context context) const override {
    const auto directory = co_await client.lookup_directory(context, directory_.get_path());
    if (!directory) co_return directory.error();
    const auto content = co_await client.read_file(context, *directory, kFileName);
    if (!content) co_return content.error();
    co_return content->data;
  }

  [[nodiscard]] std::string get_value(int version) const override {
    return fmt::format("version {}", version);
  }
  [[nodiscard]] std::string get_path() const override {
    return fmt::format("{}/{}", directory_.get_path(), kFileName);
  }

 protected:
  [[nodiscard]] ObjectId get_directory_id() const { return directory_.get_id(); }
  [[nodiscard]] ObjectId get_first_file_id() const { return file_id_; }

 private:
  Directory directory_;
  ObjectId file_id_{};
};

class OverwrittenFile final : public ContentRegister {
 public:
  Task<Result<void>> write_version(Checker& /*checker*/, Client& client,
                                   int version) const override {
    co_return discard_value(co_await client.write(make_unlimited_context(), get_first_file_id(), 0,
                                                  get_value(version), Via::kHandle));
  }
};

class ReplacedFile final : public ContentRegister {
 public:
  Task<Result<void>> write_version(Checker& checker, Client& client, int version) const override {
    const ObjectId source_directory = checker.get_directory().get_id();
    const std::string name = checker.generate_name("temporary");
    co_await checker.create_file(source_directory, name, get_value(version));
    co_return co_await client.rename(make_unlimited_context(), source_directory, name,
                                     get_directory_id(), kFileName, RenameMode::kReplace);
  }
};

template <typename Register>
std::unique_ptr<PathRegister> make_register() {
  return std::make_unique<Register>();
}

constexpr std::array kFactories = {make_register<MovedAncestor>, make_register<AncestorMode>,
                                   make_register<OverwrittenFile>, make_register<ReplacedFile>};
static_assert(kFactories.size() == kPathRegisterKindCount);

}  // namespace

std::unique_ptr<PathRegister> make_path_register(std::size_t kind_index) {
  return kFactories.at(kind_index)();
}

}  // namespace tetherfs::black_box::library
