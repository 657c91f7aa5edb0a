#include "cli/tree/tree_command.h"

#include <stdexcept>

#include <fmt/core.h>

#include "base/escape.h"
#include "cli/admin_connection.h"
#include "cli/options.h"
#include "cli/progress.h"
#include "client/factory.h"
#include "client/process_credentials.h"
#include "client/tree/tree_search.h"

namespace tetherfs::cli {
namespace {

Task<Result<void>> run_operation(runtime::EventLoop& loop, client::TreeWalker& walker,
                                 const std::string& path, const TreeOperation& operation) {
  runtime::TaskScope progress;
  progress.spawn(print_progress(loop, [&counters = walker.get_counters()] {
    return fmt::format("{} entries listed, {} removed, {} failed", counters.listed_count,
                       counters.removed_count, counters.failed_count);
  }));
  auto top = co_await walker.lookup_top(path);
  if (!top) co_return top.error();
  co_return co_await operation(walker, std::move(*top));
}

void print_failure(const std::string& path, std::string_view cause) {
  print_error(fmt::format("{}: {}", escape_name(path), cause));
}

}  // namespace

void validate_tree_path(const std::string& path) {
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    if (name == "." || name == "..")
      throw std::runtime_error(
          fmt::format(R"({}: PATH must not contain "." or "..")", escape_name(path)));
  }
}

int run_tree_command(const std::filesystem::path& config_path, const std::string& path,
                     const TreeOperation& operation) {
  validate_tree_path(path);
  const client::ClientConfig config = client::load_client_config(config_path);
  AdminConnection connection(config);
  const auto client =
      client::create_client(connection.loop, connection.network, config, {.cache_bytes = 0});
  client::TreeWalker walker(connection.loop, *client,
                            {.credentials = client::get_process_credentials()}, print_failure);
  const auto status = connection.run_task(run_operation(connection.loop, walker, path, operation));
  if (status) return walker.get_counters().failed_count == 0 ? kExitSuccess : kExitFailure;
  if (status.has_error(Error::kUnsupported))
    throw std::runtime_error("a deletion by age needs feature version 7");
  print_failure(path, get_message(status.error()));
  return client::is_timeout(status.error()) ? kExitUnavailable : kExitFailure;
}

int run_recursive_removal(const std::filesystem::path& config_path, const std::string& path) {
  if (is_root_path(path)) throw std::runtime_error("the root cannot be removed");
  return run_tree_command(config_path, path, client::remove_tree);
}

}  // namespace tetherfs::cli
