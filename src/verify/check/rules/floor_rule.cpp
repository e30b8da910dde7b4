#include "check/rules/floor_rule.h"

#include <charconv>

#include "check/promises.h"
#include "check/rules/line_rules.h"

namespace canopy::check {

void check_floor(const TruthLine& truth, const OutputLine& fix, bool is_eligible, Tally& tally) {
  if (truth.floor.empty()) return;
  if (is_eligible) tally.right_floor.add(fix.floor == truth.floor);
  int number = -1;
  std::from_chars(fix.floor.data(), fix.floor.data() + fix.floor.size(), number);
  if (fix.floor.empty() || (number >= 0 && number < truth.signed_floors)) return;
  breach_at(tally, promise::kSignedFloor, fix.device, fix.epoch,
            "no bulletin that is in force has the floor that it names");
}

}  // namespace canopy::check
