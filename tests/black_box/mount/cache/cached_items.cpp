#include "black_box/mount/cache/cached_items.h"

#include <array>
#include <set>

#include <fmt/ranges.h>

namespace tetherfs::black_box::mount {
namespace {

using Path = PathAccess::Path;
using ExpectedValue = std::function<std::string(int version)>;

constexpr uid_t kRootUser = 0;
constexpr uid_t kOtherUser = 10'000;
constexpr std::size_t kChunkedFileBytes = 50'000;

bool is_odd(int version) { return version % 2 == 1; }

ExpectedValue expect_alternation(const std::string& even_value, const std::string& odd_value) {
  return [=](int version) { return is_odd(version) ? odd_value : even_value; };
}

ExpectedValue expect_version_plus(int offset) {
  return [=](int version) { return std::to_string(version + offset); };
}

Observation observe_attribute(std::string_view name, auto get_field, const Path& path,
                              ExpectedValue expected, uid_t user = kRootUser) {
  return {fmt::format("the {} of {} for user {}", name, path, user),
          [=](PathAccess& access) {
            return access.get_attributes(path, user).map([&](const Attributes& attributes) {
              return fmt::to_string(std::invoke(get_field, attributes));
            });
          },
          std::move(expected)};
}

Observation observe_lookup(const Path& path, ExpectedValue expected, uid_t user = kRootUser) {
  return observe_attribute(
      "lookup", [](const Attributes&) { return "found"; }, path, std::move(expected), user);
}

// The value omits the padding of a chunked file.
Observation observe_content(const Path& path, ExpectedValue expected, uid_t user = kRootUser) {
  return {fmt::format("the content of {} for user {}", path, user),
          [=](PathAccess& access) {
            CallResult<std::string> content = access.read_file(path, user);
            if (content) std::erase(*content, ' ');
            return content;
          },
          std::move(expected)};
}

Observation observe_names(const Path& path, ExpectedValue expected) {
  return {"the listing of " + path,
          [=](PathAccess& access) {
            return access.list_directory(path).map([](const std::vector<DirectoryEntry>& entries) {
              std::multiset<std::string> names;
              for (const DirectoryEntry& entry : entries) names.insert(entry.name);
              return fmt::to_string(fmt::join(names, " "));
            });
          },
          std::move(expected)};
}

// Returns the path of a file whose entry is in `first`, and whose object is in the partition of
// `second`.
Path create_moved_file(PathAccess& access, const Path& first, const Path& second,
                       const std::string& content) {
  access.create_file(second + "/file", content);
  access.rename_entry(second + "/file", first + "/file", RenameMode::kReplace);
  return first + "/file";
}

auto rename_back_and_forth(const Path& even_path, const Path& odd_path) {
  return [=](PathAccess& writer, int version) {
    writer.rename_entry(is_odd(version) ? even_path : odd_path,
                        is_odd(version) ? odd_path : even_path, RenameMode::kNoReplace);
  };
}

auto alternate_attributes(const Path& path, const AttributeChanges& even_changes,
                          const AttributeChanges& odd_changes) {
  return [=](PathAccess& writer, int version) {
    writer.set_attributes(path, is_odd(version) ? odd_changes : even_changes);
  };
}

CachedItem create_absent_file(PathAccess& /*access*/, const Path& first, const Path& /*second*/) {
  const Path path = first + "/file";
  return {[=](PathAccess& writer, int version) {
            is_odd(version) ? writer.create_file(path, "") : writer.remove_file(path);
          },
          {observe_lookup(path, expect_alternation("ENOENT", "found")),
           observe_names(first, expect_alternation("", "file")),
           observe_attribute("size", &Attributes::size, first, expect_alternation("0", "1"))}};
}

CachedItem create_removed_directory(PathAccess& access, const Path& first, const Path& /*second*/) {
  const Path path = first + "/directory";
  access.create_directory(path);
  return {[=](PathAccess& writer, int version) {
            is_odd(version) ? writer.remove_directory(path) : writer.create_directory(path);
          },
          {observe_lookup(path, expect_alternation("found", "ENOENT")),
           observe_attribute("link count", &Attributes::link_count, first,
                             expect_alternation("3", "2"))}};
}

CachedItem create_renamed_file(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "");
  return {rename_back_and_forth(path, first + "/renamed"),
          {observe_lookup(path, expect_alternation("found", "ENOENT")),
           observe_lookup(first + "/renamed", expect_alternation("ENOENT", "found")),
           observe_names(first, expect_alternation("file", "renamed"))}};
}

CachedItem create_moved_ancestor(PathAccess& access, const Path& first, const Path& second) {
  for (const char* suffix : {"/a", "/a/b", "/a/b/c"}) access.create_directory(first + suffix);
  create_moved_file(access, first + "/a/b/c", second, "text");
  return {rename_back_and_forth(first + "/a/b", second + "/b"),
          {observe_content(first + "/a/b/c/file", expect_alternation("text", "ENOENT")),
           observe_lookup(second + "/b/c/file", expect_alternation("ENOENT", "found")),
           observe_names(first + "/a", expect_alternation("b", "")),
           observe_names(second, expect_alternation("", "b"))}};
}

CachedItem create_exchanged_directories(PathAccess& access, const Path& first, const Path& second) {
  for (const Path& parent : {first, second}) {
    access.create_directory(parent + "/directory");
    access.create_file(parent + "/directory/file", parent);
  }
  return {[=](PathAccess& writer, int /*version*/) {
            writer.rename_entry(first + "/directory", second + "/directory", RenameMode::kExchange);
          },
          {observe_content(first + "/directory/file", expect_alternation(first, second)),
           observe_content(second + "/directory/file", expect_alternation(second, first))}};
}

CachedItem create_replaced_file(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "0");
  return {[=](PathAccess& writer, int version) {
            create_moved_file(writer, first, second, std::to_string(version));
          },
          {observe_content(path, expect_version_plus(0))}};
}

