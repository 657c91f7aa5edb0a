#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "chunk/options.h"
#include "replication/leadership/disk_monitor.h"
#include "runtime/threads/monitored_executor.h"

namespace tetherfs::server {

// The executors whose stalls make a server give up its leaderships. A sync of the store may take
// seconds and blocks no request, so its executor is not among them.
struct DiskExecutors {
  // The executors must outlive this object.
  DiskExecutors(runtime::Executor& log_executor, runtime::Executor& store_write_executor,
                const std::vector<runtime::Executor*>& store_read_executors,
                runtime::Executor* snapshot_executor, const chunk::Executors& chunk_executors)
      : log(log_executor), store_writer(store_write_executor) {
    if (snapshot_executor != nullptr) snapshot_reader.emplace(*snapshot_executor);
    for (runtime::Executor* reader : store_read_executors) {
      store_reads.push_back(&store_readers.emplace_back(*reader));
    }
    for (runtime::Executor* writer : chunk_executors.writers) {
      chunks.writers.push_back(&chunk_writers.emplace_back(*writer));
    }
    for (runtime::Executor* reader : chunk_executors.readers) {
      chunks.readers.push_back(&chunk_readers.emplace_back(*reader));
    }
  }

  void add_to_monitor(replication::DiskMonitor& monitor) const {
    using enum replication::DiskRole;
    monitor.watch_executor(kLog, log);
    monitor.watch_executor(kStore, store_writer);
    for (const auto& reader : store_readers) monitor.watch_executor(kStoreReader, reader);
    if (snapshot_reader) monitor.watch_executor(kSnapshotReader, *snapshot_reader);
    for (const auto& writer : chunk_writers) monitor.watch_executor(kChunkWriter, writer);
    for (const auto& reader : chunk_readers) monitor.watch_executor(kChunkReader, reader);
  }

  runtime::MonitoredExecutor log;
  runtime::MonitoredExecutor store_writer;
  std::deque<runtime::MonitoredExecutor> store_readers;
  std::vector<runtime::Executor*> store_reads;  // Refers to the above.
  std::optional<runtime::MonitoredExecutor> snapshot_reader;
  std::deque<runtime::MonitoredExecutor> chunk_writers;
  std::deque<runtime::MonitoredExecutor> chunk_readers;
  chunk::Executors chunks;  // Refers to the two above.
};

}  // namespace tetherfs::server
