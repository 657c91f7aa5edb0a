#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include <absl/functional/function_ref.h>

#include "base/ids.h"
#include "rpc/routing/router.h"
#include "runtime/threads/notifier.h"

namespace tetherfs::client {

// The queries in flight for items of hot partitions. After a recall or a failover every call of a
// client misses the same ancestor, so the others wait for the grant that the first one fetches.
//
// An item is the entry `name` of a directory, or the attributes of an object if `name` is empty.
class PendingMisses {
  using Queries = std::map<std::pair<ObjectId, std::string_view>, runtime::Notifier>;

 public:
  // Exists while a query is in flight. `name` must outlive it.
  class Guard {
   public:
    Guard(PendingMisses& misses, ObjectId object, std::string_view name);
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard();

   private:
    Queries& queries_;
    std::optional<Queries::iterator> position_;
  };

  PendingMisses(runtime::EventLoop& loop, const rpc::Router& router)
      : loop_(loop), router_(router) {}

  [[nodiscard]] bool has_query(ObjectId object, std::string_view name) const {
    return queries_.contains({object, name});
  }
  // Waits until `is_cached` is true, for at most two queries of the item, a second, and half of the
  // time until `deadline`. Returns whether it is.
  Task<bool> wait_for_hit(ObjectId object, std::string_view name, runtime::MonotonicTime deadline,
                          absl::FunctionRef<bool()> is_cached);

 private:
  runtime::EventLoop& loop_;
  const rpc::Router& router_;
  Queries queries_;
};

}  // namespace tetherfs::client
