#include "relative_nav/math/all_paths.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "relative_nav/math/all_paths.cpp"
#include <hwy/foreach_target.h>
// Must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace canopy::relative_nav::HWY_NAMESPACE {  // NOLINT(readability-identifier-naming)

namespace hn = hwy::HWY_NAMESPACE;

void paths_kernel(float* lengths, std::size_t rows, std::size_t nodes) {
  const hn::CappedTag<float, kPathLanes> d;
  for (std::size_t via = 0; via < nodes; ++via) {
    const float* const to_via = lengths + via * rows;
    for (std::size_t end = 0; end < nodes; ++end) {
      float* const to_end = lengths + end * rows;
      const auto rest = hn::Set(d, to_via[end]);
      for (std::size_t row = 0; row < rows; row += hn::Lanes(d))
        hn::StoreU(hn::Min(hn::LoadU(d, to_end + row), hn::Add(hn::LoadU(d, to_via + row), rest)), d,
                   to_end + row);
    }
  }
}

}  // namespace canopy::relative_nav::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace canopy::relative_nav {

HWY_EXPORT(paths_kernel);

void shorten_to_paths(Eigen::MatrixXf& lengths) {
  HWY_DYNAMIC_DISPATCH(paths_kernel)(lengths.data(), lengths.rows(), lengths.cols());
}

}  // namespace canopy::relative_nav
#endif
