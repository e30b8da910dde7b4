// A statement is refused, or reads back the same and gives a finite error.
#include <cstdlib>

#include "bulletin/all_clear.h"
#include "integrity/measured_ionosphere.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy;
  const std::optional<bulletin::AllClear> stated = bulletin::decode_all_clear({data, size});
  if (!stated) return 0;
  const std::optional<bulletin::AllClear> again = bulletin::decode_all_clear(encode(*stated));
  if (!again || encode(*again) != encode(*stated)) std::abort();
  const integrity::MeasuredIonosphere then{stated->plane, stated->sigma, stated->bias, stated->bend_m_deg};
  const integrity::MeasuredIonosphere now = then.after(bulletin::kAllClearLifeS, stated->radius_m);
  const double error_m = now.most_error_m(Vec3(0.8, 0, 0.6), Vec3::UnitZ());
  if (!(error_m > 0) || !std::isfinite(error_m) || !now.bias_sigmas().allFinite()) std::abort();
  return 0;
}
