#include "tetherfs/blocking_client.h"

namespace tetherfs {
namespace {

Task<void> update_retention(Client& client, void (Client::*update)(ObjectId), ObjectId object) {
  (client.*update)(object);
  co_return;
}

Task<ClientCounters> read_counters(Client& client) { co_return client.get_counters(); }

}  // namespace

ClientCounters BlockingClient::get_counters() { return thread_.submit(read_counters).get(); }

void BlockingClient::retain(ObjectId object) {
  thread_
      .submit(
          [object](Client& client) { return update_retention(client, &Client::retain, object); })
      .get();
}

void BlockingClient::release(ObjectId object) {
  thread_
      .submit(
          [object](Client& client) { return update_retention(client, &Client::release, object); })
      .get();
}

}  // namespace tetherfs