CachedItem create_replaced_symlink(PathAccess& access, const Path& first, const Path& second) {
  const Path path = first + "/symlink";
  access.create_symlink(path, "0");
  return {[=](PathAccess& writer, int version) {
            const Path temporary = (is_odd(version) ? first : second) + "/temporary";
            writer.create_symlink(temporary, std::to_string(version));
            writer.rename_entry(temporary, path, RenameMode::kReplace);
          },
          {{"the target of " + path, [=](PathAccess& reader) { return reader.read_symlink(path); },
            expect_version_plus(0)}}};
}

// The other name of the file is removed by an unlink and by a rename in turn.
CachedItem create_linked_file(PathAccess& access, const Path& first, const Path& second) {
  const Path path = first + "/file";
  access.create_file(path, "");
  return {[=](PathAccess& writer, int version) {
            const Path link = fmt::format("{}/link-{}", second, (version + 1) / 2);
            if (is_odd(version)) return writer.create_link(path, link);
            if (version % 4 == 0) return writer.remove_file(link);
            writer.create_file(second + "/temporary", "");
            writer.rename_entry(second + "/temporary", link, RenameMode::kReplace);
          },
          {observe_attribute("link count", &Attributes::link_count, path,
                             expect_alternation("1", "2"))}};
}

CachedItem create_file_with_mode(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "text");
  return {alternate_attributes(path, {.mode = 0644}, {.mode = 0600}),
          {observe_content(path, expect_alternation("text", "EACCES"), kOtherUser),
           observe_attribute("mode", &Attributes::mode, path,
                             expect_alternation(std::to_string(0644), std::to_string(0600)))}};
}

CachedItem create_owned_directory(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "");
  access.set_attributes(first, {.mode = 0700});
  return {alternate_attributes(first, {.uid = kRootUser}, {.uid = kOtherUser}),
          {observe_lookup(path, expect_alternation("EACCES", "found"), kOtherUser),
           observe_lookup(first + "/absent", expect_alternation("EACCES", "ENOENT"), kOtherUser),
           observe_lookup(path, expect_alternation("found", "found")),
           observe_attribute("owner", &Attributes::uid, first,
                             expect_alternation("0", std::to_string(kOtherUser)))}};
}

CachedItem create_setuid_file(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "text");
  access.set_attributes(path, {.mode = 04666});
  return {[=](PathAccess& writer, int version) {
            is_odd(version) ? writer.write_file(path, 0, "text", kOtherUser)
                            : writer.set_attributes(path, {.mode = 04666});
          },
          {observe_attribute("mode", &Attributes::mode, path,
                             expect_alternation(std::to_string(04666), std::to_string(0666)))}};
}

CachedItem create_file_with_time(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "");
  const auto set_time = [=](PathAccess& writer, int version) {
    writer.set_attributes(
        path, {.modification_time = TimeChange{Timestamp(std::chrono::seconds(version))}});
  };
  const auto get_time = [](const Attributes& attributes) {
    return std::chrono::system_clock::to_time_t(attributes.modification_time);
  };
  set_time(access, 0);
  return {set_time,
          {observe_attribute("modification time", get_time, path, expect_version_plus(0))}};
}

template <std::size_t kPaddingBytes>
CachedItem create_overwritten_file(PathAccess& access, const Path& first, const Path& /*second*/) {
  const Path path = first + "/file";
  const std::string padding(kPaddingBytes, ' ');
  access.create_file(path, "0" + padding);
  return {[=](PathAccess& writer, int version) {
            writer.write_file(path, 0, std::to_string(version) + (is_odd(version) ? "" : padding),
                              kRootUser);
          },
          {observe_content(path, expect_version_plus(0))},
          /*is_buffered=*/true};
}

CachedItem create_truncated_file(PathAccess& access, const Path& first, const Path& second) {
  const Path path = create_moved_file(access, first, second, "ab");
  return {[=](PathAccess& writer, int version) {
            is_odd(version) ? writer.set_attributes(path, {.size = 1})
                            : writer.write_file(path, 1, "b", kRootUser);
          },
          {observe_content(path, expect_alternation("ab", "a")),
           observe_attribute("size", &Attributes::size, path, expect_alternation("2", "1"))},
          /*is_buffered=*/true};
}

constexpr auto kCachedItemKinds = std::to_array<CachedItemKind>({
    {"absent-file", create_absent_file},
    {"removed-directory", create_removed_directory},
    {"renamed-file", create_renamed_file},
    {"moved-ancestor", create_moved_ancestor},
    {"exchanged-directories", create_exchanged_directories},
    {"replaced-file", create_replaced_file},
    {"replaced-symlink", create_replaced_symlink},
    {"link-count", create_linked_file},
    {"file-mode", create_file_with_mode},
    {"directory-owner", create_owned_directory},
    {"setuid", create_setuid_file},
    {"modification-time", create_file_with_time},
    {"inline-content", create_overwritten_file<0>},
    {"chunked-content", create_overwritten_file<kChunkedFileBytes>},
    {"file-size", create_truncated_file},
});

}  // namespace

std::span<const CachedItemKind> get_cached_item_kinds() { return kCachedItemKinds; }

}  // namespace tetherfs::black_box::mount
