#include "base/damage.h"

#include <utility>

#include "tetherfs/result.h"

namespace tetherfs {
namespace {

DamageHandler damage_handler;

}  // namespace

void set_damage_handler(DamageHandler handler) { damage_handler = std::move(handler); }

void report_damage(const std::string& cause) {
  if (damage_handler) damage_handler(cause);
  throw SetupError(cause);
}

}  // namespace tetherfs
