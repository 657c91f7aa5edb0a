#include "simulation/projects/trash_workload.h"

#include <iterator>
#include <ranges>

#include <fmt/ranges.h>

#include "base/content_limits.h"
#include "base/probe.h"
#include "base/request_limits.h"

namespace tetherfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kFirstUid = 7001;
constexpr std::uint32_t kSecondUid = 7002;
// Longer than any jump of the simulated clocks.
constexpr std::chrono::seconds kRetention = std::chrono::days(3650);

std::string get_root_path() { return fmt::format("/{}/trash", kReservedName); }

std::string get_last_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

Task<Result<void>> remove_name(Client& client, ObjectId directory, const std::string& path,
                               ObjectType type) {
  return type == ObjectType::kDirectory
             ? client.remove_directory({}, directory, get_last_name(path))
             : client.unlink({}, directory, get_last_name(path));
}

// Has no ids, but shows which names are links of one file.
template <typename Names>
std::string describe_names(const Names& names) {
  std::map<ObjectId, std::string> first_paths;
  std::string text;
  for (const auto& [path, name] : names) {
    const Attributes& object = name.object;
    const bool is_directory = object.type == ObjectType::kDirectory;
    text += fmt::format("{} = {}: type {}, mode {:o}, uid {}, time {}, {} bytes with hash {:x}\n",
                        path, first_paths.try_emplace(object.id, path).first->second,
                        to_underlying(object.type), object.mode, object.uid,
                        is_directory ? 0 : object.modification_time.time_since_epoch().count(),
                        name.content.size(), std::hash<std::string>()(name.content));
  }
  return text;
}

}  // namespace

TrashWorkload::TrashWorkload(Testbed& testbed, ProjectAdmin& admin, ObjectId parent)
    : testbed_(testbed),
      parent_(parent),
      root_(expect_result(simulation_, "mkdir",
                          get_client().create_directory({}, parent, "trash", {}))
                ->id) {
  admin.apply_change(make_project_creation(root_, "trash", kRetention.count()));
}

void TrashWorkload::start_tree() {
  ClientNode& node = testbed_.random.choose_element(testbed_.clients);
  Tree& tree = trees_.emplace_back(fmt::format("{}/{}", get_root_path(), trees_.size()));
  node.start_background_task(
      [this, &node, &tree] { return run_tree(node.get_unrecorded_session().client, tree); });
}

Task<void> TrashWorkload::run_tree(Client& client, Tree& tree) {
  if (!co_await add_name(client, tree, root_, tree.path, ObjectType::kDirectory)) co_return;
  for (int count = testbed_.random.generate_between(2, 10); count > 0; --count) {
    if (!co_await change_tree(client, tree)) co_return;
  }
  for (const auto& [path, name] : std::views::reverse(tree.names)) {
    if (!co_await remove_name(client, name.directory, path, name.object.type)) co_return;
    tree.removals.emplace(path, name.object.id, name.object.uid);
  }
  tree.is_removed = true;
  const Context context{.timeout = testbed_.random.choose_value({5ms, 50ms, 30000ms})};
  const TrashSelection selection{tree.path};
  std::ignore = co_await client.restore_trash(context, selection, {}, nullptr);
}

Task<Result<void>> TrashWorkload::add_name(Client& client, Tree& tree, ObjectId directory,
                                           std::string path, ObjectType type) {
  Random& random = testbed_.random;
  std::string content;
  Result<Attributes> object;
  if (type == ObjectType::kDirectory) {
    object = co_await client.create_directory({}, directory, get_last_name(path),
                                              {.partition = random.generate_below(1000U)});
  } else {
    content.assign(random.choose_value<std::size_t>({0, kMaxInlineBytes}), 'x').append(path);
    const auto file = co_await client.create_file({}, directory, get_last_name(path), {});
    if (!file) co_return file.error();
    const std::size_t hole_bytes = random.choose_value({0, 5000});
    object = co_await client.write({}, file->attributes.id, hole_bytes, content, Via::kHandle);
    content.insert(0, hole_bytes, '\0');
  }
  if (!object) co_return object.error();
  const AttributeChanges changes{.mode = random.choose_value({0755, 0511}),
                                 .uid = random.choose_value({kFirstUid, kSecondUid})};
  object = co_await client.set_attributes({}, object->id, changes, Via::kHandle);
  if (!object) co_return object.error();
  tree.names[path] = {directory, *object, std::move(content)};
  co_return {};
}

