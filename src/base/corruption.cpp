#include "base/corruption.h"

#include <atomic>
#include <utility>

#include <spdlog/spdlog.h>

#include "tetherfs/result.h"

namespace tetherfs {
namespace {

CorruptionHandler corruption_handler;
std::atomic<bool> is_latent_corruption_reported = false;

}  // namespace

void set_corruption_handler(CorruptionHandler handler) { corruption_handler = std::move(handler); }

void report_corruption(const std::string& cause) {
  if (corruption_handler) corruption_handler(cause);
  throw SetupError(cause);
}

void report_latent_corruption(const std::string& cause) {
  spdlog::error("{}; the server restarts once its groups are in sync on the other servers", cause);
  is_latent_corruption_reported = true;
}

bool has_latent_corruption() { return is_latent_corruption_reported; }

}  // namespace tetherfs
