#include "simulation/mounts/host.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "client/factory.h"
#include "client/sessions/lapse_guard.h"
#include "simulation/mounts/daemon.h"
#include "simulation/mounts/model_kernel.h"
#include "simulation/mounts/model_page_kernel.h"

namespace tetherfs::simulation::mounts {

namespace {

using namespace std::chrono_literals;

std::unique_ptr<client::ExtendedClient> create_client(Process& process, Random& random,
                                                      const proto::ClusterMap& map,
                                                      std::uint64_t boot_number) {
  client::ClientConfig config{
      .file_system = FileSystemId{map.parameters().file_system_id()},
      .host = {process.get_address(), process.get_address(), std::to_string(boot_number)}};
  for (const proto::ServerInfo& server : map.servers()) {
    config.servers.push_back({ServerId{server.id()}, server.address()});
  }
  const ClientOptions options{.cache_bytes =
                                  random.choose_value<std::size_t>({0, 1 << 20, 1 << 20})};
  return client::create_client(process.get_loop(), process.get_network(), config, options);
}

}  // namespace

// Everything that ends with the FUSE connection.
struct Host::Mount {
  explicit Mount(Host& host)
      : daemon_process(host.simulation_, fmt::format("host-{}", host.index_)),
        kernel_process(host.simulation_, fmt::format("kernel-{}", host.index_)),
        connection(host.options_, daemon_process.get_address(),
                   std::bind_front(&Mount::post_request, this, &Daemon::start_request)),
        page_connection(host.options_, daemon_process.get_address() + " pages",
                        std::bind_front(&Mount::post_request, this, &Daemon::start_page_request)),
        kernel(kernel_process.get_loop(), daemon_process.get_loop(), host.simulation_.get_random(),
               connection),
        page_kernel(kernel, connection, page_connection,
                    [this](ObjectId file) { return daemon.has_descriptors(file); }),
        client(create_client(daemon_process, host.simulation_.get_random(),
                             host.configuration_.cluster_map, host.boot_number_)),
        daemon(daemon_process.get_loop(), *client, kernel, host.directory_,
               host.options_.has_page_connection ? UINT64_MAX : host.min_cached_file_bytes_) {
    client::get_lapse_guard(*client).start_heartbeats();
    host.lapses_.observe_client(host.simulation_, daemon_process.get_loop(), *client);
    page_connection.set_page_connection();
    if (host.options_.has_page_connection) daemon.enable_pages(page_kernel);
  }
  Mount(const Mount&) = delete;
  Mount& operator=(const Mount&) = delete;
  ~Mount() {
    daemon_process.crash();
    kernel_process.crash();
    connection.disconnect();
    page_connection.disconnect();
  }

  void post_request(decltype(&Daemon::start_request) start_request, kernel::Request request,
                    kernel::ReplyHandler on_reply) {
    unread_requests.emplace_back(std::move(request), std::move(on_reply));
    daemon_process.get_loop().post([this, start_request] {
      auto [next_request, next_handler] = std::move(unread_requests.front());
      unread_requests.pop_front();
      (daemon.*start_request)(std::move(next_request), std::move(next_handler));
    });
  }

  Process daemon_process;
  Process kernel_process;
  kernel::Connection connection;
  kernel::Connection page_connection;
  // A handler may refer to the connection, which the loop's callbacks outlive.
  std::deque<std::pair<kernel::Request, kernel::ReplyHandler>> unread_requests;
  ModelKernel kernel;
  ModelPageKernel page_kernel;
  std::unique_ptr<client::ExtendedClient> client;
  Daemon daemon;
  runtime::TaskScope threads;
};

Host::Host(Simulation& simulation, const Configuration& configuration, ObjectId directory,
           std::size_t index, const kernel::KernelOptions& options)
    : simulation_(simulation),
      configuration_(configuration),
      directory_(directory),
      index_(index),
      options_(options),
      min_cached_file_bytes_(simulation.get_random().generate_bool(0.7) ? 0
                                                                        : 2 * options.page_size),
      mount_(std::make_unique<Mount>(*this)) {}

Host::~Host() = default;

void Host::restart_daemon() {
  mount_.reset();
  mount_ = std::make_unique<Mount>(*this);
}

void Host::reboot() {
  ++boot_number_;
  restart_daemon();
}

Process& Host::get_daemon_process() { return mount_->daemon_process; }

void Host::start_thread(const std::function<Task<void>(Application)>& create_task) {
  ModelKernel& kernel = mount_->kernel;
  mount_->threads.spawn(create_task(Application(
      mount_->kernel_process.get_loop(), kernel.get_directory(),
      kernel.create_thread(kernel::Thread::Owner::kApplication), {index_, boot_number_})));
}

bool Host::has_threads() const { return mount_->threads.get_task_count() > 0; }

void Host::start_background_activity() {
  mount_->kernel.start_background_activity();
  if (options_.has_page_connection)
    mount_->page_kernel.start_background_activity(simulation_.get_random().generate_bool(0.5));
}

// The combinations of features are those of Linux 6.1, 6.5, 6.12, 6.18 and 7.3.
kernel::KernelOptions generate_kernel_options(Random& random, std::uint64_t page_size) {
  const int version = random.choose_value({601, 601, 605, 612, 612, 618, 703, 703});
  kernel::KernelOptions options{
      .page_size = page_size,
      .readahead_page_count = random.choose_value<std::uint64_t>({1, 2, 8}),
      .has_cachestat = version >= 605,
      .has_direct_mmap = version >= 606,
      .copies_pages_for_write_back = version < 616,
      .has_extra_evictions = version >= 612 && random.generate_bool(0.7),
      .keeps_failed_writes = version >= 703,
      .identifies_callers = random.generate_bool(0.6),
      .max_preemption = random.choose_value<Duration>({2ms, 10ms, 10ms, 40ms})};
  for (double& probability : options.preemption_probabilities) {
    probability = random.choose_value({0.0, 0.02, 0.1, 0.4});
  }
  return options;
}

std::string format_kernel_options(const kernel::KernelOptions& options) {
  return fmt::format(
      "cachestat={} direct_mmap={} copied_write_back={} extra_evictions={} keeps_failed_writes={} "
      "page_connection={} identified_callers={} readahead={} max_preemption={} "
      "preemption_probabilities={}",
      options.has_cachestat, options.has_direct_mmap, options.copies_pages_for_write_back,
      options.has_extra_evictions, options.keeps_failed_writes, options.has_page_connection,
      options.identifies_callers, options.readahead_page_count,
      duration_cast<std::chrono::milliseconds>(options.max_preemption),
      options.preemption_probabilities);
}

}  // namespace tetherfs::simulation::mounts
