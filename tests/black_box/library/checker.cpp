#include "black_box/library/checker.h"

#include <utility>

#include <fmt/format.h>

#include "base/units.h"
#include "client/factory.h"
#include "runtime/timer.h"
#include "runtime/when_all.h"

namespace tetherfs::black_box::library {
namespace {

constexpr runtime::Duration kRetryDelay = 50ms;
constexpr std::uint32_t kPartitionChoiceCount = 1000;

}  // namespace

Clients create_clients(const Environment& environment) {
  const auto config = client::load_client_config(environment.context.client_config);
  Clients clients;
  for (std::size_t index = 0; index < kRoutingClientCount + environment.context.server_count;
       ++index) {
    ClientOptions options;
    if (const int server = get_pinned_server(index); server != 0) options.pinned_server = server;
    // By default a pinned client has no cache.
    if (index % 2 == 0) options.cache_bytes = 16 * kMebibyte;
    clients.push_back(
        client::create_client(environment.loop, environment.network, config, options));
  }
  return clients;
}

ObjectId Directory::get_id() const {
  return components.empty() ? kRootId : components.back().attributes.id;
}

std::string Directory::get_path() const {
  std::string path;
  for (const Component& component : components) path += "/" + component.name;
  return path;
}

Checker::Checker(Environment& environment, Clients clients, std::string_view promise,
                 Directory directory)
    : environment_(environment),
      clients_(std::move(clients)),
      promise_(promise),
      directory_(std::move(directory)) {}

Task<Checker> Checker::create_isolated_checker(std::string name) const {
  Directory directory = co_await create_directory(directory_, std::move(name));
  co_return Checker(environment_, create_clients(environment_), promise_, std::move(directory));
}

std::size_t Checker::choose_client() const {
  return get_random().generate_below(get_client_count());
}

std::size_t Checker::choose_routing_client() const {
  return get_random().generate_below(kRoutingClientCount);
}

std::unique_ptr<Client> Checker::create_client(const std::filesystem::path& config_path) const {
  return client::create_client(get_loop(), environment_.network,
                               client::load_client_config(config_path), {});
}

Task<void> Checker::run_workers(Worker worker) const {
  std::vector<Task<void>> tasks;
  tasks.reserve(get_client_count());
  for (std::size_t index = 0; index < get_client_count(); ++index) tasks.push_back(worker(index));
  co_await runtime::when_all(get_loop(), std::move(tasks));
}

Task<void> Checker::wait_think_time() const {
  co_await runtime::sleep_for(get_loop(),
                              get_random().generate_duration({.max = environment_.max_think_time}));
}

Task<Directory> Checker::create_directory(Directory parent, std::string name,
                                          std::optional<std::uint32_t> partition) const {
  Client& client = get_client(choose_routing_client());
  const Context context = make_unlimited_context();
  while (true) {
    const WallTime start = get_wall_time();
    const DirectoryOptions options{
        .partition = partition.value_or(get_random().generate_below(kPartitionChoiceCount))};
    auto created = co_await client.create_directory(context, parent.get_id(), name, options);
    if (created.has_error(Error::kExists)) {
      created = co_await client.lookup(context, parent.get_id(), name);
    }
    if (created) {
      parent.components.push_back({std::move(name), *created});
      co_return parent;
    }
    if (!is_permitted_creation_failure(created.error(), start)) {
      report_violation(fmt::format("create_directory({}/{}) -> {}", parent.get_path(), name,
                                   get_message(created.error())));
    }
    co_await runtime::sleep_for(get_loop(), kRetryDelay);
  }
}

Task<std::vector<ObjectId>> Checker::create_directories(Directory parent, std::size_t count) const {
  const std::uint32_t first_partition = get_random().generate_below(kPartitionChoiceCount);
  std::vector<ObjectId> ids;
  for (std::uint32_t index = 0; index < count; ++index) {
    const Directory directory =
        co_await create_directory(parent, fmt::format("d{}", index), first_partition + index);
    ids.push_back(directory.get_id());
  }
  co_return ids;
}

Task<Attributes> Checker::create_file(ObjectId directory, std::string name,
                                      std::string content) const {
  const CreateOptions options{.content = std::move(content), .exclusive = false};
  const PendingCalls::Scope pending_call(get_context().pending_calls,
                                         fmt::format("create_file({})", name));
  while (true) {
    const WallTime start = get_wall_time();
    const auto created = co_await get_client(choose_routing_client())
                             .create_file(make_unlimited_context(), directory, name, options);
    if (created) co_return created->attributes;
    if (!is_permitted_creation_failure(created.error(), start)) {
      report_violation(fmt::format("create_file({}) -> {}", name, get_message(created.error())));
    }
    co_await runtime::sleep_for(get_loop(), kRetryDelay);
  }
}

bool Checker::is_permitted_failure(Error error, WallTime start) const {
  return error == Error::kOutcomeUnknown && get_context().faults.may_have_expired_session(start);
}

bool Checker::is_permitted_creation_failure(Error error, WallTime start) const {
  return (error == Error::kNoSpace && get_context().has_few_object_numbers()) ||
         is_permitted_failure(error, start);
}

std::string Checker::generate_name(std::string_view prefix) {
  return fmt::format("{}-{}", prefix, ++name_count_);
}

void Checker::add_count(std::string_view name, std::uint64_t count) const {
  add_total(fmt::format("{}.{}", promise_, name), count);
}

void Checker::add_total(std::string_view name, std::uint64_t count) const {
  environment_.report.counts[std::string(name)] += count;
}

void Checker::add_count_since(std::string_view name, WallTime start, std::uint64_t count) const {
  add_count(name, count);
  const bool overlaps_fault = get_context().faults.overlaps_fault(start, get_wall_time());
  add_count(fmt::format("{}_during_faults", name), overlaps_fault ? count : 0);
}

void Checker::report_violation(std::string history) const {
  if (!environment_.report.violations.empty()) return;
  environment_.report.violations.push_back({promise_, std::move(history)});
  environment_.on_violation();
}

}  // namespace tetherfs::black_box::library
