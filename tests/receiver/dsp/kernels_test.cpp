#include "instruction_sets.h"
#include "kernels/kernel_case.h"

namespace canopy::synthetic {
namespace {

TEST_P(EachInstructionSet, EveryKernelMatchesItsPlainVersion) {
  for (const Kernel& kernel : all_kernels()) {
    const std::unique_ptr<KernelCase> one = kernel.make();
    const Values plain = one->plain();
    one->run();
    const Values fast = one->result();
    ASSERT_EQ(fast.size(), plain.size()) << kernel.name;
    const auto vector = [](const Values& all) { return Eigen::VectorXcd::Map(all.data(), std::ssize(all)); };
    const double rms = vector(plain).norm() / std::sqrt(plain.size());
    EXPECT_LE((vector(fast) - vector(plain)).cwiseAbs().maxCoeff<Eigen::PropagateNaN>() / rms,
              kernel.tolerance)
        << kernel.name;
  }
}

}  // namespace
}  // namespace canopy::synthetic
