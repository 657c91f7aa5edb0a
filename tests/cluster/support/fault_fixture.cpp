#include "cluster/support/fault_fixture.h"

#include <array>
#include <string>

#include "base/ids.h"

namespace tetherfs::cluster_test {

void PrintTo(Fault fault, std::ostream* stream) {
  constexpr std::array kNames = {"KillEachServer", "PauseEachServer", "IsolateEachServer",
                                 "RestartEachServerWithOtherCores", "KillAllServers"};
  *stream << kNames.at(to_underlying(fault));
}

const TestCluster& FaultTest::start_cluster(Arguments options) {
  options.insert(options.end(), {"--partitions", std::to_string(kPartitionCount)});
  cluster_.emplace(kServerCount, options);
  if (GetParam() == Fault::kIsolateEachServer) {
    proxy_.emplace(*cluster_);
    cluster_->start();
  }
  return *cluster_;
}

void FaultTest::inject_faults(ConcurrentLoad& load) {
  load.wait_for_progress();
  for (int server = 1; server <= kServerCount; ++server) {
    inject_fault(server);
    if (GetParam() != Fault::kKillAllServers) {
      load.wait_for_progress(server);
      expect_others_running(server);
    }
    repair_fault(server);
    load.wait_for_progress();
  }
  load.stop();
  cluster_->wait_until_replicated();
}

// A repair would silently restart a server that had crashed.
void FaultTest::expect_others_running(int server) const {
  for (int other = 1; other <= kServerCount; ++other) {
    EXPECT_TRUE(other == server || is_process_running(cluster_->get_pid(other)))
        << "server " << other << " has crashed";
  }
}

void FaultTest::inject_fault(int server) {
  switch (GetParam()) {
    case Fault::kKillEachServer:
    case Fault::kRestartEachServerWithOtherCores:
      return cluster_->kill_server(server);
    case Fault::kPauseEachServer:
      return cluster_->pause_server(server);
    case Fault::kIsolateEachServer:
      return proxy_->isolate_server(server);
    case Fault::kKillAllServers:
      // Pausing first keeps the survivors from reacting to each kill.
      for (int each = 1; each <= kServerCount; ++each) cluster_->pause_server(each);
      for (int each = 1; each <= kServerCount; ++each) cluster_->kill_server(each);
  }
}

void FaultTest::repair_fault(int server) {
  switch (GetParam()) {
    case Fault::kKillEachServer:
    case Fault::kKillAllServers:
      return cluster_->start();
    case Fault::kRestartEachServerWithOtherCores:
      return cluster_->start({"--cores", server % 2 == 0 ? "1" : "3"});
    case Fault::kPauseEachServer:
      return cluster_->resume_server(server);
    case Fault::kIsolateEachServer:
      return proxy_->heal();
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultTest,
                         testing::Values(Fault::kKillEachServer, Fault::kPauseEachServer,
                                         Fault::kIsolateEachServer,
                                         Fault::kRestartEachServerWithOtherCores,
                                         Fault::kKillAllServers),
                         testing::PrintToStringParamName());

}  // namespace tetherfs::cluster_test
