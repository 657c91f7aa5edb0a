#include "base/damage.h"

#include <atomic>
#include <utility>

#include <spdlog/spdlog.h>

#include "tetherfs/result.h"

namespace tetherfs {
namespace {

DamageHandler damage_handler;
std::atomic<bool> is_latent_damage_reported = false;

}  // namespace

void set_damage_handler(DamageHandler handler) { damage_handler = std::move(handler); }

void report_damage(const std::string& cause) {
  if (damage_handler) damage_handler(cause);
  throw SetupError(cause);
}

void report_latent_damage(const std::string& cause) {
  spdlog::error("{}; the server restarts once its groups are in sync on the other servers", cause);
  is_latent_damage_reported = true;
}

bool has_latent_damage() { return is_latent_damage_reported; }

}  // namespace tetherfs