Task<Result<void>> TrashWorkload::change_tree(Client& client, Tree& tree) {
  Random& random = testbed_.random;
  const auto choose_name = [&] {
    return *std::next(tree.names.begin(), random.generate_below(std::ssize(tree.names)));
  };
  const auto [path, name] = choose_name();
  const auto [other_path, other] = choose_name();
  const std::string new_name = std::to_string(tree.names.size() + tree.removals.size());
  const std::string new_path = path + "/" + new_name;
  if (name.object.type != ObjectType::kDirectory) co_return {};
  if (other.object.type == ObjectType::kDirectory) {
    co_return co_await add_name(
        client, tree, name.object.id, new_path,
        random.generate_bool(0.4) ? ObjectType::kDirectory : ObjectType::kFile);
  }
  if (random.generate_bool(0.5)) {
    const auto linked = co_await client.create_link({}, other.object.id, name.object.id, new_name);
    if (!linked) co_return linked.error();
    tree.names[new_path] = {name.object.id, other.object, other.content};
    co_return {};
  }
  const auto added = co_await add_name(client, tree, name.object.id, new_path, ObjectType::kFile);
  if (!added) co_return added;
  tree.removals.emplace(other_path, other.object.id, other.object.uid);
  tree.names[other_path] = tree.names.extract(new_path).mapped();
  tree.names[other_path].directory = other.directory;
  co_return co_await client.rename({}, name.object.id, new_name, other.directory,
                                   get_last_name(other_path), RenameMode::kReplace);
}

void TrashWorkload::check_trees() {
  simulation_.run_for(4 * testbed_.configuration.get_orphan_grace());
  for (const Tree& tree : trees_) {
    if (!tree.is_removed) continue;
    for (const std::uint32_t uid : {0U, kFirstUid}) check_listing(tree, uid);
    check_restore(tree);
    for (const auto& [path, id, uid] : tree.removals) {
      std::ignore =
          expect_result(simulation_, "a descriptor of the trashed " + path,
                        get_client().get_attributes({}, id, Via::kDescriptor), Error::kStale);
    }
    ++testbed_.counters["check.restored_trees"];
  }
  Names names;
  read_names(parent_, get_root_path(), names);
  for (const auto& [path, name] : std::views::reverse(names)) {
    std::ignore = expect_result(simulation_, "a removal",
                                remove_name(get_client(), name.directory, path, name.object.type));
  }
}

void TrashWorkload::check_listing(const Tree& tree, std::uint32_t uid) {
  const auto listing =
      expect_result(simulation_, "list_trash",
                    get_client().list_trash({.credentials = {.uid = uid}}, {tree.path}));
  Removals listed;
  for (const TrashEntry& entry : listing->entries)
    listed.emplace(entry.path, entry.attributes.id, entry.attributes.uid);
  Removals expected = tree.removals;
  std::erase_if(expected,
                [&](const auto& removal) { return uid != 0 && std::get<2>(removal) != uid; });
  // The library workload also changes the permissions of the root.
  if (!run_call(simulation_,
                get_client().lookup_path({.credentials = {.uid = uid}}, get_root_path() + "/.")))
    expected.clear();
  if (listed == expected && listed.size() == listing->entries.size()) return;
  throw SeedFailure(Outcome::kViolation,
                    fmt::format("uid {} lists the trash {}, expected {}", uid,
                                std::views::keys(listed), std::views::keys(expected)));
}

void TrashWorkload::check_restore(const Tree& tree) {
  // A tree that has its name must be complete without another restore.
  if (run_call(simulation_, get_client().lookup_path({}, tree.path)).has_error(Error::kNotFound)) {
    RestoreReport report;
    std::ignore = expect_result(simulation_, "restore_trash",
                                get_client().restore_trash({}, {tree.path}, {}, &report));
    if (report.restored_count < tree.names.size()) hit_probe<"trash.restore_resumed">();
  }
  Names names;
  read_names(root_, tree.path, names);
  if (describe_names(names) == describe_names(tree.names)) return;
  throw SeedFailure(
      Outcome::kViolation,
      fmt::format("restored:\n{}expected:\n{}", describe_names(names), describe_names(tree.names)));
}

void TrashWorkload::read_names(ObjectId directory, const std::string& path, Names& names) {
  Client& client = get_client();
  Name& name = names[path] = {
      directory, *expect_result(simulation_, "lookup", client.lookup_path({}, path)), ""};
  if (name.object.type == ObjectType::kFile) {
    name.content = expect_result(simulation_, "read_file",
                                 client.read_file({}, directory, get_last_name(path)))
                       ->data;
    return;
  }
  const auto page = expect_result(simulation_, "read_directory",
                                  client.read_directory({}, name.object.id, 0, kMaxPageEntries));
  for (const DirectoryEntry& entry : page->entries)
    read_names(name.object.id, path + "/" + entry.name, names);
}

}  // namespace tetherfs::simulation
